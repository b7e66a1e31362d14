//! Starting from a disk that is intact, torn or damaged.

use std::time::Duration;

use keyturn_chain::{Genesis, Height, decode};
use keyturn_ledger::{Manifest, Redo, State};
use keyturn_protocol::Done;
use keyturn_protocol::executor::Settings;
use keyturn_protocol::sync::{Ask, Reply, Response};
use keyturn_storage::{ChainReader, ChainWriter, MemoryChain, Proofs};

use crate::network::{LONG, Network, settings};
use crate::node::{Node, ROUND_TRIP};

#[test]
fn a_start_replays_what_is_stored_and_announces_only_the_end() {
    let (genesis, source) = &*LONG;
    let node = Node::start(genesis, source.backup(), settings());
    assert_eq!(node.tips.len(), 1);
    assert_eq!(node.tip().hash, source.header(Height(205)).unwrap().unwrap().hash());
    assert!(node.committed.is_empty());
}

/// A start would hide a failure of this, by executing the bodies instead.
#[test]
fn redoing_carries_a_state_through_changes_of_keys_and_suites() {
    let (genesis, source) = &*LONG;
    let disk = MemoryChain::new(genesis);
    let parts = (0..).map_while(|index| source.snapshot_part(Height::GENESIS, index).unwrap());
    disk.put_snapshot(Height::GENESIS, parts);
    let mut redo = Redo::new(Node::start(genesis, disk, settings()).with_state(State::clone));
    for height in (1..=205).map(Height) {
        let round = source.header(height).unwrap().unwrap().round;
        redo.add(round, &source.body(height).unwrap().unwrap());
    }
    redo.finish(source.header(Height(205)).unwrap().as_ref()).unwrap();
}

#[test]
fn the_missed_blocks_are_asked_for_before_the_disk_has_given_a_state() {
    let mut network = Network::new();
    network.grow_to(15);
    let mut node = Node::open(&network.genesis, network.node.disk.backup(), settings());
    network.grow_to(30);
    node.link(&network.node.disk);
    node.take_steps(1);
    // The load is as slow as a round trip.
    node.now += ROUND_TRIP;
    node.take_steps(1);
    assert_eq!(node.heights().1, None);
    let bodies = node.asked.iter().filter_map(|(_, ask)| match ask {
        Ask::Bodies { first, .. } => Some(*first),
        _ => None,
    });
    assert_eq!(bodies.min(), Some(Height(16)));
    node.catch_up_with(&network.node.disk);
    assert_eq!((node.tips.len(), node.committed.len()), (1, 0));
}

/// A node that has the headers up to `source`'s last before its disk has given a state.
pub fn returning(
    (genesis, settings): (&Genesis, Settings),
    disk: &MemoryChain,
    source: &MemoryChain,
    conduct: impl FnMut(Response) -> Option<Response> + 'static,
) -> Node {
    let mut node = Node::open(genesis, disk.backup(), settings);
    node.link_with(source, source.extent().headers, conduct);
    node.take_steps(1);
    node.now += ROUND_TRIP;
    node.take_steps(1);
    assert_eq!((node.disk.extent().headers, node.heights().1), (source.extent().headers, None));
    node
}

/// A disk at height 3, and the network at height 50. Both migrations lie between.
fn outage() -> (MemoryChain, Network) {
    let mut network = Network::new();
    network.grow_to(3);
    let disk = network.node.disk.backup();
    network.migrate();
    network.grow_to(50);
    (disk, network)
}

#[test]
fn a_start_redoes_the_missed_blocks_and_announces_only_the_end() {
    let (disk, network) = outage();
    let source = &network.node.disk;
    let mut node = returning((&network.genesis, Settings::default()), &disk, source, Some);
    node.catch_up_with(source);
    assert_eq!((node.tips.len(), node.committed.len()), (1, 0));
    assert_eq!(node.disk.backup().extent().bodies_end, Height(51));
    node.fill_in_from(source);
}

#[test]
fn a_start_that_is_far_behind_takes_a_newer_snapshot_and_otherwise_redoes_all() {
    let (disk, network) = outage();
    let (source, mut bare) = (&network.node.disk, network.node.disk.backup());
    source.snapshots()[1..].iter().for_each(|&height| bare.remove_snapshot(height).unwrap());
    let asks_for_parts = |node: &Node| node.asked.iter().any(|it| matches!(it.1, Ask::Part { .. }));
    let mut node = returning((&network.genesis, settings()), &disk, &bare, Some);
    node.catch_up_with(source);
    assert_eq!((node.tips.len(), asks_for_parts(&node)), (1, false));
    let mut node = returning((&network.genesis, settings()), &disk, source, Some);
    node.catch_up_with(source);
    assert_eq!((node.tips.len(), asks_for_parts(&node)), (1, true));
}

