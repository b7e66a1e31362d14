//! One name makes one payment, by any route and however it is spelt.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use keyturn_client::ReferenceText;
use reqwest::Method;
use serde_json::{Value, json};

use super::iso20022::{by_txid, message, met, post, start, statuses};
use super::{Gateway, ok, orders, refused, send, with};
use crate::operators::api;
use crate::paying::short_window;
use crate::relay::{Fault, LOG, Relay};
use crate::support::{Sandbox, at_version, quick, until, wait_blocks};
use crate::wallets::{balance, with_bank};

const RIGHT: &str = "AAAADEFFXXX/TX-1";
const OTHERS: [&str; 4] =
    ["AAAADEFF/TX-1", "aaaadeff/TX-1", "AaaaDEffxxx/TX-1", "AAAADEFFXXX/ TX-1"];

/// The reference under which an earlier release paid `text`.
pub fn hashed(text: &str) -> String {
    text.parse::<ReferenceText>().unwrap().reference().to_string()
}

/// The command line's ways to pay 100 under `text`, or only those that take a space in it.
fn commands(sandbox: &Sandbox, text: &str) -> Vec<String> {
    let shop = sandbox.ok("account show test:1")["id"].take();
    let rows = format!("to,amount,reference\n{},100,{text}\n", shop.as_str().unwrap());
    std::fs::write(sandbox.path("rows.csv"), rows).unwrap();
    let single =
        ["transfer", "payment draft --out draft"].into_iter().filter(|_| !text.contains(' '));
    let single = single.map(|it| format!("{it} --to test:1 --amount 100 --reference {text}"));
    let files = ["pay rows.csv", "pay rows.csv --atomic"].map(String::from);
    single.chain(files).map(|it| it + " --from bank").collect()
}

#[test]
fn no_route_makes_a_payment_under_another_spelling_and_each_gives_the_right_one() {
    let (sandbox, _net) = with_bank(&quick(1));
    let (gateway, order) = (Gateway::start(&sandbox, "--from bank"), orders(&sandbox));
    for text in OTHERS {
        let list = json!({"payments": [order("rent", 1), order(text, 1)]});
        for answer in [
            gateway.pay(&order(text, 100)),
            gateway.pay(&with(&order(text, 100), "hold", 60)),
            send(gateway.request(Method::POST, "/v1/atomic").json(&list)),
        ] {
            assert!(refused(400, "malformed", answer).to_string().contains(RIGHT));
        }
        for command in commands(&sandbox, text) {
            let (status, said) = sandbox.run(&command);
            assert!(status == 1 && said.to_string().contains(RIGHT), "{said}");
        }
    }
    std::fs::write(sandbox.path("legs.csv"), {
        let [from, to] =
            ["bank", "test:1"].map(|it| sandbox.ok(&format!("account show {it}"))["id"].take());
        format!("from,to,amount\n{from},{to},1\n")
    })
    .unwrap();
    let draw = "terms draw legs.csv --name AAAADEFF --settler test:1 --out terms";
    assert!(sandbox.fails("bad_input", draw).contains("no BIC"));
    assert_eq!(balance(&sandbox), 1000);
}

#[test]
fn every_spelling_finds_a_paid_transaction_and_none_pays_it_again() {
    let (sandbox, _net) = with_bank(&quick(1));
    let (gateway, order) = (start(&sandbox, "BBBBFRPP", "test:1"), orders(&sandbox));
    assert_eq!(statuses(&gateway, &by_txid()), "ACSC");
    let first = gateway.read("/v1/payments/AAAADEFFXXX%2FTX-1");
    let paid = first["id"].clone();
    for text in OTHERS {
        let path = format!("/v1/payments/{}", text.replace('/', "%2F").replace(' ', "%20"));
        assert_eq!(gateway.read(&path), first);
        let rival = refused(409, "conflict", gateway.pay(&order(text, 100)))["first"].take();
        assert_eq!([&rival["id"], &rival["reference"]], [&paid, &first["reference"]]);
        for command in commands(&sandbox, text) {
            let (status, said) = sandbox.run(&command);
            assert!(status == 1 && said.to_string().contains(paid.as_str().unwrap()), "{said}");
        }
    }
    for text in &OTHERS[..3] {
        assert_eq!(sandbox.ok(&format!("receipt get --from bank --reference {text}"))["id"], paid);
    }
    assert_eq!(balance(&sandbox), 900);
}

