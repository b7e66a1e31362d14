//! The rules of protocol version 4 that no later version has: sent records, and the long orders that
//! name them. They are frozen, since stored blocks keep their verdicts.

use keyturn_chain::SentOrder;
use keyturn_crypto::Hash;

use super::entries::Share;
use super::members::Member;
use super::running::{Chained, Unhashed};
use super::settlement::{Decided, Settlement};
use crate::accounts::Record;
use crate::rules::Rules;

/// The newest order with an `after`.
#[derive(Clone, Copy)]
pub struct LongOrder {
    /// The place of its first member.
    first: u32,
    is_taken: bool,
}

impl Settlement<'_> {
    #[inline]
    pub fn is_in_turn(&mut self, member: &Member<'_>) -> bool {
        member.whole.after().is_none() || self.takes_long(member)
    }

    /// Whether the long order of `member` is taken. The gate saw that its sender had sent nothing
    /// else before this block. Its first outcome voids it, so it waits for room for all its members.
    fn takes_long(&mut self, member: &Member<'_>) -> bool {
        let first = member.place - member.index;
        if let Some(known) = self.long_order.filter(|known| known.first == first) {
            return known.is_taken;
        }
        let is_void = self.touched.tally(member.sender).undated > 0;
        let has_room = member.whole.member_count() <= self.rules.max_outcomes - self.decided.len();
        let is_taken = self.form.is_listed() || (has_room && !is_void);
        self.long_order = Some(LongOrder { first, is_taken });
        is_taken
    }
}

/// Adds the orders of a `share` of the accounts to their sent records. Their postings must still be those
/// from before the block.
pub fn record_sent(share: &mut Share<'_>, rules: &Rules<'_>, decided: &[Decided<'_>]) {
    share.posted().for_each(|(record, _)| _ = record.start_sent());
    let mut orders = Unhashed::new();
    for &Decided { member: Member { sender, cleared, .. }, outcome } in decided {
        let Some(at) = share.place_of(*sender) else { continue };
        share.records[at].1.start_sent().count(rules.height);
        let order = SentOrder { transfer: cleared.id, reference: cleared.held.reference, outcome };
        orders.push(at, order, share.records);
    }
    orders.finish(share.records);
}

impl Chained for SentOrder {
    const DOMAIN: keyturn_crypto::Domain = SentOrder::DOMAIN;

    #[inline]
    fn running_hash(record: &mut Record) -> &mut Hash {
        &mut record.start_sent().hash
    }
}
