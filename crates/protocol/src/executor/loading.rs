//! Builds the state at a start: from the newest snapshot and its increment or from a peer's snapshot,
//! the stored bodies after those, and the bodies that the node has missed.
//!
//! No body is executed. Its recorded postings are written in, and a certified state root proves the
//! result, as it does a snapshot's. The work goes in slices, so that peers are asked meanwhile.

use std::io;
use std::ops::{Range, RangeInclusive};

use keyturn_chain::{Body, Genesis, Header, Height, LogEntry, decode};
use keyturn_ledger::{Hashed, Rebuild, Redo, Remains, Restore, SnapshotError, State, StateSize};

use super::applied_state::BlockLoad;
use super::logging::LogTip;
use super::snapshots::{self, Snapshots, Tally};
use super::{Chain, Failure, Stop};
use crate::replica::FAR_BEHIND_BLOCKS;
use keyturn_storage::{ChainWriter, Proofs};
use rayon::prelude::*;

const WORK_A_SLICE: u64 = 30_000;
const MOST_BODIES_AT_ONCE: u64 = 4;
/// With 10,000 payments in its window, a start gives its peers a moment to show what it has missed.
pub(super) const IN_USE_BYTES: u64 = 200_000;

pub(super) struct Loading {
    /// The height of the snapshot, or of the increment.
    pub from: Height,
    is_increment: bool,
    reach: Reach,
    stage: Stage,
    /// What the bodies have added to the log since the state was last proved.
    logged: Vec<LogEntry>,
    /// The last stored one that was redone.
    pub last_block: Option<BlockLoad>,
}

/// What a start spends its time on, until it has a state.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum StartStep {
    Snapshot,
    OwnBlocks,
    Headers,
    PeersSnapshot,
    MissedBlocks,
}

/// Which bodies are redone.
#[derive(Clone, Copy)]
pub(super) enum Reach {
    /// The stored ones, which end before this height, and then those that peers give.
    Missed(Height),
    /// The stored ones before this height. After a wrong one the load starts again with none, and
    /// leaves them to be executed one by one, which finds it.
    Stored(Height),
}

impl Reach {
    fn stored_end(self) -> Height {
        let (Self::Missed(end) | Self::Stored(end)) = self;
        end
    }
}

enum Stage {
    Manifest,
    Chunks(Box<Restore>),
    Increment(Box<Rebuild>, Tally),
    StoredBodies(Box<Redo>),
    /// The chain is in use, so it has most likely gone on, but no peer has shown that yet.
    Headers(Box<Redo>),
    /// With the blocks that it has set out to take. No body after those is waited for.
    MissedBodies(Box<Redo>, RangeInclusive<Height>),
}

pub(super) enum LoadStep {
    Going(Loading),
    Loaded(Box<State>),
    NoSnapshot,
}

impl Loading {
    /// Starts on the newest usable snapshot, if there is one.
    pub fn start(chain: &Chain, reach: Reach) -> Option<Self> {
        let full = chain.storage.snapshots().into_iter().rfind(|&at| chain.can_hold_state(at))?;
        let increment =
            chain.storage.increment().filter(|&at| at > full && chain.can_hold_state(at));
        let (from, is_increment) = (increment.unwrap_or(full), increment.is_some());
        chain.storage.release_bodies(from);
        Some(Self { is_increment, ..Self::new(from, reach) })
    }

    fn new(from: Height, reach: Reach) -> Self {
        let (stage, logged) = (Stage::Manifest, Vec::new());
        Self { from, is_increment: false, reach, stage, logged, last_block: None }
    }

    /// Goes on from a peer's snapshot, which the disk now holds too.
    pub fn resume(chain: &Chain, state: State, reach: Reach) -> Result<LoadStep, Stop> {
        Self::new(state.height(), reach).go_on(Redo::new(state).into(), chain)
    }

    pub fn start_step(&self) -> StartStep {
        match self.stage {
            Stage::Manifest | Stage::Chunks(_) | Stage::Increment(..) => StartStep::Snapshot,
            Stage::StoredBodies(_) => StartStep::OwnBlocks,
            Stage::Headers(_) => StartStep::Headers,
            Stage::MissedBodies(..) => StartStep::MissedBlocks,
        }
    }

    /// The height and the size of the state so far, once it takes bodies.
    pub fn so_far(&self) -> Option<(Height, StateSize)> {
        let (Stage::StoredBodies(redo) | Stage::Headers(redo) | Stage::MissedBodies(redo, _)) =
            &self.stage
        else {
            return None;
        };
        Some((redo.height(), redo.size()))
    }

    /// The same, if it waits for a peer's body of the next height.
    pub fn awaits_after(&self) -> Option<(Height, StateSize)> {
        self.so_far().filter(|_| !matches!(self.stage, Stage::StoredBodies(_)))
    }

    pub fn give_up(self) -> Option<Remains> {
        let (Stage::StoredBodies(redo) | Stage::Headers(redo) | Stage::MissedBodies(redo, _)) =
            self.stage
        else {
            return None;
        };
        Some((*redo).into())
    }

