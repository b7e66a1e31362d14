//! A bank's gateway: it pays from one account for callers that speak plain HTTP, and answers only
//! with what it has verified. No repeat of a request rests on anything that it keeps (journal/gateway.md).

mod asset_terms;
mod clock;
pub mod cursor;
mod log;
mod members;
mod messaging;
mod metrics;
mod open_holds;
pub mod paths;
mod post;
mod present;
mod readiness;
mod refusal;
mod routes;
mod secret;
mod times;
mod token;
mod waiting;
pub mod wire;

use std::convert::Infallible;
use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use keyturn_chain::{Checkpoint, Height, ProofFile, Subject};
use keyturn_client::{Light, Search, Teller, UsedNames};
use keyturn_serve::server::{self, TlsAcceptor};
use keyturn_serve::{Connections, process};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use self::clock::Clock;
pub use self::messaging::Messaging;
use self::metrics::Metrics;
use self::open_holds::OpenHolds;
use self::post::Post;
use self::present::Present;
use self::readiness::Readiness;
use self::refusal::{Answer, Refusal};
pub use self::secret::Secret;
use self::times::Times;
pub use self::token::{Token, Tokens};
pub use keyturn_serve::tls::read_tls;

/// Room for all the payments that a teller takes, so that a caller hears "busy" before it loses its
/// connection.
const MAX_HELD_BYTES: usize = 512 << 20;
/// Open files that callers cannot take from the links to nodes, the keys and the log.
const RESERVED_FILES: usize = 512;
/// Open requests to pay, as many as a teller takes.
const MAX_PAYMENTS: usize = 32_768;
/// How long a further one waits for a place. A refusal costs half as much as a payment, so callers that
/// are refused at once, and repeat, leave no time for the payments that would make room.
const PLACE_PATIENCE: Duration = Duration::from_secs(2);
const MAX_READS: usize = 256;
/// Requests to accept or decline a hold.
const MAX_ENDS: usize = 16_384;
/// Each is held in memory.
const MAX_STATEMENTS: usize = 4;
/// Lists of incoming payments that are being read. Further ones wait their turn.
const MAX_LISTS: usize = 16;
/// Messages that are being parsed, which takes many times their size. Further ones wait their turn.
const MAX_PARSED: usize = 4;
/// The transactions of all open messages. That leaves a third of the teller's room to other payments.
const MAX_TRANSACTIONS: usize = 2 * keyturn_iso20022::MAX_TRANSACTIONS;
/// Under the time after which the server closes a silent connection.
const READ_TIMEOUT: Duration = Duration::from_secs(50);
/// How long a gateway that is told to stop waits for the payments that it has taken.
const STOP_PATIENCE: Duration = READ_TIMEOUT;
/// Time for answers to reach their sockets.
const STOP_PAUSE: Duration = Duration::from_millis(250);
/// How long the last reading of a dated account's statement may delay a stop.
const NAMES_PATIENCE: Duration = Duration::from_secs(5);

pub struct Gateway {
    pub teller: Teller,
    /// Those of a dated account, which the chain forgets.
    pub names: Option<UsedNames>,
    /// Where look-ups find the account's orders from before protocol version 5.
    pub search: Search,
    /// Reads the checkpoint that the operators have published by now.
    pub published: Box<dyn Fn() -> anyhow::Result<Option<Checkpoint>> + Send + Sync>,
    pub messaging: Messaging,
    pub tokens: Tokens,
    pub tls: Option<TlsAcceptor>,
}

/// What all requests share.
struct App {
    gateway: Gateway,
    connections: Arc<Connections>,
    readiness: Readiness,
    clock: Clock,
    metrics: Metrics,
    refusals: log::Refusals,
    times: Times,
    present: Present,
    payments: Semaphore,
    reads: Semaphore,
    statements: Arc<Semaphore>,
    lists: Semaphore,
    parsed: Arc<Semaphore>,
    transactions: Arc<Semaphore>,
    ends: Arc<Semaphore>,
    open_holds: OpenHolds,
    post: Post,
    waiting: waiting::Waiting,
    queued_reads: Semaphore,
    /// Each open request that may sign holds a clone.
    signing: Arc<()>,
}

