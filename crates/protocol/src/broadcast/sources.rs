//! From whom this node gets each validator's items, and what it does when they do not come.
//!
//! With 30% down a quorum needs nearly every live vote, and a relay that has lost power gives no sign.
//! So there are two remedies. If a relay is silent while the others bring items, the node calls the
//! other near members of its column, and the first to answer *stands in*. That costs two near round
//! trips, however many have died. If a certificate is overdue even so, the node asks the signers
//! themselves, which costs hundreds of far messages.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;
use std::time::Duration;

use keyturn_chain::{Height, Round, ValidatorId};

use super::{Columns, Item, Phase, Step, is_relayed};
use crate::effects::{Effects, to};
use crate::{Consensus, Feed, Lack};

/// How often silent relays are looked for in one phase. By then the signers have been asked.
const LOOKS: u32 = 8;
/// Relays are dealt anew this seldom. One that is crowded sits out as long, and one that has held back or
/// spoiled a vote four times as long.
const TERM_BLOCKS: u64 = 32;
/// A silent relay is passed over until it would no longer seem to be alive.
const SILENT_BLOCKS: u64 = 3;

/// A live validator that is near.
#[derive(Debug, Clone, Copy)]
pub struct Neighbour {
    pub id: ValidatorId,
    pub is_prompt: bool,
}

/// What a voter chooses its relays by.
#[derive(Debug)]
pub struct Standpoint {
    pub me: ValidatorId,
    pub near: Vec<Neighbour>,
    pub has_heavy_blocks: bool,
}

#[derive(Debug)]
struct Relay {
    id: ValidatorId,
    /// The latest phase of which it has brought votes, and how many.
    brought: (Phase, usize),
    /// The latest cut that it has brought. Lanes do not wait for consensus, so that says nothing of votes.
    cut: Height,
    /// When it last brought anything.
    heard: Duration,
    /// Who may take its place if it fails at this height.
    stand_ins: Vec<ValidatorId>,
    /// Whether it has failed, and those have been called.
    has_failed: bool,
}

/// A vote that was asked of its signer, since its relay had not brought it.
#[derive(Debug)]
struct Overdue {
    phase: Phase,
    relay: ValidatorId,
    has_come_directly: bool,
}

/// A phase that a third of the weight has reached, so that every relay should bring some of it.
#[derive(Debug)]
struct Expected {
    phase: Phase,
    patience: Duration,
    since: Duration,
    by: Duration,
    looks: u32,
}

#[derive(Debug, Default)]
pub struct Sources {
    columns: Columns,
    open: Height,
    /// Whether sync brings its blocks, so that it wants no items.
    is_behind: bool,
    standpoint: Option<Standpoint>,
    /// The peers that can relay, each with what it was last asked for.
    asked: BTreeMap<ValidatorId, Feed>,
    /// Those of them that cannot read [`Feed::Heights`]. Their votes show how far they are.
    outdated: BTreeSet<ValidatorId>,
    /// Each column's relay.
    relays: BTreeMap<u32, Relay>,
    /// Those that were relays at this height or the last, whose messages may still be on their way.
    former: BTreeSet<ValidatorId>,
    /// Relays whose columns come directly from this height on. They go on until the next, since far lanes
    /// have yet to hear of that, and would not send again what is on its way.
    outgoing: BTreeSet<ValidatorId>,
    /// The peers that were told again at this height to send directly.
    reminded: BTreeSet<ValidatorId>,
    /// Relays that have fallen silent, or held back or spoiled an item, and until when they sit out.
    shunned: BTreeMap<ValidatorId, Height>,
    /// Relays that have asked this node to go elsewhere, and until when they are not chosen.
    crowded: BTreeMap<ValidatorId, Height>,
    /// The last height at which a stand-in had a batch before each relay had brought it.
    outrun: BTreeMap<ValidatorId, Height>,
    /// The last vote that has come of each signer.
    latest: BTreeMap<ValidatorId, Phase>,
    /// The highest height at which a relay has brought a vote in each signer's name, and that relay.
    relayed: BTreeMap<ValidatorId, (Height, ValidatorId)>,
    /// The recent batches that this node holds, by column, so that a new relay leaves them out.
    batches: BTreeSet<(u32, Height, u64)>,
    overdue: BTreeMap<ValidatorId, Overdue>,
    expected: Vec<Expected>,
    /// The phase of this node's last vote, and when it goes to the signers if that has no certificate.
    awaited: Option<(Phase, Duration)>,
}

