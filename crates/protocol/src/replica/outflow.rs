//! Holds the transfers that this node sends to what its links carry
//! (journal/bug-burst-halts-slow-links.md).
//!
//! A proposal leaves behind the batches that it names, and a vote behind all that the kernel has taken.
//! So what the links cannot take soon must wait in the lane, where it delays nothing else.

use std::collections::BTreeMap;
use std::time::Duration;

use keyturn_chain::{Committee, ValidatorId};

use super::tuning::{FOLLOWER_BURST, FOLLOWER_BYTES_A_SECOND, LEAST_WINDOW_BYTES};
use crate::{MESSAGE_COST_BYTES, Peer};

#[derive(Debug, Default)]
pub struct Outflow {
    /// The links whose queues hold transfers: how many bytes, and since when any.
    unsent: BTreeMap<ValidatorId, (usize, Duration)>,
    /// The most bytes that a tick leaves in the links' queues. It is `first` on idle links, grows
    /// while they take all of it, and shrinks while they make blocks late.
    window: usize,
    first: usize,
    /// What the last tick left in the queues.
    queued: usize,
    /// Whether the open block has been overdue at a tick, and whether transfers were then queued too.
    is_overdue: bool,
    is_clogged: bool,
    /// For a node with no lane: when each peer will have read what it was passed.
    read_at: BTreeMap<ValidatorId, Duration>,
}

impl Outflow {
    pub fn note_unsent(&mut self, links: Vec<(Peer, usize)>, now: Duration) {
        let before = std::mem::take(&mut self.unsent);
        for (peer, bytes) in links {
            if let Peer::Validator(id) = peer {
                self.unsent.insert(id, (bytes, before.get(&id).map_or(now, |(_, since)| *since)));
            }
        }
    }

    fn unsent(&self, peer: ValidatorId) -> usize {
        self.unsent.get(&peer).map_or(0, |(bytes, _)| *bytes)
    }

    /// Whether transfers have waited for the link to `peer` ever since `time`.
    pub fn is_stuck_since(&self, peer: ValidatorId, time: Duration) -> bool {
        self.unsent.get(&peer).is_some_and(|(_, since)| *since < time)
    }

    /// The bytes that wait for so many of the lane's `hearers` that the fault is not just theirs: a third
    /// of the committee, or two thirds of a column, in which liars may have more than their share.
    pub fn backlog(
        &self,
        committee: &Committee,
        hearers: impl Iterator<Item = ValidatorId>,
    ) -> usize {
        if self.unsent.is_empty() {
            return 0;
        }
        let mut links = Vec::from_iter(hearers.map(|id| (self.unsent(id), id)));
        links.sort_unstable_by(|a, b| b.cmp(a));
        let all = committee.weight_of(links.iter().map(|(_, id)| *id));
        let are_many = |slowest: &[(usize, ValidatorId)]| {
            let weight = committee.weight_of(slowest.iter().map(|(_, id)| *id));
            let is_column = 2 * all.0 < committee.total_weight().0;
            !weight.is_under_a_third_of(committee.total_weight())
                || (is_column && 3 * weight.0 > 2 * all.0)
        };
        let too_few = Vec::from_iter(1..=links.len()).partition_point(|n| !are_many(&links[..*n]));
        links.get(too_few).map_or(0, |(bytes, _)| *bytes)
    }

    /// Opens a height, at which idle links take `first` bytes of a tick.
    pub fn advance(&mut self, first: usize, now: Duration) {
        self.window = match (self.is_clogged, self.is_overdue) {
            _ if self.window == 0 => first,
            (true, _) => LEAST_WINDOW_BYTES.min(first).max(self.window / 2),
            _ if !self.is_narrowed() => first.max(self.window),
            (false, true) => first.min(self.window + self.window / 8),
            (false, false) => first.min(2 * self.window),
        };
        (self.first, self.is_clogged, self.is_overdue) = (first, false, false);
        self.read_at.retain(|_, time| *time > now);
    }

    /// Whether transfers have lately made blocks late. Other lanes then have no room to spare either.
    pub fn is_narrowed(&self) -> bool {
        self.window < self.first
    }

    /// Whether the links are left to the open block until it commits.
    fn is_held(&self) -> bool {
        self.is_clogged || (self.is_overdue && self.is_narrowed())
    }

