//! Each file of a node that has pruned, and has no peer, gets a flipped bit, is cut, and is lost.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use keyturn_chain::{Genesis, Height};
use keyturn_ledger::KeySizes;
use keyturn_protocol::executor::Settings;
use keyturn_storage::ChainReader;
use keyturn_store::{Custodian, Retention};
use tempfile::TempDir;

use crate::key_files::Node;

const HOME: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../golden/release-0.4/home");
const PRUNING: Retention = Retention {
    keep_certificates: false,
    body_blocks: Some(80),
    signature_blocks: None,
    keeper: Custodian::Nobody,
};
/// What a node cannot work out again from its other files.
const IRREPLACEABLE: [&str; 8] = [
    "account-keys",
    "bodies",
    "certificates",
    "handovers",
    "increments",
    "references/entries",
    "sealed",
    "snapshots",
];

/// The bytes of each file, by its path within the data directory.
type Files = BTreeMap<PathBuf, Vec<u8>>;

#[derive(Debug, Clone, Copy)]
enum Harm {
    FlippedBit,
    CutInHalf,
    Emptied,
    Lost,
}

impl Harm {
    fn strike(self, path: &Path) {
        let mut bytes = fs::read(path).unwrap();
        let middle = bytes.len() / 2;
        match self {
            Self::FlippedBit => bytes[middle] ^= 1,
            Self::CutInHalf => bytes.truncate(middle),
            Self::Emptied => bytes.clear(),
            Self::Lost => return fs::remove_file(path).unwrap(),
        }
        fs::write(path, bytes).unwrap();
    }
}

fn files_in(data: &Path) -> Files {
    let list = |dir: &Path| Vec::from_iter(fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()));
    let paths =
        list(data).into_iter().flat_map(|it| if it.is_dir() { list(&it) } else { vec![it] });
    paths.map(|it| (it.strip_prefix(data).unwrap().to_owned(), fs::read(&it).unwrap())).collect()
}

fn directory_with(files: &Files) -> TempDir {
    let data = tempfile::tempdir().unwrap();
    for (name, bytes) in files {
        let path = data.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    data
}

/// Starts a node and lets its upkeep run, unless it stops.
fn run(data: &Path) -> Option<Node> {
    let genesis = fs::read(Path::new(HOME).join("genesis.json")).unwrap();
    let genesis: Genesis = serde_json::from_slice(&genesis).unwrap();
    let node = Node::try_start(&genesis, data, Settings::default(), KeySizes::default()).ok()?;
    while node.store.maintain(PRUNING).ok()? {}
    Some(node)
}

/// The state, the headers, the bodies and the log that a node has.
fn holdings(node: &Node) -> impl PartialEq + use<> {
    let log = node.store.references();
    (node.root(), node.store.extent(), node.store.stock(), log.entries(0..log.size()).ok())
}

/// The files of a node that has pruned, and a test of whether another node holds all that it did.
fn pruned_node() -> (Files, impl Fn(&Node) -> bool) {
    let data = directory_with(&files_in(&Path::new(HOME).join("data")));
    let node = run(data.path()).unwrap();
    assert!(node.root().is_some() && node.store.extent().bodies_from > Height(1));
    let mut files = files_in(data.path());
    files.retain(|_, bytes| !bytes.is_empty());
    let whole = holdings(&node);
    (files, move |other| holdings(other) == whole)
}

fn snapshots_after_genesis(files: &Files) -> Vec<&PathBuf> {
    files.keys().filter(|name| name.starts_with("snapshots")).skip(1).collect()
}

fn costs_no_intact_byte_and_a_good_copy_heals_it(harm: Harm) {
    let (good, is_whole) = pruned_node();
    let singly = good.keys().map(|name| vec![name]);
    for harmed in singly.chain([snapshots_after_genesis(&good)]) {
        let data = directory_with(&good);
        harmed.iter().for_each(|name| harm.strike(&data.path().join(name)));
        (0..2).for_each(|_| drop(run(data.path())));
        let left = files_in(data.path());
        for (name, bytes) in good.iter().filter(|(name, _)| !harmed.contains(name)) {
            let is_kept = left.values().any(|found| found.starts_with(bytes));
            let is_needed = IRREPLACEABLE.iter().any(|it| name.starts_with(it));
            assert!(is_kept || !is_needed, "{name:?} is gone after harm to {harmed:?}");
        }
        harmed.iter().for_each(|&name| fs::write(data.path().join(name), &good[name]).unwrap());
        let node = run(data.path()).expect("it starts");
        assert!(is_whole(&node), "a good copy of {harmed:?} does not heal the node");
    }
}

#[test]
fn a_flipped_bit_costs_no_intact_byte_and_a_good_copy_heals_it() {
    costs_no_intact_byte_and_a_good_copy_heals_it(Harm::FlippedBit);
}

#[test]
fn a_file_that_is_cut_costs_no_intact_byte_and_a_good_copy_heals_it() {
    costs_no_intact_byte_and_a_good_copy_heals_it(Harm::CutInHalf);
}

#[test]
fn an_emptied_file_costs_no_intact_byte_and_a_good_copy_heals_it() {
    costs_no_intact_byte_and_a_good_copy_heals_it(Harm::Emptied);
}

#[test]
fn a_lost_file_costs_no_intact_byte_and_a_good_copy_heals_it() {
    costs_no_intact_byte_and_a_good_copy_heals_it(Harm::Lost);
}

#[test]
fn a_file_of_keys_that_holds_a_node_back_is_the_one_that_is_named() {
    let (good, _) = pruned_node();
    let name = good.keys().find(|name| name.starts_with("account-keys")).unwrap();
    for harm in [Harm::FlippedBit, Harm::CutInHalf, Harm::Lost] {
        let data = directory_with(&good);
        let path = data.path().join(name);
        harm.strike(&path);
        for _ in 0..2 {
            let named = run(data.path()).unwrap().store.file_that_holds_back(Some(Height::GENESIS));
            assert_eq!(named.as_ref(), Some(&path), "{harm:?}");
        }
    }
}

/// Release 0.3 sets aside every snapshot that names keys.
#[test]
fn whole_snapshots_that_were_set_aside_are_taken_back() {
    let (good, is_whole) = pruned_node();
    let data = directory_with(&good);
    for path in snapshots_after_genesis(&good).into_iter().map(|name| data.path().join(name)) {
        fs::rename(&path, path.with_added_extension("damaged")).unwrap();
    }
    assert!(is_whole(&run(data.path()).unwrap()));
}
