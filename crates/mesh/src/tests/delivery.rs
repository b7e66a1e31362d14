use keyturn_protocol::Want;
use keyturn_protocol::sync::{Ask, Holdings, Reply, Request, Response};

use super::frame::Precedence;
use super::*;

#[test]
fn links_dialled_from_both_ends_become_one_and_lose_no_message() {
    let (mut nodes, mut sent) = (unlinked_mesh(&[0, 1]), [0, 0]);
    let mut most_links = 0;
    run_until(&mut nodes, |nodes| {
        for (node, sent) in nodes.iter_mut().zip(&mut sent).filter(|(it, _)| !it.peers.is_empty()) {
            node.mesh.send(EVERYONE, &Encoded::new(&numbered(*sent)));
            *sent += 1;
        }
        let greeted = nodes[0].mesh.links.values().filter(|link| link.peer().is_some());
        most_links = greeted.count().max(most_links);
        most_links == 2 && nodes.iter().all(|node| node.mesh.links.len() == 1)
    });
    run_until(&mut nodes, |nodes| (0..2).all(|i| nodes[i].heard.len() as u64 == sent[1 - i]));
    assert_eq!(nodes[0].unlinks + nodes[1].unlinks, 0);
}

#[test]
fn a_broadcast_reaches_every_validator_in_order_and_no_guest() {
    let mut nodes = full_mesh(&[0, 1, 2]);
    nodes.push(TestNode::dialing(None, &[nodes[0].address]));
    run_until(&mut nodes, |nodes| nodes[0].peers.len() == 3 && nodes[0].mesh.links.len() == 3);
    for number in 0..200 {
        let to = To::Validators { first: Some(ValidatorId(2)) };
        nodes[0].mesh.send(to, &Encoded::new(&numbered(number)));
    }
    nodes[0].mesh.send(To::Guests, &Encoded::new(&numbered(999)));
    run_until(&mut nodes, |nodes| nodes.iter().map(|node| node.heard.len()).sum::<usize>() == 401);
    let in_order: Vec<_> = (0..200).map(Some).collect();
    assert_eq!([&nodes[1].heard, &nodes[2].heard], [&in_order; 2]);
    assert_eq!(nodes[3].heard, [Some(999)]);
}

#[test]
fn a_vote_overtakes_a_bulk_message_that_has_begun() {
    let mut nodes = full_mesh(&[0, 1]);
    run_until(&mut nodes, |nodes| nodes.iter().all(|node| node.mesh.links.len() == 1));
    let large = Message::Consensus(Consensus::Batch(decoding::batch(8 << 20).into()));
    nodes[0].mesh.send(EVERYONE, &Encoded::of(&large, true));
    nodes[0].mesh.flush();
    nodes[0].mesh.send(EVERYONE, &Encoded::new(&numbered(1)));
    run_until(&mut nodes, |nodes| nodes[1].heard.len() == 2);
    assert_eq!(nodes[1].heard, [Some(1), None]);
}

#[test]
fn a_vote_overtakes_batches_and_nothing_else_does() {
    let mut nodes = full_mesh(&[0, 1]);
    run_until(&mut nodes, |nodes| nodes.iter().all(|node| node.mesh.links.len() == 1));
    let batch = Message::Consensus(Consensus::Batch(decoding::batch(2 << 20).into()));
    let vote = |number| Encoded::with(&numbered(number), Precedence::Vote);
    nodes[0].mesh.send(EVERYONE, &Encoded::new(&batch));
    nodes[0].mesh.flush();
    for message in [vote(1), Encoded::new(&numbered(2)), vote(3), Encoded::new(&batch), vote(4)] {
        nodes[0].mesh.send(EVERYONE, &message);
    }
    run_until(&mut nodes, |nodes| nodes[1].heard.len() == 6);
    assert_eq!(nodes[1].heard, [Some(1), None, Some(2), Some(3), None, Some(4)]);
    // A batch that comes while history is half sent leaves whole, and both arrive intact.
    nodes[0].mesh.send(EVERYONE, &Encoded::of(&large(2 << 20), true));
    nodes[0].mesh.flush();
    for message in [Encoded::new(&batch), vote(5)] {
        nodes[0].mesh.send(EVERYONE, &message);
    }
    run_until(&mut nodes, |nodes| nodes[1].heard.len() == 9);
    assert_eq!((&nodes[1].heard[6..], nodes[1].refused()), (&[Some(5), None, None][..], 0));
}

