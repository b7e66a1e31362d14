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
    /// Until it is full, if its contents go on growing as they have in the last day, or since the
    /// start. `None` while they do not grow.
    pub days_left: Option<f64>,
}

/// Watches the file system itself, so that pruning and other users of the disk count too.
#[derive(Debug)]
pub(crate) struct RoomWatch {
    data: PathBuf,
    samples: Mutex<Samples>,
}

/// Those of the last day, oldest first.
#[derive(Debug, Default)]
struct Samples(VecDeque<Sample>);

#[derive(Debug, Clone, Copy)]
struct Sample {
    at: Instant,
    free_bytes: u64,
    used_bytes: u64,
}

impl RoomWatch {
    pub fn new(data: &Path) -> Self {
        Self { data: data.to_owned(), samples: Mutex::default() }
    }

    /// Takes a sample if one is due. A file system that cannot tell gives none.
    pub fn look(&self) {
        let is_due =
            self.samples.lock().0.back().is_none_or(|last| last.at.elapsed() >= SAMPLE_EVERY);
        if is_due && let Ok(system) = rustix::fs::statvfs(&self.data) {
            let [free_bytes, used_bytes] =
                [system.f_bavail, system.f_blocks.saturating_sub(system.f_bfree)]
                    .map(|blocks| blocks.saturating_mul(system.f_frsize));
            self.samples.lock().push(Sample { at: Instant::now(), free_bytes, used_bytes });
        }
    }

    pub fn room(&self) -> Option<DiskRoom> {
        self.samples.lock().room()
    }
}

impl Samples {
    fn push(&mut self, sample: Sample) {
        while self.0.pop_front_if(|old| sample.at - old.at > DAY).is_some() {}
        self.0.push_back(sample);
    }

    /// Growth is that of the whole day. A node that prunes gains and loses an epoch each hour, and
    /// would seem to grow at its full rate over any shorter time. It is of the bytes in use, so that
    /// enlarging the file system does not hide it.
    fn room(&self) -> Option<DiskRoom> {
        let (first, last) = (self.0.front()?, self.0.back()?);
        let grown = last.used_bytes.checked_sub(first.used_bytes).filter(|&grown| grown > 0);
        let days = (last.at - first.at).div_duration_f64(DAY);
        let days_left = grown.map(|grown| days * last.free_bytes as f64 / grown as f64);
        Some(DiskRoom { free_bytes: last.free_bytes, days_left })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// From the free and the used bytes, at `per_day` times a day.
    fn days_left(per_day: u32, room: impl IntoIterator<Item = (u64, u64)>) -> Option<f64> {
        let (mut samples, start) = (Samples::default(), Instant::now());
        for (count, (free_bytes, used_bytes)) in (0..).zip(room) {
            samples.push(Sample { at: start + DAY / per_day * count, free_bytes, used_bytes });
        }
        samples.room().unwrap().days_left.map(f64::round)
    }

    #[test]
    fn the_days_left_follow_the_last_days_growth_also_after_room_is_added() {
        let hourly = |free: &[u64]| days_left(24, free.iter().map(|&free| (free, 10_000 - free)));
        assert_eq!(hourly(&[500]), None);
        assert_eq!(hourly(&[500, 500, 600]), None);
        assert_eq!(hourly(&Vec::from_iter((0..=12).map(|hour| 2520 - 10 * hour))), Some(10.0));
        let slowed = [9000].into_iter().chain((0..=30).map(|hour| 270 - hour));
        assert_eq!(hourly(&Vec::from_iter(slowed)), Some(10.0));
        assert_eq!(days_left(24, [(100, 0), (90, 10), (2410, 20), (2400, 30)]), Some(10.0));
    }

    #[test]
    fn a_node_that_prunes_more_than_it_writes_is_not_running_out() {
        // It writes 50 MB a minute, and each hour drops a busier hour of the day before.
        let used = |minute: u64| 78_000 + 50 * minute - 3100 * (minute / 60);
        let room = |minute| (280_000 - used(minute), used(minute));
        for end in 1500..1560 {
            assert_eq!(days_left(24 * 60, (0..end).map(room)), None);
        }
    }
}
