use parking_lot::Mutex;

use super::directory::{Source, Whereabouts};
use super::resolver::Resolver;
use super::*;

fn discovering(id: u32, dials: &[SocketAddr]) -> TestNode {
    let mut node = TestNode::dialing(Some(id), dials);
    node.mesh.discover(None, [].into());
    node
}

fn is_full_mesh(nodes: &mut [TestNode]) -> bool {
    nodes
        .iter()
        .all(|node| routed(node) == nodes.len() - 1 && node.mesh.links.len() == routed(node))
}

/// A node whose one peer is a name, which stands for whatever `address` holds.
fn dialing_a_name(id: u32, address: &Arc<Mutex<SocketAddr>>) -> TestNode {
    let (mut node, address) = (TestNode::dialing(Some(id), &[]), address.clone());
    node.mesh.dialer.resolver = Resolver::new(move |_| vec![*address.lock()]);
    *node.mesh.board.configured.lock() = Some(vec!["peer.test:7600".parse().unwrap()]);
    node
}

#[test]
fn a_name_that_comes_to_stand_for_another_peer_is_dialled_again() {
    let mut nodes = vec![TestNode::dialing(Some(1), &[]), TestNode::dialing(Some(2), &[])];
    let address = Arc::new(Mutex::new(nodes[0].address));
    nodes.push(dialing_a_name(0, &address));
    run_until(&mut nodes, |nodes| nodes[2].peers == [validator(1)].into());
    *address.lock() = nodes[1].address;
    run_until(&mut nodes, |nodes| nodes[2].peers == [validator(1), validator(2)].into());
}

#[test]
fn an_address_that_comes_to_stand_for_another_peer_is_dialled_again() {
    let mut nodes = vec![TestNode::dialing(Some(1), &[]), TestNode::dialing(Some(2), &[])];
    nodes.push(TestNode::dialing(Some(0), &[nodes[0].address]));
    run_until(&mut nodes, |nodes| nodes[2].peers == [validator(1)].into());
    // Validator 2 takes over the address, and the link to validator 1 lives on.
    let [old, new, _] = &mut nodes[..] else { unreachable!() };
    for mesh in [&mut old.mesh, &mut new.mesh] {
        mesh.poll.registry().deregister(&mut mesh.door.listener).unwrap();
    }
    mem::swap(&mut old.mesh.door.listener, &mut new.mesh.door.listener);
    run_until(&mut nodes, |nodes| {
        nodes[1].mesh.door.backlog = Backlog::Waiting;
        nodes[2].peers == [validator(1), validator(2)].into()
    });
    assert_eq!(nodes[2].unlinks, 0);
}

#[test]
fn a_look_at_who_answers_leaves_the_link_that_exists() {
    let mut nodes = full_mesh(&[0, 1]);
    run_until(&mut nodes, is_full_mesh);
    let (routes, links) = (nodes[0].mesh.routes.of.clone(), nodes[0].mesh.last_link);
    run_until(&mut nodes, |nodes| nodes[0].mesh.last_link >= links + 3);
    run_until(&mut nodes, is_full_mesh);
    assert_eq!(nodes[0].mesh.routes.of, routes);
}

#[test]
fn newcomers_that_know_one_address_get_a_full_mesh() {
    let mut nodes = vec![discovering(0, &[])];
    let first = [nodes[0].address];
    nodes.extend((1..4).map(|id| discovering(id, &first)));
    run_until(&mut nodes, is_full_mesh);
}

/// As when every validator has moved to a standby whose peers are the first nodes.
#[test]
fn validators_find_each_other_through_a_keyless_node_that_they_list() {
    let mut nodes = vec![TestNode::dialing(None, &[])];
    let keyless = [nodes[0].address];
    nodes.extend((0..4).map(|id| TestNode::dialing(Some(id), &keyless)));
    for node in &mut nodes[1..] {
        // As if it listened on all interfaces, so that only its links show it its address.
        node.mesh.door.address.set_ip(std::net::Ipv4Addr::UNSPECIFIED.into());
        node.mesh.discover(None, [].into());
    }
    run_until(&mut nodes, is_full_mesh);
}