    /// The bytes of transfers that a tick may send. A cut takes no heed of the `backlog` while blocks
    /// are on time, so that peers which read slowly cannot shut a lane out.
    pub fn room_of_tick(&mut self, backlog: usize, is_cut: bool, is_overdue: bool) -> usize {
        self.is_overdue |= is_overdue;
        self.is_clogged |= is_overdue && backlog > 0;
        if !self.is_narrowed() {
            let carried = self.queued.saturating_sub(backlog);
            self.window = self.first.max(2 * carried).max(self.window - self.window / 8);
        }
        self.queued = backlog;
        let least = if is_cut { self.window.min(self.first) } else { 0 };
        if self.is_held() { 0 } else { least.max(self.window.saturating_sub(backlog)) }
    }

    pub fn note_batch(&mut self, bytes: usize) {
        self.queued += bytes;
    }

    /// The bytes that may be passed to `peer` now.
    pub fn room_to_pass(&self, peer: ValidatorId, now: Duration) -> usize {
        let is_unread = self.read_at.get(&peer).is_some_and(|time| *time > now + FOLLOWER_BURST);
        if is_unread || self.is_clogged || self.is_narrowed() {
            0
        } else {
            self.window.saturating_sub(self.unsent(peer))
        }
    }

    /// A node that `is_guest` is read at a fixed rate. What it sent beyond that would lie in its peer's
    /// kernel, before the requests with which it follows the chain.
    pub fn note_pass(&mut self, peer: ValidatorId, bytes: usize, is_guest: bool, now: Duration) {
        if is_guest {
            let cost = (bytes + MESSAGE_COST_BYTES) as f64 / FOLLOWER_BYTES_A_SECOND as f64;
            let time = self.read_at.entry(peer).or_default();
            *time = now.max(*time) + Duration::from_secs_f64(cost);
        }
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::{Founder, Genesis, Weight};
    use keyturn_crypto::{Scheme, SecretKey};

    use super::*;

    const FIRST: usize = 100_000;
    const NOW: Duration = Duration::ZERO;

    fn opened() -> Outflow {
        let mut outflow = Outflow::default();
        outflow.advance(FIRST, NOW);
        outflow
    }

    /// A tick of a lane that always has more to send.
    fn tick(outflow: &mut Outflow, backlog: usize, is_overdue: bool) -> usize {
        let room = outflow.room_of_tick(backlog, false, is_overdue);
        outflow.note_batch(room);
        room
    }

    #[test]
    fn batches_double_while_the_links_take_them_and_stop_while_they_do_not() {
        let mut outflow = opened();
        assert_eq!([0; 3].map(|_| tick(&mut outflow, 0, false)), [FIRST, 2 * FIRST, 4 * FIRST]);
        assert_eq!(tick(&mut outflow, 4 * FIRST, false), 0);
        assert_eq!(outflow.room_of_tick(4 * FIRST, true, false), FIRST);
    }

    #[test]
    fn an_overdue_block_has_the_links_to_itself_and_the_window_recovers_afterwards() {
        let mut outflow = opened();
        assert_eq!([1, 0].map(|backlog| tick(&mut outflow, backlog, true)), [0, 0]);
        outflow.advance(FIRST, NOW);
        assert_eq!(outflow.room_to_pass(ValidatorId(1), NOW), 0);
        assert_eq!([false, true].map(|late| tick(&mut outflow, 0, late)), [FIRST / 2, 0]);
        (0..2).for_each(|_| outflow.advance(FIRST, NOW));
        assert_eq!(outflow.room_to_pass(ValidatorId(1), NOW), FIRST);
    }

    #[test]
    fn blocks_that_are_late_for_another_cause_narrow_nothing() {
        let mut outflow = opened();
        assert_eq!(tick(&mut outflow, 0, true), FIRST);
        outflow.advance(FIRST, NOW);
        assert!(!outflow.is_narrowed());
    }

    #[test]
    fn slow_readers_hold_a_lane_back_only_as_a_third_of_all_or_two_thirds_of_a_column() {
        let founder = |id: u8| {
            let signer = SecretKey::from_seed(Scheme::ED25519, &[id; 32]).into();
            Founder::sign("test", format!("{id}"), Weight(1), &signer)
        };
        let funds = keyturn_ledger::allocation([]).unwrap();
        let committee =
            Genesis::new("test".into(), 0, (0..16).map(founder).collect(), funds).committee();
        let backlog = |slow: u32, hearers: u32| {
            let mut outflow = opened();
            outflow.note_unsent(
                (0..slow).map(|id| (Peer::Validator(ValidatorId(id)), 7)).collect(),
                NOW,
            );
            outflow.backlog(&committee, (0..hearers).map(ValidatorId))
        };
        assert_eq!([backlog(5, 15), backlog(6, 15)], [0, 7]);
        assert_eq!([backlog(2, 4), backlog(3, 4)], [0, 7]);
    }
}
