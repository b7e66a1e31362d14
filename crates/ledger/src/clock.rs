//! Block time, which dates payments. It follows from the clocks that blocks name, and no other.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Committee, Height};
use keyturn_crypto::{Domain, Hash, Rule};

/// How many proposers' clocks have a say before protocol version 5.
pub const RECENT_CLOCKS: usize = 7;
/// The most that time rises in one such block: twice the longest pace that genesis allows.
pub const MAX_STEP_MS: u64 = 120_000;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Clock {
    time_ms: u64,
    /// Oldest first. Protocol version 5 keeps none.
    recent_ms: Vec<u64>,
}

impl Clock {
    pub fn starting_at(time_ms: u64) -> Self {
        Self { time_ms, recent_ms: Vec::new() }
    }

    pub fn time_ms(&self) -> u64 {
        self.time_ms
    }

    /// The clock after `committee`'s block at `height`, whose proposer's clock showed `clock_ms`.
    pub fn after(&self, committee: &Committee, height: Height, clock_ms: u64) -> Self {
        if committee.version.has(Rule::ProposerTime) {
            Self::starting_at(clock_ms.max(committee.earliest_time_ms(height, self.time_ms)))
        } else {
            self.toward_median(clock_ms)
        }
    }

    /// The same before protocol version 5.
    pub fn toward_median(&self, clock_ms: u64) -> Self {
        let kept = &self.recent_ms[self.recent_ms.len().saturating_sub(RECENT_CLOCKS - 1)..];
        let recent_ms = [kept, &[clock_ms]].concat();
        let mut sorted = recent_ms.clone();
        sorted.sort_unstable();
        let median = sorted[(sorted.len() - 1) / 2];
        let time_ms = median.clamp(self.time_ms, self.time_ms.saturating_add(MAX_STEP_MS));
        Self { time_ms, recent_ms }
    }

    pub fn digest(&self) -> Hash {
        Hash::of(Domain::new("keyturn/1/clock"), self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn times(clocks: &[u64]) -> Vec<u64> {
        let step = |clock: &mut Clock, &clock_ms| {
            *clock = clock.toward_median(clock_ms);
            Some(clock.time_ms())
        };
        clocks.iter().scan(Clock::starting_at(100), step).collect()
    }

    #[test]
    fn a_minority_of_wild_clocks_does_not_move_time() {
        let clocks = [110, 120, 130, u64::MAX, 0, 140, u64::MAX, 150];
        assert_eq!(times(&clocks), [110, 110, 120, 120, 120, 120, 130, 140]);
    }

    #[test]
    fn time_never_falls_and_rises_by_a_bounded_step() {
        let [one, two] = [100 + MAX_STEP_MS, 100 + 2 * MAX_STEP_MS];
        assert_eq!(times(&[u64::MAX, u64::MAX]), [one, two]);
        assert_eq!(times(&[u64::MAX, 0, 0]), [one; 3]);
    }
}
