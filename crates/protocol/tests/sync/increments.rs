//! Between the full snapshots of a large state, a node writes only what changed.

use std::sync::Arc;

use keyturn_chain::{AccountId, Action, Amount, Height, Order, ValidatorId};
use keyturn_crypto::{Scheme, Signer};
use keyturn_ledger::{Batch, Bundle, State};
use keyturn_protocol::executor::Settings;
use keyturn_storage::{ChainReader, ChainWriter, MemoryChain};

use crate::network::{Network, secret, settings};
use crate::node::Node;
use crate::restarts::returning;

/// Two chunks of them. A snapshot is due about every 60 blocks, and few of those are full.
const IDLE_ACCOUNTS: u32 = 9000;

/// Commits a block in which an idle account opens another with a lattice key.
fn open_an_account(network: &mut Network) {
    let (height, usual) = (network.height(), network.transfer().order);
    let sender: Signer =
        secret(Scheme::ED25519, "idle", height.0 as u32 * 31 % IDLE_ACCOUNTS).into();
    let keys = Signer::from(secret(Scheme::ML_DSA_65, "opened", height.0 as u32)).keys();
    let action = Action::open(keys, Amount(5));
    let order = Order { sender: AccountId::of(&sender.keys()), action, ..usual };
    let transfers = vec![order.sign(&network.genesis.hash(), &sender), network.transfer()];
    let bundle = Bundle { controls: Vec::new(), transfers };
    let task = network.decide(Arc::new(Batch::new(ValidatorId(0), height.next(), bundle)));
    network.node.perform(task);
}

fn restarted(network: &Network, disk: MemoryChain) -> Node {
    let node = Node::start(&network.genesis, disk, settings());
    assert_eq!(node.with_state(State::root), network.node.with_state(State::root));
    node
}

#[test]
fn a_node_starts_from_increments_and_keeps_to_the_heights_of_one_that_never_stopped() {
    let mut network = Network::with_idle_accounts(IDLE_ACCOUNTS);
    let mut node = restarted(&network, network.node.disk.backup());
    let mut increments = Vec::new();
    while network.height() < Height(540) {
        open_an_account(&mut network);
        let (at, disk) = (network.height(), &network.node.disk);
        if disk.increment() != Some(at) && !disk.snapshots().contains(&at) {
            continue;
        }
        increments.extend(disk.increment().filter(|increment| *increment == at));
        node.link(disk);
        node.catch_up_with(disk);
        assert_eq!(node.disk.increment(), disk.increment());

        // With no bodies, only what was just written leads there.
        let bare = node.disk.backup();
        bare.prune_bodies(at.next());
        node = restarted(&network, bare);
    }
    let fulls = network.node.disk.snapshots();
    assert!(increments.len() >= 4 && fulls.len() == 2, "{increments:?} {fulls:?}");
    assert!(increments[increments.len() - 1] > fulls[1] && node.disk.snapshots() == fulls);
}

#[test]
fn increments_out_of_turn_bound_what_a_start_redoes_and_move_no_snapshot() {
    let mut network = Network::with_idle_accounts(IDLE_ACCOUNTS);
    // The state's size sets the heights of snapshots, and this only the work that a start may redo.
    let eager = || Settings { snapshot_work: 100, ..settings() };
    let mut node = Node::start(&network.genesis, network.node.disk.backup(), eager());
    let saved = |disk: &MemoryChain| disk.snapshots().pop().max(disk.increment()).unwrap();
    let mut out_of_turn = 0;
    while network.height() < Height(540) {
        open_an_account(&mut network);
        let (at, source) = (network.height(), &network.node.disk);
        node.link(source);
        node.catch_up_with(source);
        assert!(at.since(saved(&node.disk)) < 30 && node.disk.snapshots() == source.snapshots());
        if saved(source) == at {
            assert_eq!(saved(&node.disk), at);
        } else if saved(&node.disk) == at {
            out_of_turn += 1;
            let bare = node.disk.backup();
            bare.prune_bodies(at.next());
            node = Node::start(&network.genesis, bare, eager());
            assert_eq!(node.with_state(State::root), network.node.with_state(State::root));
        }
    }
    assert!(out_of_turn >= 16 && node.disk.snapshots().len() == 2, "{out_of_turn}");
}

#[test]
fn an_increment_is_far_shorter_than_a_snapshot_and_a_damaged_one_costs_only_time() {
    let mut network = Network::with_idle_accounts(IDLE_ACCOUNTS);
    network.grow_to(70);
    let (disk, at) = (&network.node.disk, network.node.disk.increment().unwrap());
    let parts: Vec<_> =
        (0..).map_while(|index| disk.load_increment_part(at, index).unwrap()).collect();
    let full = network.node.with_state(|state| state.size().bytes);
    assert!(parts.iter().map(|part| part.len() as u64).sum::<u64>() < full / 100);
    for (spoilt, part) in parts.iter().enumerate().filter(|(index, _)| *index > 0) {
        let mut copy = disk.backup();
        let mut draft = copy.draft_increment(at).unwrap();
        for (index, whole) in parts.iter().enumerate() {
            draft.append(if index == spoilt { &part[..part.len() - 1] } else { whole }).unwrap();
        }
        draft.finish().unwrap();
        restarted(&network, copy);
    }
}

#[test]
fn a_states_size_counts_its_lattice_keys() {
    let mut network = Network::with_idle_accounts(1000);
    (0..30).for_each(|_| open_an_account(&mut network));
    let (size, parts) =
        network.node.with_state(|state| (state.size(), state.freeze().into_chunks()));
    let real: u64 = parts.map(|part| part.len() as u64).sum();
    assert!(
        size.bytes.abs_diff(real) < real / 20 && size.long_key_bytes == 30 * 1952,
        "{size:?} {real}"
    );
}

#[test]
fn a_start_leaves_out_an_increment_that_it_missed_and_keeps_to_the_later_heights() {
    let mut network = Network::with_idle_accounts(IDLE_ACCOUNTS);
    let mut backups = Vec::new();
    while network.node.disk.increment().is_none() {
        backups.push(network.node.disk.backup());
        network.commit(Vec::new(), 2);
    }
    let (missed, backup) = (network.height(), backups.pop().unwrap());
    network.grow_to(missed.0 + 1);
    let source = network.node.disk.clone();
    let mut node = returning((&network.genesis, settings()), &backup, &source, Some);
    node.catch_up_with(&source);
    assert_eq!((node.tips.len(), node.disk.increment()), (1, None));
    assert_eq!(restarted(&network, node.disk.backup()).disk.increment(), Some(missed));

    while source.increment() == Some(missed) {
        network.commit(Vec::new(), 2);
    }
    node.link(&source);
    node.catch_up_with(&source);
    assert_eq!(node.disk.increment(), Some(network.height()));
}
