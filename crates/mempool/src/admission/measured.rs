//! The window that admission measures for itself, where the replica gives no credit (journal/fair-queue.md).
//!
//! By Little's law, a node that holds no more than it answers in some time answers each within about
//! that time. So that is the limit. It has one fixed point: where waits are shorter the limit grows, and
//! where they are longer it shrinks. A node takes more on trust only while it has seen no delay.

use std::collections::VecDeque;
use std::time::Duration;

use super::shares::Places;

/// A node holds what it has answered in so many blocks, or in the blocks of this time if those are more.
const QUEUED_BLOCKS: u32 = 3;
const QUEUED_TIME: Duration = Duration::from_millis(1500);
/// Late blocks may stretch that wait by so much. Far or failed validators make them late at any load,
/// and a limit below the wait without a queue would shrink to nothing.
const STRETCH: f64 = 4.0 / 3.0;
/// In a backlog a node holds this part of those blocks, or batches would stay queued until they expire.
const DRAINING: f64 = 0.8;
/// What all lanes together may hold however little blocks carry, as in a halt. In calm times each may
/// hold on top what recent blocks have not used of this, so that a payroll starts fast.
const LEAST: Places = Places { transfers: 16_384, bytes: 16 << 20, ..Places::UNLIMITED };

#[derive(Debug, Default)]
pub struct Measured {
    /// The blocks of one wait, each with how many payments had been taken by then. The oldest only marks
    /// the start.
    blocks: VecDeque<(Block, usize)>,
    pub taken: usize,
    /// The limits in calm times, in an overload, and while lanes have a backlog.
    calm: Places,
    over: Places,
    draining: Places,
    load: Load,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Load {
    #[default]
    Calm,
    /// Transfers have waited too long. That ends once nobody has been refused for the blocks of one wait,
    /// since short waits alone only show that the limit works.
    Over { quiet_blocks: usize },
}

#[derive(Debug, Clone, Copy)]
pub struct Block {
    pub came: Duration,
    /// Of this node's transfers.
    pub answered: Places,
    /// Of all nodes' transfers.
    pub carried: Places,
}

impl Measured {
    pub fn limit(&self, is_backlogged: bool) -> Places {
        match self.load {
            _ if self.blocks.is_empty() => LEAST,
            _ if is_backlogged => self.draining,
            Load::Over { .. } => self.over,
            Load::Calm => self.calm,
        }
    }

    pub fn note_refusal(&mut self) {
        if let Load::Over { quiet_blocks } = &mut self.load {
            *quiet_blocks = 0;
        }
    }

    /// Notes a new block of a committee with so many `lanes`.
    pub fn note_block(
        &mut self,
        block: Block,
        (block_time, lanes): (Duration, usize),
        outstanding: usize,
        is_backlogged: bool,
    ) {
        let count = QUEUED_BLOCKS.max(QUEUED_TIME.div_duration_f64(block_time) as u32);
        self.blocks.push_back((block, self.taken));
        self.blocks.drain(..self.blocks.len().saturating_sub(count as usize + 1));
        let (first, taken_then) = self.blocks[0];
        let (wait, took) = (block_time * count, block.came - first.came);
        let sum = |of: fn(&Block) -> Places| {
            self.blocks.iter().skip(1).fold(Places::default(), |sum, (it, _)| sum + of(it))
        };
        let (answered, carried) = (sum(|it| it.answered), sum(|it| it.carried));
        let in_time = (STRETCH * wait.div_duration_f64(took)).min(1.0);
        // A node with few clients may hold as much as the mean one.
        let earned = answered.zip(carried, |own, all| own.max(all / lanes));
        let limit = |part: f64| {
            earned.zip(LEAST, |count, least| (least / lanes).max((count as f64 * part) as usize))
        };
        (self.over, self.draining) = (limit(in_time), limit(in_time.min(DRAINING)));
        // The clients of a busy node that fails may all come here, and add nothing to the blocks.
        let moved = self.over.zip(carried, |own, all| own.max(all / 6));
        self.calm = moved + LEAST.zip(carried, usize::saturating_sub);

        let is_late = took >= wait / 2 && self.taken - outstanding < taken_then;
        self.load = match self.load {
            _ if is_late || is_backlogged => Load::Over { quiet_blocks: 0 },
            Load::Over { quiet_blocks } if quiet_blocks < count as usize => {
                Load::Over { quiet_blocks: quiet_blocks + 1 }
            }
            _ => Load::Calm,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::Client;
    use crate::admission::window::Window;

    const BLOCK: Duration = Duration::from_millis(500);
    const LANES: usize = 512;

    fn client() -> Client {
        Client::at([192, 0, 2, 1].into())
    }

    /// Runs blocks that take `took` each and answer up to `capacity`, for clients that would fill any
    /// window. Returns what is outstanding before the last.
    fn overload(window: &mut Window, took: Duration, capacity: usize) -> usize {
        let mut held = 0;
        window.note_block(
            Block { came: Duration::ZERO, answered: Places::default(), carried: Places::default() },
            BLOCK,
            LANES,
        );
        for turn in 1..=40 {
            while window.take(client(), Places::one(100)) {}
            held = window.outstanding().transfers;
            let count = held.min(capacity);
            (0..count).for_each(|_| window.release(client(), Places::one(100)));
            let answered = Places { transfers: count, bytes: 100 * count, ..Places::default() };
            let block = Block { came: took * turn, answered, carried: answered };
            window.note_block(block, BLOCK, LANES);
        }
        held
    }

    #[test]
    fn in_a_backlog_a_node_holds_less_than_it_answers_in_three_blocks_but_never_nothing() {
        for (took, capacity, held) in [
            (BLOCK, 1000, 2400),
            (3 * BLOCK / 2, 500, 1200),
            (2 * BLOCK, 500, 1000),
            (BLOCK, 1, 32),
        ] {
            let mut window = Window::default();
            window.is_backlogged = true;
            assert_eq!(overload(&mut window, took, capacity), held);
        }
    }

    #[test]
    fn a_node_whose_own_transfers_wait_takes_no_burst_until_it_refuses_nobody() {
        let mut window = Window::default();
        assert_eq!(overload(&mut window, BLOCK, 1000), 3000);
        window.release(client(), window.outstanding());
        pass_idle_blocks(&mut window, Places::default());
        assert_eq!(window.size(), LEAST.transfers + LEAST.transfers / LANES);
    }

    fn pass_idle_blocks(window: &mut Window, carried: Places) {
        for turn in 41..45 {
            let block = Block { came: BLOCK * turn, answered: Places::default(), carried };
            window.note_block(block, BLOCK, LANES);
        }
    }

    #[test]
    fn an_idle_node_of_a_busy_network_takes_a_fifth_of_its_traffic_at_once() {
        let (mut window, bytes) = (Window::default(), 8000);
        pass_idle_blocks(
            &mut window,
            Places { transfers: 6000, bytes: 6000 * bytes, ..Places::default() },
        );
        assert!((0..12_000 / 5).all(|_| window.take(client(), Places::one(bytes))));
    }

    #[test]
    fn large_transfers_fill_it_by_their_bytes() {
        let mut window = Window::default();
        assert_eq!((0..).position(|_| !window.take(client(), Places::one(32 << 10))), Some(512));
    }
}
