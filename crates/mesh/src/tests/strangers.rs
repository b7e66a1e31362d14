use std::io::Write;
use std::net::TcpStream;

use super::limits::MAX_GUESTS_A_HOST;
use super::*;

#[test]
fn another_genesis_is_refused_at_both_ends() {
    let mut nodes = vec![TestNode::dialing(Some(0), &[])];
    nodes.push(TestNode::new(genesis("other"), Some(1), listener(), &[nodes[0].address]));
    run_until(&mut nodes, |nodes| nodes.iter().all(|node| node.refused() > 0));
    assert!(nodes.iter().all(|node| node.peers.is_empty() && node.unlinks == 0));
}

#[test]
fn a_classical_key_exchange_is_refused() {
    let mut nodes = vec![TestNode::dialing(Some(0), &[])];
    let kx_groups = vec![rustls::crypto::aws_lc_rs::kx_group::X25519];
    nodes.push(TestNode::dialing(Some(1), &[nodes[0].address]));
    nodes[1].mesh.tls = Tls::with_key_exchange(tls::dialects(Dialect::NEWEST), kx_groups).unwrap();
    run_until(&mut nodes, |nodes| nodes[0].refused() > 0);
    assert!(nodes[0].peers.is_empty() && nodes[0].unlinks == 0);
}

#[test]
fn a_peer_that_names_no_dialect_is_refused() {
    let mut nodes = vec![TestNode::dialing(Some(0), &[])];
    nodes.push(TestNode::dialing(Some(1), &[nodes[0].address]));
    nodes[1].mesh.tls = Tls::new(Vec::new()).unwrap();
    run_until(&mut nodes, |nodes| nodes[0].refused() > 0);
    assert!(nodes[0].peers.is_empty() && nodes[0].unlinks == 0);
}

#[test]
fn a_peer_has_the_oldest_dialect_of_its_processes_and_each_gets_only_what_it_reads() {
    let mut nodes = vec![TestNode::dialing(Some(0), &[])];
    let host = [nodes[0].address];
    nodes.push(TestNode::dialing(Some(1), &host));
    let has =
        |node: &TestNode, peer, dialect| node.dialects.get(&validator(peer)) == Some(&dialect);
    run_until(&mut nodes, |nodes| has(&nodes[0], 1, Dialect::Five));
    nodes.push(TestNode::dialing(Some(1), &host).speaking(Dialect::Four));
    run_until(&mut nodes, |nodes| {
        has(&nodes[0], 1, Dialect::Four) && has(&nodes[2], 0, Dialect::Four)
    });
    let new = Encoded { dialect: Dialect::Five, ..Encoded::new(&numbered(5)) };
    nodes[0].mesh.send(EVERYONE, &new);
    nodes[0].mesh.send(EVERYONE, &Encoded::new(&numbered(4)));
    run_until(&mut nodes, |nodes| nodes[1..].iter().all(|node| node.heard.contains(&Some(4))));
    assert_eq!(
        (&nodes[1].heard[..], &nodes[2].heard[..]),
        (&[Some(5), Some(4)][..], &[Some(4)][..])
    );
    nodes.pop();
    run_until(&mut nodes, |nodes| has(&nodes[0], 1, Dialect::Five));
    assert_eq!(nodes[0].unlinks, 0);
}

#[test]
fn bytes_that_are_not_tls_are_refused() {
    let mut nodes = vec![TestNode::dialing(Some(0), &[])];
    let mut caller = TcpStream::connect(nodes[0].address).unwrap();
    caller.write_all(b"GET /v1/status HTTP/1.1\r\n\r\n").unwrap();
    run_until(&mut nodes, |nodes| nodes[0].refused() == 1);
    assert!(nodes[0].mesh.links.is_empty());
}

#[test]
fn guests_are_limited_but_a_validator_that_is_behind_has_a_slot() {
    let mut nodes = vec![TestNode::dialing(Some(0), &[])];
    let host = [nodes[0].address];
    nodes[0].mesh.extend_schedule([committee(1, Suite::HYBRID)]);
    nodes.extend((0..MAX_GUESTS_A_HOST + 2).map(|_| TestNode::dialing(None, &host)));
    run_until(&mut nodes, |nodes| nodes[0].refused() >= 2);
    assert_eq!(nodes[0].peers.len(), MAX_GUESTS_A_HOST);
    nodes.push(TestNode::dialing(Some(1), &host));
    run_until(&mut nodes, |nodes| nodes[0].peers.len() == MAX_GUESTS_A_HOST + 1);
}

