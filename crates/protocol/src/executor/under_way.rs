//! The slices that the verifier has, and whether it should get more (journal/idle-cores.md).

use std::ops::Range;
use std::time::Duration;

use keyturn_crypto::Hash;
use keyturn_ledger::{Verdicts, Verifying};

use super::slice::{Need, TransferSlice};

/// Each core has up to this many full slices, so that it has work while the executor executes a block
/// or waits for the disk. A lone core has one, since it is then busy with that very block.
const SLICES_A_CORE: u32 = 5;

pub(super) struct UnderWay {
    cores: usize,
    /// Oldest first.
    slices: Vec<Handed>,
}

struct Handed {
    number: u64,
    need: Need,
    /// Each batch of it, with the positions of the transfers.
    parts: Vec<(Hash, Range<usize>)>,
    stage: Stage,
}

enum Stage {
    Running {
        cost: Duration,
        queried: Vec<Hash>,
    },
    /// It waits for an earlier slice of one of its batches.
    Ended(Vec<Verdicts>),
}

impl UnderWay {
    pub fn new(cores: usize) -> Self {
        Self { cores, slices: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.slices.is_empty()
    }

    /// Whether the verifier should get another slice of this `need`, if a `full` one costs so much.
    pub fn has_room(&self, need: Need, full: Duration) -> bool {
        let cost = |slice: &Handed| match slice.stage {
            Stage::Running { cost, .. } if slice.need <= need => cost,
            _ => Duration::ZERO,
        };
        let queued: Duration = self.slices.iter().map(cost).sum();
        self.is_empty() || (self.cores > 1 && queued < full * SLICES_A_CORE * self.cores as u32)
    }

    pub fn add(&mut self, TransferSlice { number, need, parts, queries, .. }: &TransferSlice) {
        let cost = parts.iter().map(Verifying::cost).sum();
        self.slices.push(Handed {
            number: *number,
            need: *need,
            parts: parts.iter().flat_map(Verifying::parts).collect(),
            stage: Stage::Running { cost, queried: queries.iter().map(|it| it.0).collect() },
        });
    }

    /// Takes the `verdicts` of a slice, and returns all that are now in turn within their batches.
    pub fn end(&mut self, number: u64, verdicts: Vec<Verdicts>) -> Vec<Verdicts> {
        let ended = self.slices.iter_mut().find(|it| it.number == number);
        ended.expect("a slice ends once").stage = Stage::Ended(verdicts);
        let mut in_turn = Vec::new();
        for slice in std::mem::take(&mut self.slices) {
            let is_next = || slice.parts.iter().all(|it| self.parts_of(it.0).next().is_none());
            match slice.stage {
                Stage::Ended(verdicts) if is_next() => in_turn.extend(verdicts),
                _ => self.slices.push(slice),
            }
        }
        in_turn
    }

    /// The positions of those transfers of `batch` whose verdicts have not been returned.
    pub fn parts_of(&self, batch: Hash) -> impl Iterator<Item = &Range<usize>> {
        let parts = self.slices.iter().flat_map(|slice| &slice.parts);
        parts.filter(move |(hash, _)| *hash == batch).map(|(_, positions)| positions)
    }

    pub fn is_queried(&self, batch: &Hash) -> bool {
        let mut stages = self.slices.iter().map(|it| &it.stage);
        stages.any(|it| matches!(it, Stage::Running { queried, .. } if queried.contains(batch)))
    }
}
