//! From whom this node gets each validator's votes, and what it does when they do not come.
//!
//! With 30% down a quorum needs nearly every live vote, and a relay that has lost power gives no sign.
//! So there are two remedies. A relay that is silent while the others bring votes is replaced by a
//! neighbour, which costs one near message. If the certificate is overdue even so, the node asks the
//! signers themselves, which costs hundreds of far ones.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;
use std::time::Duration;

use keyturn_chain::{Ballot, Height, Round, Statement, ValidatorId};

use super::{Columns, is_relayed};
use crate::replica::effects::{Effects, to};
use crate::replica::health::Health;
use crate::replica::peers::Peers;
use crate::replica::rounds::Rounds;
use crate::replica::tuning::{
    RELAY_LOOKS, RELAY_TERM_BLOCKS, SHUN_BLOCKS, SILENT_BLOCKS, STAND_INS, max_subscribers,
    near_relay,
};
use crate::{Consensus, Feed};

/// The steps of a round, in order.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    #[default]
    Propose,
    Prepare,
    CommitOrSkip,
}

type Phase = (Height, Round, Step);

fn phase(statement: &Statement) -> Phase {
    let step = match statement.ballot {
        Ballot::Propose { .. } => Step::Propose,
        Ballot::Prepare(_) => Step::Prepare,
        Ballot::Commit(_) | Ballot::Skip => Step::CommitOrSkip,
    };
    (statement.height, statement.round, step)
}

#[derive(Debug)]
struct Relay {
    id: ValidatorId,
    /// The latest phase of which it has brought votes, and how many.
    brought: (Phase, usize),
    /// Who takes its place if it fails at this height, the last one first.
    stand_ins: Vec<ValidatorId>,
}

/// A vote that was asked of its signer, since its relay had not brought it.
#[derive(Debug)]
struct Overdue {
    phase: Phase,
    relay: ValidatorId,
    has_come_directly: bool,
}

/// A statement that a third of the weight has sent, so that every relay should bring some of it.
#[derive(Debug)]
struct Expected {
    statement: Statement,
    patience: Duration,
    by: Duration,
    looks: u32,
}

#[derive(Debug, Default)]
pub struct Sources {
    columns: Columns,
    open: Height,
    /// The peers that can relay, each with what it was last asked for.
    asked: BTreeMap<ValidatorId, Feed>,
    /// Each column's relay.
    relays: BTreeMap<u32, Relay>,
    /// Those that were relays at this height or the last, whose messages may still be on their way.
    former: BTreeSet<ValidatorId>,
    /// Relays that have fallen silent, or held back or spoiled a vote, and until when they are passed
    /// over.
    shunned: BTreeMap<ValidatorId, Height>,
    /// The last vote that has come of each signer.
    latest: BTreeMap<ValidatorId, Phase>,
    /// The highest height at which a relay has brought a vote in each signer's name, and that relay.
    relayed: BTreeMap<ValidatorId, (Height, ValidatorId)>,
    overdue: BTreeMap<ValidatorId, Overdue>,
    expected: Vec<Expected>,
    /// A round whose proposal a peer has prepared, and when its leader is asked for that.
    expected_proposal: Option<(Round, Duration)>,
    /// This node's last vote, and when it goes to the signers if that has no certificate.
    awaited: Option<(Statement, Duration)>,
}

impl Sources {
    /// Whoever asks for a feed can also give one. A peer that starts anew has forgotten what it was
    /// asked for, so it is asked again at the next height.
    pub fn on_feed(&mut self, peer: ValidatorId, feed: Feed, fx: &mut Effects) {
        if feed == Feed::Start {
            self.on_unlinked(peer, fx);
        }
        self.asked.entry(peer).or_insert(Feed::Start);
    }

    pub fn on_unlinked(&mut self, peer: ValidatorId, fx: &mut Effects) {
        self.asked.remove(&peer);
        self.drop_relay(peer, fx);
    }

