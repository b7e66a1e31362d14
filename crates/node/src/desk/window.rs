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
/// The share of the block time after which a commit is late.
const LATE: f64 = 0.8;
/// Below this share there is plenty of room.
const EARLY: f64 = 0.5;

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
    was_late: bool,
}

impl Window {
    pub fn new(block_time: Duration) -> Self {
        let size = RESTING;
        Self { block_time, size, outstanding: 0, outstanding_bytes: 0, peak: 0, was_late: false }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn outstanding(&self) -> usize {
        self.outstanding
    }

    /// A request is taken whole if there is any room, so that large ones are not starved.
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
        let is_late = is_large && share > LATE;
        if is_late {
            // One late block is what a dead leader leaves behind. Overload makes a run of them.
            if self.was_late {
                let used = self.size.min(self.peak.max(self.size / 4));
                self.size = ((used as f64 * (LATE / share).clamp(0.5, 0.9)) as usize).max(SMALLEST);
            }
        } else {
            let step = if is_large && share > EARLY { self.size / 16 } else { self.size / 2 };
            // A window that is not used says nothing about what the network could take.
            let ceiling = (2 * self.peak).max(self.size).clamp(RESTING, LARGEST);
            self.size = (self.size + step).min(ceiling);
        }
        self.was_late = is_late;
        self.peak = self.outstanding;
    }
}
