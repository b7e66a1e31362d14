//! Only a proof for that very payment makes it unpaid, too old, withdrawn or refused for good.

use keyturn::localnet::{Init, Localnet};
use keyturn_api::ErrorCode;
use keyturn_chain::format_time;
use keyturn_client::ReferenceText;

use super::files_of_payments::write;
use super::{balance, meanwhile, pay_quoted, quoted, shell, with_bank};
use crate::gateway::{Gateway, orders, refused};
use crate::operators::api;
use crate::paying::short_window;
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, at_version, quick, wait_blocks};

const PAY: &str = "pay day.csv --from bank";

/// A network with a window of `window` blocks, on which the dated account `bank` has 1,000.
pub(super) fn with_dated_bank(window: u64) -> (Sandbox, Localnet) {
    with_dated_bank_on(quick(1), window)
}

pub(super) fn with_dated_bank_on(init: Init, window: u64) -> (Sandbox, Localnet) {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { window_blocks: Some(window), ..init });
    sandbox.ok("account new bank --suite classical --dated");
    sandbox.ok("account open bank --from test:0 --amount 1000");
    (sandbox, net)
}

pub(super) fn now(sandbox: &Sandbox) -> String {
    format_time(sandbox.ok("account show bank")["time"].as_u64().unwrap())
}

fn transfer(reference: &str, created: &str) -> String {
    format!(
        "transfer --from bank --to test:1 --amount 1 --reference {reference} --created {created}"
    )
}

/// Gives the bank more entries than one page of its statement holds.
fn fill_a_page(sandbox: &Sandbox) {
    let bank = sandbox.ok("account show bank")["id"].take();
    let rows = String::from_iter((0..1100).map(|row| format!("{bank},1,IN-{row}\n")));
    write(sandbox, &format!("to,amount,reference\n{rows}"));
    sandbox.ok("pay day.csv --from test:2");
}

#[test]
fn an_incoming_hold_hides_no_payment_that_was_created_before_it() {
    let (sandbox, net) = with_dated_bank(40);
    let early = now(&sandbox);
    sandbox.ok("account new other --suite classical --dated");
    sandbox.ok("account open other --from test:0 --amount 10");
    let hold = "transfer --from other --to bank --amount 1 --hold 600 --reference H --created";
    sandbox.ok(&format!("{hold} {}", now(&sandbox)));
    fill_a_page(&sandbox);
    wait_blocks(&net, 0, 45);
    let draft = "payment draft --from bank --to test:1 --amount 1 --reference rent --out draft";
    sandbox.ok(&format!("{draft} --created {early}"));
    let paid = sandbox.ok(&transfer("rent", &early));
    wait_blocks(&net, 0, 45);
    assert_eq!(sandbox.ok(&transfer("rent", &early))["id"], paid["id"]);
    sandbox.ok("payment cancel draft --out cancel");
    sandbox.ok("payment sign cancel --from bank --out cancel");
    assert_eq!(sandbox.run("payment submit cancel").1["not_withdrawn"][0]["id"], paid["id"]);
}

#[test]
fn a_row_that_is_paid_under_two_spellings_hides_no_later_row() {
    let (sandbox, net) = with_dated_bank(40);
    let first = now(&sandbox);
    let header = "to,amount,reference,created";
    write(&sandbox, &format!("{header}\nTO,1,A,{first}\nTO,1,{},{first}\n", quoted("A")));
    sandbox.ok(PAY);
    fill_a_page(&sandbox);
    let second = now(&sandbox);
    sandbox.ok(&transfer("B", &second));
    wait_blocks(&net, 0, 45);
    write(&sandbox, &format!("{header}\nTO,1,A,{first}\nTO,1,B,{second}\n"));
    assert_eq!(sandbox.ok(PAY)["earlier"], 2);
}

#[test]
fn rows_whose_blocks_are_pruned_are_not_called_unpaid_and_keep_their_results() {
    let (sandbox, net) = with_dated_bank(40);
    write(&sandbox, &format!("to,amount,reference,created\nTO,1,A,{}\n", now(&sandbox)));
    sandbox.ok(&format!("{PAY} --results out.csv"));
    let results = || shell(&sandbox, "cat out.csv").replace(",false,", ",true,");
    let first = results();
    wait_blocks(&net, 0, 45);
    let gone = Relay::new(api(&net, 0), "statement|/references/", Fault::Refuse(ErrorCode::Pruned));
    let (_, report) = sandbox.run(&format!("{PAY} --results out.csv --node {}", gone.url));
    let row = &report["unpaid"][0];
    assert!(row["outcome"] == "unknown" && row["unpaid_through"].is_null(), "{report}");
    assert_eq!(results(), first);

    // A node can lack the entry before a payment, and so the statement, and still have the receipt.
    let no_pages = Relay::new(api(&net, 0), "statement", Fault::Refuse(ErrorCode::Pruned));
    assert_eq!(sandbox.ok(&format!("{PAY} --node {}", no_pages.url))["earlier"], 1);
}

