//! Limits copies of transfers that a live node holds, while blocks are late. They would feed the overload.

use std::time::Duration;

/// Resends may add this share to the traffic.
const SHARE: f64 = 0.05;
/// Unspent credit fades over this time, so it settles at one second of traffic. A wave of silent
/// nodes holds about half of that.
const MEMORY: Duration = Duration::from_secs(20);
/// The credit of a client with no traffic.
const RESTING: f64 = 256.0;

#[derive(Debug)]
pub(super) struct Budget {
    credit: f64,
    updated: Duration,
}

impl Budget {
    pub fn new(now: Duration) -> Self {
        Self { credit: RESTING, updated: now }
    }

    /// Notes a first submission.
    pub fn earn(&mut self, transfers: usize, now: Duration) {
        self.fade(now);
        self.credit += SHARE * transfers as f64;
    }

    /// Whether `transfers` may be sent again. Any credit will do, so a large request is not starved.
    pub fn spend(&mut self, transfers: usize, now: Duration) -> bool {
        self.fade(now);
        let is_allowed = self.credit > 0.0;
        if is_allowed {
            self.credit -= transfers as f64;
        }
        is_allowed
    }

    fn fade(&mut self, now: Duration) {
        let kept = (-now.saturating_sub(self.updated).div_duration_f64(MEMORY)).exp();
        self.credit = RESTING + (self.credit - RESTING) * kept;
        self.updated = self.updated.max(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Submits 3,000 transfers a second for `seconds`, and returns how many could also be resent.
    fn run(budget: &mut Budget, seconds: u32, resend_all: bool) -> u32 {
        let start = budget.updated;
        let step = |count: u32| {
            let now = start + Duration::from_secs(1) * count / 3000;
            budget.earn(1, now);
            u32::from(resend_all && budget.spend(1, now))
        };
        (0..3000 * seconds).map(step).sum()
    }

    #[test]
    fn a_wave_is_resent_whole_but_a_slow_network_gets_little_more() {
        let mut budget = Budget::new(Duration::ZERO);
        run(&mut budget, 20, false);
        assert!((0..1500).all(|_| budget.spend(1, budget.updated)));
        let resent = run(&mut budget, 100, true);
        assert!((15_000..25_000).contains(&resent), "{resent} of 300,000");
    }
}
