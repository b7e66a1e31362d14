//! What the lists that a caller polls, of payments and of messages, have in common.

use std::time::Duration;

use crate::refusal::{Answer, Refusal};

const MAX_WAIT: Duration = Duration::from_secs(30);
/// A caller that is behind gets an answer once this many entries are read, or after this long.
pub const ENOUGH_ENTRIES: usize = 10_000;
pub const ENOUGH_TIME: Duration = Duration::from_secs(5);

/// How long to wait for the first item, given the query's `wait`.
pub fn patience(seconds: Option<f64>) -> Answer<Duration> {
    let wait = Duration::try_from_secs_f64(seconds.unwrap_or_default());
    Ok(wait.map_err(|_| Refusal::malformed("wait: expected a number of seconds"))?.min(MAX_WAIT))
}
