//! Batches in the signing record itself, where votes queue behind them.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use keyturn_chain::Height;
use keyturn_crypto::Hash;
use keyturn_ledger::Batch;
use keyturn_mempool::BatchStore;

use super::Ticket;
use crate::Record;
use crate::effects::Effects;

/// What the record has for the open height.
#[derive(Debug, Default)]
pub struct InRecord {
    recorded: BTreeSet<Hash>,
    /// The bytes of those that were recorded before any leader named them.
    bytes_ahead: usize,
}

impl InRecord {
    pub fn require(&mut self, batches: &[Arc<Batch>], open: Height, fx: &mut Effects) -> Ticket {
        for batch in batches.iter().filter(|batch| self.recorded.insert(batch.hash())) {
            fx.record(Record::Batch(open, batch.clone()));
        }
        Ticket::default()
    }

    /// Records the batches that the next draft will probably name, if they have the least of `bytes`, and
    /// up to the most in all.
    pub fn write_ahead(
        &mut self,
        store: &BatchStore,
        bytes: RangeInclusive<usize>,
        open: Height,
        fx: &mut Effects,
    ) {
        let is_fresh =
            |it: &&Arc<Batch>| it.height() <= open && !self.recorded.contains(&it.hash());
        let mut total = self.bytes_ahead;
        let fits = |batch: &&Arc<Batch>| {
            let fits = total + batch.bytes() as usize <= *bytes.end();
            total += if fits { batch.bytes() as usize } else { 0 };
            fits
        };
        let fresh = Vec::from_iter(store.waiting().filter(is_fresh).take_while(fits).cloned());
        if total - self.bytes_ahead >= *bytes.start() {
            self.bytes_ahead = total;
            self.require(&fresh, open, fx);
        }
    }
}
