//! The host of a validator's virtual machine, which other tenants share.

use std::time::Duration;

use rand_distr::Exp1;

use crate::sim::rng::SimRng;

/// What work takes on the best and the worst of the hosts, in percent of its listed cost.
const PACE_PERCENT: std::ops::RangeInclusive<u64> = 100..=145;
const MEAN_STALL: Duration = Duration::from_millis(6);

pub struct Host {
    pace_percent: u32,
    withheld_percent: u32,
    /// The work that the machine gets done before its next stall.
    until_stall: Duration,
}

/// Exponentially distributed.
pub fn about(mean: Duration, rng: &mut SimRng) -> Duration {
    mean.mul_f64(rng.sample(Exp1))
}

impl Host {
    /// Hosts withhold the core for about `steal_percent` of the time that it is used, and one that
    /// `is_crowded` for about as long as it is used.
    pub fn draw(steal_percent: u64, is_crowded: bool, rng: &mut SimRng) -> Self {
        let steal_percent = if is_crowded { 100 } else { steal_percent };
        let withheld = steal_percent.div_ceil(2)..=steal_percent * 3 / 2;
        let [pace_percent, withheld_percent] =
            [PACE_PERCENT, withheld].map(|range| rng.number(range) as u32);
        Self { pace_percent, withheld_percent, until_stall: Duration::ZERO }
    }

    /// The processor time of work with this listed cost.
    pub fn pace(&self, cost: Duration) -> Duration {
        Duration::from_nanos(cost.as_nanos() as u64 * u64::from(self.pace_percent) / 100)
    }

    /// The time in which the machine gets that much processor time.
    pub fn stretch(&mut self, cpu: Duration, rng: &mut SimRng) -> Duration {
        let mut span = cpu;
        while self.until_stall < cpu {
            span += about(MEAN_STALL, rng);
            self.until_stall += about(MEAN_STALL * 100 / self.withheld_percent, rng);
        }
        self.until_stall -= cpu;
        span
    }
}
