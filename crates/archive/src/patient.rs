//! Limits on a cloud's requests that a thin link can meet. The library's own limit is on the whole
//! request, however many bytes that moves.

use std::io;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::stream;
use http_body_util::{BodyExt, StreamBody};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpResponseBody, HttpService, ReqwestConnector,
};
use tokio::time::Instant;

/// How long an answer may take to begin, and then to bring each [`PROGRESS_BYTES`].
const SILENCE: Duration = Duration::from_secs(30);
/// A connection that is slower than this, at 17 kbit/s, would take an hour for one part.
const PROGRESS_BYTES: usize = 64 << 10;
/// The library does not show how far a write has got. So each time that one has this many bytes, its answer
/// may take another [`SILENCE`], which is 140 kbit/s. TCP itself gives up on bytes that nobody takes.
const BYTES_A_SILENCE: usize = 512 << 10;

#[derive(Debug)]
pub(crate) struct Patient;

impl HttpConnector for Patient {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let unlimited =
            ReqwestConnector::default().connect(&options.clone().with_timeout_disabled());
        Ok(HttpClient::new(Limited(unlimited?)))
    }
}

#[derive(Debug)]
struct Limited(HttpClient);

#[async_trait]
impl HttpService for Limited {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let sending =
            SILENCE.mul_f64(request.body().content_length() as f64 / BYTES_A_SILENCE as f64);
        let answered_by = Instant::now() + SILENCE + sending;
        let response = by(answered_by, self.0.execute(request)).await??;
        Ok(response.map(|body| {
            let start = (body, 0, Instant::now() + SILENCE);
            let frames = stream::try_unfold(start, |(mut body, mut bytes, mut due)| async move {
                let Some(frame) = by(due, body.frame()).await?.transpose()? else {
                    return Ok(None);
                };
                bytes += frame.data_ref().map_or(0, Bytes::len);
                if bytes >= PROGRESS_BYTES {
                    (bytes, due) = (0, Instant::now() + SILENCE);
                }
                Ok(Some((frame, (body, bytes, due))))
            });
            HttpResponseBody::new(StreamBody::new(frames))
        }))
    }
}

async fn by<T>(due: Instant, work: impl Future<Output = T>) -> Result<T, HttpError> {
    tokio::time::timeout_at(due, work).await.map_err(|_| {
        let cause = format!("timed out, with next to nothing from it for {} s", SILENCE.as_secs());
        HttpError::new(HttpErrorKind::Timeout, io::Error::new(io::ErrorKind::TimedOut, cause))
    })
}