#[test]
fn standbys_that_take_over_together_find_each_other() {
    let mut nodes = vec![discovering(0, &[])];
    nodes.push(discovering(1, &[nodes[0].address]));
    let keyring = mem::take(&mut nodes[1].mesh.credentials.keyring);
    nodes[1].mesh.use_new_credentials();
    *nodes[1].mesh.board.trouble.lock() = Some(keyturn_api::Absence::NoKey);
    run_until(&mut nodes, |nodes| !nodes[0].mesh.board.standbys.lock().is_empty());
    let seen = nodes[0].mesh.board.standbys.lock().clone();
    nodes[0] = discovering(0, &[]);
    nodes[0].mesh.look_for(seen);
    nodes[1].mesh.credentials.keyring = keyring;
    nodes[1].mesh.use_new_credentials();
    run_until(&mut nodes, |nodes| nodes[0].peers.contains(&validator(1)));
}

#[test]
fn a_standby_is_noted_while_it_still_catches_up() {
    let mut nodes = vec![discovering(0, &[])];
    nodes.push(discovering(1, &[nodes[0].address]));
    nodes[1].mesh.credentials.keyring = Default::default();
    nodes[1].mesh.use_new_credentials();
    *nodes[1].mesh.board.trouble.lock() = Some(keyturn_api::Absence::Behind);
    run_until(&mut nodes, |nodes| !nodes[0].mesh.board.standbys.lock().is_empty());
    let expected = [(ValidatorId(1), [nodes[1].address.into()].into())];
    assert_eq!(*nodes[0].mesh.board.standbys.lock(), expected.into());
}

#[test]
fn a_guest_that_is_not_listed_is_told_no_address() {
    let mut nodes = vec![discovering(0, &[])];
    let first = [nodes[0].address];
    nodes.extend([TestNode::dialing(None, &first), discovering(1, &first), discovering(2, &first)]);
    run_until(&mut nodes, |nodes| nodes[0].peers.len() == 3 && nodes[2].peers.len() == 2);
    assert!(nodes[1].mesh.directory.addresses().is_empty());
}

#[test]
fn only_a_guest_with_the_keys_of_a_new_seat_is_told_the_addresses_and_dials_them() {
    let mut nodes = vec![discovering(0, &[])];
    let first = [nodes[0].address];
    nodes.extend([1, 2, 4, 5].map(|id| discovering(id, &first)));
    let seat = |id| (ValidatorId(id), signer(id, Suite::CLASSICAL).keys());
    // Only the last node believes in a proposal for its own keys.
    for (node, id) in nodes.iter().zip([4, 4, 4, 4, 5]) {
        *node.mesh.board.new_seats.lock() = Some([seat(id)].into());
    }
    run_until(&mut nodes, |nodes| nodes[3].peers == [0, 1, 2].map(validator).into());
    assert!(nodes[4].mesh.directory.addresses().is_empty());
    assert!(!nodes[0].peers.contains(&validator(5)));
}

#[test]
fn newcomers_link_as_validators_to_members_and_each_other_while_their_proposal_is_pending() {
    let mut nodes = vec![discovering(0, &[])];
    let first = [nodes[0].address];
    nodes.extend([4, 5].map(|id| discovering(id, &first)));
    run_until(&mut nodes, |nodes| nodes[0].peers.len() == 2);
    assert!(!nodes[0].peers.contains(&validator(4)));
    let seats = [4, 5].map(|id| (ValidatorId(id), signer(id, Suite::CLASSICAL).keys()));
    nodes.iter().for_each(|node| *node.mesh.board.new_seats.lock() = Some(seats.clone().into()));
    run_until(&mut nodes, |nodes| {
        nodes[0].peers == [4, 5].map(validator).into()
            && nodes[1].peers == [0, 5].map(validator).into()
    });

    *nodes[0].mesh.board.new_seats.lock() = Some([].into());
    run_until(&mut nodes, |nodes| !nodes[0].peers.contains(&validator(4)));
}

