//! A wallet's record may be the last copy of its orders, so nothing but damage takes it away.

use keyturn::localnet::Localnet;
use keyturn_api::ErrorCode;

use super::{shell, with_bank};
use crate::operators::api;
use crate::relay::{Fault, HISTORY, Relay};
use crate::support::{Sandbox, quick};

const PAY: &str = "transfer --from bank --to test:1 --amount 1 --reference";

/// The wallet has orders in its runs and in `recent`, and the relay's node has none of them.
fn with_last_copy() -> (Sandbox, Localnet, Relay) {
    let (sandbox, net) = with_bank(&quick(1));
    for reference in ["first", "second", "third"] {
        shell(&sandbox, "rm -f bank/last-payment");
        sandbox.ok(&format!("{PAY} {reference}"));
    }
    let pruned = Relay::new(api(&net, 0), HISTORY, Fault::Refuse(ErrorCode::Pruned));
    (sandbox, net, pruned)
}

#[test]
fn a_payment_on_another_network_leaves_the_record_of_the_first() {
    let (sandbox, _net, pruned) = with_last_copy();
    let (other, other_net) = (Sandbox::new(), quick(1));
    let other_net = other.network(&other_net);
    let bank = sandbox.path("bank").display().to_string();
    other.ok(&format!("account open {bank} --from test:0 --amount 10"));
    let other_pruned = Relay::new(api(&other_net, 0), HISTORY, Fault::Refuse(ErrorCode::Pruned));
    for reference in ["fourth", "fifth"] {
        let there =
            format!("{} {reference} --node {}", PAY.replace("bank", &bank), other_pruned.url);
        other.ok(&there);
        sandbox.ok(&format!("{PAY} {reference} --node {}", pruned.url));
    }
}

#[test]
fn a_file_that_cannot_be_read_for_a_while_is_not_replaced() {
    let (sandbox, _net, pruned) = with_last_copy();
    let snapshot = "cd bank/sent; find . -type f ! -name lock | sort | xargs sha256sum";
    let before = shell(&sandbox, snapshot);
    for file in shell(&sandbox, "ls bank/sent/{manifest,recent,*.run}").lines() {
        // No user can read a link to itself.
        shell(&sandbox, &format!("mv {file} kept; ln -s $(basename {file}) {file}"));
        sandbox.ok(&format!("{PAY} first"));
        shell(&sandbox, &format!("test -L {file}; rm {file}; mv kept {file}"));
        assert_eq!(shell(&sandbox, snapshot), before, "{file}");
    }
    sandbox.ok(&format!("{PAY} fourth --node {}", pruned.url));
}

#[test]
fn a_damaged_record_is_set_aside_whole() {
    let (sandbox, _net, _) = with_last_copy();
    for file in ["manifest", "recent", "manifest"] {
        let sums = |files: &str| format!("find {files} -type f | xargs sha256sum | cut -c 1-64");
        shell(&sandbox, &format!("echo damage >> bank/sent/{file}; rm -f bank/last-payment"));
        let runs = if file == "manifest" { "bank/sent/*.run" } else { "" };
        let before = shell(&sandbox, &sums(&format!("bank/sent/{file} {runs}")));
        sandbox.ok(&format!("{PAY} first"));
        let aside = shell(&sandbox, &sums("bank/sent/damaged-*"));
        assert!(before.lines().all(|sum| aside.contains(sum)), "{file}");
    }
}
