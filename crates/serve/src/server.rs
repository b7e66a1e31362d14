//! Accepts connections and speaks HTTP/1.1 and HTTP/2 on them.

use std::io;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::Router;
use axum::body::HttpBody;
use axum::extract::Request;
use axum::http::HeaderValue;
use axum::http::header::CACHE_CONTROL;
use axum::response::Response;
use bytes::Bytes;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use keyturn_api::limits::MAX_REQUEST_BYTES;
use tokio::net::{TcpListener, TcpStream};

use super::connections::{Charge, Connection, Connections};
use super::held_body::HeldBody;
pub use super::tls::TlsAcceptor;

const MAX_HEAD_BYTES: u32 = 16 << 10;
/// About what a field of a head takes in memory, besides its text.
const FIELD_OVERHEAD_BYTES: usize = 160;
/// About what the library keeps of an answer until it has written its head.
const UNWRITTEN_HEAD_BYTES: usize = 4 << 10;
const NO_STORE: &str = "no-store";
const MAX_STREAMS: u32 = 8192;
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 16 << 10;
const ACCEPT_RETRY: Duration = Duration::from_millis(10);

/// Ends only if the listener cannot be used at all.
pub async fn run(
    listener: std::net::TcpListener,
    tls: Option<TlsAcceptor>,
    router: Router,
    connections: Arc<Connections>,
) -> io::Result<()> {
    LazyLock::force(&super::process::STARTED);
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    let builder = Arc::new(builder());
    let router = TowerToHyperService::new(router);
    loop {
        let permit = connections.room_for_a_socket().await;
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                // The usual cause is that the whole machine is short of files or memory.
                tracing::warn!(%error, "cannot accept an HTTP connection");
                connections.evict_quietest();
                tokio::time::sleep(ACCEPT_RETRY).await;
                continue;
            }
        };
        if configure(&socket).is_err() {
            continue;
        }
        let connection = connections.accept(address.ip());
        let (builder, router, tls) = (builder.clone(), router.clone(), tls.clone());
        tokio::spawn(async move {
            let service = service_fn(|request| answer(&router, connection.clone(), request));
            match tls {
                None => {
                    connection
                        .supervise(builder.serve_connection(TokioIo::new(socket), service))
                        .await
                }
                Some(tls) => {
                    // Boxed, so that a plain connection's task has no room for it.
                    let serve = Box::pin(async {
                        let (socket, certificate_ends) = tls.accept(socket).await?;
                        tokio::select! {
                            biased;
                            () = certificate_ends => Ok(()),
                            served = builder.serve_connection(TokioIo::new(socket), service) => served,
                        }
                    });
                    connection.supervise(serve).await;
                }
            }
            drop(permit);
        });
    }
}

fn configure(socket: &TcpStream) -> io::Result<()> {
    // What the kernel has queued escapes the bound on held bytes, and it would queue megabytes for
    // a client that does not read. Bytes in flight are not limited by this, so speed is not either.
    #[cfg(target_os = "linux")]
    {
        let socket = socket2::SockRef::from(socket);
        socket.set_tcp_notsent_lowat(UNSENT_BYTES)?;
        socket.set_tcp_user_timeout(Some(keyturn_api::limits::IDLE_TIMEOUT))?;
    }
    keyturn_dial::widen_window(socket)?;
    socket.set_nodelay(true)
}

fn builder() -> Builder<TokioExecutor> {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().max_buf_size(MAX_HEAD_BYTES as usize);
    // The largest request arrives with no round trip for flow control.
    let window = MAX_REQUEST_BYTES as u32;
    builder
        .http2()
        .max_header_list_size(MAX_HEAD_BYTES)
        .max_concurrent_streams(MAX_STREAMS)
        .initial_stream_window_size(window)
        .initial_connection_window_size(window);
    builder
}

fn head_bytes(request: &Request<Incoming>) -> usize {
    let fields = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len());
    let uri = request.uri();
    let target = [uri.authority().map(|it| it.as_str()), Some(uri.path()), uri.query()];
    let texts = target.into_iter().flatten().chain([request.method().as_str()]).map(str::len);
    fields.map(|text| text + FIELD_OVERHEAD_BYTES).chain(texts).sum()
}

/// Routes a request, and charges its connection for it and for each unwritten part of the answer.
fn answer(
    router: &TowerToHyperService<Router>,
    connection: Arc<Connection>,
    mut request: Request<Incoming>,
) -> impl Future<Output = io::Result<Response<HeldBody>>> + use<> {
    let overhead = connection.open_request(head_bytes(&request));
    let class = connection.classify(request.method(), request.uri());
    request.extensions_mut().insert(connection.clone());
    let handler = router.call(request);
    async move {
        let Ok(mut response) =
            connection.handle(class, handler).await.ok_or(io::ErrorKind::ConnectionAborted)?;
        if response.body().is_end_stream() {
            let charge = connection.charge(UNWRITTEN_HEAD_BYTES);
            response.headers_mut().insert(CACHE_CONTROL, ChargedField::value(charge));
        }
        // A shared cache knows no token, and would show an account's answers to whoever asks next.
        response.headers_mut().entry(CACHE_CONTROL).or_insert(HeaderValue::from_static(NO_STORE));
        Ok(response.map(|body| HeldBody::new(body, class, connection, overhead)))
    }
}

/// The library drops an empty body at once, and keeps the head until the socket takes it. So a field of
/// that head carries the charge.
struct ChargedField {
    _charge: Charge,
}

impl ChargedField {
    fn value(_charge: Charge) -> HeaderValue {
        let mut value = HeaderValue::from_maybe_shared(Bytes::from_owner(Self { _charge }))
            .expect("it is ASCII");
        // The table of header compression would keep any other value after it is written.
        value.set_sensitive(true);
        value
    }
}

impl AsRef<[u8]> for ChargedField {
    fn as_ref(&self) -> &[u8] {
        NO_STORE.as_bytes()
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::time::{sleep, timeout};

    use super::*;

    /// Time is paused, so it passes only once every task waits.
    #[tokio::test(start_paused = true)]
    async fn an_answer_with_no_body_counts_until_its_head_is_written() {
        const COUNT: u32 = 6000;
        let (all, moment) = (Connections::new(1), Duration::from_millis(1));
        let connection = all.accept([192, 0, 2, 1].into());
        let ((mut client, socket), router) =
            (tokio::io::duplex(64), TowerToHyperService::new(Router::new()));
        tokio::spawn(async move {
            let service = service_fn(|request| answer(&router, connection.clone(), request));
            builder().serve_connection(TokioIo::new(socket), service).await.is_ok()
        });
        client.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await.unwrap();
        for stream in (0..COUNT).map(|it| (2 * it + 1).to_be_bytes()) {
            let get = [&b"\0\0\x03\x01\x05"[..], &stream, b"\x82\x86\x84"].concat();
            client.write_all(&get).await.unwrap();
            sleep(moment).await;
        }
        assert!(all.held_bytes() > COUNT as usize / 2 * UNWRITTEN_HEAD_BYTES);
        timeout(moment, client.read_to_end(&mut Vec::new())).await.unwrap_err();
        assert!(all.held_bytes() < UNWRITTEN_HEAD_BYTES);
    }
}
