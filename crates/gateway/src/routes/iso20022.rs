//! Credit transfers in ISO 20022.

use std::sync::Arc;

use axum::extract::State;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::ZonedDateTime;
use keyturn_chain::Outcome;
use keyturn_client::{Paid, Record};
use keyturn_iso20022::{Ending, Instruction, MAX_BYTES, Message, Proved, Scheme, Status};
use keyturn_payments::period::now_ms;
use keyturn_serve::extract::{Payload, typed};

use crate::refusal::{Answer, Refusal};
use crate::wire::ErrorBody;
use crate::{App, paths};

pub const XML: &str = "application/xml";
const RECEIPTS_AT_ONCE: usize = 32;

/// Pays each transaction of a pacs.008 once, and answers with a pacs.002 once all have their outcome.
#[utoipa::path(post, path = paths::ISO_20022, tag = "payments", request_body(content = String, content_type = XML), responses(
    (status = OK, body = String, content_type = XML, description = "A pacs.002.001.10, with ACSC or RJCT for each transaction."),
    (status = BAD_REQUEST, body = ErrorBody, description = "It is no pacs.008, or a transaction lacks what names it. This request has sent nothing."),
))]
pub async fn transfer(State(app): State<Arc<App>>, body: Payload<MAX_BYTES>) -> Answer {
    app.gateway.messaging.require_directory()?;
    if !app.light().has_log_now().await? {
        return Err(Refusal::new(501, "not_configured", "ISO 20022 needs protocol version 5"));
    }
    let reader = app.clone();
    // The body counts toward the limit on memory for as long as its transactions wait.
    let read = move || Ok((reader.plan(&body.bytes)?, body));
    let ((message, plan), _body) = off_thread(read).await?;
    let paid = join_all(plan.iter().map(|instruction| app.send(instruction))).await;
    let paid = paid.into_iter().collect::<Answer<Vec<_>>>()?;
    let statuses = stream::iter(plan.into_iter().zip(paid))
        .map(|(instruction, paid)| app.status(instruction, paid))
        .buffered(RECEIPTS_AT_ONCE);
    let statuses: Vec<_> = statuses.try_collect().await?;
    off_thread(move || Ok(typed(XML, message.report(&statuses, rand::random(), now_ms())))).await
}

/// Reading or writing a long document would hold up the payments on this thread.
pub async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> Answer<T> + Send + 'static,
) -> Answer<T> {
    tokio::task::spawn_blocking(work).await.map_err(|error| Refusal::new(500, "internal", error))?
}

impl App {
    fn plan(&self, bytes: &[u8]) -> Answer<(Message, Vec<Instruction>)> {
        let messaging = &self.gateway.messaging;
        let message = Message::parse(bytes).map_err(Refusal::malformed)?;
        let scheme = Scheme {
            currency: messaging.currency()?,
            directory: &messaging.directory,
            now: ZonedDateTime::now(),
        };
        let plan = scheme.plan(&message).map_err(Refusal::malformed)?;
        Ok((message, plan))
    }

    async fn send(&self, instruction: &Instruction) -> Answer<Paid> {
        let Instruction { reference, action, details, .. } = instruction.clone();
        self.pay(self.teller().pay_lasting(reference, action, details.memo)).await
    }

    async fn status(&self, instruction: Instruction, paid: Paid) -> Answer<Status> {
        let proved = |Record { id, height, outcome }| Proved { id, height, outcome };
        Ok(instruction.status(match paid {
            Paid::Now(record) | Paid::Before(record) => Ending::Own(proved(record)),
            Paid::Conflict(first) if first.outcome == Outcome::Settled => {
                let receipt =
                    self.read(async { Ok(self.light().receipt_of(&first).await?) }).await?;
                Ending::Other(proved(first), Some(receipt.transfer.order.into()))
            }
            Paid::Conflict(first) => Ending::Other(proved(first), None),
            Paid::Refused(error) => return Err(error.into()),
        }))
    }
}
