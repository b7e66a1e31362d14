//! A start with more long keys than the memory keeps. The store of keys belongs to the process, so
//! this has its own.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{
    AccountId, Action, Amount, Ballot, Certificate, Founder, Genesis, Order, Reference, Round,
    Schedule, Statement, ValidatorId, Vote, Weight,
};
use keyturn_crypto::{Hash, Keys, ProtocolVersion, PublicKey, Scheme, SecretKey, Signer};
use keyturn_ledger::{Batch, Bundle, Outliner, Restore, Scratch, State, allocation, spill_keys_to};
use keyturn_protocol::executor::{Executor, Input, Job, Now, Output, Settings};
use keyturn_protocol::{Done, Task};
use keyturn_store::{ChainStore, write_genesis_accounts};
use tempfile::TempDir;

/// Their keys are longer than the end of a file that is checked when it is opened.
const FIRST_ACCOUNTS: u32 = 2000;
const OPENED_ACCOUNTS: u32 = 1000;
const SNAPSHOT: &str = "snapshots";

struct Disk(File);

impl Scratch for Disk {
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(bytes, offset)
    }
}

fn key_bytes(number: u32) -> Vec<u8> {
    Hash::raw(&number.to_le_bytes()).0.repeat(61)
}

fn keys(number: u32) -> Keys {
    PublicKey { scheme: Scheme::ML_DSA_65, bytes: key_bytes(number) }.into()
}

/// It is the one validator, and opens the later accounts.
fn founder() -> Signer {
    SecretKey::from_seed(Scheme::ED25519, &[1; 32]).into()
}

fn first_state() -> (Genesis, State) {
    spill_keys_to(Disk(tempfile::tempfile().unwrap()), 0);
    let all = || (0..FIRST_ACCOUNTS).map(keys).chain([founder().keys()]).map(|it| (it, Amount(9)));
    let founders = vec![Founder::sign("keys", "one".to_owned(), Weight(1), &founder())];
    let genesis = Genesis::new("keys".to_owned(), 0, founders, allocation(all()).unwrap());
    let genesis = Genesis { version: ProtocolVersion::V3, ..genesis };
    let state = State::genesis(&genesis, all()).unwrap();
    (genesis, state)
}

struct Node {
    genesis: Genesis,
    executor: Executor,
    jobs: Vec<Job>,
}

impl Node {
    fn start(genesis: &Genesis, data: &Path) -> Self {
        let settings = Settings { snapshot_work: 1, ..Settings::default() };
        let store = ChainStore::open(data, genesis).unwrap();
        let executor = Executor::new(genesis, settings, store).unwrap();
        let mut node = Self { genesis: genesis.clone(), executor, jobs: Vec::new() };
        node.perform(Task::PreVerify(
            Arc::new(Batch::new(ValidatorId(0), Default::default(), Bundle::default())),
            ValidatorId(0),
        ));
        node
    }

    fn perform(&mut self, task: Task) -> Vec<Done> {
        let Self { executor, jobs, .. } = self;
        let (mut inputs, mut done) = (vec![Input::Task(task)], Vec::new());
        while !inputs.is_empty() || executor.is_working() || executor.is_reading_disk() {
            let now = Now { monotonic: Duration::ZERO, wall_ms: 0 };
            let given = std::mem::take(&mut inputs);
            let mut out = |output| match output {
                Output::Verify(slice) => inputs.push(Input::Verified(slice.run())),
                Output::Done(it) => done.push(it),
                Output::Job(job) => jobs.push(job),
                _ => {}
            };
            executor.handle(now, given, &mut out).unwrap();
        }
        done
    }

    fn with_state<T>(&self, read: impl FnOnce(&State) -> T) -> T {
        read(&self.executor.ledger().read().as_ref().expect("a state is loaded").state)
    }

    fn keys_of(&self, number: u32) -> Keys {
        self.with_state(|state| {
            state.account(&AccountId::of(&keys(number))).unwrap().keys.holders()[0].clone()
        })
    }

    fn run_jobs(&mut self) {
        self.jobs.drain(..).for_each(|job| job.run().unwrap());
    }

    /// Commits a block that opens these accounts.
    fn commit(&mut self, opened: impl Iterator<Item = u32>) {
        let (network, signer, round) = (self.genesis.hash(), founder(), Round(0));
        let height = self.with_state(State::height).next();
        let open = |number: u32| {
            let reference = Reference(u128::from(number).to_le_bytes());
            let (sender, keys) = (AccountId::of(&signer.keys()), keys(number));
            let action = Action::open(keys, Amount(0));
            Order::new(sender, reference, height, action).sign(&network, &signer)
        };
        let bundle = Bundle { controls: Vec::new(), transfers: opened.map(open).collect() };
        let batches = vec![Arc::new(Batch::new(ValidatorId(0), height, bundle))];
        let done = self.perform(Task::Build {
            height,
            round,
            dating: keyturn_protocol::Dating::Clock(0),
            candidates: batches.clone(),
        });
        let built = |done| if let Done::Built(block) = done { Some(block) } else { None };
        let block = done.into_iter().find_map(built).unwrap();
        let statement = Statement { height, round, ballot: Ballot::Commit(block.header.hash()) };
        let committee = self.genesis.committee().hash();
        let vote = Vote::sign(&network, committee, statement, ValidatorId(0), &signer);
        let certificate = Certificate { statement, signers: vec![(vote.signer, vote.signatures)] };
        let certificate = Schedule::new(&self.genesis).unwrap().verify(certificate).unwrap();
        self.perform(Task::Commit { block, batches, certificate: Arc::new(certificate) });
        self.run_jobs();
    }
}

