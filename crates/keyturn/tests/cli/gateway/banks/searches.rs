//! Returns that the inbox can check only by a search of the statement.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use keyturn_api::ErrorCode;

use super::returns::repayment;
use super::*;
use crate::operators::api;
use crate::relay::{Fault, Relay};

/// Gives `bank0` three returns at their second try, whose searches never end, and then a credit transfer.
/// It gives the returns as they were listed, and the transfer's status.
fn behind_endless_searches() -> ([Value; 3], String) {
    let (town, is_on) = (Town::closed(), Arc::new(AtomicBool::new(false)));
    let fault = Fault::While(is_on.clone(), Fault::Swallow.into());
    let relay = Relay::new(api(&town.net, 0), "statement?", fault);
    let alder = town.gateway(0, &format!("--node {}", relay.url)).caught_up();
    let birch = town.gateway(1, "--answer-within 20").caught_up();
    let paid = [1, 2, 3].map(|it| about(&alder.transfer(&transfer(it), &birch, ACCEPT).0["id"]));
    let send_all = |id| paid.each_ref().map(|it| birch.send(&repayment(id, it, "1", "")));
    assert_eq!(town.while_poor(|| send_all("R-1")), ["RJCT AM04"; 3]);
    let cursor = alder.cursor.lock().clone();
    assert!(alder.page(&format!("cursor={cursor}&wait=1")).is_empty());
    is_on.store(true, Relaxed);
    assert_eq!(send_all("R-2"), ["ACSC"; 3]);
    let back = transfer(4).replace("BANKDE00", "#").replace("BANKDE01", "BANKDE00");
    std::thread::scope(|scope| {
        let sent = scope.spawn(|| birch.send(&back.replace('#', "BANKDE01")));
        let [returns @ .., held] = alder.receive::<4>();
        is_on.store(false, Relaxed);
        alder.send(&answer(&held["id"], ACCEPT));
        (returns, sent.join().unwrap())
    })
}

#[test]
fn no_credit_transfer_expires_behind_the_searches_for_earlier_returns() {
    assert_eq!(behind_endless_searches().1, "ACSC");
}

#[test]
#[should_panic(expected = "it is unchecked")]
fn known_limit_a_true_return_whose_search_is_slow_has_no_problem() {
    let is_sound = |it: &Value| it.get("problem").is_none();
    assert!(behind_endless_searches().0.iter().all(is_sound), "it is unchecked");
}

#[test]
fn a_return_of_a_dated_payment_waits_for_a_node_that_fails() {
    let (town, is_on) = (Town::closed(), Arc::new(AtomicBool::new(false)));
    let (sandbox, birch) = (&town.sandbox, town.gateway(1, "").caught_up());
    sandbox.ok("account new shop --dated");
    sandbox.ok("account open shop --from test:0 --amount 900");
    sandbox.ok("member key --from shop");
    let fault = Fault::While(is_on.clone(), Fault::Refuse(ErrorCode::Busy).into());
    let relay = Relay::new(api(&town.net, 0), "/sent|/v1/transfers/", fault);
    let gateway = Gateway::start(sandbox, &format!("--from shop --node {}", relay.url));
    let shop = Bank { gateway, cursor: Mutex::default() }.caught_up();
    let created = keyturn_chain::format_time(keyturn_payments::period::now_ms());
    sandbox.ok(&format!(
        "transfer --from shop --to net/bank1 --amount 500 --reference A --created {created}"
    ));
    let paid = about(&birch.receive::<1>()[0]["id"]);
    assert_eq!(birch.send(&repayment("R", &paid, "4", "")), "ACSC");
    is_on.store(true, Relaxed);
    let path = format!("/v1/iso20022/inbox?cursor={}&wait=30", shop.cursor.lock());
    let (status, body) = shop.gateway.get(&path);
    assert!(status >= 500, "{body}");
    is_on.store(false, Relaxed);
    assert_eq!(shop.receive::<1>()[0].get("problem"), None);
}
