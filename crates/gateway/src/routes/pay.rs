//! Paying.

use std::slice;
use std::sync::Arc;
use std::time::Instant;

use axum::Json;
use axum::extract::State;
use keyturn_api::limits::COMMIT_TIMEOUT;
use keyturn_chain::{Action, Floor, Height, Hold, Reference};
use keyturn_client::{Error, Light, Paid, PayOptions, Payment, Record};
use keyturn_names::Claim;
use keyturn_payments::period::now_ms;
use keyturn_serve::extract::Payload;
use tokio::time::timeout;

use crate::refusal::{Answer, Refusal};
use crate::wire::{
    ErrorBody, First, MAX_PAYMENT_BYTES, PaymentAnswer, PaymentRequest, Time, Unknown,
};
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
    let mut payment = request.payment();
    if let Some(time) = request.hold {
        let (receiver, amount, blocks) = (request.to, request.amount, app.hold_blocks(time).await?);
        payment.action = Action::Hold { receiver, amount, blocks, terms: None };
    }
    app.answer(&payment).await
}

/// Nodes would refuse a later time for now, and the order could still take effect once it has come.
fn latest_created(light: &Light) -> u64 {
    let (window, block_ms) = (light.genesis().window_blocks, light.block_time().as_millis());
    let now = now_ms().max(light.newest().map_or(0, |block| block.time_ms));
    now + Floor::most_ahead_ms(window, block_ms as u32)
}

pub(super) const DIFFERS: &str = "has this reference, and differs from this one";

/// `present` must be up to date.
fn conflict_with(present: &Record, reference: Reference, cause: &str) -> Refusal {
    let first = First::Known(PaymentAnswer::of(present, reference));
    Refusal::new(409, "conflict", format_args!("the order {} {cause}", present.id))
        .with(|body| body.first = Some(first))
}

impl App {
    /// The answer to a request whose reference the order `other` has. `cause` goes on from that order's name.
    /// The conflict is proved even if the end of the other's hold is not.
    pub(super) async fn conflict(
        &self,
        other: Record,
        reference: Reference,
        cause: &str,
    ) -> Refusal {
        let Record { id, height, .. } = other;
        let doubt = match Box::pin(self.up_to_date(other)).await {
            Ok(present) => return conflict_with(&present, reference, cause),
            Err(refusal) => refusal.body.error.message,
        };
        let message =
            format!("the order {id} {cause}. What has become of its hold is not known: {doubt}");
        let first = First::Unknown { outcome: Unknown::Unknown, height, id, reference };
        Refusal::new(409, "conflict", message).with(|body| body.first = Some(first))
    }

    pub(super) fn require_not_ahead(&self, created: Option<Time>) -> Answer<()> {
        if created.is_some_and(|created| created.0 > latest_created(self.light())) {
            let cause =
                "created lies too far ahead, so this request has sent nothing; check your clock";
            return Err(Refusal::new(400, "created_ahead", cause));
        }
        Ok(())
    }

    /// The answer to a request whose `reference`, or another spelling of it, has had the outcome `first`.
    pub(super) async fn taken(&self, first: Record, reference: Reference) -> Refusal {
        // A claim is rejected, though its transaction may be paid.
        if Claim::lock(reference).is(self.teller().account(), first.id) {
            return Error::Claimed.into();
        }
        // Only its block tells under which spelling it was made.
        let receipt = in_time(async { Ok(self.light().receipt_of(&first).await?) });
        let reference = Box::pin(receipt).await.map_or(reference, |it| it.transfer.order.reference);
        let present = self.up_to_date(first).await;
        present.map_or_else(|error| error, |it| conflict_with(&it, reference, DIFFERS))
    }

    /// A 409 `reused` always says up to which height the attempt may take effect.
    pub(super) fn refusal(&self, error: Error) -> Refusal {
        let unsent = matches!(error, Error::Redated { .. }).then(|| self.light().height());
        Refusal::from(error).with(|body| body.last_valid = body.last_valid.or(unsent))
    }

    /// Makes `payment`, and answers with its outcome.
    pub(super) async fn answer(&self, payment: &Payment) -> Answer<Json<PaymentAnswer>> {
        // A repeat can get the receipt of an earlier request's order, whose hold may have ended since.
        let start = async {
            let is_hold = matches!(payment.action, Action::Hold { .. });
            Ok(if is_hold { self.present.height(self.light()).await } else { None })
        };
        let (paid, start) = tokio::try_join!(self.pay(payment), start)?;
        let (record, earlier) = match paid {
            Paid::Now(record) if start.is_none_or(|start| record.height <= start) => {
                (self.own_as_of(start, payment, record).await?, false)
            }
            Paid::Now(record) => (record, false),
            Paid::Before(record) => (self.own_as_of(start, payment, record).await?, true),
            Paid::Conflict(other) => return Err(self.taken(other, payment.reference()).await),
            Paid::Refused(error) => return Err(self.refusal(error)),
        };
        Ok(Json(self.describe(payment, &record, earlier).await))
    }

    /// As [`Self::as_of`], for the outcome of `payment`. The log has a hold's end when no node has its blocks.
    async fn own_as_of(
        &self,
        start: Option<Height>,
        payment: &Payment,
        record: Record,
    ) -> Answer<Record> {
        let refusal = match self.as_of(start, record).await {
            Err(refusal) if refusal.is_passing() => refusal,
            known => return known,
        };
        let order = payment.order(self.teller().account(), record.id.last_valid());
        let pledge = Hold::of(&order, record.height, 0).map(|it| it.pledge);
        match pledge.filter(|it| it.details.created.is_none()) {
            Some(pledge) if let Ok(Some(end)) = self.post.end_so_far(&pledge).await => {
                Ok(Record { outcome: end.outcome, ..record })
            }
            _ => Err(refusal),
        }
    }

    pub(super) async fn describe(
        &self,
        payment: &Payment,
        record: &Record,
        earlier: bool,
    ) -> PaymentAnswer {
        let reference = match earlier {
            true => payment.reference_in(self.teller().account(), record.id),
            false => payment.reference(),
        };
        let answer =
            PaymentAnswer::of(record, reference).ordering(&payment.action, &payment.details);
        let time = self.times.of(self.light(), answer.height).await;
        PaymentAnswer { earlier, time, ..answer }
    }

    /// Makes `payment` within the time limit, and counts its result.
    pub(super) async fn pay(&self, payment: &Payment) -> Answer<Paid> {
        let paying = async {
            Ok(self.teller().pay(slice::from_ref(payment), PayOptions::default()).await?.remove(0))
        };
        self.wait_for((payment.reference(), &payment.action), paying).await
    }

    /// Waits for a teller's call within the time limit, and counts its result.
    pub(super) async fn wait_for(
        &self,
        order: (Reference, &Action),
        paying: impl Future<Output = keyturn_client::Result<Paid>>,
    ) -> Answer<Paid> {
        self.readiness.require_running()?;
        let start = Instant::now();
        let paid =
            timeout(COMMIT_TIMEOUT, paying).await.ok().map(|it| it.unwrap_or_else(Paid::Refused));
        self.metrics.note_payment(order, paid.as_ref(), start.elapsed());
        if let Some(Paid::Refused(error)) = &paid {
            self.readiness.note(error);
        }
        paid.ok_or_else(Refusal::undecided)
    }
}
