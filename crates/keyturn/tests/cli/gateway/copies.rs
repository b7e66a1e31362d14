//! Whichever copies die, and however late a request is repeated, nothing is paid twice.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use keyturn::localnet::{Init, free_ports};
use keyturn_payments::period::now_ms;

use super::{Gateway, earlier, ok, orders, refused, with};
use crate::dates::shift_clock;
use crate::operators::api;
use crate::paying::short_window;
use crate::relay::{Fault, LOG, Relay};
use crate::support::{Sandbox, quick, until, wait_blocks};
use crate::wallets::sent_record::prune;
use crate::wallets::{balance, shell, with_bank};

#[test]
fn a_load_through_two_copies_that_are_killed_in_turn_is_paid_exactly_once() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&quick(1));
    for (wallet, kind) in [("lasting", ""), ("dated", "--dated")] {
        sandbox.ok(&format!("account new {wallet} --suite lattice {kind}"));
        sandbox.ok(&format!("account open {wallet} --from test:0 --amount 100000"));
        let first = free_ports(2).unwrap();
        let command = || sandbox.keyturn(&format!("gateway --from {wallet}"));
        let start = |copy: usize| Some(Gateway::run(&sandbox, command(), first + copy as u16));
        let mut copies = [0, 1].map(start);
        let urls = copies.iter().flatten().map(|copy| format!(" --gateway {}", copy.url));
        let load = format!(
            "load --rate 400 --seconds 4 --timeout 150 --token-file token{}",
            String::from_iter(urls)
        );
        let summary = thread::scope(|scope| {
            let load = scope.spawn(|| sandbox.ok(&load));
            for turn in [0, 1, 0, 1, 0, 1] {
                let copy = copies[turn].take().unwrap();
                until("it has sent payments that it has not answered", || {
                    load.is_finished()
                        || (copy.metric("bulks_total") > 3 && copy.metric("waiting_payments") > 0)
                });
                drop(copy);
                copies[turn] = start(turn);
            }
            load.join().unwrap()
        });
        assert!(summary["settled"] == 1600 && summary["resent"] != 0, "{summary}");
        let statement = sandbox.ok(&format!("account statement {wallet}"));
        let entries = statement["entries"].as_array().unwrap();
        let references = HashSet::<_>::from_iter(entries.iter().map(|it| &it["reference"]));
        assert_eq!((entries.len(), references.len()), (1601, 1601));
    }
}

#[test]
fn a_payment_whose_copy_died_unanswered_is_found_by_a_bare_copy_after_nodes_have_pruned_it() {
    let (sandbox, net) = with_bank(&Init { body_blocks: Some(1), ..short_window(1) });
    shell(&sandbox, "mkdir bare; cp -a bank/{account.json,keys} bare");
    let (order, mute) = (orders(&sandbox), Relay::new(api(&net, 0), "/v1/transfers", Fault::Mute));
    let dying = Gateway::start(&sandbox, &format!("--from bank --node {}", mute.url));
    let request = dying.request(reqwest::Method::POST, "/v1/payments").json(&order("rent", 100));
    let caller = thread::spawn(|| super::send(request));
    until("the money has moved", || balance(&sandbox) == 900);
    drop(dying);
    assert_ne!(caller.join().unwrap().0, 200);
    let rent = sandbox.ok("receipt get --from bank --reference rent");
    wait_blocks(&net, 0, 45);
    prune(&sandbox, &net);
    sandbox.forget_anchors();

    let gateway = Gateway::start(&sandbox, "--from bare");
    for answer in [ok(gateway.pay(&order("rent", 100))), gateway.read("/v1/payments/rent")] {
        for field in ["id", "height", "outcome", "earlier"] {
            assert_eq!(answer[field], earlier(&rent)[field], "{field}");
        }
    }
    refused(409, "conflict", gateway.pay(&order("rent", 1)));
    refused(503, "pruned", gateway.get("/v1/payments/never"));
    gateway.save_receipt(&sandbox, "/v1/payments/rent/receipt");
    assert_eq!(sandbox.ok("receipt verify proof --reference rent")["id"], rent["id"]);
    ok(gateway.pay(&order("new", 1)));
    assert_eq!(balance(&sandbox), 899);
}

