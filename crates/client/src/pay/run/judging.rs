//! Whether an order under one of a payment's names is that payment.

use std::sync::Arc;

use keyturn_chain::{Action, Order, Outcome, Reference};
use keyturn_crypto::Hash;
use keyturn_names::{Rank, is_of_transaction};

use super::{Check, Doubt, Run, State, Wait};
use crate::record::Sent;
use crate::{Error, Paid, Record};

/// A verified order of the account.
#[derive(Debug, Clone)]
pub(in crate::pay) struct Seen {
    pub sent: Sent,
    /// What it followed, if it is a long order from before protocol version 5. Its id covers that.
    pub after: Option<Arc<Hash>>,
}

impl From<Sent> for Seen {
    fn from(sent: Sent) -> Self {
        Self { sent, after: None }
    }
}

/// The orders under a payment's names.
#[derive(Debug)]
pub(super) struct Evidence {
    seen: Vec<Seen>,
    needs: Need,
    has_asked_for_own: bool,
    /// Whether its search has left out the namesake, which may have been paid where the payment was not.
    lacks_namesake: bool,
    /// Whether a claim has its text's reference, and the log was asked for that transaction.
    has_followed_claim: bool,
    otherwise: Otherwise,
}

#[derive(Debug, Clone, Copy)]
enum Need {
    Nothing,
    Entry(Reference),
    Order(Record),
}

/// What follows if none of the orders is an outcome of the payment.
#[derive(Debug)]
enum Otherwise {
    Passes(Check),
    Concludes(Option<Doubt>, Option<Error>),
}

/// What one order is to a payment.
enum Reading {
    Nothing,
    /// It is the claim of the transaction that the payment's text names, which has this reference.
    Claim(Reference),
    NeedsOrder,
    Outcome(Paid),
}

impl Evidence {
    /// What `check` has found.
    pub fn after(check: Check, seen: Vec<Seen>) -> Self {
        let (needs, otherwise) = (Need::Nothing, Otherwise::Passes(check));
        let (has_asked_for_own, lacks_namesake, has_followed_claim) = (false, false, false);
        Self { seen, needs, has_asked_for_own, lacks_namesake, has_followed_claim, otherwise }
    }

    /// What the log and the statement have shown under all its names.
    pub fn of_statement(seen: Vec<Seen>, doubt: Option<Doubt>, gap: Option<Error>) -> Self {
        let otherwise = Otherwise::Concludes(doubt, gap);
        let known = Self::after(Check::Fate, seen);
        Self { has_asked_for_own: true, lacks_namesake: true, otherwise, ..known }
    }

    pub fn wait(&self) -> Wait {
        if matches!(self.needs, Need::Order(_)) { Wait::Orders } else { Wait::Log }
    }
}

