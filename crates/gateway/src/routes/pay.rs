//! Paying.

use std::sync::Arc;
use std::time::Instant;

use axum::Json;
use axum::extract::State;
use keyturn_api::limits::COMMIT_TIMEOUT;
use keyturn_chain::{Action, Floor, Reference};
use keyturn_client::{Error, Light, Paid, Payment, Record};
use keyturn_payments::period::now_ms;
use keyturn_payments::{Found, find};
use keyturn_serve::extract::Payload;
use tokio::time::timeout;

use crate::refusal::{Answer, Refusal};
use crate::wire::{ErrorBody, MAX_PAYMENT_BYTES, PaymentAnswer, PaymentRequest, Time};
use crate::{App, in_time, paths};

/// Pays once, however often and through whichever copy it is sent, and waits for the outcome.
#[utoipa::path(post, path = paths::PAYMENTS, tag = "payments", request_body = PaymentRequest, responses(
    (status = OK, body = PaymentAnswer),
    (status = CONFLICT, body = ErrorBody, description = "Another order has the reference."),
    (status = GONE, body = ErrorBody, description = "It is unpaid, and too old ever to be paid."),
))]
pub async fn pay(
    State(app): State<Arc<App>>,
    body: Payload<MAX_PAYMENT_BYTES>,
) -> Answer<Json<PaymentAnswer>> {
    let request = PaymentRequest::parse(&body.bytes).map_err(Refusal::malformed)?;
    app.require_not_ahead(request.created)?;
    app.require_unused(std::slice::from_ref(&request)).await?;
    let mut payment = request.payment();
    if let Some(time) = request.hold {
        let (receiver, amount, blocks) = (request.to, request.amount, app.hold_blocks(time).await?);
        payment.action = Action::Hold { receiver, amount, blocks, terms: None };
    }
    app.answer(&payment, app.teller().pay_as(payment.clone(), &request.reference.0)).await
}

/// Nodes would refuse a later time for now, and the order could still take effect once it has come.
fn latest_created(light: &Light) -> u64 {
    let (window, block_ms) = (light.genesis().window_blocks, light.block_time().as_millis());
    let now = now_ms().max(light.newest().map_or(0, |block| block.time_ms));
    now + Floor::most_ahead_ms(window, block_ms as u32)
}

/// The answer to a request whose reference the order `other` has.
pub(super) fn conflict(other: &Record, reference: Reference) -> Refusal {
    let cause = format!("the order {} has this reference, and differs from this one", other.id);
    let first = Some(PaymentAnswer::of(other, reference));
    Refusal::new(409, "conflict", cause).with(|body| body.first = first)
}

impl App {
    pub(super) fn require_not_ahead(&self, created: Option<Time>) -> Answer<()> {
        if created.is_some_and(|created| created.0 > latest_created(self.light())) {
            let cause =
                "created lies too far ahead, so this request has sent nothing; check your clock";
            return Err(Refusal::new(400, "created_ahead", cause));
        }
        Ok(())
    }

    /// Refuses what the chain would pay, though the caller has used its reference before.
    pub(super) async fn require_unused(&self, requests: &[PaymentRequest]) -> Answer<()> {
        let named =
            Box::pin(self.transactions_named(requests.iter().map(|it| &it.reference.0))).await?;
        for (request, named) in requests.iter().zip(named) {
            let Some((first, reference)) = named else { continue };
            let name = (&request.reference.0, request.created.map(|it| it.0));
            // The log does not show a dated payment's own outcome.
            let own = async {
                let (account, search) = (self.teller().account(), &self.gateway.search);
                Ok(Box::pin(find(self.light(), account, name, search)).await?)
            };
            if name.1.is_none() || !matches!(self.queued_read(own).await?, Found::Outcome(..)) {
                return Err(Box::pin(self.taken(first, reference)).await);
            }
        }
        Ok(())
    }

    /// Refuses a dated account's reference that has been paid with another `created`.
    pub(super) async fn require_no_other_time(
        &self,
        reference: Reference,
        created: Option<u64>,
    ) -> Answer<()> {
        let Some(names) = &self.gateway.names else { return Ok(()) };
        if !in_time(async { Ok(names.is_taken(reference, created).await?) }).await? {
            return Ok(());
        }
        Err(self.refusal(Error::Redated { reference, created: None }))
    }

    /// A 409 `reused` always says up to which height the attempt may take effect.
    pub(super) fn refusal(&self, error: Error) -> Refusal {
        let unsent = matches!(error, Error::Redated { .. }).then(|| self.light().height());
        Refusal::from(error).with(|body| body.last_valid = body.last_valid.or(unsent))
    }

    /// Answers with what `paying` makes of `payment`.
    pub(super) async fn answer(
        &self,
        payment: &Payment,
        paying: impl Future<Output = keyturn_client::Result<Paid>>,
    ) -> Answer<Json<PaymentAnswer>> {
        // A repeat can get the receipt of an earlier request's order, whose hold may have ended since.
        let start = async {
            let is_hold = matches!(payment.action, Action::Hold { .. });
            Ok(if is_hold { self.present.height(self.light()).await } else { None })
        };
        let (paid, start) = tokio::try_join!(self.pay(paying), start)?;
        let (record, earlier) = match paid {
            Paid::Now(record) if start.is_none_or(|start| record.height <= start) => {
                (self.up_to_date(record).await?, false)
            }
            Paid::Now(record) => (record, false),
            Paid::Before(record) => (self.up_to_date(record).await?, true),
            Paid::Conflict(other) => return Err(self.taken(other, payment.reference).await),
            Paid::Refused(error) => return Err(self.refusal(error)),
        };
        Ok(Json(self.describe(payment, &record, earlier).await))
    }

    pub(super) async fn describe(
        &self,
        payment: &Payment,
        record: &Record,
        earlier: bool,
    ) -> PaymentAnswer {
        let answer = PaymentAnswer::of(record, payment.reference)
            .ordering(&payment.action, &payment.details);
        let time = self.times.of(self.light(), answer.height).await;
        PaymentAnswer { earlier, time, ..answer }
    }

    /// Waits for a teller's call within the time limit, and counts its result.
    pub(super) async fn pay(
        &self,
        paying: impl Future<Output = keyturn_client::Result<Paid>>,
    ) -> Answer<Paid> {
        self.readiness.require_running()?;
        let start = Instant::now();
        let paid =
            timeout(COMMIT_TIMEOUT, paying).await.ok().map(|it| it.unwrap_or_else(Paid::Refused));
        self.metrics.count_payment(paid.as_ref(), start.elapsed());
        if let Some(Paid::Refused(error)) = &paid {
            self.readiness.note(error);
        }
        paid.ok_or_else(Refusal::undecided)
    }
}
