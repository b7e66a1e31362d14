//! Verifies batches ahead of their execution, a slice at a time, so that no lane holds up another.
//!
//! A block is valid whatever its batches hold, so a faulty lane or leader could make every node
//! verify forgeries for seconds. Instead a leader names only batches that it has verified and that
//! [waste](PreVerified::waste) little, and a voter gives up on a proposal that wastes much.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Genesis, Height, ValidatorId};
use keyturn_crypto::Hash;
use keyturn_ledger::{Batch, PreVerified, State, cost};

use crate::BatchRef;

/// The most that the batches of a new block may waste together. It holds the dearest control message.
const BLOCK_WASTE: Duration = Duration::from_millis(30);
/// The batches that are remembered, in blocks' worth of bytes, and in number.
const MAX_BLOCKS_OF_BATCHES: u64 = 2;
const MAX_BATCHES: usize = 16_384;
/// A batch that no block has named this many heights after its own probably never will be.
const BATCH_LIFE_BLOCKS: u64 = 4;
/// How long a task may have to wait behind a slice. After a large block it is twice this.
const SLICE: Duration = Duration::from_millis(8);
/// One forgery makes a whole slice be checked twice, so a lane that has sent many gets small slices
/// of its own for a while. That costs an honest lane only a little speed.
const MANY_FORGERIES: usize = 16;
const FORGER_SLICE: Duration = Duration::from_micros(500);
const FORGER_BLOCKS: u64 = 256;

pub(super) struct PreVerifier {
    max_block_bytes: u32,
    bytes: u64,
    held: BTreeMap<Hash, PreVerified>,
    /// The held batches that are to be verified further when nothing else is wanted.
    pending: BTreeSet<Hash>,
    /// The height until which each lane counts as a forger.
    forgers: BTreeMap<ValidatorId, Height>,
    /// The held batches that [`Self::take_wasteful`] has given.
    reported: BTreeSet<Hash>,
    /// The cost of the last block's transfers.
    last_block: Duration,
}

/// How far some batches are from being ready to execute.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Readiness {
    Verified,
    Unfinished,
    /// No leader of this build names so much waste.
    Wasteful,
}

