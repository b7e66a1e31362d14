//! The HTTP API.

mod connections;
mod extract;
mod feed;
mod metrics;
mod milestones;
mod network;
mod routes;
mod server;
mod status;

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Instant;

use keyturn_api::{ApiError, ErrorCode};
use keyturn_chain::Height;
use keyturn_crypto::Hash;
use keyturn_protocol::admission;
use parking_lot::Mutex;
use tokio::runtime;
use tokio::sync::Semaphore;

use self::connections::Connections;
use self::feed::Seen;
use self::metrics::Metrics;
use crate::Handle;
use crate::admission::AdmissionShell;
use crate::descriptors::Descriptors;
use crate::reader::{Reader, read_threads};

/// How many reads for streams of history may be queued at the read threads, so that any other
/// request waits for only so many, however many streams there are.
const BULK_READS: usize = 2;

/// What all requests share.
struct App {
    handle: Handle,
    /// The genesis hash.
    network: Hash,
    started: Instant,
    reader: Reader,
    admission: Arc<AdmissionShell>,
    connections: Arc<Connections>,
    shared_commits: routes::SharedCommits,
    bulk_turns: Semaphore,
    metrics: Metrics,
    seen: Mutex<Seen>,
}

/// Serves the API on this thread for as long as the node runs.
pub fn serve(handle: Handle, api: TcpListener, admin: Option<TcpListener>) -> anyhow::Result<()> {
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    let threads = read_threads()?;
    let reader = Reader::new(handle.clone(), &threads);
    let descriptors = Descriptors::of_this_process();
    let app = Arc::new(App {
        started: Instant::now(),
        network: handle.genesis.hash(),
        admission: Arc::new(AdmissionShell::new(
            handle.clone(),
            reader.clone(),
            runtime.handle().clone(),
        )),
        handle,
        reader,
        connections: Connections::new(descriptors.clients),
        shared_commits: Default::default(),
        bulk_turns: Semaphore::new(BULK_READS),
        metrics: Metrics::default(),
        seen: Mutex::default(),
    });
    let admission = app.admission.clone();
    std::thread::Builder::new().name("api-check".into()).spawn(move || admission.run_checks())?;
    runtime.block_on(async {
        let everything = routes::router(app.clone());
        let public = if admin.is_some() {
            routes::for_clients(everything.clone())
        } else {
            everything.clone()
        };
        // A flood of clients cannot take the operator's connections.
        let operators = async {
            let Some(admin) = admin else { return std::future::pending().await };
            server::run(admin, everything, Connections::new(descriptors.operators)).await
        };
        // Biased, so that receipts go out before new work is taken in.
        tokio::select! {
            biased;
            () = feed::follow(&app) => Ok(()),
            failed = server::run(api, public, app.connections.clone()) => Ok(failed?),
            failed = operators => Ok(failed?),
        }
    })
}

impl App {
    fn require_caught_up(&self) -> Result<(), ApiError> {
        let caught_up = admission::require_caught_up(&self.handle.view.borrow().status);
        caught_up.map_err(|error| self.blame_disk(error))
    }

    /// A node that waits for its disk is behind too, but the disk is what its operator must hear of.
    fn blame_disk(&self, error: ApiError) -> ApiError {
        match self.disk_trouble() {
            Some(disk) if error.code == ErrorCode::CatchingUp => error.code.because(disk),
            _ => error,
        }
    }

    /// For an answer that claims to be the chain's present state, unless the client accepts less.
    fn require_current(&self, accepts_stale: Option<bool>) -> Result<(), ApiError> {
        match accepts_stale {
            Some(true) => Ok(()),
            _ => admission::require_in_touch(&self.handle.view.borrow().status),
        }
    }

    /// Gives a block that is about to commit a moment. Behind a balancer, the client may have heard
    /// of it from a node that was quicker.
    async fn await_block(&self, height: Height) {
        const NEAR_BLOCKS: u32 = 2;
        if self.reader.tip().is_ok_and(|tip| tip < height && height <= tip + NEAR_BLOCKS.into()) {
            let patience = NEAR_BLOCKS * self.block_time();
            let _ = tokio::time::timeout(patience, self.reader.wait_for(height)).await;
        }
    }

    /// Runs a read for a stream of history, in turn with those of all other such streams.
    async fn in_bulk<T>(&self, read: impl Future<Output = T>) -> T {
        let _turn = self.bulk_turns.acquire().await;
        read.await
    }
}
