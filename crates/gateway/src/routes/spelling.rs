//! A transaction with no UETR has its agent in one spelling in its reference. A JSON request that
//! spells that agent otherwise must still meet the transaction's payment.

use std::collections::HashMap;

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
    /// For each text, the outcome and the reference of the transaction that it names, unless the text has
    /// an outcome of its own.
    pub(super) async fn transactions_named(
        &self,
        texts: impl Iterator<Item = &ReferenceText>,
    ) -> Answer<Vec<Option<(Record, Reference)>>> {
        let pairs = Vec::from_iter(texts.map(|text| {
            let other = reference_of_text(text.as_str())?;
            Some([text.reference(), other]).filter(|[own, other]| own != other)
        }));
        let logged = self.logged(pairs.iter().flatten().flatten().copied().collect()).await?;
        let mut named = Vec::new();
        for pair in pairs {
            named.push(match pair {
                Some(pair) => self.transaction_in(&logged, pair).await?,
                None => None,
            });
        }
        Ok(named)
    }

    async fn transaction_in(
        &self,
        logged: &HashMap<Reference, Record>,
        [own, other]: [Reference; 2],
    ) -> Answer<Option<(Record, Reference)>> {
        let first = match (logged.get(&own), logged.get(&other)) {
            (Some(own), first) if Claim::has(own.outcome) => Some(first.ok_or_else(claimed)?),
            // Release 0.4.0 made no claim, and a message may have had a third spelling.
            (None, Some(paid)) if paid.outcome == Outcome::Settled => {
                let receipt = self
                    .queued_read(async { Ok(Box::pin(self.light().receipt_of(paid)).await?) })
                    .await?;
                is_of_transaction(&receipt.transfer.order.details.memo).then_some(paid)
            }
            _ => None,
        };
        Ok(first.map(|&first| (first, other)))
    }
}