impl Run<'_> {
    fn needs(&self, place: usize) -> Need {
        if let State::Seen(evidence) = &self.states[place] { evidence.needs } else { Need::Nothing }
    }

    pub(super) fn next_lookup(&self, place: usize) -> Vec<Reference> {
        if let Need::Entry(reference) = self.needs(place) { vec![reference] } else { Vec::new() }
    }

    pub(super) fn needed_order(&self, place: usize) -> Option<Record> {
        if let Need::Order(record) = self.needs(place) { Some(record) } else { None }
    }

    /// Weighs the evidence of the payment at `place` again, with `more`.
    pub(super) fn add_entries(&mut self, place: usize, more: Vec<Seen>) {
        let State::Seen(mut evidence) = std::mem::replace(&mut self.states[place], State::Claiming)
        else {
            panic!("it has no evidence");
        };
        evidence.seen.extend(more);
        self.weigh(place, *evidence);
    }

    /// Ends the payment at `place` with the outcome that counts most, or has it wait for what that takes.
    pub(super) fn weigh(&mut self, place: usize, mut evidence: Evidence) {
        let own = self.payments[place].reference();
        let (mut outcomes, mut claimed, mut needs) = (Vec::new(), None, Need::Nothing);
        evidence.seen.sort_by_key(|it| (it.sent.record.height, it.sent.record.id));
        for seen in &evidence.seen {
            match self.read(place, seen, evidence.has_followed_claim) {
                Reading::Nothing => {}
                Reading::Claim(transaction) => claimed = Some(transaction),
                Reading::NeedsOrder => needs = Need::Order(seen.sent.record),
                Reading::Outcome(paid) => outcomes.push((paid, seen.sent)),
            }
        }
        let has_own = evidence.seen.iter().any(|it| it.sent.reference == own);
        let is_rejected =
            !outcomes.is_empty() && outcomes.iter().all(|it| it.1.record.outcome.is_rejected());
        let namesake = self.names(place).namesake().filter(|_| evidence.lacks_namesake);
        match (needs, claimed) {
            (Need::Order(_), _) => {}
            // Another order under another spelling must not hide its own outcome.
            _ if !outcomes.is_empty() && !has_own && !evidence.has_asked_for_own => {
                (needs, evidence.has_asked_for_own) = (Need::Entry(own), true);
            }
            // A claim is rejected whatever becomes of its transaction, so only the latter has an answer.
            (_, Some(transaction)) if outcomes.is_empty() && !evidence.has_followed_claim => {
                (needs, evidence.has_followed_claim) = (Need::Entry(transaction), true);
            }
            _ if is_rejected && let Some(namesake) = namesake => {
                (needs, evidence.lacks_namesake) = (Need::Entry(namesake), false);
            }
            _ => {}
        }
        if !matches!(needs, Need::Nothing) {
            return self.set(place, State::Seen(Evidence { needs, ..evidence }.into()));
        }
        let is_under_former = outcomes.iter().any(|(_, sent)| sent.reference != own);
        self.marks[place].is_under_former |= is_under_former || claimed.is_some();
        let rank = |(paid, sent): &(Paid, Sent)| {
            let is_own = sent.reference == own && self.is_logged(sent.record.height);
            let is_alike = matches!(paid, Paid::Now(_) | Paid::Before(_));
            // An order whose block is gone may be another payment's altogether.
            let is_read = !matches!(paid, Paid::Refused(cause) if cause.is_pruned());
            (is_read, Rank::of(sent.record.outcome, is_alike, is_own))
        };
        // A tie goes to the first.
        let best = outcomes.into_iter().rev().max_by_key(rank);
        match (best, evidence.otherwise) {
            (Some((paid, _)), _) => self.end(place, paid),
            _ if claimed.is_some() => self.refuse(place, Error::Claimed),
            (None, Otherwise::Passes(check)) => self.check_after(place, check),
            (None, Otherwise::Concludes(doubt, gap)) => self.conclude(place, doubt, gap),
        }
    }

    fn read(&self, place: usize, seen: &Seen, has_followed_claim: bool) -> Reading {
        let (payment, Sent { reference, record }) = (&self.payments[place], seen.sent);
        let (names, is_own) = (self.names(place), reference == payment.reference());
        if seen.sent.is_claim(self.sender.id()) {
            match names.claimant() {
                _ if !is_own => return Reading::Nothing,
                Some(transaction) => return Reading::Claim(transaction),
                None => {}
            }
        }
        if !is_own && payment.name.as_transaction().is_some() {
            // Its own reference is free, so no status would be final.
            return Reading::Outcome(Paid::Refused(Error::Respelt { reference, first: record }));
        }
        let guessed = payment.attempt_at(self.sender.id(), seen);
        let is_namesake = !is_own && !has_followed_claim && names.namesake() == Some(reference);
        let is_hold = |action: &Action| matches!(action, Action::Hold { .. });
        let order: &Order = match (&guessed, self.orders.get(&record.id)) {
            (Some(order), _) | (None, Some(Ok(order))) => order,
            // Only the order shows whether it is a transaction's, or this hold with another count of blocks.
            (None, None) if is_namesake || is_hold(&payment.action) => return Reading::NeedsOrder,
            (None, Some(Err(gap))) if is_namesake || record.outcome == Outcome::Held => {
                return Reading::Outcome(Paid::Refused(gap.clone()));
            }
            (None, _) => return Reading::Outcome(Paid::Conflict(record)),
        };
        if is_namesake && !is_of_transaction(order, self.setup.first_version) {
            return Reading::Nothing;
        }
        Reading::Outcome(match (&guessed, payment.is_made_by(order)) {
            (Some(_), _) => self.own(place, record),
            (None, true) => Paid::Before(record),
            (None, false) => Paid::Conflict(record),
        })
    }
}
