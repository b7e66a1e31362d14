//! The bodies that a read has failed to give. The disk may give them again, and no peer may have them.

use std::time::{Duration, Instant};

use rangemap::RangeSet;

const FIRST_PAUSE: Duration = Duration::from_secs(1);
/// Each read of a bad sector takes the disk seconds.
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub(super) struct Doubted {
    pub heights: RangeSet<u64>,
    /// When the last one was added, and when they are next read.
    times: Option<(Instant, Instant)>,
}

impl Doubted {
    pub fn add(&mut self, height: u64) {
        self.heights.insert(height..height + 1);
        self.times = Some((Instant::now(), Instant::now() + FIRST_PAUSE));
    }

    /// The heights to read at `now`. Each pause is as long as all before it.
    pub fn due(&mut self, now: Instant) -> RangeSet<u64> {
        match &mut self.times {
            Some((added_at, due_at)) if *due_at <= now => {
                *due_at = now + LONGEST_PAUSE.min(now - *added_at);
                self.heights.clone()
            }
            _ => RangeSet::new(),
        }
    }
}