impl Sources {
    /// Whoever asks for a feed can also give one. A peer that starts anew has forgotten what it was
    /// asked for, so it is asked again at the next height.
    pub fn on_feed(&mut self, peer: ValidatorId, is_outdated: bool, feed: &Feed, fx: &mut Effects) {
        if *feed == Feed::Start {
            self.on_unlinked(peer, fx);
        }
        self.asked.entry(peer).or_insert(Feed::Start);
        self.outdated.extend(is_outdated.then_some(peer));
        if self.is_behind() && *feed == Feed::Start {
            self.ask_for_plan(|_| true, fx);
        }
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    pub fn set_behind(&mut self, is_behind: bool, fx: &mut Effects) {
        if std::mem::replace(&mut self.is_behind, is_behind) != is_behind {
            let relays = self.choose();
            let last = std::mem::replace(&mut self.relays, relays);
            self.former.extend(last.into_values().map(|relay| relay.id));
            self.ask_for_plan(|_| true, fx);
        }
    }

    /// This node's standpoint, if it takes relays.
    fn chooser(&self) -> Option<&Standpoint> {
        self.standpoint.as_ref().filter(|_| !self.is_behind)
    }

    pub fn on_unlinked(&mut self, peer: ValidatorId, fx: &mut Effects) {
        self.asked.remove(&peer);
        self.outdated.remove(&peer);
        self.drop_relay(peer, fx);
    }

    /// If `peer` is a relay, calls its stand-ins. If it has none, its column's members send their own
    /// items until the next height.
    pub fn drop_relay(&mut self, peer: ValidatorId, fx: &mut Effects) {
        let column = self.columns.column(peer);
        let Some(relay) = self.relays.get_mut(&column).filter(|relay| relay.id == peer) else {
            return;
        };
        self.former.insert(peer);
        relay.stand_ins.retain(|id| self.asked.contains_key(id));
        if relay.stand_ins.is_empty() {
            self.relays.remove(&column);
            self.ask_for_plan(|id| id == column, fx);
        } else if !std::mem::replace(&mut relay.has_failed, true) {
            relay.stand_ins.iter().for_each(|&id| fx.send(to(id), Consensus::ping()));
        }
    }

    pub fn on_crowded(&mut self, relay: ValidatorId) {
        self.crowded.insert(relay, self.open + TERM_BLOCKS);
    }

    /// A stand-in has brought a batch of `lane` before its relay. A slow lane does that to all of its
    /// column's relays at once, so only one to which it soon happens again is replaced.
    pub fn on_outrun(&mut self, lane: ValidatorId, fx: &mut Effects) {
        let Some(relay) = self.relay_of(lane) else { return };
        if *self.outrun.entry(relay).or_insert(self.open) < self.open {
            self.drop_relay(relay, fx);
        }
    }

    /// `peer` has said that it votes, perhaps in answer to a call.
    pub fn on_present(&mut self, peer: ValidatorId, fx: &mut Effects) {
        let column = self.columns.column(peer);
        let is_called = |relay: &&mut Relay| relay.has_failed && relay.stand_ins.contains(&peer);
        if let Some(relay) = self.relays.get_mut(&column).filter(is_called) {
            relay.stand_ins.retain(|id| *id != peer);
            (relay.id, relay.heard) = (peer, fx.now);
            (relay.brought, relay.cut, relay.has_failed) = Default::default();
            self.ask_for_plan(|id| id == column, fx);
        }
    }

    /// The relay that brings the items of `origin`, if they do not come directly.
    pub fn relay_of(&self, origin: ValidatorId) -> Option<ValidatorId> {
        self.relays.get(&self.columns.column(origin)).map(|relay| relay.id)
    }

    pub fn relays(&self) -> impl Iterator<Item = ValidatorId> {
        self.relays.values().map(|relay| relay.id)
    }

    /// For each relayed column, a near member other than its relay.
    pub fn stand_ins(&self) -> impl Iterator<Item = ValidatorId> {
        self.relays.values().filter_map(|relay| relay.stand_ins.first().copied())
    }

    /// The columns whose relay of the open height or the one before has gone since.
    pub fn columns_that_lost_a_relay(&self) -> impl Iterator<Item = u32> {
        let gone = self.former.iter().filter(|former| self.relay_of(**former) != Some(**former));
        gone.map(|former| self.columns.column(*former))
    }

    fn shun(&mut self, relay: ValidatorId, blocks: u64) {
        let until = self.shunned.entry(relay).or_default();
        *until = (self.open + blocks).max(*until);
    }

    /// Chooses the relays for a height.
    pub fn advance(
        &mut self,
        (open, columns): (Height, Columns),
        standpoint: Option<Standpoint>,
        fx: &mut Effects,
    ) {
        (self.open, self.columns, self.awaited) = (open, columns, None);
        (self.expected, self.reminded) = Default::default();
        self.batches.retain(|(_, height, _)| height.next() >= open);
        // By now an honest relay has passed on whatever it got.
        for (_, vote) in self.overdue.extract_if(.., |_, vote| vote.phase.height.next() < open) {
            if vote.has_come_directly {
                self.shunned.insert(vote.relay, open + 4 * TERM_BLOCKS);
            }
        }
        self.shunned.retain(|_, until| *until > open);
        self.crowded.retain(|_, until| *until > open);
        self.outrun.retain(|_, height| *height + SILENT_BLOCKS >= open);
        self.standpoint = standpoint;
        let (takes_relays, relays) = (self.chooser().is_some(), self.choose());
        let last = std::mem::replace(&mut self.relays, relays);
        let is_outgoing = |(column, relay): &(&u32, &Relay)| {
            takes_relays
                && !relay.has_failed
                && !self.shunned.contains_key(&relay.id)
                && !self.relays.contains_key(column)
        };
        self.outgoing = last.iter().filter(is_outgoing).map(|(_, relay)| relay.id).collect();
        self.former = last.into_values().map(|relay| relay.id).collect();
        self.ask_for_plan(|_| true, fx);
    }

    /// Neighbours take a column's members among them in turn, so that each has as many to serve. Their
    /// views of each other keep changing, so they deal the relays anew only now and then. They never do
    /// while blocks are heavy, since each change brings some batches twice.
    fn choose(&self) -> BTreeMap<u32, Relay> {
        let Some(&Standpoint { me, ref near, has_heavy_blocks, .. }) = self.chooser() else {
            return BTreeMap::new();
        };
        let mut fit = BTreeMap::<_, Vec<_>>::new();
        for &Neighbour { id, is_prompt } in near {
            let can_relay = self.asked.contains_key(&id) && !self.shunned.contains_key(&id);
            if is_prompt && can_relay && !self.columns.is_shared(id, me) {
                fit.entry(self.columns.column(id)).or_default().push(id);
            }
        }
        let place = near.iter().filter(|it| it.id < me).count();
        // If a column has too few members here, other neighbours go without for each such column.
        let turn = |column: u32| {
            (place + near.len() * column as usize / self.columns.count as usize) % (near.len() + 1)
        };
        let choice = |(column, mut fit): (u32, Vec<ValidatorId>)| {
            let (turn, count) = (turn(column), fit.len());
            let has_room = turn / count < self.columns.places_of_a_relay(has_heavy_blocks);
            let is_dealt = self.open.0.is_multiple_of(TERM_BLOCKS) && !has_heavy_blocks;
            let last = self.relays.get(&column).filter(|it| !is_dealt && !it.has_failed);
            let is_open = |at: &usize| !self.crowded.contains_key(&fit[*at]);
            let kept = last.and_then(|last| fit.iter().position(|id| *id == last.id));
            let mut dealt = (turn..turn + count).map(|at| at % count).filter(|_| has_room);
            let id = fit.remove(kept.filter(is_open).or_else(|| dealt.find(is_open))?);
            // One relay's subscribers call the rest in different orders, and so spread over them.
            let first = (turn / count).checked_rem(fit.len()).unwrap_or(0);
            fit.rotate_left(first);
            let same = self.relays.get(&column).filter(|it| it.id == id);
            let (brought, cut, heard) =
                same.map(|it| (it.brought, it.cut, it.heard)).unwrap_or_default();
            let relay = Relay { id, brought, cut, heard, stand_ins: fit, has_failed: false };
            Some((column, relay))
        };
        fit.into_iter().filter_map(choice).collect()
    }

    fn column_feed(&self, column: u32) -> Feed {
        let held = self.batches.iter().filter(|(of, ..)| *of == column);
        Feed::Column { from: self.open, but: held.map(|(.., short)| *short).collect() }
    }

    fn ask_for_plan(&mut self, columns: impl Fn(u32) -> bool, fx: &mut Effects) {
        let mut all = std::mem::take(&mut self.asked);
        for (&peer, asked) in all.iter_mut().filter(|(id, _)| columns(self.columns.column(**id))) {
            let feed = match self.relay_of(peer) {
                Some(relay) if relay == peer => self.column_feed(self.columns.column(peer)),
                Some(_) => Feed::Nothing,
                None if self.is_behind && self.outdated.contains(&peer) => Feed::Votes,
                None if self.is_behind => Feed::Heights,
                None if self.outgoing.contains(&peer) && self.former.contains(&peer) => {
                    self.column_feed(self.columns.column(peer))
                }
                None => Feed::Own,
            };
            if discriminant(asked) != discriminant(&feed) {
                *asked = feed.clone();
                fx.send(to(peer), Consensus::Feed(feed));
            }
        }
        self.asked = all;
    }

    /// Tells each peer again what it was asked for. One that has missed a request would otherwise
    /// go on with the feed before it, and this node would lack its items at every height.
    pub fn repeat(&self, fx: &mut Effects) {
        for (&peer, asked) in self.asked.iter().filter(|_| self.columns.has_relays()) {
            let feed = match asked {
                Feed::Start => continue,
                Feed::Column { .. } => self.column_feed(self.columns.column(peer)),
                _ => asked.clone(),
            };
            fx.send(to(peer), Consensus::Feed(feed));
        }
    }

    /// `peer` acts as if this node had a relay for it. If it has none, the peer has missed a request, and
    /// this node would lack its batches at every height.
    pub fn remind(&mut self, peer: ValidatorId, fx: &mut Effects) {
        let is_settled = !self.former.iter().any(|former| self.columns.is_shared(*former, peer));
        if is_settled && self.asked.get(&peer) == Some(&Feed::Own) && self.reminded.insert(peer) {
            fx.send(to(peer), Consensus::Feed(Feed::Own));
        }
    }

    /// Whether `relay` has been asked for the items of `origin`.
    pub fn accepts(&self, relay: ValidatorId, origin: ValidatorId) -> bool {
        self.relay_of(origin) == Some(relay)
            || (self.former.contains(&relay) && self.columns.is_shared(relay, origin))
    }

    /// Notes an item that `relay` has brought.
    pub fn saw_relayed(&mut self, item: &Item, relay: ValidatorId, now: Duration) {
        let (origin, phase) = (item.origin(), item.phase());
        let current = self.relays.get_mut(&self.columns.column(origin));
        if let Some(current) = current.filter(|current| current.id == relay) {
            let (last, count) = current.brought;
            current.heard = now;
            if phase.step == Step::Batch {
                current.cut = current.cut.max(phase.height);
            } else if phase.step > Step::Propose {
                current.brought =
                    current.brought.max((phase, if last == phase { count + 1 } else { 1 }));
            }
        }
        if phase.step >= Step::Propose {
            let last = self.relayed.entry(origin).or_insert((phase.height, relay));
            *last = (last.0.max(phase.height), relay);
            self.latest.insert(origin, phase);
            if self.overdue.get(&origin).is_some_and(|it| it.phase == phase) {
                self.overdue.remove(&origin);
            }
        }
    }

    /// Notes a vote or a proposal that has come from its signer.
    pub fn saw_direct(&mut self, signer: ValidatorId, phase: Phase) {
        if let Some(overdue) = self.overdue.get_mut(&signer).filter(|it| it.phase == phase) {
            overdue.has_come_directly = true;
        }
        self.latest.insert(signer, phase);
    }

    /// Notes a batch that this node now holds, however it came.
    pub fn holds(&mut self, batch: &Item) {
        let column = self.columns.column(batch.origin());
        self.batches.extend(batch.short_hash().map(|short| (column, batch.phase().height, short)));
    }

    /// Something in the name of `signer` has failed its check. Returns whether a relay may be to
    /// blame. Relays do not verify, so this node cannot tell, and only does without that one.
    pub fn on_forgery(&mut self, signer: ValidatorId, fx: &mut Effects) -> bool {
        let lately = self.relayed.get(&signer).filter(|(height, _)| height.next() >= self.open);
        let Some(&(_, relay)) = lately else { return false };
        self.shun(relay, 4 * TERM_BLOCKS);
        self.drop_relay(relay, fx);
        self.former.remove(&relay);
        true
    }

    /// A third of the weight has reached `phase`. Each relay has until `by` to bring some of it too,
    /// and each stand-in `patience` more.
    pub fn expect(&mut self, phase: Phase, Lack { since, by }: Lack, patience: Duration) {
        if let Some(known) = self.expected.iter_mut().find(|it| it.phase == phase) {
            known.by = if known.looks == 0 { known.by.min(by) } else { known.by };
        } else if !self.relays.is_empty() && is_relayed(phase.round) {
            self.expected.push(Expected { phase, patience, since, by, looks: 0 });
        }
    }

    /// This node has voted in `phase`, and expects the certificate by `deadline`.
    pub fn await_certificate(&mut self, phase: Phase, deadline: Duration) {
        let rests_on_relays = !self.relays.is_empty() && is_relayed(phase.round);
        self.awaited = Some((phase, deadline)).filter(|_| rests_on_relays);
    }

    /// `lacks` says whether the height still waits for items of a phase, and `is_sending` whether a
    /// relay's batches are on their way.
    pub fn act(
        &mut self,
        lacks: impl Fn(Phase) -> bool,
        mut is_sending: impl FnMut(ValidatorId, Lack, &mut Effects) -> bool,
        fx: &mut Effects,
    ) {
        for mut expected in std::mem::take(&mut self.expected) {
            if expected.looks < LOOKS && lacks(expected.phase) {
                let Expected { phase, since, by, .. } = expected;
                let is_uncut = |it: &&Relay| phase.step == Step::Batch && it.cut < phase.height;
                let mut sending =
                    Vec::from_iter(self.relays.values().filter(is_uncut).map(|it| it.id));
                sending.retain(|relay| is_sending(*relay, Lack { since, by }, fx));
                if fx.every(&mut expected.by, expected.patience) {
                    expected.looks += 1;
                    self.replace_the_silent(phase, expected.patience, &sending, fx);
                }
                self.expected.push(expected);
            }
        }
        self.awaited.take_if(|(phase, _)| !lacks(*phase));
        if let Some((phase, _)) = self.awaited.take_if(|(_, deadline)| fx.reached(*deadline)) {
            let lacking = self.asked.keys().filter(|id| self.latest.get(id) != Some(&phase));
            for signer in Vec::from_iter(lacking.copied()) {
                self.ask_signer(signer, phase, fx);
            }
        }
    }

    /// Replaces the relays that have brought less than half as many votes of `phase` as the middle one,
    /// and nothing lately. A relay may die after its first message, and a liar cannot move the median.
    /// One that still brings batches is only slow, and a second copy of them would make that worse.
    fn replace_the_silent(
        &mut self,
        phase: Phase,
        patience: Duration,
        sending: &[ValidatorId],
        fx: &mut Effects,
    ) {
        let count = |relay: &Relay| match relay.brought.0.cmp(&phase) {
            _ if phase.step == Step::Batch && relay.cut >= phase.height => self.columns.length(),
            Ordering::Less => 0,
            Ordering::Equal => relay.brought.1,
            Ordering::Greater => self.columns.length(),
        };
        let mut counts = Vec::from_iter(self.relays.values().map(count));
        counts.sort_unstable();
        let middle = counts.get(counts.len() / 2).map_or(1, |count| (*count).max(1));
        let is_silent =
            |it: &Relay| 2 * count(it) < middle && it.heard + patience * 3 / 4 <= fx.now;
        let silent =
            self.relays.iter().filter(|(_, it)| is_silent(it) && !sending.contains(&it.id));
        // Stand-ins that fail to answer for most columns are slow and not dead. To take all those columns
        // directly would slow everyone down further.
        let are_few =
            2 * self.relays.values().filter(|it| it.has_failed).count() <= self.relays.len();
        for column in Vec::from_iter(silent.map(|(column, _)| *column)) {
            let relay = self.relays.get_mut(&column).expect("each was just listed");
            if relay.has_failed && are_few {
                relay.stand_ins.clear();
            }
            let id = relay.id;
            self.shun(id, SILENT_BLOCKS);
            self.drop_relay(id, fx);
        }
    }

    /// Whether the cut of `lane` would have come by now, since others of its column have.
    pub fn would_have_its_cut(&self, lane: ValidatorId) -> bool {
        self.relays.get(&self.columns.column(lane)).is_none_or(|relay| relay.cut >= self.open)
    }

    /// Whether a vote of `signer` in the phase before `round` of the open height would have come by
    /// now. If not, its silence may be only its relay's.
    pub fn would_have_heard(&self, signer: ValidatorId, round: Round) -> bool {
        let Some(relay) = self.relays.get(&self.columns.column(signer)) else {
            return !self.former.iter().any(|former| self.columns.is_shared(*former, signer));
        };
        let (Phase { height, step, .. }, _) = relay.brought;
        match round {
            Round(0) => (height.next(), step) >= (self.open, Step::CommitOrSkip),
            _ => height >= self.open,
        }
    }

    /// Asks `signer` for its own votes until the next height, since that of `phase` has not come.
    fn ask_signer(&mut self, signer: ValidatorId, phase: Phase, fx: &mut Effects) {
        let Some(relay) = self.relay_of(signer) else { return };
        if let Some(asked @ Feed::Nothing) = self.asked.get_mut(&signer) {
            self.overdue.entry(signer).or_insert(Overdue {
                phase,
                relay,
                has_come_directly: false,
            });
            *asked = Feed::Votes;
            fx.send(to(signer), Consensus::Feed(Feed::Votes));
        }
    }
}
