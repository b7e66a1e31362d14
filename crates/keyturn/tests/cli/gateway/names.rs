//! Paying, cancelling and looking up agree on a payment's names, whatever the order and the account.
//!
//! Only a network that began before protocol version 7 has orders under other spellings, so these are open.

use std::fs;

use keyturn::localnet::Localnet;
use keyturn_api::ErrorCode;
use keyturn_chain::{AccountId, Details, Reference};
use keyturn_client::{Name, Payment};
use keyturn_crypto::Hash;
use keyturn_names::Claim;
use reqwest::Method;
use serde::Deserialize;
use serde_json::{Value, json};

use super::iso20022::{by_txid, message, met, start};
use super::{Gateway, ok, orders, refused, send, with};
use crate::operators::{activation, api, pass};
use crate::paying::short_window;
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, at_version, quick, until, wait_blocks};
use crate::wallets::{balance, send_unchecked, with_bank, with_old_bank};

/// The Python client is held to the same file.
const CASES: &str = include_str!("../../../../../golden/names.json");

/// An earlier release has made an `order` under the text `first`, and this one is given it as `again`.
#[derive(Debug, Deserialize)]
struct Case {
    first: String,
    again: String,
    order: String,
    account: String,
}

/// The reference under which an earlier release sent `text`.
fn hashed(text: &str) -> String {
    format!("{:.32}", Hash::raw(text.as_bytes()))
}

fn with_issuing_bank(kind: &str) -> (Sandbox, Localnet) {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&at_version(6, short_window(1)));
    let dated = if kind == "dated" { "--dated" } else { "" };
    sandbox.ok(&format!("account new bank --suite classical {dated}"));
    sandbox.ok("account open bank --from test:0 --amount 1000");
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--asset EUR --decimals 2 --issuer bank"));
    (sandbox, net)
}

/// A case whose first order has had its outcome.
struct Made<'a> {
    sandbox: &'a Sandbox,
    case: Case,
    created: Option<String>,
    id: Value,
}

impl<'a> Made<'a> {
    fn new(sandbox: &'a Sandbox, case: Case) -> Self {
        let now = || sandbox.ok("account show bank")["time"].as_i64().unwrap();
        let created = (case.account == "dated" && case.order != "issue")
            .then(|| jiff::Timestamp::from_millisecond(now()).unwrap().to_string());
        let mut made = Self { sandbox, case, created, id: Value::Null };
        if made.case.order == "pay" {
            made.draft_cancellation();
        }
        made.id = sandbox.run(&made.command(&hashed(&made.case.first), 0)).1["id"].take();
        assert!(made.id.is_string(), "{:?}", made.case);
        made
    }

    fn amount(&self) -> u64 {
        if self.case.order == "overdraft" { 1_000_000 } else { 5 }
    }

    fn dating(&self) -> String {
        self.created.as_ref().map(|it| format!("--created {it}")).unwrap_or_default()
    }

    fn command(&self, name: &str, more: u64) -> String {
        let verb = match self.case.order.as_str() {
            "issue" => "account issue",
            "hold" => "transfer --to test:1 --hold 1500",
            _ => "transfer --to test:1",
        };
        let (amount, dating) = (self.amount() + more, self.dating());
        format!("{verb} --from bank --amount {amount} --reference {name} {dating}")
    }

    fn post(&self, gateway: &Gateway, more: u64) -> (u16, Value) {
        let (name, amount) = (&self.case.again, self.amount() + more);
        if self.case.order == "issue" {
            let body = json!({"reference": name, "amount": amount});
            return send(gateway.request(Method::POST, "/v1/issue").json(&body));
        }
        let mut body = orders(self.sandbox)(name, amount);
        self.created.iter().for_each(|it| body["created"] = json!(it));
        gateway.pay(&if self.case.order == "hold" { with(&body, "hold", 1500) } else { body })
    }

    fn cancellation(&self) -> String {
        hashed(&self.case.again)
    }

    /// Withdraws a draft under `again`, such as an earlier release has made under any spelling.
    fn draft_cancellation(&self) {
        let (sandbox, file) = (self.sandbox, self.cancellation());
        let payment = format!("--to test:1 --amount 5 --reference {file} {}", self.dating());
        sandbox.ok(&format!("payment draft --from bank {payment} --out draft"));
        let draft = fs::read_to_string(sandbox.path("draft")).unwrap();
        let respelt =
            draft.replacen(&format!("\"{file}\""), &json!(self.case.again).to_string(), 1);
        fs::write(sandbox.path("draft"), respelt).unwrap();
        sandbox.ok(&format!("payment cancel draft --out {file}"));
        sandbox.ok(&format!("payment sign {file} --from bank --out {file}"));
    }

