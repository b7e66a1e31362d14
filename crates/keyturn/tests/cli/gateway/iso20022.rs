//! A core system that speaks ISO 20022.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use keyturn::localnet::{Init, Localnet};
use keyturn_chain::{Action, Amount, format_time};
use keyturn_client::{Client, Payment, ReferenceText, Teller, Wallet};
use keyturn_payments::period::now_ms;
use reqwest::Method;
use serde_json::Value;

use super::spellings::hashed;
use super::{Gateway, ok, orders, refused, send, with};
use crate::operators::{activation, api, pass};
use crate::paying::short_window;
use crate::relay::{Fault, LOG, Relay};
use crate::support::{Sandbox, ask, at_version, quick, until, version_4, wait_blocks};
use crate::wallets::pay_one;
use crate::wallets::sent_record::prune;
use crate::wallets::{balance, with_bank};

const TRANSFER: &str = include_str!("../../../../iso20022/tests/iso20022/transfer.xml");

/// A gateway in whose directory `agent` has the account `to`.
pub fn start(sandbox: &Sandbox, agent: &str, to: &str) -> Gateway {
    let id = sandbox.ok(&format!("account show {to}"))["id"].take();
    std::fs::write(sandbox.path("agents.csv"), format!("agent,account\n{agent},{id}\n")).unwrap();
    sandbox.ok("member key --from bank --no-publish");
    Gateway::start(sandbox, "--from bank --currency EUR --directory agents.csv")
}

/// Each transaction is the end of a UETR, and an amount.
pub fn message(transactions: &[(u32, &str)]) -> String {
    let one =
        &TRANSFER[TRANSFER.find("<CdtTrfTxInf>").unwrap()..TRANSFER.find("</FIToFI").unwrap()];
    let each = |(end, sum): &(u32, &str)| {
        one.replace("0001<", &format!("{end:04}<")).replace("12.50", sum)
    };
    let all = TRANSFER.replace(one, &String::from_iter(transactions.iter().map(each)));
    all.replace("<NbOfTxs>1", &format!("<NbOfTxs>{}", transactions.len()))
}

pub fn post(gateway: &Gateway, text: &str) -> (u16, Value) {
    send(gateway.request(Method::POST, "/v1/iso20022").body(text.to_owned()))
}

/// The texts of the elements that have one of `tags`.
pub fn texts(xml: &Value, tags: &[&str]) -> String {
    let elements = xml.as_str().unwrap().split('<').filter_map(|it| it.split_once('>'));
    Vec::from_iter(elements.filter(|it| tags.contains(&it.0)).map(|it| it.1)).join(" ")
}

#[track_caller]
pub fn statuses(gateway: &Gateway, text: &str) -> String {
    texts(&ok(post(gateway, text)), &["TxSts", "Cd"])
}

/// The outcome of the payment that keeps a transaction of `text` from having a status.
#[track_caller]
pub fn met(gateway: &Gateway, text: &str) -> Value {
    refused(409, "conflict", post(gateway, text))["first"]["outcome"].take()
}

