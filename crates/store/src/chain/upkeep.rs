//! The work that is kept off the commit path: pruning and indexing.

use std::io;
use std::ops::Range;

use keyturn_chain::Height;

use super::{ChainStore, Parts, Retention};

/// The epochs below which bodies, and their signatures, may be pruned if the retention says so.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Released {
    pub bodies: u64,
    pub signatures: u64,
}

impl Released {
    pub const NOTHING: Self = Self { bodies: 0, signatures: 0 };
    pub(super) const ALL: Self = Self { bodies: u64::MAX, signatures: u64::MAX };
}

impl ChainStore {
    /// Holds pruning back, for a node whose archive must have an epoch first.
    pub fn release(&self, released: Released) {
        *self.0.released.lock() = released;
    }

    /// The first epoch that a retention of so many `blocks` keeps.
    pub fn first_kept_epoch(&self, blocks: Option<u64>) -> u64 {
        let Parts { epochs, window_blocks, bodies, snapshots, .. } = &*self.0;
        epochs.of(blocks.map_or(Height::GENESIS, |blocks| {
            let recent = bodies.highest_run().end.back(blocks.max(*window_blocks) + 1);
            recent.min(snapshots.oldest_kept())
        }))
    }

    /// The first run of bodies on the disk from `height` on.
    pub fn held_bodies(&self, height: Height) -> Option<Range<Height>> {
        let run = self.0.bodies.held().overlapping(height.0..u64::MAX).next()?.clone();
        Some(Height(run.start).max(height)..Height(run.end))
    }

    /// Prunes, and indexes and surveys a bounded amount. Returns whether more of that waits.
    ///
    /// One background thread calls it after each commit. It does little when there is little to do.
    pub fn maintain(&self, retention: Retention) -> io::Result<bool> {
        let Parts { epochs, headers, bodies, snapshots, index, .. } = &*self.0;
        if !retention.keep_certificates {
            headers.prune_certificates()?;
        }
        snapshots.prune()?;
        self.0.increments.keep_newest_above(snapshots.heights().pop().unwrap_or_default())?;
        self.0.disk.look();
        let released = *self.0.released.lock();
        let keep_from = self.first_kept_epoch(retention.body_blocks).min(released.bodies);
        bodies.tidy(keep_from)?;
        index.prune(epochs.start(keep_from))?;
        let signed_from =
            self.first_kept_epoch(retention.signature_blocks).min(released.signatures);
        let is_pruning = self.0.signatures.advance(bodies, signed_from)?;
        Ok(is_pruning | headers.survey_certificates() | index.advance(bodies)?)
    }
}
