//! Real nodes accept or decline the next committee, from protocol version 5 on.

use std::fs;
use std::path::PathBuf;

use keyturn::localnet::{Init, Localnet};
use keyturn_crypto::ProtocolVersion;
use keyturn_node::{Config, Home};
use serde_json::json;

use crate::history::{new_home, start_home};
use crate::operators::{activation, api, get, homes, pass};
use crate::support::{BINARY, Sandbox, quick, reason, status, until, wait_blocks};

pub fn of_version_5(validators: usize, epoch_blocks: u64) -> Init {
    Init {
        protocol_version: Some(ProtocolVersion::usual()),
        epoch_blocks: Some(epoch_blocks),
        ..quick(validators)
    }
}

pub fn postponed_because(net: &Localnet, cause: &str) {
    until(cause, || {
        let schedule = get(net, 0, "/v1/schedule");
        schedule["pending"]["postponed_because"].as_str().is_some_and(|why| why.contains(cause))
    });
}

/// Has all report ready for the hybrid suite, and waits for its cut-off. Gives the proposal and its height.
fn nominate_hybrid(sandbox: &Sandbox, net: &Localnet) -> (String, u64) {
    let all = 0..net.all().len();
    sandbox.ok(&format!("key register {} --scheme ml-dsa-65", homes(all.clone())));
    let (id, mut first) = (pass(sandbox, all, "--suite hybrid --min-ready 1"), None);
    until("there is a candidate", || {
        first = get(net, 0, "/v1/schedule")["candidate"]["first_height"].as_u64();
        first.is_some()
    });
    (id, first.unwrap())
}

/// Moves a node's lattice key away, and gives where it was and where it is.
fn take_lattice_key(sandbox: &Sandbox, index: usize) -> [PathBuf; 2] {
    let key = sandbox.path(&format!("net/node{index}/keys/ml-dsa-65.0.key"));
    let aside = sandbox.path(&format!("{index}.key"));
    fs::rename(&key, &aside).unwrap();
    [key, aside]
}

#[test]
fn a_key_that_is_lost_after_its_acceptance_ends_a_halt_when_it_is_put_back() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&of_version_5(4, 60));
    let (id, _) = nominate_hybrid(&sandbox, &net);
    until("all have accepted", || {
        get(&net, 0, "/v1/schedule")["candidate"]["silent"].as_array().is_none_or(Vec::is_empty)
    });
    net.kill(&[3]).unwrap();
    let [key, aside] = take_lattice_key(&sandbox, 3);
    activation(&sandbox, &net, &id);
    net.kill(&[2]).unwrap();
    net.start(&[3]).unwrap();
    until("it lacks its key", || reason(&net, 3).is_some_and(|why| why.contains("missing key")));
    until("the chain halts", || get(&net, 0, "/v1/status")["halted"] == true);

    fs::rename(aside, key).unwrap();
    wait_blocks(&net, 0, 5);
}

#[test]
fn key_files_that_go_after_the_cut_off_postpone_the_switch_until_they_are_put_back() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&of_version_5(4, 160));
    let (id, first) = nominate_hybrid(&sandbox, &net);
    let places = [2, 3].map(|index| take_lattice_key(&sandbox, index));
    until("both decline", || {
        get(&net, 0, "/v1/schedule")["candidate"]["declined"] == json!([2, 3])
    });
    postponed_because(&net, "declined");
    let show =
        sandbox.command("keyturn").args(["schedule", "show", "--node", api(&net, 0)]).output();
    let show = String::from_utf8(show.unwrap().stdout).unwrap();
    assert!(show.contains("because validators declined"), "{show}");
    assert!(
        show.lines().any(|it| it.starts_with("  declined") && it.contains("operator-3")),
        "{show}"
    );
    wait_blocks(&net, 0, 5);
    net.kill(&[0]).unwrap();
    net.start(&[0]).unwrap();
    wait_blocks(&net, 0, 1);
    until("it still names them", || get(&net, 0, "/v1/schedule")["declined"] == json!([2, 3]));
    assert_eq!(get(&net, 0, "/v1/status")["suite"], "ed25519");

    places.iter().for_each(|[key, aside]| fs::rename(aside, key).unwrap());
    assert!(activation(&sandbox, &net, &id) > first);
    wait_blocks(&net, 3, 5);
}

#[test]
fn register_passes_a_lost_rotation_only_if_the_node_has_declined_it() {
    for is_running in [false, true] {
        let sandbox = Sandbox::new();
        let net = sandbox.network(&Init { epoch_blocks: Some(400), ..quick(4) });
        let own = format!("--home net/node3 --scheme ed25519 --node {}", api(&net, 0));
        let candidate = || get(&net, 0, "/v1/schedule")["candidate"].take();
        sandbox.ok(&format!("key rotate {own}"));
        until("there is a candidate", || candidate().is_object());
        if !is_running {
            net.kill(&[3]).unwrap();
        }
        fs::remove_file(sandbox.path("net/node3/keys/ed25519.1.key")).unwrap();
        let register = format!("key register {own}");
        if is_running {
            until("it declines", || candidate()["declined"] == json!([3]));
            sandbox.ok(&register);
        } else {
            assert!(sandbox.fails("refused", &register).contains("that this home lacks"));
        }
    }
}

