//! How long the disk will last.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const DAY: Duration = Duration::from_secs(24 * 3600);
const SAMPLE_EVERY: Duration = Duration::from_secs(10);

/// The file system that holds a data directory.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct DiskRoom {
    pub free_bytes: u64,
    /// Until it is full, if it goes on shrinking as it has in the last day, or since the start.
    /// `None` while it does not shrink.
    pub days_left: Option<f64>,
}

/// Watches the free room itself, so that pruning and other users of the disk count too.
#[derive(Debug)]
pub(crate) struct DiskWatch {
    data: PathBuf,
    samples: Mutex<Samples>,
}

/// The free bytes over the last day, oldest first.
#[derive(Debug, Default)]
struct Samples(VecDeque<(Instant, u64)>);

impl DiskWatch {
    pub fn new(data: &Path) -> Self {
        Self { data: data.to_owned(), samples: Mutex::default() }
    }

    /// Takes a sample if one is due. A file system that cannot tell gives none.
    pub fn look(&self) {
        let is_due =
            self.samples.lock().0.back().is_none_or(|(at, _)| at.elapsed() >= SAMPLE_EVERY);
        if is_due && let Ok(system) = rustix::fs::statvfs(&self.data) {
            self.samples
                .lock()
                .push(Instant::now(), system.f_bavail.saturating_mul(system.f_frsize));
        }
    }

    pub fn room(&self) -> Option<DiskRoom> {
        self.samples.lock().room()
    }
}

impl Samples {
    fn push(&mut self, now: Instant, free_bytes: u64) {
        while self.0.pop_front_if(|(at, _)| now - *at > DAY).is_some() {}
        self.0.push_back((now, free_bytes));
    }

    /// It counts from the most room that there was, so that room which an operator has added does
    /// not hide the growth for a day.
    fn room(&self) -> Option<DiskRoom> {
        let &(now, free_bytes) = self.0.back()?;
        let &(then, most) = self.0.iter().rev().max_by_key(|(_, free_bytes)| *free_bytes)?;
        let days = |used: u64| (now - then).div_duration_f64(DAY) * free_bytes as f64 / used as f64;
        Some(DiskRoom {
            free_bytes,
            days_left: (most > free_bytes).then(|| days(most - free_bytes)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn days_left(hourly: impl IntoIterator<Item = u64>) -> Option<f64> {
        let (mut samples, start) = (Samples::default(), Instant::now());
        for (hour, free_bytes) in (0..).zip(hourly) {
            samples.push(start + DAY / 24 * hour, free_bytes);
        }
        samples.room().unwrap().days_left.map(f64::round)
    }

    #[test]
    fn the_days_left_follow_the_last_days_growth_also_after_room_is_added() {
        assert_eq!(days_left([500]), None);
        assert_eq!(days_left([500, 500, 600]), None);
        assert_eq!(days_left((0..=12).map(|hour| 2520 - 10 * hour)), Some(10.0));
        assert_eq!(
            days_left([9000].into_iter().chain((0..=30).map(|hour| 270 - hour))),
            Some(10.0)
        );
        assert_eq!(days_left([100, 90, 2420, 2410, 2400]), Some(10.0));
    }
}