    /// If `peer` is a relay, turns to its next stand-in. With none left, its column's members send
    /// their own votes until the next height.
    pub fn drop_relay(&mut self, peer: ValidatorId, fx: &mut Effects) {
        let column = self.columns.column(peer);
        let Some(relay) = self.relays.get_mut(&column).filter(|relay| relay.id == peer) else {
            return;
        };
        self.former.insert(peer);
        relay.stand_ins.retain(|id| self.asked.contains_key(id));
        match relay.stand_ins.pop() {
            Some(id) => (relay.id, relay.brought) = (id, Default::default()),
            None => drop(self.relays.remove(&column)),
        }
        self.ask_for_plan(|id| id == column, fx);
    }

    fn shun(&mut self, relay: ValidatorId, blocks: u64) {
        let until = self.shunned.entry(relay).or_default();
        *until = (self.open + blocks).max(*until);
    }

    /// Chooses the relays for a height. With no `voter` it takes all votes directly, since a node
    /// that is catching up has to hear how far each of its peers is.
    pub fn advance(
        &mut self,
        (open, columns): (Height, Columns),
        voter: Option<ValidatorId>,
        (peers, health): (&Peers, &Health),
        fx: &mut Effects,
    ) {
        (self.open, self.columns, self.awaited) = (open, columns, None);
        (self.expected, self.expected_proposal) = Default::default();
        // By now an honest relay has passed on whatever it got.
        for (_, vote) in self.overdue.extract_if(.., |_, vote| vote.phase.0.next() < open) {
            if vote.has_come_directly {
                self.shunned.insert(vote.relay, open + SHUN_BLOCKS);
            }
        }
        self.shunned.retain(|_, until| *until > open);
        let voter = voter.filter(|_| columns.are_in_use);
        let relays = voter.map(|me| self.choose(me, peers, health)).unwrap_or_default();
        let last = std::mem::replace(&mut self.relays, relays);
        self.former = last.into_values().map(|relay| relay.id).collect();
        self.ask_for_plan(|_| true, fx);
    }

    /// Neighbours take a column's members among them in turn, so that each has as many to serve. Their
    /// views of each other keep changing, so they deal the relays anew only now and then.
    fn choose(&self, me: ValidatorId, peers: &Peers, health: &Health) -> BTreeMap<u32, Relay> {
        let reach = near_relay(peers.one_way());
        let near = peers.live(self.open).filter(|(_, round_trip)| *round_trip <= reach);
        let near: BTreeSet<_> = near.map(|(id, _)| id).collect();
        let mut fit = BTreeMap::<_, Vec<_>>::new();
        for &id in near.iter().filter(|id| !self.columns.is_shared(**id, me)) {
            if self.asked.contains_key(&id)
                && health.is_sound(id)
                && !self.shunned.contains_key(&id)
            {
                fit.entry(self.columns.column(id)).or_default().push(id);
            }
        }
        let place = near.range(..me).count();
        // If a column has too few members here, other neighbours go without for each such column.
        let turn = |column: u32| {
            (place + near.len() * column as usize / self.columns.count as usize) % (near.len() + 1)
        };
        let choice = |(column, mut fit): (u32, Vec<ValidatorId>)| {
            let (turn, count) = (turn(column), fit.len());
            let has_room = turn / count < max_subscribers(self.columns.count) - 2;
            let last =
                self.relays.get(&column).filter(|_| !self.open.0.is_multiple_of(RELAY_TERM_BLOCKS));
            let kept = last.and_then(|last| fit.iter().position(|id| *id == last.id));
            let id = fit.remove(kept.unwrap_or(turn % count));
            // One relay's subscribers spread over the rest. Neighbours by id tend to have one
            // operator and to die together, so each stand-in is far from the last.
            let stand_in = |step: usize| {
                let at = (turn / count + step * count / STAND_INS).checked_rem(fit.len())?;
                Some(fit.remove(at))
            };
            let stand_ins = (0..STAND_INS).filter_map(stand_in).collect();
            let brought = self.relays.get(&column).filter(|it| it.id == id).map(|it| it.brought);
            let relay = Relay { id, brought: brought.unwrap_or_default(), stand_ins };
            (has_room || kept.is_some()).then_some((column, relay))
        };
        fit.into_iter().filter_map(choice).collect()
    }

