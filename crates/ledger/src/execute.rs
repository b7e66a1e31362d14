//! The one path by which a block is executed.

use std::ops::RangeInclusive;
use std::sync::Arc;

use keyturn_chain::control::{Control, Ruling};
use keyturn_chain::merkle::Levels;
use keyturn_chain::{
    Amount, Body, Committee, Contents, EpochCursor, Header, LogEntry, Round, StateSummary,
    StoredHeader, TransferId, Tree,
};
use keyturn_crypto::Hash;
use keyturn_governance::Governance;

use crate::clock::Clock;
use crate::listing::Listing;
use crate::registers::Registers;
use crate::rules::converted_stretches;
use crate::settle::{Form, Trace, Writes};
use crate::simulation::{self, ExecutionKey};
use crate::{
    Log, Mismatch, PreVerified, State, Verifying, accounts, assets, holds, parallel, references,
    trees,
};

/// A block that has been executed, and has not yet changed the state.
#[derive(Debug, Clone)]
pub struct Execution {
    pub body: Arc<Body>,
    pub contents: Contents,
    /// The tree over the body's transfers, from which receipts take their paths.
    pub paths: Arc<Levels>,
    /// The id of each of the body's transfers.
    pub ids: Arc<Vec<TransferId>>,
    /// What it adds to the log.
    pub logged: Arc<Vec<LogEntry>>,
    pub(crate) transition: Transition,
}

/// All that a block changes.
#[derive(Debug, Clone)]
pub(crate) struct Changes {
    pub accounts: accounts::Change,
    references: references::Change,
    log: Option<Log>,
    supplies: Vec<Amount>,
    holds: holds::Change,
    registers: Registers,
    governance: Governance,
    clock: Clock,
}

/// A block's changes, with the hashes of the state that they give.
#[derive(Debug, Clone)]
pub(crate) struct Transition {
    from: Hash,
    round: Round,
    /// The times that the block could have with the same outcomes.
    times: RangeInclusive<u64>,
    committee: Hash,
    summary: StateSummary,
    patch: accounts::Patch,
    changes: Changes,
}

/// What a block has beside its transfers.
pub(crate) struct Setting<'a> {
    pub round: Round,
    pub clock_ms: u64,
    pub controls: Vec<&'a Control>,
}

pub(crate) struct Results<T> {
    pub controls: Vec<(Control, Ruling)>,
    pub trace: Trace,
    pub effect: T,
}

impl Execution {
    /// The root of the state after the block.
    pub fn state_root(&self) -> Hash {
        self.transition.summary.root()
    }

    /// The round in which the block was first proposed.
    pub fn round(&self) -> Round {
        self.transition.round
    }

    pub fn time_ms(&self) -> u64 {
        self.transition.changes.clock.time_ms()
    }

    /// The committee of the height after the block's.
    pub fn next_committee(&self) -> &Arc<Committee> {
        self.transition.changes.governance.committee()
    }

    /// The block's header, after the headers that led to `cursor`.
    pub fn header(&self, cursor: &EpochCursor) -> Header {
        let stored = StoredHeader {
            round: self.transition.round,
            time_ms: self.time_ms(),
            contents: self.contents.hash(),
            state: self.state_root(),
        };
        cursor.expand(&stored, self.transition.committee, self.next_committee().hash())
    }

    /// Checks every field of `header` that execution decides. The others follow from earlier
    /// headers, and are for [`History::check`](keyturn_chain::History::check).
    pub(crate) fn check(&self, header: &Header) -> Result<(), Mismatch> {
        let Transition { round, committee, summary, .. } = &self.transition;
        let fields = [
            (header.height == summary.height, "height"),
            (header.round == *round, "round"),
            (header.time_ms == self.time_ms(), "time"),
            (header.committee == *committee, "committee"),
            (header.next_committee == self.next_committee().hash(), "next committee"),
            (header.contents == self.contents.hash(), "contents"),
            (header.state == self.state_root(), "state root"),
        ];
        let wrong = fields.into_iter().find(|(is_right, _)| !is_right);
        wrong.map_or(Ok(()), |(_, field)| Err(Mismatch::Header(field)))
    }
}

