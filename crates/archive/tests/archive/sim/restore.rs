//! A stopped node that is restored again and again, beside the nodes that write and the store's faults.
//!
//! It never writes to the store, never keeps a block of the history that its checkpoint rules out,
//! and has all that it reports. Once the faults end, one more run completes whatever the others left.

use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};

use keyturn_archive::Restorer;
use keyturn_history::{Outcome, Restored};
use keyturn_storage::{MemoryChain, Proofs};
use keyturn_store::{Retention, Salvage};

use super::store::GATE;
use super::*;

#[derive(Clone)]
pub struct Stopped {
    history: usize,
    checkpoint: Checkpoint,
    retention: Retention,
    pub disk: MemoryChain,
}

impl Stopped {
    pub fn new(history: usize, trusted: Height, retention: Retention) -> Self {
        let checkpoint = Checkpoint::of(&NETWORK.block(history, trusted).header);
        Self { history, checkpoint, retention, disk: MemoryChain::new(&NETWORK.genesis) }
    }

    pub fn restore(&mut self, copies: Vec<Archive>) -> Result<Restored, String> {
        let (genesis, disk) = (&NETWORK.genesis, &mut self.disk);
        let salvage = Salvage::new("unused".as_ref(), genesis);
        let restored = Restorer::new(copies, salvage, genesis, &drop).and_then(|mut restorer| {
            let headers = restorer.take_headers(
                disk,
                keyturn_chain::Checkpoints::of(Some(self.checkpoint), None),
                0..0,
            )?;
            restorer.take_rest(disk, headers, self.retention)
        });
        restored.map_err(|error| format!("{error:#}"))
    }

    fn holds_only(&self, history: usize) -> bool {
        (1..=self.disk.extent().headers.0).map(Height).all(|height| {
            let header = &NETWORK.block(history, height).header;
            let (body, seal) = (self.disk.body(height), self.disk.certificate(height));
            self.disk.header(height).unwrap().as_ref() == Some(header)
                && body.unwrap().is_none_or(|it| it.contents().check(header).is_ok())
                && seal
                    .unwrap()
                    .is_none_or(|it| it.statement.ballot == Ballot::Commit(header.hash()))
        })
    }

    /// Even after a power cut.
    fn assert_has(&self, restored: Restored) {
        let Restored { height, snapshot, bodies_from, signatures_from, left_out } = restored;
        let disk = self.disk.backup();
        assert_eq!((disk.extent().headers, left_out), (height, 0));
        assert_eq!((snapshot, bodies_from), (Height::GENESIS, Height(1)));
        let accounts = (0..).map_while(|index| disk.snapshot_part(snapshot, index).unwrap());
        assert!(accounts.eq(NETWORK.accounts.iter().cloned()));
        assert_eq!(disk.stock().bodies.gaps(&(1..height.next().0)).next(), None);
        assert_eq!(disk.stock().signed.gaps(&(signatures_from.0..height.next().0)).next(), None);
    }
}

struct Run {
    turn: Sender<()>,
    parked: Receiver<Option<Outcome>>,
    thread: JoinHandle<Result<Restored, String>>,
    /// Whether the store has at any time lacked the checkpoint's epoch, or could not give it. An
    /// archive that ends before the checkpoint is taken as it is.
    may_end_early: bool,
}

/// It draws its own random numbers, so a seed gives the other nodes the same run with it or without.
pub struct Restores {
    random: StdRng,
    node: Stopped,
    run: Option<Run>,
    /// The nodes that earlier runs have left, whole or not.
    left: Vec<Stopped>,
    pub endings: BTreeSet<Ending>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ending {
    Whole,
    InPart,
    Failed,
    Killed,
}

impl Restores {
    pub fn new(seed: u64, world: &World) -> Self {
        let mut random = StdRng::seed_from_u64(!seed);
        let node = Self::draw_node(&mut random, world);
        Self { random, node, run: None, left: Vec::new(), endings: BTreeSet::new() }
    }

