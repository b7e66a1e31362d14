//! Holds the transfers that this node sends to what its links carry (journal/bugs/one-thin-link.md).
//!
//! A proposal leaves behind the batches that it names, and a vote behind all that the kernel has taken.
//! So what the links cannot take soon must wait in the lane, where it delays nothing else.
//!
//! Kernels and routers hide what they hold, so only a block shows that transfers have arrived. A node
//! has at most a *window* of them under way: sent, and in no block yet. The links' queues serve only to
//! tell whether a delay is the links' fault. A byte counts once for each peer that it is written to.

use std::collections::BTreeMap;
use std::time::Duration;

use keyturn_chain::{Committee, ValidatorId};
use keyturn_mempool::BATCH_LIFE;

use super::tuning::{
    FIRST_WINDOW_BYTES, FOLLOWER_BURST, FOLLOWER_BYTES_A_SECOND, LEAST_WINDOW_BYTES,
    QUEUE_MEMORY_BLOCKS, TOO_SLOW_TO_PASS, WINDOW_BLOCKS,
};
use crate::Peer;
use keyturn_mempool::MESSAGE_COST_BYTES;

/// What a new block shows of the transfers that were under way.
#[derive(Debug, Clone, Copy)]
pub struct Progress {
    /// The bytes that have arrived, and those that still may.
    pub arrived: usize,
    pub under_way: usize,
    pub slowest: Fate,
    /// How many times as long as a timely block this one took, and at least 1.
    pub slowness: f64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Timely,
    /// They have missed a block.
    Late,
    /// They have missed so many that they must be sent again.
    Lost,
}

#[derive(Debug, Default)]
pub struct Outflow {
    /// The links whose queues hold transfers: how many bytes, and since when any.
    unsent: BTreeMap<ValidatorId, (usize, Duration)>,
    window: usize,
    under_way: usize,
    /// That of the last block.
    slowness: f64,
    /// Whether the open block has been overdue, or is to bring transfers that missed the last one.
    is_late: bool,
    /// Whether the links have been backed up at this height, and whether its block was then overdue.
    was_backed_up: bool,
    is_clogged: bool,
    /// For how many more blocks with the least window a loss is laid to the links, since a queue has shown.
    suspect_for: u64,
    /// For how many more blocks transfers may be under way that left before the window last halved.
    draining_for: u64,
    /// For a node with no lane: when each peer will have read what it was passed.
    read_at: BTreeMap<ValidatorId, Duration>,
}

impl Outflow {
    pub fn new() -> Self {
        Self { window: FIRST_WINDOW_BYTES, ..Self::default() }
    }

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

    /// Whether transfers wait for so many of this node's `hearers` that the fault is not just theirs. That
    /// is so if no quorum is left without them and the `absent`, or if they are over two thirds of the
    /// hearers. In a column, liars may have more than their share.
    pub fn is_backed_up(
        &self,
        committee: &Committee,
        hearers: impl Iterator<Item = ValidatorId>,
        absent: impl Iterator<Item = ValidatorId>,
    ) -> bool {
        if self.unsent.is_empty() {
            return false;
        }
        let (slow, quick): (Vec<_>, Vec<_>) = hearers.partition(|id| self.unsent(*id) > 0);
        let missing = committee.weight_of(slow.iter().copied().chain(absent));
        let [slow, quick] = [slow, quick].map(|ids| committee.weight_of(ids).0);
        slow > 2 * quick || (slow > 0 && !missing.is_under_a_third_of(committee.total_weight()))
    }

    pub fn observe(&mut self, is_backed_up: bool, is_overdue: bool) {
        self.is_late |= is_overdue;
        self.was_backed_up |= is_backed_up;
        self.is_clogged |= is_backed_up && is_overdue;
    }

