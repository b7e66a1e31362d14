//! The record that release 0.3 kept may be the last copy of an account's orders.

use std::fs;

use keyturn::localnet::{Init, Localnet};
use keyturn_crypto::Hash;

use super::{balance, shell};
use crate::operators::api;
use crate::paying::{short_window, write_payments};
use crate::relay::{Fault, HISTORY, Relay};
use crate::support::{Sandbox, at_version, height, wait_blocks};
use crate::version_4::run_old;

const PAY: &str = "transfer --from bank --to test:1 --amount 1 --reference";
const PAID: [&str; 3] = ["first", "second", "third"];

fn version(number: u16) -> Init {
    at_version(number, Init { window_blocks: Some(100), ..short_window(1) })
}

/// From version 4, the wallet has orders in its runs, and its last one only in `recent`.
fn with_record(init: &Init) -> (Sandbox, Localnet) {
    let (sandbox, net) = crate::wallets::with_old_bank(init);
    for reference in PAID {
        shell(&sandbox, "rm -f bank/last-payment");
        run_old(&sandbox, &format!("{PAY} {reference}"));
    }
    (sandbox, net)
}

/// It serves nothing of what has happened so far.
fn pruned(net: &Localnet) -> Relay {
    Relay::new(api(net, 0), HISTORY, Fault::PrunedBelow(height(net, 0) + 1))
}

/// It serves only what came after the bank's payment `reference`.
fn pruned_through(sandbox: &Sandbox, net: &Localnet, reference: &str) -> Relay {
    let last = sandbox.ok(&format!("receipt get --from bank --reference {reference}"));
    Relay::new(api(net, 0), HISTORY, Fault::PrunedBelow(last["height"].as_u64().unwrap() + 1))
}

#[test]
#[ignore = "needs releases 0.3 and 0.4.1, in KEYTURN_RELEASE_0_3 and KEYTURN_RELEASE_0_4"]
fn a_record_makes_the_list_once_nodes_have_pruned_and_is_then_not_needed() {
    for number in [3, 4] {
        let (sandbox, net) = with_record(&version(number));
        if number == 3 {
            // Only a search brings that version's record up to date.
            run_old(&sandbox, &format!("{PAY} third"));
        }
        let sums = "find bank/sent bank/signed -type f | sort | xargs sha256sum";
        let before = shell(&sandbox, sums);
        let net = sandbox.upgrade(&net);
        let gone = pruned(&net);
        let pay = |reference| sandbox.ok(&format!("{PAY} {reference} --node {}", gone.url));
        assert_eq!(pay("fourth")["earlier"], false);
        assert_eq!(shell(&sandbox, sums), before);
        shell(&sandbox, "rm -r bank/sent bank/signed");
        assert_eq!(PAID.map(|reference| pay(reference)["earlier"] == true), [true; 3]);
        assert_eq!(balance(&sandbox), 996);
    }
}

#[test]
#[ignore = "needs releases 0.3 and 0.4.1, in KEYTURN_RELEASE_0_3 and KEYTURN_RELEASE_0_4"]
fn a_record_is_joined_to_the_later_orders_that_a_node_still_has() {
    for number in [3, 4] {
        let (sandbox, net) = with_record(&version(number));
        if number == 3 {
            run_old(&sandbox, &format!("{PAY} third"));
        }
        let gone = pruned_through(&sandbox, &net, "third");
        let pay = |reference| format!("{PAY} {reference} --node {}", gone.url);
        sandbox.ok(&pay("fourth"));
        wait_blocks(&net, 0, 105);
        sandbox.upgrade(&net);
        for reference in ["first", "third", "fourth", "fifth"] {
            sandbox.ok(&pay(reference));
        }
        shell(&sandbox, "rm -r bank/sent bank/earlier");
        sandbox.fails("pruned", &pay("sixth"));
        assert_eq!(balance(&sandbox), 995);
    }
}

#[test]
#[ignore = "needs releases 0.3 and 0.4.1, in KEYTURN_RELEASE_0_3 and KEYTURN_RELEASE_0_4"]
fn a_record_that_is_damaged_or_was_begun_late_shows_no_reference_to_be_unused() {
    let (sandbox, net) = with_record(&version(4));
    let gone = pruned_through(&sandbox, &net, "third");
    wait_blocks(&net, 0, 105);
    sandbox.upgrade(&net);
    let mut late = fs::read(sandbox.path("bank/sent/manifest")).unwrap();
    let (from, runs) = (66, 114);
    late[from] = 2;
    late.splice(runs.., [0; 4]);
    late.extend(Hash::raw(&late).0);
    fs::write(sandbox.path("late"), late).unwrap();
    shell(&sandbox, "rm -r bank/sent/orders-*; mv bank/sent whole");
    for damage in [
        "cp ../../late manifest",
        "truncate -s 100 *.run",
        "rm *.run",
        "truncate -s -1 manifest",
        "truncate -s -1 recent",
    ] {
        shell(
            &sandbox,
            &format!("rm -rf bank/{{sent,earlier}}; cp -a whole bank/sent; cd bank/sent; {damage}"),
        );
        sandbox.fails("pruned", &format!("{PAY} first --node {}", gone.url));
        assert_eq!(sandbox.ok(&format!("{PAY} first"))["earlier"], true, "{damage}");
    }
    assert_eq!(balance(&sandbox), 997);
}

#[test]
#[ignore = "needs releases 0.3 and 0.4.1, in KEYTURN_RELEASE_0_3 and KEYTURN_RELEASE_0_4"]
fn a_wallet_has_a_record_for_each_network_that_it_paid_on() {
    let (sandbox, net) = with_record(&version(4));
    let other = Sandbox::of_release();
    let other_net = other.network(&version(4));
    shell(&other, &format!("ln -s {} bank", sandbox.path("bank").display()));
    other.ok("account open bank --from test:0 --amount 10");
    run_old(&other, &format!("{PAY} there"));
    for (sandbox, net, is_first) in [(&sandbox, &net, true), (&other, &other_net, false)] {
        let gone = pruned(&sandbox.upgrade(net));
        assert_eq!(sandbox.ok(&format!("{PAY} first --node {}", gone.url))["earlier"], is_first);
    }
}

#[test]
#[ignore = "needs releases 0.3 and 0.4.1, in KEYTURN_RELEASE_0_3 and KEYTURN_RELEASE_0_4"]
fn what_the_machine_has_submitted_is_known_with_no_receipt_or_else_named() {
    let (sandbox, net) = crate::wallets::with_old_bank(&version(4));
    write_payments(&sandbox, 300);
    run_old(&sandbox, "payment draft day.csv --from bank --valid-hours 1 --out draft");
    sandbox.ok("payment sign draft --from bank --offline --out draft");
    run_old(&sandbox, "payment submit draft");
    let net = sandbox.upgrade(&net);
    let no_lists = pruned(&net);
    let refusal = Fault::Refuse(keyturn_api::ErrorCode::Pruned);
    let gone = Relay::new(&no_lists.url, "/v1/transfers/", refusal);
    let draft = "payment draft day.csv --from bank/account.json --out new";
    for again in ["pay day.csv --from bank", "payment submit draft", draft] {
        assert_eq!(sandbox.ok(&format!("{again} --node {}", gone.url))["earlier"], 300);
    }
    shell(&sandbox, "rm -r state-home/keyturn/*.sent/*/afters");
    let unknown = sandbox.fails("pruned", &format!("pay day.csv --from bank --node {}", gone.url));
    assert!(unknown.contains("reference of payment 1,"), "{unknown}");
}
