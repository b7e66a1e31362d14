//! Bounds on what clients can make a node hold: connections, and the bytes in flight on them.
//!
//! When a bound is reached, the connection that is most to blame is closed. Refusing newcomers
//! instead would let one stalled client lock all others out.

use std::any::Any;
use std::collections::{BTreeMap, BinaryHeap};
use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::Poll;

use axum::http::{Method, Uri};
use bytes::Bytes;
use keyturn_api::limits::IDLE_TIMEOUT;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until, timeout};

use crate::sharing::{Class, Pace, Sharing, Starts};

/// Requests that are being read or served, and answers that have not been written yet.
const MAX_HELD_BYTES: usize = 96 << 20;

/// The most that the longest answer counts for, so that a block of any size can be sent beside others.
const LONGEST_COUNTS_FOR: usize = MAX_HELD_BYTES / 2;

/// About what a request costs in tasks and buffers, whatever its size.
const REQUEST_OVERHEAD_BYTES: usize = 4 << 10;
/// The tables of an HTTP/2 connection never shrink, and keep about this much of each request that was
/// open at their peak.
const KEPT_REQUEST_BYTES: usize = 700;

/// How many requests of one connection may start before all other waiting tasks have run.
const STARTS_A_ROUND: usize = 16;
/// Each connection beyond so many raises the bound on bytes by room for one short request.
const FEW_CONNECTIONS: usize = 2048;
const OWN_BYTES: usize = 6 << 10;
/// A look for the connection that holds most waits for so many new bytes a connection, which pay for it.
const UNSEEN_BYTES: usize = 64;
/// A connection that makes more reads than this between two payments is no payer's.
const PAYERS_READS: usize = 16;
/// The quietest connection is sought among this many, and the next time among the next.
const COMPARED_CONNECTIONS: usize = 2048;
const IDLE_STEPS: u32 = 15;

/// Answers from this size on are worth recognising when several connections hold the same bytes.
const SHAREABLE_BYTES: usize = 4 << 10;

/// By their ids, which rise.
type Open = BTreeMap<u64, Arc<Connection>>;

pub struct Connections {
    most: usize,
    most_bytes: usize,
    /// One for each socket, which an evicted connection keeps until its task has closed it.
    sockets: Arc<Semaphore>,
    starts: Starts,
    classify: fn(&Method, &Uri) -> Class,
    pub(crate) pace: Pace,
    /// The id from which the next search for the quietest goes on.
    compared_to: AtomicU64,
    count: AtomicUsize,
    /// The connections that are [owed](Connection::owe) an answer.
    owed: AtomicUsize,
    charged_since_look: AtomicUsize,
    shared: Mutex<SharedBlocks>,
    open: Mutex<Open>,
    held: AtomicUsize,
    pub accepted: Counter,
    pub evicted: Counter,
}

/// A new block goes to every subscriber, but takes its memory once.
#[derive(Default)]
struct SharedBlocks {
    /// By length and address.
    holders: BTreeMap<(usize, usize), usize>,
    /// What the connections' charges count more than once.
    repeated_bytes: usize,
}

impl SharedBlocks {
    /// What the connections' charges may add up to.
    fn bound(&self, most_bytes: usize) -> usize {
        let longest = self.holders.last_key_value().map_or(0, |((length, _), _)| *length);
        most_bytes + self.repeated_bytes + longest.saturating_sub(LONGEST_COUNTS_FOR)
    }
}

pub struct Connection {
    id: u64,
    pub address: IpAddr,
    pub(crate) all: Arc<Connections>,
    is_open: AtomicBool,
    reads_since_payment: AtomicUsize,
    held: AtomicUsize,
    /// How many requests are open, and the most that have been.
    requests: AtomicUsize,
    most_requests: AtomicUsize,
    owed_answers: AtomicUsize,
    active_at: Mutex<Instant>,
    evict: Notify,
    starts: Starts,
    /// Held by its one piece that waits in each queue of the link, so that connections take turns.
    pub(crate) in_queue: [tokio::sync::Mutex<()>; 3],
    state: OnceLock<Arc<dyn Any + Send + Sync>>,
}