    /// Whether it has every block that it set out to take.
    pub fn has_reached_its_end(&self) -> bool {
        matches!(&self.stage, Stage::MissedBodies(redo, lap) if redo.height() >= *lap.end())
    }

    /// Takes the body that it [awaits](Self::awaits_after), which fits `header`.
    pub fn add_missed(
        mut self,
        chain: &Chain,
        snapshots: &mut Snapshots,
        (header, body): (&Header, &Hashed),
    ) -> Result<LoadStep, Stop> {
        let Stage::MissedBodies(mut redo, mut lap) =
            std::mem::replace(&mut self.stage, Stage::Manifest)
        else {
            panic!("no body is awaited")
        };
        self.logged.extend(redo.add_hashed(header.round, body));
        let is_due = snapshots.count(snapshots::work(body.body()), redo.size());
        if is_due && !snapshots.skip_if_increment(redo.size()) {
            return self.take_snapshot(redo, chain, snapshots);
        }
        // While it gains on the chain, it also takes the blocks that have come meanwhile.
        let gaining = FAR_BEHIND_BLOCKS + 1..=lap.end().since(*lap.start());
        if header.height == *lap.end() && gaining.contains(&chain.height().since(header.height)) {
            lap = header.height.next()..=chain.height();
        }
        Ok(LoadStep::Going(Self { stage: Stage::MissedBodies(redo, lap), ..self }))
    }

    /// Does one slice, or stops waiting for peers. A snapshot that does not match the chain is
    /// removed, for an older one.
    pub fn step(
        self,
        genesis: &Genesis,
        chain: &mut Chain,
        snapshots: &mut Snapshots,
    ) -> Result<LoadStep, Stop> {
        let Self { from: height, is_increment, reach, .. } = self;
        match self.advance(genesis, chain, snapshots) {
            Ok(progress) => Ok(progress),
            Err(Failure::Stop(stop)) => Err(stop),
            Err(Failure::Lie(why)) => {
                tracing::warn!(height = height.0, is_increment, "a snapshot is unusable: {why}");
                if is_increment {
                    chain.storage.remove_increment(height)?;
                } else {
                    chain.storage.remove_snapshot(height)?;
                }
                Ok(Self::start(chain, reach).map_or(LoadStep::NoSnapshot, LoadStep::Going))
            }
        }
    }

    fn advance(
        mut self,
        genesis: &Genesis,
        chain: &Chain,
        snapshots: &mut Snapshots,
    ) -> Result<LoadStep, Failure> {
        let from = self.from;
        // A load that starts again checks each chunk, and so finds a wrong one.
        let defers_checks = matches!(self.reach, Reach::Missed(_));
        let (storage, redone) = (&*chain.storage, snapshots.most_redone());
        let part = |height, index| required(storage.load_snapshot_part(height, index), index);
        let own_part = |index| required(storage.load_increment_part(from, index), index);
        let keys = chain.storage.key_store();
        self.stage = match std::mem::replace(&mut self.stage, Stage::Manifest) {
            Stage::Manifest if self.is_increment => {
                let tally = Tally::from_part(&own_part(0)?)?;
                let base = decode(&part(tally.base, 0)?)?;
                let own = decode(&own_part(1)?)?;
                let rebuild =
                    Rebuild::new(genesis, base, own, &chain.header(from)?)?.keeping_keys_in(keys);
                let rebuild =
                    if defers_checks { rebuild.deferring_checks(redone) } else { rebuild };
                Stage::Increment(rebuild.into(), tally)
            }
            Stage::Manifest => {
                let (manifest, header) = (decode(&part(from, 0)?)?, chain.header_of_state(from)?);
                let restore =
                    Restore::new(genesis, manifest, header.as_ref())?.keeping_keys_in(keys);
                Stage::Chunks(
                    if defers_checks { restore.deferring_checks(redone) } else { restore }.into(),
                )
            }
            Stage::Chunks(restore) if restore.is_complete() => {
                let redo = restore.into_redo()?;
                tracing::info!(height = from.0, "loaded a snapshot");
                snapshots.resume(Tally::at(from), redo.size());
                return Ok(self.go_on(redo.into(), chain)?);
            }
            Stage::Chunks(mut restore) => {
                restore.add_some_stored(|at| part(from, at + 1))?;
                Stage::Chunks(restore)
            }
            Stage::Increment(rebuild, tally) if rebuild.is_complete() => {
                let redo = rebuild.into_redo()?;
                tracing::info!(height = from.0, base = tally.base.0, "loaded a snapshot");
                snapshots.resume(tally, redo.size());
                return Ok(self.go_on(redo.into(), chain)?);
            }
            Stage::Increment(mut rebuild, tally) => {
                rebuild.add_some(|at| own_part(at + 2), |at| part(tally.base, at + 1))?;
                Stage::Increment(rebuild, tally)
            }
            Stage::StoredBodies(redo) => return Ok(self.redo_stored(redo, chain, snapshots)?),
            Stage::Headers(redo) if self.has_missed(redo.height(), chain) => {
                return Ok(self.go_on(redo, chain)?);
            }
            Stage::Headers(redo) | Stage::MissedBodies(redo, _) => {
                return Ok(self.finish(redo, chain)?);
            }
        };
        Ok(LoadStep::Going(self))
    }

