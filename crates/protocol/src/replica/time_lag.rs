//! When payments wait for the blocks' time to catch up, before protocol version 5
//! (journal/bugs/holds-gave-up.md).
//!
//! They wait whenever it is further behind than it always trails at the chain's pace, whatever the
//! cause. They do not wait for what would never come: for a clock that the leaders do not follow, for
//! blocks that take longer than their step, or for years to be made up.

use std::time::Duration;

use keyturn_ledger::{MAX_STEP_MS, RECENT_CLOCKS};

use super::tuning::{CLOCK_SLACK, LEAST_TIME_LAG, MAX_TIME_LAG, PACED_BLOCKS, ms};

/// A block's time is at best the clock of the leader this many blocks back.
const TRAILING_BLOCKS: usize = RECENT_CLOCKS / 2 + 1;

#[derive(Debug, Default)]
pub struct TimeLag {
    cause: Cause,
    /// How long each of the last blocks took, but no longer than a step. Unseen ones count as quick.
    took: [Duration; PACED_BLOCKS],
    /// The mean of the quickest [`TRAILING_BLOCKS`] in a row among those. A halt does not change it.
    pace: Duration,
    /// How far each of the last leaders' clocks was behind the one that this node goes by.
    leaders_behind: [Duration; RECENT_CLOCKS],
}

/// Why the blocks' time is behind.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Cause {
    /// It was not at the last block.
    None,
    /// The chain has stalled, or may have before this node started.
    #[default]
    Halt,
    /// Clocks were set forward while blocks committed, which left `lag` at the last one.
    Clocks { lag: Duration, has_stalled: bool },
    /// The clocks are years from the chain's, or were those of its founders.
    WrongYear,
}

/// A block that has just committed.
#[derive(Debug, Clone, Copy)]
pub struct Step {
    /// The time of the block before.
    pub from_ms: u64,
    /// Its leader's clock.
    pub clock_ms: u64,
    /// How long its height was open.
    pub took: Duration,
}

impl TimeLag {
    pub fn note_stall(&mut self) {
        match &mut self.cause {
            Cause::None => self.cause = Cause::Halt,
            Cause::Clocks { has_stalled, .. } => *has_stalled = true,
            Cause::Halt | Cause::WrongYear => {}
        }
    }

    pub fn note_block(&mut self, step: Step, wall_ms: u64, block_time: Duration) {
        shift_in(&mut self.leaders_behind, ms(wall_ms.saturating_sub(step.clock_ms)));
        shift_in(&mut self.took, step.took.min(ms(MAX_STEP_MS)));
        let runs = self.took.windows(TRAILING_BLOCKS).map(|run| run.iter().sum::<Duration>());
        self.pace = runs.min().unwrap_or_default() / TRAILING_BLOCKS as u32;
        let lag = self.lag(step.from_ms, wall_ms);
        self.cause = match self.cause {
            _ if lag < self.least_lag(block_time) => Cause::None,
            _ if lag >= MAX_TIME_LAG => Cause::WrongYear,
            // Most of the lag has come with this stall.
            Cause::Clocks { lag: before, has_stalled: true } if lag > 2 * before => Cause::Halt,
            Cause::None | Cause::Clocks { .. } => Cause::Clocks { lag, has_stalled: false },
            cause => cause,
        };
    }

    /// Whether payments wait after a block of `time_ms`, if the clock shows `wall_ms`.
    pub fn holds_payments(&self, time_ms: u64, wall_ms: u64, block_time: Duration) -> bool {
        self.cause != Cause::WrongYear
            && self.pace < ms(MAX_STEP_MS)
            && (self.least_lag(block_time)..MAX_TIME_LAG).contains(&self.lag(time_ms, wall_ms))
    }

    /// Whether blocks that hold payments may come early. After a halt they are fewer than it has cost.
    /// But clocks that were set may be set back, and the blocks' time cannot follow them there.
    pub fn may_hurry(&self) -> bool {
        self.cause == Cause::Halt
    }

