//! The routes. One list gives both the router and its OpenAPI description, so they cannot differ.

mod account;
mod atomic;
mod holds;
mod incoming;
mod iso20022;
mod issuer;
mod lookup;
mod monitoring;
mod pay;
mod polling;
mod statement;
mod terms;

use std::sync::Arc;

use axum::extract::{MatchedPath, Request, State};
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use axum::http::{HeaderMap, Uri};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Router, middleware};
use keyturn_api::paths::{HEALTH, METRICS, OPENAPI, READY};
use keyturn_serve::extract::{connection, discard_body};
use keyturn_serve::routes as common;
use tokio::time::timeout;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::refusal::{Answer, Refusal};
use crate::token::Right;
use crate::wire::ErrorBody;
use crate::{App, PLACE_PATIENCE, paths};

/// Every other path needs a token.
const PUBLIC: [&str; 4] = [HEALTH, READY, METRICS, OPENAPI];
/// These take a body, and sign nothing. Any other route that takes one needs the token that spends.
const READS_BY_POST: [&str; 2] = [paths::DRAW_TERMS, paths::CHECK_TERMS];

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Keyturn gateway",
        description = "Pays from one account, and answers only with what it has verified. After 429, \
                       any 5xx or no answer, send the same request again, to any copy."
    ),
    components(schemas(ErrorBody)),
    security(("token" = []))
)]
struct Description;

pub fn router(app: Arc<App>) -> Router {
    let (router, description) = OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(pay::pay))
        .routes(routes!(atomic::pay_atomically))
        .routes(routes!(lookup::payment))
        .routes(routes!(lookup::receipt))
        .routes(routes!(holds::hold))
        .routes(routes!(holds::accept))
        .routes(routes!(holds::decline))
        .routes(routes!(issuer::issue))
        .routes(routes!(issuer::redeem))
        .routes(routes!(issuer::suspend))
        .routes(routes!(issuer::reinstate))
        .routes(routes!(issuer::assets))
        .routes(routes!(terms::draw))
        .routes(routes!(terms::check))
        .routes(routes!(terms::hold))
        .routes(routes!(terms::settle))
        .routes(routes!(account::account))
        .routes(routes!(incoming::incoming))
        .routes(routes!(lookup::incoming_payment))
        .routes(routes!(iso20022::transfer))
        .routes(routes!(iso20022::inbox::inbox))
        .routes(routes!(iso20022::disclosure::received))
        .routes(routes!(iso20022::disclosure::sent))
        .routes(routes!(statement::statement))
        .routes(routes!(common::health))
        .routes(routes!(monitoring::ready))
        .routes(routes!(monitoring::metrics))
        .routes(routes!(common::openapi))
        .split_for_parts();
    common::described(router, with_token(description))
        .fallback(unknown_route)
        .layer(middleware::from_fn_with_state(app.clone(), admit))
        .with_state(app)
}

fn with_token(mut description: utoipa::openapi::OpenApi) -> utoipa::openapi::OpenApi {
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", bearer);
    for path in PUBLIC {
        let operation = description.paths.paths.get_mut(path).and_then(|it| it.get.as_mut());
        operation.expect("it is a route").security = Some(Vec::new());
    }
    description
}

/// Checks the token before any body is read, and counts the answer.
async fn admit(State(app): State<Arc<App>>, request: Request, next: Next) -> Response {
    let (parts, body) = request.into_parts();
    let response = if PUBLIC.contains(&parts.uri.path()) {
        next.run(Request::from_parts(parts, body)).await
    } else if let Err(refusal) = app.require_right(&parts) {
        discard_body(&parts, body);
        refusal.into_response()
    } else {
        // The caller that has waited longest has the quietest connection, and must not lose it.
        let _signing = (!parts.method.is_safe() && app.readiness.require_running().is_ok())
            .then(|| app.signing.clone());
        match connection(&parts).owe() {
            Some(_owed) if parts.uri.path() == paths::PAYMENTS => {
                match timeout(PLACE_PATIENCE, app.payments.acquire()).await {
                    Ok(_place) => next.run(Request::from_parts(parts, body)).await,
                    Err(_) => Refusal::busy("payments").into_response(),
                }
            }
            Some(_owed) => next.run(Request::from_parts(parts, body)).await,
            None => Refusal::busy("requests on connections of their own").into_response(),
        }
    };
    app.metrics.count_answer(response.status());
    response
}

impl App {
    fn right_in(&self, headers: &HeaderMap) -> Option<Right> {
        self.gateway.tokens.right_in(headers.get(AUTHORIZATION)?.to_str().ok()?)
    }

    fn require_right(&self, request: &Parts) -> Answer<()> {
        let only_reads = request.method.is_safe() || READS_BY_POST.contains(&request.uri.path());
        let refusal = match self.right_in(&request.headers) {
            Some(Right::Spend) => return Ok(()),
            Some(Right::Read) if only_reads => return Ok(()),
            Some(Right::Read) => Refusal::new(403, "not_permitted", "this token only reads"),
            None => {
                let remedy =
                    "send the header Authorization: Bearer TOKEN, with the token of --token-file";
                Refusal::new(401, "unauthorized", remedy)
            }
        };
        let route = request.extensions.get().map(MatchedPath::as_str);
        self.refusals.note(connection(request).address, route, &refusal.body.error.code);
        Err(refusal)
    }
}

/// A caller would take a 404 for a payment as "unpaid".
async fn unknown_route(uri: Uri) -> Refusal {
    match uri.path() {
        path if [paths::PAYMENTS, paths::INCOMING].iter().any(|it| path.starts_with(it)) => {
            Refusal::malformed(format_args!(
                "{path} names no reference; write a slash in a reference as %2F"
            ))
        }
        path => Refusal::new(404, "not_found", format_args!("/openapi.json lists no route {path}")),
    }
}