#[test]
fn the_command_line_follows_the_claim_of_a_member_id_to_its_transaction() {
    let (sandbox, _net) = with_bank(&quick(1));
    let gateway = start(&sandbox, "BBBBFRPP", "test:1");
    let member = "<ClrSysMmbId><MmbId>alder</MmbId></ClrSysMmbId>";
    assert_eq!(statuses(&gateway, &by_txid().replace("<BICFI>AAAADEFF</BICFI>", member)), "ACSC");
    let paid = sandbox.ok("receipt get --from bank --reference alder/TX-1");
    assert_eq!(paid["outcome"], "settled");
    for command in commands(&sandbox, "alder/TX-1") {
        let said = sandbox.run(&command).1.to_string();
        assert!(said.contains(paid["id"].as_str().unwrap()), "{said}");
    }
    assert_eq!(balance(&sandbox), 900);
}

#[test]
fn what_an_earlier_release_has_just_paid_under_another_spelling_is_not_paid_again() {
    let (sandbox, _net) = with_bank(&at_version(6, quick(1)));
    let (gateway, order) = (start(&sandbox, "BBBBFRPP", "test:1"), orders(&sandbox));
    until("it has its index", || gateway.metric("indexed_height") > 0);
    let transfer = "transfer --from bank --to test:1 --amount 100 --reference";
    for (agent, number) in ["AAAADEFF", "aaaadeff", "aaaadeffxxx"].into_iter().zip(1..) {
        let [old, right] = [agent, "AAAADEFFXXX"].map(|it| format!("{it}/TX-{number}"));
        let paid = sandbox.ok(&format!("{transfer} {}", hashed(&old)))["id"].take();
        for text in [&right, &old] {
            assert_eq!(ok(gateway.pay(&order(text, 100)))["id"], paid);
            assert_eq!(sandbox.ok(&format!("{transfer} {text}"))["id"], paid);
        }
        assert_eq!(met(&gateway, &by_txid().replace("TX-1", &format!("TX-{number}"))), "settled");
    }
    assert_eq!(balance(&sandbox), 700);
}

/// How an earlier release may have spelt what comes before a `TxId`.
const RARE: [&str; 5] =
    ["AaaaDEff/", "aAAADEFFxXx/", "AAAADEFF /", "aaaadeffxxx/   ", "AAAADEFFXXX / "];

#[test]
fn every_route_meets_what_an_earlier_release_paid_in_mixed_case_or_with_spaces() {
    let (sandbox, _net) = with_bank(&at_version(6, quick(1)));
    let (first, order) = (start(&sandbox, "BBBBFRPP", "test:1"), orders(&sandbox));
    let pay = |number: usize| {
        ok(first.pay(&order(&hashed(&format!("{}TX-{number}", RARE[number])), 100)))["id"].take()
    };
    let mut paid = Vec::from_iter((0..2).map(pay));
    // The second gateway finds those in the statement, and the others as soon as they are paid.
    let second = start(&sandbox, "BBBBFRPP", "test:1");
    until("it has its index", || second.metric("indexed_height") > 0);
    for number in 0..RARE.len() {
        paid.extend((number >= 2).then(|| pay(number)));
        let (id, text) = (&paid[number], format!("AAAADEFFXXX/TX-{number}"));
        for gateway in [&second, &first] {
            assert_eq!(
                met(gateway, &by_txid().replace("TX-1", &format!("TX-{number}"))),
                "settled"
            );
            let repeat = ok(gateway.pay(&order(&text, 100)));
            let found = gateway.read(&format!("/v1/payments/{}", text.replace('/', "%2F")));
            assert_eq!([&repeat["id"], &found["id"]], [id; 2]);
            let asked = text.parse::<keyturn_client::ReferenceText>().unwrap().reference();
            assert_ne!(found["reference"], asked.to_string());
            assert_eq!(repeat["reference"], found["reference"]);
        }
        for command in commands(&sandbox, &text) {
            let said = sandbox.ok(&command);
            assert!(&said["id"] == id || said["earlier"] == 1, "{command}: {said}");
        }
    }
    assert_eq!(statuses(&second, &by_txid().replace("TX-1", "TX-9")), "ACSC");
    assert_eq!(balance(&sandbox), 400);
}

/// Sends transaction `number` again by each route. All must meet the payment `id`.
fn resend(sandbox: &Sandbox, gateway: &Gateway, number: usize, id: &Value) {
    assert_eq!(met(gateway, &by_txid().replace("TX-1", &format!("TX-{number}"))), "settled");
    let text = format!("AAAADEFFXXX/TX-{number}");
    assert_eq!(&ok(gateway.pay(&orders(sandbox)(&text, 100)))["id"], id);
    for command in commands(sandbox, &text) {
        let said = sandbox.ok(&command);
        assert!(&said["id"] == id || said["earlier"] == 1, "{command}: {said}");
    }
}

