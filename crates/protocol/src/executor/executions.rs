//! Pre-verifies batches and executes proposals, each only once.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use keyturn_chain::{EpochCursor, Genesis, Height, Round};
use keyturn_crypto::Hash;
use keyturn_ledger::{Batch, Execution, PreVerified, State};

use crate::{BatchRef, Block};

/// The batches that are remembered, in blocks' worth of bytes, and in number.
const MAX_BLOCKS_OF_BATCHES: u64 = 2;
const MAX_BATCHES: usize = 16_384;
/// A batch that no block has named this many heights after its own probably never will be.
const BATCH_LIFE_BLOCKS: u64 = 4;
/// How long a task may have to wait behind pre-verifying, in transfers. A signature costs a third less
/// among thousands than among hundreds, and a proposal needs them verified anyway.
const PRE_VERIFY_SLICE: usize = 8192;
/// Rounds of one height seldom have more different blocks.
const MAX_EXECUTIONS: usize = 3;

pub(super) struct Executions {
    max_bytes: u64,
    /// Of all batches in `pre_verified` and `waiting`.
    bytes: u64,
    pre_verified: BTreeMap<Hash, PreVerified>,
    waiting: BTreeMap<Hash, Arc<Batch>>,
    /// Of the open height, newest first.
    executions: VecDeque<Execution>,
}

impl Executions {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            max_bytes: MAX_BLOCKS_OF_BATCHES * u64::from(genesis.max_block_bytes),
            bytes: 0,
            pre_verified: BTreeMap::new(),
            waiting: BTreeMap::new(),
            executions: VecDeque::new(),
        }
    }

    /// Queues a batch for [`Self::pre_verify_some`], if there is room.
    pub fn hint(&mut self, batch: Arc<Batch>) {
        let (hash, bytes) = (batch.hash(), self.bytes + u64::from(batch.bytes()));
        let is_new = !self.pre_verified.contains_key(&hash) && !self.waiting.contains_key(&hash);
        let fits =
            bytes <= self.max_bytes && self.pre_verified.len() + self.waiting.len() < MAX_BATCHES;
        if is_new && fits && !batch.transfers.is_empty() {
            self.bytes = bytes;
            self.waiting.insert(hash, batch);
        }
    }

    pub fn has_work(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// With no state, there is nothing to pre-verify for.
    pub fn pre_verify_some(&mut self, state: Option<&State>) {
        let Some(state) = state else {
            (self.bytes, self.pre_verified, self.waiting) = Default::default();
            return;
        };
        let (mut batches, mut transfers) = (Vec::new(), 0);
        while transfers < PRE_VERIFY_SLICE
            && let Some((_, batch)) = self.waiting.pop_first()
        {
            transfers += batch.transfers.len();
            batches.push(batch);
        }
        let pre_verified = state.pre_verify(&batches).into_iter();
        self.pre_verified
            .extend(pre_verified.map(|pre_verified| (pre_verified.batch().hash(), pre_verified)));
    }

    pub fn build(
        &mut self,
        (state, cursor): (&State, &EpochCursor),
        round: Round,
        clock_ms: u64,
        batches: &[Arc<Batch>],
    ) -> Block {
        let execution = self.run(state, round, clock_ms, batches);
        let (header, contents) = (execution.header(cursor), execution.contents);
        self.keep(execution);
        Block { header, contents, batches: BatchRef::list(batches) }
    }

    /// Executes `batches` ahead of their proposal, which then only brings the proposer's clock.
    pub fn speculate(&mut self, state: &State, round: Round, batches: &[Arc<Batch>]) {
        let execution = self.run(state, round, 0, batches);
        self.keep(execution);
    }

    /// Whether `batches` give exactly the block's header.
    pub fn execute(
        &mut self,
        open: (&State, &EpochCursor),
        block: &Block,
        batches: &[Arc<Batch>],
    ) -> bool {
        self.take(open, block, batches).map(|done| self.keep(done)).is_some()
    }

    /// The block's execution, if it gives exactly its header.
    pub fn take(
        &mut self,
        (state, cursor): (&State, &EpochCursor),
        block: &Block,
        batches: &[Arc<Batch>],
    ) -> Option<Execution> {
        let execution = self.run(state, block.header.round, block.contents.clock_ms, batches);
        (execution.header(cursor) == block.header).then_some(execution)
    }

    fn run(&mut self, state: &State, round: Round, clock_ms: u64, all: &[Arc<Batch>]) -> Execution {
        let named = BatchRef::hash_all(&BatchRef::list(all));
        let is_alike = |kept: &Execution| (kept.round(), kept.contents.batches) == (round, named);
        match self.executions.iter().position(is_alike).and_then(|at| self.executions.remove(at)) {
            Some(kept) => state.retime(kept, clock_ms),
            None => state.execute(round, clock_ms, named, &self.pre_verify_all(state, all)),
        }
    }

    fn pre_verify_all(&mut self, state: &State, all: &[Arc<Batch>]) -> Vec<PreVerified> {
        let is_unverified = |batch: &&Arc<Batch>| !self.pre_verified.contains_key(&batch.hash());
        let late: Vec<_> = all.iter().filter(is_unverified).cloned().collect();
        late.iter().for_each(|batch| self.hint(batch.clone()));
        let mut fresh = state.pre_verify(&late).into_iter();
        let pre_verified = |batch: &Arc<Batch>| match self.pre_verified.get(&batch.hash()) {
            Some(pre_verified) => pre_verified.clone(),
            None => fresh.next().expect("each late batch was pre-verified"),
        };
        let pre_verified: Vec<_> = all.iter().map(pre_verified).collect();
        for batch in &pre_verified {
            if let Some((hash, _)) = self.waiting.remove_entry(&batch.batch().hash()) {
                self.pre_verified.insert(hash, batch.clone());
            }
        }
        pre_verified
    }

    fn keep(&mut self, execution: Execution) {
        self.executions.truncate(MAX_EXECUTIONS - 1);
        self.executions.push_front(execution);
    }

    /// Forgets what is of no use once `height` has committed, with the batches `named` in it.
    pub fn advance(&mut self, height: Height, named: &[BatchRef]) {
        self.executions.clear();
        for batch in named {
            self.pre_verified.remove(&batch.hash);
            self.waiting.remove(&batch.hash);
        }
        let is_live = |batch: &Batch| batch.height().0.abs_diff(height.0) < BATCH_LIFE_BLOCKS;
        self.pre_verified.retain(|_, pre_verified| is_live(pre_verified.batch()));
        self.waiting.retain(|_, batch| is_live(batch));
        let batches =
            self.pre_verified.values().map(PreVerified::batch).chain(self.waiting.values());
        self.bytes = batches.map(|batch| u64::from(batch.bytes())).sum();
    }
}
