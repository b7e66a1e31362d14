//! The batches behind a validator's votes, on disk beside its signing record.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use keyturn_chain::Height;
use keyturn_ledger::{Batch, BatchRef};
use keyturn_verdict::keeps_from;

use crate::{Record, Recovered};

/// A batch that was written at one open height serves the blocks of this many heights, from that one on.
pub const BATCH_SERVES: u64 = 5;
/// A write may replace all that was written this many heights earlier. Those batches served only heights
/// before the tip's, and only the tip can still be on its way to the store.
pub const BATCH_STAYS: u64 = BATCH_SERVES + 1;

/// Batches by their hashes. Only the blocks in the signing record say which of them count. Any error
/// stops the node.
pub trait BatchLog {
    /// Returns once `batches` are durable. `open` never falls.
    fn append_and_sync(&mut self, open: Height, batches: &[Arc<Batch>]) -> io::Result<()>;
}

impl Recovered {
    /// Puts before each recent block those of its batches that it lacks, and that `find` has.
    pub fn add_batches(&mut self, mut find: impl FnMut(&BatchRef) -> Option<Arc<Batch>>) {
        let floor = self.last_vote().map_or(Height::GENESIS, |last| keeps_from(last.height));
        let mut held = BTreeSet::from_iter(self.records.iter().filter_map(|it| match it {
            Record::Batch(height, batch) => Some((*height, batch.hash())),
            _ => None,
        }));
        for record in std::mem::take(&mut self.records) {
            if let Record::Block(block) = &record
                && record.height() >= floor
            {
                let height = block.header.height;
                let lacking = block.batches.iter().filter(|it| held.insert((height, it.hash)));
                self.records
                    .extend(lacking.filter_map(&mut find).map(|it| Record::Batch(height, it)));
            }
            self.records.push(record);
        }
    }
}
