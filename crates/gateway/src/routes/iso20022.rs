//! Credit transfers in ISO 20022.

use std::sync::Arc;

use axum::extract::State;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::ZonedDateTime;
use keyturn_chain::{AccountKind, Outcome};
use keyturn_client::{Paid, Payment, Record};
use keyturn_iso20022::{Ending, Fault, Instruction, MAX_BYTES, Message, Proved, Scheme, Status};
use keyturn_payments::period::now_ms;
use keyturn_serve::extract::{Payload, typed};

use super::pay::latest_created;
use crate::refusal::{Answer, Refusal};
use crate::wire::ErrorBody;
use crate::{App, paths};

pub const XML: &str = "application/xml";
const RECEIPTS_AT_ONCE: usize = 32;

/// Pays each transaction of a pacs.008 once, and answers with a pacs.002 once all have their outcome.
#[utoipa::path(post, path = paths::ISO_20022, tag = "payments", request_body(content = String, content_type = XML), responses(
    (status = OK, body = String, content_type = XML, description = "A pacs.002.001.10, with ACSC or RJCT for each transaction."),
    (status = BAD_REQUEST, body = ErrorBody, description = "It is no pacs.008, and nothing was sent."),
))]
pub async fn transfer(State(app): State<Arc<App>>, body: Payload<MAX_BYTES>) -> Answer {
    app.gateway.messaging.require_directory()?;
    if !app.light().has_log() {
        return Err(Refusal::new(501, "not_configured", "ISO 20022 needs protocol version 5"));
    }
    let reader = app.clone();
    // The body counts toward the limit on memory for as long as its transactions wait.
    let read = move || Ok((reader.plan(&body.bytes)?, body));
    let ((message, plan), _body) = off_thread(read).await?;
    let sent = join_all(plan.into_iter().map(|planned| app.send(planned))).await;
    let statuses = stream::iter(sent).map(|sent| app.status(sent)).buffered(RECEIPTS_AT_ONCE);
    let statuses: Vec<_> = statuses.try_collect().await?;
    off_thread(move || Ok(typed(XML, message.report(&statuses, rand::random(), now_ms())))).await
}

/// Reading or writing a long document would hold up the payments on this thread.
pub async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> Answer<T> + Send + 'static,
) -> Answer<T> {
    tokio::task::spawn_blocking(work).await.map_err(|error| Refusal::new(500, "internal", error))?
}

type Planned = Result<Instruction, Fault>;
type Sent = Result<(Instruction, Answer<Paid>), Fault>;

impl App {
    fn plan(&self, bytes: &[u8]) -> Answer<(Message, Vec<Planned>)> {
        let (light, messaging) = (self.light(), &self.gateway.messaging);
        let message = Message::parse(bytes).map_err(Refusal::malformed)?;
        // An order that nodes refuse as too early lives for a window, and may take effect in it.
        let window_ms = light.genesis().window_blocks * light.block_time().as_millis() as u64;
        let scheme = Scheme {
            currency: messaging.currency()?,
            directory: &messaging.directory,
            now: ZonedDateTime::now(),
            latest_created: (self.gateway.kind == AccountKind::Dated)
                .then(|| latest_created(light) + window_ms),
        };
        let plan = scheme.plan(&message);
        Ok((message, plan))
    }

    async fn send(&self, planned: Planned) -> Sent {
        let instruction = planned?;
        let Instruction { reference, action, details, .. } = instruction.clone();
        Ok((instruction, self.pay(Payment { reference, action, details }, None).await))
    }

    async fn status(&self, sent: Sent) -> Answer<Status> {
        let (instruction, paid) = match sent {
            Ok(sent) => sent,
            Err(fault) => return Ok(Status::Rejected(fault, None)),
        };
        let proved = |Record { id, height, outcome }| Proved { id, height, outcome };
        Ok(instruction.status(match paid? {
            Paid::Now(record) | Paid::Before(record) => Ending::Own(proved(record)),
            Paid::Conflict(first) if first.outcome == Outcome::Settled => {
                let receipt =
                    self.read(async { Ok(self.light().receipt_of(&first).await?) }).await?;
                Ending::Other(proved(first), Some(receipt.transfer.order.into()))
            }
            Paid::Conflict(first) => Ending::Other(proved(first), None),
            Paid::Refused(keyturn_client::Error::TooOld) => Ending::TooOld,
            Paid::Refused(error) => return Err(error.into()),
        }))
    }
}
