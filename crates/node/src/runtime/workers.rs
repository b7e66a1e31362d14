//! The threads that do the replica's slow work. Each takes all that has queued up at once.

use std::iter;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use keyturn_protocol::executor::{self, Committed, Executor, Slice};
use keyturn_protocol::{Check, Gated, Peer, Task, sync};
use keyturn_store::{ChainStore, DiskProbe, Retention, SigningRecord};
use tokio::sync::broadcast;

use super::executor::ExecutorShell;
use super::inbox::{Command, Inbox};
use super::{process, serve, upkeep};
use crate::mesh::Encoded;
use crate::priority::Priority;
use crate::{Config, Counters, Home};

/// The most bytes of peers' responses that may wait for the executor.
const MAX_BACKLOG_BYTES: usize = 64 << 20;

/// What the threads work on.
pub struct Parts {
    pub executor: Executor,
    /// The number of the newest committee that the mesh has.
    pub committee: u32,
    pub store: ChainStore,
    pub record: SigningRecord,
    pub probe: DiskProbe,
    pub commits: broadcast::Sender<Arc<Committed>>,
    pub counters: Arc<Counters>,
    pub origin: Instant,
}

/// A send fails only if its thread has ended, and then the inbox holds the reason.
pub struct Workers {
    log: Sender<Gated>,
    checks: Sender<Vec<Check>>,
    executor: Sender<(executor::Input, usize)>,
    backlog_bytes: Arc<AtomicUsize>,
    serve: Sender<(Peer, sync::Request)>,
    /// Upkeep begins when this is dropped.
    head_start: Option<Sender<()>>,
}

impl Workers {
    pub fn start(parts: Parts, home: &Home, config: &Config, inbox: &Inbox) -> Result<Self> {
        let Parts { executor, committee, store, record, probe, commits, counters, origin } = parts;
        let retention = Retention::from(config.retention);
        let (reader, tended, rate) = (store.clone(), store.clone(), config.sync_rate());
        let (head_start, ended) = mpsc::channel();
        let upkeep = worker("upkeep", Priority::Low, inbox, move |chores, _| {
            upkeep::run(&tended, retention, &probe, &ended, &chores)
        })?;
        let backlog_bytes = Arc::<AtomicUsize>::default();
        let (to_executor, inputs) = mpsc::channel();
        let verdicts = to_executor.clone();
        let verifier = worker("verifier", Priority::Normal, inbox, move |slices, _| {
            for slice in slices {
                let _ = verdicts.send((executor::Input::Verified(Slice::run(slice)), 0));
            }
            Ok(())
        })?;
        let shell = ExecutorShell {
            verifier,
            home: home.clone(),
            store,
            committee,
            upkeep,
            commits,
            backlog_bytes: backlog_bytes.clone(),
            origin,
        };
        process::spawn("executor", Priority::Normal, inbox, move |inbox| {
            shell.run(executor, &inputs, inbox)
        })?;
        Ok(Self {
            log: worker("log", Priority::Normal, inbox, move |requests, inbox| {
                run_log(record, &counters, &requests, inbox)
            })?,
            checks: worker("checks", Priority::Normal, inbox, run_checks)?,
            executor: to_executor,
            backlog_bytes,
            head_start: Some(head_start),
            serve: worker("serve", Priority::Low, inbox, move |requests, inbox| {
                serve::run(&reader, rate, &requests, inbox);
                Ok(())
            })?,
        })
    }

    /// Indexing and writing snapshots would take the core and the disk from a node that catches up.
    pub fn begin_upkeep(&mut self) {
        self.head_start = None;
    }

    pub fn dispatch(&self, gated: Option<Gated>, checks: Vec<Check>, tasks: Vec<Task>) {
        if let Some(gated) = gated {
            let _ = self.log.send(gated);
        }
        if !checks.is_empty() {
            let _ = self.checks.send(checks);
        }
        tasks.into_iter().for_each(|task| self.tell_executor(executor::Input::Task(task)));
    }

    pub fn tell_executor(&self, input: executor::Input) {
        let _ = self.executor.send((input, 0));
    }

    /// Queues an input of `bytes` for the executor, unless too many bytes wait for it.
    pub fn offer_executor(&self, input: executor::Input, bytes: usize) -> bool {
        let has_room = self.backlog_bytes.load(Relaxed) < MAX_BACKLOG_BYTES;
        if has_room {
            let bytes = bytes + size_of::<executor::Input>();
            self.backlog_bytes.fetch_add(bytes, Relaxed);
            let _ = self.executor.send((input, bytes));
        }
        has_room
    }

    pub fn serve(&self, peer: Peer, request: sync::Request) {
        let _ = self.serve.send((peer, request));
    }
}

fn worker<T: Send + 'static>(
    name: &str,
    priority: Priority,
    inbox: &Inbox,
    work: impl FnOnce(Receiver<T>, &Inbox) -> Result<()> + Send + 'static,
) -> Result<Sender<T>> {
    let (sender, receiver) = mpsc::channel();
    process::spawn(name, priority, inbox, |inbox| work(receiver, inbox))?;
    Ok(sender)
}

/// Waits at most `patience` for an item, and takes all that are there. `None` ends the thread.
pub fn take_all<T>(queue: &Receiver<T>, patience: Duration) -> Option<Vec<T>> {
    match queue.recv_timeout(patience) {
        Ok(first) => Some(iter::once(first).chain(queue.try_iter()).collect()),
        Err(RecvTimeoutError::Timeout) => Some(Vec::new()),
        Err(RecvTimeoutError::Disconnected) => None,
    }
}

fn run_log(
    mut record: SigningRecord,
    counters: &Counters,
    requests: &Receiver<Gated>,
    inbox: &Inbox,
) -> Result<()> {
    while let Ok(mut gated) = requests.recv() {
        requests.try_iter().for_each(|later| gated.merge(later));
        let started = Instant::now();
        let released = gated.persist(&mut record).context("cannot write the signing record")?;
        counters.log_syncs.fetch_add(1, Relaxed);
        counters.log_sync_micros.fetch_add(started.elapsed().as_micros() as u64, Relaxed);
        let sends =
            released.outbox.iter().map(|it| Command::Send(it.to, Encoded::new(&it.message)));
        let commands: Vec<_> =
            sends.chain(released.inputs.into_iter().map(Command::Input)).collect();
        inbox.extend(commands);
    }
    Ok(())
}

fn run_checks(requests: Receiver<Vec<Check>>, inbox: &Inbox) -> Result<()> {
    while let Some(groups) = take_all(&requests, Duration::MAX) {
        let inputs = Check::run_all(groups.into_iter().flatten().collect());
        inbox.extend(inputs.into_iter().map(Command::Input));
    }
    Ok(())
}
