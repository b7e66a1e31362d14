//! Hands batches to the keeper in groups, since a few signatures cost three times as much each.

use std::sync::Arc;
use std::time::Duration;

use keyturn_ledger::Batch;

use crate::Task;
use crate::replica::effects::Effects;

const GROUP_TRANSFERS: usize = 400;
const MAX_WAIT: Duration = Duration::from_millis(10);

#[derive(Debug, Default)]
pub struct Screening {
    batches: Vec<Arc<Batch>>,
    transfers: usize,
    since: Duration,
}

impl Screening {
    pub fn add(&mut self, batch: Arc<Batch>, now: Duration) {
        if self.batches.is_empty() {
            self.since = now;
        }
        self.transfers += batch.transfers.len();
        self.batches.push(batch);
    }

    pub fn act(&mut self, fx: &mut Effects) {
        let is_full = self.transfers >= GROUP_TRANSFERS;
        if !self.batches.is_empty() && (is_full || fx.reached(self.since + MAX_WAIT)) {
            self.transfers = 0;
            fx.ready.tasks.extend(self.batches.drain(..).map(Task::Screen));
        }
    }
}
