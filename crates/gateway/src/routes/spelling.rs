//! A transaction with no UETR has its agent in one spelling in its reference. A JSON request that
//! spells that agent otherwise must still meet the transaction's payment.

use std::collections::HashMap;

use keyturn_chain::{Outcome, Reference};
use keyturn_client::{Record, ReferenceText};
use keyturn_iso20022::{Claim, currency_in_memo, names_head_office, reference_of_text};

use super::pay::conflict;
use crate::App;
use crate::refusal::{Answer, Refusal};

/// The answer to an order whose reference a transaction has claimed.
fn claimed() -> Refusal {
    let cause = "a pacs.008 transaction has taken this reference, and may be under way. Send the same \
                 again. If this answer stays, send that message again";
    Refusal::new(503, "undecided", cause)
}

impl App {
    /// Whether the outcome `first` of `reference` is only a transaction's claim.
    pub(super) fn is_lock(&self, reference: Reference, first: &Record) -> bool {
        Claim::lock(reference).is(self.teller().account(), first.id)
    }

    /// The answer to a request whose `reference` has had the outcome `first`.
    pub(super) async fn taken(&self, first: Record, reference: Reference) -> Refusal {
        // A claim is rejected, though its transaction may be paid.
        if self.is_lock(reference, &first) {
            return claimed();
        }
        self.up_to_date(first).await.map_or_else(|error| error, |it| conflict(&it, reference))
    }

    /// For each text, the outcome and the reference of the transaction that it names, unless the text has
    /// an outcome of its own.
    pub(super) async fn transactions_named(
        &self,
        texts: impl Iterator<Item = &ReferenceText>,
    ) -> Answer<Vec<Option<(Record, Reference)>>> {
        let pairs = Vec::from_iter(texts.map(|text| {
            let other = reference_of_text(text.as_str())?;
            (text.reference() != other).then_some((text, [text.reference(), other]))
        }));
        // A halted node denies nothing, so a repeat must ask for no more than its own reference.
        let references = || pairs.iter().flatten().map(|it| it.1);
        let mut logged = self.logged(references().map(|[own, _]| own).collect()).await?;
        let is_open = |own| logged.get(&own).is_none_or(|first| self.is_lock(own, first));
        let others =
            references().filter_map(|[own, other]| is_open(own).then_some(other)).collect();
        logged.extend(self.logged(others).await?);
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
        (text, [own, other]): (&ReferenceText, [Reference; 2]),
    ) -> Answer<Option<(Record, Reference)>> {
        let first = match (logged.get(&own), logged.get(&other)) {
            (Some(taken), first) if self.is_lock(own, taken) => Some(first.ok_or_else(claimed)?),
            // Release 0.4.0 made no claim, and a message may have had a third spelling.
            (None, Some(paid)) if names_head_office(text.as_str()) => {
                Some(paid).filter(|it| !it.outcome.is_rejected())
            }
            // Only the memo tells a transaction from a payment such as `INV/7`.
            (None, Some(paid)) if paid.outcome == Outcome::Settled => {
                let read = async {
                    match Box::pin(self.light().receipt_of(paid)).await {
                        Err(error) if error.is_pruned() => Ok(None),
                        receipt => Ok(currency_in_memo(&receipt?.transfer.order)),
                    }
                };
                let Some(code) = self.queued_read(read).await? else { return Ok(None) };
                self.gateway.messaging.is_currency(self.light(), &code).await?.then_some(paid)
            }
            _ => None,
        };
        Ok(first.map(|&first| (first, other)))
    }
}
