//! A start on real files, with more long keys than the memory keeps.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{
    AccountId, Action, Amount, Ballot, Certificate, Founder, Genesis, Order, Reference, Round,
    Schedule, Statement, ValidatorId, Vote, Weight,
};
use keyturn_crypto::{Hash, Keys, PublicKey, Scheme, SecretKey, Signer};
use keyturn_ledger::{Batch, Bundle, KeySizes, Restore, State, allocation, is_disk_fault};
use keyturn_protocol::executor::{Executor, Input, Job, Now, Output, Settings, Stop};
use keyturn_protocol::{Done, Task};
use keyturn_storage::ChainWriter;
use keyturn_store::{ChainStore, Retention, write_genesis_accounts};
use tempfile::TempDir;

const FIRST_ACCOUNTS: u32 = 200;
const OPENED_ACCOUNTS: u32 = 300;
const KEYS: &str = "account-keys";
const SIZES: KeySizes = KeySizes { memory_bytes: 0, file_bytes: 256 << 10 };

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
    let all = || (0..FIRST_ACCOUNTS).map(keys).chain([founder().keys()]).map(|it| (it, Amount(9)));
    let founders = vec![Founder::sign("keys", "one".to_owned(), Weight(1), &founder())];
    let genesis = Genesis::new("keys".to_owned(), 0, founders, allocation(all()).unwrap());
    let state = State::genesis(&genesis, all()).unwrap();
    (genesis, state)
}

pub struct Node {
    genesis: Genesis,
    executor: Executor,
    pub store: ChainStore,
    jobs: Vec<Job>,
}

impl Node {
    fn start(genesis: &Genesis, data: &Path) -> Self {
        let settings = Settings { snapshot_work: 1, ..Settings::default() };
        Self::try_start(genesis, data, settings, SIZES).unwrap()
    }

    pub fn try_start(
        genesis: &Genesis,
        data: &Path,
        settings: Settings,
        sizes: KeySizes,
    ) -> Result<Self, Stop> {
        let store = ChainStore::open_sized(data, genesis, sizes)?;
        let executor = Executor::new(genesis, settings, store.clone())?;
        let mut node = Self { genesis: genesis.clone(), executor, store, jobs: Vec::new() };
        let batch = Batch::new(ValidatorId(0), Default::default(), Bundle::default());
        node.perform(Task::PreVerify(batch.into(), ValidatorId(0))).map(|_| node)
    }

    fn perform(&mut self, task: Task) -> Result<Vec<Done>, Stop> {
        let Self { executor, jobs, .. } = self;
        let (mut inputs, mut done) = (vec![Input::Task(task)], Vec::new());
        while !inputs.is_empty() || executor.is_working() || executor.is_reading_disk() {
            let now = Now { monotonic: Duration::ZERO, wall_ms: 0 };
            let given = std::mem::take(&mut inputs);
            let mut out = |output| match output {
                Output::Verify(slice) => inputs.push(Input::Verified(slice.run())),
                Output::Store(syncing) => {
                    syncing.run(&mut drop);
                    inputs.push(Input::Stored);
                }
                Output::Done(it) => done.push(it),
                Output::Job(job) => jobs.push(job),
                _ => {}
            };
            executor.handle(now, given, &mut out)?;
        }
        Ok(done)
    }

    pub fn root(&self) -> Option<Hash> {
        self.executor.ledger().read().as_ref().map(|applied| applied.state.root())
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
        self.store.maintain(Retention::default()).unwrap();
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
        let mut batches = vec![Arc::new(Batch::new(ValidatorId(0), height, bundle))];
        // A leader leaves out an empty batch of its own.
        batches.retain(|batch| !batch.transfers.is_empty());
        let done = self.perform(Task::Build {
            height,
            round,
            dating: keyturn_protocol::Dating::Clock(0),
            candidates: batches.clone(),
        });
        let built = |done| if let Done::Built(block) = done { Some(block) } else { None };
        let block = done.unwrap().into_iter().find_map(built).unwrap();
        let statement = Statement { height, round, ballot: Ballot::Commit(block.header.hash()) };
        let committee = self.genesis.committee().hash();
        let vote = Vote::sign(&network, committee, statement, ValidatorId(0), &signer);
        let certificate = Certificate { statement, signers: vec![(vote.signer, vote.signatures)] };
        let certificate = Schedule::new(&self.genesis).unwrap().verify(certificate).unwrap();
        self.perform(Task::Commit {
            block,
            batches,
            certificate: Arc::new(certificate),
            votes: None,
        })
        .unwrap();
        self.run_jobs();
    }
}

