//! The HTTP API.

mod connections;
mod extract;
mod feed;
mod metrics;
mod routes;
mod server;

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Instant;

use keyturn_api::ApiError;
use keyturn_crypto::Hash;
use keyturn_protocol::admission;
use parking_lot::Mutex;
use tokio::runtime;

use self::connections::Connections;
use self::feed::Seen;
use self::metrics::Metrics;
use crate::Handle;
use crate::admission::AdmissionShell;
use crate::reader::{Reader, read_threads};

/// What all requests share.
struct App {
    handle: Handle,
    /// The genesis hash.
    network: Hash,
    started: Instant,
    reader: Reader,
    admission: Arc<AdmissionShell>,
    connections: Arc<Connections>,
    metrics: Metrics,
    seen: Mutex<Seen>,
}

/// Serves the API on this thread for as long as the node runs.
pub fn serve(handle: Handle, listener: TcpListener) -> anyhow::Result<()> {
    let threads = read_threads()?;
    let reader = Reader::new(handle.clone(), &threads);
    let app = Arc::new(App {
        started: Instant::now(),
        network: handle.genesis.hash(),
        admission: Arc::new(AdmissionShell::new(handle.clone(), reader.clone())),
        handle,
        reader,
        connections: Arc::default(),
        metrics: Metrics::default(),
        seen: Mutex::default(),
    });
    let runtime = runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(1)
        .thread_name("api-check")
        .build()?;
    listener.set_nonblocking(true)?;
    runtime.block_on(async {
        let listener = tokio::net::TcpListener::from_std(listener)?;
        // Biased, so that receipts go out before new work is taken in.
        tokio::select! {
            biased;
            () = feed::follow(&app) => {}
            () = app.admission.clone().admit() => {}
            () = server::run(listener, routes::router(app.clone()), app.connections.clone()) => {}
        }
        Ok(())
    })
}

impl App {
    fn require_caught_up(&self) -> Result<(), ApiError> {
        admission::require_caught_up(&self.handle.view.borrow().status)
    }
}