    fn is_met_by_each_repeat(&self, gateway: &Gateway) {
        let Self { sandbox, case, id, .. } = self;
        assert_eq!(&sandbox.run(&self.command(&case.again, 0)).1["id"], id, "{case:?}");
        assert_eq!(&ok(self.post(gateway, 0))["id"], id, "{case:?}");
        let said = sandbox.fails("conflict", &self.command(&case.again, 1));
        assert!(said.contains(id.as_str().unwrap()), "{case:?}: {said}");
        assert_eq!(&refused(409, "conflict", self.post(gateway, 1))["first"]["id"], id, "{case:?}");
        if case.order == "pay" {
            let shop = sandbox.ok("account show test:1")["id"].take();
            let (column, cell) =
                self.created.as_ref().map(|it| (",created", format!(",{it}"))).unwrap_or_default();
            let rows = format!("to,amount,reference{column}\n{shop},5,{}{cell}\n", case.again);
            fs::write(sandbox.path("rows.csv"), rows).unwrap();
            for verb in ["pay", "pay --atomic", "payment draft --out none"] {
                let said = sandbox.ok(&format!("{verb} rows.csv --from bank"));
                assert_eq!(said["earlier"], 1, "{case:?}: {verb}: {said}");
            }
        }
    }

    fn is_found_by_each_look_up(&self, gateway: &Gateway) {
        let Self { sandbox, case, id, .. } = self;
        let named = format!("--from bank --reference {} --allow-rejected", case.again);
        assert_eq!(&sandbox.ok(&format!("receipt get {named} --out proof"))["id"], id, "{case:?}");
        sandbox.ok(&format!("receipt verify proof {named}"));
        let query = self.created.as_ref().map(|it| format!("?created={it}")).unwrap_or_default();
        let path = format!("/v1/payments/{}{query}", case.again.replace('/', "%2F"));
        assert_eq!(&gateway.read(&path)["id"], id, "{case:?}");
    }

    fn is_not_withdrawn(&self) {
        let (_, said) = self.sandbox.run(&format!("payment submit {}", self.cancellation()));
        assert_eq!(said["not_withdrawn"][0]["id"], self.id, "{:?}: {said}", self.case);
    }
}

fn every_route_agrees(kind: &str) {
    let (sandbox, net) = with_issuing_bank(kind);
    let gateway = Gateway::start(&sandbox, "--from bank");
    until("it has its index", || gateway.metric("indexed_height") > 0);
    let mut all = Vec::new();
    for case in serde_json::from_str::<Vec<Case>>(CASES).unwrap() {
        if case.account == kind {
            let made = Made::new(&sandbox, case);
            made.is_met_by_each_repeat(&gateway);
            made.is_found_by_each_look_up(&gateway);
            all.push(made);
        }
    }
    let before = balance(&sandbox);
    // A dated account's floor then has them all, and this machine has no index.
    wait_blocks(&net, 0, 45);
    sandbox.forget_anchors();
    for made in &all {
        made.is_met_by_each_repeat(&gateway);
        if made.case.order == "pay" {
            made.is_not_withdrawn();
        }
        made.is_found_by_each_look_up(&gateway);
    }
    assert_eq!((before, balance(&sandbox)), (970, 970));
}

#[test]
fn every_route_of_a_lasting_account_sees_the_same_names() {
    every_route_agrees("lasting");
}

#[test]
fn every_route_of_a_dated_account_sees_the_same_names() {
    every_route_agrees("dated");
}

#[test]
fn a_rejection_hides_no_dated_payment_under_another_spelling_from_a_repeat() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&at_version(6, quick(1)));
    sandbox.ok("account new bank --suite classical --dated");
    sandbox.ok("account open bank --from test:0 --amount 10");
    let now = sandbox.ok("account show bank")["time"].as_i64().unwrap();
    let created = jiff::Timestamp::from_millisecond(now).unwrap();
    let pay = |name: &str| {
        let payment = format!("--amount 100 --reference {name} --created {created}");
        sandbox.run(&format!("transfer --from bank --to test:1 {payment}")).1
    };
    assert_eq!(pay("SUPPLIERXXX/1")["outcome"], "rejected");
    sandbox.ok("transfer --from test:0 --to bank --amount 1000");
    let paid = pay(&hashed("Supplier/1"));
    assert_eq!(paid["outcome"], "settled");
    assert_eq!(pay("SUPPLIERXXX/1")["id"], paid["id"]);
}