    fn draw_node(random: &mut StdRng, world: &World) -> Stopped {
        let trusted = random
            .random_range(FIRST_FORKED.0..=world.tip().back(2 * EPOCH_BLOCKS).max(FIRST_FORKED).0);
        let retention = Retention { keep_certificates: random.random(), ..Retention::default() };
        Stopped::new(world.nodes.choose(random).unwrap().history, Height(trusted), retention)
    }

    fn begin(&self, world: &World) -> Run {
        let ((turn, turns), (parks, parked)) = (mpsc::channel(), mpsc::channel());
        let (mut node, archive) = (self.node.clone(), world.archive());
        let gated = move || {
            GATE.set(Some((parks, turns)));
            let restored = node.restore(vec![archive]);
            GATE.take();
            restored
        };
        // With one thread, its parallel reads stop at the gate too.
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
        let thread = thread::spawn(move || pool.install(gated));
        parked.recv().expect("it asks the store something");
        Run { turn, parked, thread, may_end_early: false }
    }

    /// Lets a run make up to two requests, or begins or kills one.
    pub fn step(&mut self, world: &World) {
        let Some(mut run) = self.run.take() else {
            self.run = self.random.random_bool(0.02).then(|| self.begin(world));
            return;
        };
        let epochs = NETWORK.genesis.epochs();
        let end = epochs.last(epochs.of(self.node.checkpoint.height));
        let hash = NETWORK.block(self.node.history, end).header.hash();
        run.may_end_early |=
            !world.store.0.lock().gives(&format!("manifests/{:012}-{hash}", end.0));
        let writes = world.store.0.lock().writes;
        let has_ended = (0..self.random.random_range(0..=2))
            .any(|_| run.turn.send(()).is_err() || run.parked.recv().is_err());
        assert_eq!(world.store.0.lock().writes, writes, "a restore has written to the archive");
        match has_ended || self.random.random_bool(0.003) {
            true => self.end(run, has_ended, world),
            false => self.run = Some(run),
        }
    }

    fn end(&mut self, run: Run, has_ended: bool, world: &World) {
        drop((run.turn, run.parked));
        let result = run.thread.join().unwrap();
        self.endings.insert(match &result {
            _ if !has_ended => Ending::Killed,
            Ok(_) => Ending::Whole,
            Err(cause) if cause.contains("is restored, but") => Ending::InPart,
            Err(_) => Ending::Failed,
        });
        let is_own = self.node.holds_only(self.node.history);
        assert!(
            is_own || (run.may_end_early && self.node.holds_only(1 - self.node.history)),
            "a restore has kept another history: {result:?}"
        );
        assert!(is_own || self.node.disk.extent().headers < self.node.checkpoint.height);
        result.iter().for_each(|&restored| self.node.assert_has(restored));
        self.node.disk.crash(self.random.random_range(0..20));
        if !is_own || self.random.random_bool(0.4) {
            let old = std::mem::replace(&mut self.node, Self::draw_node(&mut self.random, world));
            self.left.extend(is_own.then_some(old));
        }
    }

    /// `world` has an archive that is whole.
    pub fn complete(&mut self, world: &World) {
        if let Some(run) = self.run.take() {
            self.end(run, false, world);
        }
        for node in self.left.iter_mut().chain([&mut self.node]) {
            let restored = node.restore(vec![world.archive()]).unwrap();
            assert!(restored.height >= LAST.back(EPOCH_BLOCKS) && node.holds_only(node.history));
            node.assert_has(restored);
            assert_eq!(restored.signatures_from, Height(1));
            let mut writers = world.nodes.iter().filter(|it| it.history == node.history);
            if node.retention.keep_certificates && writers.any(Node::keeps_certificates) {
                // The node that keeps them may still wait to upload the last epoch.
                let mut heights = (1..=LAST.back(EPOCH_BLOCKS).0).map(Height);
                assert_eq!(heights.find(|&it| node.disk.certificate(it).unwrap().is_none()), None);
            }
        }
    }
}
