//! Hands batches to the executor in groups, since a few signatures cost three times as much each.
//! What is short of a group when a block names it is verified together as that block executes.

use std::sync::Arc;
use std::time::Duration;

use keyturn_ledger::Batch;

use super::BatchStore;
use crate::Task;
use crate::replica::effects::Effects;

/// About 400 Ed25519 transfers, or 40 of ML-DSA.
const GROUP_COST: Duration = Duration::from_millis(3);

#[derive(Debug, Default)]
pub struct PreVerifying {
    batches: Vec<Arc<Batch>>,
    cost: Duration,
}

impl PreVerifying {
    /// Forgets the batches that no longer wait for a block.
    pub fn advance(&mut self, store: &BatchStore) {
        self.batches
            .retain(|batch| store.waiting_in(batch.lane()).iter().any(|it| Arc::ptr_eq(it, batch)));
        self.cost = self.batches.iter().map(|batch| batch.cost()).sum();
    }

    pub fn add(&mut self, batch: Arc<Batch>, fx: &mut Effects) {
        self.cost += batch.cost();
        self.batches.push(batch);
        if self.cost >= GROUP_COST {
            fx.ready.tasks.extend(std::mem::take(self).batches.into_iter().map(Task::PreVerify));
        }
    }
}
