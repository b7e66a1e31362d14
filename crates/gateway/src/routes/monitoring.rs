//! Routes about the gateway itself.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use keyturn_api::{Health, paths};
use keyturn_serve::process::answer_scrape;

use crate::App;
use crate::refusal::{Answer, Refusal};

/// Passes while a node proves recent blocks, the keys sign, the account is not frozen, and the gateway is not stopping.
#[utoipa::path(get, path = paths::READY, tag = "node", responses((status = OK, body = Health)))]
pub async fn ready(State(app): State<Arc<App>>) -> Answer<Json<Health>> {
    app.require_ready().map_err(Refusal::without_details).map(|()| Json(Health { ok: true }))
}

/// Metrics in Prometheus's text format.
#[utoipa::path(get, path = paths::METRICS, tag = "node", responses((status = OK, body = String)))]
pub async fn metrics(State(app): State<Arc<App>>) -> Response {
    answer_scrape(app.metrics.scrape(&app))
}
