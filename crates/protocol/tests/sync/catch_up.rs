//! Catching up from honest peers.

use std::collections::BTreeSet;

use keyturn_chain::control::Change;
use keyturn_chain::{Height, Schedule};
use keyturn_crypto::Suite;
use keyturn_protocol::Task;
use keyturn_protocol::executor::Settings;
use keyturn_protocol::sync::{Ask, Reply};
use keyturn_storage::{ChainReader, MemoryChain, Proofs};

use crate::network::{LONG, Network, settings};
use crate::node::{Node, ROUND_TRIP, peer};

#[test]
fn a_follower_takes_one_round_trip_a_block_across_an_activation() {
    let mut network = Network::new();
    network.register_lattice_keys();
    network.approve(Change::Suite(Suite::HYBRID), 20);
    let mut follower = Node::start(&network.genesis, network.node.disk.backup(), settings());
    follower.link(&network.node.disk);
    follower.step().unwrap();

    for height in 4..=25 {
        network.grow_to(height);
        follower.tell(Task::PeerAt(peer(0), Height(height)));
        assert_eq!(follower.catch_up_with(&network.node.disk), ROUND_TRIP);
    }
    assert_eq!(follower.asked.len(), 22);
    assert!(follower.committed.iter().all(|block| block.certificate.is_some()));
    assert_eq!(follower.tip().schedule.committee_at(Height(20)).suite, Suite::HYBRID);
}

#[test]
fn a_validator_that_was_down_for_80_blocks_is_back_in_three_round_trips() {
    let mut network = Network::new();
    network.grow_to(3);
    let own = Settings { snapshot_work: 200_000, ..settings() };
    let mut node = Node::start(&network.genesis, network.node.disk.backup(), own);
    network.grow_to(83);
    (0..10).for_each(|_| node.link(&network.node.disk));

    assert!(node.catch_up_with(&network.node.disk) <= 3 * ROUND_TRIP);
    assert_eq!(node.committed_heights(), (4..=83).collect::<Vec<_>>());
    let bodies = node
        .asked
        .iter()
        .filter(|(_, ask)| matches!(ask, Ask::Bodies { .. } | Ask::LeanBodies { .. }));
    assert!(bodies.map(|(peer, _)| peer).collect::<BTreeSet<_>>().len() >= 8);
    let has_own = |height: &u64| node.disk.certificate(Height(*height)).unwrap().is_some();
    let certified: Vec<_> = (4..=83).filter(has_own).collect();
    assert_eq!(certified, [9, 19, 29, 39, 49, 59, 69, 79, 83]);
}

#[test]
fn an_empty_node_takes_the_newest_snapshot_and_then_fills_in_history() {
    let (genesis, source) = &*LONG;
    let mut node = Node::start(genesis, MemoryChain::new(genesis), settings());
    assert_eq!(node.height(), None);
    (0..3).for_each(|_| node.link(source));

    node.catch_up_with(source);
    let snapshot = *source.snapshots().last().unwrap();
    assert_eq!(node.disk.snapshots(), [snapshot]);
    assert_eq!((node.tips.len(), node.committed.len()), (1, 0), "the later blocks are redone");
    assert_eq!(node.tip().schedule.eras(Height(205)).len(), 3);

    node.fill_in_from(source);
    let firsts = node.asked.iter().filter_map(|(_, ask)| match ask {
        Ask::Bodies { first, count, .. } if *first <= snapshot => Some(first.0 + u64::from(*count)),
        _ => None,
    });
    assert!(firsts.rev().is_sorted(), "the newest come first");
    assert!((0..100).any(|_| !node.step().unwrap()), "it falls idle");
}

#[test]
fn far_headers_come_by_epochs_from_several_peers() {
    let mut network = Network::new();
    network.migrate();
    while network.height() < Height(1500) {
        network.commit(Vec::new(), 0);
    }
    let disk = MemoryChain::new(&network.genesis);
    let mut node = Node::start(&network.genesis, disk, settings());
    (0..3).for_each(|_| node.link(&network.node.disk));

    assert!(node.run_until(|node| node.disk.extent().headers == Height(1500)) <= 3 * ROUND_TRIP);
    let runs = node.asked.iter().filter(|(_, ask)| matches!(ask, Ask::Runs { .. }));
    assert!(runs.map(|(peer, _)| peer).collect::<BTreeSet<_>>().len() > 1);
    node.catch_up_with(&network.node.disk);
}