/// Bytes that count against a connection until this is dropped.
pub struct Charge {
    connection: Arc<Connection>,
    bytes: usize,
}

/// A request that counts against a connection until this is dropped.
pub struct OpenRequest(Charge);

/// An answer that a connection waits for until this is dropped.
pub struct Owed(Arc<Connection>);

struct Charged {
    bytes: Bytes,
    charge: Charge,
}

impl Connections {
    pub fn new(most: usize) -> Arc<Self> {
        Self::holding(most, MAX_HELD_BYTES)
    }

    /// As [`Self::new`], with another bound on the bytes in flight.
    pub fn holding(most: usize, most_bytes: usize) -> Arc<Self> {
        Self::with(most, most_bytes, Sharing::default())
    }

    /// As [`Self::new`], for a server that answers more than payments.
    pub fn shared(most: usize, sharing: Sharing) -> Arc<Self> {
        Self::with(most, MAX_HELD_BYTES, sharing)
    }

    fn with(most: usize, most_bytes: usize, Sharing { classify, mbit_s }: Sharing) -> Arc<Self> {
        let (count, owed, compared_to, charged_since_look) = Default::default();
        let (shared, open, held, accepted, evicted) = Default::default();
        // The one more is for the newcomer that takes another's place.
        let sockets = Arc::new(Semaphore::new(most + 1));
        let (starts, pace) = (Starts::new(Class::starts_a_round), Pace::new(mbit_s));
        Arc::new(Self {
            most,
            most_bytes,
            sockets,
            starts,
            classify,
            pace,
            compared_to,
            count,
            owed,
            charged_since_look,
            shared,
            open,
            held,
            accepted,
            evicted,
        })
    }

    /// Waits until one more socket may be opened. Keep the permit until that is closed.
    pub async fn room_for_a_socket(&self) -> OwnedSemaphorePermit {
        self.sockets.clone().acquire_owned().await.expect("it is never closed")
    }

    pub fn accept(self: &Arc<Self>, address: IpAddr) -> Arc<Connection> {
        let mut open = self.open.lock();
        if open.len() >= self.most {
            self.evict_quietest_of(&mut open);
        }
        let connection = Arc::new(Connection {
            id: self.accepted.inc(),
            address,
            all: self.clone(),
            is_open: AtomicBool::new(true),
            reads_since_payment: AtomicUsize::new(0),
            held: AtomicUsize::new(0),
            requests: AtomicUsize::new(0),
            most_requests: AtomicUsize::new(0),
            owed_answers: AtomicUsize::new(0),
            active_at: Mutex::new(Instant::now()),
            evict: Notify::new(),
            starts: Starts::new(|_| STARTS_A_ROUND),
            in_queue: Default::default(),
            state: OnceLock::new(),
        });
        open.insert(connection.id, connection.clone());
        self.count.store(open.len(), Relaxed);
        connection
    }

    pub fn count(&self) -> usize {
        self.count.load(Relaxed)
    }

    pub fn held_bytes(&self) -> usize {
        self.held.load(Relaxed).saturating_sub(self.shared.lock().repeated_bytes)
    }

    /// Closes the connection that has been quiet for longest, and if possible one that is owed nothing.
    pub fn evict_quietest(&self) {
        self.evict_quietest_of(&mut self.open.lock());
    }

    fn evict_quietest_of(&self, open: &mut Open) {
        let first = self.compared_to.load(Relaxed);
        let compared = open.range(first..).chain(open.range(..first)).take(COMPARED_CONNECTIONS);
        let compared = compared.inspect(|(id, _)| self.compared_to.store(**id, Relaxed));
        let worth = |it: &Connection| (it.owed_answers.load(Relaxed) > 0, *it.active_at.lock());
        let quietest = compared.min_by_key(|(_, it)| worth(it)).map(|(id, _)| *id);
        quietest.into_iter().for_each(|id| self.evict(open, id));
    }

