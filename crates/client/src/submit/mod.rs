//! Submission: the sockets, timers and checks around the [`Failover`].

mod answer;
mod feed;
mod heard;
mod request;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use futures_util::FutureExt;
use keyturn_chain::{Action, Checkpoint, Header, Height, Transfer};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep, sleep_until, timeout};

use self::answer::Submitted;
pub use self::answer::{Answer, Pending};
use self::heard::Heard;
use self::request::Request;
use crate::failover::{Failover, Failure, Output, Reach, Size};
use crate::{Error, Light};

/// How often reads learn what submission has seen of the nodes.
const SHARING_PERIOD: Duration = Duration::from_millis(100);
/// A payment that takes this many block times is not an ordinary one.
const BRIEF_BLOCKS: u32 = 3;
/// A client is busy from when it has this many transfers open, for this many block times.
const BUSY_TRANSFERS: usize = 8;
const BUSY_BLOCKS: u32 = 16;

/// Submits transfers through many nodes, and answers with verified receipts.
///
/// It keeps connections warm, probes nodes that are down, and follows the commit stream, until it
/// and its clones are dropped.
#[derive(Debug, Clone)]
pub struct Client {
    driver: Arc<Driver>,
    _tasks: Arc<JoinSet<()>>,
}

/// What failover has done so far.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Payments that were sent again, counted each time.
    pub resent: u64,
    /// Those of them that did not follow a "busy", so that the network may have carried both.
    pub copied: u64,
    /// Receipts and certificates that failed verification, and why the first did.
    pub lies: u64,
    pub first_lie: Option<Error>,
    /// The nodes that are up and were not late lately, which get most transfers.
    pub trusted_nodes: usize,
    pub stages: Stages,
}

/// Where the time of the payments that have receipts has gone, summed over all of them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Stages {
    /// Until the request left that brought the receipt. Earlier tries count here.
    pub sending: Duration,
    /// From then until the receipt came.
    pub network: Duration,
    /// From then until its block's certificate was verified.
    pub certificate: Duration,
}

/// When a client opens commit streams.
#[derive(PartialEq)]
enum Streams {
    AtOnce,
    IfPaymentsTakeLong,
}

#[derive(Debug)]
struct Driver {
    light: Light,
    start: Instant,
    failover: Mutex<Failover<Arc<Submitted>>>,
    /// Tells the main task that the failover must be polled sooner than planned.
    news: Notify,
    has_submitted: Notify,
    /// Each brings 5 Mbit/s with 150 hybrid validators.
    certificate_streams: AtomicUsize,
    is_busy: watch::Sender<bool>,
    heard: Mutex<Heard>,
    said_height: watch::Sender<Height>,
    last_errors: Mutex<Vec<Option<Error>>>,
    lies: Mutex<(u64, Option<Error>)>,
    stages: Mutex<Stages>,
}

impl Client {
    /// As [`Statistics::copied`].
    pub(crate) fn copied(&self) -> u64 {
        self.statistics().copied
    }

    /// As [`Failover::insure_transfers`].
    pub(crate) fn insure_transfers(&self) {
        self.driver.failover.lock().insure_transfers();
    }

    /// Starts its tasks on the current Tokio runtime.
    pub fn start(light: Light) -> Self {
        Self::launch(light, Streams::AtOnce)
    }

    /// As [`Self::start`], for a program that pays and ends. It sends its first payments through
    /// two nodes at once, and follows the commit stream only if it still waits some blocks later.
    pub fn start_briefly(light: Light) -> Self {
        Self::launch(light, Streams::IfPaymentsTakeLong)
    }

