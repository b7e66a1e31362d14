//! A node that keeps signatures gets them, whatever its peers have dropped.

use std::time::Duration;

use keyturn_chain::{Body, Height, ValidatorId, Witnesses, decode, encode};
use keyturn_crypto::{ProtocolVersion, Scheme, Signer};
use keyturn_ledger::{Batch, Bundle};
use keyturn_protocol::executor::Settings;
use keyturn_protocol::sync::{Reply, Response};
use keyturn_protocol::{Purpose, Task};
use keyturn_storage::{ChainReader, ChainWriter, MemoryChain, Proofs, lean_bytes, lean_part};

use crate::network::{Network, secret, settings};
use crate::node::Node;

fn strip(mut response: Response) -> Option<Response> {
    if let Reply::Bodies(pieces) | Reply::Next { pieces, .. } = &mut response.reply {
        for piece in pieces {
            let mut body: Body = decode(&piece.bytes).unwrap();
            body.prune_witnesses();
            piece.bytes = encode(&body);
        }
    }
    Some(response)
}

#[test]
fn a_peer_cannot_strip_the_bodies_that_a_node_fetches() {
    let mut network = Network::new();
    network.grow_to(60);
    let (genesis, source) = (&network.genesis, &network.node.disk);
    assert!(matches!(source.body(Height(20)).unwrap().unwrap().witnesses, Witnesses::Kept(_)));

    let mut node = Node::start(genesis, MemoryChain::new(genesis), settings());
    node.link_with(source, network.height(), strip);
    node.take_steps(200);
    node.link(source);
    node.catch_up_with(source);
    node.fill_in_from(source);
    for height in (1..=60).map(Height) {
        assert_eq!(node.disk.body(height).unwrap(), source.body(height).unwrap());
    }
}

/// A chain of version 5 whose blocks after the first few hold lattice payments, and a disk from before
/// those. Its last block has `last` payments.
fn with_lattice_payments(last: usize) -> (Network, MemoryChain) {
    let mut network = Network::of(ProtocolVersion::usual(), 0);
    network.node = Node::start(&network.genesis, network.node.disk.clone(), Settings::default());
    let signer = Signer::from(secret(Scheme::ML_DSA_65, "bank", 0));
    let first = network.transfer();
    let commit = |network: &mut Network, transfers| {
        let bundle = Bundle { controls: Vec::new(), transfers };
        let batch = Batch::new(ValidatorId(0), network.height().next(), bundle);
        let task = network.decide(batch.into());
        network.node.perform(task);
    };
    let rekey = network.rekey(&first, &signer);
    commit(&mut network, vec![rekey]);
    network.grow_to(4);
    let before = network.node.disk.backup();
    for count in [10; 20].into_iter().chain([last]) {
        let hash = network.genesis.hash();
        let orders = std::iter::repeat_with(|| network.transfer().order);
        let own = orders.filter(|order| order.sender == first.order.sender).take(count);
        let transfers = own.map(|order| order.sign(&hash, &signer)).collect();
        commit(&mut network, transfers);
    }
    assert_eq!(network.node.disk.body(network.height()).unwrap().unwrap().transfers.len(), last);
    (network, before)
}

fn of_a_validator() -> Settings {
    Settings { validator: Some(ValidatorId(3)), ..Settings::default() }
}

/// A validator that has caught up with `network`, and has yet to vote.
fn returned(network: &Network, disk: &MemoryChain) -> Node {
    let mut node = Node::start(&network.genesis, disk.backup(), of_a_validator());
    node.perform(Task::FetchFor(Purpose::Hurrying));
    node.link(&network.node.disk);
    node.catch_up_with(&network.node.disk);
    node
}

fn fetch_signatures(node: &mut Node, source: &MemoryChain) {
    node.tell(Task::FetchFor(Purpose::Voting));
    node.run_until(|node| node.disk.stock() == source.stock());
    for height in (1..=source.extent().headers.0).map(Height) {
        assert_eq!(node.disk.body(height).unwrap(), source.body(height).unwrap());
    }
}