    fn bound(&self) -> usize {
        self.most_bytes + OWN_BYTES * self.count().saturating_sub(FEW_CONNECTIONS)
    }

    fn make_room(&self) {
        // The total still counts connections that are closing, so it only tells when to look.
        if self.held.load(Relaxed) <= self.bound() || self.held_bytes() <= self.bound() {
            return;
        }
        if self.charged_since_look.load(Relaxed) < UNSEEN_BYTES * self.count() {
            return;
        }
        self.charged_since_look.store(0, Relaxed);
        let (mut open, shared) = (self.open.lock(), self.shared.lock());
        // Of two that read one long block, the first gets to its end.
        let mut held =
            BinaryHeap::from_iter(open.values().map(|it| (it.held.load(Relaxed), it.id)));
        let mut total: usize = held.iter().map(|(bytes, _)| bytes).sum();
        let most = shared.bound(self.bound());
        while total > most
            && let Some((bytes, id)) = held.pop()
        {
            self.evict(&mut open, id);
            total -= bytes;
        }
    }

    fn evict(&self, open: &mut Open, id: u64) {
        open[&id].evict.notify_one();
        self.evicted.inc();
        self.close(open, id);
    }

    fn close(&self, open: &mut Open, id: u64) {
        open.remove(&id).inspect(|connection| connection.is_open.store(false, Relaxed));
        self.count.store(open.len(), Relaxed);
    }
}

