//! Whether to wait for nodes that are catching up, or to say at once that they are.

use std::time::Duration;

use tokio::time::Instant;

/// It is under a command's usual timeout, whose error would not name the cause.
const PATIENCE: Duration = Duration::from_secs(100);

/// When the newest proved block was first found old, and how old it was.
#[derive(Default)]
pub struct CatchUp(Option<(Instant, Duration)>);

impl CatchUp {
    /// Whether the whole lag is gone within [`PATIENCE`], at the rate so far.
    pub fn ends_soon(&mut self, now: Instant, lag: Duration) -> bool {
        let (since, whole) = *self.0.get_or_insert((now, lag));
        whole.saturating_sub(lag).div_duration_f64(whole) > (now - since).div_duration_f64(PATIENCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_catch_up_that_will_soon_end_is_waited_for() {
        let (start, mut catch_up) = (Instant::now(), CatchUp::default());
        let waits = [(0, 1000), (10, 950), (10, 850), (60, 100), (100, 1), (20, 1020)].map(
            |(after, lag)| {
                catch_up.ends_soon(start + Duration::from_secs(after), Duration::from_secs(lag))
            },
        );
        assert_eq!(waits, [false, false, true, true, false, false]);
    }
}
