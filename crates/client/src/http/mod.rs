//! The connection to one node, which may be behind a proxy.

mod name;
mod tokens;

use std::fmt;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use keyturn_api::frames::FrameReader;
use keyturn_api::limits::MAX_FRAME_BYTES;
use keyturn_api::{BINARY, ErrorBody, ErrorCode, MAX_TOKENS, TOKEN_HEADER};
use keyturn_chain::{AccountId, decode};
use keyturn_crypto::Hash;
use parking_lot::Mutex;
use reqwest::header::{ACCEPT, CONTENT_TYPE};
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout, timeout_at};

pub use self::name::NodeName;
use self::tokens::{Tokens, account_in};
use crate::connections::Connections;
use crate::{Error, Passes, Result};

/// A long answer has no deadline, but must bring this many more bytes within each such time.
const LEAST_PROGRESS: (usize, Duration) = (64 << 10, Duration::from_secs(5));
/// A node's own messages are shorter.
const MAX_MESSAGE_BYTES: usize = 2000;

/// One node's HTTP API, typed. It verifies nothing, and retries only with a new token. Clones share a connection.
#[derive(Clone)]
pub struct Node(Arc<Endpoint>);

struct Endpoint {
    /// With any user name and password, so it is never shown.
    base: String,
    name: NodeName,
    connections: Mutex<Connections>,
    tokens: Tokens,
}

impl Node {
    /// `url` is a base URL such as `http://127.0.0.1:7000`. A user name and password in it are sent
    /// as basic authentication, and are never shown. It connects on first use.
    pub fn new(url: &str) -> Result<Self> {
        Self::with_passes(url, Passes::default(), None)
    }

    /// The same, for a node that may ask for `passes`. `network` is the genesis hash, if that is known.
    pub fn with_passes(url: &str, passes: Passes, network: Option<Hash>) -> Result<Self> {
        let (name, base) = NodeName::split(url)?;
        let connections = Connections::new(name.url());
        let connections = connections.map_err(|error| unreachable(name.as_str(), error))?.into();
        Ok(Self(Arc::new(Endpoint {
            base,
            name,
            connections,
            tokens: Tokens::new(passes, network),
        })))
    }

    /// Its base URL, without any user name and password.
    pub fn url(&self) -> &str {
        self.0.name.as_str()
    }

    /// Gets JSON. `query` is `&()` for none.
    pub async fn get<T: DeserializeOwned>(&self, path: &str, query: &impl Serialize) -> Result<T> {
        self.json(self.send(Method::GET, path, |request| request.query(query)).await?).await
    }

    /// Gets text, such as the metrics.
    pub async fn get_text(&self, path: &str) -> Result<String> {
        let body = self.body(self.send(Method::GET, path, |request| request).await?).await?;
        String::from_utf8(body).map_err(|error| self.bad_answer(error))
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

    /// Posts orders of these `senders`, with those of their tokens that are at hand. It waits for none.
    pub(crate) async fn post_orders<T>(
        &self,
        path: &str,
        body: Vec<u8>,
        senders: impl FnOnce() -> Vec<AccountId>,
    ) -> Result<Frames<T>> {
        let senders = if self.0.tokens.may_be_needed() { senders() } else { Vec::new() };
        let tokens = self.tokens_at_hand(&senders, true).await;
        let response = self.exchange(Method::POST, path, &binary_post(body), &tokens).await?;
        Ok(Frames { tokens, ..self.frames(self.accepted(Method::POST, response).await?) })
    }

    pub(crate) async fn post_binary<T: BorshDeserialize>(
        &self,
        path: &str,
        body: Vec<u8>,
    ) -> Result<T> {
        self.binary(self.send(Method::POST, path, binary_post(body)).await?).await
    }

    /// Leaves its connections to the requests that are using them, and opens new ones.
    pub(crate) fn reconnect(&self) {
        if let Ok(fresh) = Connections::new(self.0.name.url()) {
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
            tokens: Vec::new(),
            item: PhantomData,
        }
    }

    async fn send(
        &self,
        method: Method,
        path: &str,
        fill: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Response> {
        let about = Vec::from_iter(account_in(path));
        let mut answer = self.send_as(&about, method.clone(), path, &fill).await;
        let is_hidden = |answer: &Result<_>| answer.as_ref().is_err_and(Error::may_be_anothers);
        if about.is_empty() && is_hidden(&answer) {
            for others in self.0.tokens.passes.left_out().chunks(MAX_TOKENS) {
                answer = Box::pin(self.send_as(others, method.clone(), path, &fill)).await;
                if !is_hidden(&answer) {
                    break;
                }
            }
        }
        answer
    }

    /// With the tokens for a request `about` these accounts.
    async fn send_as(
        &self,
        about: &[AccountId],
        method: Method,
        path: &str,
        fill: &impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Response> {
        let tokens = self.tokens_at_hand(about, false).await;
        let response = self.exchange(method.clone(), path, fill, &tokens).await?;
        let lacks_token = response.status() == StatusCode::UNAUTHORIZED;
        match self.accepted(method.clone(), response).await {
            Err(refusal) if lacks_token && refusal.api_code() == Some(ErrorCode::NotPermitted) => {
                let tokens = self.new_tokens(about, &tokens).await?;
                if tokens.is_empty() {
                    return Err(refusal);
                }
                let response = self.exchange(method.clone(), path, fill, &tokens).await?;
                self.accepted(method, response).await
            }
            answer => answer,
        }
    }

    async fn exchange(
        &self,
        method: Method,
        path: &str,
        fill: &impl Fn(RequestBuilder) -> RequestBuilder,
        tokens: &[String],
    ) -> Result<Response> {
        let url = format!("{}{path}", self.0.base);
        let request = |http: &reqwest::Client| match fill(http.request(method.clone(), &url)) {
            request if tokens.is_empty() => request,
            request => request.header(TOKEN_HEADER, tokens.join(",")),
        };
        self.transmit(request).await.map_err(|error| unreachable(self.url(), error))
    }

    async fn accepted(&self, method: Method, response: Response) -> Result<Response> {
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

fn binary_post(body: Vec<u8>) -> impl Fn(RequestBuilder) -> RequestBuilder {
    let body = bytes::Bytes::from(body);
    move |request| request.header(ACCEPT, BINARY).header(CONTENT_TYPE, BINARY).body(body.clone())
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
    /// Those that went with its orders.
    tokens: Vec<String>,
    item: PhantomData<fn() -> T>,
}

impl<T> fmt::Debug for Frames<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Frames").field(&self.node).finish()
    }
}

impl<T: BorshDeserialize> Frames<T> {
    /// For an answer with `not_permitted` in it: whether the node has given new tokens for any of these
    /// `senders`, with which their orders are worth sending again.
    pub(crate) async fn renews_tokens(&self, senders: &[AccountId]) -> Result<bool> {
        Ok(!self.node.new_tokens(senders, &self.tokens).await?.is_empty())
    }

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
