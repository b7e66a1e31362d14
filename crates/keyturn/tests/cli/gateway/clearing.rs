//! An issuer's orders and terms, through gateways.

use keyturn::localnet::{Init, Localnet};
use reqwest::Method;
use serde_json::{Value, json};

use super::{Gateway, earlier, ok, refused, send, with};
use crate::closure::{Why, open};
use crate::operators::{activation, pass};
use crate::paying::short_window;
use crate::support::{Sandbox, quick, wait_blocks};
use crate::wallets::sent_record::prune;
use crate::wallets::shell;

/// A network whose asset `test:0` issues.
pub fn with_issuer(sandbox: &Sandbox) -> Localnet {
    issuing(sandbox, &quick(1))
}

fn issuing(sandbox: &Sandbox, init: &Init) -> Localnet {
    let net = sandbox.network(init);
    activation(sandbox, &net, &pass(sandbox, 0..1, "--asset EUR --decimals 2 --issuer test:0"));
    net
}

/// Opens the account `name` with `options` and 1,000, and gives its gateway and its id.
pub fn member(sandbox: &Sandbox, name: &str, options: &str) -> (Gateway, Value) {
    sandbox.ok(&format!("account new {name} --suite classical {options}"));
    let id =
        sandbox.ok(&format!("account open {name} --from test:0 --amount 1000"))["receiver"].take();
    (Gateway::start(sandbox, &format!("--from {name}")), id)
}

pub fn post(gateway: &Gateway, path: &str, body: &Value) -> (u16, Value) {
    send(gateway.request(Method::POST, path).json(body))
}

pub fn balance(gateway: &Gateway) -> u64 {
    gateway.read("/v1/account")["balance"].as_str().unwrap().parse().unwrap()
}

#[test]
fn the_supply_shows_each_assets_classical_money() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&open(Why::NewcomersAsset, quick(1)));
    sandbox.ok("account new mint --asset USD --suite classical");
    activation(
        &sandbox,
        &net,
        &pass(&sandbox, 0..1, "--asset USD --decimals 2 --issuer mint --new"),
    );
    sandbox.ok("account issue --from mint --amount 900 --reference first");
    let text = shell(&sandbox, "keyturn account supply");
    assert!(text.contains("900 of USD's 900 rests on classical keys"), "{text}");
}

#[test]
fn each_order_of_an_issuer_takes_effect_once() {
    let sandbox = Sandbox::new();
    let _net = with_issuer(&sandbox);
    let ((bank, id), issuer) =
        (member(&sandbox, "bank", ""), Gateway::start(&sandbox, "--from test:0"));
    let (before, issue) = (balance(&issuer), json!({"reference": "IN", "amount": "500"}));
    let issued = ok(post(&issuer, "/v1/issue", &issue));
    assert_eq!(json!([issued["outcome"], issued["action"]]), json!(["settled", "issue"]));
    assert_eq!(ok(post(&issuer, "/v1/issue", &issue)), earlier(&issued));
    assert_eq!(issuer.read("/v1/payments/IN"), earlier(&issued));
    refused(409, "conflict", post(&issuer, "/v1/redeem", &issue));
    ok(post(&issuer, "/v1/redeem", &json!({"reference": "OUT", "amount": 200})));
    assert_eq!(balance(&issuer), before + 300);
    let supply = sandbox.ok("account supply")["assets"][0]["supply"].take();
    let issuer_id = issuer.read("/v1/account")["id"].take();
    let euro = json!({"code": "EUR", "decimals": 2, "issuer": issuer_id, "supply": supply});
    assert_eq!(bank.read("/v1/supply"), json!({"assets": [euro]}));
    assert_eq!(ok(post(&bank, "/v1/issue", &issue))["reason"], "not_the_issuer");

    let stop = json!({"reference": "STOP", "account": id, "only": "credits"});
    for (path, body) in [
        ("/v1/issue", with(&issue, "to", id.clone())),
        ("/v1/redeem", with(&issue, "amount", 0)),
        ("/v1/suspend", with(&stop, "only", "both")),
        ("/v1/reinstate", stop.clone()),
    ] {
        refused(400, "malformed", post(&issuer, path, &body));
    }
    let pay = |by: &Gateway, name| ok(by.pay(&json!({"reference": name, "to": id, "amount": 1})));
    assert_eq!(ok(post(&issuer, "/v1/suspend", &stop))["account"], id);
    assert_eq!(pay(&issuer, "A")["reason"], "receiver_suspended");
    ok(post(&issuer, "/v1/reinstate", &json!({"reference": "GO", "account": id})));
    assert_eq!(ok(post(&issuer, "/v1/suspend", &stop))["earlier"], true);
    assert_eq!(pay(&issuer, "B")["outcome"], "settled");
}

