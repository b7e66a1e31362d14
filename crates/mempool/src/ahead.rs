//! Batches for heights that this node has not come near yet.
//!
//! A node that gets batches again after a sync has missed those of a block or two, and falls behind
//! while it fetches them. If it dropped what came meanwhile, it would miss ever more.

use std::collections::BTreeMap;
use std::sync::Arc;

use keyturn_chain::{Height, ValidatorId};
use keyturn_ledger::Batch;

use super::{BATCH_LIFE, Limits, Tempo};

/// How far above the open height a batch is still kept.
pub const AHEAD_BLOCKS: u64 = 10;

/// By lane, each with the peer that brought it.
#[derive(Debug, Default)]
pub struct Ahead(BTreeMap<ValidatorId, Vec<(ValidatorId, Arc<Batch>)>>);

impl Ahead {
    /// Keeps `batch` if it is too early for the `open` height, and its lane has room.
    pub fn hold(
        &mut self,
        link: ValidatorId,
        batch: &Arc<Batch>,
        (open, tempo): (Height, Tempo),
        limits: Limits,
    ) {
        let most = tempo.heights(AHEAD_BLOCKS);
        if !(tempo.heights(BATCH_LIFE) + 1..=most).contains(&batch.height().since(open)) {
            return;
        }
        let held = self.0.entry(batch.lane()).or_default();
        let bytes: usize = held.iter().map(|(_, it)| it.bytes() as usize).sum();
        // A lane has at most four ticks a block.
        if held.len() < 4 * most as usize && bytes + batch.bytes() as usize <= limits.lane() {
            held.push((link, batch.clone()));
        }
    }

    /// Gives up those that are no longer too early.
    pub fn take(&mut self, open: Height, tempo: Tempo) -> Vec<(ValidatorId, Arc<Batch>)> {
        let is_due =
            |(_, it): &mut (_, Arc<Batch>)| it.height() <= open + tempo.heights(BATCH_LIFE);
        self.0.values_mut().flat_map(|held| held.extract_if(.., is_due)).collect()
    }
}
