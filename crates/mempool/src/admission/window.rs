//! How many transfers a node takes before it says "busy" (journal/broadcast.md).
//!
//! By Little's law, a node that holds no more than it answers in three block times answers each within
//! about that long. So that is the limit. It has one fixed point: where waits are shorter the limit
//! grows, and where they are longer it shrinks.

use std::collections::VecDeque;
use std::time::Duration;

use super::block_share::BlockShare;
use super::shares::{Client, Places, Shares};

const QUEUED_BLOCKS: usize = 3;
/// In a backlog a node holds this part of its limit, or batches would stay queued until they expire.
const DRAINING: f64 = 0.8;
/// It may then still hold one in this many of its share of payments. All lanes' whole shares would be
/// seconds of work for a core, and so would keep up the backlog.
const LEAST_OF_SHARE: usize = 4;
/// What a node takes on top, so that a payroll starts fast. Steady traffic uses this up, since all
/// nodes' bursts together would be many seconds of work for a network that is busy.
const BURST: Places = Places { transfers: 8192, bytes: 16 << 20, openings: usize::MAX };

#[derive(Debug, Default)]
pub struct Window {
    pub block_share: BlockShare,
    shares: Shares,
    /// The oldest only marks the start.
    blocks: VecDeque<Block>,
    /// The limit while lanes have no backlog, but for the burst, and the limit while they have one.
    usual: Places,
    draining: Places,
    /// What the lightest of the last blocks carried.
    steady: Places,
    pub is_backlogged: bool,
}

#[derive(Debug, Clone, Copy)]
pub struct Block {
    pub came: Duration,
    /// Of this node's transfers.
    pub answered: Places,
    /// Of all nodes' transfers.
    pub carried: Places,
}

impl Window {
    fn limit(&self) -> Places {
        let burst = BURST.zip(self.steady, |all, used| all.saturating_sub(QUEUED_BLOCKS * used));
        let limit = if self.is_backlogged { self.draining } else { self.usual + burst };
        limit.zip(self.block_share.most, usize::min)
    }

    pub fn size(&self) -> usize {
        self.limit().transfers
    }

    pub fn outstanding(&self) -> Places {
        self.shares.total
    }

    pub fn held_by(&self, client: Client) -> Places {
        self.shares.of(client)
    }

    fn has_room(&self, client: Client) -> bool {
        self.shares.has_room(client, self.limit())
    }

    pub fn has_room_for(&self, client: Client, payments: usize) -> bool {
        match payments {
            1 => self.shares.has_room_for_one(client, self.limit()),
            _ => self.has_room(client),
        }
    }

    pub fn take(&mut self, client: Client, places: Places) {
        self.shares.take(client, places);
    }

    pub fn release(&mut self, client: Client, places: Places) {
        self.shares.release(client, places);
    }

    /// Notes a new block. A node may always hold its `share` of one.
    pub fn note_block(&mut self, block: Block, block_time: Duration, share: Places) {
        self.blocks.push_back(block);
        self.blocks.drain(..self.blocks.len().saturating_sub(QUEUED_BLOCKS + 1));
        let (usual, took) = (block_time * QUEUED_BLOCKS as u32, block.came - self.blocks[0].came);
        let all = self.blocks.iter().skip(1).fold(Places::default(), |sum, it| sum + it.answered);
        let in_time = usual.div_duration_f64(took.max(usual));
        let limit = |part: f64, least| {
            all.zip(least, |count, least| least.max((count as f64 * in_time * part) as usize))
        };
        let least = Places { transfers: share.transfers.div_ceil(LEAST_OF_SHARE), ..share };
        (self.usual, self.draining) = (limit(1.0, share), limit(DRAINING, least));
        self.steady = self.blocks.iter().fold(BURST, |least, it| least.zip(it.carried, usize::min));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK: Duration = Duration::from_millis(500);
    const SHARE: Places = Places { transfers: 100, bytes: 1 << 20, openings: 1 };

    fn client() -> Client {
        Client::at([192, 0, 2, 1].into())
    }

    /// Runs blocks that take `took` each and answer up to `capacity`, for clients that would fill any
    /// window. Returns what is outstanding before the last.
    fn overload(window: &mut Window, took: Duration, capacity: usize) -> usize {
        let mut held = 0;
        for turn in 1..=40 {
            while window.has_room(client()) {
                window.take(client(), Places::one(100));
            }
            held = window.outstanding().transfers;
            let count = held.min(capacity);
            (0..count).for_each(|_| window.release(client(), Places::one(100)));
            let answered = Places { transfers: count, bytes: 100 * count, openings: 0 };
            let block = Block { came: took * turn, answered, carried: answered };
            window.note_block(block, BLOCK, SHARE);
        }
        held
    }

    #[test]
    fn in_a_backlog_a_node_holds_less_than_it_answers_in_three_block_times_but_never_nothing() {
        for (took, capacity, held) in
            [(BLOCK, 1000, 2400), (3 * BLOCK / 2, 100, 160), (BLOCK, 1, 25)]
        {
            let mut window = Window { is_backlogged: true, ..Window::default() };
            assert_eq!(overload(&mut window, took, capacity), held);
        }
    }

    #[test]
    fn with_no_backlog_it_takes_a_burst_unless_steady_traffic_has_used_that_up() {
        assert_eq!(overload(&mut Window::default(), BLOCK, 1000), BURST.transfers);
        assert_eq!(overload(&mut Window::default(), BLOCK, 5000), 15_000);
    }

    #[test]
    fn large_transfers_fill_it_by_their_bytes() {
        let mut window = Window::default();
        (0..512).for_each(|_| window.take(client(), Places::one(32 << 10)));
        assert!(!window.has_room(client()));
    }
}
