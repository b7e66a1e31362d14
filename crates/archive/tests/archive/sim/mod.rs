//! Several nodes, of one history or of two, share a store that loses, delays, freezes, chills and
//! spoils objects, while they crash, lose their files and skip blocks. A seed fixes all of it.
//!
//! Throughout, no name is written with other bytes, and no node prunes what the archive lacks. Once the
//! faults end, the archive must come to hold every history whole, and then nothing more is written.
//! Stopped nodes are [restored](restore) from it all the while. `KEYTURN_ARCHIVE_SEEDS=FIRST..END` runs other seeds.

mod chain;
mod node;
mod restore;
mod store;
mod stories;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keyturn_archive::index::{Direction, Finder, Key, Root, Span, Trusted};
use keyturn_archive::{Archive, Bucket, Catalog, Kind, Location, Tables};
use keyturn_chain::{Ballot, Body, Checkpoint, Height, encode};
use keyturn_history::{ArchiveHealth, Suspicion, Verdict};
use keyturn_storage::{ChainReader, ChainWriter};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use self::chain::{EPOCH_BLOCKS, EPOCHS, FIRST_FORKED, LAST, NETWORK, account};
use self::node::{EPOCH_TIME, Node};
use self::restore::{Ending, Restores, Stopped};
use self::store::{Condition, Mode, Objects, Simulated};

/// The time of one step. A block takes a dozen.
const STEP: Duration = Duration::from_secs(1);
const BLOCK_STEPS: u64 = EPOCH_TIME.as_secs() / EPOCH_BLOCKS;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    Outage,
    Freeze,
    Chill,
    Crash,
    LostFiles,
    SkippedBlocks,
    // From here on, a node may rightly see damage.
    Garbling,
    Loss,
    Rot,
    Cut,
    Unreadable,
    BarePlace,
    OlderCopy,
}

const FAULTS: [Fault; 13] = {
    use Fault::*;
    [
        Outage,
        Freeze,
        Chill,
        Crash,
        LostFiles,
        SkippedBlocks,
        Garbling,
        Loss,
        Rot,
        Cut,
        Unreadable,
        BarePlace,
        OlderCopy,
    ]
};

struct World {
    random: StdRng,
    now: Duration,
    store: Arc<Simulated>,
    nodes: Vec<Node>,
    /// Copies of the archive, each with the number of epochs that any node had ended.
    backups: Vec<(u64, Objects)>,
    /// The one that stands in for it, if any.
    is_rolled_back: bool,
    /// What has happened so far.
    drawn: BTreeSet<Fault>,
}

impl Trusted for Node {
    fn root(&self, span: Span) -> Option<Root> {
        self.reconciler.root(span)
    }

    fn report(&self, _: Span, error: &std::io::Error) {
        panic!("{error}");
    }
}

impl World {
    /// Each node has a history, and a number of epochs that it keeps.
    fn new(seed: u64, nodes: &[(usize, u64)]) -> Self {
        let (random, (now, store, backups, drawn)) =
            (StdRng::seed_from_u64(seed), Default::default());
        let mut world =
            Self { random, now, store, nodes: Vec::new(), backups, is_rolled_back: false, drawn };
        for (number, &(history, kept)) in nodes.iter().enumerate() {
            let seed = world.random.random();
            world.nodes.push(Node::new(world.archive(), number, history, kept, seed));
        }
        world
    }

    fn archive(&self) -> Archive {
        let place = Location::Directory("simulated".into());
        Archive::new(Bucket::over(self.store.clone(), place, Arc::default()), &NETWORK.genesis)
    }

    fn health(&self, node: usize) -> ArchiveHealth {
        self.nodes[node].reconciler.health(&self.nodes[node].look().due)
    }

    fn tip(&self) -> Height {
        self.nodes[0].disk.extent().headers
    }

