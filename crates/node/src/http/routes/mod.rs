//! The routes. One list gives both the router and its OpenAPI description, so they cannot differ.

mod accounts;
mod archive;
mod blocks;
mod commits;
mod governance;
mod handovers;
mod log;
mod node;
mod sent;
mod statement;
mod transfers;

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{MatchedPath, Request, State};
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::Next;
use axum::response::Response;
use axum::{Extension, Router, middleware};
use keyturn_api::{ErrorBody, ErrorCode, paths};
use utoipa::OpenApi;
use utoipa::openapi::path::ParameterIn;
use utoipa::openapi::{Content, Ref, RefOr, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use self::commits::SharedCommits;
use super::App;
use super::extract::{Answer, Failure, malformed};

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
        .routes(routes!(node::health))
        .routes(routes!(node::ready))
        .routes(routes!(node::metrics))
        .routes(routes!(node::openapi))
        .routes(routes!(node::page))
        .routes(routes!(transfers::submit))
        .routes(routes!(transfers::transfer))
        .routes(routes!(transfers::reference))
        .routes(routes!(log::log_entry))
        .routes(routes!(log::log_entries))
        .routes(routes!(accounts::account))
        .routes(routes!(accounts::standings))
        .routes(routes!(accounts::supply))
        .routes(routes!(statement::statement))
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
    router
        .route_layer(middleware::from_fn_with_state(app.clone(), doubt_absence))
        .route_layer(middleware::map_request(refuse_stray_query))
        .fallback(unknown_route)
        .method_not_allowed_fallback(wrong_method)
        .layer(Extension(Arc::new(with_errors(description))))
        .layer(middleware::map_response_with_state(app.clone(), count))
        .with_state(app)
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

/// A route with parameters refuses unknown ones as it reads them. This does so for the other routes.
async fn refuse_stray_query(
    route: MatchedPath,
    Extension(description): Extension<Arc<utoipa::openapi::OpenApi>>,
    request: Request,
) -> Answer<Request> {
    let Some(query) = request.uri().query().filter(|it| !it.is_empty()) else { return Ok(request) };
    let item = description.paths.get_path_item(route.as_str());
    let operations = item.into_iter().flat_map(|item| item.get.iter().chain(&item.post));
    let mut parameters = operations.flat_map(|operation| operation.parameters.iter().flatten());
    if parameters.any(|it| matches!(it, RefOr::T(it) if it.parameter_in == ParameterIn::Query)) {
        return Ok(request);
    }
    Err(malformed(format_args!("{} takes no parameters, but got {query}", route.as_str())))
}

/// Any route can fail, and all fail in the same way.
fn with_errors(mut description: utoipa::openapi::OpenApi) -> utoipa::openapi::OpenApi {
    let error = ResponseBuilder::new()
        .description("An error. Its code fixes the status.")
        .content("application/json", Content::new(Some(Ref::from_schema_name("ErrorBody"))))
        .build();
    for item in description.paths.paths.values_mut() {
        for operation in item.get.iter_mut().chain(&mut item.post) {
            let responses = &mut operation.responses.responses;
            // OpenAPI requires a description, and the operation's own says all that there is.
            if let Some(RefOr::T(success)) = responses.get_mut("200") {
                success.description = "Success.".to_owned();
            }
            responses.insert("default".to_owned(), error.clone().into());
        }
    }
    description
}

async fn unknown_route(uri: Uri) -> Failure {
    let message = format!("there is no route {}; /openapi.json lists them all", uri.path());
    ErrorCode::NotFound.because(message).into()
}

async fn wrong_method(method: Method, uri: Uri) -> Failure {
    ErrorCode::MethodNotAllowed.because(format!("{} does not take {method}", uri.path())).into()
}

async fn count(State(app): State<Arc<App>>, response: Response) -> Response {
    app.metrics.count_answer(response.status());
    super::feed::note_shown(&app);
    response
}
