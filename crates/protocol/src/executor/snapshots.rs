//! When snapshots are taken, and how they are written.
//!
//! Their heights are a function of the chain, so every node can serve parts of the same one. Between
//! two full snapshots of a large state, a node writes increments, which only its own starts read. Where
//! those fall due too seldom for a quick start, it adds some at heights of its own.

use std::sync::Arc;
use std::{io, iter};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Body, Height, Rejection, decode, encode};
use keyturn_ledger::{Frozen, State, StateSize};

use super::{Chain, Job};
use keyturn_storage::SnapshotDraft;

/// The cost of replaying a block, or a control message, where a transfer's is 1.
pub(crate) const BLOCK_WORK: u64 = 50;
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
/// A snapshot is full once there was a unit of work for this many bytes since the last full one. By
/// then the increments have grown to a good part of its length (journal/increments.md).
const FULL_BYTES_A_WORK: u64 = 100;
/// Or after this much work, which a wiped node executes in about 15 s.
const MAX_WORK_AFTER_FULL: u64 = 3_000_000;
/// A start is to redo about this many times the least work between two snapshots, at most.
const REDONE_SHARES: u64 = 10;

/// How far the next snapshots are. It is an increment's first part.
#[derive(Debug, Clone, Copy)]
pub(super) struct Tally {
    /// The height of the full snapshot that the state's changes are counted from.
    pub base: Height,
    /// Since a full one was last due. That was at `base`, unless this node had to leave it out.
    work_since_full: u64,
    since_due: SinceDue,
}

/// Since the last height at which any was due.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct SinceDue {
    work: u64,
    blocks: u64,
}

impl Tally {
    pub fn at(base: Height) -> Self {
        Self { base, work_since_full: 0, since_due: SinceDue::default() }
    }

    /// At a due height it has the form of release 0.4. That release passes over any other increment,
    /// from which it would go on to snapshots that no peer has.
    fn to_part(self) -> Vec<u8> {
        let since_due = (self.since_due.blocks > 0).then(|| encode(&self.since_due));
        [encode(&(self.base, self.work_since_full)), since_due.unwrap_or_default()].concat()
    }

    pub fn from_part(part: &[u8]) -> Result<Self, Rejection> {
        let (first, rest) = part.split_at(part.len().min(size_of::<(Height, u64)>()));
        let (base, work_since_full) = decode(first)?;
        let since_due = if rest.is_empty() { SinceDue::default() } else { decode(rest)? };
        Ok(Self { base, work_since_full, since_due })
    }
}

type Parts = Box<dyn Iterator<Item = io::Result<Vec<u8>>> + Send>;

enum Due {
    Full(Frozen),
    Increment(Frozen, Tally),
}

pub(super) fn work(body: &Body) -> u64 {
    BLOCK_WORK * (1 + body.controls.len() as u64) + body.transfers.len() as u64
}

pub(crate) struct Snapshots {
    pub least_work: u64,
    tally: Tally,
    /// What a start would redo: the work since the last snapshot or increment, and the long keys at that.
    unsaved_work: u64,
    saved_key_bytes: u64,
    due: Option<(Height, Due)>,
    /// Every unfinished job holds a clone.
    writing: Arc<()>,
    /// Reads the keys that a load has left on the disk.
    key_check: Option<Job>,
}

impl Snapshots {
    pub fn new(least_work: u64) -> Self {
        Self {
            least_work,
            tally: Tally::at(Height::GENESIS),
            unsaved_work: 0,
            saved_key_bytes: 0,
            due: None,
            writing: Arc::default(),
            key_check: None,
        }
    }

    /// About the most work that a start redoes of its own blocks.
    pub fn most_redone(&self) -> u64 {
        REDONE_SHARES.saturating_mul(self.least_work)
    }

    pub fn is_writing(&self) -> bool {
        self.due.is_some() || !self.is_idle()
    }

    /// Counts a block that led to a state of this `size`, and says whether a snapshot is due.
    pub(super) fn count(&mut self, work: u64, size: StateSize) -> bool {
        self.tally.since_due.blocks += 1;
        self.tally.since_due.work += work;
        self.tally.work_since_full += work;
        self.unsaved_work += work;
        self.work_until_due(size) == 0
    }

    fn work_until_due(&self, size: StateSize) -> u64 {
        let share = (size.bytes - size.long_key_bytes) / STATE_BYTES_A_WORK;
        let due_at = match self.tally.since_due.blocks {
            ..BUSY_BLOCKS => BUSY_SHARES * share,
            BUSY_BLOCKS..CALM_BLOCKS => share,
            CALM_BLOCKS.. => share / 2,
        };
        due_at.max(self.least_work).saturating_sub(self.tally.since_due.work)
    }

    fn is_full_due(&self, size: StateSize) -> bool {
        self.tally.work_since_full >= (size.bytes / FULL_BYTES_A_WORK).min(MAX_WORK_AFTER_FULL)
    }

    /// Leaves out the snapshot that [`Self::count`] found due if it is an increment, and says whether
    /// it was. No peer relies on one, and a start that has to redo its block takes it then.
    pub(super) fn skip_if_increment(&mut self, size: StateSize) -> bool {
        let is_increment = !self.is_full_due(size);
        if is_increment {
            self.tally.since_due = SinceDue::default();
        }
        is_increment
    }

    /// Takes the snapshot that [`Self::count`] found due.
    pub(super) fn take(&mut self, chain: &Chain, state: &mut State) {
        if self.is_full_due(state.size()) {
            return self.take_full(chain, state);
        }
        self.tally.since_due = SinceDue::default();
        self.take_increment(chain, state);
    }

