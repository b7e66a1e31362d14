//! Keys that were not made beside the signing record that is to speak for them.

use std::fs;

use keyturn::localnet::{Init, Localnet};
use keyturn_node::Home;
use keyturn_store::KnownKeys;

use crate::history::{new_home, start_home, stop_home};
use crate::operators::pass;
use crate::support::{
    Sandbox, height, quick, reason, start_until_voting, status, until, wait_blocks,
};

const OLD: &str = "net/node3";
const NEW: &str = "new";
const REPLACE: &str = "--replace-keys keys.json --min-ready 1";

/// The home `maker` has made keys for validator 3, whose node still votes with its old ones.
fn with_new_keys(sandbox: &Sandbox, maker: &str) -> Localnet {
    let net = sandbox.network(&quick(4));
    let peers = Vec::from_iter(net.network.validators[..3].iter().map(|it| it.p2p.clone()));
    new_home(sandbox, "new", &peers, "");
    let path = sandbox.path("new/config.toml");
    fs::write(&path, format!("validator = 3\n{}", fs::read_to_string(&path).unwrap())).unwrap();
    let node = &net.network.validators[0].api;
    sandbox.ok(&format!("key replace --home {maker} --node {node} --out keys.json"));
    let node = net.node(3).unwrap();
    until("it has its seat", || status(&node).and_then(|it| it.seat).is_some_and(|it| it.own));
    net
}

/// Copies the newest key of one home into the other.
fn import(sandbox: &Sandbox, from: &str, to: &str) {
    let key = Home::new(sandbox.path(from)).keys().unwrap().list().unwrap().pop().unwrap();
    sandbox.ok(&format!("key import --home {to} {}", key.path.display()));
}

/// Gives the old machine the list of its keys that release 0.4.1 would have left, or sees that it has none.
fn list_own_keys_if(has_list: bool, net: &Localnet) {
    let home = net.home(3);
    let list = KnownKeys::beside(&home.data_dir());
    if has_list {
        let keys = home.keys().unwrap().list().unwrap();
        list.add(&Vec::from_iter(keys.iter().map(|it| it.secret.public().fingerprint()))).unwrap();
    }
    assert_eq!(!list.read().is_empty(), has_list);
}

fn activate(sandbox: &Sandbox, net: &Localnet, change: &str) {
    let proposal = pass(sandbox, 1..3, change);
    let node = &net.network.validators[0].api;
    sandbox.ok(&format!("schedule wait --node {node} --proposal {proposal} --timeout 150"));
}

#[test]
fn a_record_does_not_vouch_for_an_imported_key_that_another_machine_reported_ready() {
    [true, false].into_iter().for_each(import_a_key_that_another_machine_reports);
}

fn import_a_key_that_another_machine_reports(has_list: bool) {
    let sandbox = Sandbox::new();
    let net = with_new_keys(&sandbox, NEW);
    net.stop(&[3]).unwrap();
    list_own_keys_if(has_list, &net);
    import(&sandbox, NEW, OLD);
    start_until_voting(&net);
    wait_blocks(&net, 3, 30);
    net.kill(&[3]).unwrap();
    assert_held_back_after(&sandbox, &net, || activate(&sandbox, &net, REPLACE));
}

#[test]
fn a_record_does_not_vouch_for_a_replacement_that_it_made_and_another_machine_used() {
    let sandbox = Sandbox::new();
    let net = with_new_keys(&sandbox, OLD);
    net.kill(&[3]).unwrap();
    import(&sandbox, OLD, NEW);
    assert_held_back_after(&sandbox, &net, || activate(&sandbox, &net, REPLACE));
}

#[test]
fn a_record_does_not_vouch_for_a_key_that_has_voted_here_and_then_elsewhere() {
    let sandbox = Sandbox::new();
    let net = with_new_keys(&sandbox, OLD);
    activate(&sandbox, &net, REPLACE);
    wait_blocks(&net, 3, 5);
    net.kill(&[3]).unwrap();
    import(&sandbox, OLD, NEW);
    lose_the_new_machine_after(&sandbox, &net, || ());
    // Peers that have a vote of the new machine would show it.
    net.kill(&[0, 1]).unwrap();
    for peer in [0, 1] {
        _ = fs::remove_file(net.home(peer).data_dir().join("peers.votes"));
    }
    net.start(&[0, 1]).unwrap();
    assert_old_machine_is_held_back(&net);
}