/// A stopped node whose snapshot holds keys and whose increment names others, and the root of its state.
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
fn files(data: &Path, folder: &str) -> Vec<PathBuf> {
    let all = std::fs::read_dir(data.join(folder)).unwrap().map(|entry| entry.unwrap().path());
    all.filter(|path| path.extension().is_some_and(|it| it == folder)).collect()
}

/// One that only the increment has.
const DAMAGED: u32 = FIRST_ACCOUNTS + 7;

fn file_of_key(data: &Path, number: u32) -> (PathBuf, usize) {
    let key = key_bytes(number);
    let find = |path| {
        let at = std::fs::read(&path).unwrap().windows(key.len()).position(|some| some == key)?;
        Some((path, at))
    };
    files(data, KEYS).into_iter().find_map(find).unwrap()
}

fn damage_key(data: &Path, number: u32) {
    let (path, at) = file_of_key(data, number);
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[at] ^= 1;
    std::fs::write(path, bytes).unwrap();
}

fn assert_has_every_key(node: &Node, root: Hash) {
    assert_eq!(node.with_state(State::root), root);
    assert!(
        (0..FIRST_ACCOUNTS + OPENED_ACCOUNTS).all(|number| node.keys_of(number) == keys(number))
    );
}

#[test]
fn each_start_has_every_key_and_leaves_no_file_behind() {
    let (genesis, data, root) = stopped_node();
    let counts = [(); 3].map(|()| {
        let mut node = Node::start(&genesis, data.path());
        node.run_jobs();
        assert_has_every_key(&node, root);
        [KEYS, "increments"].map(|folder| files(data.path(), folder).len())
    });
    assert_eq!(counts, [[counts[0][0], 1]; 3]);
}

#[test]
fn a_start_reads_no_key_and_a_damaged_one_is_found_later_and_never_used() {
    for is_used_first in [false, true] {
        let (genesis, data, root) = stopped_node();
        damage_key(data.path(), DAMAGED);
        let mut node = Node::start(&genesis, data.path());
        assert_eq!(
            (node.with_state(State::root), node.keys_of(DAMAGED + 1)),
            (root, keys(DAMAGED + 1))
        );
        assert_eq!(files(data.path(), "increments").len(), 1);
        if is_used_first {
            let panic = catch_unwind(AssertUnwindSafe(|| node.keys_of(DAMAGED))).unwrap_err();
            assert!(is_disk_fault(panic.downcast_ref::<String>().unwrap()));
        } else {
            node.run_jobs();
            assert!(files(data.path(), "increments").is_empty());
        }
        drop(node);
        assert_has_every_key(&Node::start(&genesis, data.path()), root);
    }
}

#[test]
fn a_file_of_keys_that_could_not_be_read_is_taken_back_with_its_increment_once_it_can() {
    let (genesis, data, root) = stopped_node();
    let (mut node, (path, _)) =
        (Node::start(&genesis, data.path()), file_of_key(data.path(), DAMAGED));
    std::fs::rename(&path, path.with_added_extension("unread.damaged")).unwrap();
    node.run_jobs();
    assert!(files(data.path(), "increments").is_empty());
    drop(node);
    let node = Node::start(&genesis, data.path());
    assert!(path.exists() && files(data.path(), "increments").len() == 1);
    assert_has_every_key(&node, root);
}

#[test]
fn keys_that_cannot_be_written_fail_the_snapshot_and_the_upkeep_with_no_panic() {
    let ((genesis, state), data) = (first_state(), TempDir::new().unwrap());
    let store = ChainStore::open_sized(data.path(), &genesis, SIZES).unwrap();
    std::fs::remove_dir(data.path().join(KEYS)).unwrap();
    let frozen = state.freeze();
    let restore = Restore::new(&genesis, frozen.manifest(), None).unwrap();
    let mut restore = restore.keeping_keys_in(store.key_store());
    let chunk = frozen.into_chunks().next().unwrap();
    restore.add(0, &chunk).unwrap();
    for error in [
        restore.to_stored(0, &chunk).unwrap_err(),
        store.maintain(Retention::default()).unwrap_err(),
    ] {
        assert!(error.to_string().starts_with("cannot store an account's keys"), "{error}");
    }
}

/// A node turns this panic into a plain stop. Any other user of the ledger has to catch it.
#[test]
#[should_panic(expected = "the fault of the disk is a panic")]
fn known_limit_a_damaged_key_is_reported_with_no_panic() {
    let (genesis, data, _) = stopped_node();
    damage_key(data.path(), DAMAGED);
    let node = Node::start(&genesis, data.path());
    let panic = catch_unwind(AssertUnwindSafe(|| node.keys_of(DAMAGED))).err();
    let message = panic.as_ref().map(|it| it.downcast_ref::<String>().unwrap());
    assert!(message.is_none_or(|it| is_disk_fault(it)), "{message:?}");
    assert!(message.is_none(), "the fault of the disk is a panic");
}
