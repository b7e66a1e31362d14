//! Submission with failover. The same signed bytes are sent again, which never pays twice.

mod budget;
mod request;
mod ticket;

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use keyturn_api::limits::{MAX_REQUEST_BYTES, MAX_TRANSFERS};
use keyturn_chain::{Height, Transfer};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use self::budget::Budget;
use self::request::Request;
pub use self::ticket::{Answer, Pending};
use self::ticket::{Setback, Ticket};
use crate::member::State;
use crate::{Error, Light, feed};

/// The pause after a request to a node, for each request that it has open. A lone transfer leaves
/// at once, and a steady flow settles at about one request every 10 ms.
const PAUSE_PER_OPEN_REQUEST: Duration = Duration::from_micros(200);

/// Submits transfers through many nodes, and answers with verified receipts.
///
/// It keeps connections warm, probes nodes that are down, and follows the commit stream, until it
/// is dropped.
#[derive(Debug)]
pub struct Client {
    router: Arc<Router>,
    _tasks: JoinSet<()>,
}

/// What failover has done so far.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Transfers that were sent again, counted each time.
    pub resent: u64,
    /// Receipts and certificates that failed verification, and why the first did.
    pub lies: u64,
    pub first_lie: Option<Error>,
}

#[derive(Debug)]
struct Router {
    light: Light,
    runtime: Handle,
    /// One for each node. What waits in them is bounded by the callers' open [`Pending`]s.
    queues: Vec<mpsc::UnboundedSender<Arc<Ticket>>>,
    open_requests: Vec<AtomicU32>,
    budget: Mutex<Budget>,
    resent: AtomicU64,
    lies: Mutex<(u64, Option<Error>)>,
}

impl Client {
    /// Starts its tasks on the current Tokio runtime.
    pub fn start(light: Light) -> Self {
        let channels = light.pool().members.iter().map(|_| mpsc::unbounded_channel());
        let (queues, receivers): (Vec<_>, Vec<_>) = channels.unzip();
        let router = Arc::new(Router {
            light,
            runtime: Handle::current(),
            open_requests: queues.iter().map(|_| AtomicU32::new(0)).collect(),
            queues,
            budget: Mutex::new(Budget::new(Instant::now())),
            resent: AtomicU64::new(0),
            lies: Mutex::default(),
        });
        let mut tasks = JoinSet::new();
        for (index, queue) in receivers.into_iter().enumerate() {
            let light = router.light.clone();
            tasks.spawn(async move { light.pool().monitor(index).await });
            tasks.spawn(router.clone().send_queued(index, queue));
        }
        let own = router.clone();
        tasks.spawn(async move { feed::run(&own.light, |error| own.note_if_lie(error)).await });
        Self { router, _tasks: tasks }
    }

    pub fn light(&self) -> &Light {
        &self.router.light
    }

    /// Waits until a block is verified, and returns the newest verified height.
    pub async fn height(&self) -> Height {
        let mut heights = self.light().heights();
        let height = heights.wait_for(|&height| height > Height::GENESIS).await;
        *height.expect("the light client owns the sender")
    }

    /// Why no node is up, if none is.
    pub fn outage(&self) -> Option<Error> {
        let pool = self.light().pool();
        let errors = pool.members.iter().filter_map(|member| member.last_error());
        errors.max_by_key(Error::gravity).filter(|_| pool.count(State::Up) == 0)
    }

    /// Sends `transfer`, and keeps sending it until there is an answer. `entry` is the place in the
    /// list of nodes of the one to try first.
    pub fn submit(&self, transfer: Transfer, entry: Option<usize>) -> Pending {
        let (ticket, pending) = Ticket::new(transfer);
        let (members, now) = (&self.light().pool().members, Instant::now());
        self.router.budget.lock().earn(now);
        let usable = |&index: &usize| members.get(index).and_then(|m| m.cost(now)).is_some();
        match entry.filter(usable) {
            Some(index) => self.router.enqueue(index, ticket),
            None => self.router.route(ticket, None),
        }
        pending
    }

    pub fn statistics(&self) -> Statistics {
        let (lies, first_lie) = self.router.lies.lock().clone();
        Statistics { resent: self.router.resent.load(Relaxed), lies, first_lie }
    }
}

impl Router {
    fn enqueue(&self, index: usize, ticket: Arc<Ticket>) {
        // The queue is closed only once the client is dropped.
        let _ = self.queues[index].send(ticket);
    }

    /// Queues the transfer for a usable node, or for another try later.
    fn route(self: &Arc<Self>, ticket: Arc<Ticket>, avoid: Option<usize>) {
        let pool = self.light.pool();
        if let Some(index) = pool.choose(avoid) {
            return self.enqueue(index, ticket);
        }
        let setback = if pool.count(State::Up) > 0 { Setback::Busy } else { Setback::Outage };
        let pause = ticket.note_setback(setback).max(Duration::from_millis(10));
        self.route_after(pause, ticket, avoid);
    }

    fn route_after(self: &Arc<Self>, pause: Duration, ticket: Arc<Ticket>, avoid: Option<usize>) {
        if pause.is_zero() {
            return self.route(ticket, avoid);
        }
        let router = self.clone();
        self.runtime.spawn(async move {
            sleep(pause).await;
            if ticket.is_open() && !router.queues[0].is_closed() {
                router.route(ticket, avoid);
            }
        });
    }

    /// Turns one node's queue into requests.
    async fn send_queued(
        self: Arc<Self>,
        index: usize,
        mut queue: mpsc::UnboundedReceiver<Arc<Ticket>>,
    ) {
        let member = &self.light.pool().members[index];
        let mut waiting = Vec::new();
        while queue.recv_many(&mut waiting, usize::MAX).await > 0 {
            waiting.retain(|ticket| ticket.is_open());
            if member.cost(Instant::now()).is_none() {
                waiting.drain(..).for_each(|ticket| self.route(ticket, Some(index)));
            }
            while !waiting.is_empty() {
                let tickets = waiting.drain(..request_len(&waiting));
                self.runtime.spawn(Request::new(self.clone(), index, tickets).run());
            }
            sleep(PAUSE_PER_OPEN_REQUEST * self.open_requests[index].load(Relaxed)).await;
        }
    }

    fn note_if_lie(&self, error: &Error) {
        if matches!(error, Error::BadAnswer { .. } | Error::Distrust(_)) {
            let (count, first) = &mut *self.lies.lock();
            *count += 1;
            first.get_or_insert_with(|| error.clone());
        }
    }
}

/// How many of `tickets` fit in one request. An oversized one goes alone, for the node to refuse.
fn request_len(tickets: &[Arc<Ticket>]) -> usize {
    let mut bytes = size_of::<u32>();
    let fits = |ticket: &&Arc<Ticket>| {
        bytes += ticket.bytes;
        bytes <= MAX_REQUEST_BYTES
    };
    tickets.iter().take(MAX_TRANSFERS).take_while(fits).count().max(1)
}
