//! What the open height would do with the transfers that clients and peers offer.

use std::sync::Arc;

use keyturn_chain::{Action, Floor, Height, Order, Transfer};
use keyturn_crypto::Rule;

use crate::gate::Gated;
use crate::lookup::Used;
use crate::rules::{Filled, Rules};
use crate::verify::{Verdict, Verifier};
use crate::{Answer, Place, Query, Refusal, State};

/// What the open height would do with a transfer, or with one member of a bulk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Admissibility {
    /// It would get an outcome.
    Fit,
    /// The transfer at this place has used its reference. Nothing else was checked, since a resend
    /// must find its receipt also after it expired or its sender changed keys.
    Repeat(Place),
    Refused(Refusal),
}

/// Transfers that wait for their signature checks, which need no state.
#[derive(Debug)]
pub struct Admitting {
    verifier: Arc<Verifier>,
    gated: Vec<Gated>,
    cores: usize,
    query: Option<Query>,
    used: Used,
}

impl Admitting {
    /// Lets up to `cores` of rayon's threads share the checks.
    pub fn on_cores(self, cores: usize) -> Self {
        Self { cores, ..self }
    }

    /// What it must ask the index of the log. With no answer it misses the repeats of references that the
    /// state has released, and calls them fit or expired.
    pub fn query(&self) -> Option<Query> {
        self.query.clone()
    }

    /// `answer` must be to its own [query](Self::query).
    pub fn take_answer(&mut self, answer: Answer) {
        (self.query, self.used) = (None, answer.used);
    }

    /// One answer for each of `transfers`, which must be those given to [`State::admit_many`]. A
    /// bulk is fit if any member is, and a repeat if all are.
    pub fn verify<'a>(
        mut self,
        transfers: impl IntoIterator<Item = &'a Transfer>,
    ) -> Vec<Admissibility> {
        self.judge(&Vec::from_iter(transfers))
    }

    /// As [`Self::verify`], but with one answer for each member of each transfer.
    pub fn verify_members<'a>(
        mut self,
        transfers: impl IntoIterator<Item = &'a Transfer>,
    ) -> Vec<Admissibility> {
        let transfers = Vec::from_iter(transfers);
        let wholes = self.judge(&transfers);
        let each = transfers.iter().zip(&self.gated).zip(wholes);
        let members = each.flat_map(|((transfer, gated), whole)| {
            let member = move |index| gated.dropped(index).unwrap_or(whole);
            (0..transfer.order.member_count()).map(member)
        });
        members.collect()
    }

    fn judge(&mut self, transfers: &[&Transfer]) -> Vec<Admissibility> {
        assert_eq!(transfers.len(), self.gated.len(), "these are the transfers that were given");
        self.used.mark(transfers.iter().copied(), &mut self.gated);
        let senders = self.gated.iter().map(|gated| gated.sender.as_ref().ok());
        let verdicts =
            self.verifier.verify_and_remember(transfers.iter().copied().zip(senders), self.cores);
        let answer = |(gated, verdict): (&Gated, Option<Verdict>)| {
            let forged = verdict.and_then(|verdict| verdict.signed.err()).map(Refusal::Signature);
            let dropped = gated.sender.as_ref().err().copied();
            dropped.or(forged.map(Admissibility::Refused)).unwrap_or(Admissibility::Fit)
        };
        self.gated.iter().zip(verdicts).map(answer).collect()
    }
}

impl State {
    pub fn admit(&self, transfer: &Transfer) -> Admissibility {
        self.admit_many([transfer]).verify([transfer])[0]
    }

