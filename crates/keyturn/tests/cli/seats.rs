//! From protocol version 5 on, the chain names the process that signs for each validator.

use std::fs;

use keyturn::localnet::{Init, Localnet};
use keyturn_crypto::{ProtocolVersion, Scheme};

use crate::support::{Sandbox, ask, height, quick, reason, until, wait_blocks};

const EPOCH: u64 = 40;

fn holds_seat(net: &Localnet, node: usize) -> bool {
    let status = ask(async { Ok(net.node(node)?.status().await?) });
    status.is_ok_and(|it| it.voting && !it.record_lost && it.seat.is_some_and(|seat| seat.own))
}

fn seated(sandbox: &Sandbox) -> Localnet {
    let (protocol_version, epoch_blocks) = (Some(ProtocolVersion::usual()), Some(EPOCH));
    let net = sandbox.network(&Init { protocol_version, epoch_blocks, ..quick(4) });
    until("all hold their seats", || (0..4).all(|node| holds_seat(&net, node)));
    net
}

fn says(net: &Localnet, node: usize, words: &str) -> bool {
    reason(net, node).is_some_and(|why| why.starts_with(words))
}

#[test]
fn machines_that_validators_have_left_are_held_back_in_a_halt() {
    let sandbox = Sandbox::new();
    let net = seated(&sandbox);
    let home = |node| sandbox.path(&format!("net/node{node}"));
    let [left, moved] = ["left", "moved"].map(|name| sandbox.path(name));
    [&left, &moved].into_iter().for_each(|folder| fs::create_dir(folder).unwrap());
    for node in [2, 3] {
        net.stop(&[node]).unwrap();
        let original = left.join(node.to_string());
        fs::rename(home(node), &original).unwrap();
        assert!(
            sandbox
                .command("cp")
                .arg("-a")
                .args([original, home(node)])
                .status()
                .unwrap()
                .success()
        );
        net.start(&[node]).unwrap();
        until("the copy has the seat", || holds_seat(&net, node));
    }
    wait_blocks(&net, 1, 3);
    net.stop(&[1]).unwrap();
    wait_blocks(&net, 0, 5);
    net.stop(&[0, 2, 3]).unwrap();

    for node in [2, 3] {
        fs::rename(home(node), moved.join(node.to_string())).unwrap();
        fs::rename(left.join(node.to_string()), home(node)).unwrap();
    }
    net.start(&[1, 2, 3]).unwrap();
    until("both are held back", || {
        assert!(reason(&net, 2).and(reason(&net, 3)).is_some(), "an old machine votes");
        says(&net, 2, "held back") && says(&net, 3, "held back")
    });
}

#[test]
fn validators_that_are_all_killed_take_their_seats_again_with_no_operator() {
    let sandbox = Sandbox::new();
    let net = seated(&sandbox);
    net.kill(&[0, 1, 2, 3]).unwrap();
    net.start(&[0, 1, 2]).unwrap();
    until("all hold their seats", || (0..3).all(|node| holds_seat(&net, node)));
}

/// Has the move to hybrid keys approved.
fn approve_hybrid(sandbox: &Sandbox) {
    let others = "--home net/node1 --home net/node2 --home net/node3";
    sandbox.ok(&format!("key register --home net/node0 {others} --scheme ml-dsa-65"));
    let proposed = sandbox.ok("schedule propose --home net/node0 --suite hybrid");
    sandbox.ok(&format!(
        "schedule approve {others} --proposal {}",
        proposed["proposal"].as_str().unwrap()
    ));
}

fn is_hybrid(net: &Localnet) -> bool {
    let status = ask(async { Ok(net.node(0)?.status().await?) });
    status.is_ok_and(|it| it.suite.contains(Scheme::ML_DSA_65))
}

#[test]
fn a_key_that_is_put_back_ends_a_halt_also_across_a_restart() {
    let sandbox = Sandbox::new();
    let net = seated(&sandbox);
    approve_hybrid(&sandbox);
    until("the suite is hybrid", || is_hybrid(&net));
    net.kill(&[1, 3]).unwrap();
    let keys = net.home(1).keys().unwrap().list().unwrap();
    let key =
        keys.into_iter().find(|it| it.secret.public().scheme == Scheme::ML_DSA_65).unwrap().path;
    fs::rename(&key, sandbox.path("away")).unwrap();
    net.start(&[1]).unwrap();
    until("it misses the key", || says(&net, 1, "missing key"));
    fs::rename(sandbox.path("away"), key).unwrap();
    wait_blocks(&net, 0, 5);
}

#[test]
fn one_resume_takes_a_wiped_validator_through_an_activation() {
    let sandbox = Sandbox::new();
    let net = seated(&sandbox);
    approve_hybrid(&sandbox);
    let show = format!("schedule show --node {}", net.network.validators[0].api);
    let is_locked = || sandbox.ok(&show)["pending"]["state"] == "locked";
    until("the cut-off", || is_locked() || is_hybrid(&net));
    let last = height(&net, 0).next_multiple_of(EPOCH) - 4;
    until("the epoch's last blocks", || height(&net, 0) >= last);
    net.kill(&[1, 3]).unwrap();
    fs::remove_dir_all(net.home(1).data_dir()).unwrap();
    net.start(&[1]).unwrap();
    until("it is held back", || says(&net, 1, "held back"));
    sandbox.ok("resume --home net/node1");
    until("the suite is hybrid", || is_hybrid(&net));
    wait_blocks(&net, 0, 5);
}
