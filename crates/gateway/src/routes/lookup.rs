//! Looking up a payment and its receipt.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use keyturn_api::{BINARY, OutcomeKind};
use keyturn_chain::{AccountId, Height, Outcome, Subject};
use keyturn_client::{Received, Record, Search};
use keyturn_payments::{Found, find};
use keyturn_serve::extract::{Path, Query, typed};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::refusal::{Answer, Refusal};
use crate::wire::{ErrorBody, First, Name, PaymentAnswer, ReceivedAnswer, Time};
use crate::{App, paths};

#[derive(Debug, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Which {
    /// When a dated account's payment was created. Without it, only an order that has none is shown.
    #[param(value_type = Option<String>)]
    created: Option<Time>,
    /// A height from before the payment was first sent. "Unpaid" then speaks only of blocks from there on.
    #[param(value_type = Option<u64>)]
    since: Option<Height>,
}

/// The outcome of a payment from this account. It sends nothing.
#[utoipa::path(get, path = paths::PAYMENT, tag = "payments", params(("reference" = String, Path), Which), responses(
    (status = OK, body = PaymentAnswer),
    (status = NOT_FOUND, body = ErrorBody, description = "It is unpaid up to `unpaid_through`. The code is `incoming` if a payment to this account has the reference."),
    (status = CONFLICT, body = ErrorBody, description = "It gives no `created`, and `first` has the reference with one."),
))]
pub async fn payment(
    State(app): State<Arc<App>>,
    Path(name): Path<Name>,
    Query(which): Query<Which>,
) -> Answer<Json<PaymentAnswer>> {
    let (record, subject) = app.read(outcome(&app, &name, which)).await?;
    // It may have been made under another spelling.
    let reference = match &subject {
        Some(Subject::Transfer(receipt)) => receipt.transfer.order.reference,
        Some(Subject::Logged(receipt)) => receipt.proof.entry.key.reference,
        _ => name.0.reference(),
    };
    let mut answer = PaymentAnswer::of(&app.up_to_date(record).await?, reference);
    if let Some(Subject::Transfer(receipt)) = subject {
        let (order, time) = (&receipt.transfer.order, Some(receipt.header.time_ms));
        answer = PaymentAnswer { time, ..answer.ordering(&order.action, &order.details) };
    } else {
        answer.time = app.times.of(app.light(), answer.height).await;
    }
    Ok(Json(answer))
}

/// The file that `keyturn receipt verify` checks with no network.
#[utoipa::path(get, path = paths::RECEIPT, tag = "payments", params(("reference" = String, Path), Which), responses(
    (status = OK, content_type = BINARY),
))]
pub async fn receipt(
    State(app): State<Arc<App>>,
    Path(name): Path<Name>,
    Query(which): Query<Which>,
) -> Answer {
    let prove = async {
        let (record, subject) = outcome(&app, &name, which).await?;
        // A hold's own receipt shows no payment, but it is all that is left once the end is pruned.
        let settlement = async {
            match app.light().end_of(&record).await?.filter(|it| it.outcome == Outcome::Settled) {
                Some(end) => app.light().receipt_of(&Record::of_entry(&end)).await.map(Some),
                None => Ok(None),
            }
        };
        match settlement.await {
            Ok(Some(receipt)) => return app.prove(Subject::Transfer(receipt.into())).await,
            Err(error) if !error.is_pruned() => return Err(error.into()),
            _ => {}
        }
        let cause = format!("the payment {} has an outcome, but no node has its block", record.id);
        let subject = subject.ok_or_else(|| Refusal::new(503, "pruned", cause))?;
        app.prove(subject).await
    };
    Ok(typed(BINARY, app.read(prove).await?.to_bytes()))
}

/// The outcome of a payment or hold that `payer` has made to this account.
#[utoipa::path(get, path = paths::RECEIVED, tag = "account", params(("payer" = String, Path), ("reference" = String, Path), Which), responses(
    (status = OK, body = ReceivedAnswer),
    (status = NOT_FOUND, body = ErrorBody, description = "The account has had none up to `unpaid_through`."),
    (status = CONFLICT, body = ErrorBody, description = "It gives no `created`, and the payer has used the reference with one."),
))]
pub async fn incoming_payment(
    State(app): State<Arc<App>>,
    Path((payer, Name(text))): Path<(AccountId, Name)>,
    Query(which): Query<Which>,
) -> Answer<Json<ReceivedAnswer>> {
    let (created, since) = (which.created.map(|it| it.0), which.since.unwrap_or_default());
    let (light, account) = (app.light(), app.teller().account());
    let find = light.received_from(account, payer, (light.names(&text), created), since);
    match app.read(async { Ok(Box::pin(find).await?) }).await? {
        Received::OtherwiseDated(_) if created.is_some() => Err(Refusal::malformed(
            "its payment under this reference has no `created`, so leave that out",
        )),
        Received::OtherwiseDated(_) => {
            let cause = "its payment under this reference has a `created`, so give that";
            Err(Refusal::new(409, "created_needed", cause))
        }
        Received::Found(entry) => Ok(Json(ReceivedAnswer {
            outcome: OutcomeKind::split(entry.outcome).0,
            height: entry.height,
            id: entry.transfer,
            time: app.times.of(light, Some(entry.height)).await,
            from: payer,
            reference: entry.reference,
            amount: entry.amount,
            details: (&entry.details).into(),
        })),
        Received::Absent(absence) => {
            let (from, through) = (absence.from(), absence.through());
            let proved = format!(
                "the statement proves that none came from height {from} through {through}. One that \
                 is under way can still come"
            );
            Err(Refusal::new(404, "unpaid", proved)
                .with(|body| body.unpaid_through = Some(through)))
        }
    }
}

async fn outcome(app: &App, Name(text): &Name, which: Which) -> Answer<(Record, Option<Subject>)> {
    let (created, since) = (which.created.map(|it| it.0), which.since.unwrap_or_default());
    let search = Search { since, ..app.gateway.search.clone() };
    let (light, account) = (app.light(), app.teller().account());
    match find(light, account, (text, created), &search).await? {
        Found::Outcome(record, subject) => Ok((record, subject)),
        Found::Dated(receipt) => {
            let order = &receipt.transfer.order;
            let first =
                PaymentAnswer::of(&app.up_to_date(Record::of(&receipt)).await?, order.reference)
                    .ordering(&order.action, &order.details);
            let cause = "a payment with a `created` has this reference. Give `created` to look up \
                         such a payment, or send an ISO 20022 message again to learn its status";
            Err(Refusal::new(409, "created_needed", cause)
                .with(|body| body.first = Some(First::Known(first))))
        }
        Found::Unpaid { through } => {
            let proved = format!(
                "this look-up covers only the account's outgoing payments. Its statement proves that none \
                 had an outcome under this reference from height {since} through {through}. An attempt \
                 that is under way can still get one"
            );
            let Some(none) = Box::pin(light.unreceived(account, light.names(text), since)).await?
            else {
                let other = "A payment to this account has the reference, and /v1/incoming/PAYER/REFERENCE gives that";
                return Err(Refusal::new(404, "incoming", format_args!("{proved}. {other}"))
                    .with(|body| body.unsent_through = Some(through)));
            };
            let searched =
                format!("Payments to the account were searched from height {} on", none.from());
            Err(Refusal::new(404, "unpaid", format_args!("{proved}. {searched}"))
                .with(|body| body.unpaid_through = Some(through)))
        }
    }
}
