//! The keys that `key retire` and failed commands must leave alone.

use std::fs;

use keyturn_api::{ErrorCode, ScheduleReport};
use keyturn_chain::control::view::KeyState;

use crate::operators::{activation, api, pass};
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, quick};

const RETIRE: &str = "key retire --home net/node0 --scheme ed25519";

fn key_files(sandbox: &Sandbox) -> Vec<String> {
    let entries = fs::read_dir(sandbox.path("net/node0/keys")).unwrap();
    let mut names =
        Vec::from_iter(entries.map(|it| it.unwrap().file_name().into_string().unwrap()));
    names.sort();
    names
}

#[test]
fn the_old_key_stays_until_the_next_committee_has_committed_a_block() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    sandbox.ok("key rotate --home net/node0 --scheme ed25519 --wait");
    // The schedule has the handover, but no block of the new committee can be proved.
    let unproved = Relay::new(api(&net, 0), "/v1/blocks|/v1/handovers", Fault::Hang);
    let (status, json) = sandbox.run(&format!("{RETIRE} --node {} --timeout 3", unproved.url));
    assert_eq!((status, key_files(&sandbox).len()), (1, 2), "{json}");

    sandbox.ok("key rotate --home net/node0 --scheme ed25519 --wait");
    sandbox.ok("key rotate --home net/node0 --scheme ed25519 --wait");
    sandbox.ok(RETIRE);
    assert_eq!(key_files(&sandbox), ["ed25519.3.key"]);
}

#[test]
fn an_active_key_stays_whatever_a_node_or_the_settings_say() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let omit = Fault::json(|report: &mut ScheduleReport| report.governance.validators.clear());
    let liar = Relay::new(api(&net, 0), "/v1/schedule", omit);
    let refusal = sandbox.fails("refused", &format!("{RETIRE} --node {}", liar.url));
    assert!(refusal.contains("a verified committee holds it"), "{refusal}");

    let mut config = net.home(0).config().unwrap();
    config.validator.as_mut().unwrap().0 = 7;
    net.home(0).write_config(&config).unwrap();
    assert!(sandbox.fails("refused", RETIRE).contains("active, for validator 0"));
    assert_eq!(sandbox.ok("key list --home net/node0")["keys"][0]["state"], "active");
}

#[test]
fn a_requested_key_stays_though_a_later_one_is_active() {
    let sandbox = Sandbox::new();
    sandbox.network(&quick(1));
    sandbox.ok("key replace --home net/node0 --out request.json");
    sandbox.ok("key rotate --home net/node0 --scheme ed25519 --wait");
    sandbox.ok(RETIRE);
    assert_eq!(key_files(&sandbox), ["ed25519.1.key", "ed25519.2.key"]);
}

#[test]
fn a_nodes_refusal_erases_no_key_and_that_key_is_never_registered_later() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let liar = Relay::new(api(&net, 0), "/v1/controls", Fault::Refuse(ErrorCode::Refused));
    let register = "key register --home net/node0 --scheme ml-dsa-65";
    sandbox.fails("refused", &format!("{register} --node {}", liar.url));
    assert_eq!(key_files(&sandbox), ["ed25519.0.key", "ml-dsa-65.0.key"]);
    // That key may have been stolen since, and no replacement of the seat's keys would void it.
    sandbox.ok(register);
    assert_eq!(key_files(&sandbox), ["ed25519.0.key", "ml-dsa-65.0.key", "ml-dsa-65.1.key"]);
}

#[test]
fn a_key_that_is_only_proposed_does_not_count_as_registered() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let register = "key register --home net/node0 --scheme ml-dsa-65";
    sandbox.ok(register);
    let proposed = Fault::json(|report: &mut ScheduleReport| {
        report.governance.validators[0].keys[1].state = KeyState::Proposed;
    });
    let relay = Relay::new(api(&net, 0), "/v1/schedule", proposed);
    sandbox.ok(&format!("{register} --node {}", relay.url));
    assert!(!relay.requests("/v1/controls").is_empty());
}

#[test]
fn no_copy_of_a_key_outlasts_its_encryption_or_its_retirement() {
    let sandbox = Sandbox::new();
    sandbox.network(&quick(1));
    let leave = |dir: &str| {
        for name in [".tmpAb3dEf", ".ed25519.0.key.x1y2z3ab.tmp"] {
            let keys = sandbox.path(dir).join("keys");
            fs::copy(keys.join("ed25519.0.key"), keys.join(name)).unwrap();
        }
    };
    leave("net/node0");
    sandbox.ok("key rotate --home net/node0 --scheme ed25519 --wait");
    sandbox.ok(RETIRE);
    assert_eq!(key_files(&sandbox), ["ed25519.1.key"]);

    for wallet in ["bank", "bank/opened/customer"] {
        sandbox.ok(&format!("account new {wallet} --suite classical"));
        leave(wallet);
    }
    let linked = sandbox.path("bank/keys/ed25519.0.key");
    fs::rename(&linked, sandbox.path("bank/elsewhere")).unwrap();
    std::os::unix::fs::symlink("../elsewhere", &linked).unwrap();
    let mut encrypt = sandbox.keyturn("key encrypt bank");
    assert!(encrypt.env("KEYTURN_PASSPHRASE", "sesame").output().unwrap().status.success());
    let clear = sandbox.command("grep").args(["-rl", "BEGIN PRIVATE KEY", "bank"]).output();
    assert_eq!(String::from_utf8(clear.unwrap().stdout).unwrap(), "");
    assert!(linked.is_symlink());
}

#[test]
fn no_key_is_made_of_a_scheme_that_can_never_vote() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--retire ml-dsa-65"));
    for (scheme, cause) in [("slh-dsa-sha2-128s", "too slowly"), ("ml-dsa-65", "is retired")] {
        let register = format!("key register --home net/node0 --scheme {scheme}");
        assert!(sandbox.fails("refused", &register).contains(cause));
    }
    assert_eq!(key_files(&sandbox), ["ed25519.0.key"]);
}