#[test]
fn register_passes_no_lost_rotation_of_a_stopped_node_before_the_cut_off() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { epoch_blocks: Some(10_000), ..quick(4) });
    let own = format!("--home net/node3 --scheme ed25519 --node {}", api(&net, 0));
    let votes = || get(&net, 0, "/v1/validators")["validators"][3]["voting"] == true;
    sandbox.ok(&format!("key rotate {own}"));
    fs::remove_file(sandbox.path("net/node3/keys/ed25519.1.key")).unwrap();
    let register = format!("key register {own}");
    until("it passes beside a node that runs", || sandbox.run(&register).0 == 0);
    net.kill(&[3]).unwrap();
    until("it is missed", || !votes());
    assert!(sandbox.fails("refused", &register).contains("Start the node"));
}

/// Only its running node keeps that key out, so the key takes force if the node then stops.
#[test]
#[should_panic(expected = "the chain still has the lost key")]
fn known_limit_a_lost_rotation_is_withdrawn_once_register_passes() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { epoch_blocks: Some(10_000), ..quick(4) });
    let own = format!("--home net/node3 --scheme ed25519 --node {}", api(&net, 0));
    let keys = || get(&net, 0, "/v1/schedule")["validators"][3]["keys"].take();
    let working = keys();
    sandbox.ok(&format!("key rotate {own}"));
    fs::remove_file(sandbox.path("net/node3/keys/ed25519.1.key")).unwrap();
    until("it passes", || sandbox.run(&format!("key register {own}")).0 == 0);
    assert_eq!(keys(), working, "the chain still has the lost key");
}

#[test]
fn register_fails_if_the_key_in_force_is_lost_and_its_own_only_waits() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { epoch_blocks: Some(10_000), ..quick(4) });
    let own = format!("--home net/node3 --scheme ed25519 --node {}", api(&net, 0));
    net.kill(&[3]).unwrap();
    sandbox.ok(&format!("key rotate {own}"));
    fs::remove_file(sandbox.path("net/node3/keys/ed25519.0.key")).unwrap();
    assert!(sandbox.fails("refused", &format!("key register {own}")).contains("has taken force"));
}

#[test]
fn a_switch_is_on_time_although_three_of_ten_nodes_die_after_the_cut_off() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&of_version_5(10, 100));
    let (id, first) = nominate_hybrid(&sandbox, &net);
    net.kill(&[7, 8, 9]).unwrap();
    assert_eq!(activation(&sandbox, &net, &id), first);
    wait_blocks(&net, 0, 5);
}

#[test]
fn two_needed_newcomers_join_only_once_they_reach_each_other() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&of_version_5(7, 20));
    net.kill(&[5, 6]).unwrap();
    let node = format!("--node {}", api(&net, 0));
    for name in ["elm", "fir"] {
        let files = format!("--home {name} --out {name}.json --genesis net/genesis.json");
        sandbox.ok(&format!("join --operator {name} --weight 1 {files} {node}"));
    }
    let id = pass(&sandbox, 0..5, "--add elm.json --add fir.json --min-ready 0.7");
    until("it is approved", || get(&net, 0, "/v1/schedule")["pending"].is_object());
    let members = Vec::from_iter(net.network.validators.iter().map(|it| it.p2p.clone()));
    // Without discovery each dials only the members, as if a firewall stood between the two.
    let [(elm, elms_node), (fir, _)] = ["elm", "fir"].map(|name| {
        new_home(&sandbox, name, &members, &node);
        let home = Home::new(sandbox.path(name));
        home.write_config(&Config { discover: false, ..home.config().unwrap() }).unwrap();
        start_home(&sandbox, &net, name)
    });
    postponed_because(&net, "weight 5 of the new committee accepted");
    wait_blocks(&net, 0, 25);
    assert!(fs::read_to_string(elm.dir().join("log")).unwrap().contains("lacking=[5, 6, 8]"));

    let mut config = elm.config().unwrap();
    config.peers.push(fir.config().unwrap().p2p.into());
    elm.write_config(&config).unwrap();
    activation(&sandbox, &net, &id);
    until("the newcomer votes", || status(&elms_node).is_some_and(|status| status.voting));
    wait_blocks(&net, 0, 5);
}

#[test]
fn a_proposal_that_a_cancellation_postponed_is_shown_at_its_new_height_and_as_lacking_approvals() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&of_version_5(4, 10));
    // Nobody has a key for it, so it is still pending however late the cancellation comes.
    let id = pass(&sandbox, 1..3, "--suite hybrid");
    sandbox.ok(&format!("schedule cancel --home net/node1 --proposal {id}"));
    postponed_because(&net, "still approved it");

    let show = format!("schedule show --node {}", api(&net, 0));
    let shown = sandbox.ok(&show);
    assert!(shown["pending"]["activation_height"].as_u64() > shown["height"].as_u64(), "{shown}");
    assert_eq!(get(&net, 0, "/v1/schedule")["pending"]["prospect"]["lacks_approvals"], true);
    let text = sandbox.command(BINARY).args(show.split(' ')).output().unwrap().stdout;
    assert!(String::from_utf8(text).unwrap().contains("waits for   approvals"));
}
