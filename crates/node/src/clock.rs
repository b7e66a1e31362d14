//! The wall clock.

use std::time::SystemTime;

/// Milliseconds since 1970, or 0 if the clock is set before that.
pub fn wall_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
