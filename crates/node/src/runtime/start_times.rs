//! Where a start's time goes until it has a state. It is logged in one line.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use keyturn_protocol::executor::StartStep;

pub struct StartTimes {
    since: Instant,
    step: Option<StartStep>,
    /// For each step, how long the executor has worked and how long it has waited.
    spent: BTreeMap<StartStep, [Duration; 2]>,
}

impl StartTimes {
    pub fn new() -> Self {
        Self { since: Instant::now(), step: None, spent: BTreeMap::new() }
    }

    fn lap(&mut self) -> Duration {
        let began = std::mem::replace(&mut self.since, Instant::now());
        self.since - began
    }

    pub fn begin_turn(&mut self, step: Option<StartStep>) {
        let waited = self.lap();
        self.step = step;
        step.into_iter().for_each(|step| self.spent.entry(step).or_default()[1] += waited);
    }

    /// Says whether the start has its state. Its last turn hashes that, and syncs the missed blocks.
    pub fn end_turn(&mut self, next: Option<StartStep>) -> bool {
        let worked = self.lap();
        if let Some(step) = next.and(self.step) {
            self.spent.entry(step).or_default()[0] += worked;
        }
        if next.is_none() {
            let ms = |step, part: usize| self.spent.get(&step).map(|it| it[part].as_millis());
            tracing::info!(
                snapshot_ms = ms(StartStep::Snapshot, 0),
                own_blocks_ms = ms(StartStep::OwnBlocks, 0),
                awaiting_headers_ms = ms(StartStep::Headers, 1),
                peers_snapshot_ms = ms(StartStep::PeersSnapshot, 0),
                awaiting_snapshot_ms = ms(StartStep::PeersSnapshot, 1),
                missed_blocks_ms = ms(StartStep::MissedBlocks, 0),
                awaiting_blocks_ms = ms(StartStep::MissedBlocks, 1),
                checking_ms = worked.as_millis(),
                "has its state"
            );
        }
        next.is_none()
    }
}
