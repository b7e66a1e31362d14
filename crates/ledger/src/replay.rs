//! Executes committed blocks again: to catch up, or to audit.

use std::sync::Arc;

use keyturn_chain::merkle::Levels;
use keyturn_chain::{
    Action, Body, Contents, Header, Order, Outcome, Reason, Round, Transfer, TransferId, Tree,
    Witnesses,
};
use keyturn_crypto::Rule;

use crate::clear::{Cleared, Gist, Stretch};
use crate::execute::{Results, Setting, Transition};
use crate::gate::Sender;
use crate::lookup::Used;
use crate::settle::{Form, Outcomes, RunningHashes, Writes};
use crate::verify::{Verdict, Verifier};
use crate::{Answer, Execution, Overview, Query, State, listing, parallel, trees};

/// Why a body does not give its header.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error("transfer {0} is badly signed, outside its window or a repeat")]
    Dropped(usize),
    #[error("transfer {0} has another outcome than the block records")]
    Outcome(usize),
    #[error("the block's transfers and signatures are not listed as its protocol version asks")]
    Listing,
    #[error("the signatures of the block's transfers were pruned, so they cannot be checked")]
    Pruned,
    #[error("the control messages have other rulings than the block records")]
    Controls,
    #[error("other holds expire than the block records")]
    Expiries,
    #[error("the transfers give other postings than the block records")]
    Postings,
    #[error("execution gives another {0} than the header has")]
    Header(&'static str),
}

/// A body and its senders' keys: all that the costly part of an audit needs.
#[derive(Debug)]
pub struct Unaudited {
    verifier: Verifier,
    body: Arc<Body>,
    signed: Option<Vec<Transfer>>,
    senders: Vec<Option<Sender>>,
}

/// A body that is hashed, with verdicts on its signatures.
#[derive(Debug)]
pub struct Audited {
    verifier: Verifier,
    body: Hashed,
    /// As [`Body::signed_transfers`] gives them.
    signed: Option<Vec<Transfer>>,
    verdicts: Vec<Option<Verdict>>,
    answer: Option<Answer>,
}

impl Audited {
    /// What the index of the log must answer before `state` can [audit](State::audit) the body.
    pub fn query(&self, state: &State) -> Option<Query> {
        state.open_query(self.signed.iter().flatten(), self.answer.as_ref())
    }

    /// `answer` must be to its own [query](Self::query).
    pub fn take_answer(&mut self, answer: Answer) {
        self.answer = Some(answer);
    }
}

/// A body with its trees. Making one needs no state, so any thread can, and in any order of blocks.
#[derive(Debug)]
pub struct Hashed {
    body: Arc<Body>,
    contents: Contents,
    paths: Levels,
    pub(crate) gists: Vec<Vec<Gist>>,
    overview: Overview,
    ids: Arc<Vec<TransferId>>,
}

impl Hashed {
    pub fn body(&self) -> &Arc<Body> {
        &self.body
    }

    pub fn contents(&self) -> &Contents {
        &self.contents
    }

    /// The id of each of the body's transfers.
    pub fn ids(&self) -> &Arc<Vec<TransferId>> {
        &self.ids
    }

    pub fn new(body: Arc<Body>) -> Self {
        let witnesses = match &body.witnesses {
            Witnesses::Kept(list) => Some(trees::tree(list)),
            other => other.tree(),
        };
        let (paths, gists, overview) = trees::listed(&body.transfers);
        let mut ids = Vec::with_capacity(body.transfers.len());
        gists.iter().for_each(|some| ids.extend(some.iter().map(|gist| gist.id)));
        let (enclosures, postings) =
            (trees::of_enclosures(&body.enclosures), trees::tree(&body.postings));
        let contents = body.contents_with(Tree::over(&paths), witnesses, enclosures, postings);
        Self { body, contents, paths, gists, overview, ids: Arc::new(ids) }
    }
}

impl Unaudited {
    /// Verifies the signatures and hashes the body. Blocks can take this step in any order.
    pub fn verify(self) -> Audited {
        let Self { verifier, body, signed, senders } = self;
        let jobs = signed.iter().flatten().zip(senders.iter().map(Option::as_ref));
        let verdicts = verifier.verify(jobs);
        Audited { verifier, body: Hashed::new(body), signed, verdicts, answer: None }
    }
}

impl State {
    /// Executes the body of the open height's committed `header`, and trusts its transfers'
    /// signatures and that the log lacks their references. So it needs no witnesses and no look-up.
    pub fn replay(
        &self,
        header: &Header,
        body: impl Into<Arc<Body>>,
    ) -> Result<Execution, Mismatch> {
        self.replay_hashed(header, Hashed::new(body.into()))
    }

