//! When snapshots are taken, and how they are written.
//!
//! Their heights are a function of the chain, so every node can serve parts of the same one.

use std::sync::Arc;
use std::{io, iter};

use keyturn_chain::{Body, Height};
use keyturn_ledger::{Frozen, State};

use super::{Chain, Job};
use keyturn_storage::SnapshotDraft;

/// The cost of replaying a block and a control message, where a transfer's is 1.
pub(crate) const BLOCK_WORK: u64 = 50;
const CONTROL_WORK: u64 = 50;
/// A snapshot is due once there was a unit of work for this many bytes of state. So writing
/// snapshots takes a fixed share of the time, whatever the state's size.
const STATE_BYTES_A_WORK: u64 = 1000;
/// Within this many blocks of the last, it takes several times that work: a busy node has no time
/// to spare, and redoing a stored block is that much cheaper than executing it.
const BUSY_BLOCKS: u64 = 128;
const BUSY_SHARES: u64 = 3;
/// After this many blocks, half of that work is enough: a node that is not busy has the time, and
/// a wiped one has less to replay.
const CALM_BLOCKS: u64 = 400;

pub(super) fn work(body: &Body) -> u64 {
    BLOCK_WORK + body.transfers.len() as u64 + CONTROL_WORK * body.controls.len() as u64
}

pub(crate) struct Snapshots {
    least_work: u64,
    /// Since the last height at which one was due.
    work: u64,
    blocks: u64,
    due: Option<(Height, Frozen)>,
    /// Every unfinished job holds a clone.
    writing: Arc<()>,
}

impl Snapshots {
    pub fn new(least_work: u64) -> Self {
        Self { least_work, work: 0, blocks: 0, due: None, writing: Arc::default() }
    }

    /// The usual work from one snapshot to the next.
    pub fn interval(&self, state: &State) -> u64 {
        self.least_work.max(state.approximate_bytes() / STATE_BYTES_A_WORK)
    }

    pub fn is_writing(&self) -> bool {
        self.due.is_some() || Arc::strong_count(&self.writing) > 1
    }

    /// Counts a block that led to a state of `state_bytes`, and says whether a snapshot is due.
    pub(super) fn count(&mut self, work: u64, state_bytes: u64) -> bool {
        (self.work, self.blocks) = (self.work + work, self.blocks + 1);
        let share = state_bytes / STATE_BYTES_A_WORK;
        let due_at = match self.blocks {
            ..BUSY_BLOCKS => BUSY_SHARES * share,
            BUSY_BLOCKS..CALM_BLOCKS => share,
            CALM_BLOCKS.. => share / 2,
        };
        self.work >= due_at.max(self.least_work)
    }

    /// A frozen state grows as the live one changes, so a slow disk makes a node skip snapshots.
    pub(super) fn take(&mut self, chain: &Chain, state: &State) {
        (self.work, self.blocks) = (0, 0);
        let is_held = chain.storage.snapshots().contains(&state.height());
        if !is_held && Arc::strong_count(&self.writing) == 1 {
            self.due = Some((state.height(), state.freeze()));
        }
    }

    /// The job for a snapshot that has fallen due. Its block must be durable.
    pub(super) fn next_job(&mut self, chain: &mut Chain) -> io::Result<Option<Job>> {
        let Some((height, frozen)) = self.due.take() else { return Ok(None) };
        let draft = chain.storage.draft_snapshot(height)?;
        Ok(Some(self.job(height, draft, frozen.into_parts())))
    }

    /// The job that finishes a draft which holds all of its parts.
    pub fn finish(&self, height: Height, draft: Box<dyn SnapshotDraft>) -> Job {
        self.job(height, draft, iter::empty())
    }

    fn job(
        &self,
        height: Height,
        mut draft: Box<dyn SnapshotDraft>,
        mut parts: impl Iterator<Item = Vec<u8>> + Send + 'static,
    ) -> Job {
        let writing = self.writing.clone();
        Job::new("write a snapshot", move || {
            let _writing = writing;
            parts.try_for_each(|part| draft.append(&part))?;
            draft.finish()?;
            tracing::debug!(height = height.0, "wrote a snapshot");
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heavy_traffic_spaces_snapshots_out_and_light_traffic_does_not() {
        let blocks_apart = |transfers: u64, state_bytes| {
            let mut snapshots = Snapshots::new(200_000);
            (1..).find(|_| snapshots.count(BLOCK_WORK + transfers, state_bytes)).unwrap()
        };
        assert_eq!(blocks_apart(15_000, 481_000_000), 96);
        assert_eq!(blocks_apart(1_500, 157_000_000), 130);
        assert_eq!(blocks_apart(1_500, 1_240_000_000), 400);
    }
}
