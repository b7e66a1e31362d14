//! Depth `transfers`: executes every block again, from the genesis accounts or a later state.
//!
//! Execution is serial, but signatures are most of the work. So while one group of blocks executes,
//! the next has its signatures verified and the one after that is read.

use std::collections::BTreeSet;
use std::sync::Arc;

use keyturn_api::{AssetRecord, Holding};
use keyturn_chain::control::view::Ending;
use keyturn_chain::{Body, Epochs, Header, Height};
use keyturn_ledger::{Audited, Mismatch, State, Unaudited};
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::epoch::{Epoch, blocks};
use crate::references::References;
use crate::{ApprovedChange, Backing, Claim, Failure, Fault, Meter, Source};

/// A group ends at either limit. Three groups are in memory at once.
const GROUP_BYTES: usize = 16 << 20;
const GROUP_BLOCKS: usize = 1024;

type Group<'a, T> = Vec<(&'a Header, Result<T, Fault>)>;

pub(crate) struct Replay {
    state: State,
    references: References,
    /// Execution has threads of its own. In one pool, its short parallel steps would each wait
    /// behind a whole group's signatures.
    pool: Arc<ThreadPool>,
    epochs: Epochs,
    /// Blocks below this only lead up to the range that is audited.
    counts_from: Height,
    due: Option<ApprovedChange>,
    pub transfers: u64,
    pub changes: Vec<ApprovedChange>,
    pub claims: Vec<Claim>,
    pub backings: BTreeSet<Backing>,
    pub erased: BTreeSet<Backing>,
}

impl Replay {
    pub fn new(
        source: &dyn Source,
        (state, snapshot): (State, Height),
        epochs: Epochs,
        counts_from: Height,
    ) -> Result<Self, Fault> {
        let pool = ThreadPoolBuilder::new().num_threads(rayon::current_num_threads().div_ceil(4));
        let pool = Arc::new(pool.build().map_err(Fault::missing)?);
        let (changes, claims) = Default::default();
        let backings = Backing::standing_in(&state.governance().view()).collect();
        Ok(Self {
            references: References::of(source, epochs, (&state, snapshot))?,
            state,
            pool,
            epochs,
            counts_from,
            due: None,
            transfers: 0,
            changes,
            claims,
            backings,
            erased: BTreeSet::new(),
        })
    }

    pub fn holdings(&self) -> Vec<Holding> {
        let each = self.state.holdings().into_iter();
        each.map(|(suite, it)| Holding { suite, accounts: it.accounts, balance: it.money })
            .collect()
    }

    /// Each supply is that of genesis, with all that was issued and redeemed. The suites are sums over the
    /// accounts, and every block has been checked to leave the two equal.
    pub fn assets(&self) -> Vec<AssetRecord> {
        let suites =
            |id| self.state.holdings_of(id).into_iter().map(|(on, it)| (on, it.accounts, it.money));
        AssetRecord::all(self.state.assets(), suites)
    }

    /// Executes the blocks below `end` of the epochs that come next.
    pub fn execute(
        &mut self,
        source: &dyn Source,
        meter: &Meter<'_>,
        epochs: &[Epoch],
        end: Height,
    ) -> Result<(), Failure> {
        let mut bodies = blocks(source, epochs, self.state.height().next()..end);
        let (mut read, mut verified) = (next_group(&mut bodies), Vec::new());
        let pool = Arc::clone(&self.pool);
        while !read.is_empty() || !verified.is_empty() {
            let prepared = map(read, |body| self.state.prepare_audit(body));
            let mut later = Default::default();
            rayon::in_place_scope(|scope| {
                scope.spawn(|_| {
                    later = rayon::join(
                        || next_group(&mut bodies),
                        || map(prepared, Unaudited::verify),
                    );
                });
                pool.install(|| self.execute_group(source, meter, verified))
            })?;
            (read, verified) = later;
        }
        Ok(())
    }

    fn execute_group(
        &mut self,
        source: &dyn Source,
        meter: &Meter<'_>,
        group: Group<'_, Audited>,
    ) -> Result<(), Failure> {
        for (header, audited) in group {
            let fault = |mismatch| match &mismatch {
                Mismatch::Pruned if source.last_awaited() >= Some(header.height) => Fault::missing(
                    "the node is still fetching its transfers' signatures, and gets none from its \
                         peers. Audit another node",
                ),
                Mismatch::Pruned => Fault::missing(mismatch),
                _ => Fault::bad(mismatch),
            };
            let execution = audited.and_then(|mut body| {
                if let Some(query) = body.query(&self.state) {
                    body.take_answer(self.references.answer(query)?);
                }
                self.state.audit(header, body).map_err(fault)
            });
            let execution = execution.map_err(|fault| {
                fault.of(format_args!("the body of block {}", header.height)).at(header.height)
            })?;
            let (body, counts) = (Arc::clone(&execution.body), header.height >= self.counts_from);
            if counts {
                self.transfers += body.transfers.len() as u64;
                self.claims.extend(Claim::all_in(header, &body, self.state.governance()));
            }
            let due = self.due.take().filter(|_| counts);
            let due = due.map(|it| it.with_backings(&self.backings, self.counts_from));
            self.backings.extend(Backing::given_in(&body));
            let is_at_edge =
                self.epochs.is_last(header.height) || self.epochs.is_start(header.height);
            let before = is_at_edge.then(|| self.state.governance().view());
            self.due =
                before.as_ref().and_then(|it| ApprovedChange::due_after((header, &body), it));
            self.references
                .add(header.height, &execution.logged)
                .map_err(|fault| fault.at(header.height))?;
            self.state.apply(execution);
            if let Some(before) = before {
                let erased = Backing::erased(&before, &body, &self.state.governance().view());
                self.backings.retain(|it| !erased.contains(it));
                self.erased.extend(erased);
            }
            let activated = due.filter(|due| self.has_activated(due));
            self.changes
                .extend(activated.map(|due| ApprovedChange { time: header.time_ms, ..due }));
            // Freeing each transfer's signatures is work that the serial part can do without.
            rayon::spawn(move || drop(body));
            meter.count(counts.into());
        }
        Ok(())
    }

    fn has_activated(&self, change: &ApprovedChange) -> bool {
        let view = self.state.governance().view();
        view.closed(change.proposal).is_some_and(|past| past.ending == Ending::Activated)
    }
}

fn next_group<'a>(
    bodies: &mut impl Iterator<Item = (&'a Header, Result<Body, Fault>)>,
) -> Group<'a, Body> {
    let (mut group, mut bytes) = (Vec::new(), 0);
    while bytes < GROUP_BYTES
        && group.len() < GROUP_BLOCKS
        && let Some((header, body)) = bodies.next()
    {
        bytes += body.as_ref().map_or(GROUP_BYTES, |body| borsh::object_length(body).unwrap_or(0));
        group.push((header, body));
    }
    group
}

fn map<T: Send, U: Send>(group: Group<'_, T>, step: impl Fn(T) -> U + Sync) -> Group<'_, U> {
    group.into_par_iter().map(|(header, value)| (header, value.map(&step))).collect()
}