    /// Time passes, and some jobs of each node make some requests.
    fn step(&mut self) {
        self.now += STEP;
        let has_block = self.now.as_secs().is_multiple_of(BLOCK_STEPS) && self.tip() < LAST;
        for node in &mut self.nodes {
            if has_block {
                NETWORK.extend(&mut node.disk, node.history, node.number);
            }
            node.begin_jobs(self.now);
        }
        for _ in 0..2 * self.nodes.len() {
            let number = self.random.random_range(0..self.nodes.len());
            let (node, now) = (&mut self.nodes[number], self.now);
            let awake = (0..node.jobs.len()).filter(|&at| node.jobs[at].frozen_until <= now);
            let ended = awake.choose(&mut self.random).and_then(|at| node.step(now, at));
            if let Some((ended, Verdict::Release(epoch))) = ended {
                self.prune(number, epoch, &ended.readable_before);
            }
        }
        assert_eq!(self.store.0.lock().violations, [] as [String; 0]);
    }

    fn prune(&mut self, number: usize, epoch: u64, readable_before: &BTreeSet<Bytes>) {
        let (node, readable) = (&self.nodes[number], self.store.0.lock().readable_bodies());
        let heights = Height(epoch * EPOCH_BLOCKS)..Height((epoch + 1) * EPOCH_BLOCKS);
        for height in (heights.start.0..heights.end.0).map(Height) {
            let Some(own) = node.disk.body_bytes(height).unwrap() else { continue };
            let copies = [own, encode(&NETWORK.block(node.history, height).body)];
            let is_kept =
                |it: &Vec<u8>| readable.contains(&it[..]) || readable_before.contains(&it[..]);
            assert!(
                copies.iter().any(is_kept),
                "node {number} prunes block {height}, which the archive lacks"
            );
        }
        let span = Span::epoch(epoch);
        let is_searchable = node.root(span).is_some();
        let has_holes = node.reconciler.lack(span).is_some_and(|lack| lack.bodies.is_some());
        assert!(
            is_searchable || has_holes,
            "node {number} prunes epoch {epoch}, which has no index"
        );
        if node.look().due.contains(&epoch) {
            node.disk.remove_bodies(heights);
        }
    }

    /// Peers give each node one of the bodies that it asks for.
    fn answer_from_peers(&mut self, has_signatures: bool) {
        for node in &mut self.nodes {
            let (wanted, held) =
                (node.reconciler.wanted_from_peers(&node.look()), node.disk.stock());
            let heights = (&wanted.bodies | &wanted.signatures).into_iter().flatten();
            let Some(height) = heights.rev().find(|it| !held.signed.contains(it)).map(Height)
            else {
                continue;
            };
            let mut body = NETWORK.block(node.history, height).body.clone();
            if !has_signatures {
                body.prune_witnesses();
            }
            node.disk.put_body(height, &body).unwrap();
        }
    }

