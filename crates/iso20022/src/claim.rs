//! The order that comes before a transaction with no UETR (journal/claims-of-transactions.md).
//!
//! A bank may pay such a transaction by another route under its own spelling of `AGENT/TXID`, which to
//! the chain is another reference. So the gateway first takes that reference with a payment of nothing.

use keyturn_chain::{AccountId, Action, Amount, Details, Memo, Order, Reference, TransferId};

/// The claim of `sender` on `reference`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Claim {
    pub sender: AccountId,
    pub reference: Reference,
}

impl Claim {
    /// Unlike a cancellation, it can share a signature with others.
    pub fn action(self) -> Action {
        Action::Pay { receiver: self.sender, amount: Amount(0) }
    }

    pub fn memo() -> Memo {
        Memo::new(b"pacs.008").expect("it is short")
    }

    /// Whether the order `id` is this claim, and not some other payment of nothing.
    pub fn is(self, id: TransferId) -> bool {
        let bare = Order::new(self.sender, self.reference, id.last_valid(), self.action());
        Order { details: Details { created: None, memo: Self::memo() }, ..bare }.id() == id
    }
}