    fn ask_for_plan(&mut self, columns: impl Fn(u32) -> bool, fx: &mut Effects) {
        for (&peer, asked) in
            self.asked.iter_mut().filter(|(id, _)| columns(self.columns.column(**id)))
        {
            let feed = match self.relays.get(&self.columns.column(peer)) {
                Some(relay) if relay.id == peer => Feed::Column(self.open),
                Some(_) => Feed::Nothing,
                None => Feed::Own,
            };
            if discriminant(&std::mem::replace(asked, feed)) != discriminant(&feed) {
                fx.send(to(peer), Consensus::Feed(feed));
            }
        }
    }

    /// Tells each peer again what it was asked for. One that has missed a request would otherwise
    /// go on with the feed before it, and this node would lack its votes at every height.
    pub fn repeat(&self, fx: &mut Effects) {
        for (&peer, asked) in self.asked.iter().filter(|_| self.columns.are_in_use) {
            match asked {
                Feed::Start => {}
                Feed::Column(_) => fx.send(to(peer), Consensus::Feed(Feed::Column(self.open))),
                Feed::Own | Feed::Nothing => fx.send(to(peer), Consensus::Feed(*asked)),
            }
        }
    }

    /// Whether `relay` has been asked for the votes of `signer`.
    pub fn accepts(&self, relay: ValidatorId, signer: ValidatorId) -> bool {
        let current = self.relays.get(&self.columns.column(signer));
        current.is_some_and(|current| current.id == relay)
            || (self.former.contains(&relay) && self.columns.is_shared(relay, signer))
    }

    /// Notes a vote or a proposal, which has come through `relay` or from its signer.
    pub fn saw_vote(&mut self, signer: ValidatorId, vote: &Statement, relay: Option<ValidatorId>) {
        if !self.columns.are_in_use {
            return;
        }
        let is_overdue = self.overdue.get(&signer).is_some_and(|it| it.phase == phase(vote));
        if let Some(relay) = relay {
            let last = self.relayed.entry(signer).or_insert((vote.height, relay));
            *last = (last.0.max(vote.height), relay);
            let current = self.relays.get_mut(&self.columns.column(signer));
            if let Some(current) = current.filter(|current| current.id == relay) {
                let (last, count) = current.brought;
                let count = if last == phase(vote) { count + 1 } else { 1 };
                current.brought = current.brought.max((phase(vote), count));
            }
            if is_overdue {
                self.overdue.remove(&signer);
            }
        } else if is_overdue {
            self.overdue.entry(signer).and_modify(|it| it.has_come_directly = true);
        }
        self.latest.insert(signer, phase(vote));
    }

    /// Something in the name of `signer` has failed its check. Returns whether a relay may be to
    /// blame. Relays do not verify, so this node cannot tell, and only does without that one.
    pub fn on_forgery(&mut self, signer: ValidatorId, fx: &mut Effects) -> bool {
        let lately = self.relayed.get(&signer).filter(|(height, _)| height.next() >= self.open);
        let Some(&(_, relay)) = lately else { return false };
        self.shun(relay, SHUN_BLOCKS);
        self.drop_relay(relay, fx);
        self.former.remove(&relay);
        true
    }

    /// A third of the weight has just sent `statement`. Each relay has `patience` to bring some too.
    pub fn expect(&mut self, statement: Statement, patience: Duration, now: Duration) {
        if !self.relays.is_empty() && is_relayed(statement.round) {
            self.expected.push(Expected { statement, patience, by: now + patience, looks: 0 });
        }
    }