#[test]
fn terms_settle_whole_and_once_and_no_later_attempt_calls_them_rejected() {
    let sandbox = Sandbox::new();
    let _net = issuing(&sandbox, &open(Why::TermsCheck, quick(1)));
    let [(alder, a), (birch, b), (house, h)] =
        [("alder", ""), ("birch", "--dated"), ("house", "")].map(|it| member(&sandbox, it.0, it.1));
    let csv = format!("from,to,amount,\n{a},{h},300,\n{b},{h},500,\n{h},{a},700,\n");
    std::fs::write(sandbox.path("cycle.csv"), csv).unwrap();
    sandbox.ok("terms draw cycle.csv --name CYCLE --settler house --out cycle.json");
    let terms: Value =
        serde_json::from_slice(&std::fs::read(sandbox.path("cycle.json")).unwrap()).unwrap();
    let call = |by: &Gateway, path: &str| post(by, &format!("/v1/terms/{path}"), &terms);

    for (by, path) in [(&house, "hold?seconds=600"), (&alder, "hold"), (&alder, "settle")] {
        refused(400, "malformed", call(by, path));
    }
    let foreign = with(&terms, "network", "00".repeat(32));
    refused(400, "malformed", post(&alder, "/v1/terms/hold?seconds=600", &foreign));
    let held = ok(call(&alder, "hold?seconds=600"));
    assert_eq!(ok(call(&alder, "hold?seconds=600")), earlier(&held));
    assert_eq!(ok(call(&birch, "check"))["state"], "waiting");
    let failed = ok(call(&house, "settle"));
    let cause = json!([failed["outcome"], failed["reason"], failed["leg"]]);
    assert_eq!(cause, json!(["rejected", "no_such_hold", 2]));
    assert_eq!([&alder, &birch, &house].map(balance), [700, 1000, 1000]);

    assert_eq!(ok(call(&birch, "hold?seconds=600"))["outcome"], "held");
    assert_eq!(ok(call(&house, "check"))["state"], "ready");
    assert_eq!(ok(call(&house, "settle")), failed);
    let shortened = with(&terms, "legs", json!([terms["legs"][0]]));
    assert_eq!(ok(post(&house, "/v1/terms/settle?attempt=2", &shortened))["outcome"], "rejected");
    refused(400, "malformed", call(&house, "settle?attempt=4"));
    refused(409, "conflict", call(&house, "settle?attempt=2"));
    let settled = ok(call(&house, "settle?attempt=3"));
    assert_eq!(settled["outcome"], "settled");
    assert_eq!(ok(call(&house, "settle?attempt=3")), settled);
    for other in ["settle", "settle?attempt=4"] {
        assert_eq!(ok(call(&house, other)), settled);
    }
    assert_eq!(ok(call(&alder, "hold?seconds=600"))["outcome"], "settled");
    assert_eq!([&alder, &birch, &house].map(balance), [1400, 500, 1100]);
}

/// Terms that `house` settles, whose legs are the lines of `csv`.
fn draw(sandbox: &Sandbox, name: &str, csv: &str) -> Value {
    std::fs::write(sandbox.path("legs.csv"), format!("from,to,amount\n{csv}")).unwrap();
    sandbox.ok(&format!("terms draw legs.csv --name {name} --settler house --out {name}.json"));
    serde_json::from_slice(&std::fs::read(sandbox.path(&format!("{name}.json"))).unwrap()).unwrap()
}

