//! From whom this node gets each validator's votes, and what it does when they do not come.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyturn_chain::{Ballot, Height, Round, Statement, ValidatorId};

use super::Columns;
use crate::replica::effects::{Effects, to};
use crate::replica::health::Health;
use crate::replica::peers::Peers;
use crate::replica::tuning::{LEAST_TO_RELAY, SHUN_BLOCKS, max_subscribers, near_relay};
use crate::{Consensus, Feed};

/// A height, a round, and whether the vote is a commit.
type Phase = (Height, Round, bool);

fn phase(statement: &Statement) -> Phase {
    (statement.height, statement.round, matches!(statement.ballot, Ballot::Commit(_)))
}

/// A vote that was asked of its signer, since its relay had not brought it.
#[derive(Debug)]
struct Overdue {
    phase: Phase,
    relay: ValidatorId,
    has_come_directly: bool,
}

#[derive(Debug, Default)]
pub struct Sources {
    /// Stands in for [`LEAST_TO_RELAY`].
    pub least_members: Option<usize>,
    columns: Columns,
    open: Height,
    /// The peers that can relay, each with what it was last asked for.
    asked: BTreeMap<ValidatorId, Feed>,
    /// Each column's relay, and its last one, whose messages may still be on their way.
    relays: BTreeMap<u32, ValidatorId>,
    former: BTreeMap<u32, ValidatorId>,
    /// Relays that have held back or spoiled a vote, and until when they are passed over.
    shunned: BTreeMap<ValidatorId, Height>,
    /// The columns whose relay has just fallen silent, and the last height that they go without one.
    /// Others among its neighbours may have died with it, and still look alive.
    unrelayed: BTreeMap<u32, Height>,
    /// The last vote that has come of each signer.
    latest: BTreeMap<ValidatorId, Phase>,
    /// The highest height at which a relay has brought a vote in each signer's name, and that relay.
    relayed: BTreeMap<ValidatorId, (Height, ValidatorId)>,
    overdue: BTreeMap<ValidatorId, Overdue>,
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

    /// If `peer` is a relay, has its column's members send their own votes until the next height.
    pub fn drop_relay(&mut self, peer: ValidatorId, fx: &mut Effects) {
        let column = self.columns.column(peer);
        if self.relays.get(&column) == Some(&peer) {
            self.relays.remove(&column);
            self.ask_for_plan(|id| id == column, fx);
        }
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
        // By now an honest relay has passed on whatever it got.
        for (_, vote) in self.overdue.extract_if(.., |_, vote| vote.phase.0.next() < open) {
            if vote.has_come_directly {
                self.shunned.insert(vote.relay, open + SHUN_BLOCKS);
            }
        }
        self.shunned.retain(|_, until| *until > open);
        self.unrelayed.retain(|_, last| *last >= open);
        let voter =
            voter.filter(|_| columns.members >= self.least_members.unwrap_or(LEAST_TO_RELAY));
        let mut relays = voter.map(|me| self.choose(me, peers, health)).unwrap_or_default();
        relays.retain(|column, _| !self.unrelayed.contains_key(column));
        self.former = std::mem::replace(&mut self.relays, relays);
        self.ask_for_plan(|_| true, fx);
    }

    /// Neighbours take a column's members among them in turn, so that each has as many to serve.
    fn choose(
        &self,
        me: ValidatorId,
        peers: &Peers,
        health: &Health,
    ) -> BTreeMap<u32, ValidatorId> {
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
        let choice = |(column, fit): (u32, Vec<ValidatorId>)| {
            let has_room = turn(column) / fit.len() < max_subscribers(self.columns.count) - 2;
            has_room.then(|| (column, fit[turn(column) % fit.len()]))
        };
        fit.into_iter().filter_map(choice).collect()
    }

    fn ask_for_plan(&mut self, columns: impl Fn(u32) -> bool, fx: &mut Effects) {
        for (&peer, asked) in
            self.asked.iter_mut().filter(|(id, _)| columns(self.columns.column(**id)))
        {
            let feed = match self.relays.get(&self.columns.column(peer)) {
                Some(relay) if *relay == peer => Feed::Column,
                Some(_) => Feed::Nothing,
                None => Feed::Own,
            };
            if std::mem::replace(asked, feed) != feed {
                fx.send(to(peer), Consensus::Feed(feed));
            }
        }
    }

    /// Whether `relay` has been asked for the votes of `signer`.
    pub fn accepts(&self, relay: ValidatorId, signer: ValidatorId) -> bool {
        let column = self.columns.column(signer);
        [&self.relays, &self.former].iter().any(|relays| relays.get(&column) == Some(&relay))
    }

    /// Notes a prepare or commit vote, which has come through `relay` or from its signer.
    pub fn saw_vote(&mut self, signer: ValidatorId, vote: &Statement, relay: Option<ValidatorId>) {
        let is_overdue = self.overdue.get(&signer).is_some_and(|it| it.phase == phase(vote));
        if let Some(relay) = relay {
            let last = self.relayed.entry(signer).or_insert((vote.height, relay));
            *last = (last.0.max(vote.height), relay);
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
        self.shunned.insert(relay, self.open + SHUN_BLOCKS);
        self.former.retain(|_, former| *former != relay);
        self.drop_relay(relay, fx);
        true
    }

    /// This node has cast `vote`, and expects its certificate by `deadline`.
    pub fn await_certificate(&mut self, vote: Statement, deadline: Duration) {
        self.awaited = Some((vote, deadline)).filter(|_| !self.relays.is_empty());
    }

    /// Once a certificate is overdue, asks for each vote that a relay has not brought. With 30% down
    /// a quorum needs nearly every live vote, and a relay that has lost power gives no sign.
    pub fn act(&mut self, lacks: impl Fn(&Statement) -> bool, fx: &mut Effects) {
        self.awaited.take_if(|(vote, _)| !lacks(vote));
        let Some((vote, _)) = self.awaited.take_if(|(_, deadline)| fx.reached(*deadline)) else {
            return;
        };
        let silent =
            self.relays.iter().filter(|(_, id)| self.latest.get(id) != Some(&phase(&vote)));
        self.unrelayed.extend(silent.map(|(column, _)| (*column, self.open.next())));
        for (&peer, asked) in &mut self.asked {
            let Some(&relay) = self.relays.get(&self.columns.column(peer)) else { continue };
            if *asked == Feed::Nothing && self.latest.get(&peer) != Some(&phase(&vote)) {
                let overdue = Overdue { phase: phase(&vote), relay, has_come_directly: false };
                self.overdue.entry(peer).or_insert(overdue);
                *asked = Feed::Own;
                fx.send(to(peer), Consensus::Feed(Feed::Own));
            }
        }
    }
}
