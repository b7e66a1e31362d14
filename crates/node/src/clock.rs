//! The wall clock.

use std::time::{Instant, SystemTime};

use keyturn_protocol::executor::Now;

/// Milliseconds since 1970, or 0 if the clock is set before that.
pub fn wall_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

pub fn now(origin: Instant) -> Now {
    Now { monotonic: origin.elapsed(), wall_ms: wall_ms() }
}
