//! The sync server.

use keyturn_chain::{Height, encode};
use keyturn_protocol::executor::Settings;
use keyturn_protocol::sync::{Ask, Copies, Reply, Request, serve};
use keyturn_storage::{ChainReader, MemoryChain};

use crate::network::{LONG, Network};
use crate::node::Node;

#[test]
fn any_request_gets_a_bounded_answer() {
    let (genesis, source) = &*LONG;
    for disk in [source.clone(), MemoryChain::new(genesis)] {
        for number in [0, 1, 9, 10, 204, 205, 206, u32::MAX.into(), u64::MAX - 1, u64::MAX] {
            let (height, small) = (Height(number), number as u32);
            for ask in [
                Ask::Next { after: height, committees: small, bodies: u8::MAX },
                Ask::Handovers { first: small },
                Ask::Runs { first: number, count: u8::MAX },
                Ask::Bodies { first: height, count: u8::MAX, offset: small, certificates: true },
                Ask::PackedBodies {
                    copies: Copies::Lean,
                    first: height,
                    count: u8::MAX,
                    offset: small,
                    certificates: true,
                },
                Ask::Part { height, index: small },
                Ask::Certificate { height },
            ] {
                let response = serve(&disk, Request { id: number, ask }).unwrap();
                assert!(response.id == number && encode(&response).len() < 2 << 20, "{ask:?}");
            }
        }
    }
}

#[test]
fn a_node_that_pruned_certificates_still_serves_every_epoch() {
    let disk = LONG.1.backup();
    disk.prune();
    let ask = Ask::Runs { first: 0, count: 30 };
    let Reply::Runs(runs) = serve(&disk, Request { id: 0, ask }).unwrap().reply else { panic!() };
    assert_eq!(runs.iter().map(|run| run.headers.len()).sum::<usize>(), 199);
}

#[test]
fn a_long_body_is_not_read_whole_for_each_of_its_pieces() {
    let mut network = Network::new();
    let before = network.node.disk.backup();
    network.commit_with_memos(14_000);
    let source = network.node.disk.backup();
    let bytes = source.body_bytes(Height(1)).unwrap().unwrap().len();
    assert!(bytes > 4 << 20, "{bytes}");
    source.take_traffic();
    let mut node = Node::start(&network.genesis, before, Settings::default());
    node.link(&source);
    while node.height() != Some(Height(1)) {
        assert!(node.step().unwrap() && node.now.as_secs() < 60);
    }
    let read = source.take_traffic().body_bytes_read;
    assert!(read < 2 * bytes, "{read} bytes were read for a body of {bytes}");
}