#[test]
fn on_a_thin_uplink_a_vote_reaches_every_peer_before_the_batches_that_wait() {
    let mut nodes = full_mesh(&[0, 1, 2, 3]);
    // A vote overtakes no signal, so none may be waiting.
    run_until(&mut nodes, |nodes| {
        nodes.iter().all(|node| node.mesh.links.len() == 3) && nodes[0].mesh.is_flushed()
    });
    nodes[0].mesh.set_uplink(NonZeroU32::new(2));
    let batch = Message::Consensus(Consensus::Batch(decoding::batch(20_000).into()));
    nodes[0].mesh.send(EVERYONE, &Encoded::new(&batch));
    nodes[0].mesh.send(EVERYONE, &Encoded::with(&numbered(1), Precedence::Vote));
    let heard =
        |nodes: &[TestNode], what| nodes.iter().filter(|it| it.heard.contains(&what)).count();
    run_until(&mut nodes, |nodes| heard(nodes, None) > 0);
    // The sender stands still, so only what it has written by now can arrive.
    run_until(&mut nodes[1..], |nodes| heard(nodes, Some(1)) == 3);
    run_until(&mut nodes, |nodes| heard(nodes, None) == 3);
}

#[test]
fn the_largest_batch_and_the_largest_certificate_arrive() {
    let mut nodes = full_mesh(&[0, 1]);
    let batch = decoding::batch(largest_batch_bytes());
    let mut schemes = Vec::from_iter(Scheme::known().map(|entry| entry.scheme));
    schemes.sort_by_key(|scheme| scheme.algorithm().unwrap().signature_len());
    let longest = schemes.into_iter().rev().take(Suite::MAX_SCHEMES);
    let widest = Suite::new(std::collections::BTreeSet::from_iter(longest));
    let certificate = decoding::certificate(150, widest.unwrap());
    for message in [Consensus::Batch(batch.into()), Consensus::Certificate(certificate.into())] {
        nodes[0].mesh.send(EVERYONE, &Encoded::new(&Message::Consensus(message)));
    }
    run_until(&mut nodes, |nodes| nodes[1].heard.len() == 2);
    assert_eq!(nodes[1].refused(), 0);
}

#[test]
fn a_frozen_peer_loses_only_its_own_messages_and_is_dropped() {
    let mut nodes = full_mesh(&[0, 1, 2]);
    nodes[2].is_frozen = true;
    let message = Encoded::new(&large(1 << 20));
    for count in 1..=40 {
        nodes[0].mesh.send(EVERYONE, &message);
        run_until(&mut nodes, |nodes| nodes[1].heard.len() == count);
    }
    run_until(&mut nodes, |nodes| !nodes[0].peers.contains(&validator(2)));
    assert_eq!(nodes[0].peers, [validator(1)].into());
    nodes[2].is_frozen = false;
    run_until(&mut nodes, |nodes| nodes[0].peers.len() == 2);
    assert!(nodes[2].heard.len() < 40, "its queue had no bound");
}

#[test]
fn a_restarted_peer_is_heard_while_its_old_link_still_seems_alive() {
    let mut nodes = full_mesh(&[0, 1]);
    nodes[1].is_frozen = true;
    nodes.push(TestNode::dialing(Some(1), &[nodes[0].address]));
    run_until(&mut nodes, |nodes| !nodes[2].peers.is_empty());
    run_until(&mut nodes, |nodes| {
        nodes[0].mesh.send(To::One(validator(1)), &Encoded::new(&numbered(1)));
        !nodes[2].heard.is_empty()
    });
    run_until(&mut nodes, |nodes| routed(&nodes[0]) == 1);
    assert_eq!(nodes[0].unlinks, 0);
}

#[test]
fn twins_both_keep_a_link() {
    let mut nodes = full_mesh(&[0, 1, 1]);
    run_until(&mut nodes, |nodes| nodes.iter().all(|node| node.mesh.links.len() == 2));
    nodes[0].mesh.send(EVERYONE, &Encoded::new(&numbered(5)));
    run_until(&mut nodes, |nodes| nodes[1..].iter().all(|twin| twin.heard == [Some(5)]));
    assert_eq!(nodes[0].peers, [validator(1)].into());
}

#[test]
fn a_peer_is_dialled_by_name() {
    let mut nodes = vec![TestNode::dialing(Some(0), &[]), TestNode::dialing(Some(1), &[])];
    let name = format!("localhost:{}", nodes[0].address.port()).parse().unwrap();
    let (genesis, counters) = (genesis("test"), Arc::default());
    let credentials = credentials(&genesis, Some(1));
    nodes[1].mesh = Mesh::new(listener(), &[name], genesis.into(), credentials, counters).unwrap();
    run_until(&mut nodes, |nodes| !nodes[1].peers.is_empty());
    assert_eq!(nodes[1].peers, [validator(0)].into());
}

