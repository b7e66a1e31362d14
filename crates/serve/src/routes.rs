//! What every server's routes have in common.

use std::sync::Arc;

use axum::extract::{MatchedPath, Request};
use axum::http::{Method, Uri};
use axum::{Extension, Json, Router, middleware};
use keyturn_api::{ErrorCode, Health, paths};
use utoipa::openapi::path::ParameterIn;
use utoipa::openapi::{Content, OpenApi, Ref, RefOr, ResponseBuilder};

use crate::extract::{Answer, Failure, malformed};

/// Has `router` refuse whatever `description` lacks. That must have the schema `ErrorBody`.
pub fn described<S: Clone + Send + Sync + 'static>(
    router: Router<S>,
    description: OpenApi,
) -> Router<S> {
    router
        .route_layer(middleware::map_request(refuse_stray_query))
        .fallback(unknown_route)
        .method_not_allowed_fallback(wrong_method)
        .layer(Extension(Arc::new(with_errors(description))))
}

/// Passes while the process is alive.
#[utoipa::path(get, path = paths::HEALTH, tag = "node", responses((status = OK, body = Health)))]
pub async fn health() -> Json<Health> {
    Json(Health { ok: true })
}

/// The OpenAPI description of every route and field.
#[utoipa::path(get, path = paths::OPENAPI, tag = "node", responses((status = OK, body = Object)))]
pub async fn openapi(Extension(description): Extension<Arc<OpenApi>>) -> Json<Arc<OpenApi>> {
    Json(description)
}

/// A route with parameters refuses unknown ones as it reads them. This does so for the other routes.
async fn refuse_stray_query(
    route: MatchedPath,
    Extension(description): Extension<Arc<OpenApi>>,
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
fn with_errors(mut description: OpenApi) -> OpenApi {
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
