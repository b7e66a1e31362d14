//! Statements as camt.053.

use reqwest::Method;
use serde_json::Value;

use super::iso20022::{message, start, statuses, texts};
use super::{Gateway, ok, orders, refused, send, with};
use crate::support::{ask, quick};
use crate::wallets::with_bank;

/// The document, and the path of its next page.
fn camt(gateway: &Gateway, path: &str) -> (Value, Option<String>) {
    let request = gateway.request(Method::GET, path).header("Accept", "application/xml");
    let answer = ask(async {
        let response = request.send().await?.error_for_status()?;
        let link = response.headers().get("link").map(|it| it.to_str().unwrap());
        let next = link.map(|it| it[1..].split_once('>').unwrap().0.to_owned());
        Ok((response.text().await?.into(), next))
    });
    answer.unwrap()
}

#[test]
fn a_held_payment_is_booked_only_once_it_is_accepted_and_every_statement_adds_up() {
    let (sandbox, _net) = with_bank(&quick(1));
    let (bank, shop) =
        (start(&sandbox, "BBBBFRPP", "test:1"), Gateway::start(&sandbox, "--from test:1"));
    let hold = |name, amount| ok(bank.pay(&with(&orders(&sandbox)(name, amount), "hold", 600)));
    let end = |held: &Value, verb| {
        let path = format!("/v1/holds/{}/{verb}", held["id"].as_str().unwrap());
        ok(send(shop.request(Method::POST, &path)))
    };
    let (taken, returned) = (hold("A", 700), hold("B", 100));
    let (accepted, declined) = (end(&taken, "accept"), end(&returned, "decline"));
    let shown = |first: &Value, last: &Value| {
        let path = format!("/v1/statement?from={}&to={}", first["height"], last["height"]);
        let all = texts(&camt(&bank, &path).0, &[r#"Amt Ccy="EUR""#, "CdtDbtInd", "Cd"]);
        all.replace(" CRDT CLBD", " to").replace("OPBD ", "").replacen(" CRDT", ":", 1)
    };
    assert_eq!(
        shown(&taken, &taken),
        "10.00 to 3.00: 7.00 DBIT BOOK HOLD 7.00 CRDT PDNG HOLD 7.00 DBIT PDNG PMNT ICDT"
    );
    assert_eq!(
        shown(&accepted, &declined),
        "2.00 to 3.00: 7.00 CRDT BOOK HOLD 7.00 DBIT BOOK PMNT ICDT 1.00 CRDT BOOK HOLD"
    );
    assert_eq!(shown(&taken, &declined), "10.00 to 3.00: 7.00 DBIT BOOK PMNT ICDT");
}

#[test]
fn each_part_of_a_long_statement_says_whether_more_follows() {
    let (sandbox, _net) = with_bank(&quick(1));
    let gateway = start(&sandbox, "BBBBFRPP", "test:1");
    // The bank has ten euros, so these are rejected, and fill the statement but not its documents.
    let bulk = message(&Vec::from_iter((0..10_000).map(|end| (end, "20"))));
    for round in 0..12 {
        let bulk = bulk.replace("3f2b8c1e", &format!("{round:08}"));
        assert!(statuses(&gateway, &bulk).starts_with("RJCT AM04"));
    }
    let page = |xml| texts(xml, &["PgNb", "LastPgInd"]);
    let (first, next) = camt(&gateway, "/v1/statement?partial=true");
    let (second, last) = camt(&gateway, &next.expect("the first part names the second"));
    assert_eq!((&*page(&first), &*page(&second), last), ("1 false", "2 true", None));
    let (whole, next) = camt(&gateway, "/v1/statement?to=1&partial=true");
    assert_eq!((&*page(&whole), next), ("", None));
    refused(400, "malformed", gateway.get("/v1/statement?page=2"));
}
