//! How far a long job has come.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

const REPORT_EVERY_SECONDS: u64 = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BlockTally {
    pub blocks: u64,
    /// An estimate: the last epoch may be short, and a node's chain grows.
    pub total_blocks: u64,
    pub elapsed: Duration,
}

impl BlockTally {
    /// At the mean rate so far.
    pub fn time_left(&self) -> Duration {
        let share = self.total_blocks.saturating_sub(self.blocks) as f64 / self.blocks as f64;
        Duration::try_from_secs_f64(self.elapsed.as_secs_f64() * share).unwrap_or_default()
    }
}

impl fmt::Display for BlockTally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { blocks, total_blocks, elapsed } = *self;
        let rate = blocks as f64 / elapsed.as_secs_f64();
        let left = self.time_left().as_secs();
        write!(f, "{blocks} of {total_blocks} blocks, {rate:.0} a second, about {left} s left")
    }
}

/// Counts blocks from any thread, and tells a listener every few seconds.
pub struct Meter<'a> {
    listener: &'a (dyn Fn(BlockTally) + Sync),
    start: Instant,
    total_blocks: u64,
    blocks: AtomicU64,
    reports: AtomicU64,
}

impl<'a> Meter<'a> {
    pub fn new(total_blocks: u64, listener: &'a (dyn Fn(BlockTally) + Sync)) -> Self {
        Self { listener, start: Instant::now(), total_blocks, blocks: 0.into(), reports: 0.into() }
    }

    pub fn count(&self, blocks: u64) {
        let blocks = self.blocks.fetch_add(blocks, Ordering::Relaxed) + blocks;
        let elapsed = self.start.elapsed();
        let due = elapsed.as_secs() / REPORT_EVERY_SECONDS;
        if self.reports.fetch_max(due, Ordering::Relaxed) < due {
            let total_blocks = self.total_blocks.max(blocks);
            (self.listener)(BlockTally { blocks, total_blocks, elapsed });
        }
    }
}