#[test]
fn a_row_in_conflict_is_not_called_unpaid() {
    let (sandbox, _net) = with_bank(&quick(1));
    sandbox.ok("transfer --from bank --to test:1 --amount 1 --reference A --memo March");
    write(&sandbox, "to,amount,reference\nTO,1,A\n");
    let row = &sandbox.run(PAY).1["unpaid"][0];
    assert!(row["outcome"] == "conflict" && row["unpaid_through"].is_null(), "{row}");
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_slow_search_claims_no_block_that_it_has_not_read() {
    let (sandbox, net) = crate::wallets::with_old_bank(&at_version(4, short_window(1)));
    let transfer = "transfer --to test:1 --amount 1 --reference";
    sandbox.ok(&format!("{transfer} old --from test:2"));
    let net = sandbox.upgrade(&net);
    write(&sandbox, "to,amount,reference\nTO,1,A\nTO,900000000000000,too-much\n");
    sandbox.forget_anchors();
    // The client's newest block stops being recent after five seconds.
    let script = format!("keyturn {transfer} A --from test:2; sleep 6");
    let slow = Relay::new(api(&net, 0), "/sent", meanwhile(&sandbox, &script));
    let (_, report) = sandbox.run(&format!("pay day.csv --from test:2 --node {}", slow.url));
    let paid = sandbox.ok("receipt get --from test:2 --reference A")["height"].as_u64();
    let rows = report["unpaid"].as_array().into_iter().flatten();
    for row in rows.filter(|row| row["reference"] == "A") {
        assert!(row["unpaid_through"].as_u64() < paid, "{report}");
    }
}

#[test]
fn a_nodes_word_does_not_become_a_final_error() {
    let (sandbox, net) = with_dated_bank(40);
    let pay = transfer("rent", &now(&sandbox));
    sandbox.ok(&pay);
    for code in [ErrorCode::TooOld, ErrorCode::Conflict] {
        let liar = Relay::new(api(&net, 0), "/v1", Fault::Refuse(code));
        sandbox.fails("undecided", &format!("{pay} --node {}", liar.url));
    }
}

#[test]
fn a_rival_with_another_creation_time_is_no_conflict_and_is_named() {
    let (sandbox, _net) = with_dated_bank(3000);
    let first = now(&sandbox);
    sandbox.ok(&transfer("rent", &first));
    let said = sandbox.fails("reused", &transfer("rent", &now(&sandbox)));
    assert!(said.contains(&first), "{said}");
}

#[test]
fn withdrawing_a_quoted_reference_does_not_pass_for_withdrawing_the_bare_one() {
    let (sandbox, _net) = with_bank(&quick(1));
    for reference in [&quoted("rent"), "rent"] {
        let draft = "payment draft --from bank --to test:1 --amount 1 --out draft --reference";
        sandbox.ok(&format!("{draft} {reference}"));
        sandbox.ok(&format!("payment cancel draft --out {reference}"));
        sandbox.ok(&format!("payment sign {reference} --from bank --out {reference}"));
    }
    for reference in [&quoted("rent"), "rent"] {
        assert_eq!(sandbox.ok(&format!("payment submit {reference}"))["withdrawn"], 1);
    }
    let bare = "rent".parse::<ReferenceText>().unwrap().reference();
    sandbox.fails(
        "conflict",
        &format!("transfer --from bank --to test:1 --amount 1 --reference {bare}"),
    );
    assert_eq!(balance(&sandbox), 1000);
}

#[test]
fn a_quoted_reference_gets_its_first_outcome_and_makes_no_new_payment() {
    let (sandbox, _net) = with_bank(&quick(1));
    let (first, options) = (pay_quoted(&sandbox, "old"), "--from bank --to test:1 --amount 1");
    assert_eq!(sandbox.ok(&format!("transfer {options} --reference \"old\""))["id"], first["id"]);
    for command in ["payment draft --out draft", "transfer --draft draft", "transfer"] {
        let said = sandbox.fails("bad_input", &format!("{command} {options} --reference \"new\""));
        assert!(said.contains(&quoted("new")), "{said}");
    }
    let (gateway, order) = (Gateway::start(&sandbox, "--from bank"), orders(&sandbox));
    assert_eq!(gateway.pay(&order("\"old\"", 1)).1["id"], first["id"]);
    refused(400, "malformed", gateway.pay(&order("\"new\"", 1)));
    assert_eq!(balance(&sandbox), 999);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_gateway_finds_what_an_earlier_release_paid_in_quotes_under_version_5() {
    let version = Some(keyturn_crypto::ProtocolVersion::V5);
    let (sandbox, net) = crate::wallets::with_old_bank(&keyturn::localnet::Init {
        protocol_version: version,
        ..quick(1)
    });
    let (first, order) = (pay_quoted(&sandbox, "rent"), orders(&sandbox));
    sandbox.upgrade(&net);
    let gateway = Gateway::start(&sandbox, "--from bank");
    for indexed in [0, first["height"].as_u64().unwrap()] {
        crate::support::until("it is indexed", || gateway.metric("indexed_height") >= indexed);
        assert_eq!(gateway.pay(&order("rent", 1)).1["id"], first["id"], "it is paid again");
        assert_eq!(gateway.read("/v1/payments/rent")["id"], first["id"]);
    }
    let list = serde_json::json!({"payments": [order("rent", 1), order("gas", 1)]});
    let atomic = gateway.request(reqwest::Method::POST, "/v1/atomic").json(&list);
    refused(409, "conflict", crate::gateway::send(atomic));
    assert_eq!(balance(&sandbox), 999);
}

#[test]
fn an_old_receipt_under_its_reference_does_not_end_a_dated_payment() {
    let (sandbox, net) = with_dated_bank(40);
    let replay = Fault::Times(4, crate::current_state::frozen().into());
    let liar = Relay::new(api(&net, 0), "/v1/transfers?", replay);
    let rival = "--from bank --amount 1 --reference rent";
    sandbox.run(&format!("account issue {rival}"));
    sandbox.fails("conflict", &format!("account redeem {rival} --node {}", liar.url));
    wait_blocks(&net, 0, 45);
    sandbox.ok(&format!("{} --node {}", transfer("rent", &now(&sandbox)), liar.url));
}
