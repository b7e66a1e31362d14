//! A transaction with no UETR has its agent in one spelling in its reference. A JSON request that
//! spells that agent otherwise must still meet the transaction's payment.

use keyturn_chain::{Outcome, Receipt};
use keyturn_client::ReferenceText;
use keyturn_iso20022::{is_of_transaction, reference_of_text};

use crate::App;
use crate::refusal::Answer;

impl App {
    /// The payment of the transaction that `text` names, unless `text` has an outcome of its own.
    pub(super) async fn transaction_named(&self, text: &ReferenceText) -> Answer<Option<Receipt>> {
        let own = text.reference();
        let Some(other) = reference_of_text(text.as_str()).filter(|it| *it != own) else {
            return Ok(None);
        };
        let logged = self.logged(vec![own, other]).await?;
        let paid = logged.get(&other).filter(|it| it.outcome == Outcome::Settled);
        let Some(paid) = paid.filter(|_| !logged.contains_key(&own)) else { return Ok(None) };
        let receipt = self.queued_read(async { Ok(self.light().receipt_of(paid).await?) }).await?;
        Ok(is_of_transaction(&receipt.transfer.order.details.memo).then_some(receipt))
    }
}
