//! The connection to one node, which may be behind a proxy.

use std::fmt;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use keyturn_api::frames::FrameReader;
use keyturn_api::limits::MAX_FRAME_BYTES;
use keyturn_api::{BINARY, ErrorBody, ErrorCode};
use keyturn_chain::decode;
use parking_lot::Mutex;
use reqwest::header::{ACCEPT, CONTENT_TYPE};
use reqwest::{Method, RequestBuilder, Response, StatusCode, Url};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout, timeout_at};

use crate::connections::Connections;
use crate::{Error, Result};

/// A long answer has no deadline, but must bring this many more bytes within each such time.
const LEAST_PROGRESS: (usize, Duration) = (64 << 10, Duration::from_secs(5));
/// A node's own messages are shorter.
const MAX_MESSAGE_BYTES: usize = 2000;

/// One node's HTTP API, typed. It verifies nothing and retries nothing. Clones share a connection.
#[derive(Clone)]
pub struct Node(Arc<Endpoint>);

struct Endpoint {
    /// With any user name and password, so it is never shown.
    base: String,
    shown: String,
    connections: Mutex<Connections>,
}

impl Node {
    /// `url` is a base URL such as `http://127.0.0.1:7000`. A user name and password in it are sent
    /// as basic authentication, and are never shown. It connects on first use.
    pub fn new(url: &str) -> Result<Self> {
        let parsed = Url::parse(url).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        // An `@` in the path is the end of a password that holds a `/`.
        let is_base = |url: &Url| {
            url.query().is_none() && url.fragment().is_none() && !url.path().contains('@')
        };
        let mut parsed = parsed.filter(is_base).ok_or_else(|| Error::BadUrl(censored(url)))?;
        let base = parsed.as_str().trim_end_matches('/').to_owned();
        parsed.set_password(None).and(parsed.set_username("")).expect("the URL has a host");
        let shown = parsed.as_str().trim_end_matches('/').to_owned();
        let connections = Connections::new(&parsed);
        let connections = connections.map_err(|error| unreachable(&shown, error))?.into();
        Ok(Self(Arc::new(Endpoint { base, shown, connections })))
    }

    /// Its base URL, without any user name and password.
    pub fn url(&self) -> &str {
        &self.0.shown
    }

    /// Gets JSON. `query` is `&()` for none.
    pub async fn get<T: DeserializeOwned>(&self, path: &str, query: &impl Serialize) -> Result<T> {
        self.json(self.send(Method::GET, path, |request| request.query(query)).await?).await
    }