#[test]
fn a_guest_that_sends_too_long_or_malformed_a_message_is_closed() {
    let too_long = large(Allowance::GUEST.message_bytes + (1 << 20));
    for message in [Encoded::new(&too_long), Encoded::of(&too_long, true), Encoded::of(&9u8, false)]
    {
        let mut nodes = vec![TestNode::dialing(Some(0), &[])];
        nodes.push(TestNode::dialing(None, &[nodes[0].address]));
        run_until(&mut nodes, |nodes| !nodes[1].peers.is_empty());
        nodes[1].mesh.send(EVERYONE, &message);
        run_until(&mut nodes, |nodes| nodes[0].refused() == 1);
        assert_eq!(nodes[0].heard, []);
    }
}

#[test]
fn a_flooding_guest_is_read_no_faster_than_its_rate() {
    let mut nodes = vec![TestNode::dialing(Some(0), &[])];
    nodes.push(TestNode::dialing(None, &[nodes[0].address]));
    let started = Instant::now();
    run_until(&mut nodes, |nodes| {
        nodes[1].mesh.send(EVERYONE, &Encoded::new(&large(1 << 20)));
        nodes[0].heard.len() >= 9
    });
    // A second's worth is the burst, and the other five megabytes take over a second.
    assert!(started.elapsed() > Duration::from_secs(1));
}

#[test]
fn guests_that_leave_their_answers_unread_cost_a_validator_no_link() {
    let mut nodes = full_mesh(&[0, 1]);
    let host = [nodes[0].address];
    nodes.extend((0..MAX_GUESTS_A_HOST).map(|_| TestNode::dialing(None, &host)));
    run_until(&mut nodes, |nodes| {
        nodes[0].peers.len() == MAX_GUESTS_A_HOST + 1 && nodes[1].mesh.links.len() == 1
    });
    let mesh = &mut nodes[0].mesh;
    mesh.send(EVERYONE, &Encoded::of(&large(8 << 20), true));
    (0..2).for_each(|_| mesh.send(To::Guests, &Encoded::of(&large(3 << 20), true)));
    mesh.tick();
    assert!(mesh.routes.of.contains_key(&validator(1)));
    assert!((2..=MAX_GUESTS_A_HOST).contains(&mesh.routes.of.len()), "{}", mesh.routes.of.len());
}

#[derive(Clone, Copy)]
enum NewHome {
    KnowsItsSeat,
    /// It has an empty disk, and only its seat's keys.
    Empty,
    EmptyWithOtherKeys,
}

/// Whether a new seat gets a link to a validator whose places for guests are taken, and which knows
/// of a proposal for the keys of `known`.
fn is_new_seat_let_in(known: u32, home: NewHome) -> bool {
    let mut nodes = vec![TestNode::dialing(Some(0), &[])];
    let host = [nodes[0].address];
    let seat = |keys_of| (ValidatorId(4), signer(keys_of, Suite::CLASSICAL).keys());
    nodes[0].mesh.credentials.new_seats = [seat(known)].into();
    nodes.extend((0..MAX_GUESTS_A_HOST).map(|_| TestNode::dialing(None, &host)));
    run_until(&mut nodes, |nodes| nodes[0].peers.len() == MAX_GUESTS_A_HOST);
    let mut new = TestNode::dialing(Some(4), &host);
    let own = &mut new.mesh.credentials;
    match home {
        NewHome::Empty => own.keyring.0.retain(|key| seat(4).1.iter().any(|it| it == key.public())),
        NewHome::KnowsItsSeat => own.new_seats = [seat(4)].into(),
        NewHome::EmptyWithOtherKeys => {}
    }
    nodes.push(new);
    let is_in = |nodes: &[TestNode]| nodes[0].peers.len() > MAX_GUESTS_A_HOST;
    run_until(&mut nodes, |nodes| is_in(nodes) || nodes[0].refused() > 0);
    assert_eq!(nodes[0].peers.contains(&validator(4)), is_in(&nodes));
    is_in(&nodes)
}

#[test]
fn only_the_keys_of_a_new_seat_earn_a_place_of_its_own() {
    for home in [NewHome::KnowsItsSeat, NewHome::Empty] {
        assert!(is_new_seat_let_in(4, home));
        assert!(!is_new_seat_let_in(5, home));
    }
}

#[test]
#[should_panic(expected = "the new seat is refused")]
fn known_limit_a_new_seat_with_an_empty_disk_and_other_keys_has_a_place() {
    assert!(is_new_seat_let_in(4, NewHome::EmptyWithOtherKeys), "the new seat is refused");
}
