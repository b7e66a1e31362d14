//! A node that keeps signatures gets them, whatever its peers have dropped.

use keyturn_chain::control::Change;
use keyturn_chain::{Body, Height, Witnesses, decode, encode};
use keyturn_crypto::ProtocolVersion;
use keyturn_protocol::sync::{Reply, Response};
use keyturn_storage::{MemoryChain, Proofs};

use crate::network::{Network, settings};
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
    network.approve(Change::Version(ProtocolVersion::V3), 10);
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
