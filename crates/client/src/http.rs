//! The connection to one node.

use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use keyturn_api::frames::FrameReader;
use keyturn_api::limits::MAX_FRAME_BYTES;
use keyturn_api::{BINARY, ErrorBody, ErrorCode};
use keyturn_chain::decode;
use reqwest::header::{ACCEPT, CONTENT_TYPE};
use reqwest::{RequestBuilder, Response, Url};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, Result};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Longer than a node waits for a commit, so that its own answer comes first.
const READ_TIMEOUT: Duration = Duration::from_secs(40);
/// Room for several certificates in flight, so that flow control never costs a round trip.
const STREAM_WINDOW_BYTES: u32 = 8 << 20;

/// One node's HTTP API, typed. It verifies nothing and retries nothing. Clones share a connection.
#[derive(Debug, Clone)]
pub struct Node {
    url: Arc<str>,
    http: reqwest::Client,
}

impl Node {
    /// `url` is a base URL such as `http://127.0.0.1:7000`. It connects on first use.
    pub fn new(url: &str) -> Result<Self> {
        let parsed = Url::parse(url).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        let parsed = parsed.filter(|url| url.query().is_none() && url.fragment().is_none());
        let parsed = parsed.ok_or_else(|| Error::BadUrl(url.to_owned()))?;
        let mut builder = reqwest::Client::builder()
            .redirect(reqwest::redirect::Policy::none())
            .connect_timeout(CONNECT_TIMEOUT)
            .read_timeout(READ_TIMEOUT)
            .http2_initial_stream_window_size(STREAM_WINDOW_BYTES)
            .http2_initial_connection_window_size(4 * STREAM_WINDOW_BYTES);
        if parsed.scheme() == "http" {
            // Plain HTTP/2 passes no proxy, and needs none of the system's root certificates.
            builder = builder.http2_prior_knowledge().no_proxy().tls_certs_only([]);
        }
        let url: Arc<str> = parsed.as_str().trim_end_matches('/').into();
        let http = builder.build().map_err(|error| unreachable(&url, &error))?;
        Ok(Self { url, http })
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    /// Gets JSON. `query` is `&()` for none.
    pub async fn get<T: DeserializeOwned>(&self, path: &str, query: &impl Serialize) -> Result<T> {
        self.json(self.request(path, query)).await
    }

    /// Posts and gets JSON.
    pub async fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        self.json(self.http.post(format!("{}{path}", self.url)).json(body)).await
    }

    /// Gets one value in the canonical encoding.
    pub async fn get_binary<T: BorshDeserialize>(
        &self,
        path: &str,
        query: &impl Serialize,
    ) -> Result<T> {
        let response = self.send(self.request(path, query).header(ACCEPT, BINARY)).await?;
        decode(&self.body(response).await?).map_err(|error| self.bad_answer(error))
    }

    /// Gets a stream of frames.
    pub async fn get_frames<T>(&self, path: &str, query: &impl Serialize) -> Result<Frames<T>> {
        self.frames(self.request(path, query)).await
    }

    pub(crate) async fn post_for_frames<T>(&self, path: &str, body: Vec<u8>) -> Result<Frames<T>> {
        let request = self.http.post(format!("{}{path}", self.url));
        self.frames(request.header(CONTENT_TYPE, BINARY).body(body)).await
    }

    pub(crate) fn bad_answer(&self, cause: impl ToString) -> Error {
        Error::BadAnswer { node: self.url.to_string(), cause: cause.to_string() }
    }

    /// An error as the node itself might have given it.
    pub(crate) fn lacks(&self, code: ErrorCode, cause: impl ToString) -> Error {
        Error::Api { node: self.url.to_string(), error: code.because(cause) }
    }

    pub(crate) fn unreachable(&self, cause: &str) -> Error {
        Error::Unreachable { node: self.url.to_string(), cause: cause.to_owned() }
    }

    fn request(&self, path: &str, query: &impl Serialize) -> RequestBuilder {
        self.http.get(format!("{}{path}", self.url)).query(query)
    }

    async fn json<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T> {
        let body = self.body(self.send(request).await?).await?;
        serde_json::from_slice(&body).map_err(|error| self.bad_answer(error))
    }

    async fn frames<T>(&self, request: RequestBuilder) -> Result<Frames<T>> {
        let response = self.send(request.header(ACCEPT, BINARY)).await?;
        Ok(Frames {
            node: self.clone(),
            response,
            reader: FrameReader::default(),
            item: PhantomData,
        })
    }

    async fn send(&self, request: RequestBuilder) -> Result<Response> {
        let response = request.send().await.map_err(|error| unreachable(&self.url, &error))?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        Err(match serde_json::from_slice(&self.body(response).await?) {
            Ok(ErrorBody { error }) => Error::Api { node: self.url.to_string(), error },
            Err(_) => self.unreachable(&format!("something else answered with status {status}")),
        })
    }

    async fn body(&self, mut response: Response) -> Result<Vec<u8>> {
        let mut body = Vec::new();
        while let Some(chunk) = response.chunk().await.map_err(|e| unreachable(&self.url, &e))? {
            if body.len() + chunk.len() > MAX_FRAME_BYTES {
                return Err(self.bad_answer("it is longer than 256 MiB"));
            }
            body.extend_from_slice(&chunk);
        }
        Ok(body)
    }
}

/// The innermost cause is the one that helps, such as "Connection refused".
fn unreachable(url: &str, error: &(dyn std::error::Error + 'static)) -> Error {
    let cause = std::iter::successors(Some(error), |error| error.source()).last().unwrap_or(error);
    Error::Unreachable { node: url.to_owned(), cause: cause.to_string() }
}

/// A streamed answer.
#[derive(Debug)]
pub struct Frames<T> {
    node: Node,
    response: Response,
    reader: FrameReader,
    item: PhantomData<fn() -> T>,
}

impl<T: BorshDeserialize> Frames<T> {
    /// The next item, or `None` at the stream's proper end. Cancelling it loses nothing.
    pub async fn next(&mut self) -> Result<Option<T>> {
        loop {
            if let Some(item) = self.reader.pop().map_err(|error| self.node.bad_answer(error))? {
                return Ok(Some(item));
            }
            match self.response.chunk().await.map_err(|e| unreachable(&self.node.url, &e))? {
                Some(chunk) => self.reader.push(&chunk),
                None if self.reader.is_empty() => return Ok(None),
                None => return Err(self.node.unreachable("the answer was cut short")),
            }
        }
    }
}
