//! `keyturn load`.

use std::collections::HashSet;
use std::fs;

use keyturn::load::{Fate, Row};
use keyturn::localnet::Localnet;
use keyturn::test_accounts::SEED_FILE;
use keyturn_api::{ErrorCode, paths};
use serde_json::{Value, json};

use crate::failover::flip_outcomes;
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, quick, until};

const LOAD: &str = "load";

fn counts(summary: &Value) -> [u64; 5] {
    ["offered", "settled", "rejected", "busy", "unanswered"]
        .map(|name| summary[name].as_u64().unwrap())
}

fn history(sandbox: &Sandbox, name: &str) -> Vec<Row> {
    let text = fs::read_to_string(sandbox.path(name)).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Copies what a load machine needs into `copy`, with `api` as the only node.
fn copy_network(sandbox: &Sandbox, net: &Localnet, api: &str) {
    let mut network = net.network.clone();
    (network.genesis, network.validators[0].api) =
        (sandbox.path("elsewhere/genesis.json"), api.to_owned());
    network.write(&sandbox.path("copy")).unwrap();
    for name in ["genesis.json", SEED_FILE] {
        fs::copy(net.dir.join(name), sandbox.path("copy").join(name)).unwrap();
    }
}

#[test]
fn two_runs_with_one_seed_both_settle_through_a_paused_node() {
    let sandbox = &Sandbox::new();
    let net = sandbox.network(&quick(4));
    std::thread::scope(|scope| {
        for name in ["a", "b"] {
            let load =
                format!("{LOAD} --rate 200 --seconds 3 --seed 1 --timeout 150 --history {name}");
            scope.spawn(move || assert_eq!(counts(&sandbox.ok(&load)), [600, 600, 0, 0, 0]));
        }
        until("the load is running", || sandbox.ok("account show test:0")["entries"] != 0);
        net.pause(&[2]).unwrap();
    });
    let [a, b] = ["a", "b"].map(|name| history(sandbox, name));
    assert!(a.iter().zip(&b).all(|(a, b)| (a.from, a.to, a.amount) == (b.from, b.to, b.amount)));
    let rows = || a.iter().chain(&b);
    assert_eq!(rows().map(|row| row.id).collect::<HashSet<_>>().len(), 1200);

    let account = sandbox.ok("account show test:0");
    let involved =
        rows().filter(|row| account["id"] == json!(row.from) || account["id"] == json!(row.to));
    assert_eq!(account["entries"], involved.count());
}

#[test]
fn a_trace_pays_identical_rows_apart_and_a_resend_once() {
    let sandbox = Sandbox::new();
    sandbox.network(&quick(2));
    let rows = "0,0,1,5,0,\n0,0,1,5,0,\n0,0,1,5,1,0\n600,0,1,5,1,0\n10,2,1,2000000000,1,\n";
    fs::write(sandbox.path("trace.csv"), format!("at_ms,from,to,amount,entry,resend_of\n{rows}"))
        .unwrap();
    assert_eq!(
        counts(&sandbox.ok(&format!("{LOAD} --trace trace.csv --history rows"))),
        [3, 2, 1, 0, 0]
    );
    let fates: Vec<_> =
        history(&sandbox, "rows").iter().map(|row| (row.row, row.outcome)).collect();
    assert_eq!(fates, [(0, Fate::Settled), (1, Fate::Settled), (4, Fate::Rejected)]);
    assert_eq!(sandbox.ok("account statement test:0")["debits"], "10");
}

#[test]
fn two_runs_share_out_a_storm_by_entry_node_and_pay_each_row_once() {
    let sandbox = Sandbox::new();
    sandbox.network(&quick(2));
    let storm = format!("{LOAD} --rate 20,80 --seconds 1,0.5 --storm --seed 1");
    let rows = [0, 1].map(|entry| {
        sandbox.ok(&format!("{storm} --entries {entry} --history rows"));
        history(&sandbox, "rows")
    });
    let rows = rows.concat();
    assert_eq!(rows.iter().map(|row| row.row).collect::<HashSet<_>>(), (0..60).collect());
    assert!(rows.len() == 60 && rows.iter().all(|row| row.outcome == Fate::Settled));
    let account = sandbox.ok("account show test:0");
    let is_involved = |row: &&Row| [row.from, row.to].iter().any(|id| account["id"] == json!(id));
    assert_eq!(account["entries"], rows.iter().filter(is_involved).count());
}

#[test]
fn rows_that_hear_only_busy_are_given_up_long_before_the_timeout() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let busy = Fault::Refuse(ErrorCode::Busy);
    let relay = Relay::new(&net.network.validators[0].api, paths::TRANSFERS, busy);
    copy_network(&sandbox, &net, &relay.url);
    let load = "load --network copy/network.json --rate 20 --seconds 1 --give-up 1 --timeout 600";
    let summary = sandbox.ok(load);
    assert_eq!(counts(&summary), [20, 0, 0, 20, 0]);
    // Until the timeout, each row would have been sent hundreds of times.
    assert!(summary["resent"].as_u64().unwrap() < 2000, "{summary}");
}

