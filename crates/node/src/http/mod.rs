//! The HTTP API.

mod access;
mod currency;
mod declines;
mod extract;
mod feed;
mod followed;
mod gaps;
mod hindrance;
mod metrics;
mod milestones;
mod network;
mod routes;
mod senders;
mod status;

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Instant;

use axum::Extension;
use keyturn_crypto::Hash;
use keyturn_mesh::descriptors::Descriptors;
use keyturn_serve::{Connections, Sharing, server};
use parking_lot::Mutex;
use tokio::runtime;
use tokio::sync::Semaphore;
use tokio::sync::mpsc::unbounded_channel;

use self::access::{Doorkeeper, Names, OnAdminAddress};
use self::feed::Seen;
use self::followed::Followed;
use self::metrics::Metrics;
use crate::Handle;
use crate::admission::AdmissionShell;
use crate::priority::Priority;
use crate::reader::Reader;

/// How many reads for streams of history may be queued at the read threads, so that any other
/// request waits for only so many, however many streams there are.
const BULK_READS: usize = 2;
/// A node takes this many clients, and as many more for each worker, if it may open so many files.
const CONNECTIONS_A_WORKER: usize = 8192;

/// What all requests share.
struct App {
    handle: Handle,
    /// The genesis hash.
    network: Hash,
    started: Instant,
    doorkeeper: Arc<Doorkeeper>,
    names: Names,
    reader: Reader,
    /// Verifies the orders that come to a closed network without their senders' tokens.
    verifier: Reader,
    admission: Arc<AdmissionShell>,
    connections: Arc<Connections>,
    shared_commits: routes::SharedCommits,
    followed: Arc<Followed>,
    bulk_turns: Semaphore,
    metrics: Metrics,
    seen: Mutex<Seen>,
}

/// Serves the API for as long as the node runs. This thread follows the chain, and others take requests.
pub fn serve(handle: Handle, api: TcpListener, admin: Option<TcpListener>) -> anyhow::Result<()> {
    let (certificate, tls) = handle.home.tls(&handle.config)?.unzip();
    let (network, ledger) = (handle.genesis.hash(), handle.ledger.clone());
    let (workers, mut builder) =
        (handle.config.workers.get(), runtime::Builder::new_multi_thread());
    let runtime = builder.worker_threads(workers).thread_name("api-http").enable_all().build()?;
    let reader = Reader::new(handle.clone())?;
    let descriptors = Descriptors::of_this_process();
    let clients = descriptors.clients.min((workers + 1) * CONNECTIONS_A_WORKER);
    let sharing = Sharing { classify: routes::classify, mbit_s: handle.config.api_rate() };
    let (doubted, to_confirm) = unbounded_channel();
    let app = Arc::new(App {
        started: Instant::now(),
        network,
        doorkeeper: Doorkeeper::new(network, ledger, handle.board.clone()).into(),
        names: Names::new(&handle.config, certificate)?,
        admission: Arc::new(AdmissionShell::new(
            handle.clone(),
            reader.for_payments()?,
            runtime.handle().clone(),
            doubted,
        )),
        handle,
        verifier: reader.for_payments()?,
        reader,
        connections: Connections::shared(clients, sharing),
        followed: Arc::default(),
        shared_commits: Default::default(),
        bulk_turns: Semaphore::new(BULK_READS),
        metrics: Metrics::default(),
        seen: Mutex::default(),
    });
    let admission = app.admission.clone();
    std::thread::Builder::new().name("api-check".into()).spawn(move || admission.run_checks())?;
    let (followed, blocks) = (app.followed.clone(), app.handle.commits.subscribe());
    std::thread::Builder::new().name("api-follow".into()).spawn(move || {
        Priority::Reduced.apply_to_this_thread();
        followed.run(blocks);
    })?;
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
            let everything = everything.layer(Extension(OnAdminAddress));
            server::run(admin, None, everything, Connections::new(descriptors.operators)).await
        };
        // Biased, so that receipts go out before new work is taken in.
        tokio::select! {
            biased;
            () = feed::follow(&app) => Ok(()),
            failed = server::run(api, tls, public, app.connections.clone()) => Ok(failed?),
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