    /// As [`Self::replay`].
    pub fn replay_hashed(&self, header: &Header, hashed: Hashed) -> Result<Execution, Mismatch> {
        let body = self.check_form(header, &hashed)?;
        let results = parallel::within(body.transfers.len(), || {
            let (verdict, writes) =
                self.settle_listed(body, &hashed.gists, RunningHashes::Computed);
            verdict.map(|()| self.conclude(Setting::of(header.round, body), writes))
        })?;
        compare(header, hashed, results)
    }

    /// The first step of an audit of any later block. [`Self::audit`] itself verifies the transfers
    /// of senders that are opened or get new keys before that block, so a nearer state is faster.
    pub fn prepare_audit(&self, body: impl Into<Arc<Body>>) -> Unaudited {
        let body = body.into();
        let signed = body.signed_transfers();
        let numbers = self.accounts.numbers(signed.iter().flatten().map(|it| &it.order.sender));
        let sender = |number| Sender {
            number,
            keys: self.accounts.record(number).keys.to_keys(),
            log_room: 0,
        };
        let senders = numbers.into_iter().map(|number| number.map(sender)).collect();
        Unaudited { verifier: Verifier::for_audit(self.network), body, signed, senders }
    }

    /// As [`Self::replay`], but trusts nothing.
    ///
    /// # Panics
    /// If `audited` still has a [query](Audited::query).
    pub fn audit(&self, header: &Header, audited: Audited) -> Result<Execution, Mismatch> {
        assert!(audited.query(self).is_none(), "no reference counts as free without a look-up");
        let Audited { verifier, body: hashed, signed, verdicts, answer } = audited;
        let body = self.check_form(header, &hashed)?;
        let signed = signed.ok_or(match body.witnesses {
            Witnesses::Pruned(_) => Mismatch::Pruned,
            _ => Mismatch::Listing,
        })?;
        let mut gated = self.gate(signed.iter());
        Used::of(answer.as_ref()).mark(&signed, &mut gated);
        let unverified = gated.iter().zip(&verdicts).map(|(gated, verdict)| {
            let sender = gated.sender.as_ref().ok();
            sender.filter(|sender| !verdict.as_ref().is_some_and(|it| it.stands_for(sender)))
        });
        let fresh = verifier.verify(signed.iter().zip(unverified));
        let proved =
            fresh.into_iter().zip(verdicts).map(|(new, old)| new.or(old)?.proved_if_signed());
        let cleared = Vec::from_iter(gated.iter().zip(proved).map(|(it, is)| self.clear(it, is)));
        let (outcomes, writes) = self.settle_signed(body.clock_ms, &signed, &cleared);
        let (version, mut listed) =
            (self.committee().version, Vec::with_capacity(hashed.ids.len()));
        let offered = listing::offered(signed.iter(), &outcomes.each);
        listing::list(version, offered.clone(), &mut listed, |_| ());
        for (position, (transfer, recorded)) in body.ordered().iter().enumerate() {
            let found = listed.get(position).filter(|(found, _)| found == transfer);
            if found.ok_or(Mismatch::Dropped(position))?.1 != *recorded {
                return Err(Mismatch::Outcome(position));
            }
        }
        if listing::witnesses(version, offered.clone()) != body.witnesses
            || listing::enclosures(offered) != body.enclosures
        {
            return Err(Mismatch::Listing);
        }
        check_trace(body, &outcomes, &writes)?;
        let results = self.conclude(Setting::of(header.round, body), writes);
        compare(header, hashed, results)
    }