    /// The time follows most leaders' clocks, so no wait would make up what those are behind.
    fn lag(&self, time_ms: u64, wall_ms: u64) -> Duration {
        let mut behind = self.leaders_behind;
        behind.sort_unstable();
        let unfollowed = behind[RECENT_CLOCKS / 2].saturating_sub(CLOCK_SLACK);
        ms(wall_ms.saturating_sub(time_ms)).saturating_sub(unfollowed)
    }

    fn least_lag(&self, block_time: Duration) -> Duration {
        LEAST_TIME_LAG + block_time.max(self.pace) * RECENT_CLOCKS as u32
    }
}

fn shift_in(recent: &mut [Duration], newest: Duration) {
    recent.rotate_right(1);
    recent[0] = newest;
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
        /// How far the node's clock is ahead of theirs.
        fast_ms: u64,
        hurried: usize,
    }

    impl Chain {
        fn launched_late(wall_ms: u64) -> Self {
            let (rule, fast_ms, hurried) = Default::default();
            Self { rule, clock: Clock::starting_at(0), wall_ms, fast_ms, hurried }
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
                let (clock_ms, own_ms) = (self.wall_ms, self.wall_ms + self.fast_ms);
                let was_held = self.rule.holds_payments(from_ms, own_ms, PACE);
                self.hurried += usize::from(was_held && self.rule.may_hurry());
                self.clock = self.clock.toward_median(clock_ms);
                self.rule.note_block(Step { from_ms, clock_ms, took }, own_ms, PACE);
                was_held
            };
            took_ms.iter().cycle().take(blocks).filter(commit).count()
        }

        /// Commits blocks of `took_ms` until one takes payments, and returns how early it dates them.
        fn pay(&mut self, took_ms: u64) -> Duration {
            while self.run(1, &[took_ms]) > 0 {}
            self.lag()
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
    #[should_panic(expected = "slow blocks hold payments")]
    fn known_limit_blocks_that_turn_slow_hold_no_payment() {
        let mut chain = Chain::launched_late(0);
        chain.run(20, &[500]);
        let held = chain.run(100, &[28_000]);
        assert!(held <= PACED_BLOCKS);
        assert_eq!(held, 0, "slow blocks hold payments");
    }

    #[test]
    fn a_lag_that_was_too_long_to_make_up_holds_no_payment_as_it_shrinks() {
        let late_ms = MAX_TIME_LAG.as_millis() as u64 + DAY_MS;
        assert_eq!(Chain::launched_late(late_ms).run(2000, &[500, 500, 5000]), 0);
    }

    #[test]
    #[should_panic(expected = "the restart holds payments")]
    fn known_limit_a_lag_that_was_too_long_to_make_up_holds_no_payment_after_a_restart() {
        let mut chain = Chain::launched_late(MAX_TIME_LAG.as_millis() as u64 + DAY_MS);
        assert_eq!(chain.run(2000, &[500]), 0);
        chain.rule = TimeLag::default();
        assert_eq!(chain.run(100, &[500]), 0, "the restart holds payments");
    }

    #[test]
    fn a_halt_is_hurried_although_a_smaller_jump_of_the_clocks_was_still_being_made_up() {
        let mut chain = Chain::launched_late(0);
        chain.run(3, &[500]);
        chain.wall_ms += 600_000;
        assert_eq!((chain.run(5, &[500]), chain.hurried), (5, 0));
        chain.run(1, &[DAY_MS]);
        assert_eq!((chain.run(700, &[10]), chain.hurried), (700, 700));
    }

    #[test]
    #[should_panic(expected = "the halt is made up at the usual pace")]
    fn known_limit_a_halt_is_hurried_although_a_larger_jump_of_the_clocks_is_still_being_made_up() {
        let mut chain = Chain::launched_late(0);
        chain.run(3, &[500]);
        chain.wall_ms += 2 * DAY_MS;
        chain.run(5, &[500]);
        chain.run(1, &[DAY_MS]);
        assert_eq!(chain.run(700, &[10]), 700);
        assert!(chain.hurried > 0, "the halt is made up at the usual pace");
    }

    #[test]
    fn a_launch_or_a_halt_of_years_is_made_up() {
        for days in [101, 365, 4 * 365] {
            assert!(Chain::launched_late(days * DAY_MS).pay(10) < PACE, "{days}");
            assert!(lag_after(&[days * DAY_MS], 0) < PACE, "{days}");
        }
    }

    #[test]
    fn slow_blocks_make_up_a_halt_before_they_take_payments() {
        for took_ms in [11_000, 34_000, 60_000, 110_000] {
            let mut chain = Chain::launched_late(0);
            chain.run(20, &[took_ms]);
            chain.run(1, &[DAY_MS]);
            assert!(chain.pay(took_ms) < LEAST_TIME_LAG + 7 * ms(took_ms), "{took_ms}");
            assert_eq!(chain.run(100, &[took_ms]), 0, "{took_ms}");
        }
    }

    #[test]
    #[should_panic(expected = "payments are dated early")]
    fn known_limit_payments_have_the_right_date_if_each_block_takes_over_two_minutes() {
        let mut chain = Chain::launched_late(0);
        chain.run(200, &[600_000]);
        assert!(chain.pay(600_000) < ms(DAY_MS), "payments are dated early");
    }

    #[test]
    fn a_clock_that_no_leader_follows_holds_payments_for_four_blocks_and_not_after_each_stall() {
        for fast_ms in [47_000, 60_000, 99 * DAY_MS] {
            let mut chain = Chain { fast_ms, ..Chain::launched_late(0) };
            chain.run(4, &[500]);
            assert_eq!(chain.run(100, &[500, 500, 5000]), 0, "{fast_ms}");
            chain.run(1, &[DAY_MS]);
            assert!(chain.pay(10) < PACE, "{fast_ms}");
        }
    }

    #[test]
    fn clocks_that_jump_while_blocks_commit_do_not_hurry_them_and_hold_nothing_once_set_back() {
        let mut chain = Chain::launched_late(0);
        chain.run(3, &[500]);
        chain.wall_ms += 30 * DAY_MS;
        assert_eq!(chain.run(100, &[500, 500, 5000]), 100);
        chain.wall_ms += 90 * DAY_MS;
        assert_eq!(chain.run(100, &[500, 500, 5000]), 100);
        chain.wall_ms -= 120 * DAY_MS;
        assert_eq!((chain.run(100, &[500]), chain.hurried), (0, 0));
    }

    /// The lag when payments resume after these halts, with `between` quick blocks after each.
    fn lag_after(halts_ms: &[u64], between: usize) -> Duration {
        let mut chain = Chain::launched_late(0);
        chain.run(20, &[500]);
        for &halt_ms in halts_ms {
            chain.run(1, &[halt_ms]);
            chain.run(between, &[10]);
        }
        chain.pay(10)
    }

    #[test]
    fn short_halts_do_not_use_up_the_hold_of_a_long_one() {
        for (short, between) in (0..6).flat_map(|short| (0..12).map(move |it| (short, it))) {
            let lag = lag_after(&[vec![60_000; short], vec![DAY_MS]].concat(), between);
            assert!(lag < LEAST_TIME_LAG, "{lag:?} after {short} halts, {between} blocks apart");
        }
    }

    #[test]
    fn a_long_halt_is_made_up_although_many_others_follow_at_once() {
        for (halt_ms, between) in [(60_000, 0), (60_000, 1), (60_000, 4), (DAY_MS, 1)] {
            let lag = lag_after(&[vec![DAY_MS], vec![halt_ms; 30]].concat(), between);
            assert!(lag < PACE, "{lag:?} after halts of {halt_ms} ms, {between} blocks apart");
        }
    }

    #[test]
    fn a_halt_is_made_up_whole_after_a_slow_spell_and_through_another_halt() {
        let mut chain = Chain::launched_late(0);
        chain.run(30, &[30_000]);
        chain.run(10, &[500]);
        for _ in 0..2 {
            assert_eq!(chain.run(1, &[DAY_MS]) + chain.run(100, &[10]), 101);
        }
        assert!(chain.pay(10) < PACE);
    }
}