/// A stopped node with keys in its snapshot and in its increment, and the root of its state.
fn stopped_node() -> (Genesis, TempDir, Hash) {
    let ((genesis, state), data) = (first_state(), tempfile::tempdir().unwrap());
    write_genesis_accounts(data.path(), &genesis, state.freeze().into_parts()).unwrap();
    let mut node = Node::start(&genesis, data.path());
    node.commit(FIRST_ACCOUNTS..FIRST_ACCOUNTS + OPENED_ACCOUNTS);
    (0..4).for_each(|_| node.commit(0..0));
    assert_eq!(files(data.path(), "increments").len(), 1);
    (genesis, data, node.with_state(State::root))
}

/// Those of a folder that are not set aside.
fn files(data: &Path, folder: &str) -> Vec<std::path::PathBuf> {
    let all = std::fs::read_dir(data.join(folder)).unwrap().map(|entry| entry.unwrap().path());
    all.filter(|path| path.extension().is_some_and(|it| it == folder)).collect()
}

fn damage_key(data: &Path, number: u32) {
    let path = files(data, SNAPSHOT).remove(0);
    let (mut bytes, key) = (std::fs::read(&path).unwrap(), key_bytes(number));
    let at = bytes.windows(key.len()).position(|some| some == key).unwrap();
    bytes[at] ^= 1;
    std::fs::write(path, bytes).unwrap();
}

#[test]
fn a_start_from_outlines_has_every_key_of_the_snapshot_and_of_the_increment() {
    let (genesis, data, root) = stopped_node();
    let mut node = Node::start(&genesis, data.path());
    assert_eq!((node.with_state(State::root), node.jobs.len()), (root, 1));
    node.run_jobs();
    assert!(
        (0..FIRST_ACCOUNTS + OPENED_ACCOUNTS).all(|number| node.keys_of(number) == keys(number))
    );
    assert_eq!(files(data.path(), SNAPSHOT).len(), 1);
}

#[test]
fn a_start_reads_no_key_and_a_damaged_one_is_found_later_and_never_used() {
    for is_used_first in [false, true] {
        let (genesis, data, root) = stopped_node();
        damage_key(data.path(), 7);
        let mut node = Node::start(&genesis, data.path());
        assert_eq!((node.with_state(State::root), node.keys_of(8)), (root, keys(8)));
        assert_eq!(files(data.path(), SNAPSHOT).len(), 1);
        if is_used_first {
            let panic = catch_unwind(AssertUnwindSafe(|| node.keys_of(7))).unwrap_err();
            assert!(<dyn Scratch>::is_disk_fault(panic.downcast_ref::<String>().unwrap()));
        } else {
            node.run_jobs();
        }
        assert!(files(data.path(), SNAPSHOT).is_empty(), "no later start trusts the file");
    }
}

#[test]
fn an_outline_from_a_peer_is_refused() {
    let (genesis, data, _) = stopped_node();
    let node = Node::start(&genesis, data.path());
    let (frozen, mut outliner) = (node.with_state(State::freeze), Outliner::of_snapshot());
    let header = node.executor.ledger().read().as_ref().unwrap().header.clone();
    let mut restore = Restore::new(&genesis, frozen.manifest(), header.as_ref()).unwrap();
    let parts: Vec<_> = frozen.into_parts().map(|part| (outliner.outline(&part), part)).collect();
    let (outline, chunk) = &parts[1];
    assert!(restore.add(0, outline.as_ref().unwrap()).is_err());
    restore.add(0, chunk).unwrap();
}

#[test]
fn outlines_keep_their_format() {
    let all = || [keys(0), founder().keys(), keys(1)].map(|keys| (keys, Amount(9)));
    let genesis = Genesis { accounts: allocation(all()).unwrap(), ..first_state().0 };
    let (state, mut outliner) = (State::genesis(&genesis, all()).unwrap(), Outliner::of_snapshot());
    let outline = state.freeze().into_parts().find_map(|part| outliner.outline(&part)).unwrap();
    let golden = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden/outline-1");
    assert_eq!(outline, std::fs::read(golden).unwrap());
}

/// A node turns this panic into a plain stop. Any other user of the ledger has to catch it.
#[test]
#[should_panic(expected = "the fault of the disk is a panic")]
fn known_limit_a_damaged_key_is_reported_with_no_panic() {
    let (genesis, data, _) = stopped_node();
    damage_key(data.path(), 7);
    let node = Node::start(&genesis, data.path());
    let panic = catch_unwind(AssertUnwindSafe(|| node.keys_of(7))).err();
    let message = panic.as_ref().map(|it| it.downcast_ref::<String>().unwrap());
    assert!(message.is_none_or(|it| <dyn Scratch>::is_disk_fault(it)), "{message:?}");
    assert!(message.is_none(), "the fault of the disk is a panic");
}
