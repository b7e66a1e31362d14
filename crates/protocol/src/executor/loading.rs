//! Builds the state from this node's own disk: the newest snapshot, and the bodies after it.
//!
//! It goes in slices, so that peers send the missed blocks meanwhile.

use std::io;

use keyturn_chain::{Genesis, Height, decode};
use keyturn_ledger::{Redo, Restore, SnapshotError, State};

use super::snapshots::{self, Snapshots};
use super::{Chain, Failure, Stop};
use keyturn_storage::Proofs;

const CHUNKS_A_SLICE: usize = 8;
const WORK_A_SLICE: u64 = 30_000;

pub(super) struct Loading {
    /// The snapshot's height.
    pub from: Height,
    /// Bodies are redone up to here. With a wrong one among them, the load starts again with none,
    /// and leaves them to be executed one by one, which finds it.
    end: Height,
    stage: Stage,
}

enum Stage {
    Manifest,
    Chunks(Box<Restore>),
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
        let from = chain.storage.snapshots().into_iter().rfind(|&at| chain.can_hold_state(at))?;
        Some(Self { from, end, stage: Stage::Manifest })
    }

    /// Does one slice. A snapshot that does not match the chain is removed, for an older one.
    pub fn step(
        self,
        genesis: &Genesis,
        chain: &mut Chain,
        snapshots: &mut Snapshots,
    ) -> Result<LoadStep, Stop> {
        let (height, end) = (self.from, self.end);
        match self.advance(genesis, chain, snapshots) {
            Ok(progress) => Ok(progress),
            Err(Failure::Stop(stop)) => Err(stop),
            Err(Failure::Lie(why)) => {
                tracing::warn!(height = height.0, "a snapshot is unusable: {why}");
                chain.storage.remove_snapshot(height)?;
                Ok(Self::start(chain, end).map_or(LoadStep::NoSnapshot, LoadStep::Going))
            }
        }
    }

    fn advance(
        self,
        genesis: &Genesis,
        chain: &Chain,
        snapshots: &mut Snapshots,
    ) -> Result<LoadStep, Failure> {
        let Self { from, end, stage } = self;
        let part = |index| {
            let part = chain.storage.load_snapshot_part(from, index).map_err(damage_or_stop)?;
            Ok::<_, Failure>(part.ok_or(SnapshotError::Missing(index))?)
        };
        let stage = match stage {
            Stage::Manifest => {
                let header = chain.header_of_state(from)?;
                Stage::Chunks(Restore::new(genesis, decode(&part(0)?)?, header.as_ref())?.into())
            }
            Stage::Chunks(restore) if restore.is_complete() => {
                let state = restore.finish()?;
                tracing::info!(height = from.0, "loaded a snapshot");
                snapshots.take(chain, &state);
                return Ok(Self::redo_from(state, from, end));
            }
            Stage::Chunks(mut restore) => {
                for chunk in restore.missing().take(CHUNKS_A_SLICE).collect::<Vec<_>>() {
                    restore.add(chunk, &part(chunk + 1)?)?;
                }
                Stage::Chunks(restore)
            }
            Stage::Bodies(redo) => return Ok(Self::redo(redo, from, end, chain, snapshots)?),
        };
        Ok(LoadStep::Going(Self { from, end, stage }))
    }

    fn redo_from(state: State, from: Height, end: Height) -> LoadStep {
        if state.height().next() >= end {
            return LoadStep::Loaded(state.into());
        }
        LoadStep::Going(Self { from, end, stage: Stage::Bodies(Redo::new(state).into()) })
    }

    /// Takes in some bodies. The root is checked after the last, and where a snapshot is due.
    fn redo(
        mut redo: Box<Redo>,
        from: Height,
        mut end: Height,
        chain: &Chain,
        snapshots: &mut Snapshots,
    ) -> Result<LoadStep, Stop> {
        let (mut done, mut is_due) = (0, false);
        while !is_due && redo.height().next() < end {
            if done >= WORK_A_SLICE {
                return Ok(LoadStep::Going(Self { from, end, stage: Stage::Bodies(redo) }));
            }
            let height = redo.height().next();
            match chain.storage.body(height).map_err(damage_or_stop) {
                Ok(Some(body)) => {
                    redo.add(chain.header(height)?.round, &body);
                    let work = snapshots::work(&body);
                    (done, is_due) = (done + work, snapshots.count(work, redo.approximate_bytes()));
                }
                Ok(None) | Err(Failure::Lie(_)) => end = height,
                Err(Failure::Stop(stop)) => return Err(stop),
            }
        }
        let height = redo.height();
        let Ok(state) = redo.finish(chain.header_of_state(height)?.as_ref()) else {
            tracing::warn!(
                height = height.0,
                "the stored bodies do not give the state, so each is executed"
            );
            return Ok(LoadStep::Going(Self { from, end: from, stage: Stage::Manifest }));
        };
        if is_due {
            snapshots.take(chain, &state);
        }
        Ok(Self::redo_from(state, from, end))
    }
}

/// Peers can replace damaged data. Any other failure to read stops the node.
pub(super) fn damage_or_stop(error: io::Error) -> Failure {
    match error.kind() {
        io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof => Failure::Lie(error.into()),
        _ => error.into(),
    }
}