#[test]
fn a_peer_that_gives_only_the_manifest_of_its_snapshot_costs_a_start_only_time() {
    let (disk, network) = outage();
    let (source, mut bare) = (&network.node.disk, network.node.disk.backup());
    source.snapshots()[1..].iter().for_each(|&height| bare.remove_snapshot(height).unwrap());
    let stingy = |it: Response| match &it.reply {
        Reply::Part(part) if decode::<Manifest>(part).is_err() => None,
        Reply::Bodies(_) => None,
        _ => Some(it),
    };
    let mut node = returning((&network.genesis, settings()), &disk, source, stingy);
    node.run_until(|node| node.disk.download().is_some());
    node.link(&bare);
    assert!(node.catch_up_with(source) < Duration::from_secs(15));
}

#[test]
fn a_start_takes_the_snapshot_that_fell_due_while_it_was_down() {
    let mut network = Network::new();
    network.grow_to(18);
    let disk = network.node.disk.backup();
    network.grow_to(21);
    let source = &network.node.disk;
    let mut node = returning((&network.genesis, settings()), &disk, source, Some);
    node.catch_up_with(source);
    assert_eq!((node.tips.len(), disk.snapshots().len()), (1, 1));
    assert_eq!(node.disk.snapshots(), [Height::GENESIS, Height(20)]);
    assert_eq!(node.disk.snapshots(), source.snapshots());
}

#[test]
fn a_start_whose_peer_stops_giving_bodies_goes_on_with_what_it_has() {
    let (disk, network) = outage();
    let source = &network.node.disk;
    let no_bodies = |it: Response| (!matches!(it.reply, Reply::Bodies(_))).then_some(it);
    let mut node = returning((&network.genesis, Settings::default()), &disk, source, no_bodies);
    node.run_until(|node| node.height().is_some());
    assert_eq!(node.height(), Some(Height(3)));
    node.link(source);
    node.catch_up_with(source);
}

#[test]
fn a_start_with_no_peer_does_not_wait_for_the_bodies_of_its_last_headers() {
    let (disk, network) = outage();
    let mut with_headers = Node::start(&network.genesis, disk, Settings::default());
    let no_bodies = |it: Response| (!matches!(it.reply, Reply::Bodies(_))).then_some(it);
    with_headers.link_with(&network.node.disk, Height(50), no_bodies);
    with_headers.run_until(|node| node.disk.extent().headers == Height(50));
    with_headers.disk.sync().unwrap();
    let node = Node::start(&network.genesis, with_headers.disk.backup(), Settings::default());
    assert_eq!((node.disk.extent().headers, node.height()), (Height(50), Some(Height(3))));
}

#[test]
fn a_start_gives_the_replica_the_certificate_of_a_last_header_that_lacks_its_body() {
    let mut network = Network::new();
    network.grow_to(4);
    let disk = network.node.disk.backup();
    network.grow_to(5);
    let (mut first_life, bare) =
        (Node::start(&network.genesis, disk, settings()), network.node.disk.backup());
    bare.prune_bodies(Height(6));
    first_life.link(&bare);
    first_life.run_until(|node| node.disk.extent().headers == Height(5));
    first_life.disk.sync().unwrap();

    let mut node = Node::open(&network.genesis, first_life.disk.backup(), settings());
    let dones: Vec<_> = (0..20).flat_map(|_| node.handle(Vec::new()).unwrap()).collect();
    let [Done::Advanced(tip), Done::Certified(held)] = &dones[..] else { panic!("{dones:?}") };
    assert_eq!((tip.height, held.statement.height), (Height(4), Height(5)));
}

#[test]
fn a_start_neither_stores_nor_redoes_a_body_that_is_not_its_headers() {
    let (disk, network) = outage();
    let source = &network.node.disk;
    let other_clock = |mut response: Response| {
        if let Reply::Bodies(pieces) = &mut response.reply {
            pieces[0].bytes[0] ^= 1;
        }
        Some(response)
    };
    let mut node = returning((&network.genesis, Settings::default()), &disk, source, other_clock);
    node.link(source);
    node.catch_up_with(source);
    assert_eq!(node.tips.len(), 1);
    node.fill_in_from(source);
}

#[test]
fn an_unusable_snapshot_is_removed_and_an_older_one_used() {
    let (genesis, source) = &*LONG;
    let (disk, heights) = (source.backup(), source.snapshots());
    let [.., older, newest] = heights[..] else { panic!("there are several snapshots") };
    let parts = |height| (0..).map_while(move |index| source.snapshot_part(height, index).unwrap());
    disk.put_snapshot(newest, parts(older));
    disk.put_snapshot(older, parts(older).take(2));

    let node = Node::start(genesis, disk, settings());
    assert_eq!(node.height(), Some(Height(205)));
    assert!(!node.disk.snapshots().contains(&older));
    assert_eq!(node.disk.snapshot_part(newest, 0).unwrap(), parts(newest).next());
}