#[test]
fn a_follower_or_a_validator_without_discovery_dials_only_its_own_list() {
    let mut nodes = vec![discovering(0, &[])];
    let first = [nodes[0].address];
    nodes.extend([discovering(1, &first), discovering(2, &first)]);
    nodes.extend([TestNode::dialing(Some(3), &first), TestNode::dialing(None, &first)]);
    let learned = [(ValidatorId(1), nodes[1].address.into())];
    nodes[4].mesh.discover(None, learned.into());
    run_until(&mut nodes, |nodes| nodes[1].peers.len() == 2 && nodes[0].peers.len() == 4);
    assert!(nodes[3..].iter().all(|node| node.peers == [validator(0)].into()));
}

#[test]
fn only_the_newest_announcement_by_a_members_current_keys_counts() {
    let (genesis, id) = (genesis("test"), ValidatorId(1));
    let (classical, hybrid) = (genesis.committee(), committee(1, Suite::HYBRID));
    let prover = credentials(&genesis, Some(1)).prover().unwrap();
    let at = |time_ms, address: &str| {
        prover.announce(Whereabouts { validator: id, time_ms, address: address.into() }).unwrap()
    };
    let mut directory = Directory::default();
    let mut take = |announcement, source, committee: &keyturn_chain::Committee| {
        let keys = committee.member(id).map(|member| &member.keys);
        let taken = directory.take(announcement, source, keys, &genesis.hash());
        taken.map(|_| directory.places().last().unwrap().1.to_string()).ok()
    };
    assert_eq!(take(at(5, "a.test:1"), Source::Relay, &classical).unwrap(), "a.test:1");
    assert_eq!(take(at(4, "old.test:1"), Source::Relay, &classical).unwrap(), "a.test:1");
    assert_eq!(take(at(9, "retired.test:1"), Source::Relay, &hybrid).unwrap(), "a.test:1");
    assert_eq!(take(at(3, "b.test:1"), Source::Signer, &classical).unwrap(), "b.test:1");
    assert_eq!(take(at(9, "no address"), Source::Relay, &classical), None);
    let mut forged = at(9, "c.test:1");
    forged.whereabouts.address = "forger.test:1".into();
    assert_eq!(take(forged, Source::Relay, &classical), None);
    let places = BTreeSet::from_iter(directory.places().map(|(_, address)| address.as_str()));
    assert_eq!(places, ["a.test:1", "b.test:1"].into());
}

#[test]
fn a_validators_condition_reaches_its_peers_and_outlives_its_link() {
    let mut nodes = full_mesh(&[0, 1]);
    let contact = |node: &TestNode| node.mesh.board.contacts.lock()[&ValidatorId(1)];
    let trouble = Some(keyturn_api::Absence::SlowDisk);
    *nodes[1].mesh.board.trouble.lock() = trouble;
    let condition = Some(Condition::of_this_build(trouble));
    run_until(&mut nodes, |nodes| contact(&nodes[0]) == Contact { is_linked: true, condition });
    nodes.pop();
    run_until(&mut nodes, |nodes| contact(&nodes[0]) == Contact { is_linked: false, condition });
}

/// A process of validator `id` that has stopped for a twin.
fn left_machine(id: u32, dials: &[SocketAddr]) -> TestNode {
    let node = discovering(id, dials);
    *node.mesh.board.trouble.lock() = Some(keyturn_api::Absence::Twin);
    node
}

fn has_link(from: &TestNode, to: &TestNode) -> bool {
    let mut sessions =
        from.mesh.links.values().filter(|it| it.is_routed).flat_map(|it| &it.session);
    sessions.any(|session| session.instance.tls == to.mesh.tls.key)
}

