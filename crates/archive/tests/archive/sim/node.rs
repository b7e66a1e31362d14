//! A simulated node: the real reconciler and worker, over a disk in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use bytes::Bytes;
use keyturn_archive::{Archive, Mark, Worker};
use keyturn_chain::{Height, Schedule};
use keyturn_crypto::Hash;
use keyturn_history::{Disk, Job, Outcome, Reconciler, Settings, Span, Verdict};
use keyturn_storage::{ChainReader, MemoryChain};

use super::chain::{EPOCH_BLOCKS, EPOCHS, NETWORK};
use super::store::GATE;

pub const EPOCH_TIME: Duration = Duration::from_secs(120);

pub struct Node {
    pub number: usize,
    pub history: usize,
    /// How many of the newest epochs its retention keeps.
    pub kept_epochs: u64,
    pub disk: MemoryChain,
    pub reconciler: Reconciler,
    pub jobs: Vec<Running>,
    worker: Arc<Worker<MemoryChain>>,
}

pub struct Running {
    pub job: Job,
    /// Its next request hangs until then.
    pub frozen_until: Duration,
    /// The bodies that were readable just before any fault that came while it ran.
    pub readable_before: BTreeSet<Bytes>,
    turn: Sender<()>,
    parked: Receiver<Option<Outcome>>,
    thread: JoinHandle<()>,
}

fn settings(seed: u64) -> Settings {
    Settings {
        epochs: NETWORK.genesis.epochs(),
        epoch_time: EPOCH_TIME,
        forgoes_signatures: false,
        seed,
    }
}

impl Node {
    pub fn new(
        archive: Archive,
        number: usize,
        history: usize,
        kept_epochs: u64,
        seed: u64,
    ) -> Self {
        let disk = MemoryChain::new(&NETWORK.genesis);
        disk.put_snapshot(Height::GENESIS, NETWORK.accounts.clone());
        let worker = Arc::new(Worker {
            archive,
            disk: disk.clone(),
            genesis: NETWORK.genesis.clone(),
            schedule: Schedule::new(&NETWORK.genesis).unwrap(),
            mirrors: Vec::new(),
            keeps_certificates: number % 2 == 1,
            scratch: "unused".into(),
            mark: Mark::Drawn(Hash([number as u8; 32])).into(),
            memory: Default::default(),
        });
        let reconciler = Reconciler::new(settings(seed), BTreeMap::new(), Vec::new());
        Self { number, history, kept_epochs, disk, reconciler, jobs: Vec::new(), worker }
    }

    pub fn has_archive(&self) -> bool {
        matches!(self.worker.mark(), Mark::Left(_))
    }

    pub fn keeps_certificates(&self) -> bool {
        self.worker.keeps_certificates
    }

    pub fn look(&self) -> Disk {
        let (tip, stock) = (self.disk.extent().headers, self.disk.stock());
        let old = 0..(tip.0 / EPOCH_BLOCKS).saturating_sub(self.kept_epochs);
        let held = old
            .clone()
            .filter(|it| stock.bodies.overlaps(&(it * EPOCH_BLOCKS..(it + 1) * EPOCH_BLOCKS)));
        Disk {
            tip,
            headers_from: Height(1),
            certificates_from: Height(1),
            snapshots: self.disk.snapshots(),
            kept_from: Height(old.end * EPOCH_BLOCKS),
            due: held.map(|epoch| epoch..epoch + 1).collect(),
            stock,
            asked: Vec::new(),
        }
    }

    pub fn begin_jobs(&mut self, now: Duration) {
        let disk = self.look();
        while let Some(assignment) = self.reconciler.begin(now, &disk) {
            let ((turn, turns), (parks, parked)) = (mpsc::channel(), mpsc::channel());
            let (job, worker) = (assignment.job, self.worker.clone());
            let thread = thread::spawn(move || {
                GATE.set(Some((parks.clone(), turns)));
                parks.send(Some(worker.perform(&assignment))).ok();
            });
            assert!(parked.recv().unwrap().is_none(), "each job asks the store something");
            let (frozen_until, readable_before) = Default::default();
            self.jobs.push(Running { job, frozen_until, readable_before, turn, parked, thread });
        }
    }

    /// Lets a job make one request. If that ends it, returns it with the reconciler's verdict.
    pub fn step(&mut self, now: Duration, at: usize) -> Option<(Running, Verdict)> {
        self.jobs[at].turn.send(()).unwrap();
        let outcome = self.jobs[at].parked.recv().expect("the job has panicked")?;
        let ended = self.jobs.remove(at);
        let verdict = self.reconciler.finish(now, ended.job, outcome, &self.look());
        Some((ended, verdict))
    }

    /// Ends its jobs before their next requests. It starts again from what it has saved, or from nothing.
    pub fn crash(&mut self, keeps_files: bool, seed: u64) {
        for Running { turn, parked, thread, .. } in self.jobs.drain(..) {
            drop((turn, parked));
            thread.join().unwrap();
        }
        let spans = (0..EPOCHS).map(Span::epoch).chain(Span::epoch(0).parent());
        let roots = spans.filter_map(|span| Some((span, self.reconciler.root(span)?)));
        let lacks = self.reconciler.lacks().map(|(epoch, lack)| {
            (epoch, keyturn_history::Lack { heights: Default::default(), ..lack.clone() })
        });
        let (roots, lacks) =
            (roots.filter(|_| keeps_files).collect(), lacks.filter(|_| keeps_files).collect());
        self.reconciler = Reconciler::new(settings(seed), roots, lacks);
    }
}
