//! The links whose queues hold transfers.

use std::collections::BTreeMap;
use std::time::Duration;

use keyturn_chain::{Committee, Height, ValidatorId};

use crate::Peer;
use crate::broadcast::Phase;
use crate::replica::Context;
use crate::replica::tuning::overdue_after;

/// How many bytes wait for each, and since when any.
#[derive(Debug, Default)]
pub struct Queues(BTreeMap<ValidatorId, (usize, Duration)>);

impl Queues {
    pub fn note(&mut self, links: Vec<(Peer, usize)>, now: Duration) {
        let before = std::mem::take(&mut self.0);
        for (peer, bytes) in links {
            if let Peer::Validator(id) = peer {
                self.0.insert(id, (bytes, before.get(&id).map_or(now, |(_, since)| *since)));
            }
        }
    }

    pub fn bytes(&self, peer: ValidatorId) -> usize {
        self.0.get(&peer).map_or(0, |(bytes, _)| *bytes)
    }

    /// Whether transfers have waited for the link to `peer` ever since `time`.
    pub fn is_stuck_since(&self, peer: ValidatorId, time: Duration) -> bool {
        self.0.get(&peer).is_some_and(|(_, since)| *since < time)
    }

    /// Whether they have waited since `time` for so many of this node's `hearers` that the fault is not just
    /// theirs. That is so if no quorum is left without them and the `absent`, or if they are over two thirds
    /// of the hearers. In a column, liars may have more than their share.
    fn are_backed_up(
        &self,
        time: Duration,
        committee: &Committee,
        hearers: impl Iterator<Item = ValidatorId>,
        absent: impl Iterator<Item = ValidatorId>,
    ) -> bool {
        if self.0.is_empty() {
            return false;
        }
        let (slow, quick): (Vec<_>, Vec<_>) =
            hearers.partition(|id| self.is_stuck_since(*id, time));
        let missing = committee.weight_of(slow.iter().copied().chain(absent));
        let [slow, quick] = [slow, quick].map(|ids| committee.weight_of(ids).0);
        slow > 2 * quick || (slow > 0 && !missing.is_under_a_third_of(committee.total_weight()))
    }
}

/// Whether the links that take this node's batches have been backed up since `time`, and whether the open
/// block is overdue.
pub fn observe(time: Duration, committee: &Committee, cut: Height, cx: &Context) -> (bool, bool) {
    let has_lane = cx.lane().is_some();
    let votes = |id| cx.peers.validator(id).is_some_and(|link| link.voting);
    let hears = |id| !has_lane || cx.subscribers.is_direct(id, Phase::cut(cut));
    let others = committee.members.iter().map(|it| it.id).filter(|id| Some(*id) != cx.me);
    let hearers = others.clone().filter(|id| votes(*id) && hears(*id));
    // A node with no lane links to only a few validators, and cannot tell that any is down.
    let absent = others.filter(|id| has_lane && !votes(*id));
    let is_overdue = cx.fx.now > cx.pacemaker.due + overdue_after(cx.pacemaker.block);
    (cx.queues.are_backed_up(time, committee, hearers, absent), is_overdue)
}

#[cfg(test)]
mod tests {
    use keyturn_chain::{Founder, Genesis, Weight};
    use keyturn_crypto::{Scheme, SecretKey};

    use super::*;

    #[test]
    fn slow_readers_count_only_if_a_quorum_needs_them_or_as_two_thirds_of_a_column() {
        let founder = |id: u8| {
            let signer = SecretKey::from_seed(Scheme::ED25519, &[id; 32]).into();
            Founder::sign("test", format!("{id}"), Weight(1), &signer)
        };
        let funds = keyturn_ledger::allocation([]).unwrap();
        let committee =
            Genesis::new("test".into(), 0, (0..16).map(founder).collect(), funds).committee();
        let count = |slow: u32, hearers: u32, absent: u32| {
            let mut queues = Queues::default();
            let links = (0..slow).map(|id| (Peer::Validator(ValidatorId(id)), 7));
            queues.note(links.collect(), Duration::ZERO);
            let absent = (hearers..hearers + absent).map(ValidatorId);
            queues.are_backed_up(Duration::MAX, &committee, (0..hearers).map(ValidatorId), absent)
        };
        assert_eq!([count(5, 15, 0), count(6, 15, 0)], [false, true]);
        assert_eq!([count(2, 4, 0), count(3, 4, 0)], [false, true]);
        assert_eq!([count(1, 11, 4), count(1, 10, 5)], [false, true]);
    }
}
