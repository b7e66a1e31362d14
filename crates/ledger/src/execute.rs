//! The one path by which a block is executed.

use std::ops::RangeInclusive;
use std::sync::Arc;

use keyturn_chain::control::{Control, Ruling};
use keyturn_chain::merkle::Levels;
use keyturn_chain::{
    Amount, Body, Committee, Contents, EpochCursor, Header, LogEntry, Round, StateSummary,
    StoredHeader, TransferId,
};
use keyturn_crypto::{Hash, ProtocolVersion};
use keyturn_governance::Governance;

use crate::clock::Clock;
use crate::pre_verify::Prepared;
use crate::registers::Registers;
use crate::rules::converted_stretches;
use crate::settle::{Form, Outcomes, Trace, Writes};
use crate::simulation::{self, ExecutionKey};
use crate::trees::Subtrees;
use crate::{
    Log, Mismatch, Overview, PreVerified, State, Verdicts, Verifying, accounts, assets, holds,
    listing, parallel, references, trees,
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
    /// Of the body's transfers.
    pub overview: Arc<Overview>,
    /// What it adds to the log.
    pub logged: Arc<Vec<LogEntry>>,
    pub(crate) transition: Transition,
}

/// A block that has its header. Listing its body takes more time, for which no vote need wait.
#[derive(Debug, Clone)]
pub struct Concluded {
    /// While anything is `unlisted`, it has no ids, paths or overview, and its body has no transfers and no witnesses.
    execution: Execution,
    unlisted: Option<Unlisted>,
}

#[derive(Debug, Clone)]
struct Unlisted {
    version: ProtocolVersion,
    batches: Vec<PreVerified>,
    outcomes: Outcomes,
    subtrees: Subtrees,
}

/// What [`State::expect`] needs of an execution.
#[derive(Debug, Clone)]
pub struct Expected {
    from: Hash,
    references: references::Change,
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