/// Pays transaction `number` as an earlier release did, with `start` before its `TxId`.
fn pay_as_before(sandbox: &Sandbox, number: usize, start: &str) -> Value {
    let reference = hashed(&format!("{start}TX-{number}"));
    let command = format!("transfer --from bank --to test:1 --amount 100 --reference {reference}");
    sandbox.ok(&command)["id"].take()
}

#[test]
fn what_was_paid_under_an_old_spelling_on_version_6_is_not_paid_again_on_version_7() {
    let (sandbox, net) = with_bank(&at_version(6, short_window(1)));
    let running = start(&sandbox, "BBBBFRPP", "test:1");
    until("it has its index", || running.metric("indexed_height") > 0);
    let starts = RARE.into_iter().chain(["AAAADEFF/"]).enumerate();
    let paid = Vec::from_iter(starts.map(|(number, it)| pay_as_before(&sandbox, number, it)));
    sandbox.raise(&net, 7);
    resend(&sandbox, &running, 0, &paid[0]);

    // A window after the raise, only long orders still count as plain ones.
    wait_blocks(&net, 0, 45);
    assert_eq!(statuses(&running, &by_txid().replace("TX-1", "TX-8")), "ACSC");
    resend(&sandbox, &running, 1, &paid[1]);
    drop(running);
    resend(&sandbox, &start(&sandbox, "BBBBFRPP", "test:1"), 2, &paid[2]);

    // A new machine makes that list from the statement.
    sandbox.forget_anchors();
    let transfer = "transfer --from bank --to test:1 --amount 100 --reference aaaadeff/TX-3";
    assert_eq!(sandbox.ok(transfer)["id"], paid[3]);
    sandbox.forget_anchors();
    let new = start(&sandbox, "BBBBFRPP", "test:1");
    until("it has its index", || new.metric("indexed_height") > 0);
    paid.iter().enumerate().for_each(|(number, id)| resend(&sandbox, &new, number, id));
    assert_eq!(statuses(&new, &by_txid().replace("TX-1", "TX-9")), "ACSC");
    assert_eq!(balance(&sandbox), 200);
}

#[test]
fn an_old_spelling_that_settles_in_the_window_after_the_raise_is_not_paid_again() {
    let (sandbox, net) = with_bank(&at_version(6, quick(1)));
    let gateway = start(&sandbox, "BBBBFRPP", "test:1");
    let reference = hashed("AaaaDEff/TX-1");
    sandbox.ok(&format!(
        "transfer --from bank --to test:1 --amount 100 --reference {reference} --draft old"
    ));
    sandbox.ok("payment sign old --from bank --out old");
    sandbox.raise(&net, 7);
    wait_blocks(&net, 0, 2);
    sandbox.ok("payment submit old");
    let id = sandbox.ok(&format!("receipt get --from bank --reference {reference}"))["id"].take();
    resend(&sandbox, &gateway, 1, &id);
    assert_eq!(balance(&sandbox), 900);
}

#[test]
fn a_dated_payment_in_mixed_case_is_not_paid_again() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&at_version(6, quick(1)));
    sandbox.ok("account new bank --suite classical --dated");
    let time =
        sandbox.ok("account open bank --from test:0 --amount 1000")["time"].as_u64().unwrap();
    let (gateway, order) = (start(&sandbox, "BBBBFRPP", "test:1"), orders(&sandbox));
    let dated = |text: &str, time: u64| gateway.pay(&with(&order(text, 100), "created", time));
    let paid = ok(dated(&hashed("AaaaDEff/TX-1"), time));
    assert_eq!(ok(dated(RIGHT, time))["id"], paid["id"]);
    refused(409, "reused", dated(RIGHT, time + 1));
    assert_eq!(post(&gateway, &by_txid()).0, 409);
    assert_eq!(balance(&sandbox), 900);
}

#[test]
#[should_panic(expected = "both have paid")]
fn known_limit_a_transaction_meets_what_an_earlier_release_paid_with_any_spaces() {
    let (sandbox, _net) = with_bank(&at_version(6, quick(1)));
    let gateway = start(&sandbox, "BBBBFRPP", "test:1");
    ok(gateway.pay(&orders(&sandbox)(&hashed("AAAADEFF/    TX-1"), 100)));
    statuses(&gateway, &by_txid());
    assert_eq!(balance(&sandbox), 900, "both have paid");
}

