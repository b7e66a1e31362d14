//! A payment whose run never learns its outcome.

use std::sync::Arc;

use keyturn::localnet::Localnet;
use keyturn_api::{ErrorCode, paths};

use super::{balance, shell, with_bank};
use crate::operators::api;
use crate::relay::{Fault, HISTORY, Relay};
use crate::support::{Sandbox, at_version, height, quick, until, wait_blocks};

const PAY: &str = "transfer --from bank --to test:1 --amount";
const AGAIN: &str = "transfer --again --from bank --to test:1 --amount";

/// Kills `command` once its payment has committed, and before it has the receipt.
fn kill_during(sandbox: &Sandbox, net: &Localnet, command: &str) {
    let entries = || sandbox.ok("account show bank")["entries"].take();
    let (before, mute) = (entries(), Relay::new(api(net, 0), paths::TRANSFERS, Fault::Mute));
    let mut run = sandbox.keyturn(&format!("{command} --node {}", mute.url)).spawn().unwrap();
    until("it has committed", || entries() != before);
    run.kill().unwrap();
    run.wait().unwrap();
}

fn pruned(net: &Localnet) -> Relay {
    Relay::new(api(net, 0), HISTORY, Fault::PrunedBelow(height(net, 0) + 1))
}

#[test]
fn a_transfer_with_no_reference_is_not_repeated_while_its_outcome_is_unreported() {
    let (sandbox, net) = with_bank(&quick(1));
    let pay = format!("{AGAIN} 1");
    kill_during(&sandbox, &net, &pay);
    let advice = sandbox.fails("undecided", &pay);
    let reference = &advice.split_once("--reference ").expect(&advice).1[..32];
    sandbox.ok(&format!("{PAY} 1 --reference {reference}"));
    assert_eq!(balance(&sandbox), 999);
    // Runs that end or run side by side are each a payment.
    std::thread::scope(|scope| (0..3).for_each(|_| drop(scope.spawn(|| sandbox.ok(&pay)))));
    sandbox.ok(&pay);
    assert_eq!(balance(&sandbox), 995);
}