    /// Posts and gets JSON.
    pub async fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        self.json(self.send(Method::POST, path, |request| request.json(body)).await?).await
    }

    /// Gets one value in the canonical encoding. It fails if the answer makes no progress.
    pub async fn get_binary<T: BorshDeserialize>(
        &self,
        path: &str,
        query: &impl Serialize,
    ) -> Result<T> {
        let response = timeout(2 * LEAST_PROGRESS.1, self.ask_for_binary(path, query)).await;
        self.binary(response.map_err(|_| self.unreachable("it does not answer"))??).await
    }

    /// As [`Self::get_binary`], for an answer that a node may take long to begin.
    pub(crate) async fn get_long_binary<T: BorshDeserialize>(
        &self,
        path: &str,
        query: &impl Serialize,
    ) -> Result<T> {
        self.binary(self.ask_for_binary(path, query).await?).await
    }

    /// Gets a stream of frames.
    pub async fn get_frames<T>(&self, path: &str, query: &impl Serialize) -> Result<Frames<T>> {
        Ok(self.frames(self.ask_for_binary(path, query).await?))
    }

    pub(crate) async fn post_for_frames<T>(&self, path: &str, body: Vec<u8>) -> Result<Frames<T>> {
        Ok(self.frames(self.post_bytes(path, body).await?))
    }

    pub(crate) async fn post_binary<T: BorshDeserialize>(
        &self,
        path: &str,
        body: Vec<u8>,
    ) -> Result<T> {
        self.binary(self.post_bytes(path, body).await?).await
    }

    async fn post_bytes(&self, path: &str, body: Vec<u8>) -> Result<Response> {
        let body = bytes::Bytes::from(body);
        let fill = |request: RequestBuilder| {
            request.header(ACCEPT, BINARY).header(CONTENT_TYPE, BINARY).body(body.clone())
        };
        self.send(Method::POST, path, fill).await
    }

    /// Leaves its connections to the requests that are using them, and opens new ones.
    pub(crate) fn reconnect(&self) {
        let url = Url::parse(self.url()).expect("it was parsed before");
        if let Ok(fresh) = Connections::new(&url) {
            *self.0.connections.lock() = fresh;
        }
    }

    pub(crate) fn bad_answer(&self, cause: impl ToString) -> Error {
        Error::BadAnswer { node: self.url().to_owned(), cause: cause.to_string() }
    }

    /// An error as the node itself might have given it.
    pub(crate) fn lacks(&self, code: ErrorCode, cause: impl ToString) -> Error {
        Error::Api { node: self.url().to_owned(), error: code.because(cause) }
    }

    pub(crate) fn unreachable(&self, cause: &str) -> Error {
        Error::Unreachable { node: self.url().to_owned(), cause: cause.to_owned() }
    }

    async fn ask_for_binary(&self, path: &str, query: &impl Serialize) -> Result<Response> {
        self.send(Method::GET, path, |request| request.query(query).header(ACCEPT, BINARY)).await
    }

    async fn json<T: DeserializeOwned>(&self, response: Response) -> Result<T> {
        serde_json::from_slice(&self.body(response).await?).map_err(|error| self.bad_answer(error))
    }

    async fn binary<T: BorshDeserialize>(&self, response: Response) -> Result<T> {
        decode(&self.body(response).await?).map_err(|error| self.bad_answer(error))
    }

    fn frames<T>(&self, response: Response) -> Frames<T> {
        Frames {
            node: self.clone(),
            response,
            reader: FrameReader::default(),
            received: 0,
            item: PhantomData,
        }
    }

    async fn send(
        &self,
        method: Method,
        path: &str,
        fill: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Response> {
        let url = format!("{}{path}", self.0.base);
        let sent = self.transmit(|http| fill(http.request(method.clone(), &url))).await;
        let response = sent.map_err(|error| unreachable(self.url(), error))?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        Err(match (serde_json::from_slice(&self.body(response).await?), status) {
            (Ok(ErrorBody { error }), _) => {
                let message = &error.message;
                self.lacks(error.code, &message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)])
            }
            // A proxy may also say this if it has lost the node after passing the request on.
            (Err(_), StatusCode::SERVICE_UNAVAILABLE) if method == Method::POST => {
                self.lacks(ErrorCode::Undecided, format_args!("a proxy gave the status {status}"))
            }
            // These are how a proxy limits its clients' rates.
            (Err(_), StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) => {
                self.lacks(ErrorCode::Busy, format_args!("a proxy gave the status {status}"))
            }
            (Err(_), StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) => {
                Error::Unauthorized { node: self.url().to_owned(), status: status.as_u16() }
            }
            (Err(_), _) => {
                self.unreachable(&format!("something else answered with status {status}"))
            }
        })
    }

    async fn transmit(
        &self,
        request: impl Fn(&reqwest::Client) -> RequestBuilder,
    ) -> reqwest::Result<Response> {
        let Connections { first, fallback, working } = self.0.connections.lock().clone();
        if let Some(working) = working {
            let sent = request(&working).send().await;
            return sent.inspect_err(|_| self.0.connections.lock().working = None);
        }
        let (response, http) = match (request(&first).send().await, fallback) {
            (Err(error), Some(fallback)) if !error.is_connect() && !error.is_timeout() => {
                (request(&fallback).send().await?, fallback)
            }
            (sent, _) => (sent?, first),
        };
        self.0.connections.lock().working = Some(http);
        Ok(response)
    }

    async fn body(&self, mut response: Response) -> Result<Vec<u8>> {
        let (least_bytes, period) = LEAST_PROGRESS;
        let (mut body, mut deadline) = (Vec::new(), Instant::now() + period);
        loop {
            let chunk = timeout_at(deadline, response.chunk()).await;
            let chunk = chunk.map_err(|_| self.unreachable("its answer makes no progress"))?;
            let Some(chunk) = chunk.map_err(|error| unreachable(self.url(), error))? else {
                return Ok(body);
            };
            let length = body.len() + chunk.len();
            if length > MAX_FRAME_BYTES {
                return Err(self.bad_answer("it is longer than 256 MiB"));
            }
            if length / least_bytes > body.len() / least_bytes {
                deadline = Instant::now() + period;
            }
            body.extend_from_slice(&chunk);
        }
    }
}

impl fmt::Debug for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Node").field(&self.url()).finish()
    }
}

/// Text that was meant as a URL, without anything that may be a password or a token. A comma in a
/// password cuts a list of URLs there, so the `@` may be missing.
fn censored(text: &str) -> String {
    let (scheme, rest) = text.split_at(text.find("://").map_or(0, |at| at + "://".len()));
    let rest = rest.rsplit_once('@').map_or(rest, |(_, host)| host);
    let is_port = |at: usize| rest[at + 1..].bytes().all(|byte| byte.is_ascii_digit());
    match rest.find([':', '?', '#']).filter(|&at| !is_port(at)) {
        Some(at) => format!("{scheme}{}...", &rest[..=at]),
        None => format!("{scheme}{rest}"),
    }
}

/// The innermost cause is the one that helps, such as "Connection refused".
fn unreachable(url: &str, error: reqwest::Error) -> Error {
    let error: &dyn std::error::Error = &error.without_url();
    let cause = std::iter::successors(Some(error), |error| error.source()).last().unwrap_or(error);
    Error::Unreachable { node: url.to_owned(), cause: cause.to_string() }
}

/// A streamed answer.
pub struct Frames<T> {
    node: Node,
    response: Response,
    reader: FrameReader,
    received: usize,
    item: PhantomData<fn() -> T>,
}

impl<T> fmt::Debug for Frames<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Frames").field(&self.node).finish()
    }
}

impl<T: BorshDeserialize> Frames<T> {
    /// How many bytes have come so far.
    pub fn received(&self) -> usize {
        self.received
    }

    /// The next item, or `None` at the stream's proper end. Cancelling it loses nothing.
    pub async fn next(&mut self) -> Result<Option<T>> {
        loop {
            if let Some(item) = self.reader.pop().map_err(|error| self.node.bad_answer(error))? {
                return Ok(Some(item));
            }
            match self.response.chunk().await.map_err(|e| unreachable(self.node.url(), e))? {
                Some(chunk) => {
                    self.received += chunk.len();
                    self.reader.push(&chunk);
                }
                None if self.reader.is_empty() => return Ok(None),
                None => return Err(self.node.unreachable("the answer was cut short")),
            }
        }
    }
}