impl Gateway {
    /// Serves until `stop` returns, and then until the payments that it has taken are answered.
    pub async fn serve(self, listener: TcpListener, stop: impl Future) -> io::Result<()> {
        let files = process::raise_open_files();
        let most = files.saturating_sub(RESERVED_FILES).max(files / 2);
        let (connections, tls) = (Connections::holding(most, MAX_HELD_BYTES), self.tls.clone());
        let app = Arc::new(App {
            open_holds: OpenHolds::start(self.teller.light().clone()),
            post: Post::start(self.teller.light().clone(), self.teller.account()),
            waiting: Default::default(),
            gateway: self,
            connections: connections.clone(),
            readiness: Readiness::default(),
            clock: Clock::default(),
            metrics: Metrics::default(),
            refusals: log::Refusals::default(),
            times: Times::default(),
            present: Present::default(),
            ends: Semaphore::new(MAX_ENDS).into(),
            queued_reads: Semaphore::new(MAX_READS),
            signing: Arc::default(),
            payments: Semaphore::new(MAX_PAYMENTS),
            reads: Semaphore::new(MAX_READS),
            statements: Semaphore::new(MAX_STATEMENTS).into(),
            lists: Semaphore::new(MAX_LISTS),
            parsed: Semaphore::new(MAX_PARSED).into(),
            transactions: Semaphore::new(MAX_TRANSACTIONS).into(),
        });
        let (account, address) = (app.teller().account(), listener.local_addr()?);
        tracing::info!(%account, %address, tls = tls.is_some(), "serving");
        let messaging = &app.gateway.messaging;
        let roll = messaging.members.last().roll;
        if messaging::require_directory(&roll).is_ok()
            && let Err(refusal) = messaging.secret.get(roll.mailbox.as_ref()).await
        {
            tracing::warn!(cause = refusal.body.error.message, "it takes no ISO 20022 message");
        }
        tokio::select! {
            failed = server::run(listener, tls, routes::router(app.clone()), connections) => failed,
            never = app.clock.watch(app.light()) => match never {},
            never = app.readiness.watch(&app) => match never {},
            never = app.readiness.watch_account(app.light(), account) => match never {},
            never = app.index_references() => match never {},
            () = app.finish_after(stop) => Ok(()),
        }
    }
}

impl App {
    fn teller(&self) -> &Teller {
        &self.gateway.teller
    }

    fn light(&self) -> &Light {
        self.teller().light()
    }

    fn require_ready(&self) -> Answer<()> {
        self.readiness.check()?;
        match self.gateway.names.as_ref().is_none_or(UsedNames::is_built) {
            true => Ok(()),
            false => Err(Refusal::new(503, "indexing", "it is reading the account's statement")),
        }
    }

    /// Whoever has a later checkpoint than `subject` takes only a path to that one.
    async fn prove(&self, subject: Subject) -> Answer<ProofFile> {
        let unread = |error| Refusal::new(503, "bad_checkpoint", format_args!("{error:#}"));
        let published = (self.gateway.published)().map_err(unread)?;
        Ok(self.light().prove_to_anyone(subject, published).await?)
    }

    /// Runs a read within the limits on their number and their time.
    async fn read<T>(&self, read: impl Future<Output = Answer<T>>) -> Answer<T> {
        let _place = self.reads.try_acquire().map_err(|_| Refusal::busy("reads"))?;
        in_time(read).await
    }

    /// Runs a read that an order needs. Its callers queue, since a whole burst may be repeated.
    async fn queued_read<T>(&self, read: impl Future<Output = Answer<T>>) -> Answer<T> {
        in_time(async {
            let _turn = self.queued_reads.acquire().await;
            read.await
        })
        .await
    }

    async fn index_references(&self) -> Infallible {
        let has_failed = AtomicBool::new(false);
        let on_step = |reached: keyturn_client::Result<Height>| match (
            has_failed.swap(reached.is_err(), Relaxed),
            reached,
        ) {
            (_, Ok(height)) => self.metrics.indexed_height.store(height.0, Relaxed),
            (false, Err(error)) => tracing::warn!(%error, "cannot index the account's references"),
            (true, Err(_)) => {}
        };
        self.light().index_references(self.teller().account(), on_step).await
    }

    async fn finish_after(&self, stop: impl Future) {
        stop.await;
        self.readiness.stop();
        tracing::info!(waiting = self.teller().counts().waiting, "stopping");
        let answered = async {
            while Arc::strong_count(&self.signing) > 1 {
                sleep(STOP_PAUSE).await;
            }
        };
        drop(timeout(STOP_PATIENCE, answered).await);
        if let Some(names) = &self.gateway.names {
            drop(timeout(NAMES_PATIENCE, names.keep()).await);
        }
        sleep(STOP_PAUSE).await;
    }
}

async fn in_time<T>(read: impl Future<Output = Answer<T>>) -> Answer<T> {
    let late = |_| {
        let seconds = READ_TIMEOUT.as_secs();
        Refusal::new(504, "timeout", format_args!("the nodes proved no answer within {seconds} s"))
    };
    timeout(READ_TIMEOUT, Box::pin(read)).await.map_err(late)?
}
