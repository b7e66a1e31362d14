//! A file of results that a second run writes again.

use std::process::Stdio;

use keyturn_api::ErrorCode;

use super::files_of_payments::write;
use super::{shell, with_bank};
use crate::operators::api;
use crate::relay::{Fault, HISTORY, Relay};
use crate::support::{Sandbox, quick, until, version_4};

const AS_RELEASE_0_4_0: &str = "sed -i 's/,[^,]*$//' out.csv";

fn sign_two_rows(sandbox: &Sandbox, options: &str) {
    write(sandbox, "to,amount,reference\nTO,100,A\nTO,200,B\n");
    sandbox.ok(&format!("payment draft day.csv --from bank --out draft {options}"));
    sandbox.ok("payment sign draft --from bank --out draft");
}

#[test]
fn signed_rows_are_in_doubt_when_a_submission_stops() {
    let (sandbox, _net) = with_bank(&quick(1));
    sign_two_rows(&sandbox, "");
    sandbox.ok("transfer --from bank --to test:2 --amount 800 --again");
    let (_, report) = sandbox.run("payment submit draft");
    assert!(report["stopped"].is_string(), "{report}");
    assert_eq!([0, 1].map(|row| &report["unpaid"][row]["outcome"]), ["unknown"; 2]);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_repeat_keeps_the_results_that_nodes_have_pruned() {
    submit_before_and_after_pruning(|_| {}, "true");
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn results_that_name_no_network_are_kept_where_their_blocks_have_their_times() {
    submit_before_and_after_pruning(|_| {}, AS_RELEASE_0_4_0);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_repeat_keeps_the_pruned_results_of_rows_that_another_order_paid() {
    submit_before_and_after_pruning(|sandbox| _ = sandbox.ok("pay day.csv --from bank"), "true");
}

fn submit_before_and_after_pruning(once_signed: impl Fn(&Sandbox), edit: &str) {
    let (sandbox, net) = crate::wallets::with_old_bank(&version_4(quick(1)));
    sign_two_rows(&sandbox, "--valid-hours 1");
    once_signed(&sandbox);
    let submit = "payment submit draft --results out.csv";
    sandbox.ok(submit);
    let first = shell(&sandbox, "cat out.csv").replace(",false,", ",true,");
    sandbox.ok("transfer --from bank --to test:2 --amount 1 --again");
    let net = sandbox.upgrade(&net);
    shell(&sandbox, edit);
    let no_lists = Relay::new(api(&net, 0), HISTORY, Fault::Refuse(ErrorCode::Pruned));
    let gone = Relay::new(&no_lists.url, "/v1/transfers", Fault::Refuse(ErrorCode::Pruned));
    sandbox.forget_anchors();
    let (status, report) = sandbox.run(&format!("{submit} --timeout 5 --node {}", gone.url));
    assert_eq!(status, 1, "{report}");
    let second = shell(&sandbox, "cat out.csv").replace(",false,", ",true,");
    assert_eq!(second, first, "the results are lost");
}

#[test]
fn a_kill_leaves_no_results_that_call_a_sent_row_not_sent() {
    let (sandbox, net) = with_bank(&quick(1));
    write(&sandbox, "to,amount,reference\nTO,1001,A\n");
    let pay = "pay day.csv --from bank --results out.csv";
    sandbox.run(pay);
    assert!(shell(&sandbox, "cat out.csv").contains("this run has not sent it"));
    sandbox.ok("transfer --from test:2 --to bank --amount 1");
    let deaf = Relay::new(api(&net, 0), "/v1/transfers", Fault::Swallow);
    let mut run = sandbox.keyturn(&format!("{pay} --node {}", deaf.url));
    let mut run = run.stdout(Stdio::null()).spawn().unwrap();
    until("it is sent", || !deaf.requests("/v1/transfers").is_empty());
    run.kill().unwrap();
    run.wait().unwrap();
    assert!(shell(&sandbox, "cat out.csv").contains(",unknown,run the same command again,"));
}

#[test]
fn results_keep_no_outcome_of_another_network() {
    pay_after_a_rehearsal("true");
}

#[test]
fn results_that_name_no_network_keep_no_outcome_of_another() {
    pay_after_a_rehearsal(AS_RELEASE_0_4_0);
}

#[test]
fn results_that_name_no_network_and_a_height_to_come_stop_no_payment() {
    let (rehearsal, _net) = with_bank(&quick(1));
    let own = rehearsal.ok("account show bank")["id"].take();
    write(&rehearsal, &format!("to,amount,reference\n{own},9,A\n"));
    rehearsal.ok("pay day.csv --from bank --results out.csv");
    shell(&rehearsal, AS_RELEASE_0_4_0);
    shell(&rehearsal, "sed -Ei 's/,settled,,[0-9]+,/,settled,,9000000,/' out.csv");
    assert!(shell(&rehearsal, "cat out.csv").contains("9000000"));
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&quick(1));
    shell(&rehearsal, &format!("cp -a bank day.csv out.csv {}", sandbox.path("").display()));
    sandbox.ok("account open bank --from test:0 --amount 10");
    assert_eq!(sandbox.ok("pay day.csv --from bank --results out.csv")["settled"], 1);
}

fn pay_after_a_rehearsal(edit: &str) {
    let (rehearsal, _net) = with_bank(&quick(1));
    write(&rehearsal, "to,amount,reference\nTO,900,A\n");
    rehearsal.ok("pay day.csv --from bank --results out.csv");
    shell(&rehearsal, edit);
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    shell(&rehearsal, &format!("cp -a bank day.csv out.csv {}", sandbox.path("").display()));
    sandbox.ok("account open bank --from test:0 --amount 10");
    sandbox.ok("transfer --from bank --to test:1 --amount 1 --again");
    let pruned = Relay::new(api(&net, 0), "statement", Fault::Refuse(ErrorCode::Pruned));
    let (_, report) =
        sandbox.run(&format!("pay day.csv --from bank --results out.csv --node {}", pruned.url));
    assert_eq!(report["unpaid"][0]["outcome"], "unknown", "{report}");
    assert!(!shell(&sandbox, "cat out.csv").contains(",settled,"), "the rehearsal counts");
}
