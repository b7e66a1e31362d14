//! Payments of the account that settle together or not at all.

use std::sync::Arc;
use std::time::Instant;

use axum::Json;
use axum::extract::State;
use keyturn_api::ErrorCode;
use keyturn_client::{Error, Paid, Payment, Record, Together};
use keyturn_payments::{Found, find};
use keyturn_serve::extract::Payload;

use crate::refusal::{Answer, Refusal};
use crate::wire::{AtomicAnswer, AtomicRequest, ErrorBody, PaymentRequest};
use crate::{App, in_time, paths};

/// Room for 256 payments whose references and memos are as long as can be.
const MAX_ATOMIC_BYTES: usize = 512 << 10;

/// Makes all these payments in one block, or none. It is as safe to repeat as a single payment.
#[utoipa::path(post, path = paths::ATOMIC, tag = "payments", request_body = AtomicRequest, responses(
    (status = OK, body = AtomicAnswer),
    (status = CONFLICT, body = ErrorBody, description = "A reference has been used apart from this list."),
    (status = GONE, body = ErrorBody, description = "One of them is unpaid, and too old ever to be paid."),
))]
pub async fn pay_atomically(
    State(app): State<Arc<App>>,
    body: Payload<MAX_ATOMIC_BYTES>,
) -> Answer<Json<AtomicAnswer>> {
    let requests = AtomicRequest::parse(&body.bytes).map_err(Refusal::malformed)?.payments;
    requests.iter().try_for_each(|it| app.require_not_ahead(it.created))?;
    app.readiness.require_running()?;
    let list = Vec::from_iter(requests.iter().map(PaymentRequest::payment));
    let paid = app.pay_list(&list).await?;
    app.queued_read(app.answer_list(&requests, paid)).await.map(Json)
}

/// Whether a member was refused only because of another.
fn is_for_another(cause: &Error) -> bool {
    *cause == Error::Repeats || cause.api_code() == Some(ErrorCode::BrokenBulk)
}

impl App {
    /// Waits for an atomic bulk of `payments` within the limits of a read, and counts their results.
    pub(super) async fn pay_list(&self, payments: &[Payment]) -> Answer<Vec<Paid>> {
        let _place = self.reads.try_acquire().map_err(|_| Refusal::busy("reads"))?;
        let start = Instant::now();
        let paid =
            in_time(async { Ok(self.teller().pay(payments, Together::Whole.into()).await) }).await;
        for (place, Payment { name, action, .. }) in payments.iter().enumerate() {
            let own = paid.as_ref().ok().map(|all| match all {
                Ok(all) => all[place].clone(),
                Err(error) => Paid::Refused(error.clone()),
            });
            self.metrics.note_payment((name.reference(), action), own.as_ref(), start.elapsed());
        }
        Ok(paid?.inspect_err(|error| self.readiness.note(error))?)
    }

    async fn answer_list(
        &self,
        requests: &[PaymentRequest],
        paid: Vec<Paid>,
    ) -> Answer<AtomicAnswer> {
        let (mut ended, mut refused) = (Vec::new(), Vec::new());
        for (paid, request) in paid.into_iter().zip(requests) {
            match paid {
                Paid::Now(record) => ended.push((record, request, false)),
                Paid::Before(record) => ended.push((record, request, true)),
                Paid::Refused(error) => refused.push((error, request)),
                Paid::Conflict(it) => {
                    return Err(self.taken(it, request.reference.0.reference()).await);
                }
            }
        }
        // Money that has moved matters most to the caller, and so does a proof.
        let first = ended.iter().min_by_key(|it| it.0.outcome.is_rejected());
        let cause =
            refused.into_iter().min_by_key(|(it, _)| (is_for_another(it), !it.is_proved_end()));
        let (first, member, _) = match (first, cause) {
            (Some(first), None) => first,
            (None, cause) => return Err(self.refusal(cause.expect("a list is not empty").0)),
            (Some((record, member, _)), Some((_, open))) => {
                self.require_unpaid(open, record).await?;
                return Err(self.apart(*record, member).await);
            }
        };
        if ended.iter().any(|it| it.0.outcome.is_rejected() != first.outcome.is_rejected()) {
            return Err(self.apart(*first, member).await);
        }
        let mut payments = Vec::new();
        for (record, request, earlier) in ended {
            payments.push(self.describe(&request.payment(), &record, earlier).await);
        }
        Ok(AtomicAnswer { outcome: payments[0].outcome, payments })
    }

    /// The answer to a list of which `member` has had the outcome `record` without the others.
    async fn apart(&self, record: Record, member: &PaymentRequest) -> Refusal {
        let text = &member.reference.0;
        let cause = format!(
            "has given the payment {} its outcome apart from this list, so the list cannot settle \
             as one; look up each of its payments",
            text.as_str()
        );
        self.conflict(record, text.reference(), &cause).await
    }

    /// Nodes may have shown only a part of a list that has settled whole. So this takes a proof that
    /// `open` had no outcome in the block of `record`.
    async fn require_unpaid(&self, open: &PaymentRequest, record: &Record) -> Answer<()> {
        let name = (&open.reference.0, open.created.map(|it| it.0));
        match find(self.light(), self.teller().account(), name, &self.gateway.search).await? {
            Found::Unpaid { through } if through >= record.height => Ok(()),
            _ => {
                let doubt = "nodes have shown only some of the outcomes; send the same again";
                Err(Refusal::new(503, "undecided", doubt))
            }
        }
    }
}
