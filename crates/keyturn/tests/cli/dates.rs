//! Payments' dates after a late launch, and what clients make of blocks that look old.

use std::time::SystemTime;

use keyturn::localnet::Localnet;
use keyturn_api::ErrorCode;
use serde_json::Value;

use crate::relay::{Fault, Relay};
use crate::support::{BINARY, Sandbox, quick, until};

const PAY: &str = "transfer --from test:0 --to test:1 --amount 1 --reference rent";

/// The answer of a command whose clock is off by `offset`.
fn with_clock(sandbox: &Sandbox, offset: &str, words: &str) -> Value {
    // The program `faketime` fails if a killed process of the same id has left its semaphore behind.
    let folders = std::fs::read_dir("/usr/lib").unwrap().flatten();
    let mut places = folders.map(|it| it.path().join("faketime/libfaketimeMT.so.1"));
    let mut command = sandbox.command(BINARY);
    command.env("LD_PRELOAD", places.find(|it| it.exists()).expect("faketime is installed"));
    command.envs([("FAKETIME_DONT_FAKE_MONOTONIC", "1"), ("FAKETIME_FORCE_MONOTONIC_FIX", "0")]);
    let output = command.env("FAKETIME", offset).arg("--json").args(words.split(' ')).output();
    let output = output.unwrap();
    serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"))
}

/// Starts a network whose genesis is `age` old, and returns once it commits.
fn launch_late(sandbox: &Sandbox, age: &str, validators: usize) -> Localnet {
    let port = keyturn::localnet::free_ports(2 * validators as u16).unwrap();
    let init = format!("localnet init --dir net --validators {validators} --base-port {port}");
    with_clock(sandbox, &format!("-{age}"), &format!("{init} --accounts 10"));
    let net = Localnet::open(&sandbox.path("net")).unwrap().with_binary(BINARY);
    crate::support::start_until_voting(&net);
    crate::support::wait_blocks(&net, 0, 1);
    net
}

#[test]
fn the_first_payment_after_a_late_launch_has_the_true_time() {
    let sandbox = Sandbox::new();
    let _net = launch_late(&sandbox, "3h", 4);
    let sent_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    until("it is paid", || sandbox.run(PAY).0 == 0);
    assert!(sandbox.ok(PAY)["time"].as_u64().unwrap() > sent_ms - 60_000);
}

#[test]
fn a_payer_is_told_that_the_time_is_catching_up() {
    let sandbox = Sandbox::new();
    let _net = launch_late(&sandbox, "999d", 4);
    let error = &sandbox.run(PAY).1["error"];
    assert_eq!(error["code"], "catching_up");
    assert!(error["message"].as_str().unwrap().contains("the blocks' time is behind"), "{error}");
}

#[test]
fn an_operator_is_told_that_the_time_is_catching_up() {
    let sandbox = Sandbox::new();
    let _net = launch_late(&sandbox, "400d", 1);
    until("the status says so", || {
        let status = sandbox.command(BINARY).args(["status", "--home", "net/node0"]).output();
        String::from_utf8_lossy(&status.unwrap().stdout).contains("Payments wait")
    });
}

#[test]
fn a_payer_waits_for_the_first_commit_of_a_node_whose_newest_block_is_old() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let not_yet = Fault::Times(2, Fault::Refuse(ErrorCode::Stalled).into());
    let relay = Relay::new(&net.network.validators[0].api, "readyz", not_yet);
    let source = format!("--network net/network.json --node {}", relay.url);
    let paid = with_clock(&sandbox, "+1h", &format!("{PAY} {source}"));
    assert_eq!(paid["outcome"], "settled", "{paid}");
}