    fn launch(light: Light, streams: Streams) -> Self {
        let nodes = light.pool().nodes.len();
        let mut failover = Failover::new(nodes, light.block_time(), rand::random());
        if streams == Streams::IfPaymentsTakeLong {
            failover.insure_transfers();
        }
        let driver = Arc::new(Driver {
            start: Instant::now(),
            failover: Mutex::new(failover),
            news: Notify::new(),
            has_submitted: Notify::new(),
            certificate_streams: AtomicUsize::new(0),
            is_busy: watch::Sender::default(),
            heard: Mutex::new(Heard::new(light.genesis().window_blocks)),
            said_height: watch::Sender::default(),
            last_errors: Mutex::new(vec![None; nodes]),
            lies: Mutex::default(),
            stages: Mutex::default(),
            light,
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(driver.clone().run());
        let own = driver.clone();
        tasks.spawn(async move {
            if streams == Streams::IfPaymentsTakeLong {
                own.has_submitted.notified().await;
                sleep(BRIEF_BLOCKS * own.light.block_time()).await;
            }
            feed::run(&own).await;
        });
        Self { driver, _tasks: tasks.into() }
    }

    pub fn light(&self) -> &Light {
        &self.driver.light
    }

    /// Waits until a block is verified, and returns the newest verified height.
    pub async fn height(&self) -> Height {
        let mut heights = self.light().heights();
        let height = heights.wait_for(|&height| height > Height::GENESIS).await;
        *height.expect("the light client owns the sender")
    }

    /// The newest height that nodes have told of. While few payments are open, up to 16 blocks in a row
    /// go unverified.
    pub fn said_heights(&self) -> watch::Receiver<Height> {
        self.driver.said_height.subscribe()
    }

    /// The blocks that nodes have lately told of. Any that proves true was made before now.
    pub(crate) fn said_blocks(&self) -> Vec<Checkpoint> {
        self.driver.heard.lock().blocks.iter().copied().collect()
    }

    /// Why no node is up, if none is.
    pub fn outage(&self) -> Option<Error> {
        let is_out = self.driver.failover.lock().health().all(|node| node.reach != Reach::Up);
        let errors = self.driver.last_errors.lock();
        errors.iter().flatten().max_by_key(|error| error.gravity()).filter(|_| is_out).cloned()
    }

    /// Sends `transfer`, and keeps sending it until there is an answer. `entry` is the place in the
    /// list of nodes of the one to try first. By default that is a near one.
    ///
    /// # Panics
    /// If it is a bulk, which has an answer for each payment: use [`Self::submit_bulk`].
    pub fn submit(&self, transfer: Transfer, entry: Option<usize>) -> Pending {
        assert_eq!(transfer.order.member_count(), 1, "a bulk goes through `submit_bulk`");
        self.submit_bulk(transfer, entry).pop().expect("it has one payment")
    }

    /// As [`Self::submit`], with an answer to wait for for each of the transfer's payments.
    pub fn submit_bulk(&self, transfer: Transfer, entry: Option<usize>) -> Vec<Pending> {
        let bytes = borsh::object_length(&transfer).expect("a transfer has an encoding");
        let size = Size { bytes, payments: transfer.order.member_count() };
        let is_opening = matches!(transfer.order.action, Action::Open { .. });
        let (submitted, answers) = Submitted::new(transfer);
        let ticket = self.driver.report(|failover, now| {
            let ticket = failover.submit(now, submitted.clone(), size, entry);
            if is_opening {
                failover.note_rationed(ticket);
            }
            ticket
        });
        self.driver.has_submitted.notify_one();
        let pending = |(member, answer)| {
            let (driver, submitted) = (self.driver.clone(), submitted.clone());
            Pending { driver, ticket, submitted, member, answer: Some(answer) }
        };
        answers.into_iter().enumerate().map(pending).collect()
    }

    pub fn statistics(&self) -> Statistics {
        let (lies, first_lie) = self.driver.lies.lock().clone();
        let stages = *self.driver.stages.lock();
        let failover = self.driver.failover.lock();
        let (resent, copied) = (failover.resent(), failover.copied());
        let trusted_nodes = failover.health().filter(|it| it.is_trusted()).count();
        Statistics { resent, copied, lies, first_lie, trusted_nodes, stages }
    }
}

impl Driver {
    /// Tells the failover something. The time is read under its lock, so it never runs backwards.
    fn report<R>(&self, event: impl FnOnce(&mut Failover<Arc<Submitted>>, Duration) -> R) -> R {
        let mut failover = self.failover.lock();
        let planned = failover.next_wake();
        let result = event(&mut failover, self.start.elapsed());
        let is_sooner = failover.next_wake() < planned;
        drop(failover);
        if is_sooner {
            self.news.notify_one();
        }
        result
    }

    /// Says whether `header` will do with no certificate.
    fn takes_unverified(&self, header: &Header) -> bool {
        let (block, block_time) = (Checkpoint::of(header), self.light.block_time());
        let is_taken = self.heard.lock().takes(self.start.elapsed(), block, block_time)
            && header.next_committee == header.committee;
        if is_taken {
            self.note_commit(header.height);
        }
        is_taken
    }

    fn note_commit(&self, height: Height) {
        let block_time = self.light.block_time();
        self.said_height.send_modify(|said| *said = height.max(*said));
        self.report(|failover, now| {
            failover.set_block_time(block_time);
            failover.committed(now, height);
        });
    }

    async fn run(self: Arc<Self>) {
        let (mut tasks, mut requests) = (JoinSet::new(), HashMap::new());
        let (mut heights, mut sharing) = (self.light.heights(), interval(SHARING_PERIOD));
        heights.mark_changed();
        let mut busy_until = Instant::now();
        loop {
            let (outputs, wake, open) = {
                let mut failover = self.failover.lock();
                (failover.poll(self.start.elapsed()), failover.next_wake(), failover.open())
            };
            let now = Instant::now();
            if open >= BUSY_TRANSFERS {
                busy_until = now + BUSY_BLOCKS * self.light.block_time();
            }
            let is_busy = now < busy_until;
            self.is_busy.send_if_modified(|was| std::mem::replace(was, is_busy) != is_busy);
            for output in outputs {
                match output {
                    Output::Send { request, node, tickets } => {
                        let sent = Request::new(self.clone(), request, node, tickets);
                        let task = sent.run().map(move |()| Some(request));
                        requests.insert(request, tasks.spawn(task));
                    }
                    Output::Abandon(request) => {
                        requests.remove(&request).into_iter().for_each(|task| task.abort())
                    }
                    Output::Probe { node, patience } => {
                        tasks.spawn(self.clone().probe(node, patience).map(|()| None));
                    }
                    Output::Reconnect(node) => self.light.pool().nodes[node].reconnect(),
                    Output::Refused(submitted) => submitted.refuse(),
                }
            }
            while let Some(ended) = tasks.try_join_next() {
                match ended {
                    Ok(request) => drop(request.and_then(|request| requests.remove(&request))),
                    Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                    Err(_abandoned) => {}
                }
            }
            tokio::select! {
                () = self.news.notified() => {}
                () = sleep_until(self.start + wake) => {}
                Ok(()) = heights.changed() => {
                    let height = self.light.height();
                    self.heard.lock().note_verified(self.start.elapsed(), height);
                    self.note_commit(height);
                }
                _ = sharing.tick() => self.light.pool().learn(self.failover.lock().health()),
            }
        }
    }

    async fn probe(self: Arc<Self>, index: usize, patience: Duration) {
        let node = &self.light.pool().nodes[index];
        let result = match timeout(patience, node.ready()).await {
            Ok(answer) => answer.map_err(|error| self.note_failure(index, &error)),
            Err(_) => {
                self.note_failure(index, &node.unreachable("it does not answer"));
                Err(Failure::Silent)
            }
        };
        self.report(|failover, now| failover.probed(now, index, result));
    }

    /// Keeps what users may ask about `error`, and returns what the failover needs of it.
    fn note_failure(&self, node: usize, error: &Error) -> Failure {
        if matches!(error, Error::BadAnswer { .. } | Error::Distrust(_)) {
            let (count, first) = &mut *self.lies.lock();
            *count += 1;
            first.get_or_insert_with(|| error.clone());
        }
        self.last_errors.lock()[node] = Some(error.clone());
        error.api_code().map_or(Failure::Broken, Failure::Code)
    }
}