#[test]
fn no_other_order_takes_a_reference_of_an_attempt() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&open(Why::TermsCheck, quick(1)));
    let [(alder, a), (house, h)] = ["alder", "house"].map(|it| member(&sandbox, it, ""));
    let terms = draw(&sandbox, "CYCLE", &format!("{a},{h},300\n{h},{a},100\n"));
    ok(post(&alder, "/v1/terms/hold?seconds=600", &terms));
    let pay = |reference: &str| house.pay(&json!({"reference": reference, "to": a, "amount": 1}));
    for text in ["CYCLE/1/-1", "CYCLE/1/-2"] {
        assert_eq!(ok(pay(text))["outcome"], "settled");
    }
    assert_eq!(ok(post(&house, "/v1/terms/check", &terms))["state"], "ready");

    // A draft shows the references before they are used.
    sandbox.ok("terms settle CYCLE.json --from house --draft draft");
    let draft: Value = std::fs::read_to_string(sandbox.path("draft")).unwrap().parse().unwrap();
    let references = [0, 1].map(|it| draft["payments"][it]["reference"].as_str().unwrap());
    let other = ok(alder.pay(&json!({"reference": "OTHER", "to": h, "amount": 5, "hold": 600})));
    for hex in references {
        refused(400, "malformed", pay(hex));
        refused(
            400,
            "malformed",
            post(&house, "/v1/issue", &json!({"reference": hex, "amount": 1})),
        );
        std::fs::write(sandbox.path("day.csv"), format!("to,amount,reference\n{a},1,{hex}\n"))
            .unwrap();
        let accept = format!("hold accept {} --reference {hex}", other["id"].as_str().unwrap());
        for command in [
            &format!("transfer --to alder --amount 1 --reference {hex}"),
            &format!("payment draft --to alder --amount 1 --reference {hex} --out stray"),
            "pay day.csv",
            "pay day.csv --atomic",
            "payment draft day.csv --atomic --out stray",
            &accept,
            &format!("{accept} --draft stray"),
        ] {
            let said = shell(&sandbox, &format!("! keyturn {command} --from house 2>&1"));
            assert!(said.contains("is kept for the settlement of terms"), "{command}: {said}");
        }
        sandbox.ok(&format!(
            "payment draft --from house --to alder --amount 1 --reference EDITED --out {hex}"
        ));
        shell(&sandbox, &format!("sed -i s/EDITED/{hex}/ {hex}"));
        for place in ["", "--offline"] {
            let said = sandbox.fails(
                "bad_input",
                &format!("payment sign {hex} --from house --out stray {place}"),
            );
            assert!(said.contains("is kept for the settlement of terms"), "{said}");
        }
    }
    assert_eq!(ok(post(&house, "/v1/terms/settle", &terms))["outcome"], "settled");
    assert_eq!([&alder, &house].map(balance), [797, 1198]);

    let legs = ok(post(&alder, "/v1/terms/check", &terms))["legs"].take();
    assert_eq!(legs[1]["reference"], references[1]);
    for party in ["alder", "house"] {
        let statement = sandbox.ok(&format!("account statement {party}")).to_string();
        assert!(
            [0, 1].iter().all(|&it| statement.contains(legs[it]["reference"].as_str().unwrap()))
        );
    }
    assert_eq!(house.read(&format!("/v1/payments/{}", references[1]))["outcome"], "settled");
}

#[test]
fn terms_that_have_lost_or_gained_a_leg_conflict_with_those_that_have_settled() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&quick(1));
    let [(alder, a), (house, h)] = ["alder", "house"].map(|it| member(&sandbox, it, ""));
    let terms = draw(&sandbox, "CYCLE", &format!("{a},{h},300\n{h},{a},100\n"));
    ok(post(&alder, "/v1/terms/hold?seconds=600", &terms));
    assert_eq!(ok(post(&house, "/v1/terms/settle", &terms))["outcome"], "settled");
    let [first, second] = [0, 1].map(|it| &terms["legs"][it]);
    for legs in [json!([first]), json!([first, second, second])] {
        refused(409, "conflict", post(&house, "/v1/terms/settle", &with(&terms, "legs", legs)));
    }
    assert_eq!([&alder, &house].map(balance), [800, 1200]);
}

#[test]
fn terms_that_have_settled_with_an_ordinary_hold_are_never_called_rejected() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&quick(1));
    let [(alder, a), (house, h)] = ["alder", "house"].map(|it| member(&sandbox, it, ""));
    let settle =
        |terms, attempt| post(&house, &format!("/v1/terms/settle?attempt={attempt}"), terms);
    let mixed = draw(&sandbox, "MIXED", &format!("{a},{h},300\n{a},{h},100\n"));
    let plain = draw(&sandbox, "PLAIN", &format!("{a},{h},300\n"));
    ok(post(&alder, "/v1/terms/hold?seconds=600&leg=2", &mixed));
    for (name, terms) in [("MIXED/1", &mixed), ("PLAIN/1", &plain)] {
        ok(alder.pay(&json!({"reference": name, "to": h, "amount": 300, "hold": 600})));
        let settled = ok(settle(terms, 1));
        assert_eq!(settled["outcome"], "settled");
        assert_eq!(ok(settle(terms, 1)), settled);
        assert_eq!(ok(settle(terms, 2)), settled);
    }
    assert_eq!([&alder, &house].map(balance), [300, 1700]);
}

