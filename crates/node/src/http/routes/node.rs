//! Routes about the node itself. They answer in every state.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::header::{CONTENT_SECURITY_POLICY, X_CONTENT_TYPE_OPTIONS};
use axum::response::{Html, IntoResponse, Response};
use keyturn_api::{ErrorCode, Health, NetworkStatus, Status, paths};
use keyturn_chain::Genesis;
use keyturn_mempool::admission::Admission;

use crate::http::App;
use crate::http::extract::Answer;

/// A node is stuck once it has seen no commit for this many block times, and at least this long.
const STUCK_AFTER_BLOCKS: u32 = 10;
const STUCK_AFTER: Duration = Duration::from_secs(5);

/// The last committed block, and whether this node votes.
#[utoipa::path(get, path = paths::STATUS, tag = "node", responses((status = OK, body = Status)))]
pub async fn status(State(app): State<Arc<App>>) -> Json<Status> {
    Json(app.status())
}

/// Whether the chain has halted, and whose votes are missing and why.
#[utoipa::path(get, path = paths::NETWORK, tag = "node", responses((status = OK, body = NetworkStatus)))]
pub async fn network(State(app): State<Arc<App>>) -> Json<NetworkStatus> {
    // A node that has just started cannot tell a halt from links that are still coming up.
    let is_moving = || {
        let has_committed = app.seen.lock().last_commit.is_some();
        has_committed && app.quiet() < app.block_time()
    };
    let mut view = app.handle.view.clone();
    let can_tell = view.wait_for(|view| view.status.stalled || is_moving());
    let patience = (STUCK_AFTER + 2 * app.block_time()).saturating_sub(app.started.elapsed());
    drop(tokio::time::timeout(patience.min(STUCK_AFTER), can_tell).await);
    Json(app.network_status())
}

/// The network's genesis. Take it from a source that you trust, or compare its hash.
#[utoipa::path(get, path = paths::GENESIS, tag = "node", responses((status = OK, body = Object)))]
pub async fn genesis(State(app): State<Arc<App>>) -> Json<Arc<Genesis>> {
    Json(app.handle.genesis.clone())
}

/// Passes while the node is caught up, sees commits, and gets its transfers into them.
#[utoipa::path(get, path = paths::READY, tag = "node", responses((status = OK, body = Health)))]
pub async fn ready(State(app): State<Arc<App>>) -> Answer<Json<Health>> {
    app.require_caught_up()?;
    app.admission.look(Admission::require_fit).map_err(|error| app.name_the_cause(error))?;
    let block_time = app.block_time();
    let cause = match app.seen.lock().last_commit.map(|at| at.elapsed()) {
        None => "the node has seen no commit since it started".to_owned(),
        Some(quiet) if quiet > STUCK_AFTER.max(STUCK_AFTER_BLOCKS * block_time) => {
            format!("the node has seen no commit for {} s", quiet.as_secs())
        }
        Some(_) if app.is_leaving_a_stall() => "the node is just coming out of a stall".to_owned(),
        Some(_) => return Ok(Json(Health { ok: true })),
    };
    Err(ErrorCode::Stalled.because(cause).into())
}

/// Metrics in Prometheus's text format.
#[utoipa::path(get, path = paths::METRICS, tag = "node", responses((status = OK, body = String)))]
pub async fn metrics(State(app): State<Arc<App>>) -> Response {
    keyturn_serve::process::answer_scrape(app.metrics.scrape(&app))
}

/// The migration page.
#[utoipa::path(get, path = paths::PAGE, tag = "node", responses(
    (status = OK, body = String, content_type = "text/html"),
))]
pub async fn page() -> Response {
    const PAGE: &str = concat!(
        include_str!("../page/index.html"),
        "<style>\n",
        include_str!("../page/style.css"),
        "</style>\n<script>\n",
        include_str!("../page/script.js"),
        "</script>\n",
    );
    const POLICY: &str = "default-src 'none'; connect-src 'self'; img-src data:; \
        style-src 'unsafe-inline'; script-src 'unsafe-inline'; require-trusted-types-for 'script'";
    ([(CONTENT_SECURITY_POLICY, POLICY), (X_CONTENT_TYPE_OPTIONS, "nosniff")], Html(PAGE))
        .into_response()
}
