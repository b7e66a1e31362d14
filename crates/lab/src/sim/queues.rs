//! A simulated node's threads, and the mail that waits for each.

use std::sync::Arc;

use keyturn_chain::Committee;
use keyturn_protocol::executor::{self, Committed, Job};
use keyturn_protocol::wiring::Mail;
use keyturn_protocol::{BatchWrite, Check, Gated, Input, Outgoing, Peer, sync};
use keyturn_storage::{MemoryChain, Proofs};

/// The node's threads. Each works off its own queue.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Thread {
    Net,
    /// It reads and writes the data connections.
    Data,
    Checks,
    Log,
    Batches,
    Store,
    Executor,
    Verifier,
    Serve,
    Upkeep,
    Api,
}

impl Thread {
    pub const ALL: [Self; 11] = [
        Self::Net,
        Self::Data,
        Self::Checks,
        Self::Log,
        Self::Batches,
        Self::Store,
        Self::Executor,
        Self::Verifier,
        Self::Serve,
        Self::Upkeep,
        Self::Api,
    ];
}

/// `R` is a client's request.
pub struct Queues<R> {
    pub replica: Vec<Input>,
    pub outbox: Vec<Outgoing>,
    pub checks: Vec<Check>,
    pub log: Option<Gated>,
    pub batches: Option<BatchWrite>,
    /// The executor has itself ended any earlier one.
    pub store: Option<executor::Syncing>,
    pub executor: Vec<executor::Input>,
    pub slice: Option<executor::Slice>,
    pub serve: Vec<(Peer, sync::Request)>,
    pub jobs: Vec<Job>,
    pub commits: Vec<Arc<Committed>>,
    pub submitted: Vec<R>,
}

impl<R> Queues<R> {
    pub fn new() -> Self {
        let (replica, outbox, checks, log, executor, slice, serve, jobs, commits, submitted) =
            Default::default();
        Self {
            replica,
            outbox,
            checks,
            log,
            batches: None,
            store: None,
            executor,
            slice,
            serve,
            jobs,
            commits,
            submitted,
        }
    }

    /// Whether `thread` has something to sync.
    pub fn has_write(&self, thread: Thread) -> bool {
        match thread {
            Thread::Log => self.log.is_some(),
            Thread::Batches => self.batches.is_some(),
            Thread::Store => self.store.is_some(),
            _ => false,
        }
    }

    /// Queues `mail`, and names the thread to wake.
    pub fn push(&mut self, mail: Mail) -> Thread {
        let (thread, ()) = match mail {
            Mail::Send(outbox) => (Thread::Net, self.outbox.extend(outbox)),
            Mail::Replica(input) => (Thread::Net, self.replica.push(input)),
            Mail::Checks(checks) => (Thread::Checks, self.checks.extend(checks)),
            Mail::Log(gated) => (Thread::Log, self.log.get_or_insert_default().merge(gated)),
            Mail::Batches(write) => {
                let earlier = self.batches.replace(write);
                (Thread::Batches, assert!(earlier.is_none(), "writes come one at a time"))
            }
            Mail::Store(syncing) => (Thread::Store, self.store = Some(syncing)),
            Mail::Executor(input) => (Thread::Executor, self.executor.push(input)),
            Mail::Verifier(slice) => {
                let earlier = self.slice.replace(slice);
                (Thread::Verifier, assert!(earlier.is_none(), "slices come one at a time"))
            }
            Mail::Serve(peer, request) => (Thread::Serve, self.serve.push((peer, request))),
            Mail::Upkeep(chore) => (Thread::Upkeep, self.jobs.extend(chore.into_job())),
            Mail::Admission(block) => (Thread::Api, self.commits.push(block)),
            Mail::Links(_) | Mail::Event(_) => unreachable!("a simulator acts on these at once"),
        };
        thread
    }
}

/// Adds the committees that `chain` has gained to those by which a node's links know their peers.
/// It says whether there were any.
pub fn learn_committees(known: &mut Vec<Committee>, chain: &MemoryChain) -> bool {
    let (before, newest) = (known.len(), known.last().map_or(0, |newest| newest.number));
    known.extend(chain.link_committees(newest + 1).expect("memory can be read"));
    known.len() > before
}