#[test]
fn terms_with_only_ordinary_holds_are_not_called_failed() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&open(Why::TermsCheck, quick(1)));
    let [(alder, a), (house, h)] = ["alder", "house"].map(|it| member(&sandbox, it, ""));
    let terms = draw(&sandbox, "PLAIN", &format!("{a},{h},300\n"));
    ok(alder.pay(&json!({"reference": "PLAIN/1", "to": h, "amount": 300, "hold": 600})));
    let state = || ok(post(&house, "/v1/terms/check", &terms))["state"].take();
    assert_eq!(state(), "unbound");
    assert_eq!(ok(post(&house, "/v1/terms/settle", &terms))["outcome"], "settled");
    assert_eq!(state(), "settled");
}

#[test]
fn shortened_terms_with_only_ordinary_holds_are_not_called_settled() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&open(Why::TermsCheck, quick(1)));
    let [(alder, a), (house, h)] = ["alder", "house"].map(|it| member(&sandbox, it, ""));
    let terms = draw(&sandbox, "PLAIN", &format!("{a},{h},300\n{h},{a},100\n"));
    ok(alder.pay(&json!({"reference": "PLAIN/1", "to": h, "amount": 300, "hold": 600})));
    assert_eq!(ok(post(&house, "/v1/terms/settle", &terms))["outcome"], "settled");
    let shortened = with(&terms, "legs", json!([terms["legs"][0]]));
    refused(409, "conflict", post(&house, "/v1/terms/settle", &shortened));
    assert_eq!(ok(post(&alder, "/v1/terms/check", &shortened))["state"], "conflict");
}

#[test]
fn settled_terms_are_told_from_shortened_ones_after_nodes_have_pruned_their_holds() {
    let sandbox = Sandbox::new();
    let net =
        sandbox.network(&open(Why::TermsCheck, Init { body_blocks: Some(1), ..short_window(1) }));
    let (alder, a) = member(&sandbox, "alder", "");
    let cycles = [("house", ""), ("dated", "--dated")].map(|(name, kind)| {
        let (house, h) = member(&sandbox, name, kind);
        let terms =
            with(&draw(&sandbox, name, &format!("{a},{h},300\n{h},{a},100\n")), "settler", h);
        let hold = ok(post(&alder, "/v1/terms/hold?seconds=300", &terms))["id"].take();
        (ok(post(&house, "/v1/terms/settle", &terms)), house, terms, hold)
    });
    wait_blocks(&net, 0, 45);
    prune(&sandbox, &net);
    for (settled, house, terms, hold) in cycles {
        refused(503, "pruned", house.get(&format!("/v1/holds/{}", hold.as_str().unwrap())));
        let shortened = with(&terms, "legs", json!([terms["legs"][0]]));
        for path in ["/v1/terms/settle", "/v1/terms/settle?attempt=2"] {
            refused(409, "conflict", post(&house, path, &shortened));
            assert_eq!(ok(post(&house, path, &terms)), settled);
        }
        let state = |it| ok(post(&alder, "/v1/terms/check", it))["state"].take();
        assert_eq!([&terms, &shortened].map(state), ["settled", "conflict"]);
        assert_eq!(balance(&house), 1200);
    }
}

#[test]
fn a_gateway_draws_up_the_same_terms_as_the_command_line() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&quick(1));
    let (house, h) = member(&sandbox, "house", "");
    let a = sandbox.ok("account show test:1")["id"].take();
    let (own, held) =
        (json!({"from": h, "to": a, "amount": "1"}), json!({"from": a, "to": h, "amount": 3}));
    let request = json!({"name": "CYCLE", "settler": h, "legs": [own, held]});
    let file = draw(&sandbox, "CYCLE", &format!("{h},{a},1\n{a},{h},3\n"));
    assert_eq!(ok(post(&house, "/v1/terms/draw", &request)), file);
    for (field, value) in [
        ("name", json!(" ")),
        ("settler", json!("house")),
        ("legs", json!([])),
        ("legs", json!([own])),
        ("legs", json!(vec![&held; 257])),
        ("legs", json!([with(&held, "amount", 2.5)])),
        ("legs", json!([with(&held, "memo", "A")])),
    ] {
        refused(400, "malformed", post(&house, "/v1/terms/draw", &with(&request, field, value)));
    }
}
