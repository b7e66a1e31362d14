//! When payments wait for the blocks' time to catch up (journal/bug-time-stopped-payments.md).
//!
//! Only time that was lost while no block committed is made up, and only for as long as that works.
//! Any other lag is tolerated: blocks keep their pace and take payments.

use std::time::Duration;

use keyturn_ledger::{MAX_STEP_MS, RECENT_CLOCKS};

use super::tuning::{LEAST_TIME_LAG, MAX_TIME_LAG, SLOWEST_STEP};

#[derive(Debug)]
pub struct TimeLag {
    /// Whether the node has started, or the chain has stalled, and that has not been made up since.
    makes_up: bool,
    /// A bit for each of the last 16 blocks, set if it held payments and was no quick, empty step. Up to
    /// seven are not after a halt, until the clocks from before it have lost their say.
    in_vain: u16,
    /// The longest lag that those blocks tried to make up. They prove nothing about one that is over
    /// twice as long. A lag can double only a few times, so payments are not held for good.
    tried: Duration,
    /// The last block's lag, if that is not being made up, and what another block as slow would add.
    tolerated: Duration,
}

/// What a block did for the time.
#[derive(Debug, Clone, Copy)]
pub struct Step {
    /// The time of the block before.
    pub from_ms: u64,
    pub to_ms: u64,
    /// How long its height was open.
    pub took: Duration,
    /// If so, a quorum does not hold them.
    pub has_payments: bool,
}

impl Default for TimeLag {
    fn default() -> Self {
        Self { makes_up: true, in_vain: 0, tried: Duration::ZERO, tolerated: Duration::ZERO }
    }
}

impl TimeLag {
    pub fn note_stall(&mut self) {
        self.makes_up = true;
    }

    /// `lag` is that just before the commit, so no leader or voter of the height has seen a longer one.
    pub fn note_block(&mut self, step: Step, lag: Duration, block_time: Duration) {
        let was_held = self.holds_payments(lag, block_time);
        let has_helped = step.to_ms.saturating_sub(step.from_ms) >= MAX_STEP_MS
            && step.took <= block_time + SLOWEST_STEP
            && !step.has_payments;
        let untolerated = lag.saturating_sub(self.tolerated);
        if untolerated / 2 > self.tried {
            self.in_vain = 0;
        }
        self.tried = self.tried.max(untolerated);
        self.in_vain = if was_held { self.in_vain << 1 | u16::from(!has_helped) } else { 0 };
        self.makes_up = was_held && self.in_vain.count_ones() <= u16::BITS / 2;
        if !self.makes_up {
            (self.in_vain, self.tried) = (0, Duration::ZERO);
            self.tolerated =
                if lag < least_lag(block_time) { Duration::ZERO } else { lag + step.took };
        }
    }

    /// Slow blocks can take the lag just past the least with no stall. Only a clock takes it further.
    pub fn holds_payments(&self, lag: Duration, block_time: Duration) -> bool {
        let least = least_lag(block_time);
        let most = if self.makes_up { MAX_TIME_LAG } else { 2 * least };
        (least..most).contains(&lag.saturating_sub(self.tolerated))
    }
}

fn least_lag(block_time: Duration) -> Duration {
    LEAST_TIME_LAG + block_time * RECENT_CLOCKS as u32
}

#[cfg(test)]
mod tests {
    use keyturn_ledger::Clock;

    use super::*;
    use crate::replica::tuning::stall_after;

    const PACE: Duration = Duration::from_millis(500);
    const DAY_MS: u64 = 86_400_000;

    /// One whose leaders all have the same clock.
    struct Chain {
        rule: TimeLag,
        clock: Clock,
        wall_ms: u64,
        pays_anyway: bool,
    }

    impl Chain {
        fn launched_late(wall_ms: u64) -> Self {
            Self {
                rule: TimeLag::default(),
                clock: Clock::starting_at(0),
                wall_ms,
                pays_anyway: false,
            }
        }

        fn lag(&self) -> Duration {
            Duration::from_millis(self.wall_ms - self.clock.time_ms())
        }

