//! What `payment submit` has sent, once nodes have pruned it.

use keyturn::localnet::Localnet;
use keyturn_api::ErrorCode;

use super::{balance, shell, with_bank};
use crate::operators::api;
use crate::paying::write_payments;
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, height, quick};

/// The wallet `bank` has paid the 300 rows of `day.csv` by a long draft, which was submitted twice.
fn with_submitted() -> (Sandbox, Localnet, [Relay; 2]) {
    let (sandbox, net) = with_bank(&quick(1));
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
fn a_wallet_takes_over_the_orders_that_its_machine_has_submitted() {
    let (sandbox, _net, [gone, _]) = with_submitted();
    let pay = format!("transfer --from bank --to test:1 --amount 1 --node {}", gone.url);
    sandbox.ok(&format!("{pay} --reference new"));
    sandbox.forget_anchors();
    sandbox.ok(&format!("{pay} --reference newer"));
    sandbox.ok(&format!("{pay} --reference invoice-7"));
    assert_eq!(balance(&sandbox), 698);
}

#[test]
fn rows_that_a_long_draft_has_paid_are_known_with_no_receipt_or_else_named() {
    let (sandbox, _net, [_no_lists, gone]) = with_submitted();
    sandbox.ok("pay day.csv --from bank --dry-run");
    let pay = format!("pay day.csv --from bank --node {}", gone.url);
    for again in [&pay, &format!("payment submit draft --node {}", gone.url)] {
        assert_eq!(sandbox.ok(again)["earlier"], 300);
    }
    shell(&sandbox, "rm -r state-home");
    assert!(sandbox.fails("pruned", &pay).contains("reference of payment 1,"));
}

#[test]
fn a_draft_from_a_wallets_account_file_uses_the_record_beside_it() {
    let (sandbox, net) = with_bank(&quick(1));
    write_payments(&sandbox, 1);
    sandbox.ok("pay day.csv --from bank");
    write_payments(&sandbox, 2);
    let gone = Relay::new(api(&net, 0), crate::relay::HISTORY, Fault::Refuse(ErrorCode::Pruned));
    let draft = "payment draft day.csv --from bank/account.json --out draft";
    assert_eq!(sandbox.ok(&format!("{draft} --node {}", gone.url))["earlier"], 1);
}

#[test]
fn a_draft_from_an_account_file_leaves_another_users_record_alone() {
    let (sandbox, _net) = with_bank(&quick(1));
    write_payments(&sandbox, 1);
    // Only root can give a directory away. Anyone else finds one of root's.
    super::shell(
        &sandbox,
        "mkdir -p bank/sent; chown 65533 bank/sent || { rm -r bank/sent; ln -s /usr bank/sent; }",
    );
    let draft = "keyturn payment draft day.csv --from bank/account.json --out draft";
    let said = super::shell(&sandbox, &format!("{draft}; test ! -e bank/sent/network"));
    assert!(!said.contains("cannot use"), "{said}");
}

#[test]
#[should_panic(expected = "it waits for the node that is down")]
fn known_limit_a_draft_reads_archived_orders_at_once_though_a_node_is_down() {
    let (sandbox, net) = with_bank(&quick(1));
    write_payments(&sandbox, 1);
    sandbox.ok("transfer --from bank --to test:1 --amount 2");
    let archived = Relay::new(api(&net, 0), "/sent", Fault::Refuse(ErrorCode::Pruned));
    let down = Relay::new(api(&net, 0), "/v1", Fault::Hang);
    let draft = "payment draft day.csv --from bank --out draft --timeout 9";
    let (_, report) = sandbox.run(&format!("{draft} --node {},{}", archived.url, down.url));
    assert_ne!(report["error"]["code"], "timeout", "it waits for the node that is down");
}
