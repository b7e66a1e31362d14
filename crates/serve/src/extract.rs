//! Reads requests and shapes answers, so that every error has the same form.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Json;
use axum::body::{Body, BodyDataStream};
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::header::{ACCEPT, CONTENT_TYPE, RETRY_AFTER};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, TryStreamExt};
use hyper::body::Body as _;
use keyturn_api::limits::{MAX_REQUEST_BYTES, REQUEST_TIMEOUT};
use keyturn_api::{ApiError, BINARY, ErrorBody, ErrorCode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};

use super::connections::{Charge, Connection};

pub type Answer<T = Response> = Result<T, Failure>;

#[derive(Debug)]
pub struct Failure(pub ApiError);

impl From<ApiError> for Failure {
    fn from(error: ApiError) -> Self {
        Self(error)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        failed(self.0.code, ErrorBody { error: self.0 })
    }
}

/// An answer under the status of `code`. Its `body` has the field `error`.
pub fn failed(code: ErrorCode, body: impl Serialize) -> Response {
    let status = StatusCode::from_u16(code.status()).expect("every code has a valid status");
    let mut response = (status, Json(body)).into_response();
    if matches!(code, ErrorCode::Busy | ErrorCode::CatchingUp) {
        response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
    }
    response
}

pub fn typed(media_type: &'static str, body: impl Into<Body>) -> Response {
    ([(CONTENT_TYPE, HeaderValue::from_static(media_type))], body.into()).into_response()
}

/// An answer whose parts the client waits for. nginx and its kin hold those back unless told not to.
pub fn streamed(media_type: &'static str, body: Body) -> Response {
    (
        [("x-accel-buffering", "no"), ("cache-control", "no-store, no-transform")],
        typed(media_type, body),
    )
        .into_response()
}

pub fn malformed(cause: impl ToString) -> Failure {
    /// Parsers quote their input, which can be megabytes long.
    const MAX_LETTERS: usize = 400;
    let cause: String = cause.to_string().chars().take(MAX_LETTERS).collect();
    ErrorCode::Malformed.because(cause).into()
}

pub struct Path<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Path<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Answer<Self> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(|rejection| malformed(rejection.body_text()))
    }
}

pub struct Query<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Answer<Self> {
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        query.map(|query| Self(query.0)).map_err(|rejection| malformed(rejection.body_text()))
    }
}

/// The form of answer that the `Accept` header asks for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Form {
    Json,
    Binary,
}

impl Form {
    /// Anything but binary counts as JSON, so that `curl -d` works with no header.
    fn named_in(headers: &HeaderMap, name: HeaderName) -> Self {
        let text = headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default();
        let is_binary = text.split([',', ';']).any(|part| part.trim().eq_ignore_ascii_case(BINARY));
        if is_binary { Self::Binary } else { Self::Json }
    }
}

impl<S: Sync> FromRequestParts<S> for Form {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(Self::named_in(&parts.headers, ACCEPT))
    }
}

pub fn connection(parts: &Parts) -> &Arc<Connection> {
    parts.extensions.get().expect("the server names the connection of every request")
}

/// For a request that is refused by its head alone.
pub fn discard_body(parts: &Parts, body: Body) {
    if !body.is_end_stream() {
        discard(connection(parts), body.into_data_stream(), Instant::now() + REQUEST_TIMEOUT);
    }
}

/// Many clients read no answer until they have sent all, and closing would lose it.
fn discard(connection: &Arc<Connection>, chunks: BodyDataStream, deadline: Instant) {
    let until_discarded = connection.open_request(0);
    tokio::spawn(async move {
        drop(timeout_at(deadline, chunks.try_for_each(async |_| Ok(()))).await);
        drop(until_discarded);
    });
}

/// The body of a request, read within the limits on size and time.
pub struct Payload<const MOST: usize = MAX_REQUEST_BYTES> {
    pub form: Form,
    pub bytes: Vec<u8>,
    pub connection: Arc<Connection>,
    _charge: Charge,
}

impl<const MOST: usize> Payload<MOST> {
    pub fn json<T: DeserializeOwned>(&self) -> Answer<T> {
        serde_json::from_slice(&self.bytes)
            .map_err(|error| malformed(format!("the body is not the expected JSON: {error}")))
    }
}

impl<S: Sync, const MOST: usize> FromRequest<S> for Payload<MOST> {
    type Rejection = Failure;

    async fn from_request(request: Request, _: &S) -> Answer<Self> {
        let (parts, body) = request.into_parts();
        let connection = connection(&parts).clone();
        let (mut bytes, mut charge) = (Vec::new(), connection.charge(0));
        let (declared, mut chunks) = (body.size_hint().lower(), body.into_data_stream());
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let late = |_| {
            ErrorCode::Timeout.because(format!("the body took over {REQUEST_TIMEOUT:?} to arrive"))
        };
        loop {
            if declared.max(bytes.len() as u64) > MOST as u64 {
                discard(&connection, chunks, deadline);
                let message = format!("a request has at most {MOST} bytes");
                return Err(ErrorCode::TooLarge.because(message).into());
            }
            let Some(chunk) = timeout_at(deadline, chunks.next()).await.map_err(late)? else {
                break;
            };
            let chunk = chunk.map_err(|error| malformed(format!("broken body: {error}")))?;
            charge.add(chunk.len());
            bytes.extend_from_slice(&chunk);
        }
        let form = Form::named_in(&parts.headers, CONTENT_TYPE);
        Ok(Self { form, bytes, connection, _charge: charge })
    }
}