#[test]
fn an_old_draft_that_settles_long_after_the_raise_is_not_paid_again() {
    let (sandbox, net) = with_bank(&at_version(6, short_window(1)));
    let (gateway, order) = (start(&sandbox, "BBBBFRPP", "test:1"), orders(&sandbox));
    let payment = "--from bank --to test:1 --amount 100 --reference";
    let olds = ["Supplier/1", "supplier/2"];
    for old in olds.map(hashed) {
        sandbox.ok(&format!("payment draft {payment} {old} --valid-hours 1 --out {old}"));
        sandbox.ok(&format!("payment sign {old} --from bank --out {old}"));
    }
    sandbox.raise(&net, 7);
    wait_blocks(&net, 0, 45);
    // These bring both indexes beyond the end of all short orders.
    ok(gateway.pay(&order("SUPPLIERXXX/3", 100)));
    sandbox.ok(&format!("transfer {payment} SUPPLIERXXX/4"));
    for old in olds {
        sandbox.ok(&format!("payment submit {}", hashed(old)));
        let right = old.to_uppercase().replace('/', "XXX/");
        let repeat = ok(gateway.pay(&order(&right, 100)));
        assert_eq!(repeat["earlier"], true, "{old}");
        assert_eq!(sandbox.ok(&format!("transfer {payment} {right}"))["id"], repeat["id"]);
        let found = sandbox.ok(&format!("receipt get --from bank --reference {right}"));
        assert_eq!(found["id"], repeat["id"]);
    }
    assert_eq!(balance(&sandbox), 600);
}

#[test]
#[ignore = "needs release 0.5.0, in KEYTURN_RELEASE_0_5"]
fn an_issue_that_the_index_of_release_0_5_has_left_out_is_not_made_again() {
    let (sandbox, _net) = with_issuing_bank("lasting");
    let issue = "account issue --from bank --amount 5 --reference";
    let first = sandbox.ok(&format!("{issue} {}", hashed("Emission/1")));
    let mut old = sandbox.command(&std::env::var("KEYTURN_RELEASE_0_5").unwrap());
    old.args(format!("{issue} EMISSIONXXX/2 --network net/network.json").split(' '));
    assert!(old.status().unwrap().success());
    assert_eq!(sandbox.ok(&format!("{issue} EMISSIONXXX/1"))["id"], first["id"]);
    assert_eq!(balance(&sandbox), 1010);
}

#[test]
fn with_its_statement_pruned_a_claim_is_not_taken_for_the_outcome_of_its_transaction() {
    let (sandbox, net) = with_bank(&at_version(6, quick(1)));
    let bank: AccountId = sandbox.ok("account show bank")["id"].as_str().unwrap().parse().unwrap();
    let claim = Claim::lock(hashed("AAAADEFF/TX-1").parse::<Reference>().unwrap());
    let claim = Payment {
        details: Details { created: None, memo: claim.memo },
        ..Payment::new(Name::lasting(claim.reference), Claim::action(bank))
    };
    send_unchecked(&sandbox, &net, "bank", &claim);
    let node = Relay::new(api(&net, 0), "statement", Fault::Refuse(ErrorCode::Pruned));
    let gateway = Gateway::start(&sandbox, &format!("--from bank --node {}", node.url));
    for name in ["AAAADEFFXXX/TX-1", "AAAADEFF/TX-1"] {
        let get = format!("receipt get --from bank --reference {name} --node {}", node.url);
        sandbox.fails("pruned", &get);
        refused(503, "pruned", gateway.get(&format!("/v1/payments/{}", name.replace('/', "%2F"))));
    }
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_transaction_meets_an_old_spelling_of_its_uetr_and_its_short_bic_in_quotes() {
    let (sandbox, net) = with_old_bank(&at_version(4, quick(1)));
    let uetr = |number| format!("3f2b8c1e-7a45-4d09-9b6e-00000000000{number}");
    let pay = |name: &str, amount| {
        let payment = format!("--to test:1 --amount {amount} --reference {}", hashed(name));
        sandbox.ok(&format!("transfer --from bank {payment}"));
    };
    pay(&uetr(1).to_uppercase(), 100);
    pay(&format!("{{{}}}", uetr(2)), 100);
    pay(&format!("urn:uuid:{}", uetr(3)), 100);
    pay("\"AAAADEFF/TX-1\"", 100);
    sandbox.upgrade(&net);
    pay("\"AAAADEFF/TX-2\"", 100);
    pay("\"AAAADEFF/TX-3\"", 99);
    let gateway = start(&sandbox, "BBBBFRPP", "test:1");
    for number in 1..=3 {
        assert_eq!(met(&gateway, &message(&[(number, "1")])), "settled");
        assert_eq!(met(&gateway, &by_txid().replace("TX-1", &format!("TX-{number}"))), "settled");
    }
    assert_eq!(balance(&sandbox), 401);
}
