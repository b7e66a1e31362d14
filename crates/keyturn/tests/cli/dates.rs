//! Payments' dates after a late launch, and what clients make of blocks that look old.

use keyturn::commands::block_on;
use keyturn::localnet::{Init, Localnet};
use keyturn_api::ErrorCode;
use keyturn_chain::format_time;
use keyturn_crypto::ProtocolVersion;
use serde_json::Value;

use crate::closure::{Why, open};
use crate::gateway::{Gateway, ok, orders};
use crate::operators::{api, get, pass};
use crate::relay::{Fault, Relay};
use crate::support::{BINARY, Sandbox, quick, until};

const PAY: &str = "transfer --from test:0 --to test:1 --amount 1 --reference rent";

fn now_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// Puts the clock of `command` off by `offset`.
pub fn shift_clock(command: &mut std::process::Command, offset: &str) {
    // The program `faketime` fails if a killed process of the same id has left its semaphore behind.
    let folders = std::fs::read_dir("/usr/lib").unwrap().flatten();
    let mut places = folders.map(|it| it.path().join("faketime/libfaketimeMT.so.1"));
    command.env("LD_PRELOAD", places.find(|it| it.exists()).expect("faketime is installed"));
    command.envs([("FAKETIME_DONT_FAKE_MONOTONIC", "1"), ("FAKETIME_FORCE_MONOTONIC_FIX", "0")]);
    command.env("FAKETIME", offset);
}

/// The answer of a command whose clock is off by `offset`.
pub fn with_clock(sandbox: &Sandbox, offset: &str, words: &str) -> Value {
    let mut command = sandbox.command(BINARY);
    shift_clock(&mut command, offset);
    let output = command.arg("--json").args(words.split(' ')).output().unwrap();
    serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"))
}

/// Starts a network whose genesis is `age` old, and returns once it commits.
fn launch_late(sandbox: &Sandbox, age: &str, validators: usize) -> Localnet {
    let port = keyturn::localnet::free_ports(2 * validators as u16).unwrap();
    let init = format!("localnet init --dir net --validators {validators} --base-port {port}");
    with_clock(sandbox, &format!("-{age}"), &format!("{init} --accounts 10 --closed"));
    let net = Localnet::open(&sandbox.path("net")).unwrap().with_binary(BINARY);
    crate::support::start_until_voting(&net);
    crate::support::wait_blocks(&net, 0, 1);
    net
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

#[test]
fn the_first_payment_has_the_true_time_after_a_launch_that_is_years_late() {
    let sandbox = Sandbox::new();
    let _net = launch_late(&sandbox, "999d", 4);
    let sent_ms = now_ms();
    let time_ms = sandbox.ok(PAY)["time"].as_u64().unwrap();
    assert!((sent_ms..=now_ms()).contains(&time_ms));
}

#[test]
fn statements_by_date_list_each_payment_once_after_the_time_was_set_back() {
    const DAY_MS: u64 = 86_400_000;
    let (sandbox, start_ms) = (Sandbox::new(), now_ms());
    let init = Init { protocol_version: Some(ProtocolVersion::usual()), ..quick(4) };
    let net = sandbox.network(&open(Why::WrongClock, init));
    let pay = |name: &str| sandbox.ok(&format!("{PAY}-{name}"));
    let before = pay("before");
    net.stop(&net.all()).unwrap();
    with_clock(&sandbox, "+30d", "localnet up --dir net");
    let ahead = pay("ahead");
    assert!(ahead["time"].as_u64().unwrap() > start_ms + 29 * DAY_MS);
    net.stop(&net.all()).unwrap();
    block_on(net.up()).unwrap();

    let statement = |from_ms, to_ms| {
        let [from, to] = [from_ms, to_ms].map(format_time);
        sandbox.ok(&format!("account statement test:1 --from-date {from} --to-date {to}"))
    };
    let heights = |statement: &Value| -> Vec<Value> {
        statement["entries"].as_array().unwrap().iter().map(|it| it["height"].clone()).collect()
    };
    let middle_ms = now_ms();
    let first = statement(start_ms, middle_ms);
    assert_eq!((heights(&first), &first["closed"]), (vec![before["height"].clone()], &true.into()));
    assert_eq!(statement(start_ms, start_ms + DAY_MS)["closed"], false);

    pass(&sandbox, 0..4, "--set-time-back");
    until("the time is back", || get(&net, 0, "/v1/status")["time"].as_u64().unwrap() < now_ms());
    let after = pay("after");
    assert!((middle_ms..=now_ms()).contains(&after["time"].as_u64().unwrap()));
    assert_eq!(statement(start_ms, middle_ms), first);
    let second = statement(middle_ms, start_ms + DAY_MS);
    assert_eq!(heights(&second), [ahead["height"].clone(), after["height"].clone()]);
    sandbox
        .ok(&format!("audit --genesis net/genesis.json --node {} --depth transfers", api(&net, 0)));
}

#[test]
fn a_dated_account_whose_floor_is_left_in_the_future_pays_with_no_creation_time() {
    let sandbox = Sandbox::new();
    let net = sandbox.stopped_network(&open(Why::WrongClock, crate::paying::short_window(1)));
    with_clock(&sandbox, "+30d", "localnet up --dir net");
    sandbox.ok("account new bank --suite classical --dated");
    let ahead = sandbox.ok("account open bank --from test:0 --amount 9")["time"].as_u64().unwrap();
    let pay = "transfer --from bank --to test:1 --amount 1 --reference";
    sandbox.ok(&format!("{pay} ahead --created {}", format_time(ahead)));
    sandbox.fails("bad_input", &format!("{pay} later"));
    net.stop(&net.all()).unwrap();
    block_on(net.up()).unwrap();
    pass(&sandbox, 0..1, "--set-time-back");
    until("the time is back", || get(&net, 0, "/v1/status")["time"].as_u64().unwrap() < ahead);
    crate::support::wait_blocks(&net, 0, 42);
    assert_eq!(
        [(); 2].map(|()| sandbox.ok(&format!("{pay} later"))["earlier"].take()),
        [false, true]
    );
    let (gateway, order) = (Gateway::start(&sandbox, "--from bank"), orders(&sandbox));
    let earlier = |name| ok(gateway.pay(&order(name, 1)))["earlier"] == true;
    assert_eq!(["later", "new", "new"].map(earlier), [true, false, true]);
}

#[test]
fn a_slow_clock_does_not_take_a_liars_old_state_in_a_halt() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&open(Why::WrongClock, quick(1)));
    let liar = Relay::new(api(&net, 0), "/accounts/", crate::current_state::frozen());
    let show = format!("account show test:1 --network net/network.json --node {}", liar.url);
    with_clock(&sandbox, "-1h", &show);
    sandbox.ok(PAY);
    sandbox.forget_anchors();
    let halted = Relay::new(api(&net, 0), "/accounts/", Fault::Refuse(ErrorCode::Stalled));
    let shown = with_clock(&sandbox, "-1h", &format!("{show},{}", halted.url));
    assert_eq!(shown["error"]["code"], "stalled", "{shown}");
}
