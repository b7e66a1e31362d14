//! Builds the state from this node's own disk: the newest snapshot, its increment, and the
//! bodies after those.
//!
//! It goes in slices, so that peers send the missed blocks meanwhile.

use std::io;

use keyturn_chain::{Genesis, Height, decode};
use keyturn_ledger::{Rebuild, Redo, Restore, SnapshotError, State};

use super::snapshots::{self, SinceFull, Snapshots};
use super::{Chain, Failure, Stop};
use keyturn_storage::Proofs;

const CHUNKS_A_SLICE: usize = 8;
const WORK_A_SLICE: u64 = 30_000;

pub(super) struct Loading {
    /// The height of the snapshot, or of the increment.
    pub from: Height,
    is_increment: bool,
    /// Bodies are redone up to here. With a wrong one among them, the load starts again with none,
    /// and leaves them to be executed one by one, which finds it.
    end: Height,
    stage: Stage,
}

enum Stage {
    Manifest,
    Chunks(Box<Restore>),
    Increment(Box<Rebuild>, SinceFull),
    Bodies(Box<Redo>),
}

pub(super) enum LoadStep {
    Going(Loading),
    Loaded(Box<State>),
    NoSnapshot,
}

impl Loading {
    /// Starts on the newest usable snapshot, if there is one. No body from `end` on is stored.
    pub fn start(chain: &Chain, end: Height) -> Option<Self> {
        let full = chain.storage.snapshots().into_iter().rfind(|&at| chain.can_hold_state(at))?;
        let increment =
            chain.storage.increment().filter(|&at| at > full && chain.can_hold_state(at));
        let (from, is_increment) = (increment.unwrap_or(full), increment.is_some());
        Some(Self { from, is_increment, end, stage: Stage::Manifest })
    }

    /// Does one slice. A snapshot that does not match the chain is removed, for an older one.
    pub fn step(
        self,
        genesis: &Genesis,
        chain: &mut Chain,
        snapshots: &mut Snapshots,
    ) -> Result<LoadStep, Stop> {
        let Self { from: height, is_increment, end, .. } = self;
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
                Ok(Self::start(chain, end).map_or(LoadStep::NoSnapshot, LoadStep::Going))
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
        let part = |height, index| required(chain.storage.load_snapshot_part(height, index), index);
        let own_part = |index| required(chain.storage.load_increment_part(from, index), index);
        self.stage = match std::mem::replace(&mut self.stage, Stage::Manifest) {
            Stage::Manifest if self.is_increment => {
                let since_full: SinceFull = decode(&own_part(0)?)?;
                let (base, own) = (decode(&part(since_full.base, 0)?)?, decode(&own_part(1)?)?);
                Stage::Increment(
                    Rebuild::new(genesis, base, own, &chain.header(from)?)?.into(),
                    since_full,
                )
            }
            Stage::Manifest => {
                let header = chain.header_of_state(from)?;
                Stage::Chunks(
                    Restore::new(genesis, decode(&part(from, 0)?)?, header.as_ref())?.into(),
                )
            }
            Stage::Chunks(restore) if restore.is_complete() => {
                let mut state = restore.finish()?;
                tracing::info!(height = from.0, "loaded a snapshot");
                snapshots.adopt(chain, &mut state);
                return Ok(self.redo_from(state));
            }
            Stage::Chunks(mut restore) => {
                for chunk in restore.missing().take(CHUNKS_A_SLICE).collect::<Vec<_>>() {
                    restore.add(chunk, &part(from, chunk + 1)?)?;
                }
                Stage::Chunks(restore)
            }
            Stage::Increment(rebuild, since_full) if rebuild.next_chunk().is_none() => {
                let state = rebuild.finish()?;
                tracing::info!(height = from.0, base = since_full.base.0, "loaded a snapshot");
                snapshots.resume(since_full);
                return Ok(self.redo_from(state));
            }
            Stage::Increment(mut rebuild, since_full) => {
                for _ in 0..CHUNKS_A_SLICE {
                    let Some(chunk) = rebuild.next_chunk() else { break };
                    rebuild
                        .add(&own_part(chunk + 2)?, |of_base| part(since_full.base, of_base + 1))?;
                }
                Stage::Increment(rebuild, since_full)
            }
            Stage::Bodies(redo) => return Ok(self.redo(redo, chain, snapshots)?),
        };
        Ok(LoadStep::Going(self))
    }

    fn redo_from(self, state: State) -> LoadStep {
        if state.height().next() >= self.end {
            return LoadStep::Loaded(state.into());
        }
        LoadStep::Going(Self { stage: Stage::Bodies(Redo::new(state).into()), ..self })
    }

    /// Takes in some bodies. The root is checked after the last, and where a snapshot is due.
    fn redo(
        mut self,
        mut redo: Box<Redo>,
        chain: &Chain,
        snapshots: &mut Snapshots,
    ) -> Result<LoadStep, Stop> {
        let (mut done, mut is_due) = (0, false);
        while !is_due && redo.height().next() < self.end {
            if done >= WORK_A_SLICE {
                return Ok(LoadStep::Going(Self { stage: Stage::Bodies(redo), ..self }));
            }
            let height = redo.height().next();
            match chain.storage.body(height).map_err(damage_or_stop) {
                Ok(Some(body)) => {
                    redo.add(chain.header(height)?.round, &body);
                    let work = snapshots::work(&body);
                    (done, is_due) = (done + work, snapshots.count(work, redo.size()));
                }
                Ok(None) | Err(Failure::Lie(_)) => self.end = height,
                Err(Failure::Stop(stop)) => return Err(stop),
            }
        }
        let height = redo.height();
        let Ok(mut state) = redo.finish(chain.header_of_state(height)?.as_ref()) else {
            tracing::warn!(
                height = height.0,
                "the stored bodies do not give the state, so each is executed"
            );
            return Ok(LoadStep::Going(Self { end: self.from, stage: Stage::Manifest, ..self }));
        };
        if is_due {
            snapshots.take(chain, &mut state);
        }
        Ok(self.redo_from(state))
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