    /// Checks that the body is the header's, and has the form of the open height's version.
    fn check_form<'a>(&self, header: &Header, hashed: &'a Hashed) -> Result<&'a Body, Mismatch> {
        let Hashed { body, contents, .. } = hashed;
        contents.check(header).map_err(|_| Mismatch::Header("contents"))?;
        let is_apart = self.governance.has(Rule::WitnessesApart);
        let is_listed_rightly =
            |Transfer { order: Order { action, .. }, signatures }: &Transfer| match action {
                _ if action.is_bulk() => false,
                Action::Rekey { proof, .. } if is_apart && !proof.0.is_empty() => false,
                _ => !is_apart || signatures.0.is_empty(),
            };
        let is_right = contents.witnesses.is_some() == is_apart
            && body.transfers.iter().all(|(transfer, _)| is_listed_rightly(transfer));
        is_right.then_some(&**body).ok_or(Mismatch::Listing)
    }

    /// Settles the transfers that `body` lists, which have these [`gists`](trees::gists), with their signatures taken for
    /// valid. Says whether that gives its outcomes and postings.
    pub(crate) fn settle_listed(
        &self,
        body: &Body,
        gists: &[Vec<Gist>],
        hashes: RunningHashes,
    ) -> (Result<(), Mismatch>, Writes) {
        let (form, listed) = (Form::Listed(body, hashes), body.ordered());
        let firsts = (0..listed.len()).step_by(gists.first().map_or(1, Vec::len));
        let each =
            parallel::map_jobs(listed.len(), firsts.zip(gists).collect(), |(first, gists)| {
                let some = &listed[first..listed.len().min(first + gists.len())];
                let offers = Vec::from_iter(some.iter().map(|(transfer, _)| (transfer, None)));
                let gated = self.gate_some(form, &offers, |_| ());
                let orders = some.iter().zip(&gated).map(|((transfer, outcome), gated)| {
                    let proved = Some(*outcome != Outcome::Rejected(Reason::BadProof));
                    (&transfer.order, self.clear(gated, proved))
                });
                let recorded = Vec::from_iter(some.iter().map(|(_, outcome)| *outcome));
                // No body lists a bulk, and this one's form may be unchecked.
                let orders = orders.take_while(|(order, _)| !order.action.is_bulk());
                (self.row(first, orders, gists), recorded)
            });
        let (mut rows, recorded): (Vec<_>, Vec<_>) = each.into_iter().unzip();
        let (outcomes, settled) = self.settle((form, body.clock_ms), &mut rows, listed.len());
        let writes = settled.writes(&outcomes);
        let verdict = check_outcomes(recorded.iter().flatten(), &outcomes.each);
        (verdict.and(check_trace(body, &outcomes, &writes)), writes)
    }

    /// `cleared` has an item for each of `signed`.
    fn settle_signed(
        &self,
        clock_ms: u64,
        signed: &[Transfer],
        cleared: &[Option<Cleared>],
    ) -> (Outcomes, Writes) {
        let (stretches, mut count) = (Stretch::all_of(signed), 0);
        let mut placed = Vec::with_capacity(stretches.len());
        for stretch in &stretches {
            placed.push((count, stretch));
            count += stretch.members;
        }
        let mut rows = parallel::map_jobs(count, placed, |(first, stretch): (usize, &Stretch)| {
            let orders =
                stretch.positions.clone().map(|at| (&signed[at].order, cleared[at].as_ref()));
            self.row(first, orders, &stretch.hashes(signed).gists)
        });
        let (outcomes, settled) = self.settle((Form::Signed, clock_ms), &mut rows, count);
        let writes = settled.writes(&outcomes);
        (outcomes, writes)
    }
}

impl<'a> Setting<'a> {
    pub fn of(round: Round, body: &'a Body) -> Self {
        let controls = body.controls.iter().map(|(control, _)| control).collect();
        Self { round, clock_ms: body.clock_ms, controls }
    }
}

fn check_trace(body: &Body, outcomes: &Outcomes, writes: &Writes) -> Result<(), Mismatch> {
    if outcomes.expiries != body.expiries() {
        return Err(Mismatch::Expiries);
    }
    if writes.trace.postings == body.postings { Ok(()) } else { Err(Mismatch::Postings) }
}

/// `outcomes` are those that settlement has given to the transfers that a body lists.
fn check_outcomes<'a>(
    recorded: impl Iterator<Item = &'a Outcome>,
    outcomes: &[Option<Outcome>],
) -> Result<(), Mismatch> {
    for (position, (recorded, outcome)) in recorded.zip(outcomes).enumerate() {
        if outcome.ok_or(Mismatch::Dropped(position))? != *recorded {
            return Err(Mismatch::Outcome(position));
        }
    }
    Ok(())
}

/// Checks all that is left once the transfers have their recorded outcomes and postings.
fn compare(
    header: &Header,
    hashed: Hashed,
    results: Results<Transition>,
) -> Result<Execution, Mismatch> {
    let Hashed { body, contents, paths, ids, overview, .. } = hashed;
    if results.controls != body.controls {
        return Err(Mismatch::Controls);
    }
    let execution = Execution {
        body,
        contents,
        paths: Arc::new(paths),
        ids,
        overview: Arc::new(overview),
        logged: Arc::new(results.trace.logged),
        transition: results.effect,
    };
    execution.check(header).map(|()| execution)
}
