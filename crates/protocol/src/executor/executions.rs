//! Builds and executes the blocks of the open height, each only once.
//!
//! The batches are verified first, in slices. Work for a later round displaces that for an earlier
//! one, so a faulty leader's block costs no more than its round.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Body, EpochCursor, Genesis, Height, Round};
use keyturn_crypto::Hash;
use keyturn_ledger::{Batch, Concluded, Execution, Expected, State};
use keyturn_storage::ReferenceLog;

use super::Now;
use super::pre_verifier::{PreVerifier, Readiness};
use crate::{BatchRef, Block, Done, Verdict};

/// Rounds of one height seldom have more different blocks.
const MAX_EXECUTIONS: usize = 3;
/// A leader goes on verifying for a little longer than the last block took to verify, within these limits.
/// It leaves the rest for the next block, so a backlog drains in blocks of the usual work. With less, a
/// leader whose core is briefly taken leaves out a whole block. With more, forgeries outlast its timeout.
const MIN_BUILD_PATIENCE: Duration = Duration::from_millis(100);
const MAX_BUILD_PATIENCE: Duration = Duration::from_millis(200);
/// It goes on for this much longer for a batch on its last try. Those transfers would otherwise be sent
/// and verified again, and wait twice as long.
const EXPIRY_PATIENCE: Duration = Duration::from_millis(500);

/// The state before the open height, and the position after it.
pub(super) type Open<'a> = (&'a State, &'a EpochCursor);

pub(super) enum Work {
    Build { round: Round, dating: crate::Dating, candidates: Vec<Arc<Batch>>, since: Duration },
    Speculate { round: Round, batches: Vec<Arc<Batch>> },
    Execute { block: Arc<Block>, batches: Vec<Arc<Batch>>, is_prepared: bool },
}

impl Work {
    /// The round for whose sake it is done. A prepared block is needed in every later one.
    fn round(&self) -> Option<Round> {
        match self {
            Self::Build { round, .. } | Self::Speculate { round, .. } => Some(*round),
            Self::Execute { block, is_prepared, .. } => {
                (!is_prepared).then_some(block.header.round)
            }
        }
    }
}

/// Why a committed block has no execution.
pub(super) enum Unexecuted {
    /// Its batches may hold a repeat that only the index of references would show.
    AwaitsIndex,
    OtherHeader,
}

pub(super) struct Executions {
    pub pre_verifier: PreVerifier,
    /// The height that `work` is for.
    height: Height,
    /// The newest is last, and is done first.
    work: Vec<Work>,
    /// Whether the block that it builds waits for a batch on its last try.
    awaits_expiring: bool,
    /// Of the open height, newest first.
    executions: VecDeque<Concluded>,
    /// The body of a proposal that was just found valid, for the store to write during the votes, and what
    /// the state can do for it meanwhile.
    pub valid: Option<(Height, Arc<Body>, Expected)>,
}

impl Executions {
    pub fn new(genesis: &Genesis, cores: usize, log: Arc<dyn ReferenceLog>) -> Self {
        let pre_verifier = PreVerifier::new(genesis, cores, log);
        Self {
            pre_verifier,
            height: Height::GENESIS,
            work: Vec::new(),
            awaits_expiring: false,
            executions: VecDeque::new(),
            valid: None,
        }
    }

    /// The height at which work waits, if any does.
    pub fn working_at(&self) -> Option<Height> {
        (!self.work.is_empty()).then_some(self.height)
    }

    /// When a leader stops waiting for the verifier.
    pub fn deadline(&self) -> Duration {
        let Some(Work::Build { since, .. }) = self.work.last() else { return Duration::MAX };
        let usual = (self.pre_verifier.last_block_cost() * 5 / 4)
            .clamp(MIN_BUILD_PATIENCE, MAX_BUILD_PATIENCE);
        *since + usual + EXPIRY_PATIENCE * u32::from(self.awaits_expiring)
    }

    /// Queues work for the open `height`, and drops that for earlier rounds.
    pub fn push(&mut self, height: Height, work: Work, out: &mut dyn FnMut(Done)) {
        if std::mem::replace(&mut self.height, height) != height {
            self.work.clear();
        }
        let is_past = |old: &mut Work| old.round().is_some() && old.round() < work.round();
        for dropped in self.work.extract_if(.., is_past) {
            if let Work::Execute { block, .. } = dropped {
                out(executed(&block, Verdict::Declined));
            }
        }
        self.work.push(work);
    }