impl Connection {
    /// What the routes keep for this connection. All of one server's routes name the same type.
    pub fn state<T: Default + Send + Sync + 'static>(&self) -> Arc<T> {
        let state = self.state.get_or_init(|| Arc::<T>::default()).clone();
        state.downcast().expect("a server has one type of state")
    }

    pub fn charge(self: &Arc<Self>, bytes: usize) -> Charge {
        let mut charge = Charge { connection: self.clone(), bytes: 0 };
        charge.add(bytes);
        charge
    }

    pub fn open_request(self: &Arc<Self>, head_bytes: usize) -> OpenRequest {
        let open = self.requests.fetch_add(1, Relaxed) + 1;
        if self.most_requests.fetch_max(open, Relaxed) < open {
            self.held.fetch_add(KEPT_REQUEST_BYTES, Relaxed);
            self.all.held.fetch_add(KEPT_REQUEST_BYTES, Relaxed);
        }
        OpenRequest(self.charge(REQUEST_OVERHEAD_BYTES + head_bytes))
    }

    /// Makes room for `bytes` that do not exist yet. `None` if this connection is closed, for them or
    /// for anything else, and so nothing should be made for it.
    pub fn reserve(self: &Arc<Self>, bytes: usize) -> Option<Charge> {
        let charge = self.charge(bytes);
        self.all.make_room();
        self.is_open().then_some(charge)
    }

    /// Has newcomers take the places of other connections. `None` if so many are owed an answer that
    /// too few others would be left, so the caller should refuse the request.
    pub fn owe(self: &Arc<Self>) -> Option<Owed> {
        let (all, owed) = (&self.all, Owed(self.clone()));
        let is_first = self.owed_answers.fetch_add(1, Relaxed) == 0;
        let is_full = is_first && all.owed.fetch_add(1, Relaxed) >= all.most - all.most / 8;
        (!is_full).then_some(owed)
    }

    fn is_open(&self) -> bool {
        self.is_open.load(Relaxed)
    }

    /// The class of its next request.
    pub(crate) fn classify(&self, method: &Method, uri: &Uri) -> Class {
        let (class, reads) = ((self.all.classify)(method, uri), &self.reads_since_payment);
        match class {
            Class::Payment => reads.store(0, Relaxed),
            Class::Read if reads.fetch_add(1, Relaxed) >= PAYERS_READS => return Class::ManyReads,
            _ => {}
        }
        class
    }

    /// Runs a request's handler, in turn with those of other connections. `None` once this connection
    /// is closed: an HTTP/2 request has a task that outlives it, and no bound covers what that makes.
    pub async fn handle<T>(&self, class: Class, handler: impl Future<Output = T>) -> Option<T> {
        let start = (self.starts.take(class).await, self.all.starts.take(class).await);
        // A task that yields runs again after all that are waiting, and this request need not wait for it.
        tokio::spawn(async move {
            tokio::task::yield_now().await;
            drop(start);
        });
        let mut handler = pin!(handler);
        poll_fn(|context| match self.is_open() {
            true => handler.as_mut().poll(context).map(Some),
            false => Poll::Ready(None),
        })
        .await
    }

    /// The same bytes, which count against this connection until they have been written.
    pub fn hold(self: &Arc<Self>, bytes: Bytes) -> Bytes {
        let mut charge = self.charge(0);
        // Under the lock, so that no other thread sees the charge without the sharing.
        let mut shared = sharing_key(&bytes).map(|key| (self.all.shared.lock(), key));
        charge.raise(bytes.len());
        if let Some((shared, key)) = &mut shared {
            let holders = shared.holders.entry(*key).or_default();
            *holders += 1;
            shared.repeated_bytes += if *holders > 1 { bytes.len() } else { 0 };
        }
        Bytes::from_owner(Charged { charge, bytes })
    }

    /// Waits for something that the node owes the client. The connection is not idle meanwhile.
    pub async fn keep_open(&self, owed: impl Future<Output = ()>) {
        let mut owed = pin!(owed);
        while timeout(IDLE_TIMEOUT / 2, &mut owed).await.is_err() {
            self.note_progress();
        }
        self.note_progress();
    }

    /// Returns once nothing has moved for [`IDLE_TIMEOUT`]. The second half of that is counted in steps,
    /// so that a time for which this process was frozen counts as one step, and not against the client.
    async fn idle(&self) {
        let (mut since, mut steps) = (*self.active_at.lock(), 0);
        while steps < IDLE_STEPS {
            let quiet_from = Instant::now().max(since + IDLE_TIMEOUT / 2);
            sleep_until(quiet_from + IDLE_TIMEOUT / 2 / IDLE_STEPS).await;
            let active_at = *self.active_at.lock();
            (since, steps) = (active_at, if active_at == since { steps + 1 } else { 0 });
        }
    }

    /// Puts off the idle timeout.
    pub fn note_progress(&self) {
        *self.active_at.lock() = Instant::now();
    }

    /// Runs `serve` until it ends, or the connection is evicted or has been idle for too long.
    pub async fn supervise(&self, serve: impl Future) {
        tokio::select! {
            _ = serve => {}
            () = self.evict.notified() => {}
            () = self.idle() => {}
        }
        self.all.close(&mut self.all.open.lock(), self.id);
    }
}

impl Charge {
    pub fn add(&mut self, bytes: usize) {
        // Room is made first, so that one answer above the bound can still be sent.
        self.connection.all.make_room();
        self.raise(bytes);
        self.connection.note_progress();
    }

    fn raise(&mut self, bytes: usize) {
        self.bytes += bytes;
        self.connection.held.fetch_add(bytes, Relaxed);
        self.connection.all.held.fetch_add(bytes, Relaxed);
        self.connection.all.charged_since_look.fetch_add(bytes, Relaxed);
    }

    fn release(&mut self) {
        let bytes = std::mem::take(&mut self.bytes);
        self.connection.held.fetch_sub(bytes, Relaxed);
        self.connection.all.held.fetch_sub(bytes, Relaxed);
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.all.held.fetch_sub(*self.held.get_mut(), Relaxed);
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        self.0.connection.requests.fetch_sub(1, Relaxed);
    }
}

