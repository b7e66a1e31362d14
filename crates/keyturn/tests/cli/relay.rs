//! A node that misbehaves: it stands in front of a real one, and spoils chosen answers.

use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};

use axum::body::{Body, Bytes};
use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_api::frames::{FrameReader, frame};
use keyturn_api::{ErrorBody, ErrorCode};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

/// The routes from which a wallet learns of earlier payments.
pub const HISTORY: &str = "statement|/sent";

#[derive(Clone)]
pub enum Fault {
    /// No answer at all.
    Hang,
    /// It takes the request, and then says nothing.
    Swallow,
    /// It passes the request on, and keeps the answer.
    Mute,
    /// In place of a success, it says that no commit came in time.
    Lose,
    /// It takes the request, answers with these bytes, and then says nothing.
    Begin(Vec<u8>),
    /// Its answer keeps coming, and never ends.
    Drip,
    /// Its stream of pages has only signs of life.
    Idle,
    /// The answer comes steadily, at 128 KB a second.
    Thin,
    Refuse(ErrorCode),
    /// It has pruned what a query asks for `from` a height below this.
    PrunedBelow(u64),
    /// The same, for a height that the test moves.
    Pruning(Arc<AtomicU64>),
    /// It has pruned an account's earlier entries, so it gives a page only from a known hash.
    NeedsHash,
    /// It drops the query, as a node ignores one that it does not know.
    NoQuery,
    /// It adds this to the query.
    Query(&'static str),
    /// It gives the answer for this path.
    Instead(String),
    /// The fault strikes only the first this many requests.
    Times(usize, Box<Self>),
    /// The fault strikes only while this is set.
    While(Arc<AtomicBool>, Box<Self>),
    Edit(Arc<dyn Fn(Bytes) -> Vec<u8> + Send + Sync>),
}

/// The look-up of many references.
pub const LOG: &str = "/references$";

impl Fault {
    /// For [`LOG`]: it hides every entry.
    pub fn empty_log() -> Self {
        Self::binary::<Option<keyturn_api::LogProofs>>(|proofs| *proofs = None)
    }

    pub fn json<T: Serialize + DeserializeOwned + 'static>(edit: fn(&mut T)) -> Self {
        Self::Edit(Arc::new(move |bytes| {
            let mut value = serde_json::from_slice(&bytes).unwrap();
            edit(&mut value);
            serde_json::to_vec(&value).unwrap()
        }))
    }

    pub fn binary<T: BorshSerialize + BorshDeserialize + 'static>(edit: fn(&mut T)) -> Self {
        Self::Edit(Arc::new(move |bytes| {
            let mut value = borsh::from_slice(&bytes).unwrap();
            edit(&mut value);
            borsh::to_vec(&value).unwrap()
        }))
    }

    pub fn frames<T: BorshSerialize + BorshDeserialize + 'static>(edit: fn(&mut T)) -> Self {
        Self::Edit(Arc::new(move |bytes| {
            let mut reader = FrameReader::default();
            reader.push(&bytes);
            let mut items: Vec<T> = std::iter::from_fn(|| reader.pop().unwrap()).collect();
            items.iter_mut().for_each(edit);
            items.iter().flat_map(frame).collect()
        }))
    }
}

pub struct Relay {
    pub url: String,
    paths: Arc<Mutex<Vec<String>>>,
    _runtime: Runtime,
}

impl Relay {
    /// Passes requests to `upstream`, but for those whose path holds `route`.
    pub fn new(upstream: &str, route: &'static str, fault: Fault) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let listener = runtime.block_on(listen_beside(upstream));
        let (url, paths) =
            (format!("http://{}", listener.local_addr().unwrap()), Arc::<Mutex<Vec<_>>>::default());
        let http = reqwest::Client::builder()
            .no_proxy()
            .http2_prior_knowledge()
            .tls_certs_only([])
            .build()
            .unwrap();
        let (upstream, seen) = (upstream.to_owned(), paths.clone());
        let answer = move |request: Request| async move {
            let path = request.uri().path_and_query().unwrap().to_string();
            // Requests that arrive together must each get a number of their own.
            let count = {
                let mut seen = seen.lock();
                seen.push(path.clone());
                seen.iter().filter(|path| is_of(route, path)).count()
            };
            let (parts, body) = request.into_parts();
            let body = axum::body::to_bytes(body, usize::MAX).await.unwrap_or_default();
            let passed = match &fault {
                Fault::NoQuery if is_of(route, &path) => parts.uri.path(),
                Fault::Instead(other) if is_of(route, &path) => other,
                Fault::Query(more) if is_of(route, &path) => &format!("{path}&{more}"),
                _ => &path,
            };
            let onward =
                http.request(parts.method, upstream + passed).headers(parts.headers).body(body);
            let fault = match fault {
                Fault::Pruning(first) => Fault::PrunedBelow(first.load(Ordering::Relaxed)),
                fault => fault,
            };
            let fault = match fault {
                Fault::Times(times, fault) => (count <= times).then_some(*fault),
                Fault::While(is_on, fault) => is_on.load(Ordering::Relaxed).then_some(*fault),
                Fault::PrunedBelow(first) => {
                    let from = path.split(['?', '&']).find_map(|it| it.strip_prefix("from="));
                    let is_pruned = from.is_some_and(|from| from.parse::<u64>().unwrap() < first);
                    is_pruned.then_some(Fault::Refuse(ErrorCode::Pruned))
                }
                Fault::NeedsHash => {
                    (!path.contains("hash_before=")).then_some(Fault::Refuse(ErrorCode::Pruned))
                }
                fault => Some(fault),
            };
            let answer = relay(onward, fault.filter(|_| is_of(route, &path))).await;
            let answer = answer.unwrap_or_else(|_| StatusCode::BAD_GATEWAY.into_response());
            // The client asks again with a token. That is one request, which must not miss its fault.
            if answer.status() == StatusCode::UNAUTHORIZED {
                let mut seen = seen.lock();
                let place = seen.iter().rposition(|it| *it == path).unwrap();
                seen.remove(place);
            }
            answer
        };
        runtime.spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
        Self { url, paths, _runtime: runtime }
    }

