//! Executes committed blocks again: to catch up, or to audit.

use std::sync::Arc;

use keyturn_chain::merkle::Levels;
use keyturn_chain::{
    Action, Body, Contents, Header, Order, Outcome, Reason, Round, Transfer, Tree, Witnesses,
};
use keyturn_crypto::Rule;

use crate::clear::Judged;
use crate::execute::{Results, Setting, Transition};
use crate::gate::{Gated, Sender};
use crate::listing::Listing;
use crate::lookup::Used;
use crate::settle::{Form, RunningHashes, Writes};
use crate::verify::{Verdict, Verifier};
use crate::{Answer, Execution, Query, State, trees};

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
}

impl Hashed {
    pub fn body(&self) -> &Arc<Body> {
        &self.body
    }

    pub fn contents(&self) -> &Contents {
        &self.contents
    }

    pub fn new(body: Arc<Body>) -> Self {
        let witnesses = match &body.witnesses {
            Witnesses::Kept(list) => Some(trees::tree(list)),
            other => other.tree(),
        };
        let paths = trees::levels(&body.transfers);
        let contents =
            body.contents_with(Tree::over(&paths), witnesses, trees::tree(&body.postings));
        Self { body, contents, paths }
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
        let (verdict, writes) = self.settle_listed(body, RunningHashes::Computed);
        let results = verdict.map(|()| self.conclude(Setting::of(header.round, body), writes))?;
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
            keys: self.accounts.record(number).keys.clone(),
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
        let transfers: Vec<_> = signed.iter().collect();
        let mut gated = self.gate(&transfers);
        Used::of(answer.as_ref()).mark(&signed, &mut gated);
        let unverified = gated.iter().zip(&verdicts).map(|(gated, verdict)| {
            let sender = gated.sender.as_ref().ok();
            sender.filter(|sender| !verdict.as_ref().is_some_and(|it| it.stands_for(sender)))
        });
        let fresh = verifier.verify(signed.iter().zip(unverified));
        let proved =
            fresh.into_iter().zip(verdicts).map(|(new, old)| new.or(old)?.proved_if_signed());
        let (outcomes, writes) =
            self.rerun((Form::Signed, body.clock_ms), &transfers, &gated, proved);
        let offered = signed.iter().map(|transfer| (transfer, None));
        let listing = Listing::new(self.committee().version, offered, &outcomes);
        for (position, (transfer, recorded)) in body.ordered().iter().enumerate() {
            let found = listing.transfers.get(position).filter(|(found, _)| found == transfer);
            if found.ok_or(Mismatch::Dropped(position))?.1 != *recorded {
                return Err(Mismatch::Outcome(position));
            }
        }
        if listing.witnesses != body.witnesses || listing.enclosures != body.enclosures {
            return Err(Mismatch::Listing);
        }
        check_trace(body, &writes)?;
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

    /// Settles the transfers that `body` lists, with their signatures taken for valid, and says whether
    /// that gives its outcomes and postings.
    pub(crate) fn settle_listed(
        &self,
        body: &Body,
        hashes: RunningHashes,
    ) -> (Result<(), Mismatch>, Writes) {
        let transfers: Vec<_> = body.ordered().iter().map(|(transfer, _)| transfer).collect();
        let proved =
            body.transfers.iter().map(|(_, it)| Some(*it != Outcome::Rejected(Reason::BadProof)));
        let form = Form::Listed(body, hashes);
        let gated = self.gate_as(form, &transfers);
        let (outcomes, writes) = self.rerun((form, body.clock_ms), &transfers, &gated, proved);
        (check_outcomes(body, &outcomes).and(check_trace(body, &writes)), writes)
    }

    /// `gated` and [`proved`](Judged::proved) have an item for each of `transfers`.
    fn rerun(
        &self,
        (form, clock_ms): (Form<'_>, u64),
        transfers: &[&Transfer],
        gated: &[Gated],
        proved: impl Iterator<Item = Option<bool>>,
    ) -> (Vec<Option<Outcome>>, Writes) {
        let orders = transfers.iter().map(|transfer| &transfer.order);
        let mut cleared = vec![None; orders.clone().map(Order::member_count).sum()];
        let each = orders.clone().zip(gated).zip(proved);
        self.clear(
            each.map(|((order, gated), proved)| Judged { order, gated, proved }),
            cleared.iter_mut(),
        );
        self.settle((form, clock_ms), orders, &[&cleared])
    }
}

impl<'a> Setting<'a> {
    pub fn of(round: Round, body: &'a Body) -> Self {
        let controls = body.controls.iter().map(|(control, _)| control).collect();
        Self { round, clock_ms: body.clock_ms, controls }
    }
}

fn check_trace(body: &Body, writes: &Writes) -> Result<(), Mismatch> {
    if writes.trace.expiries != body.expiries() {
        return Err(Mismatch::Expiries);
    }
    if writes.trace.postings == body.postings { Ok(()) } else { Err(Mismatch::Postings) }
}

/// `outcomes` are those that settlement has given to the transfers that `body` lists.
fn check_outcomes(body: &Body, outcomes: &[Option<Outcome>]) -> Result<(), Mismatch> {
    for (position, ((_, recorded), outcome)) in body.transfers.iter().zip(outcomes).enumerate() {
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
    let Hashed { body, contents, paths } = hashed;
    if results.controls != body.controls {
        return Err(Mismatch::Controls);
    }
    let execution = Execution {
        body,
        contents,
        paths: Arc::new(paths),
        ids: Arc::new(results.trace.ids),
        logged: Arc::new(results.trace.logged),
        transition: results.effect,
    };
    execution.check(header).map(|()| execution)
}
