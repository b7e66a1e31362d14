//! Terms: payments among several accounts that settle together or not at all.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use keyturn_api::OutcomeKind;
use keyturn_chain::{Outcome, Reason};
use keyturn_client::{Paid, Payment, Record};
use keyturn_payments::terms::{Part, Review, Terms};
use keyturn_serve::extract::{Payload, Query};
use serde::Deserialize;
use serde_json::Value;
use utoipa::IntoParams;

use super::pay::DIFFERS;
use crate::refusal::{Answer, Refusal};
use crate::wire::{ErrorBody, LegRequest, PaymentAnswer, SettlementAnswer, TermsRequest, object};
use crate::{App, paths};

/// Twice what `terms draw` writes for 256 legs.
const MAX_TERMS_BYTES: usize = 128 << 10;

type Body = Payload<MAX_TERMS_BYTES>;

#[derive(Debug, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Holding {
    /// The money comes back unless the terms settle within this time.
    seconds: u64,
    /// The leg's number, if the account pays several.
    leg: Option<u64>,
}

#[derive(Debug, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Settling {
    /// A rejected attempt stays rejected, so give the next number to try again. The default is 1.
    attempt: Option<u32>,
}

/// Draws up terms, for all their parties. It asks no node.
#[utoipa::path(post, path = paths::DRAW_TERMS, tag = "terms", request_body = TermsRequest, responses(
    (status = OK, body = Object, description = "The file that `keyturn terms draw` writes, which the other routes take."),
))]
pub async fn draw(State(app): State<Arc<App>>, body: Body) -> Answer<Json<Terms>> {
    let TermsRequest { name, settler, legs } =
        object(&body.bytes, "name, settler and legs").map_err(Refusal::malformed)?;
    let legs = legs.into_iter().map(|LegRequest { from, to, amount }| Part { from, to, amount });
    Ok(Json(Terms::draw(app.light().network(), &name, settler, legs.collect())?))
}

/// Proves which holds of those terms are in place. It sends nothing.
#[utoipa::path(post, path = paths::CHECK_TERMS, tag = "terms", request_body = Object, responses(
    (status = OK, body = Object, description = "The fields of `keyturn terms check`."),
))]
pub async fn check(State(app): State<Arc<App>>, body: Body) -> Answer<Json<Value>> {
    let terms = app.terms(&body)?;
    let review = app.read(async { Ok(Review::ask(app.light(), &terms, || ()).await?) }).await?;
    Ok(Json(review.fields(&terms)))
}

/// Reserves the account's part of those terms, so that it moves only with all the others.
#[utoipa::path(post, path = paths::HOLD_TERMS, operation_id = "hold_for_terms", tag = "terms", params(Holding), request_body = Object, responses(
    (status = OK, body = PaymentAnswer),
    (status = CONFLICT, body = ErrorBody, description = "Another order has the hold's reference."),
))]
pub async fn hold(
    State(app): State<Arc<App>>,
    Query(Holding { seconds, leg }): Query<Holding>,
    body: Body,
) -> Answer<Json<PaymentAnswer>> {
    let (terms, teller) = (app.terms(&body)?, app.teller());
    let (number, part) = terms.hold_of(teller.account(), leg)?;
    let action = terms.hold(part, app.hold_blocks(Duration::from_secs(seconds)).await?);
    let reference = terms.hold_reference(number).reference();
    app.answer(&Payment::new(reference, action)).await
}

/// Settles all legs of those terms in one order, or none. The account must be their settler.
#[utoipa::path(post, path = paths::SETTLE_TERMS, tag = "terms", params(Settling), request_body = Object, responses(
    (status = OK, body = SettlementAnswer),
    (status = CONFLICT, body = ErrorBody, description = "Other terms have settled under this name, or another order has one of this attempt's references."),
))]
pub async fn settle(
    State(app): State<Arc<App>>,
    Query(Settling { attempt }): Query<Settling>,
    body: Body,
) -> Answer<Json<SettlementAnswer>> {
    let terms = app.terms(&body)?;
    if terms.settler() != app.teller().account() {
        return Err(Refusal::malformed(format_args!("only {} can settle them", terms.settler())));
    }
    app.readiness.require_running()?;
    let settlement = async { Ok(terms.settlement(app.light(), attempt.unwrap_or(1)).await?) };
    let legs = app.read(settlement).await?.payments;
    let paid = app.pay_list(&legs).await?;
    // A conflict of one leg leaves the others with no outcome.
    for (paid, leg) in paid.iter().zip(&legs) {
        if let Paid::Conflict(other) = *paid {
            return Err(app.conflict(other, leg.reference(), DIFFERS).await);
        }
    }
    let record = |paid| match paid {
        Paid::Now(record) | Paid::Before(record) | Paid::Conflict(record) => Ok(record),
        Paid::Refused(error) => Err(Refusal::from(error)),
    };
    let records: Vec<Record> = paid.into_iter().map(record).collect::<Answer<_>>()?;
    let (outcome, height) = (OutcomeKind::Settled, records[0].height);
    let mut answer = SettlementAnswer { outcome, reason: None, leg: None, height };
    let reasons = (1..).zip(&records).filter_map(|(leg, it)| match it.outcome {
        Outcome::Rejected(reason) => Some((leg, reason)),
        _ => None,
    });
    if let Some((leg, reason)) = reasons.min_by_key(|&(_, it)| it == Reason::BulkFailed) {
        (answer.outcome, answer.reason) = (OutcomeKind::Rejected, Some(reason));
        answer.leg = (reason != Reason::BulkUnfunded).then_some(leg);
    }
    Ok(Json(answer))
}

impl App {
    fn terms(&self, body: &Body) -> Answer<Terms> {
        Ok(Terms::parse(&body.bytes, self.light().network())?)
    }
}