    /// Takes an increment out of turn if a start would have much to redo, and no snapshot is due soon.
    /// New long keys count by their bytes, since a redo hashes and files each (journal/large-state.md).
    pub(super) fn bound_redo(&mut self, chain: &Chain, state: &State) {
        let (size, most) = (state.size(), self.most_redone());
        let keys = size.long_key_bytes.saturating_sub(self.saved_key_bytes) / FULL_BYTES_A_WORK;
        if self.unsaved_work + keys >= most && self.work_until_due(size) + keys >= most {
            self.take_increment(chain, state);
        }
    }

    fn take_increment(&mut self, chain: &Chain, state: &State) {
        let has_base = chain.storage.snapshots().contains(&self.tally.base);
        let is_held = chain.storage.increment() >= Some(state.height());
        if has_base && !is_held && self.is_idle() && !matches!(self.due, Some((_, Due::Full(_)))) {
            self.due = Some((state.height(), Due::Increment(state.freeze(), self.tally)));
            self.note_saved(state.size());
        }
    }

    /// Starts counting at `state`, and writes its full snapshot unless that is held. A frozen state
    /// grows as the live one changes, so a slow disk makes a node leave snapshots out.
    pub(super) fn take_full(&mut self, chain: &Chain, state: &mut State) {
        self.tally = Tally::at(self.tally.base);
        let is_held = chain.storage.snapshots().contains(&state.height());
        if !is_held && self.is_idle() {
            self.due = Some((state.height(), Due::Full(state.freeze())));
        }
        if is_held || self.is_idle() {
            self.make_base(state);
        }
    }

    fn make_base(&mut self, state: &mut State) {
        self.tally.base = state.height();
        self.note_saved(state.size());
        state.begin_increment();
    }

    fn note_saved(&mut self, size: StateSize) {
        (self.unsaved_work, self.saved_key_bytes) = (0, size.long_key_bytes);
    }

    /// Takes a full snapshot out of turn if the disk no longer gives the state, since it has lost the last
    /// snapshot or a body after that.
    pub(super) fn replace_if_lost(&mut self, chain: &Chain, state: &mut State) {
        if self.is_writing() {
            return;
        }
        let newest = chain.storage.snapshots().pop().unwrap_or_default();
        let bodies_from = chain.storage.extent().bodies_from;
        let loadable = chain.storage.increment().unwrap_or_default().max(newest);
        // While it catches up, its highest run of bodies may lie above its state.
        let lacks_a_body = loadable.next() < bodies_from && bodies_from <= state.height();
        if lacks_a_body || (newest < self.tally.base && newest.next() < bodies_from) {
            self.due = Some((state.height(), Due::Full(state.freeze())));
            self.make_base(state);
        }
    }

    /// Starts counting at a state that comes from elsewhere, and so shares no earlier base.
    pub(super) fn adopt(&mut self, chain: &Chain, state: &mut State) {
        self.tally.base = state.height();
        self.take_full(chain, state);
    }

    /// Goes on counting from a snapshot or an increment that is held.
    pub(super) fn resume(&mut self, tally: Tally, size: StateSize) {
        self.tally = tally;
        self.note_saved(size);
    }

    pub(super) fn check_keys_later(&mut self, loaded: &State) {
        self.key_check = loaded.key_check().map(|check| {
            Job::new("read accounts' keys", move || {
                check();
                tracing::debug!("has read all accounts' keys");
                Ok(())
            })
        });
    }

    fn is_idle(&self) -> bool {
        Arc::strong_count(&self.writing) == 1
    }

    /// The job for a snapshot that has fallen due. Its block must be durable. With none due, it is
    /// the job that reads what the start has not, to find damage early and to fill the system's cache.
    pub(super) fn next_job(&mut self, chain: &mut Chain) -> io::Result<Option<Job>> {
        let Some((height, due)) = self.due.take() else { return Ok(self.key_check.take()) };
        let (draft, parts): (_, Parts) = match due {
            Due::Full(frozen) => {
                let draft = chain.storage.draft_snapshot(height)?;
                let parts = frozen.into_stored_parts(draft.held_runs());
                (draft, Box::new(parts))
            }
            Due::Increment(frozen, tally) => {
                let draft = chain.storage.draft_increment(height)?;
                let parts = frozen.into_increment(tally.base, draft.held_runs());
                (draft, Box::new(iter::once(Ok(tally.to_part())).chain(parts)))
            }
        };
        Ok(Some(self.job(height, draft, parts)))
    }

    /// The job that finishes a draft which holds all of its parts.
    pub fn finish(&self, height: Height, draft: Box<dyn SnapshotDraft>) -> Job {
        self.job(height, draft, iter::empty())
    }

    fn job(
        &self,
        height: Height,
        mut draft: Box<dyn SnapshotDraft>,
        mut parts: impl Iterator<Item = io::Result<Vec<u8>>> + Send + 'static,
    ) -> Job {
        let writing = self.writing.clone();
        Job::new("write a snapshot", move || {
            let _writing = writing;
            parts.try_for_each(|part| draft.append(&part?))?;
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
        let blocks_apart = |transfers: u64, bytes| {
            let size = StateSize { bytes, ..StateSize::default() };
            let mut snapshots = Snapshots::new(200_000);
            (1..).find(|_| snapshots.count(BLOCK_WORK + transfers, size)).unwrap()
        };
        assert_eq!(blocks_apart(15_000, 481_000_000), 96);
        assert_eq!(blocks_apart(1_500, 157_000_000), 130);
        assert_eq!(blocks_apart(1_500, 1_240_000_000), 400);
    }
}
