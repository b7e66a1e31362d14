//! Making holds, and the three ways in which one ends.

use keyturn_chain::{Amount, Hold, Outcome, Pledge, Reason, Role, Transfer};
use keyturn_crypto::{Hash, Rule};

use super::members::Member;
use super::settlement::{Decision, Settlement, require};
use crate::holds::Room;

const MAX_EXPIRIES: usize = 4096;

/// An open hold, with its slot and those of its two accounts.
pub struct Found {
    slot: u32,
    hold: Hold,
    debtor: u32,
    creditor: u32,
}

impl Settlement<'_> {
    pub fn hold(&mut self, member: &Member<'_>) -> Decision {
        let hold = Hold::with_id(member.cleared.id, member.whole, self.rules.height);
        let hold = hold.expect("it asks for a hold");
        let Hold { pledge, until, .. } = &hold;
        let receiver = self.payee(member, &pledge.receiver, pledge.amount)?;
        let lives = 1..=Hold::max_blocks(self.rules.window_blocks);
        require(lives.contains(&until.since(self.rules.height)), Reason::BadDuration)?;
        require(self.holds.find(pledge.name()).is_none(), Reason::HoldExists)?;
        let room = match self.rules.has(Rule::ReservedHolds) {
            true => Room::reserved(member.cleared.held.sender, self.governance.genesis_accounts()),
            false => Room::Common,
        };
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
        self.release(&found);
        self.note(member.sender, Role::Ender);
        self.note(found.debtor, Role::Debtor);
        self.credit(found.creditor, Role::Receiver, pledge.amount);
        Ok(Outcome::Settled)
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
        let [debtor, creditor] = [debtor, creditor].map(|slot| self.touched.tally(slot).suspension);
        require(!debtor.stops_debits(), Reason::PayerSuspended)?;
        require(!creditor.stops_credits(), Reason::ReceiverSuspended)?;
        Ok(found)
    }

    pub fn decline(&mut self, member: &Member<'_>, pledge: &Pledge) -> Decision {
        let found = self.pledged(pledge)?;
        require(member.sender == found.creditor, Reason::NotTheReceiver)?;
        self.note(member.sender, Role::Ender);
        self.give_back(&found);
        Ok(Outcome::Declined)
    }

    /// Ends the holds that are due, and gives what the body lists for them.
    pub fn expire(&mut self) -> Vec<(Transfer, Outcome)> {
        // With more, a small block's body could be over three times its limit, which no peer takes.
        let due = self.holds.due(self.rules.height, MAX_EXPIRIES.min(self.rules.max_outcomes / 4));
        let expire = |(slot, hold): (u32, Hold)| {
            let found = self.with_accounts(slot, hold);
            self.give_back(&found);
            self.touched.position += 1;
            (Transfer::bare(found.hold.expiry(self.rules.window_blocks)), Outcome::Expired)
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

    fn give_back(&mut self, found: &Found) {
        self.release(found);
        self.credit(found.debtor, Role::Debtor, found.hold.pledge.amount);
        self.note(found.creditor, Role::Creditor);
    }

    fn release(&mut self, Found { slot, hold, debtor, .. }: &Found) {
        self.holds.remove(*slot, hold);
        self.held(*debtor).0 -= hold.pledge.amount.0;
    }

    fn held(&mut self, slot: u32) -> &mut Amount {
        &mut self.touched.record_mut(slot).start_profile().held
    }
}