    /// The paths that were asked for and that hold `route`.
    pub fn requests(&self, route: &str) -> Vec<String> {
        self.paths.lock().iter().filter(|path| is_of(route, path)).cloned().collect()
    }
}

/// A pass names the relay's URL, and a node takes any loopback address with its own port for itself. So
/// the relay listens on that port at another such address, and no node needs a restart to list it.
async fn listen_beside(upstream: &str) -> TcpListener {
    static HOSTS: AtomicU32 = AtomicU32::new(Ipv4Addr::LOCALHOST.to_bits() + 1);
    let port = reqwest::Url::parse(upstream).unwrap().port().unwrap();
    let host = Ipv4Addr::from_bits(HOSTS.fetch_add(1, Ordering::Relaxed));
    TcpListener::bind((host, port)).await.unwrap()
}

/// Whether `path` holds one of the parts of `route` between bars. A `$` stands for its end.
fn is_of(route: &str, path: &str) -> bool {
    route.split('|').any(|part| format!("{path}$").contains(part))
}

fn refusal(code: ErrorCode) -> Response {
    let body = axum::Json(ErrorBody { error: code.because("the relay says so") });
    (StatusCode::from_u16(code.status()).unwrap(), body).into_response()
}

async fn relay(onward: reqwest::RequestBuilder, fault: Option<Fault>) -> reqwest::Result<Response> {
    Ok(match fault {
        None
        | Some(
            Fault::Times(..)
            | Fault::While(..)
            | Fault::PrunedBelow(_)
            | Fault::Pruning(_)
            | Fault::NeedsHash
            | Fault::NoQuery
            | Fault::Query(_)
            | Fault::Instead(_),
        ) => {
            let answer = onward.send().await?;
            (answer.status(), Body::from_stream(answer.bytes_stream())).into_response()
        }
        Some(Fault::Thin) => {
            let answer = onward.send().await?;
            let (status, bytes) = (answer.status(), answer.bytes().await?);
            let next = async |mut rest: Bytes| {
                tokio::time::sleep(std::time::Duration::from_millis(125)).await;
                let piece = rest.split_to(rest.len().min(16_000));
                (!piece.is_empty()).then_some((Ok::<_, Infallible>(piece), rest))
            };
            (status, Body::from_stream(futures_util::stream::unfold(bytes, next))).into_response()
        }
        Some(Fault::Begin(bytes)) => {
            use futures_util::{StreamExt, stream};
            let start = stream::iter([Ok::<_, Infallible>(bytes)]);
            Body::from_stream(start.chain(stream::pending())).into_response()
        }
        Some(Fault::Mute) => {
            let answer = onward.send().await?;
            let (status, bytes) = (answer.status(), answer.bytes().await?);
            if status == StatusCode::UNAUTHORIZED {
                return Ok((status, bytes).into_response());
            }
            std::future::pending().await
        }
        Some(Fault::Lose) => {
            let answer = onward.send().await?;
            match answer.status() {
                StatusCode::OK => refusal(ErrorCode::Undecided),
                status => (status, answer.bytes().await?).into_response(),
            }
        }
        Some(Fault::Hang) => std::future::pending().await,
        Some(Fault::Swallow) => {
            Body::from_stream(futures_util::stream::pending::<Result<Bytes, Infallible>>())
                .into_response()
        }
        Some(fault @ (Fault::Drip | Fault::Idle)) => {
            let drip = async |bytes: Bytes| {
                tokio::time::sleep(std::time::Duration::from_millis(250)).await;
                Some((Ok::<_, Infallible>(bytes.clone()), bytes))
            };
            let bytes =
                if matches!(fault, Fault::Idle) { vec![1, 0, 0, 0, 0] } else { vec![0; 32 << 10] };
            Body::from_stream(futures_util::stream::unfold(bytes.into(), drip)).into_response()
        }
        Some(Fault::Refuse(code)) => refusal(code),
        Some(Fault::Edit(edit)) => {
            let answer = onward.send().await?;
            let (status, bytes) = (answer.status(), answer.bytes().await?);
            (status, if status.is_success() { edit(bytes) } else { bytes.into() }).into_response()
        }
    })
}