/// The new machine takes the seat, after `seating`, and is lost. The old one then starts in a halt.
fn assert_held_back_after(sandbox: &Sandbox, net: &Localnet, seating: impl FnOnce()) {
    lose_the_new_machine_after(sandbox, net, seating);
    assert_old_machine_is_held_back(net);
}

fn lose_the_new_machine_after(sandbox: &Sandbox, net: &Localnet, seating: impl FnOnce()) {
    let (home, new) = start_home(sandbox, net, "new");
    seating();
    until("it votes", || status(&new).is_some_and(|status| status.voting));
    stop_home(home);
    // Until no peer could show one of its votes.
    wait_blocks(net, 0, 8);
    net.kill(&[2]).unwrap();
}

fn assert_old_machine_is_held_back(net: &Localnet) {
    net.start(&[3]).unwrap();
    let mut why = None;
    until("it votes or is held back", || {
        why = reason(net, 3);
        why.as_ref().is_none_or(|why| why.starts_with("held back"))
    });
    assert!(why.is_some(), "the old machine votes");
}

#[test]
fn a_node_that_has_lost_its_keys_takes_the_seat_with_imported_ones() {
    [true, false].into_iter().for_each(take_the_seat_with_imported_keys);
}

fn take_the_seat_with_imported_keys(has_list: bool) {
    let sandbox = Sandbox::new();
    let net = with_new_keys(&sandbox, NEW);
    net.kill(&[3]).unwrap();
    list_own_keys_if(has_list, &net);
    fs::remove_dir_all(sandbox.path("net/node3/keys")).unwrap();
    import(&sandbox, NEW, OLD);
    net.start(&[3]).unwrap();
    activate(&sandbox, &net, REPLACE);
    until("it votes", || reason(&net, 3).is_none());
    net.kill(&[2]).unwrap();
    wait_blocks(&net, 3, 5);
}

#[test]
fn a_lone_validator_with_no_list_of_keys_that_restarts_after_its_replacement_has_locked_in_goes_on()
{
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { epoch_blocks: Some(400), ..quick(1) });
    sandbox.ok("key replace --home net/node0 --out keys.json");
    pass(&sandbox, 0..1, "--replace-keys keys.json");
    let log = net.process(0).log;
    until("it has locked in", || fs::read_to_string(&log).unwrap().contains("locked in"));
    let activation = height(&net, 0).next_multiple_of(400);
    net.down().unwrap();
    assert!(!KnownKeys::beside(&net.home(0).data_dir()).0.exists());
    start_until_voting(&net);
    let is_held_back = || reason(&net, 0).is_some_and(|why| why.starts_with("held back"));
    until("the handover is over", || is_held_back() || height(&net, 0) > activation);
    assert!(!is_held_back(), "it needs its operator");
}

#[test]
fn a_lone_validator_replaces_its_keys_with_no_resume() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    sandbox.ok("key replace --home net/node0 --out keys.json");
    pass(&sandbox, 0..1, "--replace-keys keys.json");
    let node = net.node(0).unwrap();
    until("the handover", || status(&node).is_some_and(|status| status.committee > 0));
    let is_held_back = || reason(&net, 0).is_some_and(|why| why.starts_with("held back"));
    let handover = height(&net, 0);
    until("it decides", || is_held_back() || height(&net, 0) > handover);
    assert!(!is_held_back());
    wait_blocks(&net, 0, 5);
    // From then on, a power cut needs no operator.
    net.kill(&[0]).unwrap();
    start_until_voting(&net);
}

#[test]
fn a_link_to_the_imported_file_is_no_copy_of_it() {
    let sandbox = Sandbox::new();
    sandbox.ok("genesis descriptor --name n --home home --operator o --weight 1 --out o.json");
    let (stored, source) = (sandbox.path("home/keys/ed25519.0.key"), sandbox.path("only.key"));
    std::fs::rename(&stored, &source).unwrap();
    std::os::unix::fs::symlink(&source, &stored).unwrap();
    let refusal = sandbox.fails("bad_input", "key import --home home only.key");
    assert!(refusal.contains("no copy of its own"), "{refusal}");
}
