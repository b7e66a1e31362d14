//! A transaction with no UETR has its agent in one spelling in its reference. A JSON request that
//! spells that agent otherwise must still meet the transaction's payment.

use keyturn_chain::{Outcome, Reference};
use keyturn_client::{Record, ReferenceText};
use keyturn_iso20022::{Claim, is_of_transaction, reference_of_text};

use crate::App;
use crate::refusal::{Answer, Refusal};

/// The answer to an order whose reference a transaction has claimed.
pub(super) fn claimed() -> Refusal {
    let cause = "a pacs.008 transaction has taken this reference, and may be under way. Send the same \
                 again. If this answer stays, send that message again";
    Refusal::new(503, "undecided", cause)
}

impl App {
    /// The outcome and the reference of the transaction that `text` names, unless `text` has an outcome
    /// of its own.
    pub(super) async fn transaction_named(
        &self,
        text: &ReferenceText,
    ) -> Answer<Option<(Record, Reference)>> {
        let own = text.reference();
        let Some(other) = reference_of_text(text.as_str()).filter(|it| *it != own) else {
            return Ok(None);
        };
        let logged = self.logged(vec![own, other]).await?;
        let first = match (logged.get(&own), logged.get(&other)) {
            (Some(own), first) if Claim::has(own.outcome) => Some(first.ok_or_else(claimed)?),
            // Release 0.4.0 made no claim, and a message may have had a third spelling.
            (None, Some(paid)) if paid.outcome == Outcome::Settled => {
                let receipt =
                    self.queued_read(async { Ok(self.light().receipt_of(paid).await?) }).await?;
                is_of_transaction(&receipt.transfer.order.details.memo).then_some(paid)
            }
            _ => None,
        };
        Ok(first.map(|&first| (first, other)))
    }
}
