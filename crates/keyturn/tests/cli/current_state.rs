//! A proof is not enough for an answer to be current.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use keyturn::commands::block_on;
use keyturn_api::ErrorCode;
use keyturn_client::Light;
use serde_json::Value;

use crate::closure::{Why, open};
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, height, quick, until, wait_blocks};

const PAY: &str = "transfer --from test:0 --to test:1 --amount 1";

/// Repeats a route's first answer for ever, as a node that has been cut off does.
pub fn frozen() -> Fault {
    let first = std::sync::OnceLock::new();
    Fault::Edit(Arc::new(move |bytes| first.get_or_init(|| bytes.to_vec()).clone()))
}

#[test]
fn beside_a_node_that_is_cut_off_the_newest_answer_wins() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let live = &net.network.validators[0].api;
    for (command, field, route) in [
        ("account show test:1", "entries", "/accounts/"),
        ("account statement test:1", "count", "/status"),
    ] {
        let stale = Relay::new(live, route, frozen());
        let before =
            sandbox.ok(&format!("{command} --node {}", stale.url))[field].as_u64().unwrap();
        sandbox.ok(PAY);
        for _ in 0..10 {
            let answer = sandbox.ok(&format!("{command} --node {},{live}", stale.url));
            assert_eq!(answer[field], before + 1);
        }
    }
}

#[test]
fn the_state_of_a_halted_chain_is_given_only_to_those_who_ask_for_it() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(2));
    sandbox.speak_for("test:0");
    let paid = sandbox.ok(&format!("{PAY} --node {}", net.network.validators[0].api));
    net.kill(&[1]).unwrap();
    until("the halt shows", || sandbox.run("account show test:1").0 == 1);
    assert!(sandbox.fails("stalled", "account statement test:1").contains("--allow-stale"));
    for command in ["light", "checkpoint take --min-nodes 1"] {
        sandbox.fails("stalled", command);
        sandbox.ok(&format!("{command} --allow-stale"));
    }
    let last = sandbox.ok("account show test:1 --allow-stale");
    assert_eq!((&last["height"], &last["entries"]), (&height(&net, 0).into(), &1.into()));
    assert_eq!(sandbox.ok("account statement test:1 --allow-stale")["time"], last["time"]);
    let mut receipt = sandbox.ok(&format!("receipt get {}", paid["id"].as_str().unwrap()));
    receipt["earlier"] = false.into();
    assert_eq!(receipt, paid);
}

#[test]
fn a_node_that_is_a_moment_behind_fails_no_payment() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    for route in ["/v1/transfers/", "/evidence"] {
        let lagging = Fault::Times(3, Box::new(Fault::Refuse(ErrorCode::NotFound)));
        let balancer = Relay::new(&net.network.validators[0].api, route, lagging);
        sandbox.ok(&format!("{PAY} --node {}", balancer.url));
    }
}

#[test]
fn a_node_that_comes_back_ends_a_read_while_another_stays_silent() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let silent = format!("http://{}", listener.local_addr().unwrap());
    let nodes = [silent, net.network.validators[0].api.clone()];
    let light = Light::new(net.home(0).genesis().unwrap(), None, &nodes).unwrap();
    net.kill(&[0]).unwrap();
    std::thread::scope(|scope| {
        let read = scope.spawn(|| block_on(async { Ok(light.quick_tip().await?) }));
        std::thread::sleep(Duration::from_secs(1));
        net.start(&[0]).unwrap();
        read.join().unwrap().unwrap();
    });
}

#[test]
fn a_node_of_another_network_is_named_as_the_cause() {
    let (sandbox, other) = (Sandbox::new(), Sandbox::new());
    sandbox.stopped_network(&quick(1));
    let api = other.network(&open(Why::OtherNetwork, quick(1))).network.validators[0].api.clone();
    for command in [PAY, "account show test:0", &format!("receipt get {}", "0".repeat(64))] {
        let refusal = sandbox.fails("bad_answer", &format!("{command} --node {api}"));
        assert!(refusal.contains("another network"), "{refusal}");
    }
}

#[test]
fn statements_by_time_meet_without_a_gap_or_an_overlap() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let paid = [(); 3].map(|()| {
        wait_blocks(&net, 0, 8);
        sandbox.ok(PAY)
    });
    wait_blocks(&net, 0, 8);
    let moment = jiff::Timestamp::from_millisecond(paid[1]["time"].as_i64().unwrap()).unwrap();
    let [before, after] = ["--to-date", "--from-date"]
        .map(|end| sandbox.ok(&format!("account statement test:1 {end} {moment}")));
    let times = |statement: &Value| -> Vec<_> {
        statement["entries"].as_array().unwrap().iter().map(|it| it["time"].clone()).collect()
    };
    assert_eq!(times(&before), [paid[0]["time"].clone()]);
    assert_eq!(times(&after), [paid[1]["time"].clone(), paid[2]["time"].clone()]);
    assert_eq!(before["through"].as_u64().unwrap() + 1, after["from"]);

    let open = sandbox.ok("account statement test:1 --from-date 2020-01-01 --to-date 2999-01-01");
    assert_eq!(
        (&open["count"], &open["closed"], &before["closed"]),
        (&3.into(), &false.into(), &true.into())
    );
    sandbox.fails("bad_input", "account statement test:1 --date 2020-01-01");
}

#[test]
fn light_fails_if_any_named_node_lacks_the_block_that_it_remembered() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let live = &net.network.validators[0].api;
    let stuck = Relay::new(live, "/status", frozen());
    let light = format!("light --state state --node {live},{}", stuck.url);
    sandbox.ok(&light);
    wait_blocks(&net, 0, 3);
    sandbox.ok("light --state state");
    assert!(sandbox.fails("catching_up", &light).contains(&stuck.url));
}