    /// The quick part of [`Self::admit`], for a caller that holds a lock on the state.
    pub fn admit_many<'a>(&self, transfers: impl IntoIterator<Item = &'a Transfer>) -> Admitting {
        let transfers = Vec::from_iter(transfers);
        let mut gated = self.gate(transfers.iter().copied());
        for (transfer, gated) in transfers.iter().zip(&mut gated) {
            let outlives = |outcome| Refusal::OutlivesHold { outcome };
            let refusal = self.outlived_hold(&transfer.order, gated).map(outlives);
            if let Some(refusal) = refusal.or_else(|| self.lack_of_room(&transfer.order, gated)) {
                gated.sender = Err(Admissibility::Refused(refusal));
            }
            self.refuse_crowded_holds(&transfer.order, gated);
        }
        let (query, used) = (self.open_query(transfers, None), Used::default());
        Admitting { verifier: self.verifier.clone(), gated, cores: 1, query, used }
    }

    /// As [`Self::admit_many`], but it reads nothing of the senders' payments. A transfer is fit if it is
    /// valid at the open height, and signed by keys that may sign for its sender there.
    pub fn admit_by_keys<'a>(&self, transfers: impl Iterator<Item = &'a Transfer>) -> Admitting {
        let (verifier, gated) = (self.verifier.clone(), self.gate_by_keys(transfers));
        Admitting { verifier, gated, cores: 1, query: None, used: Used::default() }
    }

    /// Drops the members of `order` that are holds for which even an empty block has no room.
    fn refuse_crowded_holds(&self, order: &Order, gated: &mut Gated) {
        let may_hold = order.as_dispatch().is_some() || order.holds(0).is_some();
        let Ok(sender) = &gated.sender else { return };
        if !may_hold || !self.governance.has(Rule::CreditTransfers) {
            return;
        }
        let holder =
            (sender.number, &order.sender, self.accounts.record(sender.number).standing.asset());
        let rules = Rules::of(self);
        let crowded = |index| {
            let room = self.room_for(holder, order.holds(index)?.0);
            let refusal = Admissibility::Refused(Refusal::NoRoomForHold);
            let is_late =
                order.as_dispatch().is_some_and(|it| rules.is_surely_late(it.part(index).deadline));
            (!is_late && !self.holds.has_room_for(order.sender, room)).then_some(refusal)
        };
        let dropped = |at| Some((at as u32, gated.dropped(at).or_else(|| crowded(at))?));
        gated.drop_members((0..order.member_count()).filter_map(dropped).collect(), order);
    }

    /// Why an empty block would drop an atomic `bulk`, or could take it past the limits on the log.
    fn lack_of_room(&self, bulk: &Order, gated: &Gated) -> Option<Refusal> {
        let sender = gated.sender.as_ref().ok().filter(|_| bulk.is_atomic())?;
        let (rules, members) = (Rules::of(self), bulk.member_count());
        let is_counted = bulk.lasting_count() > 0;
        let fits = |room| rules.has_room(Filled::default(), members, is_counted.then_some(room));
        if is_counted && bulk.details.created.is_some() && !rules.has(Rule::BoundedLog) {
            Some(Refusal::DatedBeforeLasting)
        } else if !fits(u32::MAX) {
            Some(Refusal::NoBlockHasRoom { members })
        } else {
            (!fits(sender.log_room)).then_some(Refusal::LastingLimit)
        }
    }

    /// The height of the oldest outcome whose hold alone drops a member of `bulk`, and ends before the
    /// bulk expires.
    fn outlived_hold(&self, bulk: &Order, gated: &Gated) -> Option<Height> {
        let sender = gated.sender.as_ref().ok()?.number;
        let outlived = gated.repeats().filter(|&(index, Place { height, .. })| {
            let released = height.next() + self.window_blocks;
            // No floor stops a lasting member, and the log lacks a holder that was dated.
            let is_above = |floor: &Floor| {
                bulk.member(index).details.created.is_none_or(|it| it > floor.at(released))
            };
            // To end a hold twice is harmless.
            released <= bulk.last_valid
                && !matches!(bulk.action_at(index), Action::End(_))
                && (self.log().is_none_or(|log| height < log.since)
                    || self.accounts.record(sender).standing.floor().is_some_and(is_above))
        });
        outlived.map(|(_, place)| place.height).min()
    }
}