#[test]
fn a_validator_catches_up_without_signatures_and_fetches_them_once_it_votes_or_has_restarted() {
    let (network, before) = with_lattice_payments(700);
    let source = &network.node.disk;
    source.take_traffic();
    let mut node = returned(&network, &before);
    node.run_for(Duration::from_secs(5));
    assert_eq!(node.disk.stock().signed, before.stock().signed);
    assert!(source.take_traffic().body_bytes_read < 900 * 300, "the peer reads no signature");

    let mut restarted = Node::start(&network.genesis, node.disk.backup(), of_a_validator());
    assert_eq!(restarted.height(), Some(network.height()));
    restarted.link(source);
    [&mut node, &mut restarted].into_iter().for_each(|node| fetch_signatures(node, source));
}

#[test]
fn a_piece_of_a_lean_body_is_read_by_itself() {
    let (network, _) = with_lattice_payments(10);
    let (disk, height) = (&network.node.disk, network.height());
    let whole = lean_bytes(disk, height).unwrap();
    for start in (0..100).chain([whole.len() - 20, whole.len()]) {
        disk.take_traffic();
        let part = lean_part(disk, height, start..start + 50).unwrap();
        assert_eq!(part, whole[start..whole.len().min(start + 50)]);
        assert!(disk.take_traffic().body_bytes_read < 128);
    }
}

#[test]
fn a_start_reads_no_long_signatures() {
    let (network, _) = with_lattice_payments(10);
    let disk = network.node.disk.backup();
    disk.take_traffic();
    let node = Node::start(&network.genesis, disk, Settings::default());
    assert_eq!(node.height(), Some(network.height()));
    assert!(node.disk.take_traffic().body_bytes_read < 210 * 300);
}

#[test]
fn any_node_catches_up_with_a_peer_that_has_yet_to_get_the_signatures() {
    let (network, before) = with_lattice_payments(10);
    let unsigned = returned(&network, &before).disk;
    let mut near = Node::start(&network.genesis, before.backup(), Settings::default());
    near.tell(Task::FetchUpTo(Some(network.height().back(2))));
    near.link(&network.node.disk);
    near.run_until(|node| node.height() == Some(network.height().back(2)));
    for (disk, settings) in [(&before, of_a_validator()), (&near.disk, Settings::default())] {
        let mut node = Node::start(&network.genesis, disk.backup(), settings);
        // This one offers every body, and gives none.
        node.link_with(&network.node.disk, network.height(), |it| {
            (!matches!(it.reply, Reply::Bodies(_) | Reply::Next { .. })).then_some(it)
        });
        node.link(&unsigned);
        node.catch_up_with(&unsigned);
    }
}

#[test]
fn a_peer_can_neither_forge_a_lean_body_nor_keep_its_signatures_from_a_node() {
    let (network, before) = with_lattice_payments(10);
    let forge = |mut response: Response| {
        if let Reply::Bodies(pieces) = &mut response.reply {
            // Within the root of a lean body's witnesses, and within the first of any other's.
            pieces.iter_mut().for_each(|piece| piece.bytes[70] ^= 1);
        }
        Some(response)
    };
    let (source, mut node) =
        (&network.node.disk, Node::start(&network.genesis, before, of_a_validator()));
    node.link_with(source, network.height(), forge);
    node.run_for(Duration::from_secs(5));
    assert_eq!(node.height(), Some(Height(4)));
    node.link_with(source, network.height(), strip);
    node.catch_up_with(source);
    node.link(source);
    fetch_signatures(&mut node, source);
}

#[test]
fn a_wrong_note_of_where_witnesses_end_costs_only_time() {
    let (mut network, before) = with_lattice_payments(3);
    for (right, spoilt) in [(10, 11), (25, 12)] {
        let note = network.node.disk.witness_note(Height(right)).unwrap();
        network.node.disk.note_witnesses(Height(spoilt), note);
    }
    returned(&network, &before);
    let restarted = Node::start(&network.genesis, network.node.disk.backup(), Settings::default());
    assert_eq!(restarted.height(), Some(network.height()));
}

#[test]
fn a_node_with_an_archive_catches_up_with_all_signatures() {
    let (network, before) = with_lattice_payments(700);
    let settings = Settings { needs_signatures_first: true, ..of_a_validator() };
    let mut node = Node::start(&network.genesis, before, settings);
    node.perform(Task::FetchFor(Purpose::Hurrying));
    node.link(&network.node.disk);
    node.catch_up_with(&network.node.disk);
    assert_eq!(node.disk.stock(), network.node.disk.stock());
}