#[test]
fn a_dated_repeat_below_the_floor_gets_its_first_outcome_and_is_never_too_old_without_a_proof() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { body_blocks: Some(1), ..short_window(1) });
    sandbox.ok("account new bank --dated");
    sandbox.ok("account open bank --from test:0 --amount 1000");
    let (gateway, order, then) =
        (Gateway::start(&sandbox, "--from bank"), orders(&sandbox), now_ms());
    let pay =
        |name, amount, created: u64| gateway.pay(&with(&order(name, amount), "created", created));
    let look_up = |name, created| gateway.get(&format!("/v1/payments/{name}?created={created}"));
    refused(400, "malformed", gateway.pay(&order("rent", 100)));
    refused(400, "created_ahead", pay("rent", 100, then + 3_600_000));
    let rent = earlier(&ok(pay("rent", 100, then)));
    for blocks in [0, 45] {
        wait_blocks(&net, 0, blocks);
        assert_eq!(ok(pay("rent", 100, then)), rent);
        assert_eq!(ok(look_up("rent", then)), rent);
        refused(409, "conflict", pay("rent", 1, then));
        refused(404, "unpaid", look_up("rent", then - 1));
    }
    refused(410, "too_old", pay("late", 1, then));
    gateway.save_receipt(&sandbox, &format!("/v1/payments/rent/receipt?created={then}"));
    sandbox.ok("receipt verify proof --reference rent --to test:1 --amount 100");
    let unnamed = refused(409, "created_needed", gateway.get("/v1/payments/rent"));
    assert_eq!(with(&unnamed["first"], "time", rent["time"].clone()), rent);

    prune(&sandbox, &net);
    refused(503, "pruned", pay("rent", 100, then));
    refused(503, "pruned", look_up("rent", then));
    ok(pay("new", 1, now_ms()));
    assert_eq!(balance(&sandbox), 899);
}

#[test]
fn a_restarted_copy_proves_unpaid_without_the_old_statement_and_never_of_a_hidden_payment() {
    let (sandbox, net) = with_bank(&quick(1));
    sandbox.ok("transfer --from bank --to test:1 --amount 1 --reference before");
    let first = Gateway::start(&sandbox, "--from bank");
    let beside = sandbox.ok("transfer --from bank --to test:1 --amount 1 --reference beside");
    let height = beside["height"].as_u64().unwrap();
    until("it has indexed both", || first.metric("indexed_height") >= height);
    drop(first);
    sandbox.ok("transfer --from bank --to test:1 --amount 1 --reference after");

    let hiding = Relay::new(api(&net, 0), LOG, Fault::empty_log());
    let pruned = Relay::new(&hiding.url, "statement", Fault::PrunedBelow(height + 1));
    let gateway = Gateway::start(&sandbox, &format!("--from bank --node {}", pruned.url));
    refused(404, "unpaid", gateway.get("/v1/payments/never"));
    for paid in ["before", "beside", "after"] {
        assert_eq!(gateway.read(&format!("/v1/payments/{paid}"))["outcome"], "settled");
    }
}

#[test]
fn copies_leave_earlier_out_unless_it_is_true() {
    // In so short a window, all copies give their orders the same last height.
    let (sandbox, _net) =
        with_bank(&Init { window_blocks: Some(15), block_ms: Some(500), ..quick(1) });
    let copies = [(); 2].map(|()| Gateway::start(&sandbox, "--from bank"));
    let order = orders(&sandbox);
    assert_eq!(ok(copies[0].pay(&order("tax", 1))).get("earlier"), None);
    for number in 0..40 {
        let order = &order(&format!("rent-{number}"), 1);
        let answers = thread::scope(|scope| {
            let callers = copies.each_ref().map(|copy| scope.spawn(move || copy.pay(order)));
            callers.map(|it| ok(it.join().unwrap()))
        });
        for answer in answers {
            assert!(answer.get("earlier").is_none_or(|it| it == true), "{answer}");
        }
    }
}