impl PreVerifier {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            max_block_bytes: genesis.max_block_bytes,
            bytes: 0,
            held: BTreeMap::new(),
            pending: BTreeSet::new(),
            forgers: BTreeMap::new(),
            reported: BTreeSet::new(),
            last_block: Duration::ZERO,
        }
    }

    pub fn last_block_cost(&self) -> Duration {
        self.last_block
    }

    /// Queues a batch for [`Self::verify_pending`], if there is room.
    pub fn hint(&mut self, batch: &Arc<Batch>) {
        let max_bytes = MAX_BLOCKS_OF_BATCHES * u64::from(self.max_block_bytes);
        if self.bytes < max_bytes && self.held.len() < MAX_BATCHES && self.hold(batch) {
            self.pending.insert(batch.hash());
        }
    }

    /// Returns whether the batch is new here.
    fn hold(&mut self, batch: &Arc<Batch>) -> bool {
        let is_new = !self.held.contains_key(&batch.hash());
        if is_new {
            self.bytes += u64::from(batch.bytes());
            self.held.insert(batch.hash(), batch.clone().into());
        }
        is_new
    }

    pub fn has_work(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Verifies a slice of what was hinted. With no state, there is nothing to verify against.
    pub fn verify_pending(&mut self, state: Option<&State>) {
        let Some(state) = state else {
            (self.bytes, self.held, self.pending) = Default::default();
            return;
        };
        let wanted = std::mem::take(&mut self.pending);
        self.pending = self.verify_slice(state, self.without_wasteful_lanes(wanted));
    }

    /// The batches that have newly proved to be garbage. Repeats do not count, since clients resend.
    pub fn take_wasteful(&mut self) -> Vec<Hash> {
        let is_garbage = |held: &PreVerified| {
            held.forgeries() >= MANY_FORGERIES
                || (held.waste() > BLOCK_WASTE
                    && held.batch().controls.iter().map(cost::of_control).sum::<Duration>()
                        > BLOCK_WASTE)
        };
        let new = self
            .held
            .iter()
            .filter(|(hash, held)| !self.reported.contains(hash) && is_garbage(held));
        let new: Vec<_> = new.map(|(hash, _)| *hash).collect();
        self.reported.extend(&new);
        new
    }

    /// Verifies a slice of a leader's `candidates`, and says whether that was the last worth doing.
    pub fn verify_candidates(&mut self, state: &State, candidates: &[Arc<Batch>]) -> bool {
        let wanted = self.hold_all(candidates);
        let left = self.verify_slice(state, self.without_wasteful_lanes(wanted));
        self.without_wasteful_lanes(left).is_empty()
    }

    /// Those of `candidates` that a leader names: the verified ones, without the most wasteful.
    pub fn select(&self, mut candidates: Vec<Arc<Batch>>) -> Vec<Arc<Batch>> {
        let held = candidates.iter().filter_map(|batch| self.held.get(&batch.hash()));
        let mut verified: Vec<_> = held.filter(|held| held.cost_left().is_zero()).collect();
        verified.sort_by_key(|held| held.waste());
        let mut waste = Duration::ZERO;
        let fits = |held: &&&PreVerified| {
            waste += held.waste();
            waste <= BLOCK_WASTE
        };
        let named: BTreeSet<_> =
            verified.iter().take_while(fits).map(|held| held.batch().hash()).collect();
        candidates.retain(|batch| named.contains(&batch.hash()));
        candidates
    }

    /// Verifies a slice of the batches that a leader has `named`. If they are `optional`, it gives
    /// up on those that no leader of this build would name. The margin is for the released one.
    pub fn verify_named(
        &mut self,
        state: &State,
        named: &[Arc<Batch>],
        optional: bool,
    ) -> Readiness {
        let wanted = self.hold_all(named);
        let is_wasteful = |this: &Self| {
            let waste = named.iter().map(|batch| this.held[&batch.hash()].waste());
            optional && (wanted.len() < named.len() || waste.sum::<Duration>() > 2 * BLOCK_WASTE)
        };
        let is_unfinished =
            !is_wasteful(self) && !self.verify_slice(state, wanted.clone()).is_empty();
        match (is_wasteful(self), is_unfinished) {
            (true, _) => Readiness::Wasteful,
            (false, true) => Readiness::Unfinished,
            (false, false) => Readiness::Verified,
        }
    }

    /// `batches` with all that is known of them. Execution verifies the rest.
    pub fn verdicts(&self, batches: &[Arc<Batch>]) -> Vec<PreVerified> {
        let known = |batch: &Arc<Batch>| self.held.get(&batch.hash()).cloned();
        batches.iter().map(|batch| known(batch).unwrap_or_else(|| batch.clone().into())).collect()
    }

    fn hold_all(&mut self, batches: &[Arc<Batch>]) -> BTreeSet<Hash> {
        batches.iter().for_each(|batch| _ = self.hold(batch));
        batches.iter().map(|batch| batch.hash()).collect()
    }

    /// Leaves out the lanes whose batches have wasted more than a whole block may.
    fn without_wasteful_lanes(&self, mut batches: BTreeSet<Hash>) -> BTreeSet<Hash> {
        let mut wasted: BTreeMap<ValidatorId, Duration> = BTreeMap::new();
        for held in self.held.values().filter(|held| held.forgeries() > 0) {
            *wasted.entry(held.batch().lane()).or_default() += held.waste();
        }
        batches.retain(|hash| {
            let held = &self.held[hash];
            held.waste() <= BLOCK_WASTE
                && wasted.get(&held.batch().lane()).is_none_or(|waste| *waste <= BLOCK_WASTE)
        });
        batches
    }

    /// Verifies a slice of the `wanted` batches, and returns those that are still unfinished. The
    /// shortest go first, so that a lane which sends too much delays only itself.
    fn verify_slice(&mut self, state: &State, mut wanted: BTreeSet<Hash>) -> BTreeSet<Hash> {
        let mut batches: Vec<_> = (self.held.iter_mut())
            .filter(|(hash, held)| !held.cost_left().is_zero() && wanted.contains(hash))
            .map(|(_, held)| held)
            .collect();
        batches.sort_by_key(|held| held.cost_left());
        let (mut of_forgers, mut others): (Vec<_>, Vec<_>) =
            batches.into_iter().partition(|held| self.forgers.contains_key(&held.batch().lane()));
        // A signature costs a third less among thousands than among hundreds.
        let slice = (self.last_block / 4).clamp(SLICE, 2 * SLICE);
        state.pre_verify_next(others.iter_mut().map(|held| &mut **held), slice);
        state.pre_verify_next(of_forgers.iter_mut().map(|held| &mut **held), FORGER_SLICE);
        for held in others.iter().chain(&of_forgers).filter(|it| it.forgeries() >= MANY_FORGERIES) {
            self.forgers.insert(held.batch().lane(), state.height() + FORGER_BLOCKS);
        }
        wanted.retain(|hash| !self.held[hash].cost_left().is_zero());
        wanted
    }

    /// Forgets what is of no use once `height` has committed, with the batches `named` in it.
    pub fn advance(&mut self, height: Height, named: &[BatchRef], max_block_bytes: u32) {
        self.max_block_bytes = max_block_bytes;
        let used = named.iter().filter_map(|batch| self.held.remove(&batch.hash));
        self.last_block = used.map(|held| held.batch().cost()).sum();
        self.held.retain(|_, held| held.batch().height().0.abs_diff(height.0) < BATCH_LIFE_BLOCKS);
        // What has proved wasteful stays so. For the rest, the new state may give other verdicts.
        let hopeful = self.held.iter_mut().filter(|(_, held)| held.waste() <= BLOCK_WASTE);
        self.pending = hopeful.map(|(hash, held)| (held.reopen(), *hash).1).collect();
        self.bytes = self.held.values().map(|held| u64::from(held.batch().bytes())).sum();
        self.reported.retain(|hash| self.held.contains_key(hash));
        self.forgers.retain(|_, until| *until > height);
    }
}