#[test]
fn each_transaction_is_paid_once_or_rejected_and_the_statement_books_those_that_moved() {
    let (sandbox, _net) = with_bank(&quick(1));
    let gateway = start(&sandbox, "BBBBFRPP", "test:1");
    let day = message(&[(1, "1.25"), (2, "0.001"), (3, "99")]);
    for _ in 0..2 {
        assert_eq!(statuses(&gateway, &day), "ACSC RJCT CH20 RJCT AM04");
    }
    let first = gateway.read("/v1/payments/3f2b8c1e-7a45-4d09-9b6e-000000000001");
    let other = texts(&ok(post(&gateway, &message(&[(1, "2")]))), &["Cd", "AddtlInf"]);
    assert!(other.starts_with("AM05") && other.contains(first["id"].as_str().unwrap()), "{other}");
    refused(400, "malformed", post(&gateway, "<Document/>"));
    refused(501, "not_configured", post(&Gateway::start(&sandbox, "--from bank"), &day));
    assert_eq!(balance(&sandbox), 875);

    let request = gateway.request(Method::GET, "/v1/statement").header("Accept", "application/xml");
    let statement = ok(send(request));
    assert_eq!(
        texts(&statement, &[r#"Amt Ccy="EUR""#, "CdtDbtInd", "Ustrd"]).split(" ~").next(),
        Some("0.00 CRDT 8.75 CRDT 10.00 CRDT 1.25 DBIT EUR 1.25 BBBBFRPPXXX")
    );
}

#[test]
fn copies_with_different_directories_give_each_transaction_one_status_also_at_once() {
    let (sandbox, _net) = with_bank(&quick(1));
    let [old, moved, lacking] =
        [("BBBBFRPP", "test:1"), ("BBBBFRPP", "test:2"), ("CCCCITRR", "test:3")]
            .map(|(agent, to)| start(&sandbox, agent, to));
    let [paid, rejected] = [1, 2].map(|end| message(&[(end, "1")]));
    assert_eq!([&old, &moved, &lacking].map(|it| statuses(it, &paid)), ["ACSC"; 3]);
    assert_eq!([&lacking, &old].map(|it| statuses(it, &rejected)), ["RJCT CNOR", "RJCT AM05"]);

    let many = &message(&Vec::from_iter((100..400).map(|end| (end, "0.01"))));
    let [one, other] = std::thread::scope(|scope| {
        let each = [&old, &lacking].map(|it| scope.spawn(move || ok(post(it, many))));
        each.map(|it| texts(&it.join().unwrap(), &["TxSts"]))
    });
    assert_eq!(one, other);
    assert_eq!(balance(&sandbox), 900 - one.matches("ACSC").count() as u64);
}

#[test]
fn the_chains_own_code_and_decimals_count() {
    let (sandbox, net) = with_bank(&quick(1));
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--asset EUR --decimals 3 --issuer test:0"));
    let other = "gateway --from bank --token-file token --listen 127.0.0.1:0 --currency USD";
    assert!(sandbox.fails("bad_input", other).contains("holds EUR"));
    let gateway = start(&sandbox, "BBBBFRPP", "test:1");
    assert_eq!(statuses(&gateway, &message(&[(1, "0.125")])), "ACSC");
    assert_eq!(balance(&sandbox), 875);
}

/// As [`message`], with `time` as each transaction's time of acceptance.
fn accepted_at(time: u64, transactions: &[(u32, &str)]) -> String {
    message(transactions).replace("2025-01-04T09:00:00.250Z", &format_time(time))
}

/// A dated account, its gateway, and the time of its opening.
fn with_dated_bank() -> (Sandbox, Localnet, Gateway, u64) {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&short_window(1));
    sandbox.ok("account new bank --suite classical --dated");
    let opened =
        sandbox.ok("account open bank --from test:0 --amount 1000")["time"].as_u64().unwrap();
    let gateway = start(&sandbox, "BBBBFRPP", "test:1");
    (sandbox, net, gateway, opened)
}

#[test]
fn a_dated_accounts_transaction_keeps_its_first_status_whatever_its_time() {
    let (sandbox, net, gateway, time) = with_dated_bank();
    let first = accepted_at(time, &[(1, "1"), (2, "0"), (3, "99")]);
    assert_eq!(statuses(&gateway, &first), "ACSC RJCT AM12 RJCT AM04");
    for blocks in [0, 45] {
        wait_blocks(&net, 0, blocks);
        for other in [time + 1, time, time - 61_000, time + 86_400_000] {
            let again = accepted_at(other, &[(1, "1"), (2, "1"), (3, "1"), (4, "1")]);
            assert_eq!(statuses(&gateway, &again), "ACSC RJCT AM05 RJCT AM05 ACSC");
        }
    }
    let timeless = message(&[(1, "1")]).replace("AccptncDtTm", "PoolgAdjstmntDt");
    assert_eq!(statuses(&gateway, &timeless), "ACSC");
    let path = "/v1/payments/3f2b8c1e-7a45-4d09-9b6e-000000000001";
    assert_eq!(gateway.read(path)["outcome"], "settled");
    refused(404, "unpaid", gateway.get(&format!("{path}?created={time}")));
    assert_eq!(balance(&sandbox), 800);
}

#[test]
fn a_transaction_gets_no_status_from_a_dated_payment_that_holds_its_reference() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&quick(1));
    sandbox.ok("account new bank --suite classical --dated");
    let time = sandbox.ok("account open bank --from test:0 --amount 1000")["time"].take();
    let (gateway, order) = (start(&sandbox, "BBBBFRPP", "test:1"), orders(&sandbox));
    ok(gateway.pay(&with(&order("3f2b8c1e-7a45-4d09-9b6e-000000000001", 5), "created", time)));
    refused(409, "reused", post(&gateway, &message(&[(1, "1"), (2, "1")])));
    assert_eq!(balance(&sandbox), 895);
}

#[test]
fn a_look_up_with_no_time_never_shows_a_dated_payment_as_the_transaction() {
    let (sandbox, net, gateway, _) = with_dated_bank();
    let (name, time) = ("3f2b8c1e-7a45-4d09-9b6e-000000000001", now_ms());
    let dated = ok(gateway.pay(&with(&orders(&sandbox)(name, 5000), "created", time)));
    let path = format!("/v1/payments/{name}");
    for path in [path.clone(), format!("{path}/receipt")] {
        let first = refused(409, "created_needed", gateway.get(&path))["first"].take();
        assert_eq!((&first["id"], &first["created"]), (&dated["id"], &dated["created"]));
    }
    wait_blocks(&net, 0, 45);
    refused(409, "reused", post(&gateway, &message(&[(1, "1")])));
    refused(409, "created_needed", gateway.get(&path));
    assert_eq!(gateway.read(&format!("{path}?created={time}"))["id"], dated["id"]);
}

#[test]
fn a_transaction_that_no_order_can_name_gets_no_status_and_stops_its_message() {
    let (sandbox, _net, gateway, _) = with_dated_bank();
    let both = message(&[(1, "1"), (2, "1")]);
    refused(400, "malformed", post(&gateway, &both.replacen("3f2b", "", 1)));
    assert_eq!(balance(&sandbox), 1000);
}

#[test]
fn a_running_gateway_takes_up_the_code_and_decimals_that_its_asset_gets() {
    let (sandbox, net) = with_bank(&quick(1));
    let gateway = start(&sandbox, "BBBBFRPP", "test:1");
    let other = Gateway::start(&sandbox, "--from bank --currency USD --directory agents.csv");
    assert_eq!(statuses(&gateway, &message(&[(1, "0.1")])), "ACSC");
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--asset EUR --decimals 3 --issuer test:0"));
    assert_eq!(statuses(&gateway, &message(&[(1, "0.1"), (2, "0.1")])), "ACSC ACSC");
    refused(501, "not_configured", post(&other, &message(&[(3, "0.1")]).replace("EUR", "USD")));
    assert_eq!(balance(&sandbox), 890);
}

#[test]
fn a_refused_message_sends_nothing_and_one_that_was_paid_keeps_its_statuses() {
    let (sandbox, _net) = with_bank(&quick(1));
    let gateway = start(&sandbox, "BBBBFRPP", "test:1");
    let plain = message(&[(1, "1"), (2, "99")]);
    let covered = plain.replace("CLRG", "COVE");
    let of_terms = plain
        .replace("3f2b8c1e-7a45-4d09-9b6e-000000000002", "ff746572-6d73-4000-8000-000000000002");
    for text in [&of_terms, &covered] {
        refused(400, "malformed", post(&gateway, text));
        assert_eq!(balance(&sandbox), 1000);
    }
    assert_eq!([&plain, &covered].map(|it| statuses(&gateway, it)), ["ACSC RJCT AM04"; 2]);
}

