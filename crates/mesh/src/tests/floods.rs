//! Validators link whatever one outside address does at their ports.

use std::io::Write;
use std::sync::mpsc;

use keyturn_crypto::{Custodian, PublicKey, Unsigned};
use socket2::{Domain, Socket, Type};

use super::limits::GREETING_BURST;
use super::*;

/// A connection from an address that no validator has.
fn strangers_call(to: SocketAddr) -> std::net::TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, 2], 0)).into()).unwrap();
    socket.set_tcp_nodelay(true).unwrap();
    socket.connect(&to.into()).unwrap();
    socket.set_nonblocking(true).unwrap();
    socket.into()
}

/// Has the mesh of `stranger` begin a whole handshake from that address.
fn strangers_handshake(stranger: &mut TestNode, to: SocketAddr) {
    let mut socket = TcpStream::from_std(strangers_call(to));
    stranger.mesh.poll.registry().register(&mut socket, Token(0), Interest::READABLE).unwrap();
    stranger.mesh.open(socket, to, Opening::Dialled(FIRST_TARGET));
}

/// Validator 0, with a kernel's queue as long as a real node's.
fn host() -> TestNode {
    let listener = listener();
    socket2::SockRef::from(&listener).listen(2048).unwrap();
    TestNode::new(genesis("test"), Some(0), listener, &[])
}

/// Adds validator 1, and runs until it has dialled the host and sent its first flight.
fn add_validators_call(nodes: &mut Vec<TestNode>) {
    nodes.push(TestNode::dialing(Some(1), &[nodes[0].address]));
    let last = nodes.len() - 1;
    run_until(&mut nodes[last..], |it| {
        it[0].mesh.links.values().any(|it| it.first_write.is_some())
    });
}

/// Whether validator 1 is linked within `turns`. No tick comes, so nothing times out or is refilled.
fn links_within(turns: usize, nodes: &mut [TestNode], mut each_turn: impl FnMut()) -> bool {
    (0..turns).any(|_| {
        each_turn();
        for node in &mut *nodes {
            node.mesh.next_tick = Instant::now() + Duration::from_secs(60);
            node.step();
        }
        std::thread::sleep(Duration::from_millis(1));
        nodes[0].peers.contains(&validator(1))
    })
}

#[test]
fn empty_calls_use_up_no_greeting_and_take_no_validators_place() {
    for are_closed in [true, false] {
        let mut nodes = vec![host()];
        (nodes[0].mesh.door.greetings_left, nodes[0].mesh.descriptors.handshakes) = (1, 16);
        let address = nodes[0].address;
        let flood =
            || Vec::from_iter((0..200).map(|_| strangers_call(address)).filter(|_| !are_closed));
        let _before = flood();
        add_validators_call(&mut nodes);
        let _after = flood();
        assert!(links_within(500, &mut nodes, || ()));
        assert!(nodes[0].mesh.links.len() <= 17);
    }
}

#[test]
fn a_strangers_handshakes_leave_greetings_for_a_validator() {
    let mut nodes = vec![host(), TestNode::dialing(None, &[])];
    let address = nodes[0].address;
    (0..100).for_each(|_| strangers_handshake(&mut nodes[1], address));
    nodes[1].step();
    add_validators_call(&mut nodes);
    nodes[0].mesh.door.greetings_left = 0;
    assert!(!links_within(20, &mut nodes, || ()), "greetings are rationed");
    nodes[0].mesh.tick();
    assert!(links_within(500, &mut nodes, || ()));
}

#[test]
fn calls_that_drip_bytes_do_not_take_every_step_of_a_turn() {
    let mut nodes = vec![host()];
    let mut calls = Vec::from_iter((0..20).map(|_| strangers_call(nodes[0].address)));
    // The head of a handshake record of 16 KiB.
    calls.iter_mut().for_each(|call| call.write_all(&[22, 3, 1, 64, 0]).unwrap());
    add_validators_call(&mut nodes);
    let drip = || calls.iter_mut().for_each(|call| call.write_all(&[1]).unwrap());
    assert!(links_within(500, &mut nodes, drip));
    assert!(nodes[0].mesh.door.greetings_left >= GREETING_BURST - 21, "each call is charged once");
}

/// Makes one signature for each permit.
struct RationedSigner(Signer, parking_lot::Mutex<mpsc::Receiver<()>>);

impl Custodian for RationedSigner {
    fn sign(&self, _: &[&PublicKey], message: &[u8]) -> Result<Vec<u8>, Unsigned> {
        let _ = self.1.lock().recv();
        Ok(self.0.sign_encoded(message)?.0.to_vec())
    }
}

#[test]
fn a_strangers_handshakes_do_not_queue_before_a_validators_at_a_slow_signer() {
    const CALLS: usize = 80;
    let mut nodes = vec![host(), TestNode::dialing(None, &[])];
    let (permit, permits) = mpsc::channel();
    let slow = Arc::new(RationedSigner(signer(0, Suite::CLASSICAL), permits.into()));
    let key = SecretKey::in_custody(slow.0.secrets()[0].public().clone(), slow.clone());
    nodes[0].mesh.set_keyring(Keyring(vec![key]));
    let waiting = |node: &TestNode| node.mesh.links.values().filter(|it| it.held.is_some()).count();
    let run_untimed = |nodes: &mut [TestNode], count| {
        assert!((0..20_000).any(|_| !links_within(1, nodes, || ()) && waiting(&nodes[0]) == count));
    };
    let address = nodes[0].address;
    (0..CALLS).for_each(|_| strangers_handshake(&mut nodes[1], address));
    run_untimed(&mut nodes, CALLS);
    add_validators_call(&mut nodes);
    run_untimed(&mut nodes, CALLS + 1);
    // Each turn is a fair toss between the two addresses.
    (0..CALLS / 2).for_each(|_| permit.send(()).unwrap());
    assert!(links_within(10_000, &mut nodes, || ()));
}
