//! Routes about the gateway itself.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::Response;
use keyturn_api::{Health, paths};
use keyturn_serve::process::answer_scrape;
use tokio::time::timeout;

use crate::App;
use crate::refusal::{Answer, Refusal};
use crate::token::Right;

/// A scrape must end in time also in a halt.
const BALANCE_PATIENCE: Duration = Duration::from_secs(3);

/// Passes while a node proves recent blocks, the keys sign, the account is not frozen, and the gateway is not stopping. One that takes ISO 20022 also needs a clock that agrees with the chain's.
#[utoipa::path(get, path = paths::READY, tag = "node", responses((status = OK, body = Health)))]
pub async fn ready(State(app): State<Arc<App>>) -> Answer<Json<Health>> {
    app.require_ready().map_err(Refusal::without_details).map(|()| Json(Health { ok: true }))
}

/// Metrics in Prometheus's text format.
#[utoipa::path(get, path = paths::METRICS, tag = "node", responses((status = OK, body = String)))]
pub async fn metrics(State(app): State<Arc<App>>, headers: HeaderMap) -> Response {
    // No monitoring system should hold the token that spends, so that one gains nothing here.
    let balance = async {
        (app.right_in(&headers) == Some(Right::Read)).then_some(())?;
        let read = app.read(async { Ok(app.light().account(app.teller().account()).await?) });
        Some(timeout(BALANCE_PATIENCE, read).await.ok()?.ok()?.0.posting.balance)
    };
    let balance = balance.await;
    answer_scrape(app.metrics.scrape(&app, balance))
}