        /// Commits blocks that take these times in turn, and returns how many held payments.
        fn run(&mut self, blocks: usize, took_ms: &[u64]) -> usize {
            let commit = |&&took_ms: &&u64| {
                let (from_ms, took) = (self.clock.time_ms(), Duration::from_millis(took_ms));
                self.wall_ms += took_ms;
                if took >= stall_after(PACE) {
                    self.rule.note_stall();
                }
                let lag = self.lag();
                let was_held = self.rule.holds_payments(lag, PACE);
                self.clock = self.clock.after(self.wall_ms);
                self.rule.note_block(
                    Step {
                        from_ms,
                        to_ms: self.clock.time_ms(),
                        took,
                        has_payments: self.pays_anyway,
                    },
                    lag,
                    PACE,
                );
                was_held
            };
            took_ms.iter().cycle().take(blocks).filter(commit).count()
        }
    }

    #[test]
    fn slow_blocks_hold_payments_only_until_that_has_proved_vain() {
        let paces: [&[u64]; 5] =
            [&[15_000], &[8_000, 34_000], &[500, 500, 200_000], &[119_000], &[600_000]];
        for took_ms in paces {
            let mut chain = Chain::launched_late(0);
            assert!(chain.run(20, took_ms) < 20, "{took_ms:?}");
            assert!(chain.run(20, took_ms) < 20, "{took_ms:?}");
        }
        assert!(Chain::launched_late(0).run(1000, &[8_000, 34_000, 20_000]) <= 16);
    }

    #[test]
    fn a_lag_that_was_too_long_to_make_up_holds_no_payment_as_it_shrinks() {
        assert_eq!(Chain::launched_late(101 * DAY_MS).run(2000, &[500, 500, 5000]), 0);
    }

    #[test]
    fn a_node_that_restarts_soon_tolerates_the_lag_that_the_others_do() {
        let mut chain = Chain { pays_anyway: true, ..Chain::launched_late(99 * DAY_MS) };
        assert_eq!(chain.run(100, &[500]), 9);
    }

    #[test]
    fn clocks_that_jump_while_blocks_commit_neither_hurry_them_nor_hold_payments() {
        let mut chain = Chain::launched_late(0);
        chain.run(3, &[500]);
        chain.wall_ms += 30 * DAY_MS;
        assert_eq!(chain.run(100, &[500, 500, 5000]), 0);
    }

    /// The lag when payments resume after these halts, with `between` quick blocks after each.
    fn lag_after(halts_ms: &[u64], between: usize) -> Duration {
        let mut chain = Chain::launched_late(0);
        chain.run(20, &[500]);
        for &halt_ms in halts_ms {
            chain.run(1, &[halt_ms]);
            chain.run(between, &[10]);
        }
        while chain.run(1, &[10]) > 0 {}
        chain.lag()
    }

    #[test]
    fn short_halts_do_not_use_up_the_hold_of_a_long_one() {
        for (short, between) in (0..6).flat_map(|short| (0..12).map(move |it| (short, it))) {
            let lag = lag_after(&[vec![60_000; short], vec![DAY_MS]].concat(), between);
            assert!(lag < least_lag(PACE), "{lag:?} after {short} halts, {between} blocks apart");
        }
    }

    #[test]
    #[should_panic(expected = "payments are dated early")]
    fn known_limit_a_long_halt_is_made_up_although_many_short_ones_follow_at_once() {
        let lag = lag_after(&[vec![DAY_MS], vec![60_000; 8]].concat(), 1);
        assert!(lag < least_lag(PACE), "payments are dated early");
    }

    #[test]
    fn a_halt_is_made_up_whole_after_a_slow_spell_and_through_another_halt() {
        let mut chain = Chain::launched_late(0);
        chain.run(30, &[30_000]);
        chain.run(10, &[500]);
        for _ in 0..2 {
            assert_eq!(chain.run(1, &[DAY_MS]) + chain.run(100, &[10]), 101);
        }
        while chain.run(1, &[10]) > 0 {}
        assert!(chain.lag() < PACE);
    }
}
