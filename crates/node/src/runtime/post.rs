//! Carries [`Mail`] to the thread of the part that it is for.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, Sender};

use keyturn_mesh::Encoded;
use keyturn_protocol::executor::{self, Committed, Syncing};
use keyturn_protocol::wiring::{Chore, Mail};
use keyturn_protocol::{BatchWrite, Check, Event, Gated, Peer};
use tokio::sync::broadcast;

use super::inbox::{Command, Inbox};
use super::serve::Asking;
use super::verifier::SliceQueue;

/// The most bytes of peers' responses that may wait for the executor.
const MAX_BACKLOG_BYTES: usize = 64 << 20;
/// How far the API's thread may fall behind before it misses some.
const FEED_BLOCKS: usize = 8;
const FEED_EVENTS: usize = 1024;

/// A send fails only if nobody need be listening, or if its thread has ended. The inbox then holds
/// the reason.
#[derive(Clone)]
pub struct Post {
    inbox: Inbox,
    log: Sender<Gated>,
    batches: Sender<BatchWrite>,
    store: Sender<Syncing>,
    checks: Sender<Vec<Check>>,
    executor: Sender<(executor::Input, usize)>,
    verifier: SliceQueue,
    serve: Sender<(Peer, Asking)>,
    upkeep: Sender<Chore>,
    pub backlog_bytes: Arc<AtomicUsize>,
    pub commits: broadcast::Sender<Arc<Committed>>,
    pub events: broadcast::Sender<Event>,
}

pub struct Receivers {
    pub log: Receiver<Gated>,
    pub batches: Receiver<BatchWrite>,
    pub store: Receiver<Syncing>,
    pub checks: Receiver<Vec<Check>>,
    /// Each input comes with the bytes that it adds to the backlog.
    pub executor: Receiver<(executor::Input, usize)>,
    pub verifier: SliceQueue,
    pub serve: Receiver<(Peer, Asking)>,
    pub upkeep: Receiver<Chore>,
}

impl Post {
    pub fn new(inbox: Inbox) -> (Self, Receivers) {
        let (log, checks, executor) = (mpsc::channel(), mpsc::channel(), mpsc::channel());
        let (verifier, serve, upkeep) = (SliceQueue::default(), mpsc::channel(), mpsc::channel());
        let (batches, store) = (mpsc::channel(), mpsc::channel());
        let post = Self {
            inbox,
            log: log.0,
            batches: batches.0,
            store: store.0,
            checks: checks.0,
            executor: executor.0,
            verifier: verifier.clone(),
            serve: serve.0,
            upkeep: upkeep.0,
            backlog_bytes: Arc::default(),
            commits: broadcast::Sender::new(FEED_BLOCKS),
            events: broadcast::Sender::new(FEED_EVENTS),
        };
        let (log, checks, executor) = (log.1, checks.1, executor.1);
        let (serve, upkeep) = (serve.1, upkeep.1);
        (
            post,
            Receivers {
                log,
                batches: batches.1,
                store: store.1,
                checks,
                executor,
                verifier,
                serve,
                upkeep,
            },
        )
    }

    /// Carries all that `route` posts. The replica's thread gets its share at once, for one wake-up,
    /// and gets messages already encoded.
    pub fn batch(&self, route: impl FnOnce(&mut dyn FnMut(Mail))) {
        let mut commands = Vec::new();
        route(&mut |mail| match mail {
            Mail::Send(outbox) => commands
                .extend(outbox.iter().map(|it| Command::Send(it.to, Encoded::new(&it.message)))),
            Mail::Links(notice) => commands.push(Command::Links(notice)),
            Mail::Replica(input) => commands.push(Command::Input(input)),
            Mail::Log(gated) => drop(self.log.send(gated)),
            Mail::Batches(write) => drop(self.batches.send(write)),
            Mail::Store(syncing) => drop(self.store.send(syncing)),
            Mail::Checks(checks) => drop(self.checks.send(checks)),
            Mail::Executor(input) => drop(self.executor.send((input, 0))),
            Mail::Verifier(slice) => self.verifier.push(slice),
            Mail::Serve(peer, request) => drop(self.serve.send((peer, Asking::For(request)))),
            Mail::Upkeep(chore) => drop(self.upkeep.send(chore)),
            Mail::Admission(block) => drop(self.commits.send(block)),
            Mail::Event(event) => drop(self.events.send(event)),
        });
        if !commands.is_empty() {
            self.inbox.extend(commands);
        }
    }

    /// Drops the requests of a peer that has gone.
    pub fn forget_requests(&self, peer: Peer) {
        let _ = self.serve.send((peer, Asking::Gone));
    }

    /// Queues a peer's input of `bytes` for the executor, unless too many bytes wait for it.
    pub fn offer_executor(&self, input: executor::Input, bytes: usize) -> bool {
        let has_room = self.backlog_bytes.load(Relaxed) < MAX_BACKLOG_BYTES;
        if has_room {
            let bytes = bytes + size_of::<executor::Input>();
            self.backlog_bytes.fetch_add(bytes, Relaxed);
            let _ = self.executor.send((input, bytes));
        }
        has_room
    }
}
