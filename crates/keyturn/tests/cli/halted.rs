//! Nodes that are started while the chain is halted.

use std::fs;

use keyturn::commands::block_on;
use keyturn::localnet::Localnet;
use keyturn_store::KnownKeys;

use crate::history::{new_home, start_home, stop_home};
use crate::support::{Sandbox, height, quick, reason, resume, status, until, wait_blocks};

#[test]
fn a_follower_that_was_started_in_a_halt_can_be_exported_and_audited() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    new_home(&sandbox, "keeper", &[net.network.validators[0].p2p.clone()], "");
    sandbox.let_follow("keeper");
    let (home, node) = start_home(&sandbox, &net, "keeper");
    until("it has blocks", || status(&node).is_some_and(|it| it.caught_up && it.height.0 > 25));
    net.down().unwrap();
    until("it has them all", || {
        status(&node).is_some_and(|it| it.reason.unwrap().contains("link"))
    });
    stop_home(home);
    let url = start_home(&sandbox, &net, "keeper").1.url().to_owned();
    let audit = sandbox.ok(&format!("audit --genesis net/genesis.json --node {url}"));
    assert_eq!(audit["may_be_behind"], true);
    sandbox.ok(&format!("export --archive saved --node {url}"));
    sandbox.ok("audit --genesis net/genesis.json --archive saved --to 19");
}

/// Waits until the node says that it has voted above its blocks, and returns that height.
fn named_vote(net: &Localnet, node: usize) -> u64 {
    let mut named = None;
    until("it names its vote", || {
        named = reason(net, node).and_then(|why| {
            let rest = why.strip_prefix("catching up: it has voted at height ")?;
            rest.split_once(',')?.0.parse().ok()
        });
        named.is_some()
    });
    named.unwrap()
}

#[test]
fn nodes_whose_stores_are_rolled_back_beside_their_records_name_their_votes() {
    let sandbox = Sandbox::new();
    let net = sandbox.stopped_network(&quick(2));
    let in_each = |script: &str| {
        for node in 0..2 {
            let mut shell = sandbox.command("sh");
            shell.args(["-c", script]).current_dir(net.home(node).data_dir());
            assert!(shell.status().unwrap().success());
        }
    };
    // In the first copy the seats are vacant, and in the second they are an earlier run's.
    for copy in ["first", "second"] {
        in_each(&format!("tar --exclude='./signing.*' -cf ../{copy}.tar ."));
        block_on(net.up()).unwrap();
        wait_blocks(&net, 0, 5);
        net.down().unwrap();
    }
    for copy in ["second", "first"] {
        in_each("find . -mindepth 1 -maxdepth 1 ! -name 'signing.*' -exec rm -r {} +");
        in_each(&format!("tar -xf ../{copy}.tar"));
        net.start(&[0, 1]).unwrap();
        (0..2).for_each(|node| assert!(named_vote(&net, node) >= height(&net, node) + 5));
        net.down().unwrap();
    }
}

#[test]
fn a_node_that_has_voted_on_blocks_that_nobody_has_says_so() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    wait_blocks(&net, 0, 10);
    let (reached, data) = (height(&net, 0), net.home(0).data_dir());
    net.down().unwrap();
    fs::rename(&data, sandbox.path("lost")).unwrap();
    fs::create_dir(&data).unwrap();
    for kept in ["signing.record", "snapshots"] {
        fs::rename(sandbox.path("lost").join(kept), data.join(kept)).unwrap();
    }
    net.start(&[0]).unwrap();
    assert!(named_vote(&net, 0) >= reached);

    // The runbook's last resort.
    net.down().unwrap();
    fs::remove_file(data.join("signing.record")).unwrap();
    net.start(&[0]).unwrap();
    until("it is held back", || reason(&net, 0).is_some_and(|why| why.starts_with("held back")));
    sandbox.ok(&resume(&net, 0));
    wait_blocks(&net, 0, 3);
}

#[test]
fn an_upgraded_node_resumes_though_it_has_stored_a_handover_since_its_last_vote() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    wait_blocks(&net, 3, 10);
    // With no keys it follows, and its last vote stays before the handover.
    let (keys, aside) = (sandbox.path("net/node3/keys"), sandbox.path("aside"));
    net.stop(&[3]).unwrap();
    fs::rename(&keys, &aside).unwrap();
    net.start(&[3]).unwrap();
    sandbox.ok("key rotate --home net/node0 --scheme ed25519 --wait");
    let rotated = height(&net, 0);
    until("it is past the handover", || height(&net, 3) > rotated + 2);
    net.stop(&[2, 3]).unwrap();
    fs::rename(&aside, &keys).unwrap();
    // Earlier releases kept no list.
    fs::write(KnownKeys::beside(&net.home(3).data_dir()).0, "").unwrap();
    let halted = height(&net, 0);
    net.start(&[3]).unwrap();
    let is_held_back = || reason(&net, 3).is_some_and(|why| why.starts_with("held back"));
    until("it decides", || is_held_back() || height(&net, 0) > halted + 3);
    assert!(!is_held_back());
}
