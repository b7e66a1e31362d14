//! Hands batches to the executor in groups, since a few signatures cost three times as much each.
//! What is short of a group when a block names it is verified together as that block executes.

use std::sync::Arc;

use keyturn_ledger::Batch;

use crate::Task;
use crate::replica::effects::Effects;

const GROUP_TRANSFERS: usize = 512;

#[derive(Debug, Default)]
pub struct PreVerifying {
    batches: Vec<Arc<Batch>>,
    transfers: usize,
}

impl PreVerifying {
    pub fn add(&mut self, batch: Arc<Batch>, fx: &mut Effects) {
        self.transfers += batch.transfers.len();
        self.batches.push(batch);
        if self.transfers >= GROUP_TRANSFERS {
            fx.ready.tasks.extend(std::mem::take(self).batches.into_iter().map(Task::PreVerify));
        }
    }
}
