//! How many transfers a node takes before it says "busy".
//!
//! Nodes share one bottleneck, the block, and all see the same blocks. So each runs a congestion
//! window on the transfers that it has outstanding, with late blocks in the place of lost packets.

use std::time::Duration;

/// The window of an idle network: a burst of this size is taken whole.
const RESTING: usize = 8192;
const SMALLEST: usize = 32;
const LARGEST: usize = 65_536;
/// Transfers under lattice keys are twenty times as large as others, so bytes have their own bound.
const MAX_BYTES: usize = 16 << 20;

/// A smaller block is not late because of its size, so saying "busy" would not help.
const LARGE_BLOCK_TRANSFERS: usize = 2048;
const LARGE_BLOCK_SIGNATURE_BYTES: usize = 2 << 20;
/// The share of the block time after which a commit is late. Up to here the pace holds, so an
/// earlier "busy" would turn away what the network can carry.
const LATE: f64 = 1.0;
/// Below this share there is plenty of room.
const EARLY: f64 = 0.5;

/// For how many blocks a late one is remembered. A very late block takes all that was outstanding,
/// so the next few are small and quick however bad the overload.
const WARY_BLOCKS: u32 = 6;

/// An amount of transfers.
#[derive(Debug, Clone, Copy, Default)]
pub struct Load {
    pub transfers: usize,
    pub signature_bytes: usize,
}

#[derive(Debug)]
pub struct Window {
    block_time: Duration,
    size: usize,
    outstanding: usize,
    outstanding_bytes: usize,
    /// The most that was outstanding since the last block.
    peak: usize,
    wary_blocks: u32,
}

impl Window {
    pub fn new(block_time: Duration) -> Self {
        let size = RESTING;
        Self { block_time, size, outstanding: 0, outstanding_bytes: 0, peak: 0, wary_blocks: 0 }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn outstanding(&self) -> usize {
        self.outstanding
    }

    pub fn has_room(&self) -> bool {
        self.outstanding < self.size && self.outstanding_bytes < MAX_BYTES
    }

    pub fn take(&mut self, bytes: usize) {
        self.outstanding += 1;
        self.outstanding_bytes += bytes;
        self.peak = self.peak.max(self.outstanding);
    }

    pub fn release(&mut self, bytes: usize) {
        self.outstanding -= 1;
        self.outstanding_bytes -= bytes;
    }

    /// Adapts to a block that committed `delay` after it was due.
    pub fn adapt(&mut self, block: Load, delay: Duration) {
        let share = delay.div_duration_f64(self.block_time);
        let is_large = block.transfers >= LARGE_BLOCK_TRANSFERS
            || block.signature_bytes >= LARGE_BLOCK_SIGNATURE_BYTES;
        let is_wary = self.wary_blocks > 0;
        if is_large && share > LATE {
            // One late block is what a dead leader leaves behind. Overload makes more.
            if is_wary {
                let used = self.size.min(self.peak.max(self.size / 4));
                self.size =
                    ((used as f64 * (LATE / share).clamp(0.25, 0.9)) as usize).max(SMALLEST);
            }
            self.wary_blocks = WARY_BLOCKS;
        } else {
            let is_near_the_limit = share > EARLY && (is_large || self.peak >= self.size);
            let step = if is_wary || is_near_the_limit { self.size / 16 } else { self.size / 2 };
            // A window that is not used says nothing about what the network could take.
            let ceiling = (2 * self.peak).max(self.size).clamp(RESTING, LARGEST);
            self.size = (self.size + step).min(ceiling);
            self.wary_blocks = self.wary_blocks.saturating_sub(1);
        }
        self.peak = self.outstanding;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_TIME: Duration = Duration::from_millis(500);
    const NODES: usize = 150;
    /// The transfers of a block that takes exactly one block time to commit.
    const CAPACITY: usize = 30_000;

    /// Runs a block in which each of many like nodes is offered `offered`. Returns its transfers.
    fn block(window: &mut Window, offered: usize) -> usize {
        let mut taken = 0;
        while taken < offered && window.has_room() {
            window.take(100);
            taken += 1;
        }
        (0..taken).for_each(|_| window.release(100));
        let transfers = taken * NODES;
        let delay = BLOCK_TIME.mul_f64(0.3 + 0.7 * transfers as f64 / CAPACITY as f64);
        window.adapt(Load { transfers, signature_bytes: 0 }, delay);
        transfers
    }

    #[test]
    fn under_overload_blocks_settle_near_what_the_network_can_commit() {
        let mut window = Window::new(BLOCK_TIME);
        let blocks: Vec<_> = (0..100).map(|_| block(&mut window, 4 * CAPACITY / NODES)).collect();
        let settled = &blocks[10..];
        assert!(settled.iter().all(|&transfers| transfers <= CAPACITY * 6 / 5), "{blocks:?}");
        assert!(settled.iter().sum::<usize>() / settled.len() > CAPACITY * 8 / 10, "{blocks:?}");
    }

    #[test]
    fn the_window_reopens_within_ten_seconds_of_an_overload() {
        let mut window = Window::new(BLOCK_TIME);
        (0..50).for_each(|_| _ = block(&mut window, CAPACITY));
        assert!(window.size() < RESTING / 10);
        (0..20).for_each(|_| _ = block(&mut window, 10));
        assert_eq!(window.size(), RESTING);
    }

    #[test]
    fn neither_small_late_blocks_nor_one_large_one_shrink_it() {
        let mut window = Window::new(BLOCK_TIME);
        for transfers in [1500, 1500, 1500, 9000, 1500] {
            window.adapt(Load { transfers, signature_bytes: 64 * transfers }, 3 * BLOCK_TIME);
            assert_eq!(window.size(), RESTING);
        }
    }

    #[test]
    fn quick_empty_blocks_between_very_late_ones_do_not_hide_an_overload() {
        let mut window = Window::new(BLOCK_TIME);
        for _ in 0..5 {
            block(&mut window, RESTING);
            (0..3).for_each(|_| _ = block(&mut window, 0));
        }
        assert!(window.size() * NODES < 2 * CAPACITY, "{window:?}");
    }

    #[test]
    fn large_transfers_fill_it_by_their_bytes() {
        let mut window = Window::new(BLOCK_TIME);
        (0..512).for_each(|_| window.take(32 << 10));
        assert!(!window.has_room());
    }
}
