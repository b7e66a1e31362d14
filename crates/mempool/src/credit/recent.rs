//! What the last blocks show of the chain's speed.

use std::collections::VecDeque;
use std::time::Duration;

use super::{Load, Taken};

/// How long the payments of an overloaded network wait, unless blocks take over a third of that at any load.
pub const WAIT: Duration = Duration::from_millis(1750);

#[derive(Debug, Default)]
pub struct Recent {
    /// The blocks of one wait, each with the time that it took.
    blocks: VecDeque<(Duration, Taken)>,
    block_time: Duration,
    /// How long the last light blocks took.
    unloaded: [Duration; 3],
}

impl Recent {
    pub fn push(&mut self, block: Taken, is_light: bool, block_time: Duration) {
        self.block_time = block_time;
        let took = self.last().map_or(block_time, |last| block.at.saturating_sub(last.at));
        if is_light || took < self.unloaded_block() {
            self.unloaded.rotate_left(1);
            self.unloaded[2] = took;
        }
        self.blocks.push_back((took, block));
        let count = self.least_wait().div_duration_f64(block_time).ceil() as usize;
        self.blocks.drain(..self.blocks.len().saturating_sub(count));
    }

    pub fn last(&self) -> Option<&Taken> {
        self.newest_first().next()
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &Taken> {
        self.blocks.iter().rev().map(|(_, block)| block)
    }

    /// How long a block takes whatever it holds. Heavy ones can only lower that, or each slow block would
    /// allow a slower one.
    fn unloaded_block(&self) -> Duration {
        self.unloaded.into_iter().min().unwrap_or_default()
    }

    pub fn least_wait(&self) -> Duration {
        WAIT.max(3 * self.block_time)
    }

    /// Far or failed validators make blocks late at any load, and a budget for less than the wait with no
    /// queue would shrink to nothing.
    pub fn allowed_wait(&self) -> Duration {
        self.least_wait().max(3 * self.unloaded_block())
    }

    /// How long each took, the newest first. A halt shows no rate, and counts as one wait.
    fn cycles(&self) -> impl Iterator<Item = Duration> {
        self.blocks.iter().rev().map(|(took, _)| self.allowed_wait().min(*took))
    }

    /// How long they took together. Blocks that come sooner than a block time apart make up for a late one,
    /// and show no higher rate.
    fn took(&self) -> Duration {
        self.cycles().sum::<Duration>().max(self.block_time * self.blocks.len() as u32)
    }

    /// The mean time from one to the next.
    pub fn cycle(&self) -> Duration {
        self.took() / self.blocks.len().max(1) as u32
    }

    /// How long a payment waits that comes just after a block: for two more, or three while blocks leave
    /// batches out. The last blocks show a rise soonest, and the mean keeps one quick block from hiding it.
    pub fn wait(&self) -> Duration {
        let left_out = |it: &Taken| usize::from(it.has_leftovers);
        let last = self.cycles().take(2 + self.last().map_or(0, left_out));
        let more = self.newest_first().map(left_out).sum::<usize>() as f64;
        let mean = self.cycle().mul_f64(2.0 + more / self.blocks.len().max(1) as f64);
        mean.max(last.sum())
    }

    /// What this node's links carry in the least wait. They may be what has made a block very slow, so all
    /// of its time counts.
    pub fn written(&self) -> usize {
        let took = self.took().max(self.blocks.iter().map(|(took, _)| *took).sum());
        let arrived: usize = self.newest_first().map(|it| it.delivered.arrived).sum();
        (arrived as f64 * self.least_wait().div_duration_f64(took)) as usize
    }

    /// What blocks take in that `time`, of the part that `of` picks.
    pub fn taken_in(&self, time: Duration, of: impl Fn(&Taken) -> Load) -> Load {
        self.newest_first().map(of).sum::<Load>().times(time.div_duration_f64(self.took()))
    }
}