    fn go_on(self, redo: Box<Redo>, chain: &Chain) -> Result<LoadStep, Stop> {
        let stage = if redo.height().next() < self.reach.stored_end() {
            Stage::StoredBodies(redo)
        } else if self.has_missed(redo.height(), chain) {
            chain.storage.release_bodies(redo.height());
            let lap = redo.height().next()..=chain.height();
            Stage::MissedBodies(redo, lap)
        } else if matches!(self.reach, Reach::Missed(_))
            && redo.size().reference_bytes >= IN_USE_BYTES
        {
            Stage::Headers(redo)
        } else {
            return self.finish(redo, chain);
        };
        Ok(LoadStep::Going(Self { stage, ..self }))
    }

    /// Whether peers have shown blocks after `height`, and those are to be redone.
    fn has_missed(&self, height: Height, chain: &Chain) -> bool {
        matches!(self.reach, Reach::Missed(_)) && chain.height() > height
    }

    /// Takes in some stored bodies.
    fn redo_stored(
        mut self,
        mut redo: Box<Redo>,
        chain: &Chain,
        snapshots: &mut Snapshots,
    ) -> Result<LoadStep, Stop> {
        let mut done = 0;
        while redo.height().next() < self.reach.stored_end() {
            if done >= WORK_A_SLICE {
                return Ok(LoadStep::Going(Self { stage: Stage::StoredBodies(redo), ..self }));
            }
            let first = redo.height().next();
            let count = (rayon::current_num_threads() as u64).min(MOST_BODIES_AT_ONCE);
            let heights = first.0..self.reach.stored_end().0.min(first.0 + count);
            for body in read_bodies(&*chain.storage, heights) {
                let height = redo.height().next();
                match body.map_err(damage_or_stop) {
                    Ok(Some(body)) => {
                        self.logged.extend(redo.add(chain.header(height)?.round, &body));
                        let work = self.last_block.insert(BlockLoad::of(&body)).work;
                        if snapshots.count(work, redo.size()) {
                            return self.take_snapshot(redo, chain, snapshots);
                        }
                        done += work;
                    }
                    Ok(None) | Err(Failure::Lie(_)) => {
                        self.reach = Reach::Stored(height);
                        break;
                    }
                    Err(Failure::Stop(stop)) => return Err(stop),
                }
            }
        }
        self.go_on(redo, chain)
    }

    fn take_snapshot(
        mut self,
        redo: Box<Redo>,
        chain: &Chain,
        snapshots: &mut Snapshots,
    ) -> Result<LoadStep, Stop> {
        let Some(mut state) = self.prove(*redo, chain)? else { return Ok(self.start_again()) };
        snapshots.take(chain, &mut state);
        self.go_on(Redo::new(state).into(), chain)
    }

    fn finish(mut self, redo: Box<Redo>, chain: &Chain) -> Result<LoadStep, Stop> {
        let loaded = self.prove(*redo, chain)?.map(|state| LoadStep::Loaded(state.into()));
        Ok(loaded.unwrap_or_else(|| self.start_again()))
    }

    fn start_again(self) -> LoadStep {
        LoadStep::Going(Self { reach: Reach::Stored(self.from), stage: Stage::Manifest, ..self })
    }

    /// The state, if it has the root that the chain names for its height. Only then does the log get
    /// its entries.
    fn prove(&mut self, redo: Redo, chain: &Chain) -> Result<Option<State>, Stop> {
        let (height, logged) = (redo.height(), std::mem::take(&mut self.logged));
        let Ok(state) = redo.finish(chain.header_of_state(height)?.as_ref()) else {
            tracing::warn!(
                height = height.0,
                "the disk does not give the state, so each part is checked and each body executed"
            );
            return Ok(None);
        };
        let first = LogTip::of(&state).tree.size() - logged.len() as u64;
        chain.storage.references().append(first, &logged).map_err(Stop::References)?;
        Ok(Some(state))
    }
}

/// Each on a core of its own. They are not checked, since the state's root shows any damage.
fn read_bodies(storage: &dyn ChainWriter, heights: Range<u64>) -> Vec<io::Result<Option<Body>>> {
    let read = |height| {
        let lean = keyturn_storage::unchecked_lean_body(storage, Height(height));
        lean.map_or_else(|| storage.body(Height(height)), |body| Ok(Some(body)))
    };
    match heights.end - heights.start {
        1 => heights.map(read).collect(),
        _ => heights.into_par_iter().map(read).collect(),
    }
}

fn required(part: io::Result<Option<Vec<u8>>>, index: u32) -> Result<Vec<u8>, Failure> {
    Ok(part.map_err(damage_or_stop)?.ok_or(SnapshotError::Missing(index))?)
}

/// Peers can replace damaged data. Any other failure to read stops the node.
pub(super) fn damage_or_stop(error: io::Error) -> Failure {
    match error.kind() {
        io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof => Failure::Lie(error.into()),
        _ => error.into(),
    }
}