#[test]
fn an_empty_node_joins_a_chain_that_is_still_at_genesis() {
    let network = Network::new();
    let disk = MemoryChain::new(&network.genesis);
    let mut node = Node::start(&network.genesis, disk, settings());
    node.link(&network.node.disk);

    node.run_until(|node| node.height().is_some());
    assert_eq!(node.tip().hash, network.genesis.hash());
    assert_eq!(node.disk.snapshots(), [Height::GENESIS]);
}

#[test]
fn a_snapshot_leads_past_bodies_that_every_peer_has_pruned() {
    let mut network = Network::new();
    let mut node = Node::start(&network.genesis, network.node.disk.backup(), settings());
    network.grow_to(30);
    network.node.disk.prune_bodies(Height(15));
    node.link(&network.node.disk);

    node.catch_up_with(&network.node.disk);
    assert_eq!(node.disk.snapshots(), [Height::GENESIS, Height(20)]);
    assert!((21..=30).all(|height| node.disk.stock().bodies.contains(&height)));
}

#[test]
fn a_node_fetches_no_more_bodies_than_it_keeps() {
    let (genesis, source) = &*LONG;
    let own = Settings { body_blocks: Some(50), ..settings() };
    let mut node = Node::start(genesis, MemoryChain::new(genesis), own);
    node.link(source);
    while node.step().unwrap() {}
    assert_eq!(node.disk.extent().bodies_from, Height(150));
}

#[test]
fn an_archive_gets_every_certificate_that_any_peer_has() {
    let (genesis, source) = &*LONG;
    let mut synced = Node::start(genesis, MemoryChain::new(genesis), settings());
    synced.link(source);
    synced.fill_in_from(source);
    let own = Settings { archive: true, ..settings() };
    let mut node = Node::start(genesis, MemoryChain::new(genesis), own);
    [&synced.disk, &synced.disk, source].into_iter().for_each(|disk| node.link(disk));
    while node.step().unwrap() {}
    for height in (1..=205).map(Height) {
        assert!(node.disk.certificate(height).unwrap().is_some(), "{height} has no certificate");
    }
}

#[test]
fn a_node_that_keeps_certificates_gets_those_of_the_bodies_that_it_does_not_keep() {
    let (genesis, source) = &*LONG;
    let own = Settings { archive: true, body_blocks: Some(50), ..settings() };
    let mut node = Node::start(genesis, MemoryChain::new(genesis), own);
    node.link(source);
    while node.step().unwrap() {}
    assert_eq!(node.disk.extent().bodies_from, Height(150));
    assert_eq!(node.disk.certificate_gap(), None);
}

#[test]
fn a_synced_node_proves_every_block_and_serves_the_next_node() {
    let (genesis, source) = &*LONG;
    let mut first = Node::start(genesis, MemoryChain::new(genesis), settings());
    first.link(source);
    first.fill_in_from(source);
    let mut schedule = Schedule::new(genesis).unwrap();
    first.disk.handovers(1).for_each(|handover| schedule.hand_over(&handover.unwrap()).unwrap());
    let tip = first.disk.header(Height(205)).unwrap().unwrap();
    for height in (1..205).map(Height) {
        let header = first.disk.evidence(height).unwrap().unwrap().verify(&schedule).unwrap();
        let ancestry = first.disk.ancestry(height, tip.height).unwrap().unwrap();
        ancestry.check(genesis.epochs(), &header).unwrap();
        assert_eq!((header.height, &ancestry.descendant), (height, &tip));
    }
    first.disk.receipt(Height(100), 1).unwrap().unwrap().check_inclusion().unwrap();

    let mut second = Node::start(genesis, MemoryChain::new(genesis), settings());
    second.link(&first.disk);
    second.fill_in_from(source);
}

#[test]
fn a_body_that_is_longer_than_a_reply_comes_in_pieces() {
    let mut network = Network::new();
    let mut node = Node::start(&network.genesis, network.node.disk.backup(), settings());
    network.commit(Vec::new(), 13_000);
    (0..3).for_each(|_| node.link(&network.node.disk));

    assert_eq!(node.catch_up_with(&network.node.disk), 2 * ROUND_TRIP);
    assert!(matches!(node.asked[..], [(first, _), (second, _)] if first == second));
}

