//! The order that comes before a transaction with no UETR (journal/claims-of-transactions.md).
//!
//! An earlier release pays the message's own spelling of `AGENT/TXID` as another payment. So a gateway
//! first takes that reference with a payment of nothing.

use keyturn_chain::{AccountId, Action, Amount, Details, Memo, Order, Reference, TransferId};

use crate::hashed;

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

    /// The one in which release 0.4.1 put the `mark` of the transaction `of`, on protocol version 5.
    pub fn marking(of: Reference, mark: &str) -> Self {
        let memo = Memo::new(format!("{WORD} {mark}").as_bytes()).expect("a mark is short");
        Self { reference: hashed(format!("{WORD} mark/{of}")), memo }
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