impl State {
    /// Executes a new block at the open height, first proposed in `round`. No content of a batch
    /// makes it fail: what is not fit is dropped.
    ///
    /// # Panics
    /// If a batch still has a [query](PreVerified::query).
    pub fn execute(
        &self,
        round: Round,
        clock_ms: u64,
        batches_hash: Hash,
        batches: &[PreVerified],
    ) -> Execution {
        let is_answered = batches.iter().all(|batch| batch.query(self).is_none());
        assert!(is_answered, "no reference counts as free without a look-up");
        let execute = || {
            let batches = self.finish_pre_verifying(batches, Verifying::run);
            self.execute_batches(round, clock_ms, batches_hash, &batches)
        };
        let Some(hooks) = simulation::hooks() else { return execute() };
        let key = ExecutionKey { state_root: self.root(), round, batches: batches_hash };
        self.retime((hooks.share)(key, &execute), clock_ms).unwrap_or_else(execute)
    }

    /// As [`Self::execute`], but it takes each signature that has no verdict yet for valid, and needs
    /// no look-up. The result is of use only if it gives a committed header.
    pub fn execute_trusting(
        &self,
        round: Round,
        clock_ms: u64,
        batches_hash: Hash,
        batches: &[PreVerified],
    ) -> Execution {
        let batches = self.finish_pre_verifying(batches, Verifying::trust);
        self.execute_batches(round, clock_ms, batches_hash, &batches)
    }

    /// This very state must have looked at all of `batches`.
    fn execute_batches(
        &self,
        round: Round,
        clock_ms: u64,
        batches_hash: Hash,
        batches: &[PreVerified],
    ) -> Execution {
        let offered = || batches.iter().flat_map(PreVerified::transfers);
        let cleared: Vec<_> = batches.iter().map(PreVerified::cleared).collect();
        let orders = offered().map(|(transfer, _)| &transfer.order);
        let (outcomes, mut writes) = self.settle((Form::Signed, clock_ms), orders, &cleared);
        let expiries = std::mem::take(&mut writes.trace.expiries);
        let controls = batches.iter().flat_map(|pre_verified| &pre_verified.batch().controls);
        let (version, count) = (self.committee().version, outcomes.len());
        let conclude = || {
            let results =
                self.conclude(Setting { round, clock_ms, controls: controls.collect() }, writes);
            (trees::tree(&results.trace.postings), results)
        };
        let list = || {
            let mut listing = Listing::new(version, offered(), &outcomes);
            listing.let_go_of_batches(batches.iter().map(|it| it.batch().bytes() as usize).sum());
            listing.transfers.extend(expiries);
            (trees::levels(&listing.transfers), listing.witness_tree(), listing)
        };
        let ((posting_tree, results), (paths, witness_tree, listing)) =
            parallel::join(count, conclude, list);
        let Results { controls, trace: Trace { postings, ids, logged, .. }, effect: transition } =
            results;
        let Listing { transfers, witnesses, enclosures, .. } = listing;
        let body = Body {
            clock_ms,
            batches: batches_hash,
            witnesses,
            enclosures,
            controls,
            transfers,
            postings,
        };
        let contents = body.contents_with(Tree::over(&paths), witness_tree, posting_tree);
        Execution {
            body: Arc::new(body),
            contents,
            paths: Arc::new(paths),
            ids: Arc::new(ids),
            logged: Arc::new(logged),
            transition,
        }
    }

    /// What [`Self::execute`] gives for the same batches with another clock. It executes no transfer
    /// again, and so is `None` if a deadline lies between the two times.
    ///
    /// # Panics
    /// If the block was executed on another state.
    pub fn retime(&self, mut execution: Execution, clock_ms: u64) -> Option<Execution> {
        let Execution { body, contents, transition, .. } = &mut execution;
        assert_eq!(transition.from, self.root(), "an execution belongs to the state that made it");
        if contents.clock_ms == clock_ms {
            return Some(execution);
        }
        let clock = Some(self.clock_after(clock_ms))
            .filter(|it| transition.times.contains(&it.time_ms()))?;
        (Arc::make_mut(body).clock_ms, contents.clock_ms) = (clock_ms, clock_ms);
        (transition.summary.clock, transition.changes.clock) = (clock.digest(), clock);
        Some(execution)
    }