#[test]
fn an_old_body_that_is_longer_than_a_reply_is_filled_in_among_short_ones() {
    let mut network = Network::new();
    network.grow_to(5);
    network.commit(Vec::new(), 13_000);
    network.grow_to(60);
    for peers in [1, 4] {
        let disk = MemoryChain::new(&network.genesis);
        let mut node = Node::start(&network.genesis, disk, settings());
        (0..peers).for_each(|_| node.link(&network.node.disk));

        node.catch_up_with(&network.node.disk);
        assert!(!node.committed_heights().contains(&6));
        node.fill_in_from(&network.node.disk);
    }
}

#[test]
fn a_long_body_comes_from_another_peer_once_its_sender_has_pruned_it() {
    let mut network = Network::new();
    network.grow_to(5);
    network.commit(Vec::new(), 13_000);
    network.grow_to(60);
    let mut node = Node::start(&network.genesis, MemoryChain::new(&network.genesis), settings());
    let sender = network.node.disk.backup();
    let disk = sender.clone();
    node.link_with(&sender, Height(60), move |response| {
        if matches!(&response.reply, Reply::Bodies(pieces) if pieces.iter().any(|it| !it.is_last)) {
            disk.prune_bodies(Height(7));
        }
        Some(response)
    });
    node.run_until(|node| node.disk.extent().bodies_from == Height(7));

    node.link(&network.node.disk);
    node.fill_in_from(&network.node.disk);
}

#[test]
fn snapshots_fall_at_the_same_heights_however_a_node_got_there() {
    let mut network = Network::new();
    network.grow_to(50);
    let disk = MemoryChain::new(&network.genesis);
    let mut node = Node::start(&network.genesis, disk, settings());
    node.link(&network.node.disk);
    node.catch_up_with(&network.node.disk);
    let mut node = Node::start(&network.genesis, node.disk.backup(), settings());
    for transfers in 0..40 {
        node.perform(network.commit(Vec::new(), transfers));
    }

    let newest = |node: &Node| node.disk.snapshots().into_iter().rev().take(3).collect::<Vec<_>>();
    assert_eq!(newest(&node), newest(&network.node));
    assert!(newest(&node)[2] > Height(50));
}

#[test]
fn a_node_that_is_far_behind_trades_its_state_for_a_snapshot() {
    let mut network = Network::new();
    network.grow_to(25);
    let mut node = Node::start(&network.genesis, network.node.disk.backup(), settings());
    network.grow_to(605);
    node.link(&network.node.disk);

    node.catch_up_with(&network.node.disk);
    assert!(node.committed.len() < 300, "it replayed {} blocks", node.committed.len());
    node.fill_in_from(&network.node.disk);
}

#[test]
fn a_node_that_has_just_taken_a_snapshot_claims_no_older_body() {
    let mut network = Network::new();
    network.grow_to(20);
    let disk = MemoryChain::new(&network.genesis);
    let mut node = Node::start(&network.genesis, disk, settings());
    node.link(&network.node.disk);

    node.catch_up_with(&network.node.disk);
    assert_eq!(node.disk.extent().earliest_body(Height(20)), Height(21));
    node.fill_in_from(&network.node.disk);
    assert_eq!(node.disk.extent().earliest_body(Height(20)), Height(1));
}

#[test]
fn old_bodies_come_down_to_the_last_that_any_peer_has_kept() {
    let (genesis, source) = &*LONG;
    for oldest in (100..104).map(Height) {
        let pruned = source.backup();
        pruned.prune_bodies(oldest);
        let mut node = Node::start(genesis, MemoryChain::new(genesis), settings());
        node.link(&pruned);
        node.catch_up_with(source);
        node.run_until(|node| node.disk.extent().bodies_from == oldest);
    }
}

#[test]
fn the_pieces_of_long_bodies_are_asked_for_ahead() {
    let mut network = Network::new();
    let before = network.node.disk.backup();
    (0..2).for_each(|_| network.commit_with_memos(20_000));
    let source = &network.node.disk;
    let pieces = source.body_bytes(Height(2)).unwrap().unwrap().len().div_ceil(2 << 20);
    assert_eq!(pieces, 4);
    let mut node = Node::start(&network.genesis, before, Settings::default());
    (0..2).for_each(|_| node.link(source));

    assert!(node.catch_up_with(source) <= 4 * ROUND_TRIP, "{:?}", node.asked);
}
