//! Before protocol version 5, a wallet's record may be the last copy of its orders.

use keyturn::localnet::{Init, Localnet};
use keyturn_api::ErrorCode;
use keyturn_chain::{Action, Amount};
use keyturn_client::{Client, Light, Options, Paid, Payment, ReferenceText, Teller, Wallet};
use serde_json::Value;

use super::sent_record::{pay, prune};
use super::{balance, shell};
use crate::gateway::Gateway;
use crate::operators::{activation, api, pass};
use crate::paying::{short_window, write_payments};
use crate::relay::{Fault, HISTORY, Relay};
use crate::support::{Sandbox, ask, before_version_4, height, quick, version_4, wait_blocks};
use crate::wallets::pay_one;

const PAY: &str = "transfer --from bank --to test:1 --amount 1 --reference";

/// The wallet has orders in its runs and in `recent`, and the relay's node has none of them.
fn with_last_copy() -> (Sandbox, Localnet, Relay) {
    let (sandbox, net) = crate::wallets::with_old_bank(&version_4(quick(1)));
    for reference in ["first", "second", "third"] {
        sandbox.ok(&format!("{PAY} {reference}"));
    }
    let pruned = Relay::new(api(&net, 0), HISTORY, Fault::Refuse(ErrorCode::Pruned));
    (sandbox, net, pruned)
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_wallet_joins_its_own_receipts_that_nodes_have_pruned_to_their_list_of_later_orders() {
    let (sandbox, net, _) = with_last_copy();
    shell(&sandbox, "cp -a bank copy");
    let other = sandbox.ok(&format!("{} other", PAY.replace("bank", "copy")));
    let own = sandbox.ok("receipt get --from copy --reference third")["height"].as_u64().unwrap();
    let net = sandbox.upgrade(&net);
    let pruned = Relay::new(api(&net, 0), HISTORY, Fault::PrunedBelow(own + 1));
    assert_eq!(
        sandbox.ok(&format!("{PAY} other --node {}", pruned.url)),
        crate::paying::repeat_of(&other)
    );
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_short_draft_is_submitted_and_found_again_on_pruning_nodes() {
    let (sandbox, net, pruned) = with_last_copy();
    sandbox.upgrade(&net);
    sandbox.ok("payment draft --from bank --to test:1 --amount 1 --reference rent --out draft");
    sandbox.ok("payment sign draft --from bank --out draft");
    let submit = format!("payment submit draft --node {}", pruned.url);
    assert_eq!(super::settled_now(&sandbox.ok(&submit)), 1);
    assert_eq!(sandbox.ok(&submit)["earlier"], 1);
}

/// The wallet `bank` has paid the 300 rows of `day.csv` by a long draft, which was submitted twice.
fn with_submitted() -> (Sandbox, Localnet, [Relay; 2]) {
    let (sandbox, net) = crate::wallets::with_old_bank(&version_4(quick(1)));
    write_payments(&sandbox, 300);
    sandbox.ok("payment draft day.csv --from bank --valid-hours 1 --out draft");
    sandbox.ok("payment sign draft --from bank --out draft");
    (0..2).for_each(|_| drop(sandbox.ok("payment submit draft")));
    let no_lists =
        Relay::new(api(&net, 0), crate::relay::HISTORY, Fault::PrunedBelow(height(&net, 0)));
    let no_receipts = Relay::new(&no_lists.url, "/v1/transfers/", Fault::Refuse(ErrorCode::Pruned));
    (sandbox, net, [no_lists, no_receipts])
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_wallet_takes_over_the_orders_that_its_machine_has_submitted() {
    let (sandbox, net, [gone, _]) = with_submitted();
    sandbox.upgrade(&net);
    let pay = format!("transfer --from bank --to test:1 --amount 1 --node {}", gone.url);
    sandbox.ok(&format!("{pay} --reference new"));
    sandbox.forget_anchors();
    sandbox.ok(&format!("{pay} --reference newer"));
    sandbox.ok(&format!("{pay} --reference invoice-7"));
    assert_eq!(balance(&sandbox), 698);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn rows_that_a_long_draft_has_paid_are_known_with_no_receipt_or_else_named() {
    let (sandbox, net, [_no_lists, gone]) = with_submitted();
    sandbox.upgrade(&net);
    sandbox.ok("pay day.csv --from bank --dry-run");
    let pay = format!("pay day.csv --from bank --node {}", gone.url);
    for again in [&pay, &format!("payment submit draft --node {}", gone.url)] {
        assert_eq!(sandbox.ok(again)["earlier"], 300);
    }
    shell(&sandbox, "rm -r state-home");
    assert!(sandbox.fails("pruned", &pay).contains("reference of payment 1,"));
}

/// Drafts a partly paid file with `options`, at a node that has pruned the paid row.
fn draft_the_rest(options: &str) -> Value {
    let (sandbox, net) = crate::wallets::with_old_bank(&version_4(quick(1)));
    write_payments(&sandbox, 1);
    sandbox.ok("pay day.csv --from bank");
    let net = sandbox.upgrade(&net);
    write_payments(&sandbox, 2);
    let gone = Relay::new(api(&net, 0), crate::relay::HISTORY, Fault::Refuse(ErrorCode::Pruned));
    wait_blocks(&net, 0, 1);
    let draft = "payment draft day.csv --from bank/account.json --out draft";
    sandbox.run(&format!("{draft} {options} --node {}", gone.url)).1
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_draft_from_a_wallets_account_file_uses_the_record_beside_it() {
    let drafted = draft_the_rest("--allow-duplicates");
    assert_eq!(drafted["earlier"], 1, "{drafted}");
}

/// Only blocks and statements have the receivers and amounts that show an edited row.
#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
#[should_panic(expected = "give --allow-duplicates")]
fn known_limit_a_partly_paid_file_is_finished_at_a_node_that_has_pruned_its_blocks() {
    let drafted = draft_the_rest("");
    assert_eq!(drafted["earlier"], 1, "{drafted}");
}

fn without_history(net: &Localnet) -> Relay {
    Relay::new(api(net, 0), HISTORY, Fault::Refuse(ErrorCode::Pruned))
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_wallet_pays_where_no_history_is_served_and_an_older_copy_of_it_does_not() {
    let (sandbox, net) = crate::wallets::with_old_bank(&version_4(short_window(1)));
    let relay = without_history(&net);
    let pruned = |command: &str| format!("{command} --node {}", relay.url);
    write_payments(&sandbox, 1300);
    sandbox.ok("transfer --from test:0 --to bank --amount 1000");
    sandbox.ok(&pruned("pay day.csv --from bank"));
    sandbox.ok(&pruned("transfer --from bank --to test:1 --amount 1 --again"));
    shell(&sandbox, "cp -a bank copy");
    sandbox.ok("transfer --from test:0 --to bank --amount 10");
    let rent = sandbox.ok(&pruned(&pay("bank", "rent")));
    wait_blocks(&net, 0, 45);
    sandbox.upgrade(&net);

    assert_eq!(sandbox.ok(&pruned(&pay("bank", "rent")))["id"], rent["id"]);
    assert_eq!(sandbox.ok(&pruned("pay day.csv --from bank"))["earlier"], 1300);
    sandbox.fails("pruned", &pruned(&pay("copy", "rent")));
    assert_eq!(sandbox.ok(&pay("copy", "rent"))["id"], rent["id"]);
    sandbox.ok(&pruned(&pay("copy", "tax")));
    assert_eq!(sandbox.ok(&pruned(&pay("bank", "tax")))["earlier"], true);
    assert_eq!(balance(&sandbox), 707);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn on_a_pruning_node_a_wallet_pays_by_every_command_and_its_backup_stops() {
    let (sandbox, net) =
        crate::wallets::with_old_bank(&Init { body_blocks: Some(1), ..version_4(short_window(1)) });
    shell(&sandbox, "cp -a bank backup");
    sandbox.ok(&pay("bank", "rent"));
    sandbox.ok("account rekey bank --without-backup --suite hybrid");
    sandbox.forget_anchors();
    let sign = |options: &str| {
        sandbox
            .ok(&format!("payment draft --from bank --to test:1 --amount 1 --out draft {options}"));
        sandbox.ok("payment sign draft --from bank --out draft");
    };
    sign("--reference tax");
    sandbox.ok("payment submit draft");
    sandbox.ok("transfer --from test:0 --to bank --amount 5");
    prune(&sandbox, &net);
    sign("--reference fee --valid-hours 1");
    sandbox.ok("payment submit draft");
    assert_eq!(sandbox.ok("payment submit draft")["earlier"], 1);
    sandbox.ok(&pay("bank", "water"));
    sandbox.upgrade(&net);

    // The backup is on another machine, which has no record either.
    shell(&sandbox, "cp -a bank/keys backup");
    sandbox.forget_anchors();
    let late = pay("backup", "rent");
    let advice = sandbox.fails("pruned", &late);
    assert!(advice.contains("archive") && !advice.contains("forget"), "{advice}");
    sandbox.ok(&pay("bank", "power"));
    assert_eq!(balance(&sandbox), 1000);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_wallet_that_pays_right_through_the_activation_needs_no_history_afterwards() {
    let (sandbox, net) = crate::wallets::with_old_bank(&before_version_4(quick(1)));
    sandbox.ok(&pay("bank", "before"));
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--protocol-version 4"));
    for reference in ["first", "second", "third"] {
        sandbox.ok(&pay("bank", reference));
    }
    let net = sandbox.upgrade(&net);
    let relay = without_history(&net);
    sandbox.ok(&format!("{} --node {}", pay("bank", "later"), relay.url));
    assert_eq!(balance(&sandbox), 995);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_damaged_record_shows_no_reference_to_be_unused_and_is_made_anew() {
    let (sandbox, net, pruned) = with_last_copy();
    sandbox.upgrade(&net);
    shell(&sandbox, "truncate -s -60 bank/sent/*/whole");
    sandbox.fails("pruned", &format!("{PAY} first --node {}", pruned.url));
    assert_eq!(sandbox.ok(&format!("{PAY} first"))["earlier"], true);
    sandbox.ok(&format!("{PAY} fourth --node {}", pruned.url));
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_settled_draft_is_known_from_a_record_that_lacks_the_later_orders() {
    let (sandbox, net, _) = with_submitted();
    sandbox.ok(&format!("{PAY} later"));
    let net = sandbox.upgrade(&net);
    let routes = "statement|/sent|/v1/transfers";
    let gone = Relay::new(api(&net, 0), routes, Fault::Refuse(ErrorCode::Pruned));
    assert_eq!(sandbox.ok(&format!("payment submit draft --node {}", gone.url))["earlier"], 300);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_pruned_payment_from_before_the_raise_is_looked_up_and_fails_no_other_callers() {
    let (sandbox, net, [_no_lists, gone]) = with_submitted();
    let net = sandbox.upgrade(&net);
    sandbox.ok(&format!("{PAY} listing"));
    sandbox.forget_anchors();
    let gateway = Gateway::start(&sandbox, &format!("--from bank --node {}", gone.url));
    assert_eq!(gateway.read("/v1/payments/invoice-7")["outcome"], "settled");

    let receiver = sandbox.ok("account show test:1")["id"].as_str().unwrap().parse().unwrap();
    let pay = |text: &str| {
        let reference = text.parse::<ReferenceText>().unwrap().reference();
        Payment::new(reference, Action::Pay { receiver, amount: Amount(1) })
    };
    // On one thread, both calls are queued before the teller takes any.
    let (old, new) = ask(async {
        let (genesis, nodes) = (sandbox.light(&net).genesis().clone(), [gone.url.clone()]);
        let options = Options { anchors: None, ..Options::default() };
        let client = Client::start(Light::with_options(genesis, None, &nodes, options)?);
        let teller = Teller::open(&client, Wallet::open(&sandbox.path("bank"))?).await?;
        Ok(tokio::join!(pay_one(&teller, pay("invoice-7")), pay_one(&teller, pay("new"))))
    })
    .unwrap();
    assert!(
        matches!(old, Ok(Paid::Refused(_))) && matches!(new, Ok(Paid::Now(_))),
        "{old:?} {new:?}"
    );
}