#[test]
fn a_snapshot_with_one_wrong_key_is_found_out_and_removed() {
    let (genesis, source) = &*LONG;
    let (disk, newest) = (source.backup(), *source.snapshots().last().unwrap());
    let part = |index| source.snapshot_part(newest, index).unwrap();
    let mut parts: Vec<_> = (0..).map_while(part).collect();
    *parts[1].last_mut().unwrap() ^= 1;
    disk.put_snapshot(newest, parts);

    let node = Node::start(genesis, disk, settings());
    assert_eq!(node.with_state(State::root), source.header(Height(205)).unwrap().unwrap().state);
    assert_eq!(node.disk.snapshot_part(newest, 1).unwrap(), part(1));
}

#[test]
fn without_any_snapshot_the_state_comes_from_peers() {
    let (genesis, source) = &*LONG;
    let mut disk = source.backup();
    source.snapshots().into_iter().for_each(|height| disk.remove_snapshot(height).unwrap());

    let mut node = Node::start(genesis, disk, settings());
    assert_eq!(node.height(), None);
    node.link(source);
    node.catch_up_with(source);
    node.fill_in_from(source);
}

#[test]
fn a_stored_body_that_is_wrong_is_fetched_again() {
    let (genesis, source) = &*LONG;
    let mut disk = source.backup();
    disk.put_body(Height(204), &source.body(Height(203)).unwrap().unwrap()).unwrap();

    let mut node = Node::start(genesis, disk, settings());
    assert_eq!(node.height(), Some(Height(203)));
    node.link(source);
    node.catch_up_with(source);
}

#[test]
fn a_crash_at_any_point_of_sync_leaves_a_disk_that_catches_up() {
    let (genesis, source) = &*LONG;
    for (steps, survivors) in (0..16).flat_map(|steps| [0, 1, 3, 50].map(|kept| (steps, kept))) {
        let mut node = Node::start(genesis, MemoryChain::new(genesis), settings());
        node.link(source);
        node.take_steps(steps);
        node.disk.crash(survivors);

        let mut restarted = Node::start(genesis, node.disk.clone(), settings());
        assert!(restarted.height() >= node.height(), "what was announced is durable");
        restarted.link(source);
        restarted.catch_up_with(source);
        restarted.fill_in_from(source);
    }
}

#[test]
fn the_reported_height_never_falls_while_a_snapshot_replaces_the_state() {
    let mut network = Network::new();
    network.grow_to(15);
    let mut node = Node::start(&network.genesis, network.node.disk.backup(), settings());
    network.grow_to(300);
    node.link(&network.node.disk);
    let mut seen = vec![node.heights()];
    while node.step().unwrap() {
        seen.push(node.heights());
    }
    assert!(seen.iter().any(|(_, state)| state.is_none()), "the old state was freed");
    assert!(seen.is_sorted_by_key(|(reported, _)| reported), "{seen:?}");
    assert!(seen.iter().all(|&(reported, state)| state.is_none_or(|state| state == reported)));
    assert_eq!(node.heights().0, Height(300));
}

#[test]
fn an_archive_that_starts_with_a_gap_fills_it_once_any_peer_can() {
    let (genesis, source) = &*LONG;
    let mut synced = Node::start(genesis, MemoryChain::new(genesis), settings());
    synced.link(source);
    synced.fill_in_from(source);

    let mut node =
        Node::start(genesis, synced.disk.backup(), Settings { archive: true, ..settings() });
    node.link(&synced.disk);
    while node.step().unwrap() {}
    assert_eq!(node.disk.certificate_gap(), Some(Height(204)));
    node.now += Duration::from_secs(10);
    node.link(source);
    while node.step().unwrap() {}
    assert_eq!(node.disk.certificate_gap(), None);
}

#[test]
fn a_pruned_node_that_loses_its_snapshots_takes_another_with_the_next_block() {
    let mut network = Network::new();
    network.grow_to(45);
    let mut disk = network.node.disk.clone();
    disk.prune_bodies(Height(20));
    disk.snapshots()[1..].iter().for_each(|&height| disk.remove_snapshot(height).unwrap());
    network.grow_to(46);
    assert_eq!(Node::start(&network.genesis, disk.backup(), settings()).height(), Some(Height(46)));
}

#[test]
fn a_node_that_loses_a_body_after_its_snapshot_saves_the_state_that_it_still_has() {
    let mut network = Network::of(keyturn_crypto::ProtocolVersion::usual(), 0);
    network.grow_to(150);
    let saved =
        |disk: &keyturn_storage::MemoryChain| disk.snapshots().pop().max(disk.increment()).unwrap();
    let mut tip = 150;
    while saved(&network.node.disk) + 2 >= Height(tip) {
        tip += 1;
        network.grow_to(tip);
    }
    network.node.disk.remove_bodies(Height(tip - 1)..Height(tip));
    network.grow_to(tip + 2);
    assert!(saved(&network.node.disk) >= Height(tip));
}
