//! This release votes from protocol version 6 on, and takes over from release 0.4.1 at any point.

use std::fs;

use keyturn::commands::block_on;
use keyturn::localnet::{Init, Localnet};
use keyturn_store::SigningRecord;
use serde_json::{Value, json};

use crate::operators::{Traffic, activation, api, get, pass};
use crate::support::{BINARY, Sandbox, ask, at_version, height, quick, reason, until, wait_blocks};

fn await_refusal(net: &Localnet, index: usize, version: u16) {
    let start = format!("old protocol version: its chain is on version {version},");
    until("it says why", || reason(net, index).is_some_and(|it| it.starts_with(&start)));
}

fn await_own_seat(net: &Localnet, index: usize) {
    until("it votes in its own seat", || {
        let status = get(net, index, "/v1/status");
        status["voting"] == true && status["seat"]["own"] == true
    });
}

#[test]
fn no_test_network_starts_below_version_6() {
    let sandbox = Sandbox::new();
    for command in ["init", "up"] {
        let words = format!("localnet {command} --dir net --protocol-version 5");
        assert!(sandbox.fails("bad_input", &words).contains("release 0.4.1 runs version 5"));
        assert!(!sandbox.path("net").exists());
    }
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_node_that_is_upgraded_too_early_follows_signs_nothing_and_goes_back_after_a_crash() {
    [1, 4, 5].into_iter().for_each(upgrade_too_early);
}

fn upgrade_too_early(version: u16) {
    let sandbox = Sandbox::of_release();
    let old = sandbox.network(&at_version(version, quick(4)));
    let (new, data) = (old.clone().with_binary(BINARY), old.home(3).data_dir());
    wait_blocks(&old, 3, 8);
    old.kill(&[3]).unwrap();
    let files = || {
        let fence = fs::read(data.join("sealed/999999999999.sealed")).ok();
        (SigningRecord::find(&data).unwrap().recovered.last_vote(), fence)
    };
    let before = files();

    new.start(&[3]).unwrap();
    await_refusal(&new, 3, version);
    let pay = |index| {
        let source = format!("--node {} --timeout 5", api(&old, index));
        sandbox.run(&format!("transfer --from test:0 --to test:1 --amount 1 --again {source}"))
    };
    until("another node takes a payment", || pay(0).0 == 0);
    assert_ne!(pay(3).0, 0);
    let refusal = ask(async { Ok(new.node(3)?.ready().await?) }).unwrap_err().to_string();
    assert!(refusal.contains("takes payments from protocol version 6 on"), "{refusal}");
    wait_blocks(&new, 3, 25);
    old.kill(&[2]).unwrap();
    until("the chain halts", || get(&old, 0, "/v1/status")["halted"] == true);
    new.kill(&[3]).unwrap();
    assert!(files() == before);

    // Only an intact record lets it end the halt.
    old.start(&[3]).unwrap();
    wait_blocks(&old, 0, 10);
    sandbox.upgrade_commands();
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn validators_that_stopped_before_at_or_after_any_raise_return_on_this_release() {
    const EARLY: usize = 9;
    let sandbox = Sandbox::of_release();
    let rows = (0..=EARLY).map(|it| format!("{it},op{it},{}\n", if it == 0 { 91 } else { 1 }));
    let weights = sandbox.path("weights.csv");
    fs::write(&weights, format!("validator,operator,weight\n{}", String::from_iter(rows))).unwrap();
    let init = Init { weights: Some(weights), validators: None, ..quick(0) };
    let old = sandbox.network(&at_version(1, init));
    let new = old.clone().with_binary(BINARY);
    old.stop(&[EARLY]).and_then(|_| new.start(&[EARLY])).unwrap();
    await_refusal(&new, EARLY, 1);

    // One stops before each raise, and one as it activates.
    for (version, index) in (3..=6).zip((1..).step_by(2)) {
        sandbox.ok("load --network net/network.json --rate 20 --seconds 1 --timeout 150");
        old.stop(&[index]).unwrap();
        let id = pass(&sandbox, 0..1, &format!("--protocol-version {version}"));
        let first = activation(&sandbox, &old, &id);
        until("it is at the activation", || height(&old, index + 1) + 1 >= first);
        old.kill(&[index + 1]).unwrap();
    }
    await_own_seat(&new, EARLY);

    sandbox.upgrade_commands();
    old.stop(&[0]).unwrap();
    block_on(new.up()).unwrap();
    let traffic = Traffic::start(&new);
    new.all().into_iter().for_each(|index| await_own_seat(&new, index));
    wait_blocks(&new, 0, 10);
    // Each record now rests on the files of batches, which release 0.4.1 would not find.
    new.kill(&new.all()).unwrap();
    for index in new.all() {
        assert_eq!(fs::read(SigningRecord::path(&new.home(index).data_dir())).unwrap()[12], 2);
        let log = fs::read_to_string(new.process(index).log).unwrap();
        assert!(!log.contains("signing record was replaced"), "{log}");
    }
    block_on(new.up()).unwrap();
    traffic.finish();
    let audit = "audit --genesis net/genesis.json --depth transfers --node";
    for index in [1, EARLY] {
        until("it has every body", || sandbox.run(&format!("{audit} {}", api(&new, index))).0 == 0);
    }
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn the_check_before_an_upgrade_names_each_step_that_is_missing() {
    let sandbox = Sandbox::of_release();
    let init = Init { window_blocks: Some(100), ..quick(4) };
    let net = sandbox.network(&at_version(4, init));
    sandbox.upgrade_commands();
    let check = |index| {
        let (status, mut report) = sandbox.run(&format!("upgrade-check --home net/node{index}"));
        assert_eq!(status == 0, report["ready"] == true, "{report}");
        report["nodes"][0]["obstacle"].take()
    };
    assert_eq!(check(0), "old_version");

    // Without its key, it claims no seat.
    let (keys, away) = (sandbox.path("net/node3/keys"), sandbox.path("keys"));
    fs::rename(&keys, &away).unwrap();
    let id = pass(&sandbox, 0..3, "--protocol-version 6 --min-ready 0.7");
    let first = activation(&sandbox, &net, &id);
    let mut seen = vec![json!("old_version")];
    until("it is ready", || {
        let (obstacle, reached) = (check(0), height(&net, 0));
        assert!(!obstacle.is_null() || reached >= first + 100, "it is ready at {reached}");
        seen.push(obstacle);
        seen.dedup();
        seen.last().is_some_and(Value::is_null)
    });
    assert_eq!(json!(seen), json!(["old_version", "recent_raise", null]));
    until("the other lacks only its seat", || check(3) == "vacant_seat");
    fs::rename(&away, &keys).unwrap();
    until("all are ready", || sandbox.run("upgrade-check").0 == 0);
}
