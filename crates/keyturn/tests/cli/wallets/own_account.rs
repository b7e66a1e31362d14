//! In a closed network, a client needs only its own accounts, and takes no refusal for an absence.

use std::sync::Arc;

use keyturn::commands::block_on;
use keyturn::localnet::{Init, Localnet};
use keyturn::test_accounts::TestAccounts;
use keyturn_api::MAX_TOKENS;
use keyturn_chain::{TransferId, format_time};
use keyturn_client::{Light, Passholder};
use keyturn_payments::period::now_ms;

use super::files_of_payments::write;
use super::{balance, with_bank};
use crate::closure::closed;
use crate::operators::api;
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, quick, wait_blocks};

fn transfer(reference: &str) -> String {
    let created = format_time(now_ms());
    format!(
        "transfer --from bank --to test:1 --amount 1 --reference {reference} --created {created}"
    )
}

/// A dated account has paid `A` at the height that this gives, on a machine that is lost.
fn on_a_second_machine() -> (Sandbox, Localnet, u64) {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(Init { window_blocks: Some(40), ..quick(1) }));
    sandbox.ok("account new bank --dated");
    sandbox.ok("account open bank --from test:0 --amount 1000");
    let height = sandbox.ok(&transfer("A"))["height"].as_u64().unwrap();
    wait_blocks(&net, 0, 45);
    sandbox.forget_anchors();
    (sandbox, net, height)
}

#[test]
fn a_dated_account_pays_from_a_second_machine_and_no_retry_with_another_time() {
    let (sandbox, _net, _) = on_a_second_machine();
    sandbox.fails("reused", &transfer("A"));
    sandbox.ok(&transfer("B"));
    assert_eq!(balance(&sandbox), 998);
}

#[test]
fn a_dated_account_goes_past_the_edge_of_pruning_only_if_its_user_says_so() {
    let (sandbox, net, paid) = on_a_second_machine();
    // The node still has that block and its receipts, but no page for it.
    let pruned = Relay::new(api(&net, 0), "statement", Fault::PrunedBelow(paid + 1));
    let pay = |reference| format!("{} --node {}", transfer(reference), pruned.url);
    sandbox.fails("pruned", &pay("A"));
    sandbox.fails("reused", &format!("{} --allow-pruned-references", pay("A")));
    sandbox.ok(&format!("{} --allow-pruned-references", pay("B")));
    wait_blocks(&net, 0, 45);
    sandbox.fails("reused", &pay("B"));
    assert_eq!(balance(&sandbox), 998);
}

#[test]
fn a_quiet_account_checks_a_begun_file_from_this_machines_note_or_else_stops() {
    let (sandbox, net) = with_bank(&closed(quick(1)));
    wait_blocks(&net, 0, 25);
    let node = Relay::new(api(&net, 0), "statement", Fault::NeedsHash);
    let pay = |rows: &[&str]| {
        write(&sandbox, &format!("to,reference,amount\nTO,{}\n", rows.join("\nTO,")));
        let (status, report) = sandbox.run(&format!("pay day.csv --from bank --node {}", node.url));
        (status, report["stopped"].to_string())
    };
    assert_eq!(pay(&["PAY-A,1", "PAY-B,2"]).0, 0);
    assert!(pay(&["PAY-A,1", "Pay B,2"]).1.contains("may be a duplicate"));
    assert_eq!(pay(&["PAY-A,1", "PAY-B,2", "PAY-C,4"]).0, 0);
    sandbox.forget_anchors();
    assert!(pay(&["PAY-A,1", "Pay B,2"]).1.contains("--allow-duplicates if none was"));
    assert_eq!(balance(&sandbox), 993);
}

fn speak_for(sandbox: &Sandbox, light: &Light, accounts: impl Iterator<Item = u64>) {
    let all = Arc::new(TestAccounts::read(&sandbox.path("net")).unwrap());
    for index in accounts {
        let (id, all) = (all.id(index), all.clone());
        light.passes().add(Passholder::with_signers(Some(id), move || Ok(vec![all.signer(index)])));
    }
}

/// The ids of a payment and a hold from `test:0` to `test:99`.
fn paid_and_held(sandbox: &Sandbox) -> [TransferId; 2] {
    ["", "--hold 600"].map(|hold| {
        let sent = sandbox.ok(&format!("transfer --from test:0 --to test:99 --amount 1 {hold}"));
        sent["id"].as_str().unwrap().parse().unwrap()
    })
}

#[test]
fn a_client_finds_what_concerns_any_of_its_wallets_and_calls_nothing_else_absent() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(1)));
    let [paid, held] = paid_and_held(&sandbox);
    let (own, others) = (sandbox.light(&net), sandbox.light(&net));
    speak_for(&sandbox, &own, 0..=2 * MAX_TOKENS as u64);
    speak_for(&sandbox, &others, 1..=2 * MAX_TOKENS as u64);
    block_on(async {
        own.receipt(paid).await?;
        assert_eq!(own.hold(held).await?.1.name(), "held");
        for error in [others.receipt(paid).await.err(), others.hold(held).await.err()] {
            assert_eq!(error.unwrap().code(), "not_permitted");
        }
        Ok(())
    })
    .unwrap();
}

#[test]
fn a_token_that_a_restart_has_ended_is_renewed_though_another_is_new() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(1)));
    let ([paid, _], light) = (paid_and_held(&sandbox), sandbox.light(&net));
    speak_for(&sandbox, &light, 0..2);
    let other = TestAccounts::read(&sandbox.path("net")).unwrap().id(1);
    block_on(async {
        light.receipt(paid).await?;
        net.stop(&[0])?;
        net.up().await?;
        light.account(other).await?;
        light.receipt(paid).await?;
        Ok(())
    })
    .unwrap();
}
