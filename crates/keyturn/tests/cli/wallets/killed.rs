//! A payment whose run never learns its outcome.

use keyturn::localnet::Localnet;
use keyturn_api::{ErrorCode, paths};

use super::{balance, shell, with_bank};
use crate::operators::api;
use crate::relay::{Fault, HISTORY, Relay};
use crate::support::{Sandbox, height, quick, until};

const PAY: &str = "transfer --from bank --to test:1 --amount";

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
    let pay = format!("{PAY} 1");
    kill_during(&sandbox, &net, &pay);
    let advice = sandbox.fails("undecided", &pay);
    let reference = &advice.split_once("--reference ").expect(&advice).1[..32];
    sandbox.ok(&format!("{pay} --reference {reference}"));
    assert_eq!(balance(&sandbox), 999);
    // Runs that end, or run side by side, are each a payment.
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
        let gone = pruned(&net);
        sandbox.ok(&format!("{PAY} 1 --reference {name} --node {}", gone.url));
        sandbox.run(&format!("{command} --node {}", gone.url));
        assert_eq!(balance(&sandbox), expected);
    }
}

/// A hash does not show which references are under it.
#[test]
#[should_panic(expected = "it stops")]
fn known_limit_a_wallet_that_has_lost_its_record_pays_though_nodes_have_pruned_its_orders() {
    let (sandbox, net) = with_bank(&quick(1));
    sandbox.ok(&format!("{PAY} 1 --reference rent"));
    shell(&sandbox, "rm -r bank/sent");
    let gone = pruned(&net);
    let (_, report) = sandbox.run(&format!("{PAY} 1 --reference tax --node {}", gone.url));
    assert_ne!(report["error"]["code"], serde_json::json!(ErrorCode::Pruned), "it stops");
}
