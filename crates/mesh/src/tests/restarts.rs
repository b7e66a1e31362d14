//! Many validators start at one moment, and all have one address.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::*;

const VALIDATORS: u32 = 64;

fn large_genesis() -> Genesis {
    genesis_of("test", VALIDATORS)
}

/// A port that outlasts its node, so that no other test takes it during a restart.
fn lasting_port() -> TcpListener {
    let listener = listener();
    socket2::SockRef::from(&listener).listen(2048).unwrap();
    listener
}

#[test]
fn sixty_four_validators_that_restart_together_on_one_machine_link_again() {
    // This process has both ends of every link.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let (genesis, ports) =
        (large_genesis(), Vec::from_iter((0..VALIDATORS).map(|_| lasting_port())));
    let all = Vec::from_iter(ports.iter().map(|port| port.local_addr().unwrap()));
    let start = |id: u32| {
        TestNode::new(genesis.clone(), Some(id), ports[id as usize].try_clone().unwrap(), &all)
    };
    let mut nodes = Vec::new();
    for stay_up in [0, 0, VALIDATORS / 3] {
        nodes.truncate(stay_up as usize);
        nodes.extend((stay_up..VALIDATORS).map(start));
        run_until(&mut nodes, |nodes| {
            nodes.iter().all(|node| validators_of(node) == all.len() - 1)
        });
    }
}

/// They cannot be dialled. The second time they have missed a switch, and so are guests.
#[test]
fn sixty_three_validators_that_restart_behind_one_address_all_get_in() {
    let genesis = large_genesis();
    let mut nodes = vec![TestNode::new(genesis.clone(), Some(0), lasting_port(), &[])];
    let host = [nodes[0].address];
    let start = |id| TestNode::new(genesis.clone(), Some(id), listener(), &host);
    let are_in = |nodes: &mut [TestNode]| {
        nodes[0].peers.len() == nodes.len() - 1
            && nodes[1..].iter().all(|node| !node.mesh.routes.of.is_empty())
    };
    nodes.extend((1..VALIDATORS).map(start));
    run_until(&mut nodes, are_in);
    assert_eq!(validators_of(&nodes[0]), nodes.len() - 1);

    nodes.truncate(1);
    nodes[0].mesh.extend_schedule([committee_of(&genesis, 1, Suite::HYBRID)]);
    run_until(&mut nodes, |nodes| nodes[0].peers.is_empty());
    nodes.extend((1..VALIDATORS).map(start));
    run_until(&mut nodes, are_in);
}

fn validators_of(node: &TestNode) -> usize {
    node.peers.iter().filter(|peer| matches!(peer, Peer::Validator(_))).count()
}