    /// Opens a height. The window halves if the links have held up the last block or lost transfers.
    /// Otherwise it follows the rate at which they arrive, with care if the links are near their limit.
    pub fn advance(&mut self, progress: Progress, now: Duration) {
        let Progress { arrived, under_way, slowest, slowness } = progress;
        // A narrow window fits into the kernel's buffers, where no queue shows.
        let are_links_suspect = self.was_backed_up || self.is_narrowed();
        // But losses that go on with no queue and the least window have another cause.
        let is_least = self.window <= LEAST_WINDOW_BYTES;
        self.suspect_for = match self.was_backed_up {
            true => QUEUE_MEMORY_BLOCKS,
            false => self.suspect_for.saturating_sub(is_least.into()),
        };
        let have_links_lost = slowest == Fate::Lost && are_links_suspect && self.suspect_for > 0;
        let is_draining = self.draining_for > 0;
        self.draining_for = self.draining_for.saturating_sub(1);
        self.window = if self.is_clogged || (have_links_lost && !is_draining) {
            self.draining_for = if under_way > 0 { BATCH_LIFE } else { 0 };
            LEAST_WINDOW_BYTES.max(self.window.min(arrived + under_way) / 2)
        } else if have_links_lost {
            self.window
        } else {
            // A quick block after a slow one holds what has been under way during both.
            let needed = WINDOW_BLOCKS * arrived as f64 / slowness.max(self.slowness);
            let step = self.window / 8;
            let most = match (are_links_suspect, self.is_late || slowest == Fate::Late) {
                (false, _) => usize::MAX,
                (true, false) => self.window + step.max(arrived),
                (true, true) => self.window + step,
            };
            FIRST_WINDOW_BYTES.max(needed as usize).clamp(self.window - step, most)
        };
        (self.under_way, self.slowness) = (under_way, slowness);
        self.is_late = slowest != Fate::Timely;
        (self.was_backed_up, self.is_clogged) = (false, false);
        self.read_at.retain(|_, time| *time > now);
    }

    /// Whether transfers have lately been too much for the links.
    pub fn is_narrowed(&self) -> bool {
        self.window < FIRST_WINDOW_BYTES
    }

    pub fn under_way(&self) -> usize {
        self.under_way
    }

    /// The bytes that may be sent now. An overdue block has backed-up links to itself.
    pub fn room(&self) -> usize {
        if self.is_clogged { 0 } else { self.window.saturating_sub(self.under_way) }
    }

    /// The same for a tick that covers this `part` of a block time. A narrow window is spread over a
    /// batch's life. In one batch it would miss its block as a whole, and leave the links idle after it.
    pub fn room_of_tick(&self, part: f64) -> usize {
        let part = if self.is_narrowed() { part / BATCH_LIFE as f64 } else { 1.0 };
        self.room().min((self.window as f64 * part) as usize)
    }

    pub fn note_sent(&mut self, bytes: usize) {
        self.under_way += bytes;
    }

    /// The bytes that a lane may pass to `peer` now, so that at `most` wait for its link. They take no
    /// room in the window, so they go only while the links have plenty.
    pub fn room_to_pass(&self, peer: ValidatorId, most: usize) -> usize {
        let is_tight = self.is_clogged || self.is_narrowed() || self.slowness > TOO_SLOW_TO_PASS;
        if is_tight { 0 } else { most.saturating_sub(self.unsent(peer)) }
    }

    /// The same for a node with no lane, whose passes are all that it has under way.
    pub fn room_of_guest(&self, peer: ValidatorId, now: Duration) -> usize {
        let is_unread = self.read_at.get(&peer).is_some_and(|time| *time > now + FOLLOWER_BURST);
        if is_unread || self.unsent(peer) > 0 { 0 } else { self.room() }
    }

