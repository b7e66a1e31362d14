//! The routes. One list gives both the router and its OpenAPI description, so they cannot differ.

mod accounts;
mod archive;
mod blocks;
mod commits;
mod follow;
mod governance;
mod handovers;
mod interbank;
mod log;
mod node;
mod register;
mod rendered;
mod sent;
mod statement;
mod tokens;
mod transfers;

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::Next;
use axum::response::Response;
use axum::{Router, middleware};
use keyturn_api::{ErrorBody, ErrorCode, paths};
use keyturn_serve::Class;
use keyturn_serve::routes as common;
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use self::commits::SharedCommits;
use super::extract::{Answer, Failure};
use super::{App, access};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Keyturn",
        description = "A node's API. Hashes and ids are lower-case hex, and amounts are decimal \
                       strings. Signed and hashed objects are the hex of their canonical encoding; \
                       only those can be verified."
    ),
    components(schemas(ErrorBody))
)]
struct Description;

pub fn router(app: Arc<App>) -> Router {
    let (router, description) = OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(node::status))
        .routes(routes!(node::network))
        .routes(routes!(node::genesis))
        .routes(routes!(common::health))
        .routes(routes!(node::ready))
        .routes(routes!(node::metrics))
        .routes(routes!(common::openapi))
        .routes(routes!(node::page))
        .routes(routes!(tokens::token))
        .routes(routes!(transfers::submit))
        .routes(routes!(transfers::transfer))
        .routes(routes!(transfers::reference))
        .routes(routes!(log::log_entry))
        .routes(routes!(log::log_entries))
        .routes(routes!(accounts::account))
        .routes(routes!(accounts::standings))
        .routes(routes!(accounts::assets))
        .routes(routes!(accounts::supply))
        .routes(routes!(accounts::hold))
        .routes(routes!(accounts::holds))
        .routes(routes!(register::register))
        .routes(routes!(interbank::envelopes))
        .routes(routes!(interbank::facts))
        .routes(routes!(statement::statement))
        .routes(routes!(follow::follow))
        .routes(routes!(sent::sent))
        .routes(routes!(blocks::block))
        .routes(routes!(blocks::evidence))
        .routes(routes!(blocks::ancestry))
        .routes(routes!(handovers::whole))
        .routes(routes!(handovers::diffs))
        .routes(routes!(handovers::next_committee))
        .routes(routes!(commits::commits))
        .routes(routes!(governance::schedule))
        .routes(routes!(governance::control))
        .routes(routes!(governance::validators))
        .routes(routes!(governance::equivocations))
        .routes(routes!(archive::runs))
        .routes(routes!(archive::certificates))
        .routes(routes!(archive::bodies))
        .routes(routes!(archive::genesis_snapshot))
        .split_for_parts();
    let router = router.route_layer(middleware::from_fn_with_state(app.clone(), doubt_absence));
    let router = router.route_layer(middleware::from_fn_with_state(app.clone(), access::guard));
    common::described(router, description)
        .layer(middleware::map_response_with_state(app.clone(), count))
        .with_state(app)
}

/// A client's probes count as proofs, since it pays elsewhere if they are late.
pub fn classify(method: &Method, uri: &Uri) -> Class {
    // Any letter of that option can also be written with a percent sign.
    let asks_for_bodies =
        || uri.query().is_some_and(|it| it.contains("transfers=true") || it.contains('%'));
    match uri.path() {
        paths::TRANSFERS | paths::CONTROLS if method == Method::POST => Class::Payment,
        paths::TOKENS => Class::Proof,
        paths::READY | paths::HEALTH | paths::HANDOVERS | paths::HANDOVER_DIFFS => Class::Proof,
        paths::COMMITS if !asks_for_bodies() => Class::Proof,
        path if path.ends_with("/evidence") => Class::Proof,
        _ => Class::Read,
    }
}

/// The same routes without the operator's.
pub fn for_clients(router: Router) -> Router {
    router.layer(middleware::map_request(async |request: Request| {
        let path = request.uri().path();
        if !paths::FOR_OPERATORS.contains(&path) {
            return Ok(request);
        }
        let message = format!("this node serves {path} only on its `admin` address");
        Err(Failure(ErrorCode::NotFound.because(message)))
    }))
}

/// "Not found" stands only if the search saw every block that was committed when the request came,
/// since the client might pay again on that word. What is found needs no such proof.
async fn doubt_absence(State(app): State<Arc<App>>, request: Request, next: Next) -> Answer {
    let (searched, (head, body)) = (app.reader.tip().ok(), request.into_parts());
    let response = next.clone().run(Request::from_parts(head.clone(), body)).await;
    if response.status() != StatusCode::NOT_FOUND || Some(app.await_present().await?) <= searched {
        return Ok(response);
    }
    // No route with a body says "not found".
    Ok(next.run(Request::from_parts(head, Body::empty())).await)
}

async fn count(State(app): State<Arc<App>>, response: Response) -> Response {
    app.metrics.count_answer(response.status());
    super::feed::note_shown(&app);
    response
}