#[test]
fn every_spelling_of_a_member_id_finds_its_transaction_and_none_pays_it_again() {
    let (sandbox, _net) = with_bank(&quick(1));
    let (gateway, order) = (start(&sandbox, "BBBBFRPP", "test:1"), orders(&sandbox));
    let member = "<ClrSysMmbId><MmbId>ALDER</MmbId></ClrSysMmbId>";
    assert_eq!(statuses(&gateway, &by_txid().replace("<BICFI>AAAADEFF</BICFI>", member)), "ACSC");
    // Releases 0.4.0 and 0.4.1 paid transactions with these very orders, and claimed nothing.
    for (number, memo) in [(2, "EUR 1 BBBBFRPPXXX"), (3, "EUR 1 BBBBFRPPXXX #6f1c22ab")] {
        ok(gateway.pay(&with(&order(&format!("ALDER/TX-{number}"), 100), "memo", memo)));
    }
    for text in ["alder/TX-1", "aLDer/TX-1", "ALDER / TX-1", "alder/TX-2", "Alder/TX-3"] {
        let right = text.to_uppercase().replace(' ', "");
        let [paid, found] = [&right, text].map(|it| {
            let path = format!("/v1/payments/{}", it.replace('/', "%2F").replace(' ', "%20"));
            gateway.get(&path).1["id"].take()
        });
        let list = json!({"payments": [order(text, 100)]});
        for answer in [
            gateway.pay(&order(text, 100)),
            send(gateway.request(Method::POST, "/v1/atomic").json(&list)),
        ] {
            assert_eq!(refused(409, "conflict", answer)["first"]["id"], paid, "{text}");
        }
        for command in commands(&sandbox, text) {
            let said = sandbox.run(&command).1.to_string();
            assert!(said.contains(paid.as_str().unwrap()), "{command}: {said}");
        }
        assert_eq!(found, paid, "{text}");
    }
    assert_eq!(balance(&sandbox), 700);
}

#[test]
fn of_a_transaction_and_a_payment_under_its_member_id_that_come_at_once_only_one_pays() {
    let (sandbox, _net) = with_bank(&quick(1));
    let (gateway, order) = (start(&sandbox, "BBBBFRPP", "test:1"), orders(&sandbox));
    let member = "<ClrSysMmbId><MmbId>ALDER</MmbId></ClrSysMmbId>";
    let text = by_txid().replace("<BICFI>AAAADEFF</BICFI>", member);
    for number in 1..=4 {
        let id = format!("TX-{number}");
        std::thread::scope(|scope| {
            scope.spawn(|| post(&gateway, &text.replace("TX-1", &id)));
            gateway.pay(&order(&format!("alder/{id}"), 100));
        });
    }
    assert_eq!(balance(&sandbox), 600);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn no_new_payment_asks_the_log_also_on_an_upgraded_network() {
    let (sandbox, net) = crate::wallets::with_old_bank(&at_version(5, quick(1)));
    let net = sandbox.upgrade(&net);
    drop(start(&sandbox, "BBBBFRPP", "test:1"));
    let node = Relay::new(api(&net, 0), LOG, Fault::Hang);
    let options = format!("--from bank --currency EUR --directory agents.csv --node {}", node.url);
    let (gateway, order) = (Gateway::start(&sandbox, &options), orders(&sandbox));
    until("it has its index", || gateway.metric("indexed_height") > 0);
    for text in ["rent", "inv/7", "AAAADEFFXXX/7"] {
        assert_eq!(ok(gateway.pay(&order(text, 1)))["outcome"], "settled");
    }
    assert_eq!([by_txid(), message(&[(1, "1")])].map(|it| statuses(&gateway, &it)), ["ACSC"; 2]);
    assert!(node.requests("/references").is_empty());
}

#[test]
fn with_its_statement_pruned_a_gateway_asks_the_log_for_other_spellings() {
    let (sandbox, net) = with_bank(&at_version(6, quick(1)));
    let (first, order) = (start(&sandbox, "BBBBFRPP", "test:1"), orders(&sandbox));
    let is_pruned = Arc::new(AtomicBool::new(false));
    let pruned =
        Fault::While(is_pruned.clone(), Fault::Refuse(keyturn_api::ErrorCode::Pruned).into());
    let node = Relay::new(api(&net, 0), "statement", pruned);
    let options = format!("--from bank --currency EUR --directory agents.csv --node {}", node.url);
    let gateway = Gateway::start(&sandbox, &options);
    until("it has its index", || gateway.metric("indexed_height") > 0);
    is_pruned.store(true, Ordering::Relaxed);
    for (number, agent) in [(1, "aaaadeff"), (2, "aaaadeff"), (5, "aaaaDEffXxX")] {
        ok(first.pay(&order(&hashed(&format!("{agent}/TX-{number}")), 100)));
        assert_eq!(met(&gateway, &by_txid().replace("TX-1", &format!("TX-{number}"))), "settled");
    }
    assert_eq!(statuses(&gateway, &by_txid().replace("TX-1", "TX-3")), "ACSC");
    refused(400, "malformed", gateway.pay(&order("aaaadeff/TX-4", 1)));
    assert_eq!(balance(&sandbox), 600);
}