impl Drop for Owed {
    fn drop(&mut self) {
        if self.0.owed_answers.fetch_sub(1, Relaxed) == 1 {
            self.0.all.owed.fetch_sub(1, Relaxed);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.release();
    }
}

fn sharing_key(bytes: &Bytes) -> Option<(usize, usize)> {
    (bytes.len() >= SHAREABLE_BYTES).then(|| (bytes.len(), bytes.as_ptr().addr()))
}

impl Drop for Charged {
    fn drop(&mut self) {
        let Some(key) = sharing_key(&self.bytes) else { return };
        let all = self.charge.connection.all.clone();
        let mut shared = all.shared.lock();
        self.charge.release();
        match shared.holders.remove(&key).expect("it was counted in") {
            1 => {}
            holders => {
                shared.holders.insert(key, holders - 1);
                shared.repeated_bytes -= self.bytes.len();
            }
        }
    }
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures_util::FutureExt;

    use super::*;

    const MAX_CONNECTIONS: usize = 100;

    fn client() -> IpAddr {
        [192, 0, 2, 1].into()
    }

    fn is_closed(connection: &Connection) -> bool {
        connection.supervise(pending::<()>()).now_or_never().is_some()
    }

    #[tokio::test]
    async fn the_connection_that_holds_most_is_closed_and_no_other() {
        let all = Connections::new(MAX_CONNECTIONS);
        let (stalled, honest) = (all.accept(client()), all.accept(client()));
        let _small = honest.charge(1000);
        let unread = stalled.charge(MAX_HELD_BYTES);
        assert!(!is_closed(&stalled));
        let _more = (honest.charge(1000), honest.charge(1000));
        assert!(is_closed(&stalled) && !is_closed(&honest));
        drop(unread);
        assert_eq!(all.held_bytes(), 3000);
    }

    #[tokio::test]
    async fn a_burst_of_requests_lets_another_connection_go_first() {
        let all = Connections::new(MAX_CONNECTIONS);
        let (bursting, served) = (all.accept(client()), Arc::new(AtomicUsize::new(0)));
        let request = |connection: Arc<Connection>| {
            let served = served.clone();
            tokio::spawn(async move {
                connection.handle(Class::Payment, async { served.fetch_add(1, Relaxed) }).await
            })
        };
        let burst = Vec::from_iter((0..1000).map(|_| request(bursting.clone())));
        assert_eq!(request(all.accept(client())).await.unwrap(), Some(STARTS_A_ROUND));
        for request in burst {
            assert!(request.await.unwrap().is_some());
        }
    }

    #[tokio::test]
    async fn reads_on_many_connections_let_a_payment_go_first() {
        let (all, served) = (Connections::new(1001), Arc::new(AtomicUsize::new(0)));
        for _ in 0..1000 {
            let (connection, served) = (all.accept(client()), served.clone());
            tokio::spawn(async move {
                connection.handle(Class::Read, async { served.fetch_add(1, Relaxed) }).await
            });
        }
        let payer = all.accept(client());
        let payment =
            async move { payer.handle(Class::Payment, async { served.load(Relaxed) }).await };
        assert_eq!(tokio::spawn(payment).await.unwrap(), Some(Class::Read.starts_a_round()));
    }

    #[tokio::test]
    async fn a_connection_that_keeps_reading_queues_apart_until_it_pays() {
        let classify = |method: &Method, _: &Uri| {
            if method == Method::POST { Class::Payment } else { Class::Read }
        };
        let all = Connections::shared(1, Sharing { classify, ..Sharing::default() });
        let connection = all.accept(client());
        let next = |method| connection.classify(&method, &Uri::default());
        (0..PAYERS_READS).for_each(|_| assert_eq!(next(Method::GET), Class::Read));
        let later = [Method::GET, Method::POST, Method::GET].map(next);
        assert_eq!(later, [Class::ManyReads, Class::Payment, Class::Read]);
    }

