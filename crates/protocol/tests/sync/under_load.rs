//! Returning to a chain whose blocks have thousands of payments.

use std::sync::LazyLock;
use std::time::Duration;

use keyturn_chain::{AccountId, Genesis, Height, Reference, ValidatorId};
use keyturn_protocol::Task;
use keyturn_protocol::executor::Settings;
use keyturn_protocol::sync::{Ask, Reply, Response};
use keyturn_storage::{ChainReader, ChainWriter, MemoryChain};

use crate::network::{Network, account, settings};
use crate::node::{Node, ROUND_TRIP, peer};
use crate::references::paying;

const PAYMENTS: u64 = 12_000;
/// It has a snapshot, which still holds the first block's references.
const TIP: Height = Height(9);

struct Loaded {
    genesis: Genesis,
    /// The disk at each height up to the tip.
    disks: Vec<MemoryChain>,
    /// The next blocks.
    commits: Vec<Task>,
}

static CHAIN: LazyLock<Loaded> = LazyLock::new(|| {
    let (mut network, mut disks, mut commits) = (Network::new(), Vec::new(), Vec::new());
    for block in 0..TIP.0 + 4 {
        disks.extend((block <= TIP.0).then(|| network.node.disk.backup()));
        let batch = paying(&network, &Vec::from_iter(block * PAYMENTS..(block + 1) * PAYMENTS));
        let task = network.decide(batch);
        network.node.perform(task.clone());
        commits.extend((block >= TIP.0).then_some(task));
    }
    Loaded { genesis: network.genesis, disks, commits }
});

fn source() -> &'static MemoryChain {
    &CHAIN.disks[TIP.0 as usize]
}

/// As usual, this node's last snapshot is older than its last block.
fn returned_from(height: u64, settings: Settings) -> Node {
    let wants_snapshot = settings.snapshot_work < Settings::default().snapshot_work;
    let mut disk = CHAIN.disks[height as usize].backup();
    disk.remove_snapshot(Height(height)).unwrap();
    let mut node = Node::open(&CHAIN.genesis, disk, settings);
    node.run_for(ROUND_TRIP);
    // These few bodies would otherwise be there before a snapshot is chosen.
    let is_slow = move |it: &Response| wants_snapshot && matches!(it.reply, Reply::Bodies(_));
    node.link_with(source(), TIP, move |it| (!is_slow(&it)).then_some(it));
    node.catch_up_with(source());
    node.link(source());
    node
}

#[test]
fn a_start_that_is_quicker_than_its_links_still_redoes_what_it_missed_and_does_not_wait_for_long() {
    let node = returned_from(7, Settings::default());
    assert_eq!((node.tips.len(), node.committed.len()), (1, 0));
    let mut alone = Node::open(&CHAIN.genesis, source().backup(), Settings::default());
    assert!(alone.catch_up_with(source()) <= Duration::from_millis(500));
}

#[test]
fn a_start_whose_first_link_closes_at_once_waits_for_the_next() {
    let mut node = Node::open(&CHAIN.genesis, CHAIN.disks[7].backup(), Settings::default());
    node.link_with(source(), TIP, |it| (!matches!(it.reply, Reply::Bodies(_))).then_some(it));
    node.run_until(|node| node.disk.extent().headers == TIP);
    node.tell(Task::PeerGone(peer(0)));
    node.run_for(ROUND_TRIP);
    node.link(source());
    node.catch_up_with(source());
    assert_eq!((node.tips.len(), node.committed.len()), (1, 0));
}

#[test]
fn a_node_that_takes_a_snapshot_asks_only_for_the_references_that_it_lacks() {
    let node = returned_from(5, settings());
    let of_the_tip = |(_, ask): &(_, Ask)| match ask {
        Ask::Part { height: TIP, index } => Some(*index),
        _ => None,
    };
    let asked = Vec::from_iter(node.asked.iter().filter_map(of_the_tip));
    // The manifest, the accounts, and two blocks' references in each further part.
    assert_eq!(asked[..4], [0, 1, 4, 5]);
    let sender = AccountId::of(&account(0).keys());
    for number in (0..=TIP.0 * PAYMENTS).step_by(1000) {
        let reference = Reference((1 << 100 | u128::from(number)).to_le_bytes());
        let place = node.with_state(|state| state.find(&sender, &reference));
        let height = Some(Height(number / PAYMENTS + 1)).filter(|it| *it <= TIP);
        assert_eq!(place.map(|it| it.height), height);
    }
    let parts = |disk: &MemoryChain| {
        Vec::from_iter((0..).map_while(|index| disk.snapshot_part(TIP, index).unwrap()))
    };
    assert!(parts(&node.disk.backup()) == parts(source()));
}

#[test]
fn a_voter_fetches_long_old_bodies_at_a_fraction_of_the_load_and_a_follower_at_once() {
    let old_bodies = |validator| {
        let mut node = returned_from(1, Settings { validator, ..settings() });
        for commit in &CHAIN.commits {
            node.run_for(Duration::from_millis(500));
            node.perform(commit.clone());
        }
        let fetched = (2..=TIP.0).filter(|it| node.disk.stock().bodies.contains(it)).count();
        node.run_until(|node| node.disk.extent().bodies_from == Height(1));
        fetched
    };
    assert_eq!([old_bodies(Some(ValidatorId(3))), old_bodies(None)], [2, 8]);
}
