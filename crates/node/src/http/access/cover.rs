//! Keeps the time of a refusal from telling what work the ledger has made of it.

use std::time::{Duration, Instant};

/// The runtime's timer sleeps for whole milliseconds from the end of the work, which would show the rest.
/// So a thread sleeps for the last of the time.
const TIMER_SLACK: Duration = Duration::from_millis(3);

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
        let end = self.began + self.length(self.began.elapsed());
        if end.saturating_duration_since(Instant::now()) > TIMER_SLACK {
            tokio::time::sleep_until((end - TIMER_SLACK).into()).await;
        }
        let exactly = move || std::thread::sleep(end.saturating_duration_since(Instant::now()));
        drop(tokio::task::spawn_blocking(exactly).await);
    }

    fn length(&self, taken: Duration) -> Duration {
        let mut length = self.least;
        while length < taken {
            length *= 2;
        }
        length
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_of_different_lengths_ends_at_the_same_time() {
        let cover = Cover::of(Duration::from_millis(10));
        for (work_ms, end_ms) in [(0, 10), (9, 10), (11, 20), (21, 40), (39, 40)] {
            assert_eq!(cover.length(Duration::from_millis(work_ms)).as_millis(), end_ms);
        }
    }
}
