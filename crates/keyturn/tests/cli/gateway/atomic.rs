//! Lists that settle whole or not at all.

use std::thread;

use serde_json::{Value, json};

use super::clearing::{balance, member, post};
use super::{Gateway, earlier, ok, orders, refused, with};
use crate::paying::short_window;
use crate::support::{Sandbox, quick, wait_blocks};

fn pay_all(gateway: &Gateway, payments: &[Value]) -> (u16, Value) {
    post(gateway, "/v1/atomic", &json!({"payments": payments}))
}

fn each(answer: &Value, field: &str) -> Vec<Value> {
    answer["payments"].as_array().unwrap().iter().map(|it| it[field].clone()).collect()
}

#[test]
fn a_list_settles_whole_and_once_or_moves_nothing() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&quick(1));
    for (name, kind) in [("lasting", ""), ("dated", "--dated")] {
        let ((bank, _), order) = (member(&sandbox, name, kind), orders(&sandbox));
        let created = (name == "dated").then(|| bank.read("/v1/account")["time"].take());
        let order = |name: &str, amount| with(&order(name, amount), "created", created.clone());
        let list = Vec::from_iter((0..256).map(|it| order(&format!("{it:A<256}"), 1)));
        let settled = ok(pay_all(&bank, &list));
        assert_eq!(each(&settled, "outcome"), ["settled"; 256]);
        assert_eq!(each(&settled, "earlier"), [const { Value::Null }; 256]);
        let again = Vec::from_iter(settled["payments"].as_array().unwrap().iter().map(earlier));
        assert_eq!(ok(pay_all(&bank, &list)), json!({"outcome": "settled", "payments": again}));

        let stray = [order("B", 1), with(&order("C", 1), "to", "ab".repeat(32))];
        let unfunded = [order("D", 700), order("E", 700)];
        for _ in 0..2 {
            let reasons = each(&ok(pay_all(&bank, &stray)), "reason");
            assert_eq!(reasons, ["bulk_failed", "unknown_receiver"]);
            assert_eq!(ok(pay_all(&bank, &unfunded))["outcome"], "rejected");
        }

        let changed = with(&list[0], "amount", 2);
        for pair in [[&order("F", 1), &list[0]], [&stray[0], &list[0]], [&order("G", 1), &changed]]
        {
            let said = refused(409, "conflict", pay_all(&bank, &pair.map(Value::clone)));
            assert_eq!(said["first"]["id"], again[0]["id"]);
        }
        assert_eq!(balance(&bank), 744);
    }
}

#[test]
fn a_list_that_could_be_read_in_two_ways_sends_nothing() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&quick(1));
    let ((bank, id), order) = (member(&sandbox, "bank", ""), orders(&sandbox));
    let many = Vec::from_iter((0..257).map(|it| order(&format!("PAY-{it}"), 1)));
    let beside = |other| vec![order("A", 1), other];
    for list in [
        Vec::new(),
        many,
        beside(order("A", 1)),
        beside(order("B", 0)),
        beside(json!(["B", id, 1, null, null])),
        beside(with(&order("B", 1), "hold", 60)),
        beside(with(&order("B", 1), "created", 5)),
    ] {
        refused(400, "malformed", pay_all(&bank, &list));
    }
    assert_eq!(balance(&bank), 1000);
}

#[test]
fn an_old_dated_list_keeps_its_outcome_and_one_with_an_old_unpaid_member_moves_nothing() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&short_window(1));
    let ((bank, _), order) = (member(&sandbox, "bank", "--dated"), orders(&sandbox));
    let new = |name| with(&order(name, 1), "created", bank.read("/v1/account")["time"].take());
    // The floor rises only to the time of a payment that was made.
    let [unsent, a, b] = ["C", "A", "B"].map(new);
    let ids = each(&ok(pay_all(&bank, &[a.clone(), b.clone()])), "id");
    wait_blocks(&net, 0, 90);
    ok(bank.pay(&new("D")));
    assert_eq!(each(&ok(pay_all(&bank, &[a.clone(), b])), "id"), ids);
    refused(410, "too_old", pay_all(&bank, &[new("E"), unsent]));
    refused(409, "conflict", pay_all(&bank, &[new("F"), a]));
    assert_eq!(balance(&bank), 997);
}

#[test]
fn a_list_with_a_member_that_is_too_old_does_not_hide_one_that_has_settled() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&short_window(1));
    let ((bank, _), order) = (member(&sandbox, "bank", "--dated"), orders(&sandbox));
    let new = |name| with(&order(name, 1), "created", bank.read("/v1/account")["time"].take());
    let [unsent, a] = ["C", "A"].map(new);
    ok(bank.pay(&a));
    wait_blocks(&net, 0, 90);
    // Unlike the others, it lies above the floor.
    let b = new("B");
    let id = ok(bank.pay(&b))["id"].take();
    let with_unsent = |other| refused(409, "conflict", pay_all(&bank, &[unsent.clone(), other]));
    assert_eq!(with_unsent(b.clone())["first"]["id"], id);
    assert_eq!(each(&ok(pay_all(&bank, &[a, b])), "id")[1], id);
    // Another gateway pays just after this one has read the account.
    let (copy, d) = (Gateway::start(&sandbox, "--from bank"), new("D"));
    let id = ok(copy.pay(&d))["id"].take();
    assert_eq!(with_unsent(d)["first"]["id"], id);
}

#[test]
fn of_two_overlapping_lists_at_two_copies_one_settles_after_a_rekey() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&quick(4));
    let copies = [member(&sandbox, "bank", "").0, Gateway::start(&sandbox, "--from bank")];
    sandbox.ok("account rekey bank --without-backup --suite lattice");
    let order = orders(&sandbox);
    for round in 0..10 {
        let mut statuses = thread::scope(|scope| {
            let calls = [0, 1].map(|it| {
                let names = [format!("OWN-{round}-{it}"), format!("BOTH-{round}")];
                let (copy, list) = (&copies[it], names.map(|name| order(&name, 1)));
                scope.spawn(move || pay_all(copy, &list).0)
            });
            calls.map(|it| it.join().unwrap())
        });
        statuses.sort_unstable();
        assert_eq!(statuses, [200, 409]);
    }
    assert_eq!(balance(&copies[0]), 980);
}
