//! The rules of protocol version 4 that no later version has: sent records, and the long orders that
//! name them. They are frozen, since stored blocks keep their verdicts.

use std::io;

use borsh::BorshSerialize;
use keyturn_chain::SentOrder;
use keyturn_crypto::Domain;

use super::members::Member;
use super::running::{self, Link};
use super::settlement::{Decided, Settlement};
use super::touched::Touched;
use crate::rules::Rules;

/// The newest order with an `after`.
#[derive(Clone, Copy)]
pub struct LongOrder {
    /// The place of its first member.
    first: u32,
    is_taken: bool,
}

impl Settlement<'_> {
    #[inline(always)]
    pub fn is_in_turn(&mut self, member: &Member<'_>) -> bool {
        member.is_ordinary() || member.whole.after().is_none() || self.takes_long(member)
    }

    /// Whether the long order of `member` is taken. The gate saw that its sender had sent nothing
    /// else before this block. Its first outcome voids it, so it waits for room for all its members.
    fn takes_long(&mut self, member: &Member<'_>) -> bool {
        let first = member.place - u32::from(member.index);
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

/// Adds the orders to their senders' sent records. The postings must still be those from before the block.
pub fn record_sent(touched: &mut Touched<'_>, rules: &Rules<'_>, decided: &[Decided<'_>]) {
    let Touched { records, posted, .. } = touched;
    posted.iter().for_each(|slot| _ = records[*slot as usize].1.start_sent());
    let mut counts = vec![0; records.len()];
    for Decided { member, .. } in decided {
        records[member.sender as usize].1.start_sent().count(rules.height);
        counts[member.sender as usize] += 1;
    }
    let items = (counts.into_iter(), decided.iter().map(|it| it.member.sender));
    let before = |slot| records[slot as usize].1.sent().hash;
    for (slot, hash) in running::extend((), items, |at| &decided[at], before).concat() {
        records[slot as usize].1.start_sent().hash = hash;
    }
}

impl Link for &Decided<'_> {
    const DOMAIN: Domain = SentOrder::DOMAIN;
    type Common = ();

    fn warm(&self) {
        std::hint::black_box(self.member.gist.created);
    }

    fn write(&self, (): (), to: &mut impl io::Write) -> io::Result<()> {
        let Decided { member, outcome } = **self;
        SentOrder { transfer: member.gist.id, reference: member.gist.reference, outcome }
            .serialize(to)
    }
}
