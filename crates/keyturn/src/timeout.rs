//! The `--timeout` option of every command that waits.

use std::time::Duration;

use crate::failure::{Result, TIMEOUT, failure};

#[derive(Debug, Clone, Copy, clap::Args)]
pub struct Timeout {
    /// Give up after this many seconds
    #[arg(long, value_name = "SECONDS", default_value = "120", value_parser = seconds)]
    pub timeout: Duration,
}

impl Timeout {
    /// Runs `work`, or fails with "timed out after N s waiting for `what`".
    pub async fn wait_for<T>(self, what: &str, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::time::timeout(self.timeout, work).await.unwrap_or_else(|_| {
            let seconds = self.timeout.as_secs_f64();
            Err(failure(TIMEOUT, format_args!("timed out after {seconds} s waiting for {what}")))
        })
    }
}

/// Parses a positive number of seconds, such as `90`, `0.5` or `30s`.
pub fn seconds(text: &str) -> Result<Duration, &'static str> {
    const YEAR_SECONDS: f64 = 365.0 * 86_400.0;
    let number = text.strip_suffix('s').unwrap_or(text).parse::<f64>().ok();
    let number = number.filter(|&number| number > 0.0 && number <= YEAR_SECONDS);
    let time = number.map(Duration::from_secs_f64).filter(|time| !time.is_zero());
    time.ok_or("expected seconds: above 0, and a year at most")
}
