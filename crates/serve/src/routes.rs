//! What every server's routes have in common.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, MatchedPath, Request};
use axum::http::{Method, Uri};
use axum::{Extension, Json, Router, middleware};
use keyturn_api::{ErrorCode, Health, paths};
use utoipa::openapi::path::ParameterIn;
use utoipa::openapi::{Content, OpenApi, Ref, RefOr, ResponseBuilder};

use crate::extract::{Answer, Failure, Payload, malformed};

/// The longest body that is read to see whether it says nothing.
const MAX_EMPTY_BYTES: usize = 64;

/// Has `router` refuse whatever `description` lacks. That must have the schema `ErrorBody`.
pub fn described<S: Clone + Send + Sync + 'static>(
    router: Router<S>,
    description: OpenApi,
) -> Router<S> {
    router
        .route_layer(middleware::map_request(refuse_strays))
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

/// A route with parameters or a body refuses unknown fields as it reads them. This does so for the
/// other routes.
async fn refuse_strays(
    route: MatchedPath,
    Extension(description): Extension<Arc<OpenApi>>,
    request: Request,
) -> Answer<Request> {
    let (route, item) = (route.as_str(), description.paths.get_path_item(route.as_str()));
    let operation = item.and_then(|item| match *request.method() {
        Method::GET | Method::HEAD => item.get.as_ref(),
        Method::POST => item.post.as_ref(),
        _ => None,
    });
    // The router refuses its method.
    let Some(operation) = operation else { return Ok(request) };
    let mut parameters = operation.parameters.iter().flatten();
    if let Some(query) = request.uri().query().filter(|it| !it.is_empty())
        && !parameters.any(|it| matches!(it, RefOr::T(it) if it.parameter_in == ParameterIn::Query))
    {
        return Err(malformed(format_args!("{route} takes no parameters, but got {query}")));
    }
    if operation.request_body.is_some() || request.body().is_end_stream() {
        return Ok(request);
    }
    let (parts, body) = request.into_parts();
    let read = Request::from_parts(parts.clone(), body);
    match Payload::<MAX_EMPTY_BYTES>::from_request(read, &()).await {
        Ok(body) if says_nothing(&body.bytes) => Ok(Request::from_parts(parts, Body::empty())),
        Err(failure) if failure.0.code != ErrorCode::TooLarge => Err(failure),
        _ => Err(malformed(format_args!("{route} takes no body, and would ignore this one"))),
    }
}

/// Many libraries cannot post without a JSON value.
fn says_nothing(body: &[u8]) -> bool {
    let signs = Vec::from_iter(body.iter().copied().filter(|it| !it.is_ascii_whitespace()));
    matches!(&signs[..], b"" | b"{}" | b"null")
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