    fn strike(&mut self, fault: Fault) {
        let (random, store) = (&mut self.random, self.store.clone());
        let shelves = &mut *store.0.lock();
        let readable = shelves.readable_bodies();
        for running in self.nodes.iter_mut().flat_map(|node| &mut node.jobs) {
            running.readable_before.extend(readable.iter().cloned());
        }
        // A node knows an older copy by three epochs that it has seen since. Until it has left its mark,
        // it takes any empty place.
        let knows_better = |ended: u64, node: &Node| {
            (ended..EPOCHS).filter(|&it| node.reconciler.root(Span::epoch(it)).is_some()).count()
                >= 3
        };
        let older = self
            .backups
            .iter()
            .rfind(|(ended, _)| self.nodes.iter().all(|it| knows_better(*ended, it)));
        let are_all_marked = self.nodes.iter().all(Node::has_archive);
        let node = self.nodes.iter_mut().choose(random).unwrap();
        // A node that loses both its mark and its roots needs its operator.
        let objects = shelves
            .archive
            .iter_mut()
            .filter(|it| it.0.starts_with("parts") || it.0.starts_with("manifests"));
        let only_bodies = random.random_bool(0.5);
        let object = objects.filter(|it| !only_bodies || it.0.ends_with("bodies")).choose(random);
        match (fault, object.map(|it| it.1)) {
            (Fault::Outage, _) => {
                let modes = [Mode::Away, Mode::ReadOnly, Mode::Forgetful, Mode::Mute, Mode::Late];
                shelves.set_mode(*modes.choose(random).unwrap());
            }
            (Fault::Garbling, _) => shelves.set_mode(Mode::Garbling),
            (Fault::Freeze, _) => {
                let Some(running) = node.jobs.iter_mut().choose(random) else { return };
                running.frozen_until = self.now + STEP * random.random_range(10..600);
            }
            (Fault::Crash, _) => node.crash(true, random.random()),
            (Fault::LostFiles, _) if !self.is_rolled_back => node.crash(false, random.random()),
            (Fault::SkippedBlocks, _) => {
                let (tip, count) = (node.disk.extent().headers, random.random_range(1..40));
                // If all nodes have skipped them, only peers have them.
                let skippers =
                    if random.random_bool(0.5) { node.number..node.number + 1 } else { 0..4 };
                let skippers = self.nodes.iter().filter(|it| skippers.contains(&it.number));
                skippers.for_each(|node| node.disk.remove_bodies(tip.back(count)..tip.next()));
            }
            (Fault::Chill, Some(object)) => object.condition = Condition::Cold,
            (Fault::Unreadable, Some(object)) => object.condition = Condition::Unreadable,
            (Fault::Rot | Fault::Cut, Some(object)) if !object.bytes.is_empty() => {
                let (mut bytes, at) =
                    (object.bytes.to_vec(), random.random_range(0..object.bytes.len()));
                bytes[at] ^= 1;
                bytes.truncate(if fault == Fault::Cut { at } else { usize::MAX });
                object.bytes = bytes.into();
            }
            (Fault::Loss, Some(object)) => {
                let lost = object.bytes.clone();
                shelves.archive.retain(|_, object| object.bytes != lost);
            }
            (Fault::BarePlace, _) if are_all_marked => shelves.stand_in = Some(Objects::new()),
            (Fault::OlderCopy, _) if older.is_some() => {
                (shelves.stand_in, self.is_rolled_back) = (older.map(|it| it.1.clone()), true);
            }
            _ => return,
        }
        self.drawn.insert(fault);
    }

    /// The store works again, and is in its place. What it has lost stays lost.
    fn heal(&mut self, thaws: bool) {
        let shelves = &mut *self.store.0.lock();
        (shelves.stand_in, self.is_rolled_back) = (None, false);
        shelves.set_mode(Mode::Working);
        for object in shelves.archive.values_mut().filter(|_| thaws) {
            object.condition = Condition::Warm;
        }
    }

    fn run_for(&mut self, epochs: u64) {
        (0..epochs * EPOCH_TIME.as_secs()).for_each(|_| self.step());
    }

    /// The same beside peers that have everything.
    fn run_with_peers(&mut self, epochs: u64) {
        for _ in 0..epochs * EPOCH_TIME.as_secs() {
            self.step();
            self.answer_from_peers(true);
        }
    }

    /// Each node has pruned all that it should, and can serve all of its history. An auditor who names
    /// a block of that history gets all of it.
    fn assert_whole(&self) {
        let is_forked = self.nodes.iter().any(|node| node.history != self.nodes[0].history);
        for node in &self.nodes {
            let health = self.health(node.number);
            let is_well = !health.is_failing && health.gaps + health.cold_epochs == 0;
            assert!(
                is_well && health.is_forked == is_forked && node.look().due.is_empty(),
                "{health:?}"
            );
            // A node may wait a block before it uploads, and the chain has ended.
            let last = health.archived;
            assert!(last >= LAST.back(EPOCH_BLOCKS), "{health:?}");
            let mut catalog = Catalog::read(vec![self.archive()], &NETWORK.genesis).unwrap();
            assert_eq!(catalog.run(FIRST_FORKED.0 / EPOCH_BLOCKS).is_err(), is_forked);
            let trusted = FIRST_FORKED + 29 * node.number as u64;
            catalog.follow(Checkpoint::of(&NETWORK.block(node.history, trusted).header)).unwrap();
            let accounts = catalog.snapshot(Height::GENESIS).unwrap().map(Result::unwrap);
            assert!(accounts.eq(NETWORK.accounts.iter().cloned()));
            let lineage = Arc::new(node.disk.clone());
            let (finder, tables) = (
                Finder::new(self.archive(), lineage.clone()),
                Tables::new(self.archive(), lineage),
            );
            for height in (1..=last.0).map(Height) {
                let (block, epoch) = (NETWORK.block(node.history, height), height.0 / EPOCH_BLOCKS);
                assert!(catalog.run(epoch).unwrap().headers.contains(&block.header.stored()));
                let mut audited =
                    catalog.series(Kind::Bodies, epoch).unwrap().items::<Body>(height.0);
                assert_eq!(audited.next().unwrap().unwrap(), block.body);
                assert_eq!(
                    tables.bodies(&[(height, None)]).remove(0).unwrap(),
                    encode(&block.body)
                );
                let key = Key::account(&account(node.history, height));
                let mut search = finder.search(node, key, Height(1)..=last, Direction::Rising);
                assert_eq!(Vec::from_iter(search.by_ref().map(Result::unwrap)), [height]);
                assert!(search.is_proved());
            }
        }
    }
}