#[test]
fn a_transaction_is_one_payment_however_its_member_id_is_spelled() {
    let (sandbox, _net) = with_bank(&quick(1));
    let (gateway, order) = (start(&sandbox, "BBBBFRPP", "test:1"), orders(&sandbox));
    let text = message(&[(1, "1")])
        .replace("<UETR>3f2b8c1e-7a45-4d09-9b6e-000000000001</UETR>", "")
        .replace("<BICFI>AAAADEFF</BICFI>", "<ClrSysMmbId><MmbId>alder</MmbId></ClrSysMmbId>");
    assert_eq!(statuses(&gateway, &text), "ACSC");
    let paid = gateway.read("/v1/payments/alder%2FTX-1");
    let again = refused(409, "conflict", gateway.pay(&order("alder/TX-1", 100)));
    assert_eq!(again["first"]["id"], paid["id"]);
    assert_eq!(met(&gateway, &text.replace("INV-1", "INV-2")), "settled");

    ok(gateway.pay(&order("alder/TX-2", 100)));
    assert_eq!(met(&gateway, &text.replace("TX-1", "TX-2")), "settled");
    // These are two payments, since no transaction has made either.
    ok(gateway.pay(&order("INV/7", 1)));
    refused(404, "unpaid", gateway.get("/v1/payments/inv%2F7"));
    ok(gateway.pay(&order("inv/7", 1)));
    assert_eq!(balance(&sandbox), 798);
}

#[test]
fn a_dated_retry_with_another_time_or_route_never_pays_at_any_copy() {
    let (sandbox, net, gateway, _) = with_dated_bank();
    let (order, now) = (orders(&sandbox), now_ms);
    let dated = |end: u8, amount| {
        with(&order(&format!("3f2b8c1e-7a45-4d09-9b6e-00000000000{end}"), amount), "created", now())
    };
    let first = dated(1, 100);
    let paid = ok(gateway.pay(&first));
    assert_eq!(statuses(&gateway, &message(&[(2, "1")])), "ACSC");
    assert_eq!(ok(gateway.pay(&dated(3, 5000)))["outcome"], "rejected");
    wait_blocks(&net, 0, 45);
    for copy in [&gateway, &start(&sandbox, "BBBBFRPP", "test:1")] {
        refused(409, "reused", copy.pay(&dated(1, 100)));
        refused(409, "reused", post(copy, &message(&[(1, "1")])));
        refused(409, "reused", copy.pay(&dated(2, 100)));
        assert_eq!(ok(copy.pay(&first))["id"], paid["id"]);
    }
    refused(409, "reused", gateway.pay(&dated(3, 5)));
    assert_eq!(balance(&sandbox), 800);
}

#[test]
fn a_dated_payment_under_the_messages_own_spelling_is_paid_once() {
    let (sandbox, net, gateway, time) = with_dated_bank();
    let order = with(&orders(&sandbox)(&hashed("AAAADEFF/TX-1"), 100), "created", time);
    let paid = ok(gateway.pay(&order));
    wait_blocks(&net, 0, 45);
    let text = message(&[(1, "1")]).replace("3f2b8c1e-7a45-4d09-9b6e-000000000001", "");
    refused(409, "reused", post(&gateway, &text));
    assert_eq!(ok(gateway.pay(&with(&order, "reference", "AAAADEFF/TX-1")))["id"], paid["id"]);
}

#[test]
fn a_resend_signs_no_cancellation_again() {
    let (sandbox, _net) = with_bank(&quick(1));
    let gateway = start(&sandbox, "BBBBFRPP", "test:1");
    let faulty = message(&Vec::from_iter((1..=100).map(|end| (end, "0"))));
    let [first, second] =
        [(); 2].map(|()| (statuses(&gateway, &faulty), gateway.metric("bulks_total")));
    assert_eq!((first.0.matches("RJCT AM12").count(), &first), (100, &second));
}

#[test]
fn a_statement_with_no_end_is_open() {
    let (sandbox, _net) = with_bank(&quick(1));
    let gateway = Gateway::start(&sandbox, "--from bank");
    let closed = |query| gateway.read(&format!("/v1/statement?{query}"))["closed"].take();
    assert_eq!(["", "from=1", "to=1"].map(closed), [false, false, true]);
}

#[test]
fn a_resend_with_the_long_bic_meets_the_payment_that_the_short_one_met() {
    let (sandbox, _net) = with_bank(&at_version(6, quick(1)));
    let gateway = start(&sandbox, "BBBBFRPP", "test:1");
    ok(gateway.pay(&orders(&sandbox)(&hashed("AAAADEFF/TX-1"), 100)));
    let text =
        message(&[(1, "1")]).replace("<UETR>3f2b8c1e-7a45-4d09-9b6e-000000000001</UETR>", "");
    for bic in ["AAAADEFF", "AAAADEFFXXX"] {
        assert_eq!(met(&gateway, &text.replace("AAAADEFF", bic)), "settled");
    }
    assert_eq!(balance(&sandbox), 900);
}

#[test]
fn a_message_with_a_reused_reference_sends_none_of_its_transactions() {
    let (sandbox, net, gateway, time) = with_dated_bank();
    let order = orders(&sandbox)("3f2b8c1e-7a45-4d09-9b6e-000000000001", 100);
    ok(gateway.pay(&with(&order, "created", time)));
    wait_blocks(&net, 0, 45);
    refused(409, "reused", post(&gateway, &message(&[(1, "1"), (2, "1")])));
    assert_eq!(balance(&sandbox), 900);
}