#[test]
fn a_wallet_that_was_killed_goes_on_though_nodes_have_pruned_its_order() {
    let (sandbox, net) = with_bank(&quick(1));
    crate::paying::write_payments(&sandbox, 3);
    for (name, command, expected) in [
        ("a", format!("{PAY} 10 --reference rent"), 989),
        ("b", format!("{PAY} 5000 --reference rejected"), 988),
        ("c", "pay day.csv --from bank".to_owned(), 984),
    ] {
        kill_during(&sandbox, &net, &command);
        go_on(&sandbox, &net, (name, &command));
        assert_eq!(balance(&sandbox), expected);
    }
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_wallet_that_was_killed_before_version_5_goes_on_though_nodes_have_pruned_its_order() {
    for (command, expected) in [
        (format!("{PAY} 10 --reference rent"), 989),
        (format!("{PAY} 5000 --reference rejected"), 999),
        ("pay day.csv --from bank".to_owned(), 996),
    ] {
        let (sandbox, net) = super::with_old_bank(&at_version(4, quick(1)));
        crate::paying::write_payments(&sandbox, 3);
        kill_during(&sandbox, &net, &command);
        go_on(&sandbox, &sandbox.upgrade(&net), ("new", &command));
        assert_eq!(balance(&sandbox), expected);
    }
}

/// Pays under a new `name` and runs the killed `command` again, at a node that has pruned all.
fn go_on(sandbox: &Sandbox, net: &Localnet, (name, command): (&str, &str)) {
    let gone = pruned(net);
    sandbox.ok(&format!("{PAY} 1 --reference {name} --node {}", gone.url));
    sandbox.run(&format!("{command} --node {}", gone.url));
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_killed_rekey_is_noted_in_the_wallet_itself() {
    let (sandbox, net) = crate::wallets::with_old_bank(&at_version(4, quick(1)));
    kill_during(&sandbox, &net, "account rekey bank --without-backup --suite hybrid");
    let net = sandbox.upgrade(&net);
    sandbox.forget_anchors();
    let gone = pruned(&net);
    sandbox.ok(&format!("{PAY} 1 --reference rent --node {}", gone.url));
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_killed_order_is_joined_with_later_ones_that_a_node_still_has() {
    let (sandbox, net) = crate::wallets::with_old_bank(&at_version(4, quick(1)));
    shell(&sandbox, "cp -a bank copy");
    kill_during(&sandbox, &net, &format!("{PAY} 1 --reference rent"));
    let first = height(&net, 0) + 1;
    let gone = Relay::new(api(&net, 0), HISTORY, Fault::PrunedBelow(first));
    let say_so = Fault::Edit(Arc::new(move |status| {
        let mut status: serde_json::Value = serde_json::from_slice(&status).unwrap();
        status["earliest"]["bodies"] = first.into();
        status.to_string().into_bytes()
    }));
    let gone = Relay::new(&gone.url, "/v1/status", say_so);
    sandbox.ok("transfer --from copy --to test:1 --amount 1 --reference tax");
    sandbox.upgrade(&net);
    for reference in ["fee", "tax", "rent"] {
        sandbox.ok(&format!("{PAY} 1 --reference {reference} --node {}", gone.url));
    }
    assert_eq!(balance(&sandbox), 997);
}

#[test]
fn a_run_that_has_sent_nothing_names_no_reference_of_its_own_to_retry_with() {
    let (sandbox, net) = with_bank(&quick(1));
    let (pay, outage) = (format!("{AGAIN} 1"), Relay::new(api(&net, 0), "/v1", Fault::Hang));
    let in_outage = format!("{pay} --timeout 1 --node {}", outage.url);
    let message = sandbox.fails("timeout", &in_outage);
    assert!(!message.contains("--reference"), "{message}");
    kill_during(&sandbox, &net, &pay);
    assert_eq!(sandbox.fails("undecided", &in_outage), sandbox.fails("undecided", &pay));
}

#[test]
fn a_transfer_whose_report_could_not_be_written_is_not_repeated() {
    let (sandbox, _net) = with_bank(&quick(1));
    shell(&sandbox, &format!("! keyturn {AGAIN} 1 >/dev/full"));
    sandbox.fails("undecided", &format!("{AGAIN} 1"));
    assert_eq!(balance(&sandbox), 999);
}

#[test]
fn the_machine_notes_a_transfer_that_the_wallet_cannot() {
    let (sandbox, net) = with_bank(&quick(1));
    // Unlike a lack of permission, this stops root too.
    shell(&sandbox, "touch bank/unfinished");
    sandbox.ok(&format!("{AGAIN} 10"));
    kill_during(&sandbox, &net, &format!("{AGAIN} 1"));
    sandbox.fails("undecided", &format!("{AGAIN} 1"));
    let refusal =
        shell(&sandbox, &format!("touch file; ! XDG_STATE_HOME=$PWD/file keyturn {AGAIN} 2"));
    assert!(refusal.contains("needs a --reference"), "{refusal}");
    assert_eq!(balance(&sandbox), 989);
}

#[test]
fn notes_that_cannot_be_read_are_not_taken_for_none() {
    let (sandbox, net) = with_bank(&quick(1));
    kill_during(&sandbox, &net, &format!("{AGAIN} 1"));
    let as_user = match rustix::process::geteuid().is_root() {
        true => "setpriv --inh-caps=-all --bounding-set=-dac_override,-dac_read_search",
        false => "",
    };
    let pay = format!("{as_user} keyturn {AGAIN} 1 || true");
    let said =
        shell(&sandbox, &format!("chmod 0 bank/unfinished; {pay}; chmod 700 bank/unfinished"));
    assert!(said.contains("needs a --reference"), "{said}");
    let said = shell(&sandbox, &format!("chmod 0 bank/unfinished/*; {pay}"));
    assert!(said.contains("Finish that one"), "{said}");
    assert_eq!(balance(&sandbox), 999);
}

#[test]
fn a_stopped_run_leaves_in_doubt_what_an_earlier_one_has_sent() {
    let (sandbox, net) = with_bank(&quick(1));
    let lossy = Relay::new(api(&net, 0), paths::TRANSFERS, Fault::Refuse(ErrorCode::Forged));
    crate::paying::write_payments(&sandbox, 1);
    sandbox.run(&format!("pay day.csv --from bank --node {}", lossy.url));
    crate::paying::write_payments(&sandbox, 1001);
    let row = &sandbox.run("pay day.csv --from bank").1["unpaid"][0];
    assert!(row["outcome"] == "unknown" && row["unpaid_through"].as_u64() > Some(0), "{row}");
}

#[test]
fn a_long_file_is_not_all_sent_before_any_of_it_is_answered() {
    let (sandbox, net) = with_bank(&quick(1));
    sandbox.ok("transfer --from test:0 --to bank --amount 9000");
    crate::paying::write_payments(&sandbox, 10_000);
    let mute = Relay::new(api(&net, 0), "/v1/transfers", Fault::Edit(Arc::new(|_| Vec::new())));
    let mut run = sandbox.keyturn(&format!("pay day.csv --from bank --node {}", mute.url));
    let mut run = run.spawn().unwrap();
    until("it has begun", || balance(&sandbox) < 10_000);
    wait_blocks(&net, 0, 30);
    assert!(balance(&sandbox) > 7000);
    run.kill().unwrap();
    run.wait().unwrap();
}
