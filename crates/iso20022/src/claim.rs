//! The order that comes before a transaction with no UETR (journal/claims-of-transactions.md).
//!
//! Such a transaction has two weaknesses. A bank may use its `TxId` again. And the bank may pay it by
//! another route under its own spelling of `AGENT/TXID`, which to the chain is another reference. So
//! the gateway first takes that reference with a payment of nothing, whose memo marks the transaction.

use keyturn_chain::{AccountId, Action, Amount, Memo, Outcome, Reason, Reference};

use crate::elements::CUSTOMERS;
use crate::scan::Fields;
use crate::summary::mark;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Claim {
    pub reference: Reference,
    /// Such as `pacs.008 #1f0c22ab`.
    pub memo: Memo,
}

impl Claim {
    /// Claims keep their marks for ever, so this rule must never change. A bank may mend a customer's
    /// name before a resend, so customers count only if nothing else names the payment.
    pub(crate) fn new(reference: Reference, fields: &Fields) -> Self {
        let paths: &[_] = match fields.provided("PmtId/EndToEndId") {
            own @ Some(_) if own != fields.get("PmtId/TxId") => &["PmtId/EndToEndId"],
            _ => &CUSTOMERS,
        };
        let texts = ["PmtId/TxId"].iter().chain(paths).map(|it| fields.get(it).unwrap_or_default());
        let memo = format!("pacs.008 #{}", mark(&Vec::from_iter(texts).join("\n")));
        Self { reference, memo: Memo::new(memo.as_bytes()).expect("it is short") }
    }

    /// Unlike a cancellation, it can share a signature with others.
    pub fn action(sender: AccountId) -> Action {
        Action::Pay { receiver: sender, amount: Amount(0) }
    }

    /// Whether an order with `outcome` is a claim. No route of the gateway takes a payment of nothing.
    pub fn has(outcome: Outcome) -> bool {
        outcome == Outcome::Rejected(Reason::ZeroAmount)
    }
}
