//! The HTTP API.

mod currency;
mod extract;
mod feed;
mod gaps;
mod metrics;
mod milestones;
mod network;
mod routes;
mod status;

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Instant;

use keyturn_crypto::Hash;
use keyturn_mesh::descriptors::Descriptors;
use keyturn_serve::{Connections, server};
use parking_lot::Mutex;
use tokio::runtime;
use tokio::sync::Semaphore;
use tokio::sync::mpsc::unbounded_channel;

use self::feed::Seen;
use self::metrics::Metrics;
use crate::Handle;
use crate::admission::AdmissionShell;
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
    let reader = Reader::new(handle.clone(), &threads)?;
    let descriptors = Descriptors::of_this_process();
    let (doubted, to_confirm) = unbounded_channel();
    let app = Arc::new(App {
        started: Instant::now(),
        network: handle.genesis.hash(),
        admission: Arc::new(AdmissionShell::new(
            handle.clone(),
            reader.clone(),
            runtime.handle().clone(),
            doubted,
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
    runtime.spawn(app.clone().confirm_refusals(to_confirm));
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
            server::run(admin, None, everything, Connections::new(descriptors.operators)).await
        };
        // Biased, so that receipts go out before new work is taken in.
        tokio::select! {
            biased;
            () = feed::follow(&app) => Ok(()),
            failed = server::run(api, None, public, app.connections.clone()) => Ok(failed?),
            failed = operators => Ok(failed?),
        }
    })
}

impl App {
    /// Runs a read for a stream of history, in turn with those of all other such streams.
    async fn in_bulk<T>(&self, read: impl Future<Output = T>) -> T {
        let _turn = self.bulk_turns.acquire().await;
        read.await
    }
}