#[test]
fn a_transaction_meets_a_payment_under_its_short_bic_that_is_under_way() {
    let (sandbox, _net) = with_bank(&at_version(6, quick(1)));
    let gateway = start(&sandbox, "BBBBFRPP", "test:1");
    let short = hashed("AAAADEFF/TX-1");
    sandbox.ok(&format!(
        "transfer --from bank --to test:1 --amount 100 --reference {short} --draft draft"
    ));
    sandbox.ok("payment sign draft --from bank --out draft");
    let text =
        message(&[(1, "1")]).replace("<UETR>3f2b8c1e-7a45-4d09-9b6e-000000000001</UETR>", "");
    assert_eq!(statuses(&gateway, &text), "ACSC");
    sandbox.run("payment submit draft");
    assert_eq!(balance(&sandbox), 900, "both have paid");
}

#[test]
fn a_transaction_under_the_reference_of_a_hold_is_rejected_only_once_that_has_ended_unpaid() {
    [6, 7].into_iter().for_each(meet_holds);
}

fn meet_holds(version: u16) {
    let (sandbox, _net) = with_bank(&at_version(version, quick(1)));
    let (gateway, order) = (start(&sandbox, "BBBBFRPP", "test:1"), orders(&sandbox));
    let uetr = "3f2b8c1e-7a45-4d09-9b6e-000000000001";
    let by_id = message(&[(1, "1")]).replace(uetr, "");
    for (name, text, end, status) in [
        (uetr, message(&[(1, "1")]), "accept", None),
        ("AAAADEFFXXX/TX-1", by_id.clone(), "accept", None),
        ("AAAADEFFXXX/TX-2", by_id.replace("TX-1", "TX-2"), "decline", Some("RJCT AM05")),
    ] {
        let hold = ok(gateway.pay(&with(&order(name, 100), "hold", 600)))["id"].take();
        assert_eq!(met(&gateway, &text), "held");
        assert_eq!(statuses(&gateway, &text.replace(">1</Intr", ">2</Intr")), "RJCT AM05");
        sandbox.ok(&format!("hold {end} {} --from test:1", hold.as_str().unwrap()));
        match status {
            Some(status) => assert_eq!(statuses(&gateway, &text), status),
            None => assert_eq!(met(&gateway, &text), "settled"),
        }
    }
    assert_eq!(balance(&sandbox), 800);
    if version > 6 {
        // No release that holds under the short BIC can follow it.
        return;
    }
    let text = by_id.replace("TX-1", "TX-3");
    let hold =
        ok(gateway.pay(&with(&order(&hashed("AAAADEFF/TX-3"), 100), "hold", 600)))["id"].take();
    assert_eq!(met(&gateway, &text), "held");
    sandbox.ok(&format!("hold accept {} --from test:1", hold.as_str().unwrap()));
    assert_eq!(met(&gateway, &text), "settled");
    assert_eq!(balance(&sandbox), 700);
}

#[test]
fn a_directory_with_a_column_that_is_not_known_is_refused() {
    let (sandbox, _net) = with_bank(&quick(1));
    let id = sandbox.ok("account show test:1")["id"].take();
    let options = "--from bank --currency EUR --directory agents.csv";
    let write = |header: &str, cell: &str| {
        let text = format!("agent,account,{header}\n12000,{id},{cell}\n");
        std::fs::write(sandbox.path("agents.csv"), text).unwrap();
    };
    for (header, cause) in [("ClrSysId", "\"clrsysid\" is not known"), ("", "has no name")] {
        write(header, "ATBLZ");
        // With a directory that it takes, it fails later, at an address that is in use.
        let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let listen = format!("--token-file token --listen {}", taken.local_addr().unwrap());
        let said = sandbox.fails("bad_input", &format!("gateway {options} {listen}"));
        assert!(said.contains(cause), "{said}");
    }
    write("Name,Clearing System,", "Alder,ATBLZ,");
    Gateway::start(&sandbox, options);
}

/// As [`message`], for transactions that expire at `time`.
fn expiring_at(time: u64, transactions: &[(u32, &str)]) -> String {
    let limit = format!("<XpryDtTm>{}</XpryDtTm><NbOfTxs>", format_time(time));
    message(transactions).replace("<NbOfTxs>", &limit)
}

/// A copy of the gateway from [`start`], whose node takes no order while it `is_busy`.
fn behind_a_busy_node(
    sandbox: &Sandbox,
    net: &Localnet,
    is_busy: &Arc<AtomicBool>,
) -> (Relay, Gateway) {
    let busy = Fault::While(is_busy.clone(), Fault::Refuse(keyturn_api::ErrorCode::Busy).into());
    let node = Relay::new(api(net, 0), "/v1/transfers", busy);
    let options = format!("--from bank --currency EUR --directory agents.csv --node {}", node.url);
    (node, Gateway::start(sandbox, &options))
}

/// The status of a transaction that has `time_ms` left. No node takes its order during `wait`, until that
/// clears the flag. It is `ACSC late` if the block that has settled it has a time after the deadline.
fn status_after(
    init: Init,
    time_ms: u64,
    wait: impl FnOnce(&Localnet, &Relay, &AtomicBool, u64),
) -> String {
    let (sandbox, net) = with_bank(&init);
    drop(start(&sandbox, "BBBBFRPP", "test:1"));
    let is_busy = Arc::new(AtomicBool::new(true));
    let (slow, gateway) = behind_a_busy_node(&sandbox, &net, &is_busy);
    let deadline = gateway.read("/v1/account")["time"].as_u64().unwrap() + time_ms;
    let status = std::thread::scope(|scope| {
        let caller = scope.spawn(|| statuses(&gateway, &expiring_at(deadline, &[(1, "1")])));
        wait(&net, &slow, &is_busy, deadline);
        is_busy.store(false, Ordering::Relaxed);
        caller.join().unwrap()
    });
    assert_eq!(balance(&sandbox), if status == "ACSC" { 900 } else { 1000 }, "{status}");
    let payment = || gateway.read("/v1/payments/3f2b8c1e-7a45-4d09-9b6e-000000000001");
    let is_late = status == "ACSC" && payment()["time"].as_u64().unwrap() > deadline;
    if is_late { status + " late" } else { status }
}

