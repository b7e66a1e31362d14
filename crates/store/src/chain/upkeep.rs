//! The work that is kept off the commit path: pruning and indexing.

use std::io;

use keyturn_chain::Height;

use super::{ChainStore, Parts, Retention};

impl ChainStore {
    /// Prunes, and indexes and surveys a bounded amount. Returns whether more of that waits.
    ///
    /// One background thread calls it after each commit. It does little when there is little to do.
    pub fn maintain(&self, retention: Retention) -> io::Result<bool> {
        let Parts { epochs, window_blocks, headers, bodies, snapshots, index, .. } = &*self.0;
        if !retention.keep_certificates {
            headers.prune_certificates()?;
        }
        snapshots.prune()?;
        self.0.increments.keep_newest_above(snapshots.heights().pop().unwrap_or_default())?;
        self.0.disk.look();
        let first_kept_epoch = |blocks: Option<u64>| {
            epochs.of(blocks.map_or(Height::GENESIS, |blocks| {
                let recent = bodies.highest_run().end.back(blocks.max(*window_blocks) + 1);
                recent.min(snapshots.oldest_kept())
            }))
        };
        let keep_from = first_kept_epoch(retention.body_blocks);
        bodies.tidy(keep_from)?;
        index.prune(epochs.start(keep_from))?;
        let signed_from = first_kept_epoch(retention.signature_blocks);
        let is_pruning = self.0.signatures.advance(bodies, signed_from)?;
        Ok(is_pruning | headers.survey_certificates() | index.advance(bodies)?)
    }
}