/// Returns the faults that the seed has drawn, and how its restores ended. Every third seed draws only
/// faults that lose nothing.
fn run(seed: u64) -> (BTreeSet<Fault>, BTreeSet<Ending>) {
    let mut random = StdRng::seed_from_u64(seed);
    let (count, histories) = (random.random_range(1..=4), random.random_range(1..=2));
    let node = |at: usize| (at % histories, *[0, 1, 3, EPOCHS].choose(&mut random).unwrap());
    let mut world = World::new(seed, &Vec::from_iter((0..count).map(node)));
    let is_harmless = seed.is_multiple_of(3);
    let faults =
        Vec::from_iter(FAULTS.into_iter().filter(|&it| !is_harmless || it < Fault::Garbling));
    let mut restores = Restores::new(seed, &world);
    while world.tip() < LAST {
        world.step();
        restores.step(&world);
        match random.random_range(0..300) {
            0..10 => world.strike(*faults.choose(&mut random).unwrap()),
            10..18 => world.heal(false),
            18 => world.heal(true),
            19 => {
                let copy = world.store.0.lock().archive.clone();
                world.backups.push((world.tip().next().0 / EPOCH_BLOCKS, copy));
            }
            20..24 => {
                let span = Span::epoch(random.random_range(0..EPOCHS));
                world.nodes[random.random_range(0..count)]
                    .reconciler
                    .suspect(span, Suspicion::Doubt);
            }
            24..100 => world.answer_from_peers(random.random_bool(0.7)),
            _ => {}
        }
    }
    world.heal(true);
    // Frozen requests end, the scrub goes round, and peers fill what it finds.
    world.run_with_peers(2 * EPOCHS + 6);
    world.assert_whole();
    restores.complete(&world);
    let writes = world.store.0.lock().writes;
    world.run_for(EPOCHS + 1);
    assert_eq!(world.store.0.lock().writes, writes, "the nodes keep writing");
    for number in (0..count).filter(|_| is_harmless) {
        assert_eq!(
            world.health(number).damage_found,
            0,
            "node {number} saw damage where there was none"
        );
    }
    (world.drawn, restores.endings)
}

#[test]
fn no_mix_of_faults_writers_and_forks_loses_or_mixes_history() {
    let named = std::env::var("KEYTURN_ARCHIVE_SEEDS").ok();
    let (first, end) =
        named.as_deref().map_or(Some(("0", "24")), |it| it.split_once("..")).unwrap();
    let (mut drawn, mut endings) = (BTreeSet::new(), BTreeSet::new());
    // In seed 55, an older copy answers a second try at a body, and is gone before the job ends.
    // In seed 57, a peer brings a body between the reading back of its epoch and the pruning.
    let once_failed = [55, 57].into_iter().filter(|_| named.is_none());
    for seed in (first.parse().unwrap()..end.parse::<u64>().unwrap()).chain(once_failed) {
        let thread = std::thread::Builder::new().name(format!("seed {seed}"));
        let (faults, ended) = thread.spawn(move || run(seed)).unwrap().join().unwrap();
        drawn.extend(faults);
        endings.extend(ended);
    }
    assert!(named.is_some() || drawn == FAULTS.into(), "the seeds draw only {drawn:?}");
    assert!(named.is_some() || endings.len() == 4, "restores end only as {endings:?}");
}
