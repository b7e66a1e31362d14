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
/// What a node takes on top while the lanes have no backlog, so that a payroll starts fast.
const BURST: Places = Places { transfers: 8192, bytes: 16 << 20, openings: usize::MAX };

#[derive(Debug, Default)]
pub struct Window {
    pub block_share: BlockShare,
    shares: Shares,
    /// When each of the last blocks came, and what it answered. The oldest only marks the start.
    blocks: VecDeque<(Duration, Places)>,
    /// What it answered in the last three block times, or its lane's share if that is more.
    answered: Places,
    pub is_backlogged: bool,
}

impl Window {
    fn limit(&self) -> Places {
        let usual = if self.is_backlogged { self.answered } else { self.answered + BURST };
        usual.zip(self.block_share.most, usize::min)
    }

    pub fn size(&self) -> usize {
        self.limit().transfers
    }

    pub fn outstanding(&self) -> Places {
        self.shares.total
    }

    pub fn has_room(&self, client: Client) -> bool {
        self.shares.has_room(client, self.limit())
    }

    pub fn take(&mut self, client: Client, places: Places) {
        self.shares.take(client, places);
    }

    pub fn release(&mut self, client: Client, places: Places) {
        self.shares.release(client, places);
    }

    /// Notes a block that has just `answered` so much. A node may always hold its `share`.
    pub fn note_block(&mut self, now: Duration, answered: Places, block: Duration, share: Places) {
        self.blocks.push_back((now, answered));
        self.blocks.drain(..self.blocks.len().saturating_sub(QUEUED_BLOCKS + 1));
        let (usual, took) = (block * QUEUED_BLOCKS as u32, now - self.blocks[0].0);
        let all = self.blocks.iter().skip(1).fold(Places::default(), |sum, (_, it)| sum + *it);
        let in_time = usual.div_duration_f64(took.max(usual));
        self.answered = all.zip(share, |count, share| share.max((count as f64 * in_time) as usize));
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
        for turn in 1..=20 {
            while window.has_room(client()) {
                window.take(client(), Places::one(100));
            }
            held = window.outstanding().transfers;
            let count = held.min(capacity);
            (0..count).for_each(|_| window.release(client(), Places::one(100)));
            let answered = Places { transfers: count, bytes: 100 * count, openings: 0 };
            window.note_block(took * turn, answered, BLOCK, SHARE);
        }
        held
    }

    #[test]
    fn in_a_backlog_a_node_holds_what_it_answers_in_three_block_times_and_at_least_its_share() {
        for (took, capacity, held) in
            [(BLOCK, 1000, 3000), (2 * BLOCK, 1000, 1500), (BLOCK, 5, 100)]
        {
            let mut window = Window { is_backlogged: true, ..Window::default() };
            assert_eq!(overload(&mut window, took, capacity), held);
        }
    }

    #[test]
    fn with_no_backlog_it_takes_a_burst_on_top() {
        assert_eq!(overload(&mut Window::default(), BLOCK, 1000), 3000 + BURST.transfers);
    }

    #[test]
    fn large_transfers_fill_it_by_their_bytes() {
        let mut window = Window::default();
        (0..512).for_each(|_| window.take(client(), Places::one(32 << 10)));
        assert!(!window.has_room(client()));
    }
}
