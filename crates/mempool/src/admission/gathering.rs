//! When to check the transfers that have come in.
//!
//! A signature costs four times as much alone as among hundreds, and each check wakes two threads.
//! But the lane takes transfers only at its ticks, so until one is near they lose nothing by
//! gathering (journal/entry-node.md).

use std::time::Duration;

/// A check is never put off into this last stretch before the lane collects. It covers a wait for
/// the core, and the check itself.
const SLACK: Duration = Duration::from_millis(15);
/// Refusals and the receipts of resends wait for the check too.
const MAX_WAIT: Duration = Duration::from_millis(50);
/// More work than this gains nothing from company, and would keep a vote waiting for the core.
const FULL: Duration = Duration::from_millis(2);

#[derive(Debug, Default)]
pub struct Gathering {
    since: Duration,
    cost: Duration,
}

impl Gathering {
    pub fn add(&mut self, now: Duration, cost: Duration) {
        self.since = if self.cost.is_zero() { now } else { self.since };
        self.cost += cost;
    }

    /// The oldest waits for half of the time that it has to spare, so a lane that collects a little
    /// sooner than it said still gets it.
    pub fn due(&self, collects_at: Duration) -> Duration {
        let spare = collects_at.saturating_sub(self.since + SLACK);
        if self.cost >= FULL { self.since } else { self.since + MAX_WAIT.min(spare / 2) }
    }
}