    /// A guest is read at a fixed rate. What it sent beyond that would lie in its peer's kernel, before
    /// the requests with which it follows the chain.
    pub fn note_pass(&mut self, peer: ValidatorId, bytes: usize, is_guest: bool, now: Duration) {
        if is_guest {
            self.note_sent(bytes);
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

    const FIRST: usize = FIRST_WINDOW_BYTES;
    const NOW: Duration = Duration::ZERO;

    /// Ends a height at which so many bytes `arrived`, and gives the room of the next.
    fn commit(outflow: &mut Outflow, arrived: usize, slowest: Fate, slowness: f64) -> usize {
        outflow.advance(Progress { arrived, under_way: 0, slowest, slowness }, NOW);
        outflow.room()
    }

    #[test]
    fn the_window_follows_the_rate_at_which_blocks_take_transfers_however_idle_the_links_look() {
        let mut outflow = Outflow::new();
        outflow.note_sent(FIRST);
        assert_eq!(outflow.room(), 0);
        assert_eq!(commit(&mut outflow, FIRST, Fate::Timely, WINDOW_BLOCKS), FIRST);
        assert_eq!(commit(&mut outflow, FIRST, Fate::Timely, 1.0), FIRST);
        assert_eq!(commit(&mut outflow, FIRST, Fate::Timely, 1.0), 5 * FIRST);
    }

    #[test]
    fn an_overdue_block_has_the_links_to_itself_and_the_window_recovers_afterwards() {
        let mut outflow = Outflow::new();
        outflow.observe(true, true);
        outflow.observe(false, true);
        assert_eq!(outflow.room(), 0);
        assert_eq!(commit(&mut outflow, FIRST, Fate::Timely, 3.0), FIRST / 2);
        assert_eq!(outflow.room_to_pass(ValidatorId(1), 7), 0);
        assert_eq!(commit(&mut outflow, FIRST / 2, Fate::Timely, 1.0), FIRST);
        assert_eq!(outflow.room_to_pass(ValidatorId(1), 7), 7);
    }

    #[test]
    fn a_narrow_window_recovers_though_losses_go_on_with_no_queue() {
        let mut outflow = Outflow::new();
        outflow.observe(true, true);
        let rooms = Vec::from_iter((0..60).map(|_| commit(&mut outflow, 1000, Fate::Lost, 1.0)));
        assert_eq!((rooms[0], rooms[59]), (LEAST_WINDOW_BYTES, FIRST));
    }

    #[test]
    fn the_batches_of_one_window_halve_it_only_once() {
        let mut outflow = Outflow::new();
        let lost = Progress { arrived: 0, under_way: FIRST, slowest: Fate::Lost, slowness: 1.0 };
        let windows = [(); 4].map(|()| {
            outflow.observe(true, false);
            outflow.advance(lost, NOW);
            outflow.window
        });
        assert_eq!(windows, [FIRST / 2, FIRST / 2, FIRST / 2, FIRST / 4]);
    }

    #[test]
    fn blocks_that_are_late_or_leave_transfers_out_for_another_cause_narrow_nothing() {
        let mut outflow = Outflow::new();
        outflow.observe(false, true);
        assert_eq!(outflow.room(), FIRST);
        assert_eq!(commit(&mut outflow, 0, Fate::Lost, 10.0), FIRST);
    }

    #[test]
    fn peers_that_read_slowly_narrow_nothing_while_blocks_take_the_transfers() {
        let mut outflow = Outflow::new();
        outflow.observe(true, false);
        assert_eq!(outflow.room(), FIRST);
        assert_eq!(commit(&mut outflow, FIRST, Fate::Timely, 1.0), 2 * FIRST);
    }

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
            let mut outflow = Outflow::new();
            outflow.note_unsent(
                (0..slow).map(|id| (Peer::Validator(ValidatorId(id)), 7)).collect(),
                NOW,
            );
            let absent = (hearers..hearers + absent).map(ValidatorId);
            outflow.is_backed_up(&committee, (0..hearers).map(ValidatorId), absent)
        };
        assert_eq!([count(5, 15, 0), count(6, 15, 0)], [false, true]);
        assert_eq!([count(2, 4, 0), count(3, 4, 0)], [false, true]);
        assert_eq!([count(1, 11, 4), count(1, 10, 5)], [false, true]);
    }
}
