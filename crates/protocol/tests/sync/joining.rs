//! A join by snapshot goes on where it was interrupted.

use std::collections::BTreeSet;

use keyturn_chain::Height;
use keyturn_protocol::sync::{Ask, Reply, Response};
use keyturn_storage::{ChainReader, ChainWriter, KeyDisk, MemoryChain};

use crate::key_files::{OPENINGS, whole_state};
use crate::network::settings;
use crate::node::Node;

/// A peer from which only a snapshot leads to the tip, and the height of that.
fn source() -> (MemoryChain, Height) {
    let disk = OPENINGS.1.backup();
    disk.prune_bodies(Height(10));
    let height = disk.snapshots().pop().unwrap();
    (disk, height)
}

/// The disk of a node that has got the manifest and so many chunks.
fn interrupted(chunks: u32) -> MemoryChain {
    let mut node = Node::open(&OPENINGS.0, MemoryChain::new(&OPENINGS.0), settings());
    let mut parts = 0..=chunks;
    node.link_with(&source().0, Height(100), move |response: Response| {
        (!matches!(response.reply, Reply::Part(_)) || parts.next().is_some()).then_some(response)
    });
    node.run_until(|node| node.disk.downloaded_part(chunks).unwrap().is_some());
    node.disk
}

/// Ends the join, and returns the first `chunks` that the node has had to ask for.
fn asked_again(disk: MemoryChain, chunks: u32) -> Vec<u32> {
    let ((source, snapshot), mut node) = (source(), Node::open(&OPENINGS.0, disk, settings()));
    node.link(&source);
    node.catch_up_with(&source);
    assert!(node.disk.download().is_none() && node.disk.snapshots().contains(&snapshot));
    let [own, whole] = [node.disk.backup(), source]
        .map(|it| whole_state(&Node::start(&OPENINGS.0, it, settings())));
    assert!(own == whole);
    let asked = node.asked.iter().filter_map(|(_, ask)| match *ask {
        Ask::Part { height, index } if height == snapshot => Some(index),
        _ => None,
    });
    BTreeSet::from_iter(asked).range(1..=chunks).copied().collect()
}

#[test]
fn a_restarted_node_asks_for_no_chunk_again_and_writes_no_key_twice() {
    let disk = interrupted(6);
    assert_eq!(asked_again(disk.clone(), 6), [0; 0]);
    assert_eq!(disk.keys().written_bytes(), OPENINGS.1.keys().written_bytes());
}

#[test]
fn only_the_chunks_that_a_power_cut_or_damage_has_taken_are_fetched_again() {
    // None of its keys was synced.
    assert_eq!(asked_again(interrupted(3).backup(), 3), [1, 2, 3]);

    let (mut disk, snapshot) = (interrupted(6), source().1);
    disk.key_store().sync(&disk.keys().files().unwrap()).unwrap();
    disk.crash(0);
    disk.keys().harm(1, |bytes| bytes[100] ^= 1);
    let other = disk.downloaded_part(3).unwrap().unwrap();
    disk.put_downloaded_part(snapshot, 4, &other).unwrap();
    assert_eq!(asked_again(disk, 6), [1, 4, 6]);
}

#[test]
fn a_download_that_no_peer_offers_any_more_is_dropped_with_its_keys() {
    let mut disk = interrupted(6).backup();
    disk.put_downloaded_part(Height(3), 0, b"a manifest").unwrap();
    assert_eq!(disk.keys().held_bytes(), 0);
    assert_eq!(asked_again(disk, 2), [1, 2]);
}
