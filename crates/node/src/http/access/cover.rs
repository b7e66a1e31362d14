//! Keeps the time of a refusal from telling what work the ledger has made of it.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// Begins before work whose length depends on what the caller may not know.
pub struct Cover {
    began: Instant,
    least: Duration,
}

impl Cover {
    /// `least` follows from the request alone, and is well above what the work takes on a quiet machine.
    pub fn of(least: Duration) -> Self {
        Self { began: Instant::now(), least }
    }

    /// Waits until that time has passed. If the work has taken longer, it waits for the next of its doubles.
    pub async fn end(self) {
        let (taken, mut due) = (self.began.elapsed(), self.least);
        while due < taken {
            due *= 2;
        }
        sleep_until(self.began + due).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn work_of_different_lengths_ends_at_the_same_time() {
        for (work_ms, end_ms) in [(0, 10), (9, 10), (11, 20), (21, 40), (39, 40)] {
            let (began, cover) = (Instant::now(), Cover::of(Duration::from_millis(10)));
            tokio::time::sleep(Duration::from_millis(work_ms)).await;
            cover.end().await;
            assert_eq!(began.elapsed(), Duration::from_millis(end_ms));
        }
    }
}