#[test]
fn a_transaction_whose_order_is_held_up_past_its_deadline_is_rejected() {
    for init in [at_version(6, quick(1)), quick(1)] {
        assert_eq!(status_after(init.clone(), 600_000, |_, _, _, _| ()), "ACSC");
        assert_eq!(status_after(init, 2000, |net, _, _, _| wait_blocks(net, 0, 25)), "RJCT TM01");
    }
}

/// The status of a transaction whose deadline passes in a halt, in which its node `takes` its order.
fn status_after_a_halt(version: u16, takes: bool) -> String {
    status_after(at_version(version, quick(2)), 12_000, |net, relay, is_busy, deadline| {
        until("it is signed", || !relay.requests("/v1/transfers").is_empty());
        net.pause(&[1]).unwrap();
        is_busy.store(!takes, Ordering::Relaxed);
        // A node that also had the cancellation could put either order first.
        until("the deadline is near", || now_ms() > deadline - 1000);
        is_busy.store(true, Ordering::Relaxed);
        until("the deadline passes", || now_ms() > deadline + 2000);
        net.resume(&[1]).unwrap();
        wait_blocks(net, 0, 5);
    })
}

#[test]
fn an_order_that_no_node_has_taken_is_not_sent_after_its_deadline() {
    assert_eq!(status_after_a_halt(6, false), "RJCT TM01");
    let status = status_after(at_version(6, quick(1)), 12_000, |net, relay, _, deadline| {
        until("it is signed", || !relay.requests("/v1/transfers").is_empty());
        net.pause(&[0]).unwrap();
        // A request that has left just in time must be refused too.
        until("the deadline passes", || now_ms() > deadline + 500);
        net.resume(&[0]).unwrap();
    });
    assert_eq!(status, "RJCT TM01");
}

#[test]
fn an_order_that_no_block_has_had_before_a_halt_is_rejected_after_its_deadline() {
    assert_eq!(status_after_a_halt(7, false), "RJCT TM01");
}

#[test]
fn an_order_that_a_node_takes_in_a_halt_settles_in_no_block_after_its_deadline() {
    let status = status_after_a_halt(7, true);
    assert!(["RJCT TM01", "ACSC"].contains(&status.as_str()), "{status}");
}

#[test]
#[should_panic(expected = "it has settled late")]
fn known_limit_on_version_6_a_deadline_holds_in_a_halt() {
    assert_eq!(status_after_a_halt(6, true), "RJCT TM01", "it has settled late");
}

/// A transaction whose only name is `AAAADEFF/TX-1`.
pub fn by_txid() -> String {
    message(&[(1, "1")]).replace("3f2b8c1e-7a45-4d09-9b6e-000000000001", "")
}

#[test]
fn a_retry_in_json_at_another_copy_does_not_pay_beside_a_waiting_transaction() {
    let (sandbox, net) = with_bank(&at_version(6, quick(1)));
    let (other, order) = (start(&sandbox, "BBBBFRPP", "test:1"), orders(&sandbox));
    let is_busy = Arc::new(AtomicBool::new(true));
    let (slow, gateway) = behind_a_busy_node(&sandbox, &net, &is_busy);
    let first = std::thread::scope(|scope| {
        let caller = scope.spawn(|| met(&gateway, &by_txid()));
        until("it is signed", || !slow.requests("/v1/transfers").is_empty());
        ok(other.pay(&order(&hashed("AAAADEFF/TX-1"), 100)));
        is_busy.store(false, Ordering::Relaxed);
        caller.join().unwrap()
    });
    assert_eq!((first, balance(&sandbox)), ("settled".into(), 900));
}

