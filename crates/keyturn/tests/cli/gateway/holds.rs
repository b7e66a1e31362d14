//! One bank's gateway holds money, and another's decides.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use futures_util::future::try_join_all;
use keyturn_api::HoldProofs;
use parking_lot::Mutex;
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};

use super::clearing::{member, with_issuer};
use super::{Gateway, earlier, ok, orders, refused, send, with};
use crate::closure::{Why, open};
use crate::operators::api;
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, ask, quick, until};
use crate::wallets::with_bank;

#[test]
fn a_hold_ends_once_and_only_that_end_is_ever_answered_with_200() {
    let (sandbox, _net) = with_bank(&quick(1));
    sandbox.ok("account new shop --dated");
    sandbox.ok("account open shop --from test:1 --amount 0");
    let [bank, shop] = ["bank", "shop"].map(|it| Gateway::start(&sandbox, &format!("--from {it}")));
    let to = shop.read("/v1/account")["id"].take();
    let cursor = shop.read("/v1/incoming")["cursor"].as_str().unwrap().to_owned();
    let incoming =
        |more| shop.read(&format!("/v1/incoming?cursor={cursor}{more}"))["payments"].take();
    let order = |name: &str| json!({"reference": name, "to": to, "amount": 100, "hold": 600});
    let path = |held: &Value| format!("/v1/holds/{}", held["id"].as_str().unwrap());
    let end = |by: &Gateway, held, verb| {
        send(by.request(Method::POST, &format!("{}/{verb}", path(held))))
    };

    for time in [json!(0), json!(null), json!(1.5), json!(true), json!(u32::MAX)] {
        refused(400, "malformed", bank.pay(&with(&order("A"), "hold", time)));
    }
    let [taken, returned, raced] = ["A", "B", "C"].map(|name| ok(bank.pay(&order(name))));
    assert_eq!(json!([taken["outcome"], taken["amount"]]), json!(["held", "100"]));
    assert_eq!(bank.metric(r#"payments_total{result="rejected"}"#), 0);
    assert_eq!(ok(bank.pay(&order("A"))), earlier(&taken));
    assert_eq!(bank.read("/v1/account")["held"], "300");
    assert_eq!(bank.read(&path(&taken))["state"], "held");
    assert_eq!(incoming(""), json!([]));
    assert_eq!(incoming("&holds=true")[0]["transfer"], taken["id"]);

    refused(400, "malformed", end(&bank, &taken, "decline"));
    for (held, verb, other, state) in
        [(&taken, "accept", "decline", "accepted"), (&returned, "decline", "accept", "declined")]
    {
        let ended = ok(end(&shop, held, verb));
        assert_eq!(ended["state"], state);
        assert_eq!(ok(end(&shop, held, verb)), ended);
        assert_eq!(bank.read(&path(held)), ended);
        refused(409, state, end(&shop, held, other));
    }
    for (name, outcome) in [("A", "settled"), ("B", "declined")] {
        let rival = refused(409, "conflict", bank.pay(&with(&order(name), "amount", 1)));
        assert_eq!(rival["first"]["outcome"], outcome);
    }
    let [accepted, declined] = thread::scope(|scope| {
        let (end, shop, raced) = (&end, &shop, &raced);
        ["accept", "decline"]
            .map(|verb| scope.spawn(move || end(shop, raced, verb).0))
            .map(|it| it.join().unwrap())
    });
    assert!(matches!((accepted, declined), (200, 409) | (409, 200)), "{accepted}, {declined}");

    let brief = ok(bank.pay(&with(&order("D"), "hold", 1)));
    until("it expires", || bank.read(&path(&brief))["state"] == "expired");
    refused(409, "expired", end(&shop, &brief, "accept"));
    assert_eq!(ok(bank.pay(&with(&order("D"), "hold", 1)))["outcome"], "expired");
    assert_eq!(bank.read("/v1/payments/D")["outcome"], "expired");
    let paid = if accepted == 200 { 2 } else { 1 };
    assert_eq!(incoming("").as_array().unwrap().len(), paid);
    let account = bank.read("/v1/account");
    assert_eq!(
        json!([account["balance"], account["held"]]),
        json!([(1000 - 100 * paid).to_string(), "0"])
    );
}

#[test]
fn acceptances_share_a_bulk_and_one_that_fails_it_costs_the_others_only_a_second_try() {
    let sandbox = Sandbox::new();
    let _net = with_issuer(&sandbox);
    let [(bank, _), (banned, _), (shop, to)] =
        [("bank", ""), ("banned", ""), ("shop", "--dated")].map(|it| member(&sandbox, it.0, it.1));
    let mut number = 0;
    let mut hold = |by: &Gateway| {
        number += 1;
        let order = json!({"reference": format!("H{number}"), "to": to, "amount": 1, "hold": 600});
        format!("/v1/holds/{}/accept", ok(by.pay(&order))["id"].as_str().unwrap())
    };
    let stopped = hold(&banned);
    sandbox.ok("account suspend banned --from test:0");
    let mut accepted = 0;
    until("an acceptance has shared a bulk with one that fails", || {
        let good = [(); 4].map(|()| hold(&bank));
        // Each hold is named twice.
        let paths = good.iter().flat_map(|it| [it, &stopped, it]);
        let calls = paths.map(|it| shop.request(Method::POST, it).send());
        let answers = ask(async { Ok(try_join_all(calls).await?) }).unwrap();
        let statuses = Vec::from_iter(answers.iter().map(|it| it.status().as_u16()));
        assert_eq!(statuses, [200, 409, 200].repeat(good.len()));
        accepted += good.len();
        assert_eq!(shop.read("/v1/account")["balance"], (1000 + accepted).to_string());
        shop.read("/v1/statement?from=0").to_string().contains("bulk_failed")
    });
}

#[test]
fn acceptances_share_their_look_ups_and_a_node_that_forges_or_hides_holds_changes_no_answer() {
    const HOLDS: usize = 100;
    let (sandbox, net) = with_bank(&quick(1));
    sandbox.ok("account new shop");
    sandbox.ok("account open shop --from test:1 --amount 0");
    let bank = Gateway::start(&sandbox, "--from bank");
    let at_once = |requests: Vec<RequestBuilder>| {
        let call = async |it: RequestBuilder| it.send().await?.error_for_status()?.json().await;
        ask::<Vec<Value>>(async { Ok(try_join_all(requests.into_iter().map(call)).await?) })
            .unwrap()
    };
    // Returns the requests for many holds, and those for one.
    let accept_through = |name: &str, edit: fn(&mut Option<HoldProofs>)| {
        let relay = Relay::new(api(&net, 0), "/v1/holds$", Fault::binary(edit));
        let shop = Gateway::start(&sandbox, &format!("--from shop --node {}", relay.url));
        let to = shop.read("/v1/account")["id"].take();
        let order =
            |at| json!({"reference": format!("{name}{at}"), "to": to, "amount": 1, "hold": 600});
        let hold = |at| bank.request(Method::POST, "/v1/payments").json(&order(at));
        let accept = |held: Value| {
            shop.request(
                Method::POST,
                &format!("/v1/holds/{}/accept", held["id"].as_str().unwrap()),
            )
        };
        let held = at_once((0..HOLDS).map(hold).collect());
        for ended in at_once(held.into_iter().map(accept).collect()) {
            assert_eq!(json!([ended["state"], ended["amount"]]), json!(["accepted", "1"]));
        }
        ["/v1/holds$", "/v1/holds/"].map(|route| relay.requests(route).len())
    };
    let [shared, single] = accept_through("honest", |_| ());
    assert!(shared < HOLDS && single == 0, "{shared}, {single}");
    accept_through("hiding", |proofs| *proofs = None);
    accept_through("forging", |proofs| proofs.as_mut().unwrap().holds[0].1.pledge.amount.0 += 1);
}

#[test]
fn a_silent_node_keeps_nobody_from_learning_that_a_hold_has_ended() {
    let (sandbox, net) = with_bank(&quick(1));
    let silent = Relay::new(api(&net, 0), "/v1/holds", Fault::Hang);
    let nodes = format!("--node {} --node {}", api(&net, 0), silent.url);
    let [bank, shop] =
        ["bank", "test:1"].map(|it| Gateway::start(&sandbox, &format!("--from {it} {nodes}")));
    let to = shop.read("/v1/account")["id"].take();
    let order = json!({"reference": "A", "to": to, "amount": 1, "hold": 600});
    let hold = format!("/v1/holds/{}", ok(bank.pay(&order))["id"].as_str().unwrap());
    for _ in 0..2 {
        let ended = ok(send(shop.request(Method::POST, &format!("{hold}/accept"))));
        assert_eq!(ended["state"], "accepted");
    }
    assert_eq!(bank.read(&hold)["state"], "accepted");
    assert_eq!(ok(bank.pay(&order))["outcome"], "settled");
}

#[test]
fn a_repeat_gives_the_end_of_a_hold_whose_first_answer_was_delayed() {
    let (sandbox, net) = with_bank(&quick(1));
    let gate = Arc::new(Mutex::new(()));
    let (closed, own) = (gate.lock(), gate.clone());
    let delay = Fault::Edit(Arc::new(move |answer| {
        drop(own.lock());
        answer.to_vec()
    }));
    let slow = Relay::new(api(&net, 0), "/v1/transfers", delay);
    let bank = Gateway::start(&sandbox, &format!("--from bank --node {}", slow.url));
    let order = with(&orders(&sandbox)("H", 5), "hold", 600);
    let repeat = thread::scope(|scope| {
        let first = ask(async {
            let request = bank.request(Method::POST, "/v1/payments").json(&order);
            let held = async {
                while sandbox.ok("account show bank")["held"] != "5" {
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
            };
            Ok(tokio::select! { _ = request.send() => false, () = held => true })
        });
        assert!(first.unwrap(), "its caller has left with no answer");
        let hold = sandbox.run("receipt get --from bank --reference H").1["id"].take();
        sandbox.ok(&format!("hold decline {} --from test:1", hold.as_str().unwrap()));
        let repeat = scope.spawn(|| ok(bank.pay(&order)));
        until("the repeat waits", || bank.metric("waiting_payments") > 0);
        drop(closed);
        repeat.join().unwrap()
    });
    assert_eq!(repeat["outcome"], "declined");
}

#[test]
fn a_new_hold_waits_for_one_confirmation_of_the_present_however_slow_that_is() {
    let (sandbox, net) = with_bank(&quick(1));
    let is_slow = Arc::new(AtomicBool::new(false));
    // The hold is in a block before the present is known, as behind a follower with a slow link.
    let delay = Fault::Edit(Arc::new(|answer| {
        thread::sleep(Duration::from_secs(1));
        answer.to_vec()
    }));
    let slow =
        Relay::new(api(&net, 0), "/v1/accounts", Fault::While(is_slow.clone(), delay.into()));
    let bank = Gateway::start(&sandbox, &format!("--from bank --node {}", slow.url));
    ok(bank.pay(&orders(&sandbox)("P", 5)));
    is_slow.store(true, Relaxed);
    assert_eq!(ok(bank.pay(&with(&orders(&sandbox)("H", 5), "hold", 600)))["outcome"], "held");
    let nobody = "0".repeat(64);
    let confirmed = |path: &String| {
        path.contains(&nobody) || (path.starts_with("/v1/holds/") && !path.contains("stale=true"))
    };
    let confirmed = Vec::from_iter(slow.requests("/v1").into_iter().filter(confirmed));
    assert_eq!(confirmed, [format!("/v1/accounts?ids={nobody}")]);
}

/// A gateway reads a hold as this command does, but its time limit cannot be set.
#[test]
#[should_panic(expected = "it waits for the silent node")]
fn known_limit_a_silent_node_keeps_nobody_from_learning_that_a_hold_is_unknown() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&open(Why::AnyoneReads, quick(1)));
    let silent = Relay::new(api(&net, 0), "/v1", Fault::Hang);
    let show = format!("hold show {} --timeout 9 --node {}", "0".repeat(64), api(&net, 0));
    let code = |words: &str| sandbox.run(words).1["error"]["code"].take();
    assert_eq!(code(&show), "not_found");
    let with_silent = code(&format!("{show},{}", silent.url));
    assert_ne!(with_silent, "timeout", "it waits for the silent node");
    assert_eq!(with_silent, "not_found");
}

#[test]
fn a_request_to_end_a_hold_that_says_more_leaves_it_open() {
    let (sandbox, _net) = with_bank(&quick(1));
    let [bank, shop] =
        ["bank", "test:1"].map(|it| Gateway::start(&sandbox, &format!("--from {it}")));
    let held = ok(bank.pay(&with(&orders(&sandbox)("A", 900), "hold", 600)));
    let path = format!("/v1/holds/{}", held["id"].as_str().unwrap());
    let end = |verb, body| send(shop.request(Method::POST, &format!("{path}/{verb}")).json(&body));
    refused(400, "malformed", end("accept", json!({"amount": "100"})));
    refused(400, "malformed", end("decline", json!({"reason": "AC04"})));
    refused(400, "malformed", end("decline", json!({"reason": "x".repeat(100_000)})));
    assert_eq!(bank.read(&path)["state"], "held");
    assert_eq!(ok(end("accept", json!({})))["state"], "accepted");
}

#[test]
fn a_repeat_of_a_hold_gets_its_end_once_its_blocks_are_pruned() {
    use crate::relay::{Fault, Relay};
    let (sandbox, net) = with_bank(&quick(1));
    let hold = with(&orders(&sandbox)("A", 100), "hold", 600);
    let id = ok(Gateway::start(&sandbox, "--from bank").pay(&hold))["id"].take();
    sandbox.ok(&format!("hold decline {} --from test:1", id.as_str().unwrap()));
    let pruned = Fault::Refuse(keyturn_api::ErrorCode::Pruned);
    let gone = Relay::new(crate::operators::api(&net, 0), "statement|/transfers/", pruned);
    let copy = Gateway::start(&sandbox, &format!("--from bank --node {}", gone.url));
    assert_eq!(ok(copy.pay(&hold))["outcome"], "declined");
}
