use super::*;

fn is_calling(node: &TestNode, calls: usize) -> bool {
    let links = node.mesh.links.values();
    links.filter(|link| link.session.is_none() && link.first_write.is_some()).count() == calls
}

#[test]
fn a_call_that_waits_for_a_load_is_given_up_for_the_loaders_own_and_never_answered() {
    let (running, loading) = (listener(), listener());
    let addresses = [&running, &loading].map(|it| it.local_addr().unwrap());
    let mut nodes = [
        TestNode::new(genesis("test"), Some(0), running, &addresses[1..]),
        TestNode::new(genesis("test"), Some(1), loading, &addresses[..1]),
    ];
    nodes[1].mesh.begin_loading();
    nodes[1].is_frozen = true;
    run_until(&mut nodes, |nodes| is_calling(&nodes[0], 1));
    nodes[1].is_frozen = false;
    run_until(&mut nodes, |nodes| nodes.iter().all(|node| node.peers.len() == 1));
    assert!(nodes.iter().all(|node| node.mesh.links.len() == 1));
    assert_eq!(nodes[1].mesh.last_link, 1);

    let sent_bytes = |node: &TestNode| node.mesh.counters.sent_bytes.load(Relaxed);
    let before = sent_bytes(&nodes[1]);
    nodes[1].mesh.end_loading();
    run_until(&mut nodes, |nodes| nodes[1].mesh.last_link > 1 && nodes[1].mesh.links.len() == 1);
    // The key exchange alone would take more.
    assert!(sent_bytes(&nodes[1]) - before < 1000);
    assert!(nodes.iter().all(|node| node.mesh.hellos == 1));
}

#[test]
fn such_a_call_is_also_given_up_for_a_loader_that_has_missed_a_change_of_keys() {
    let (running, loading) = (listener(), listener());
    let addresses = [&running, &loading].map(|it| it.local_addr().unwrap());
    let mut nodes = [
        TestNode::new(genesis("test"), Some(0), running, &addresses[1..]),
        TestNode::new(genesis("test"), Some(1), loading, &addresses[..1]),
    ];
    nodes[0].mesh.extend_schedule([committee(1, Suite::HYBRID)]);
    nodes[1].mesh.begin_loading();
    nodes[1].is_frozen = true;
    run_until(&mut nodes, |nodes| is_calling(&nodes[0], 1));
    nodes[1].is_frozen = false;
    run_until(&mut nodes, |nodes| nodes.iter().all(|node| node.peers.len() == 1));
    nodes[1].mesh.extend_schedule([committee(1, Suite::HYBRID)]);
    run_until(&mut nodes, |nodes| nodes[0].peers == [validator(1)].into());
    assert_eq!(nodes[0].mesh.links.len(), 1);
}

#[test]
fn two_nodes_that_load_link_once_either_has_loaded() {
    let (first, second) = (listener(), listener());
    let addresses = [&first, &second].map(|it| it.local_addr().unwrap());
    let mut nodes = [
        TestNode::new(genesis("test"), Some(0), first, &addresses[1..]),
        TestNode::new(genesis("test"), Some(1), second, &addresses[..1]),
    ];
    nodes.iter_mut().for_each(|node| node.mesh.begin_loading());
    run_until(&mut nodes, |nodes| nodes.iter().all(|node| is_calling(node, 1)));
    assert!(nodes.iter().all(|node| node.peers.is_empty()));
    nodes[0].mesh.end_loading();
    run_until(&mut nodes, |nodes| nodes.iter().all(|node| node.peers.len() == 1));
    assert!(nodes.iter().all(|node| node.mesh.links.len() == 1));
}