#[test]
fn a_claim_never_passes_for_the_outcome_of_its_transaction() {
    let (sandbox, net) = with_bank(&quick(1));
    let (gateway, order) = (start(&sandbox, "BBBBFRPP", "test:1"), orders(&sandbox));
    assert_eq!(statuses(&gateway, &by_txid()), "ACSC");
    assert_eq!(gateway.read("/v1/payments/AAAADEFF%2FTX-1")["outcome"], "settled");
    let retry = order("AAAADEFF/TX-1", 100);
    assert_eq!(refused(409, "conflict", gateway.pay(&retry))["first"]["outcome"], "settled");
    assert_eq!(gateway.metric(r#"payments_total{result="rejected"}"#), 0);

    let hiding = Relay::new(api(&net, 0), LOG, Fault::empty_log());
    let blind = Gateway::start(&sandbox, &format!("--from bank --node {}", hiding.url));
    assert_eq!(refused(409, "conflict", blind.pay(&retry))["first"]["outcome"], "settled");
    let member = "<ClrSysMmbId><MmbId>alder</MmbId></ClrSysMmbId>";
    assert_eq!(statuses(&gateway, &by_txid().replace("<BICFI>AAAADEFF</BICFI>", member)), "ACSC");
    refused(503, "undecided", blind.pay(&order("alder/TX-1", 100)));
    assert_eq!(balance(&sandbox), 800);
}

#[test]
fn a_transaction_meets_a_dated_payment_under_its_short_bic_at_once() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&at_version(6, quick(1)));
    sandbox.ok("account new bank --suite classical --dated");
    let time = sandbox.ok("account open bank --from test:0 --amount 1000")["time"].take();
    let gateway = start(&sandbox, "BBBBFRPP", "test:1");
    ok(gateway.pay(&with(&orders(&sandbox)(&hashed("AAAADEFF/TX-1"), 100), "created", time)));
    refused(409, "reused", post(&gateway, &by_txid()));
    assert_eq!(balance(&sandbox), 900);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_transaction_meets_a_payment_under_its_short_bic_from_before_version_5() {
    let (sandbox, net) = crate::wallets::with_old_bank(&version_4(quick(1)));
    sandbox.ok("transfer --from bank --to test:1 --amount 100 --reference AAAADEFF/TX-1");
    sandbox.upgrade(&net);
    let gateway = start(&sandbox, "BBBBFRPP", "test:1");
    assert_eq!((met(&gateway, &by_txid()), balance(&sandbox)), ("settled".into(), 900));
}

#[test]
fn a_body_that_is_no_message_is_refused_with_no_node() {
    let (sandbox, net) = with_bank(&quick(1));
    let gateway = start(&sandbox, "BBBBFRPP", "test:1");
    net.stop(&net.all()).unwrap();
    refused(400, "malformed", post(&gateway, "<Document/>"));
}

#[test]
fn a_transaction_has_no_status_from_a_payment_under_another_spelling() {
    let (sandbox, _net) = with_bank(&at_version(6, quick(1)));
    let (gateway, order) = (start(&sandbox, "BBBBFRPP", "test:1"), orders(&sandbox));
    for (agent, number) in ["AAAADEFF", "aaaadeff", "aaaadeffxxx"].into_iter().zip(1..) {
        let paid = ok(gateway.pay(&order(&hashed(&format!("{agent}/TX-{number}")), 100)));
        let text = by_txid().replace("TX-1", &format!("TX-{number}"));
        // Neither another amount nor a fault may reject what can be paid.
        for sum in [">1</Intr", ">2</Intr", ">0</Intr"] {
            let answer = refused(409, "conflict", post(&gateway, &text.replace(">1</Intr", sum)));
            for field in ["id", "reference", "outcome"] {
                assert_eq!(answer["first"][field], paid[field]);
            }
        }
    }
    assert_eq!(balance(&sandbox), 700);
}

#[test]
fn a_payment_under_a_transactions_own_reference_is_made_again_by_no_route() {
    let (sandbox, _net) = with_bank(&quick(1));
    let (gateway, order) = (start(&sandbox, "BBBBFRPP", "test:1"), orders(&sandbox));
    ok(gateway.pay(&order("AAAADEFFXXX/TX-1", 100)));
    assert_eq!(met(&gateway, &by_txid()), "settled");
    assert_eq!(ok(gateway.pay(&order("AAAADEFF/TX-1", 100)))["earlier"], true);
    assert_eq!(balance(&sandbox), 900);
}

#[test]
fn a_transaction_is_not_paid_after_a_rejection_under_its_short_bic() {
    let (sandbox, _net) = with_bank(&at_version(6, quick(1)));
    let (gateway, order) = (start(&sandbox, "BBBBFRPP", "test:1"), orders(&sandbox));
    assert_eq!(ok(gateway.pay(&order(&hashed("AAAADEFF/TX-1"), 5000)))["outcome"], "rejected");
    assert_eq!(met(&gateway, &by_txid()), "rejected");
    assert_eq!(balance(&sandbox), 1000);
}

fn with_bank_on_version_5() -> (Sandbox, Localnet) {
    crate::wallets::with_old_bank(&Init {
        protocol_version: Some(keyturn_crypto::ProtocolVersion::V5),
        ..quick(1)
    })
}

#[test]
fn of_two_transactions_that_race_under_one_txid_only_the_paid_one_is_settled() {
    let (sandbox, _net) = with_bank(&quick(1));
    let copies = [(); 2].map(|()| start(&sandbox, "BBBBFRPP", "test:1"));
    let race = |number: u32, ids: [&str; 2]| {
        let text = by_txid().replace("TX-1", &format!("TX-{number}"));
        let texts = ids.map(|id| text.replace("INV-1", id));
        std::thread::scope(|scope| {
            let (copies, texts) = (&copies, &texts);
            let callers = [0, 1].map(|it| scope.spawn(move || post(&copies[it], &texts[it])));
            callers.map(|it| it.join().unwrap())
        })
    };
    let status = |answer: (u16, Value)| match answer.0 {
        409 => "none".to_owned(),
        _ => texts(&ok(answer), &["TxSts", "Cd"]),
    };
    for number in 0..8 {
        let mut both = race(number, ["INV-1", "INV-2"]).map(status);
        both.sort();
        assert_eq!(both, ["ACSC", "none"]);
    }
    assert_eq!(race(8, ["INV-1"; 2]).map(status), ["ACSC"; 2]);
    assert_eq!(balance(&sandbox), 100);
}

#[test]
fn a_transaction_in_an_unlisted_currency_is_found_under_another_spelling() {
    let (sandbox, net) = with_bank(&quick(1));
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--asset CNH --decimals 2 --issuer test:0"));
    let shop = sandbox.ok("account show test:1")["id"].take();
    std::fs::write(sandbox.path("agents.csv"), format!("agent,account\nBBBBFRPP,{shop}\n"))
        .unwrap();
    sandbox.ok("member key --from bank --no-publish");
    let gateway = Gateway::start(&sandbox, "--from bank --directory agents.csv");
    let text = by_txid().replace("EUR", "CNH").replace("AAAADEFF", "AAAADEFF123");
    assert_eq!(statuses(&gateway, &text), "ACSC");
    assert_eq!(gateway.read("/v1/payments/aaaadeff123%2FTX-1")["outcome"], "settled");
    refused(409, "conflict", gateway.pay(&orders(&sandbox)("aaaadeff123/TX-1", 100)));
    assert_eq!(balance(&sandbox), 900);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_gateway_meets_what_is_paid_in_quotes_while_it_runs() {
    let (sandbox, net) = with_bank_on_version_5();
    sandbox.upgrade(&net);
    let (gateway, order) = (Gateway::start(&sandbox, "--from bank"), orders(&sandbox));
    gateway.read("/v1/account");
    // Release 0.4.0 paid the text in quotes under this reference.
    let quoted = "\"rent\"".parse::<ReferenceText>().unwrap().reference();
    sandbox.ok(&format!("transfer --from bank --to test:1 --amount 100 --reference {quoted}"));
    gateway.pay(&order("rent", 100));
    assert_eq!(balance(&sandbox), 900, "both have paid");
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_transaction_meets_what_release_0_4_paid_under_its_name_in_quotes() {
    let (sandbox, net) = with_bank_on_version_5();
    let uetr = "3f2b8c1e-7a45-4d09-9b6e-000000000001";
    for name in [uetr, "AAAADEFFXXX/TX-1"] {
        let quoted = hashed(&format!("\"{name}\""));
        sandbox.ok(&format!("transfer --from bank --to test:1 --amount 100 --reference {quoted}"));
    }
    sandbox.upgrade(&net);
    let gateway = start(&sandbox, "BBBBFRPP", "test:1");
    assert_eq!([message(&[(1, "1")]), by_txid()].map(|it| met(&gateway, &it)), ["settled"; 2]);
    assert_eq!(balance(&sandbox), 800);
}

#[test]
fn a_namesake_is_no_transaction_for_a_memo_that_only_has_its_shape() {
    let (sandbox, _net) = with_bank(&quick(1));
    let (gateway, order) = (Gateway::start(&sandbox, "--from bank"), orders(&sandbox));
    for (number, memo) in [(7, "INV 7 ACME"), (8, "EUR 8 ACME")] {
        ok(gateway.pay(&with(&order(&format!("INV/{number}"), 7), "memo", memo)));
        refused(404, "unpaid", gateway.get(&format!("/v1/payments/inv%2F{number}")));
    }
}

/// The answer to the repeat of a payment, `wait_ms` into a halt.
fn repeat_in_a_halt(reference: &str, wait_ms: u64) -> (u16, Value) {
    let (sandbox, net) = with_bank(&quick(2));
    let (gateway, order) =
        (Gateway::start(&sandbox, "--from bank"), orders(&sandbox)(reference, 1));
    ok(gateway.pay(&order));
    wait_blocks(&net, 0, 2);
    net.kill(&[1]).unwrap();
    let halt = now_ms();
    until("the time has passed", || now_ms() > halt + wait_ms);
    gateway.pay(&order)
}

#[test]
fn the_repeat_of_a_payment_with_a_slash_gets_its_outcome_in_a_halt() {
    assert_eq!(ok(repeat_in_a_halt("inv/7", 0))["outcome"], "settled");
}

#[test]
#[should_panic(expected = "it has no outcome")]
fn known_limit_a_repeat_gets_its_outcome_late_in_a_halt() {
    assert_eq!(repeat_in_a_halt("rent", 20_000).0, 200, "it has no outcome");
}

#[test]
fn a_transfer_meets_a_transaction_that_has_no_claim() {
    let (sandbox, _net) = with_bank(&quick(1));
    let gateway = start(&sandbox, "BBBBFRPP", "test:1");
    // Release 0.4.0 paid a transaction with this very order.
    ok(gateway.pay(&with(&orders(&sandbox)("AAAADEFFXXX/TX-1", 100), "memo", "EUR 1 BBBBFRPPXXX")));
    sandbox.run("transfer --from bank --to test:1 --amount 100 --reference AAAADEFF/TX-1");
    assert_eq!(balance(&sandbox), 900, "both have paid");
}

#[test]
fn a_paid_transaction_with_a_mended_name_is_not_rejected() {
    let (sandbox, _net) = with_bank(&quick(1));
    let gateway = start(&sandbox, "BBBBFRPP", "test:1");
    let text = by_txid().replace("INV-1", "NOTPROVIDED");
    assert_eq!(statuses(&gateway, &text), "ACSC");
    assert_eq!(met(&gateway, &text.replace("Ann Lee", "Anne Lee")), "settled");
}

#[test]
fn another_clients_payment_of_nothing_is_no_claim() {
    let (sandbox, net) = with_bank(&quick(1));
    let (gateway, order) = (start(&sandbox, "BBBBFRPP", "test:1"), orders(&sandbox));
    ok(gateway.pay(&order("INV/7", 1)));
    let reference = "inv/7".parse::<ReferenceText>().unwrap().reference();
    ask(async {
        let client = Client::start(sandbox.light(&net));
        let teller = Teller::open(&client, Wallet::open(&sandbox.path("bank"))?).await?;
        let nothing = Action::Pay { receiver: teller.account(), amount: Amount(0) };
        Ok(pay_one(&teller, Payment::new(reference, nothing)).await?)
    })
    .unwrap();
    let own = gateway.read("/v1/payments/inv%2F7");
    assert_eq!(own["reason"], "zero_amount");
    assert_eq!(refused(409, "conflict", gateway.pay(&order("inv/7", 1)))["first"]["id"], own["id"]);
}

#[test]
fn a_pruned_payment_stops_its_namesake_only_if_that_has_a_bic() {
    let (sandbox, net) = with_bank(&Init { body_blocks: Some(1), ..short_window(1) });
    let (gateway, order) = (start(&sandbox, "BBBBFRPP", "test:1"), orders(&sandbox));
    ok(gateway.pay(&order("INV/7", 1)));
    assert_eq!(statuses(&gateway, &by_txid()), "ACSC");
    wait_blocks(&net, 0, 45);
    prune(&sandbox, &net);
    assert_eq!(ok(gateway.pay(&order("inv/7", 1)))["outcome"], "settled");
    refused(409, "conflict", gateway.pay(&order("aaaadeff/TX-1", 100)));
    assert_eq!(balance(&sandbox), 898);
}

#[test]
fn transactions_that_meet_payments_under_their_short_bic_use_no_reference() {
    let (sandbox, _net) = with_bank(&at_version(6, quick(1)));
    let (gateway, order) = (start(&sandbox, "BBBBFRPP", "test:1"), orders(&sandbox));
    let mut text = message(&Vec::from_iter((1..=20).map(|end| (end, "1"))));
    for end in 1..=20 {
        ok(gateway.pay(&order(&hashed(&format!("AAAADEFF/T{end}")), 1)));
        let uetr = format!("3f2b8c1e-7a45-4d09-9b6e-{end:012}");
        text = text.replacen("TX-1", &format!("T{end}"), 1).replace(&uetr, "");
    }
    let entries = || gateway.read("/v1/statement")["count"].take();
    let before = entries();
    refused(409, "conflict", post(&gateway, &text));
    assert_eq!(entries(), before);
}

#[test]
fn a_copy_whose_index_has_a_gap_still_answers_the_resend_of_a_paid_transaction() {
    let (sandbox, net, gateway, _) = with_dated_bank();
    assert_eq!(statuses(&gateway, &message(&[(1, "1")])), "ACSC");
    drop(gateway);
    sandbox.forget_anchors();
    let pruned = Relay::new(
        api(&net, 0),
        "statement|/commits",
        Fault::Refuse(keyturn_api::ErrorCode::Pruned),
    );
    let options =
        format!("--from bank --currency EUR --directory agents.csv --node {}", pruned.url);
    let copy = Gateway::start(&sandbox, &options);
    refused(503, "pruned", post(&copy, &message(&[(2, "1")])));
    assert_eq!(statuses(&copy, &message(&[(1, "1")])), "ACSC");
}

#[test]
fn a_past_statement_is_given_by_a_validator_that_has_restarted_in_a_halt() {
    let (sandbox, net) = with_bank(&quick(2));
    let gateway = start(&sandbox, "BBBBFRPP", "test:1");
    let to = gateway.read("/v1/account")["height"].take();
    wait_blocks(&net, 0, 2);
    net.down().unwrap();
    net.start(&[0]).unwrap();
    let path = format!("/v1/statement?to={to}");
    until("it gives its history", || gateway.get(&path).0 == 200);
    let camt = ok(send(gateway.request(Method::GET, &path).header("Accept", "application/xml")));
    assert_eq!(texts(&camt, &[r#"Amt Ccy="EUR""#]), "0.00 10.00 10.00");
    assert_eq!(sandbox.ok(&format!("account statement bank --to {to}"))["closing_balance"], "1000");
}

#[test]
fn a_past_period_is_given_by_its_dates_in_a_halt() {
    let (sandbox, net) = with_bank(&quick(2));
    let gateway = start(&sandbox, "BBBBFRPP", "test:1");
    let end = format_time(gateway.read("/v1/account")["time"].as_u64().unwrap() + 1);
    wait_blocks(&net, 0, 3);
    net.kill(&[1]).unwrap();
    until("the halt shows", || gateway.get("/readyz").0 == 503);
    let statement = gateway.read(&format!("/v1/statement?to={end}"));
    assert_eq!((&statement["closed"], &statement["count"]), (&true.into(), &1.into()));
    assert_eq!(sandbox.ok(&format!("account statement bank --to-date {end}"))["closed"], true);
    refused(503, "stalled", gateway.get(&format!("/v1/statement?to={}", format_time(now_ms()))));
}

#[test]
fn a_paid_transaction_keeps_its_status_in_a_halt() {
    refused(504, "undecided", paid_and_new_in_a_halt(7));
}

#[test]
fn a_paid_transaction_keeps_its_status_in_a_halt_on_version_6() {
    refused(503, "stalled", paid_and_new_in_a_halt(6));
}

/// Checks the resends in a halt, and returns the answer to a message that also has a new transaction.
fn paid_and_new_in_a_halt(version: u16) -> (u16, Value) {
    let (sandbox, net) = with_bank(&at_version(version, quick(2)));
    let (gateway, text) = (start(&sandbox, "BBBBFRPP", "test:1"), message(&[(1, "1"), (2, "99")]));
    let other = start(&sandbox, "BBBBFRPP", "test:1");
    assert_eq!(statuses(&gateway, &text), "ACSC RJCT AM04");
    assert_eq!(statuses(&gateway, &by_txid().replace("TX-1", "TX-9")), "ACSC");
    wait_blocks(&net, 0, 2);
    net.kill(&[1]).unwrap();
    until("the halt shows", || gateway.get("/readyz").0 == 503);
    assert_eq!([&gateway, &other].map(|it| statuses(it, &text)), ["ACSC RJCT AM04"; 2]);
    assert_eq!(statuses(&gateway, &by_txid().replace("TX-1", "TX-9")), "ACSC");
    post(&gateway, &message(&[(1, "1"), (3, "1")]))
}

#[test]
fn a_dated_transfer_under_the_short_bic_of_an_old_transaction_is_refused() {
    let (sandbox, net, gateway, _) = with_dated_bank();
    assert_eq!(statuses(&gateway, &by_txid()), "ACSC");
    wait_blocks(&net, 0, 45);
    let retry = "transfer --from bank --to test:1 --amount 100 --reference AAAADEFF/TX-1 --created";
    // On a slow machine its time can fall below the floor before it is sent.
    for _ in 0..3 {
        sandbox.run(&format!("{retry} {}", format_time(now_ms())));
    }
    assert_eq!(balance(&sandbox), 900, "both have paid");
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_transaction_of_release_0_4_keeps_its_conflict_in_a_halt() {
    let protocol_version = Some(keyturn_crypto::ProtocolVersion::V5);
    let (sandbox, net) = crate::wallets::with_old_bank(&Init { protocol_version, ..quick(2) });
    let net = sandbox.upgrade(&net);
    let (gateway, marked) =
        (start(&sandbox, "BBBBFRPP", "test:1"), by_txid().replace("TX-1", "TX-2"));
    ok(gateway.pay(&with(&orders(&sandbox)("AAAADEFFXXX/TX-1", 100), "memo", "EUR 1 BBBBFRPPXXX")));
    assert_eq!(met(&gateway, &by_txid()), "settled");
    assert_eq!(statuses(&gateway, &marked), "ACSC");
    wait_blocks(&net, 0, 2);
    net.kill(&[1]).unwrap();
    until("the halt shows", || gateway.get("/readyz").0 == 503);
    assert_eq!(statuses(&gateway, &marked), "ACSC");
    let resend = post(&gateway, &by_txid());
    assert_eq!(refused(409, "conflict", resend)["first"]["outcome"], "settled");
}