#[test]
fn a_throttled_validator_is_read_slowly_also_on_a_new_link_until_that_lapses() {
    let mut nodes = full_mesh(&[0, 1]);
    run_until(&mut nodes, |nodes| nodes.iter().all(|node| node.mesh.links.len() == 1));
    nodes[0].mesh.throttle(ValidatorId(1));
    nodes[0].mesh.disconnect(validator(1), "the test cuts the link");
    run_until(&mut nodes, |nodes| nodes.iter().all(|it| it.unlinks > 0 && it.peers.len() == 1));
    let started = Instant::now();
    (0..5).for_each(|_| nodes[1].mesh.send(EVERYONE, &Encoded::new(&large(1 << 19))));
    run_until(&mut nodes, |nodes| nodes[0].heard.len() == 5);
    // A second's worth is the burst.
    assert!(started.elapsed() > Duration::from_secs(1));
    nodes[0].mesh.rations.throttled.insert(ValidatorId(1), 1);
    let is_quick =
        |link: &Link| link.budget.allowance.bytes_a_second > Allowance::GUEST.bytes_a_second;
    run_until(&mut nodes, |nodes| nodes[0].mesh.links.values().any(|link| is_quick(link)));
}

#[test]
fn a_peer_is_read_only_up_to_the_ration_until_it_is_asked_for_something() {
    let mut nodes = full_mesh(&[0, 1]);
    run_until(&mut nodes, |nodes| nodes.iter().all(|node| node.mesh.links.len() == 1));
    nodes[0].mesh.obey(Order::Ration(Some(1000)));
    nodes[0].mesh.tick();
    (0..5).for_each(|_| nodes[1].mesh.send(EVERYONE, &Encoded::new(&large(1 << 19))));
    let link = |node: &TestNode| node.mesh.links.values().next().unwrap().budget.has_room();
    run_until(&mut nodes, |nodes| !link(&nodes[0]));
    (0..20).for_each(|_| nodes.iter_mut().for_each(TestNode::step));
    assert_eq!(nodes[0].heard.len(), 0);

    let pull = Encoded::new(&Message::Consensus(Consensus::Want(Want::Batches(Vec::new()))));
    run_until(&mut nodes, |nodes| {
        nodes[0].mesh.send(EVERYONE, &pull);
        nodes[0].heard.len() == 5
    });
}

#[test]
fn a_request_overtakes_transfers_and_the_sender_can_tell_what_waits() {
    let mut nodes = full_mesh(&[0, 1]);
    run_until(&mut nodes, |nodes| {
        nodes.iter().all(|it| it.mesh.links.len() == 1 && it.mesh.is_flushed())
    });
    let batch =
        Encoded::new(&Message::Consensus(Consensus::Batch(decoding::batch(1 << 20).into())));
    let request = Encoded::new(&Message::Request(Request { id: 1, ask: Ask::Holdings }));
    nodes[0].mesh.send(EVERYONE, &batch);
    assert_eq!(nodes[0].mesh.unsent(), [(validator(1), batch.bytes())]);
    nodes[0].mesh.send(EVERYONE, &Encoded::with(&numbered(1), request.precedence));
    run_until(&mut nodes, |nodes| nodes[1].heard.len() == 2);
    assert_eq!(nodes[1].heard, [Some(1), None]);
    assert_eq!(nodes[0].mesh.unsent(), []);
}

#[test]
fn a_long_response_is_told_of_while_it_arrives_and_a_batch_is_not() {
    let mut nodes = full_mesh(&[0, 1]);
    run_until(&mut nodes, |nodes| nodes.iter().all(|node| node.mesh.links.len() == 1));
    nodes[0].mesh.set_uplink(NonZeroU32::new(4));
    let batch = Message::Consensus(Consensus::Batch(decoding::batch(300_000).into()));
    nodes[0].mesh.send(EVERYONE, &Encoded::new(&batch));
    run_until(&mut nodes, |nodes| nodes[1].heard.len() == 1);
    assert_eq!(nodes[1].arrivals, 0);
    let holdings = Holdings { extent: Default::default(), snapshots: Vec::new() };
    let response = Response { id: 1, holdings, reply: Reply::Part(vec![0; 2 << 20]) };
    nodes[0].mesh.send(EVERYONE, &Encoded::new(&Message::Response(response)));
    run_until(&mut nodes, |nodes| nodes[1].arrivals > 1);
    assert_eq!(nodes[1].heard.len(), 1);
}

#[test]
fn a_slow_link_stays_open_while_a_ping_waits_behind_transfers() {
    let mut nodes = full_mesh(&[0, 1]);
    run_until(&mut nodes, |nodes| nodes.iter().all(|node| node.mesh.links.len() == 1));
    // It takes 26 s, and the message behind it lets nothing overtake.
    nodes[0].mesh.set_uplink(NonZeroU32::new(3));
    let batch = Message::Consensus(Consensus::Batch(decoding::batch(8 << 20).into()));
    for message in [batch, numbered(1)] {
        nodes[0].mesh.send(EVERYONE, &Encoded::new(&message));
    }
    let has_closed = |nodes: &[TestNode]| nodes.iter().any(|node| node.unlinks > 0);
    run_until(&mut nodes, |nodes| nodes[1].heard.len() == 2 || has_closed(nodes));
    assert!(!has_closed(&nodes));
}
