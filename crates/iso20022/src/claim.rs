//! The order that comes before a transaction with no UETR (journal/claims-of-transactions.md).
//!
//! A bank may pay such a transaction by another route under its own spelling of `AGENT/TXID`, which to
//! the chain is another reference. So the gateway first takes that reference with a payment of nothing.
//!
//! Up to protocol version 5 a payment's memo can have no mark, so a second such order carries that.

use keyturn_chain::{AccountId, Action, Amount, Details, Memo, Order, Reference, TransferId};

use crate::summary::Mark;

const WORD: &str = "pacs.008";

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Claim {
    pub reference: Reference,
    pub memo: Memo,
}

impl Claim {
    /// It only keeps other orders from `reference`.
    pub fn lock(reference: Reference) -> Self {
        Self { reference, memo: Memo::new(WORD.as_bytes()).expect("it is short") }
    }

    /// Nothing else uses its `reference`.
    pub(crate) fn marking(reference: Reference, mark: &Mark) -> Self {
        Self {
            reference,
            memo: Memo::new(format!("{WORD} {mark}").as_bytes()).expect("it is short"),
        }
    }

    /// Unlike a cancellation, it can share a signature with others.
    pub fn action(sender: AccountId) -> Action {
        Action::Pay { receiver: sender, amount: Amount(0) }
    }

    /// Whether `sender`'s order `id` is this claim, and not some other payment of nothing.
    pub fn is(&self, sender: AccountId, id: TransferId) -> bool {
        let bare = Order::new(sender, self.reference, id.last_valid(), Self::action(sender));
        Order { details: Details { created: None, memo: self.memo.clone() }, ..bare }.id() == id
    }
}
