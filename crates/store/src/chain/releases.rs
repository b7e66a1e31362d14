//! Which epochs were seen safe elsewhere, and when.

use std::time::{Duration, Instant};

use rangemap::{RangeMap, RangeSet};

/// Data goes only this soon after it was seen elsewhere. With the time for which a peer's reading
/// counts, that makes a minute.
const LIFETIME: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct Releases(RangeMap<u64, Instant>);

impl Releases {
    pub fn add(&mut self, epochs: RangeSet<u64>, seen_at: Instant) {
        self.0.extend(epochs.into_iter().map(|run| (run, seen_at)));
    }

    /// Also those that are too old for anything to be deleted.
    pub fn all(&self) -> RangeSet<u64> {
        self.0.iter().map(|(run, _)| run.clone()).collect()
    }

    /// Uses up the releases of `epochs`, and returns those of them that still hold.
    pub fn take(&mut self, epochs: &RangeSet<u64>) -> RangeSet<u64> {
        let young = self.0.iter().filter(|(_, seen_at)| seen_at.elapsed() < LIFETIME);
        let young: RangeSet<u64> = young.map(|(run, _)| run.clone()).collect();
        epochs.iter().for_each(|run| self.0.remove(run.clone()));
        &young & epochs
    }
}
