//! A node that came by a snapshot fetches all older bodies that it keeps and that any peer has.

use std::sync::LazyLock;

use keyturn_chain::{Genesis, Height};
use keyturn_protocol::executor::Settings;
use keyturn_protocol::sync::{Ask, Reply, Response};
use keyturn_storage::{ChainReader, MemoryChain, Proofs, without};

use crate::network::{Network, settings};
use crate::node::Node;

/// 205 blocks, whose signatures can be dropped.
static LONG: LazyLock<(Genesis, MemoryChain)> = LazyLock::new(|| {
    let mut network = Network::new();
    network.grow_to(205);
    (network.genesis, network.node.disk)
});

fn wiped(own: Settings) -> Node {
    Node::start(&LONG.0, MemoryChain::new(&LONG.0), own)
}

fn settle(node: &mut Node, peer: &MemoryChain) {
    node.link(peer);
    while node.step().unwrap() {}
}

fn runs(node: &Node) -> Vec<(u64, u64)> {
    node.disk.stock().bodies.iter().map(|run| (run.start, run.end)).collect()
}

fn unsigned(disk: &MemoryChain) -> Vec<u64> {
    let stock = disk.stock();
    without(stock.bodies, stock.signed.iter()).into_iter().flatten().collect()
}

#[test]
fn a_node_that_keeps_few_bodies_still_fetches_those_of_the_window() {
    let mut node = wiped(Settings { body_blocks: Some(1), ..settings() });
    settle(&mut node, &LONG.1);
    assert!(
        node.disk.extent().bodies_from <= Height(205).back(LONG.0.window_blocks).max(Height(1))
    );
}

#[test]
fn a_body_that_no_peer_has_keeps_out_no_older_one() {
    let (mut node, source) = (wiped(settings()), LONG.1.backup());
    source.remove_bodies(Height(80)..Height(81));
    settle(&mut node, &source);
    assert_eq!(runs(&node), [(1, 80), (81, 206)]);
}

#[test]
fn bodies_come_without_signatures_where_no_peer_has_those_and_get_them_later() {
    let (mut node, source) = (wiped(settings()), LONG.1.backup());
    source.prune_signatures(Height(100));
    assert!(!unsigned(&source).is_empty());
    settle(&mut node, &source);
    assert_eq!((runs(&node), unsigned(&node.disk)), (vec![(1, 206)], unsigned(&source)));

    settle(&mut node, &LONG.1);
    assert_eq!(node.disk.signatures_from(), Height::GENESIS);
}

#[test]
fn a_peer_that_names_no_stock_is_not_asked_for_unsigned_bodies() {
    let (mut node, source) = (wiped(settings()), LONG.1.backup());
    source.prune_signatures(Height(100));
    let earlier_release = |it: Response| (!matches!(it.reply, Reply::Stock { .. })).then_some(it);
    node.link_with(&source, Height(205), earlier_release);
    while node.step().unwrap() {}
    assert_eq!(runs(&node), [(100, 206)]);
    assert!(!node.asked.iter().any(|(_, ask)| matches!(ask, Ask::AnyBodies { .. })));
}

#[test]
fn certificates_that_no_peer_has_keep_out_no_older_ones() {
    let (source, disk) = (LONG.1.backup(), LONG.1.backup());
    source.remove_certificates(Height(100)..Height(150));
    disk.remove_certificates(Height(20)..Height(150));
    let lacking = disk.backup();
    let mut node = Node::start(&LONG.0, disk, Settings { archive: true, ..settings() });
    settle(&mut node, &lacking);
    settle(&mut node, &source);
    assert_eq!(node.disk.missing_certificates(), source.missing_certificates());
}
