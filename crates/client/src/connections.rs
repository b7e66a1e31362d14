//! How the connections to one node are opened, and when they are given up.

use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use reqwest::Url;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::sync::oneshot;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Longer than a node waits for a commit, so that its own answer comes first.
const READ_TIMEOUT: Duration = Duration::from_secs(40);
/// A request that times out leaves its HTTP/2 connection in use, so only a ping finds one that a
/// balancer keeps open and no longer serves.
const PING_AFTER_SILENCE: Duration = Duration::from_secs(5);
/// On a thin link the ping waits behind all that is being sent.
const PING_TIMEOUT: Duration = Duration::from_secs(20);
/// Room for several certificates in flight, so that flow control never costs a round trip.
const STREAM_WINDOW_BYTES: u32 = 8 << 20;

#[derive(Clone)]
pub(crate) struct Connections {
    /// HTTP/2 if it is plain. With TLS, the handshake chooses.
    pub first: reqwest::Client,
    /// HTTP/1.1, for a plain proxy. Nothing tells a client beforehand that one is there.
    pub fallback: Option<reqwest::Client>,
    /// Which of the two has worked since the last failure.
    pub working: Option<reqwest::Client>,
}

impl Connections {
    pub fn new(url: &Url) -> reqwest::Result<Self> {
        let builder = || {
            reqwest::Client::builder()
                .redirect(reqwest::redirect::Policy::none())
                .dns_resolver(LiveAddress(url.clone()))
                .connect_timeout(CONNECT_TIMEOUT)
                .read_timeout(READ_TIMEOUT)
                .http2_keep_alive_interval(PING_AFTER_SILENCE)
                .http2_keep_alive_timeout(PING_TIMEOUT)
                .http2_initial_stream_window_size(STREAM_WINDOW_BYTES)
                .http2_initial_connection_window_size(4 * STREAM_WINDOW_BYTES)
        };
        if url.scheme() == "https" {
            return Ok(Self { first: builder().build()?, fallback: None, working: None });
        }
        // Plain HTTP/2 passes no forward proxy, and needs none of the system's root certificates.
        let plain = || builder().no_proxy().tls_certs_only([]);
        let (first, fallback) = (plain().http2_prior_knowledge(), plain().http1_only());
        Ok(Self { first: first.build()?, fallback: Some(fallback.build()?), working: None })
    }
}

/// Resolves the host of this URL to an address that takes a call. `reqwest` would try the addresses
/// of one family in turn, and a probe gives up before it has got past a silent one.
struct LiveAddress(Url);

impl Resolve for LiveAddress {
    fn resolve(&self, name: Name) -> Resolving {
        // Any other name is a proxy's, whose port is not known here.
        let is_node = self.0.host_str() == Some(name.as_str());
        let port = self.0.port_or_known_default().filter(|_| is_node);
        let look_up = move || -> std::io::Result<Vec<SocketAddr>> {
            let all = Vec::from_iter((name.as_str(), port.unwrap_or(0)).to_socket_addrs()?);
            if port.is_none() || all.len() < 2 {
                return Ok(all);
            }
            Ok(vec![keyturn_dial::connect(all, CONNECT_TIMEOUT)?.peer_addr()?])
        };
        Box::pin(async move {
            // A runtime that shuts down would wait for a blocking task of its own.
            let (answer, answered) = oneshot::channel();
            std::thread::Builder::new().spawn(move || drop(answer.send(look_up())))?;
            Ok(Box::new(answered.await??.into_iter()) as Addrs)
        })
    }
}