#[test]
#[should_panic(expected = "those that have pruned outvote the full node")]
fn known_limit_an_unknown_hold_is_not_called_pruned_beside_a_full_node() {
    let (sandbox, net) = with_bank(&quick(1));
    let refusal = || Fault::Refuse(keyturn_api::ErrorCode::Pruned);
    let [one, two] = [(); 2].map(|()| Relay::new(api(&net, 0), "/v1/transfers/", refusal()));
    let nodes = format!("--node {} --node {} --node {}", api(&net, 0), one.url, two.url);
    let gateway = Gateway::start(&sandbox, &format!("--from bank {nodes}"));
    let (status, answer) = gateway.get(&format!("/v1/holds/{:016x}{}", 100, "ab".repeat(24)));
    assert_eq!(status, 503, "{answer}");
    assert_ne!(answer["error"]["code"], "pruned", "those that have pruned outvote the full node");
}

#[test]
fn a_copy_that_verifies_an_old_block_in_a_halt_stays_unready() {
    let (sandbox, net) = with_bank(&quick(2));
    let (order, refusal) = (orders(&sandbox), || Fault::Refuse(keyturn_api::ErrorCode::Pruned));
    let is_cut = Arc::new(AtomicBool::new(false));
    // A client sends no repeat to a node that it has seen to be unready.
    let willing = Relay::new(api(&net, 0), "/readyz", Fault::Instead("/healthz".into()));
    let mute = Relay::new(&willing.url, "statement|follow|/commits", refusal());
    let node = Relay::new(&mute.url, "/v1/status", Fault::While(is_cut.clone(), refusal().into()));
    let gateway = Gateway::start(&sandbox, &format!("--from bank --node {}", node.url));
    let is_ready = || gateway.get("/readyz").0 == 200;
    ok(gateway.pay(&order("tax", 1)));
    is_cut.store(true, Ordering::Relaxed);
    until("its probe fails", || !is_ready());
    sandbox.ok("transfer --from bank --to test:1 --amount 1 --reference rent");
    wait_blocks(&net, 0, 2);
    net.kill(&[1]).unwrap();
    let halt = now_ms();
    until("the last block is old", || now_ms() > halt + 8000 && !is_ready());

    assert_eq!(ok(gateway.pay(&order("rent", 1)))["outcome"], "settled");
    let answered = now_ms();
    until("two probes were due", || {
        assert!(!is_ready(), "it is ready in a halt");
        now_ms() > answered + 7000
    });
}

#[test]
#[should_panic(expected = "it is still ready")]
fn known_limit_a_gateway_is_unready_six_seconds_into_a_halt() {
    let (sandbox, net) = with_bank(&quick(1));
    let gateway = Gateway::start(&sandbox, "--from bank");
    for _ in 0..5 {
        until("it is ready", || gateway.get("/readyz").0 == 200);
        net.pause(&[0]).unwrap();
        let halt = now_ms();
        until("six seconds pass", || now_ms() > halt + 6000);
        let status = gateway.get("/readyz").0;
        net.resume(&[0]).unwrap();
        assert_eq!(status, 503, "it is still ready");
    }
}

#[test]
fn a_gateway_with_a_slow_clock_is_unready_in_a_halt() {
    let (sandbox, net) = with_bank(&quick(2));
    let mut command = sandbox.keyturn("gateway --from bank");
    shift_clock(&mut command, "-120");
    let gateway = Gateway::run(&sandbox, command, free_ports(1).unwrap());
    until("it is ready", || gateway.get("/readyz").0 == 200);
    net.kill(&[1]).unwrap();
    let halt = now_ms();
    until("25 seconds pass", || now_ms() > halt + 25_000);
    until("ten more seconds pass", || {
        assert_eq!(gateway.get("/readyz").0, 503, "it is still ready");
        now_ms() > halt + 35_000
    });
}
