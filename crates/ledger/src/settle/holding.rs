//! Making holds, and the three ways in which one ends.

use keyturn_chain::{
    Amount, End, Hold, LogEntry, Outcome, Place, Pledge, Reason, ReasonCode, Role, Transfer,
    Verdict,
};
use keyturn_crypto::{Hash, Rule};

use super::members::Member;
use super::settlement::{Decision, Settlement, require};
use crate::holds::Room;
use crate::rules::Rules;

/// An open hold, with its slot and those of its two accounts.
pub struct Found {
    slot: u32,
    hold: Hold,
    debtor: u32,
    creditor: u32,
}

impl Settlement<'_> {
    /// The room on which `member` draws, if it asks for a hold.
    #[inline]
    fn room_for(&self, member: &Member<'_>) -> Option<Room> {
        let (receiver, _) = member.whole.holds(member.index as usize)?;
        let asset = self.touched.tally(member.sender).asset;
        Some(self.state.room_for((member.number, &member.whole.sender, asset), receiver))
    }

    /// Whether `member` is a hold that is dropped, and not rejected, for want of room. A block makes no
    /// more holds than it can expire.
    #[inline]
    pub fn is_crowded_out(&self, member: &Member<'_>) -> bool {
        let is_full = |room| {
            self.holds.made >= self.rules.max_expiries()
                || !self.holds.has_room_for(member.whole.sender, room)
        };
        self.rules.has(Rule::CreditTransfers)
            && self.room_for(member).is_some_and(is_full)
            && !self.rules.is_surely_late(self.form.deadline(member))
    }

    pub fn hold(&mut self, member: &Member<'_>, deadline: Option<u64>) -> Decision {
        let asking = (member.gist.id, member.whole, member.index as usize);
        let hold = Hold::of_member(asking, self.rules.height, self.rules.window_blocks);
        let (hold, room) = hold.zip(self.room_for(member)).expect("it asks for a hold");
        let hold = Hold { deadline, is_interbank: matches!(room, Room::Interbank { .. }), ..hold };
        let Hold { pledge, until, .. } = &hold;
        let receiver = self.payee(member, &pledge.receiver, pledge.amount)?;
        let lives = 1..=Hold::max_blocks(self.rules.window_blocks);
        require(lives.contains(&until.since(self.rules.height)), Reason::BadDuration)?;
        require(self.holds.find(pledge.name()).is_none(), Reason::HoldExists)?;
        require(self.holds.has_room_for(pledge.sender, room), Reason::TooManyHolds)?;
        self.debit(member.sender, Role::Reserver, pledge.amount)?;
        self.held(member.sender).0 += pledge.amount.0;
        self.note(receiver, Role::Creditor);
        self.holds.add(hold);
        Ok(Outcome::Held)
    }

    /// `terms` are the digest of the atomic bulk of which it is a member.
    pub fn accept(
        &mut self,
        member: &Member<'_>,
        pledge: &Pledge,
        terms: Option<Hash>,
    ) -> Decision {
        let found = self.acceptable(member, pledge, terms)?;
        self.note(member.sender, Role::Ender);
        Ok(self.pay_out(&found))
    }

    pub fn acceptable(
        &mut self,
        member: &Member<'_>,
        pledge: &Pledge,
        terms: Option<Hash>,
    ) -> Result<Found, Reason> {
        let found = self.pledged(pledge)?;
        let Found { ref hold, debtor, creditor, .. } = found;
        match hold.terms {
            Some(_) => require(hold.terms == terms || self.form.is_listed(), Reason::WrongTerms)?,
            None => require(member.sender == creditor, Reason::NotTheReceiver)?,
        }
        self.timing.meet(hold.deadline)?;
        require(!self.touched.tally(debtor).is_locked, Reason::Locked)?;
        let [debtor, creditor] = [debtor, creditor].map(|slot| self.touched.tally(slot).suspension);
        require(!debtor.stops_debits(), Reason::PayerSuspended)?;
        require(!creditor.stops_credits(), Reason::ReceiverSuspended)?;
        Ok(found)
    }

    pub fn decline(&mut self, member: &Member<'_>, pledge: &Pledge) -> Decision {
        let found = self.declinable(member, pledge)?;
        self.note(member.sender, Role::Ender);
        Ok(self.give_back(&found, Outcome::Declined, ReasonCode::NONE))
    }

    fn declinable(&mut self, member: &Member<'_>, pledge: &Pledge) -> Result<Found, Reason> {
        let found = self.pledged(pledge)?;
        require(member.sender == found.creditor, Reason::NotTheReceiver).map(|()| found)
    }

    pub fn end(&mut self, member: &Member<'_>, End { pledge, verdict }: &End) -> Decision {
        match *verdict {
            Verdict::Accept => self.acceptable(member, pledge, None).map(|it| self.pay_out(&it)),
            Verdict::Decline(code) => {
                let found = self.declinable(member, pledge)?;
                Ok(self.give_back(&found, Outcome::Declined, code))
            }
        }
    }

    /// Ends the holds that are due, and gives what the body lists for them.
    pub fn expire(&mut self) -> Vec<(Transfer, Outcome)> {
        let Rules { height, earliest_ms, window_blocks, .. } = self.rules;
        let due = self.holds.due(height, earliest_ms, self.rules.max_expiries());
        let expire = |(slot, hold): (u32, Hold)| {
            let found = self.with_accounts(slot, hold);
            self.give_back(&found, Outcome::Expired, ReasonCode::NONE);
            self.touched.position += 1;
            (Transfer::bare(found.hold.expiry(height, window_blocks)), Outcome::Expired)
        };
        due.into_iter().map(expire).collect()
    }

    fn pledged(&mut self, pledge: &Pledge) -> Result<Found, Reason> {
        let (slot, hold) = self.holds.find(pledge.name()).ok_or(Reason::NoSuchHold)?;
        require(hold.pledge == *pledge && hold.until >= self.rules.height, Reason::NoSuchHold)?;
        Ok(self.with_accounts(slot, hold))
    }

    fn with_accounts(&mut self, slot: u32, hold: Hold) -> Found {
        let [debtor, creditor] = [hold.pledge.sender, hold.pledge.receiver]
            .map(|id| self.find(&id).expect("no account is ever closed"));
        Found { slot, hold, debtor, creditor }
    }

    fn pay_out(&mut self, found: &Found) -> Outcome {
        self.release(found, Outcome::Settled, ReasonCode::NONE);
        self.note(found.debtor, Role::Debtor);
        self.credit(found.creditor, Role::Receiver, found.hold.pledge.amount);
        Outcome::Settled
    }

    fn give_back(&mut self, found: &Found, outcome: Outcome, code: ReasonCode) -> Outcome {
        self.release(found, outcome, code);
        self.credit(found.debtor, Role::Debtor, found.hold.pledge.amount);
        self.note(found.creditor, Role::Creditor);
        outcome
    }

    fn release(
        &mut self,
        Found { slot, hold, debtor, .. }: &Found,
        outcome: Outcome,
        code: ReasonCode,
    ) {
        if self.rules.has(Rule::CreditTransfers) && hold.pledge.details.created.is_none() {
            let place = Place { height: self.rules.height, position: self.touched.position };
            let payer = self.touched.records[*debtor as usize].0;
            self.ended.push(LogEntry::of_end(place, (payer, &hold.pledge), outcome, code));
        }
        self.holds.remove(*slot, hold);
        self.held(*debtor).0 -= hold.pledge.amount.0;
    }

    fn held(&mut self, slot: u32) -> &mut Amount {
        &mut self.touched.record_mut(slot).start_profile().held
    }
}
