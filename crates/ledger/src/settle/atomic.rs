//! Atomic bulks. Only its sender's balance ties one member to the next, so a bulk is judged whole before
//! anything moves, and nothing is ever taken back.

use keyturn_chain::{Amount, Reason};
use keyturn_crypto::Hash;

use super::members::Member;
use super::settlement::Settlement;

impl<'a> Settlement<'a> {
    /// `members` are all those of one bulk.
    pub fn take_atomic(&mut self, members: &'a [Member<'a>]) {
        if !self.has_room_for(members) || !members.iter().all(|member| self.is_new(member)) {
            return;
        }
        let terms = members[0].whole.terms().map(|terms| terms.digest());
        let reasons = Vec::from_iter(members.iter().map(|member| self.objection(member, terms)));
        let failure = if reasons.iter().any(Option::is_some) {
            Some(Reason::BulkFailed)
        } else {
            self.balance_after(members).is_none().then_some(Reason::BulkUnfunded)
        };
        for (member, reason) in members.iter().zip(reasons) {
            let decision = match (reason.or(failure), member.pledge()) {
                (Some(reason), _) => Err(reason),
                (None, Some(pledge)) => self.accept(member, pledge, terms),
                (None, None) => self.pay(member),
            };
            assert_eq!(decision.is_err(), failure.is_some(), "a bulk settles whole or not at all");
            self.record(member, decision);
        }
    }

    /// Why `member` would be rejected by itself, whatever its sender's balance.
    fn objection(&mut self, member: &Member<'_>, terms: Option<Hash>) -> Option<Reason> {
        match member.pays() {
            Some((receiver, amount)) => self.payee(member, receiver, amount).err(),
            None => self.acceptable(member, member.pledge()?, terms).err(),
        }
    }

    /// What the sender has left after `members`, unless it runs short on the way.
    fn balance_after(&self, members: &[Member<'_>]) -> Option<u64> {
        let (sender, first) =
            (members[0].whole.sender, self.touched.tally(members[0].sender).balance);
        members.iter().try_fold(first.0, |balance, member| {
            let (left, receiver, Amount(amount)) = match member.pays() {
                Some((receiver, amount)) => (balance.checked_sub(amount.0)?, *receiver, amount),
                None => member.pledge().map(|pledge| (balance, pledge.receiver, pledge.amount))?,
            };
            Some(if receiver == sender { left + amount } else { left })
        })
    }
}
