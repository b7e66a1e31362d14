//! The ids by which a bank books what its gateway tells it.

use itertools::Itertools;
use reqwest::Method;
use serde_json::json;

use super::returns::repayment;
use super::*;
use crate::gateway::send;

#[test]
fn payments_of_one_block_reach_the_inbox_as_statements_with_their_own_ids() {
    let town = Town::closed();
    let ([alder, birch], to) = (town.both(), town.id("net/bank1"));
    let payments = ["A", "B", "C"].map(|it| json!({"reference": it, "to": to, "amount": "5"}));
    let request = alder.gateway.request(Method::POST, "/v1/atomic");
    ok(send(request.json(&json!({"payments": payments}))));
    let first_id =
        |it: Value| texts(&it["xml"], &["Id"]).split_whitespace().next().unwrap().to_owned();
    let ids = birch.receive::<3>().map(first_id);
    assert!(ids.iter().all_unique(), "{ids:?}");
}

#[test]
fn a_transfer_with_no_uetr_has_one_reference_in_its_report_its_debit_and_its_return() {
    let town = Town::closed();
    let [alder, birch] = town.both();
    let by_id = transfer(1).replace("<UETR>3f2b8c1e-7a45-4d09-9b6e-000000000001</UETR>", "");
    let (report, paid) = std::thread::scope(|scope| {
        let report = scope.spawn(|| ok(alder.post(&by_id)));
        let [message] = birch.receive();
        birch.send(&answer(&message["id"], ACCEPT));
        (report.join().unwrap(), about(&message["id"]))
    });
    assert_eq!(birch.send(&repayment("R-1", &paid, "1", "")), "ACSC");
    let reference = texts(&alder.receive::<1>()[0]["xml"], &["OrgnlClrSysRef"]);
    assert_eq!(texts(&report, &["ClrSysRef"]), reference);
    let request = alder.gateway.request(Method::GET, "/v1/statement?from=0");
    let statement = ok(send(request.header("Accept", "application/xml")));
    assert!(texts(&statement, &["ClrSysRef"]).contains(&reference), "{statement}");
}