#[test]
fn the_address_that_is_kept_for_the_next_start_is_that_of_the_process_that_votes() {
    let mut nodes = vec![discovering(0, &[])];
    let (first, id) = ([nodes[0].address], ValidatorId(1));
    nodes.push(discovering(1, &first));
    run_until(&mut nodes, |nodes| nodes[0].mesh.directory.time_of(id) > 0);
    let announced = nodes[0].mesh.directory.time_of(id);
    nodes.push(left_machine(1, &first));
    run_until(&mut nodes, |nodes| nodes[0].mesh.directory.time_of(id) > announced);
    let is_kept = |nodes: &[TestNode], at: usize| {
        nodes[0].mesh.directory.addresses()[&id] == nodes[at].address.into()
    };
    assert!(is_kept(&nodes, 1));
    let trouble = nodes[2].mesh.board.trouble.lock().take();
    *nodes[1].mesh.board.trouble.lock() = trouble;
    run_until(&mut nodes, |nodes| is_kept(nodes, 2));
}

#[test]
fn validators_that_have_moved_link_though_each_reaches_the_others_left_machine() {
    for announces_last in [false, true] {
        let mut nodes = vec![discovering(0, &[])];
        let first = nodes[0].address;
        nodes.extend([3, 1, 2].map(|id| left_machine(id, &[first])));
        *nodes[1].mesh.board.trouble.lock() = None;
        run_until(&mut nodes, is_full_mesh);
        // They discover nothing until they have their links to the left machines.
        let [old_1, old_2] = [2, 3].map(|at| nodes[at].address);
        nodes.extend(
            [(1, old_2), (2, old_1)].map(|(id, old)| TestNode::dialing(Some(id), &[first, old])),
        );
        run_until(&mut nodes, |it| has_link(&it[4], &it[3]) && has_link(&it[5], &it[2]));
        nodes[4..].iter_mut().for_each(|node| node.mesh.discover(None, [].into()));
        nodes[4..].iter_mut().for_each(|node| node.mesh.tick());
        std::thread::sleep(Duration::from_millis(2));
        for node in nodes[2..4].iter_mut().filter(|_| announces_last) {
            node.mesh.discover(None, [].into());
            node.mesh.links.values_mut().for_each(|it| it.age_ticks = limits::RETELL_TICKS - 1);
        }
        run_until(&mut nodes, |nodes| has_link(&nodes[4], &nodes[5]));
    }
}

/// As behind one public address, where two validators listen on the same inner port.
#[test]
fn a_caller_that_seems_to_listen_at_another_validators_address_does_not_stand_in_for_that() {
    let mut nodes = vec![TestNode::dialing(Some(0), &[]), TestNode::dialing(Some(2), &[])];
    let shared = nodes[1].address;
    nodes[0].mesh.discover(None, [(ValidatorId(2), shared.into())].into());
    nodes[0].mesh.next_tick += Duration::from_secs(600);
    nodes.push(TestNode::dialing(Some(1), &[nodes[0].address]));
    nodes[2].mesh.door.address = shared;
    run_until(&mut nodes, |nodes| nodes[0].peers.contains(&validator(1)));
    nodes[0].mesh.next_tick = Instant::now();
    run_until(&mut nodes, |nodes| nodes[0].peers.contains(&validator(2)));
}

#[test]
fn a_loopback_address_is_not_taken_from_another_machine() {
    let mut nodes = vec![discovering(0, &[])];
    nodes.push(TestNode::dialing(Some(1), &[nodes[0].address]));
    run_until(&mut nodes, is_full_mesh);
    let (id, prover) = (ValidatorId(1), nodes[1].mesh.prover.clone().unwrap());
    let mesh = &mut nodes[0].mesh;
    let link = mesh.routes.of[&validator(1)][0];
    for (from, is_taken) in [([192, 0, 2, 1], false), ([127, 0, 0, 1], true)] {
        mesh.link(link).unwrap().remote.set_ip(from.into());
        let at = Whereabouts { validator: id, time_ms: 1, address: "127.0.0.1:1".into() };
        mesh.take_address(link, validator(1), prover.announce(at).unwrap()).unwrap();
        assert_eq!(mesh.directory.addresses().contains_key(&id), is_taken);
    }
}
