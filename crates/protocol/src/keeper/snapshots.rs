//! When snapshots are taken, and how they are written and loaded.
//!
//! Their heights are a function of the chain, so every node can serve parts of the same one.

use std::sync::Arc;
use std::{fmt, io, iter};

use keyturn_chain::{Body, Genesis, Height, decode};
use keyturn_ledger::{Frozen, Restore, SnapshotError, State};

use super::{Chain, Failure, Stop};
use crate::storage::SnapshotDraft;

/// The cost of replaying a block and a control message, where a transfer's is 1.
pub(crate) const BLOCK_WORK: u64 = 50;
const CONTROL_WORK: u64 = 50;
/// A snapshot is due once there was a unit of work for this many bytes of state. So writing
/// snapshots takes a fixed share of the time, whatever the state's size.
const STATE_BYTES_A_WORK: u64 = 1000;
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

    /// The most work from one snapshot to the next.
    pub fn interval(&self, state: &State) -> u64 {
        self.least_work.max(state.approximate_bytes() / STATE_BYTES_A_WORK)
    }

    pub fn is_writing(&self) -> bool {
        self.due.is_some() || Arc::strong_count(&self.writing) > 1
    }

    /// Counts the block that led to `state`.
    pub(super) fn count(&mut self, chain: &Chain, state: &State, work: u64) {
        (self.work, self.blocks) = (self.work + work, self.blocks + 1);
        let interval = self.interval(state) / if self.blocks < CALM_BLOCKS { 1 } else { 2 };
        if self.work >= interval.max(self.least_work) {
            self.take(chain, state);
        }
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
        draft: Box<dyn SnapshotDraft>,
        parts: impl Iterator<Item = Vec<u8>> + Send + 'static,
    ) -> Job {
        Job { height, draft, parts: Box::new(parts), _writing: self.writing.clone() }
    }
}

/// Writes a snapshot, on any thread. One that is dropped costs only a longer replay.
pub struct Job {
    height: Height,
    draft: Box<dyn SnapshotDraft>,
    parts: Box<dyn Iterator<Item = Vec<u8>> + Send>,
    _writing: Arc<()>,
}

impl Job {
    pub fn run(mut self) -> io::Result<()> {
        self.parts.try_for_each(|part| self.draft.append(&part))?;
        self.draft.finish()?;
        tracing::debug!(height = %self.height, "wrote a snapshot");
        Ok(())
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Job").field("height", &self.height).finish_non_exhaustive()
    }
}

/// The state of the newest snapshot that matches the chain. Newer ones are removed.
pub(super) fn load(genesis: &Genesis, chain: &mut Chain) -> Result<Option<State>, Stop> {
    for height in chain.storage.snapshots().into_iter().rev() {
        match restore(genesis, chain, height) {
            Ok(state) => {
                tracing::info!(%height, "loaded a snapshot");
                return Ok(Some(state));
            }
            Err(Failure::Stop(stop)) => return Err(stop),
            Err(Failure::Lie(why)) => tracing::warn!(%height, "a snapshot is unusable: {why}"),
        }
        chain.storage.remove_snapshot(height)?;
    }
    Ok(None)
}

fn restore(genesis: &Genesis, chain: &Chain, height: Height) -> Result<State, Failure> {
    if height > chain.height() {
        return Err(SnapshotError::Manifest.into());
    }
    let part = |index| {
        let part = chain.storage.snapshot_part(height, index).map_err(damage_or_stop)?;
        Ok::<_, Failure>(part.ok_or(SnapshotError::Missing(index))?)
    };
    let header = chain.header_of_state(height)?;
    let mut restore = Restore::new(genesis, decode(&part(0)?)?, header.as_ref())?;
    for chunk in 0..restore.manifest().chunks() {
        restore.add(chunk, &part(chunk + 1)?)?;
    }
    Ok(restore.finish()?)
}

/// Peers can replace damaged data. Any other failure to read stops the node.
pub(super) fn damage_or_stop(error: io::Error) -> Failure {
    match error.kind() {
        io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof => Failure::Lie(error.into()),
        _ => error.into(),
    }
}