    /// A peer has prepared a proposal of `round` that has not come here.
    pub fn expect_proposal(&mut self, round: Round, by: Duration) {
        self.expected_proposal = Some((round, by)).filter(|_| !self.relays.is_empty());
    }

    /// This node has cast `vote`, and expects its certificate by `deadline`.
    pub fn await_certificate(&mut self, vote: Statement, deadline: Duration) {
        let rests_on_relays = !self.relays.is_empty() && is_relayed(vote.round);
        self.awaited = Some((vote, deadline)).filter(|_| rests_on_relays);
    }

    pub fn act(&mut self, rounds: &Rounds, fx: &mut Effects) {
        self.expected_proposal.take_if(|(round, _)| rounds.has_proposal(*round));
        if let Some((round, _)) = self.expected_proposal.take_if(|(_, by)| fx.reached(*by)) {
            // A stand-in is quicker to answer, but may be dead too.
            let leader = rounds.leader(round);
            if let Some(&Relay { id, .. }) = self.relays.get(&self.columns.column(leader)) {
                self.drop_relay(id, fx);
            }
            self.ask_signer(leader, (self.open, round, Step::Propose), fx);
        }
        for mut expected in std::mem::take(&mut self.expected) {
            if expected.looks < RELAY_LOOKS && rounds.lacks_votes(&expected.statement) {
                if fx.every(&mut expected.by, expected.patience) {
                    expected.looks += 1;
                    self.replace_the_silent(phase(&expected.statement), fx);
                }
                self.expected.push(expected);
            }
        }
        self.awaited.take_if(|(vote, _)| !rounds.lacks_votes(vote));
        if let Some((vote, _)) = self.awaited.take_if(|(_, deadline)| fx.reached(*deadline)) {
            let lacking = self.asked.keys().filter(|id| self.latest.get(id) != Some(&phase(&vote)));
            for signer in Vec::from_iter(lacking.copied()) {
                self.ask_signer(signer, phase(&vote), fx);
            }
        }
    }

    /// Replaces the relays that have brought less than half as much of `phase` as the middle one. A
    /// relay may die after its first message, and a liar cannot move the median.
    fn replace_the_silent(&mut self, phase: Phase, fx: &mut Effects) {
        let count = |relay: &Relay| match relay.brought.0.cmp(&phase) {
            Ordering::Less => 0,
            Ordering::Equal => relay.brought.1,
            Ordering::Greater => self.columns.length(),
        };
        let mut counts: Vec<_> = self.relays.values().map(|it| (count(it), it.id)).collect();
        counts.sort_unstable();
        let middle = counts.get(counts.len() / 2).map_or(0, |(count, _)| *count);
        for (_, relay) in counts.into_iter().filter(|(count, _)| 2 * count < middle.max(1)) {
            self.shun(relay, SILENT_BLOCKS);
            self.drop_relay(relay, fx);
        }
    }

    /// Whether a vote of `signer` in the phase before `round` of the open height would have come by
    /// now. If not, its silence may be only its relay's.
    pub fn would_have_heard(&self, signer: ValidatorId, round: Round) -> bool {
        let Some(relay) = self.relays.get(&self.columns.column(signer)) else {
            return !self.former.iter().any(|former| self.columns.is_shared(*former, signer));
        };
        let ((height, _, step), _) = relay.brought;
        height >= self.open
            || (round == Round(0) && height.next() == self.open && step == Step::CommitOrSkip)
    }

    /// Asks `signer` for its own votes until the next height, since that of `phase` has not come.
    fn ask_signer(&mut self, signer: ValidatorId, phase: Phase, fx: &mut Effects) {
        let Some(relay) = self.relays.get(&self.columns.column(signer)) else { return };
        if let Some(asked @ Feed::Nothing) = self.asked.get_mut(&signer) {
            let overdue = Overdue { phase, relay: relay.id, has_come_directly: false };
            self.overdue.entry(signer).or_insert(overdue);
            *asked = Feed::Own;
            fx.send(to(signer), Consensus::Feed(Feed::Own));
        }
    }
}