#[test]
fn a_row_whose_resend_is_paid_with_no_answer_is_not_reported_as_busy() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let mute = Relay::new(&net.network.validators[0].api, paths::TRANSFERS, Fault::Mute);
    let busy_once = Fault::Times(1, Fault::Refuse(ErrorCode::Busy).into());
    let relay = Relay::new(&mute.url, paths::TRANSFERS, busy_once);
    copy_network(&sandbox, &net, &relay.url);
    let summary = sandbox.ok("load --network copy/network.json --rate 1 --seconds 1 --timeout 5");
    let was_passed_on = !mute.requests(paths::TRANSFERS).is_empty();
    assert_eq!(
        (was_passed_on, &summary["busy"], &summary["unanswered"]),
        (true, &json!(0), &json!(1))
    );
}

#[test]
fn accounts_of_other_suites_are_opened_and_pay() {
    let sandbox = Sandbox::new();
    sandbox.network(&quick(1));
    for suite in ["hybrid", "lattice", "lattice"] {
        let summary =
            sandbox.ok(&format!("{LOAD} --rate 50 --seconds 1 --accounts 20 --suite {suite}"));
        assert_eq!(counts(&summary), [50, 50, 0, 0, 0]);
    }
    let suites = sandbox.ok("account supply")["suites"].take();
    let accounts = suites.as_array().unwrap().iter().map(|each| each["accounts"].as_u64().unwrap());
    assert_eq!(accounts.collect::<Vec<_>>(), [100, 20, 20]);
}

#[test]
fn only_a_bad_receipt_fails_a_run() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    for (fault, expected_status, expected_counts) in [
        (Fault::Refuse(ErrorCode::Busy), 0, [100, 0, 0, 100, 0]),
        (Fault::Swallow, 0, [100, 0, 0, 0, 100]),
        (Fault::frames(flip_outcomes), 1, [100, 0, 0, 0, 100]),
    ] {
        let relay = Relay::new(&net.network.validators[0].api, paths::TRANSFERS, fault);
        copy_network(&sandbox, &net, &relay.url);
        let (status, summary) =
            sandbox.run("load --network copy/network.json --rate 100 --seconds 1 --timeout 5");
        assert_eq!((status, counts(&summary)), (expected_status, expected_counts), "{summary}");
        assert_eq!(summary["p50_ms"], Value::Null);
        // Retries back off: fewer than two requests a transfer a second.
        assert!(relay.requests(paths::TRANSFERS).len() < 1200);
    }
}

#[test]
fn bulks_count_as_their_payments() {
    let sandbox = Sandbox::new();
    let load = format!("{LOAD} --rate 250 --seconds 2 --bulk 16 --timeout 150 --history rows");
    sandbox.network(&crate::paying::short_window(2));
    assert_eq!(counts(&sandbox.ok(&load)), [500, 500, 0, 0, 0]);
    let rows = history(&sandbox, "rows");
    assert!(rows.chunks(16).all(|bulk| bulk.iter().all(|row| row.from == bulk[0].from)));
    assert_eq!(rows.iter().map(|row| row.id).collect::<HashSet<_>>().len(), 500);
}