    /// Does one slice of the newest work, and finishes it if it needs no more.
    pub fn step(&mut self, open: Open<'_>, now: Now, out: &mut dyn FnMut(Done)) {
        if let Some(Work::Build { candidates, .. }) = self.work.last() {
            self.awaits_expiring = self.pre_verifier.has_expiring(open.0, candidates);
        }
        let deadline = self.deadline();
        let Some(work) = self.work.pop() else { return };
        let (state, height) = (open.0, self.height);
        let pre_verifier = &mut self.pre_verifier;
        let readiness = match &work {
            Work::Build { candidates, .. } => {
                let is_over =
                    now.monotonic >= deadline || pre_verifier.verify_candidates(state, candidates);
                if is_over { Readiness::Verified } else { Readiness::Unfinished }
            }
            Work::Speculate { batches, .. } => pre_verifier.verify_named(state, batches, true),
            Work::Execute { batches, is_prepared, .. } => {
                pre_verifier.verify_named(state, batches, !is_prepared)
            }
        };
        match (work, readiness) {
            (work, Readiness::Unfinished) => self.work.push(work),
            (Work::Build { round, dating, candidates, .. }, _) => {
                let batches = self.pre_verifier.select(state, round, &candidates);
                let named = BatchRef::list(&batches);
                out(Done::Drafted { height, round, batches: named.clone() });
                let clock_ms = dating.clock_ms(now.wall_ms);
                let execution = self.run(state, round, clock_ms, &batches);
                let (header, contents) = (execution.header(open.1), *execution.contents());
                self.keep(execution);
                out(Done::Built(Arc::new(Block { header, contents, batches: named })));
            }
            (Work::Speculate { round, batches }, Readiness::Verified) => {
                // The proposal then only brings the proposer's clock, unless it has come first.
                if self.find(round, names(&batches)).is_none() {
                    let execution = self.run(state, round, now.wall_ms, &batches);
                    self.keep(execution);
                }
                out(Done::Speculated { height, round });
            }
            (Work::Speculate { round, .. }, Readiness::Wasteful) => {
                out(Done::Speculated { height, round })
            }
            (Work::Execute { block, batches, .. }, Readiness::Verified) => {
                let execution = self.take(open, &block, &batches);
                let verdict = if execution.is_some() { Verdict::Valid } else { Verdict::Invalid };
                out(executed(&block, verdict));
                // The vote is on its way meanwhile.
                let execution = execution.map(Concluded::finish);
                self.valid = execution.as_ref().map(|it| (height, it.body.clone(), it.expected()));
                execution.into_iter().for_each(|it| self.keep(it.into()));
            }
            (Work::Execute { block, .. }, Readiness::Wasteful) => {
                out(executed(&block, Verdict::Declined));
            }
        }
    }

    /// As [`Self::take`], for a block that a quorum has committed. Their honest members have verified
    /// it, so a node that is behind first tries without the signatures and look-ups that it has not
    /// reached, as sync would. Otherwise the slowest nodes would fall further behind with each block.
    pub fn take_certified(
        &mut self,
        open @ (state, cursor): Open<'_>,
        block: &Block,
        batches: &[Arc<Batch>],
    ) -> Result<Execution, Unexecuted> {
        let (round, named) = (block.header.round, names(batches));
        let known = self.pre_verifier.verdicts(batches);
        let needs_index = || known.iter().any(|batch| batch.query(state).is_some());
        if self.find(round, named).is_none()
            && (self.pre_verifier.is_far_behind(&known) || needs_index())
        {
            let execution = state.execute_trusting(round, block.contents.clock_ms, named, &known);
            if execution.header(cursor) == block.header {
                return Ok(execution);
            }
            if !self.pre_verifier.look_up_now(state, batches) {
                return Err(Unexecuted::AwaitsIndex);
            }
        }
        self.take(open, block, batches).map(Concluded::finish).ok_or(Unexecuted::OtherHeader)
    }

    /// The block's execution, if it gives exactly its header.
    fn take(
        &mut self,
        (state, cursor): Open<'_>,
        block: &Block,
        batches: &[Arc<Batch>],
    ) -> Option<Concluded> {
        let execution = self.run(state, block.header.round, block.contents.clock_ms, batches);
        (execution.header(cursor) == block.header).then_some(execution)
    }

    fn run(&mut self, state: &State, round: Round, clock_ms: u64, all: &[Arc<Batch>]) -> Concluded {
        let named = names(all);
        let kept = self.find(round, named).and_then(|at| self.executions.remove(at));
        match kept.and_then(|kept| kept.retime(state, clock_ms)) {
            Some(retimed) => retimed,
            None => {
                state.execute_for_header(round, clock_ms, named, &self.pre_verifier.verdicts(all))
            }
        }
    }

    fn find(&self, round: Round, named: Hash) -> Option<usize> {
        self.executions.iter().position(|it| (it.round(), it.contents().batches) == (round, named))
    }

    fn keep(&mut self, execution: Concluded) {
        self.executions.truncate(MAX_EXECUTIONS - 1);
        self.executions.push_front(execution);
    }

    /// Drops all work, since the state that it was for has gone.
    pub fn abandon(&mut self) {
        self.work.clear();
        self.executions.clear();
    }

    /// Forgets what is of no use once a block with the batches `named` has left `state`.
    pub fn advance(&mut self, state: &State, named: &[BatchRef]) {
        self.abandon();
        self.pre_verifier.advance(state, named);
    }
}

fn names(batches: &[Arc<Batch>]) -> Hash {
    BatchRef::hash_all(&BatchRef::list(batches))
}

fn executed(block: &Block, verdict: Verdict) -> Done {
    Done::Executed { height: block.header.height, block: block.header.hash(), verdict }
}