    pub fn expected(&self) -> Expected {
        let Transition { from, changes, .. } = &self.transition;
        Expected { from: *from, references: changes.references.clone() }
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

impl Concluded {
    /// As [`Execution::round`].
    pub fn round(&self) -> Round {
        self.execution.round()
    }

    pub fn contents(&self) -> &Contents {
        &self.execution.contents
    }

    /// As [`Execution::header`].
    pub fn header(&self, cursor: &EpochCursor) -> Header {
        self.execution.header(cursor)
    }

    /// As [`State::retime`].
    pub fn retime(self, state: &State, clock_ms: u64) -> Option<Self> {
        Some(Self { execution: state.retime(self.execution, clock_ms)?, ..self })
    }

    /// Lists the body, unless that is done.
    pub fn finish(self) -> Execution {
        let Self { mut execution, unlisted } = self;
        let Some(Unlisted { version, batches, outcomes, subtrees }) = unlisted else {
            return execution;
        };
        let (body, count) =
            (Arc::make_mut(&mut execution.body), execution.contents.transfers.size as usize);
        let transfers = batches.iter().flat_map(|it| &it.batch().transfers);
        let offered = listing::offered(transfers, &outcomes.each);
        body.transfers.reserve_exact(count);
        let mut overview = Overview::with_capacity(count);
        listing::list(version, offered.clone(), &mut body.transfers, |some| overview.add(some));
        overview.add(&outcomes.expiries);
        body.witnesses = listing::witnesses(version, offered);
        let bytes = batches.iter().map(|it| it.batch().bytes() as usize).sum();
        listing::let_go_of_batches(&mut body.witnesses, bytes);
        let mut ids = Vec::with_capacity(count);
        for stretch in Prepared::all_of(&batches) {
            let all = stretch.hashes().into_iter().flat_map(|it| &it.gists);
            let each = all.zip(&outcomes.each[stretch.places]);
            ids.extend(each.filter_map(|(gist, outcome)| outcome.map(|_| gist.id)));
        }
        body.transfers.extend(outcomes.expiries);
        ids.extend(outcomes.expiry_gists.iter().map(|gist| gist.id));
        Execution {
            overview: Arc::new(overview),
            ids: Arc::new(ids),
            paths: Arc::new(subtrees.join()),
            ..execution
        }
    }
}

impl From<Execution> for Concluded {
    fn from(execution: Execution) -> Self {
        Self { execution, unlisted: None }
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
        self.execute_for_header(round, clock_ms, batches_hash, batches).finish()
    }

    /// As much of [`Self::execute`] as the header needs.
    pub fn execute_for_header(
        &self,
        round: Round,
        clock_ms: u64,
        batches_hash: Hash,
        batches: &[PreVerified],
    ) -> Concluded {
        let is_answered = batches.iter().all(|batch| batch.query(self).is_none());
        assert!(is_answered, "no reference counts as free without a look-up");
        let execute =
            || self.execute_batches(round, clock_ms, batches_hash, (batches, Verifying::run));
        let Some(hooks) = simulation::hooks() else { return execute() };
        let key = ExecutionKey { state_root: self.root(), round, batches: batches_hash };
        let shared = (hooks.share)(key, &|| execute().finish());
        self.retime(shared, clock_ms).map_or_else(execute, Concluded::from)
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
        self.execute_batches(round, clock_ms, batches_hash, (batches, Verifying::trust)).finish()
    }

    /// `judge` gives the verdicts that `batches` lack.
    fn execute_batches(
        &self,
        round: Round,
        clock_ms: u64,
        batches_hash: Hash,
        (batches, judge): (&[PreVerified], fn(Verifying) -> Verdicts),
    ) -> Concluded {
        let batches = self.finish_pre_verifying(batches, judge);
        let count = batches.iter().map(|it| it.batch().members()).sum();
        let (version, stretches) = (self.committee().version, Prepared::all_of(&batches));
        let controls = batches.iter().flat_map(|pre_verified| &pre_verified.batch().controls);
        let setting = Setting { round, clock_ms, controls: controls.collect() };
        let ((results, posting_tree), (subtrees, witness_tree), enclosed, outcomes) =
            parallel::within(count, || {
                let jobs = stretches.iter().collect();
                let mut rows = parallel::map_jobs(count, jobs, |it| it.row(self));
                let (outcomes, settled) = self.settle((Form::Signed, clock_ms), &mut rows, count);
                let conclude = || {
                    let mut writes = settled.writes(&outcomes);
                    let postings = std::mem::take(&mut writes.trace.postings);
                    let (mut results, tree) = parallel::join(
                        count,
                        || self.conclude(setting, writes),
                        || trees::tree(&postings),
                    );
                    results.trace.postings = postings;
                    (results, tree)
                };
                let enclose = || {
                    let transfers = batches.iter().flat_map(|it| &it.batch().transfers);
                    let enclosures =
                        listing::enclosures(listing::offered(transfers, &outcomes.each));
                    (trees::of_enclosures(&enclosures), enclosures)
                };
                let list = || {
                    parallel::join(
                        count,
                        || listing::trees(version, &stretches, &outcomes),
                        enclose,
                    )
                };
                let (concluded, (trees, enclosed)) = parallel::join(count, conclude, list);
                (concluded, trees, enclosed, outcomes)
            });
        let Results { controls, trace: Trace { postings, logged }, effect: transition } = results;
        let (enclosure_trees, enclosures) = enclosed;
        let body = Body {
            clock_ms,
            batches: batches_hash,
            enclosures,
            controls,
            postings,
            ..Body::default()
        };
        let execution = Execution {
            contents: body.contents_with(
                subtrees.tree(),
                witness_tree,
                enclosure_trees,
                posting_tree,
            ),
            body: Arc::new(body),
            paths: Arc::new(Levels::new(Vec::new())),
            ids: Arc::default(),
            overview: Arc::default(),
            logged: Arc::new(logged),
            transition,
        };
        Concluded { execution, unlisted: Some(Unlisted { version, batches, outcomes, subtrees }) }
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

    /// Does ahead of time much of the work of applying a block that will probably commit. The state stays
    /// the same, and can apply any other. A block of another state is ignored.
    pub fn expect(&mut self, Expected { from, references }: &Expected) {
        if *from == self.root() {
            self.references.index_ahead(references);
        }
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
        let (open, replace) = (&mut self.holds, || parallel::join(transfers, apply, hold));
        parallel::join(transfers, replace, || open.apply(holds));
        assert_eq!(
            supplies,
            self.accounts.holdings.supplies(),
            "only an issuer makes or destroys money"
        );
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
        let change_others =
            || parallel::join(used.len(), || self.holds.change(&holds), change_references);
        let ((done, accounts), (holds, (references, log))) =
            parallel::join(used.len(), change_accounts, change_others);
        let registers = self.registers_after(books);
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
