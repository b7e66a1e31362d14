//! The orders of an asset's issuer. Each takes effect once for its reference, as a payment does.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use keyturn_chain::{Action, Asset, Details, Memo, Suspension};
use keyturn_client::Payment;
use keyturn_serve::extract::Payload;

use crate::refusal::{Answer, Refusal};
use crate::wire::{
    AssetAnswer, Direction, ErrorBody, MAX_PAYMENT_BYTES, Name, PaymentAnswer, SupplyAnswer,
    SupplyRequest, SuspensionRequest, object,
};
use crate::{App, paths};

type Body = Payload<MAX_PAYMENT_BYTES>;

/// Proves the supply of each asset. Any account's gateway serves it.
#[utoipa::path(get, path = paths::SUPPLY, tag = "issuer", responses((status = OK, body = SupplyAnswer)))]
pub async fn assets(State(app): State<Arc<App>>) -> Answer<Json<SupplyAnswer>> {
    let assets = app.read(async { Ok(app.light().assets().await?) }).await?;
    let answer = |Asset { terms, supply }| AssetAnswer {
        code: terms.map(|it| it.code),
        decimals: terms.map(|it| it.decimals),
        issuer: terms.map(|it| it.issuer),
        supply,
    };
    Ok(Json(SupplyAnswer { assets: assets.into_iter().map(answer).collect() }))
}

/// Creates money in the issuer's own account.
#[utoipa::path(post, path = paths::ISSUE, tag = "issuer", request_body = SupplyRequest, responses(
    (status = OK, body = PaymentAnswer),
    (status = CONFLICT, body = ErrorBody, description = "Another order has the reference."),
))]
pub async fn issue(State(app): State<Arc<App>>, body: Body) -> Answer<Json<PaymentAnswer>> {
    let SupplyRequest { reference, amount, memo } = supply(&body)?;
    app.order(reference, Action::Issue { amount }, memo).await
}

/// Destroys money of the issuer's own account.
#[utoipa::path(post, path = paths::REDEEM, tag = "issuer", request_body = SupplyRequest, responses(
    (status = OK, body = PaymentAnswer),
    (status = CONFLICT, body = ErrorBody, description = "Another order has the reference."),
))]
pub async fn redeem(State(app): State<Arc<App>>, body: Body) -> Answer<Json<PaymentAnswer>> {
    let SupplyRequest { reference, amount, memo } = supply(&body)?;
    app.order(reference, Action::Redeem { amount }, memo).await
}

/// Stops an account's debits, its credits or both, from the next block on.
#[utoipa::path(post, path = paths::SUSPEND, tag = "issuer", request_body = SuspensionRequest, responses(
    (status = OK, body = PaymentAnswer),
    (status = CONFLICT, body = ErrorBody, description = "Another order has the reference."),
))]
pub async fn suspend(State(app): State<Arc<App>>, body: Body) -> Answer<Json<PaymentAnswer>> {
    let SuspensionRequest { reference, account, only, memo } = suspension(&body)?;
    let suspension = match only {
        None => Suspension::Both,
        Some(Direction::Debits) => Suspension::Debits,
        Some(Direction::Credits) => Suspension::Credits,
    };
    app.order(reference, Action::Suspend { account, suspension }, memo).await
}

/// Ends an account's suspension. It takes no `only`.
#[utoipa::path(post, path = paths::REINSTATE, tag = "issuer", request_body = SuspensionRequest, responses(
    (status = OK, body = PaymentAnswer),
    (status = CONFLICT, body = ErrorBody, description = "Another order has the reference."),
))]
pub async fn reinstate(State(app): State<Arc<App>>, body: Body) -> Answer<Json<PaymentAnswer>> {
    let SuspensionRequest { reference, account, only: None, memo } = suspension(&body)? else {
        return Err(Refusal::malformed("only: a reinstatement ends the whole suspension"));
    };
    app.order(reference, Action::Suspend { account, suspension: Suspension::None }, memo).await
}

fn supply(body: &Body) -> Answer<SupplyRequest> {
    object(&body.bytes, "reference and amount").map_err(Refusal::malformed)
}

fn suspension(body: &Body) -> Answer<SuspensionRequest> {
    object(&body.bytes, "reference and account").map_err(Refusal::malformed)
}

impl App {
    async fn order(
        &self,
        Name(text): Name,
        action: Action,
        memo: Memo,
    ) -> Answer<Json<PaymentAnswer>> {
        let details = Details { created: None, memo };
        self.answer(&Payment { details, ..Payment::new(text, action) }).await
    }
}
