//! Hands batches to the executor in groups, since a few signatures cost three times as much each.
//! What is short of a group when a block names it is verified together as that block executes.

use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::ValidatorId;
use keyturn_ledger::Batch;

use super::BatchStore;

/// About 400 Ed25519 transfers, or 40 of ML-DSA.
const GROUP_COST: Duration = Duration::from_millis(3);

#[derive(Debug, Default)]
pub struct PreVerifying {
    /// Each with the peer that brought it.
    batches: Vec<(Arc<Batch>, ValidatorId)>,
    cost: Duration,
}

impl PreVerifying {
    /// Forgets the batches that no longer wait for a block.
    pub fn advance(&mut self, store: &BatchStore) {
        self.batches
            .retain(|(batch, _)| store.waiting_in(batch.lane()).any(|it| Arc::ptr_eq(it, batch)));
        self.cost = self.batches.iter().map(|(batch, _)| batch.cost()).sum();
    }

    /// Returns the group that `batch` completes, or else nothing.
    pub fn add(&mut self, batch: Arc<Batch>, link: ValidatorId) -> Vec<(Arc<Batch>, ValidatorId)> {
        self.cost += batch.cost();
        self.batches.push((batch, link));
        if self.cost >= GROUP_COST { std::mem::take(self).batches } else { Vec::new() }
    }
}
