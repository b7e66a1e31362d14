//! The threads that do the replica's slow work. Each takes all that has queued up at once.

use std::iter;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use keyturn_protocol::executor::Executor;
use keyturn_protocol::{Check, Gated, wiring};
use keyturn_storage::Guard;
use keyturn_store::{BatchFiles, ChainStore, DiskProbe};

use super::executor::ExecutorShell;
use super::inbox::Inbox;
use super::post::{Post, Receivers};
use super::record::SharedRecord;
use super::{process, serve, upkeep};
use crate::priority::Priority;
use crate::{Config, Counters, Home};

/// What the threads work on.
pub struct Parts {
    pub executor: Executor,
    /// The number of the newest committee that the mesh has.
    pub committee: u32,
    pub store: ChainStore,
    pub old_requests: serve::OldRequests,
    pub guard: Guard,
    pub record: SharedRecord,
    pub batch_files: Option<BatchFiles>,
    pub probe: DiskProbe,
    pub counters: Arc<Counters>,
    pub origin: Instant,
}

/// Starts the threads. Upkeep begins once the result is dropped.
pub fn start(
    parts: Parts,
    (post, queues): (&Post, Receivers),
    home: &Home,
    config: &Config,
    inbox: &Inbox,
) -> Result<Sender<()>> {
    let Parts {
        executor,
        committee,
        store,
        old_requests,
        guard,
        record,
        batch_files,
        probe,
        counters,
        origin,
    } = parts;
    let (retention, rate) = (config.store_retention(), config.sync_rate());
    let (head_start, ended) = mpsc::channel();
    let (tended, served) = (store.clone(), store.clone());
    process::spawn("upkeep", Priority::Low, inbox, move |_| {
        upkeep::run(&tended, retention, &probe, &ended, &queues.upkeep)
    })?;
    for index in 0..config.workers.get() {
        let (own, slices) = (post.clone(), queues.verifier.clone());
        process::spawn(&format!("verifier-{index}"), Priority::Normal, inbox, move |_| {
            loop {
                own.batch(|post| wiring::run_verifier(slices.take(), post));
            }
        })?;
    }
    let shell = ExecutorShell { home: home.clone(), store, committee, post: post.clone(), origin };
    process::spawn("executor", Priority::Normal, inbox, move |inbox| {
        shell.run(executor, &queues.executor, inbox)
    })?;
    let own = post.clone();
    process::spawn("store", Priority::Normal, inbox, move |_| {
        queues
            .store
            .iter()
            .for_each(|syncing| wiring::run_store(&syncing, |it| own.batch(|post| post(it))));
        Ok(())
    })?;
    let own = post.clone();
    process::spawn("log", Priority::Normal, inbox, move |_| {
        run_log((guard, record), &counters, &queues.log, &own)
    })?;
    if let Some(mut files) = batch_files {
        let own = post.clone();
        process::spawn("batches", Priority::Normal, inbox, move |_| {
            let write =
                |write| wiring::write_batches(write, &mut files, |it| own.batch(|post| post(it)));
            queues
                .batches
                .iter()
                .try_for_each(write)
                .context("cannot write the signing record's batches")
        })?;
    }
    let own = post.clone();
    process::spawn("checks", Priority::Normal, inbox, move |_| run_checks(&queues.checks, &own))?;
    process::spawn("serve", Priority::Low, inbox, move |inbox| {
        serve::run(&served, rate, (&queues.serve, &old_requests), inbox);
        Ok(())
    })?;
    Ok(head_start)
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
    (mut guard, mut record): (Guard, SharedRecord),
    counters: &Counters,
    requests: &Receiver<Gated>,
    post: &Post,
) -> Result<()> {
    let mut deferred = None;
    while let Some(mut gated) = deferred.or_else(|| requests.recv().ok()) {
        requests.try_iter().for_each(|later| gated.merge(later));
        deferred = gated.defer_slow_answers();
        let started = Instant::now();
        let released =
            gated.persist(&mut guard, &mut record).context("cannot write the signing record")?;
        counters.log_syncs.fetch_add(1, Relaxed);
        counters.log_sync_micros.fetch_add(started.elapsed().as_micros() as u64, Relaxed);
        post.batch(|post| wiring::route_released(released, post));
    }
    Ok(())
}

fn run_checks(requests: &Receiver<Vec<Check>>, post: &Post) -> Result<()> {
    while let Some(groups) = take_all(requests, Duration::MAX) {
        post.batch(|post| wiring::run_checks(groups.into_iter().flatten().collect(), post));
    }
    Ok(())
}
