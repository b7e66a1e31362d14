//! A wallet's record may be the last copy of its orders, so nothing but damage takes it away.

use std::sync::Arc;

use keyturn::localnet::Localnet;
use keyturn_api::ErrorCode;
use rustix::process::{Pid, Signal, kill_process};

use super::{balance, shell, with_bank};
use crate::current_state::frozen;
use crate::operators::api;
use crate::paying::write_payments;
use crate::relay::{Fault, HISTORY, Relay};
use crate::support::{Sandbox, quick, until, wait_blocks};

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

#[test]
fn a_node_that_is_behind_the_record_neither_replaces_it_nor_gets_a_list_half_paid() {
    let (sandbox, net) = with_bank(&quick(1));
    let bank = sandbox.ok("account show bank")["id"].as_str().unwrap().to_owned();
    let lagging = Relay::new(api(&net, 0), bank.leak(), Fault::Times(4, frozen().into()));
    sandbox.ok(&format!("account show bank --node {}", lagging.url));
    sandbox.ok("transfer --from bank --to test:1 --amount 995 --reference most");
    write_payments(&sandbox, 9);
    sandbox.run("pay day.csv --from bank --dry-run");
    sandbox.forget_anchors();
    let (_, report) = sandbox.run(&format!("pay day.csv --from bank --node {}", lagging.url));
    assert!(report["stopped"].to_string().contains("4 short"), "{report}");
    shell(&sandbox, "! ls bank/sent/damaged-*");
}

#[test]
fn a_wallet_joins_its_own_receipts_that_nodes_have_pruned_to_their_list_of_later_orders() {
    let (sandbox, net, _) = with_last_copy();
    shell(&sandbox, "cp -a bank copy");
    let other = sandbox.ok(&format!("{} other", PAY.replace("bank", "copy")));
    let own = sandbox.ok("receipt get --from copy --reference third")["height"].as_u64().unwrap();
    let pruned = Relay::new(api(&net, 0), HISTORY, Fault::PrunedBelow(own + 1));
    assert_eq!(
        sandbox.ok(&format!("{PAY} other --node {}", pruned.url)),
        crate::paying::repeat_of(&other)
    );
}

#[test]
fn a_short_draft_is_submitted_and_found_again_on_pruning_nodes() {
    let (sandbox, _net, pruned) = with_last_copy();
    sandbox.ok("payment draft --from bank --to test:1 --amount 1 --reference rent --out draft");
    sandbox.ok("payment sign draft --from bank --offline --out draft");
    let submit = format!("payment submit draft --node {}", pruned.url);
    assert_eq!(super::settled_now(&sandbox.ok(&submit)), 1);
    assert_eq!(sandbox.ok(&submit)["earlier"], 1);
}

#[test]
fn an_order_of_another_copy_that_a_statement_showed_is_not_needed_from_nodes_again() {
    let (sandbox, _net, pruned) = with_last_copy();
    shell(&sandbox, "cp -a bank copy");
    sandbox.ok(&format!("{} other", PAY.replace("bank", "copy")));
    sandbox.ok("transfer --from bank --to test:1 --amount 1");
    sandbox.ok(&format!("{PAY} fourth"));
    shell(&sandbox, "rm bank/last-payment");
    sandbox.ok(&format!("{PAY} fifth --node {}", pruned.url));
}

#[test]
fn a_run_that_is_interrupted_keeps_the_receipts_that_it_has() {
    let (sandbox, net, pruned) = with_last_copy();
    sandbox.ok("transfer --from test:0 --to bank --amount 9000");
    write_payments(&sandbox, 5000);
    let deaf = Fault::After(1, Fault::Swallow.into());
    let deaf = Relay::new(api(&net, 0), "/v1/transfers", deaf);
    let pay = |relay: &Relay| format!("pay day.csv --from bank --node {}", relay.url);
    let mut run = sandbox.keyturn(&pay(&deaf)).spawn().unwrap();
    let recent = || std::fs::metadata(sandbox.path("bank/sent/recent")).unwrap().len();
    until("its first request is paid", || balance(&sandbox) < 9997);
    until("it has sent more", || deaf.requests("/transfers").len() > 3);
    wait_blocks(&net, 0, 20);
    let before = recent();
    kill_process(Pid::from_child(&run), Signal::TERM).unwrap();
    run.wait().unwrap();
    assert!(recent() > before);
    assert_eq!(sandbox.ok(&pay(&pruned))["settled"], 5000);
}

#[test]
fn a_long_file_is_not_all_sent_before_any_of_it_is_answered() {
    let (sandbox, net) = with_bank(&quick(1));
    sandbox.ok("transfer --from test:0 --to bank --amount 9000");
    write_payments(&sandbox, 10_000);
    let mute = Relay::new(api(&net, 0), "/v1/transfers", Fault::Edit(Arc::new(|_| Vec::new())));
    let mut run = sandbox.keyturn(&format!("pay day.csv --from bank --node {}", mute.url));
    let mut run = run.spawn().unwrap();
    until("it has begun", || balance(&sandbox) < 10_000);
    wait_blocks(&net, 0, 30);
    assert!(balance(&sandbox) > 7000);
    run.kill().unwrap();
    run.wait().unwrap();
}
