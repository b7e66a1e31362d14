//! Which blocks lack their own certificates.

use std::ops::Range;

use keyturn_chain::{Epochs, Height};
use keyturn_storage::{within, without};
use rangemap::RangeSet;

#[derive(Debug)]
pub(super) struct Uncertified {
    epochs: Epochs,
    /// A run passes over the seals inside it, so that a long gap is one run.
    missing: RangeSet<u64>,
    /// The heights that have yet to be looked into.
    unsurveyed: RangeSet<u64>,
}

impl Uncertified {
    pub fn new(epochs: Epochs) -> Self {
        Self { epochs, missing: RangeSet::new(), unsurveyed: RangeSet::new() }
    }

    /// Forgets what it knows of `heights`.
    pub fn doubt(&mut self, heights: Range<u64>) {
        if !heights.is_empty() {
            self.missing.remove(heights.clone());
            self.join_at_seals(self.epochs.of(Height(heights.end - 1)));
            self.unsurveyed.insert(heights);
        }
    }

    /// The newest heights from `lowest` on that have yet to be looked into. They are of one epoch.
    pub fn next_to_survey(&self, lowest: Height) -> Option<Range<u64>> {
        let run = self.unsurveyed.last()?;
        let start = self.epochs.start(self.epochs.of(Height(run.end - 1))).max(lowest);
        Some(run.start.max(start.0)..run.end).filter(|heights| !heights.is_empty())
    }

    /// `held` are the rising keys of the epoch's file.
    pub fn note_survey(&mut self, heights: Range<u64>, held: &[u64]) {
        let lacks =
            |&at: &u64| !self.epochs.is_last(Height(at)) && held.binary_search(&at).is_err();
        self.missing.extend(Vec::from_iter(heights.clone().filter(lacks).map(|at| at..at + 1)));
        self.join_at_seals(self.epochs.of(Height(heights.start)));
        self.unsurveyed.remove(heights);
    }

    pub fn note_held(&mut self, height: Height) {
        self.missing.remove(height.0..height.next().0);
        self.join_at_seals(self.epochs.of(height));
    }

    fn join_at_seals(&mut self, epoch: u64) {
        for seal in [self.epochs.start(epoch).back(1), self.epochs.last(epoch)] {
            let is_inside =
                [seal.back(1), seal.next()].iter().all(|it| self.missing.contains(&it.0));
            match is_inside {
                true => self.missing.insert(seal.0..seal.next().0),
                false => self.missing.remove(seal.0..seal.next().0),
            }
        }
    }

    pub fn is_missing(&self, height: Height) -> bool {
        self.missing.contains(&height.0)
    }

    pub fn counts_as_held(&self, height: Height) -> bool {
        !self.is_missing(height) && !self.unsurveyed.contains(&height.0)
    }

    /// Those of `heights` that count as held.
    pub fn held(&self, heights: Range<u64>) -> RangeSet<u64> {
        let all = RangeSet::from_iter(Some(heights).filter(|it| !it.is_empty()));
        without(all, self.missing.iter().chain(self.unsurveyed.iter()))
    }

    /// The height from which on none is missing or in doubt.
    pub fn gapless_from(&self) -> Height {
        let end = |set: &RangeSet<u64>| set.last().map_or(1, |run| run.end);
        Height(end(&self.missing).max(end(&self.unsurveyed)))
    }

    /// Those from `first` on that are known to be missing, where none below `oldest` has a file.
    pub fn missing(&self, first: Height, oldest: Height) -> RangeSet<u64> {
        let mut missing = within(&self.missing, first.0..u64::MAX);
        // The block before `oldest` has its seal.
        let end = if missing.contains(&oldest.0) { oldest } else { oldest.back(1) };
        missing.extend(Some(first.0..end.0).filter(|heights| !heights.is_empty()));
        missing
    }
}