    #[tokio::test]
    async fn a_handler_goes_no_further_once_its_connection_is_closed() {
        let all = Connections::new(MAX_CONNECTIONS);
        let connection = all.accept(client());
        let handler = async {
            all.evict_quietest();
            tokio::task::yield_now().await;
        };
        assert_eq!(connection.handle(Class::Read, handler).await, None);
    }

    #[tokio::test]
    async fn one_answer_above_the_bound_is_sent_beside_others_and_a_second_is_not() {
        let all = Connections::new(MAX_CONNECTIONS);
        let [first, second, probe] = [(); 3].map(|()| all.accept(client()));
        let long = || Bytes::from(vec![0; 2 * MAX_HELD_BYTES]);
        let _held = (first.hold(long()), probe.charge(1000), probe.charge(1000));
        assert!(!is_closed(&first) && !is_closed(&probe));
        let _more = (second.hold(long()), probe.charge(1000));
        assert!(is_closed(&second) && !is_closed(&first) && !is_closed(&probe));
    }

    #[tokio::test]
    async fn bytes_that_many_connections_hold_count_once() {
        let (all, block) = (Connections::new(MAX_CONNECTIONS), Bytes::from(vec![0; 4 << 20]));
        let subscribers: Vec<_> = (0..MAX_CONNECTIONS).map(|_| all.accept(client())).collect();
        let mut held: Vec<_> = subscribers.iter().map(|it| it.hold(block.clone())).collect();
        assert!(!subscribers.iter().any(|subscriber| is_closed(subscriber)));
        for left in [MAX_CONNECTIONS, 1, 0] {
            held.truncate(left);
            assert_eq!(all.held_bytes(), left.min(1) * block.len());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_newcomer_takes_the_place_of_the_quietest_connection() {
        let all = Connections::new(MAX_CONNECTIONS);
        let (oldest, quietest) = (all.accept(client()), all.accept(client()));
        tokio::time::advance(IDLE_TIMEOUT / 2).await;
        oldest.charge(1);
        let others: Vec<_> = (1..MAX_CONNECTIONS).map(|_| all.accept(client())).collect();
        assert!(is_closed(&quietest) && !is_closed(&oldest));
        assert!(!others.iter().any(|connection| is_closed(connection)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_that_waits_for_a_block_is_not_idle() {
        let connection = Connections::new(MAX_CONNECTIONS).accept(client());
        let (start, halt) = (Instant::now(), 10 * IDLE_TIMEOUT);
        connection.supervise(connection.keep_open(tokio::time::sleep(halt))).await;
        assert_eq!(start.elapsed(), halt);
    }

    #[tokio::test(start_paused = true)]
    async fn many_short_waits_for_the_server_are_no_idleness() {
        let connection = Connections::new(MAX_CONNECTIONS).accept(client());
        let start = Instant::now();
        let waits = async {
            for _ in 0..40 {
                connection.keep_open(tokio::time::sleep(IDLE_TIMEOUT / 4)).await;
            }
        };
        connection.supervise(waits).await;
        assert_eq!(start.elapsed(), 10 * IDLE_TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn the_time_for_which_the_server_was_frozen_is_no_idleness() {
        let connection = Connections::new(MAX_CONNECTIONS).accept(client());
        let mut supervised = pin!(connection.supervise(pending::<()>()));
        for _ in 0..10 {
            assert!(timeout(IDLE_TIMEOUT / 100, &mut supervised).await.is_err());
            tokio::time::advance(IDLE_TIMEOUT / 2).await;
        }
        timeout(IDLE_TIMEOUT, supervised).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn traffic_puts_off_the_idle_timeout() {
        let connection = Connections::new(MAX_CONNECTIONS).accept(client());
        let start = Instant::now();
        let one_request = async {
            tokio::time::sleep(IDLE_TIMEOUT / 2).await;
            connection.charge(1);
            pending::<()>().await;
        };
        connection.supervise(one_request).await;
        assert_eq!(start.elapsed(), IDLE_TIMEOUT / 2 + IDLE_TIMEOUT);
    }
}