    /// Moves past a block.
    ///
    /// # Panics
    /// If the block was executed on another state.
    pub fn apply(&mut self, execution: Execution) {
        let Transition { from, summary, patch, changes, .. } = execution.transition;
        assert_eq!(from, self.root(), "an execution applies to the state that made it");
        self.write(changes, Some(patch), execution.body.transfers.len());
        self.summary = summary;
    }

    /// Takes in the `changes` by a block of this many `transfers`. Of the summary it sets only the height.
    pub(crate) fn write(
        &mut self,
        changes: Changes,
        patch: Option<accounts::Patch>,
        transfers: usize,
    ) {
        let Changes { accounts, references, log, supplies, holds, registers, governance, clock } =
            changes;
        let (apply, hold) =
            (|| self.accounts.apply(accounts, patch), || self.references.apply(references));
        parallel::join(transfers, apply, hold);
        assert_eq!(
            supplies,
            self.accounts.holdings.supplies(),
            "only an issuer makes or destroys money"
        );
        self.holds.apply(holds);
        self.registers = registers;
        self.summary.height = self.height().next();
        (self.log, self.supplies, self.governance, self.clock) = (log, supplies, governance, clock);
    }

    /// All that a block changes, given the `writes` of its transfers. It does some work `beside` that.
    pub(crate) fn changes<T: Send>(
        &self,
        Setting { round, clock_ms, controls }: Setting<'_>,
        Writes { records, used, quotas, account_count, supplies, holds, books, trace, .. }: Writes,
        beside: impl FnOnce(&accounts::Change) -> T + Send,
    ) -> Results<(Changes, T)> {
        let height = self.height().next();
        let change_accounts = || {
            let change =
                self.accounts.change(records, converted_stretches(self.committee().version));
            (beside(&change), change)
        };
        let change_references = || {
            (
                self.references.change(height, self.window_blocks, &used),
                self.log_after(&trace.logged),
            )
        };
        let ((done, accounts), (references, log)) =
            parallel::join(used.len(), change_accounts, change_references);
        let (holds, registers) = (self.holds.change(holds), self.registers_after(books));
        let mut governance = self.governance.clone();
        governance.keep_quotas(quotas, account_count);
        let controls = governance.run(round, controls);
        let clock = self.clock_after(clock_ms);
        let changes =
            Changes { accounts, references, log, supplies, holds, registers, governance, clock };
        Results { controls, trace, effect: (changes, done) }
    }

    /// [`Self::changes`], with the hashes of the state that they give.
    pub(crate) fn conclude(&self, setting: Setting<'_>, writes: Writes) -> Results<Transition> {
        if let Some(hooks) = simulation::hooks() {
            (hooks.count_payments)(writes.used.len());
        }
        let (round, times) = (setting.round, writes.times.clone());
        let Results { controls, trace, effect: (changes, patch) } =
            self.changes(setting, writes, |change| self.accounts.hash(change));
        let summary = StateSummary {
            log: changes.log.as_ref().map(Log::summary),
            books: changes.log.as_ref().map(|_| {
                assets::books(
                    &changes.governance,
                    &changes.supplies,
                    changes.holds.slots.tree(),
                    changes.registers.summary(),
                )
            }),
            height: self.height().next(),
            accounts: patch.tree(),
            key_widths: changes.accounts.widths.digest(),
            references: changes.references.span.digest(),
            governance: changes.governance.digest(),
            clock: changes.clock.digest(),
        };
        let (from, committee) = (self.root(), self.committee().hash());
        Results {
            controls,
            trace,
            effect: Transition { from, round, times, committee, summary, patch, changes },
        }
    }
}
