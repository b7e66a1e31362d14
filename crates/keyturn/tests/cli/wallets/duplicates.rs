//! Files whose rows an earlier run has paid under other references.

use super::files_of_payments::write;
use super::{balance, shell, with_bank};
use crate::closure::{Why, open};
use crate::paying::short_window;
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, quick, wait_blocks};

const PAY: &str = "pay day.csv --from bank";

/// Writes a file in which each row is a reference and an amount.
fn write_rows(sandbox: &Sandbox, rows: &[&str]) {
    write(sandbox, &format!("to,reference,amount\nTO,{}\n", rows.join("\nTO,")));
}

#[test]
fn neither_a_reference_that_a_spreadsheet_changes_nor_its_saved_form_is_paid() {
    let (sandbox, _net) = with_bank(&quick(1));
    for row in ["OKT-27,1", "Okt 27,1", "00123,1", "#N/A,1"] {
        write_rows(&sandbox, &["PAY-1,2", row]);
        assert!(sandbox.fails("bad_input", PAY).contains("line 3: the reference"));
        sandbox.fails("bad_input", "payment draft day.csv --from bank --out draft");
    }
    assert_eq!(balance(&sandbox), 1000);
}

#[test]
fn an_edited_reference_stops_a_begun_file_on_any_machine() {
    let (sandbox, _net) = with_bank(&quick(1));
    write_rows(&sandbox, &["PAY-A,1", "PAY-B,2"]);
    shell(&sandbox, "cp -a bank copy; XDG_STATE_HOME=$PWD/other keyturn pay day.csv --from copy");
    write_rows(&sandbox, &["PAY-A,1", "Pay B,2", "PAY-C,3"]);
    for command in [PAY, &format!("{PAY} --dry-run")] {
        let (status, report) = sandbox.run(command);
        assert!(status == 1 && report.to_string().contains("may be a duplicate"), "{report}");
    }
    sandbox.fails("duplicate", "payment draft day.csv --from bank --out draft");
    assert_eq!(balance(&sandbox), 997);
    sandbox.ok(&format!("{PAY} --allow-duplicates"));
    assert_eq!(balance(&sandbox), 992);
}

#[test]
fn the_same_receivers_and_amounts_are_paid_again_under_new_references() {
    let (sandbox, _net) = with_bank(&quick(1));
    for rows in [&["W1-A,1", "W1-B,2"][..], &["W2-A,1", "W2-B,2"], &["W2-A,1", "W2-B,2", "W2-C,4"]]
    {
        write_rows(&sandbox, rows);
        sandbox.ok(PAY);
    }
    assert_eq!(balance(&sandbox), 990);
}

#[track_caller]
fn assert_stopped(sandbox: &Sandbox, nodes: &str, cause: &str) {
    let (status, report) = sandbox.run(&format!("{PAY} --node {nodes}"));
    assert!(status == 1 && report["stopped"].to_string().contains(cause), "{report}");
}

#[test]
fn an_edited_row_that_a_later_run_paid_alone_stops_the_file() {
    let (sandbox, net) = with_bank(&short_window(1));
    write_rows(&sandbox, &["PAY-A,1"]);
    sandbox.ok(PAY);
    wait_blocks(&net, 0, 25);
    write_rows(&sandbox, &["PAY-A,1", "PAY-B,2"]);
    sandbox.ok(PAY);
    write_rows(&sandbox, &["PAY-A,1", "Pay B,2"]);
    assert_stopped(&sandbox, &net.network.apis()[0], "may be a duplicate");
}

#[test]
fn with_no_statement_a_begun_file_is_checked_in_its_blocks_or_else_stopped() {
    let (sandbox, net) = with_bank(&open(Why::AnyoneReads, quick(1)));
    write_rows(&sandbox, &["PAY-A,1", "PAY-B,2"]);
    sandbox.ok(PAY);
    let paid = sandbox.ok("receipt get --from bank --reference PAY-A")["height"].as_u64().unwrap();
    wait_blocks(&net, 0, 1);
    let no_page = Relay::new(&net.network.apis()[0], "statement", Fault::PrunedBelow(paid + 1));
    let no_blocks = Relay::new(&no_page.url, "/commits", Fault::PrunedBelow(paid + 1));
    write_rows(&sandbox, &["PAY-A,1", "Pay B,2"]);
    assert_stopped(&sandbox, &no_page.url, "may be a duplicate");
    // With no hash, a real node needs the two blocks before a page in which the account has entries.
    assert!(no_page.requests("statement").last().unwrap().contains("hash_before="));
    assert_stopped(&sandbox, &no_blocks.url, "nodes have pruned");
    write_rows(&sandbox, &["PAY-A,1", "PAY-B,2", "PAY-C,2"]);
    sandbox.ok(&format!("{PAY} --node {}", no_page.url));
    assert_eq!(balance(&sandbox), 995);
}

#[test]
fn a_node_that_hides_the_paid_rows_does_not_turn_the_check_off() {
    let (sandbox, net) = with_bank(&quick(1));
    // With so many entries, the log is asked in place of the statement.
    sandbox.ok("transfer --from test:0 --to bank --amount 4300");
    crate::paying::write_payments(&sandbox, 4300);
    sandbox.ok(PAY);
    write_rows(&sandbox, &["PAY-A,2", "PAY-B,3"]);
    sandbox.ok(PAY);
    let liar = Relay::new(&net.network.apis()[0], crate::relay::LOG, Fault::empty_log());
    let far = Relay::new(&net.network.apis()[0], "/v1/accounts", Fault::Thin);
    write_rows(&sandbox, &["PAY-A,2", "Pay B,3"]);
    assert_stopped(&sandbox, &format!("{},{}", liar.url, far.url), "may be a duplicate");
}

#[test]
fn an_edited_creation_time_stops_a_begun_file() {
    let (sandbox, _net) = super::fates::with_dated_bank(40);
    let first = super::fates::now(&sandbox);
    let rows = format!("to,amount,reference,created\nTO,1,A,{first}\nTO,2,B");
    write(&sandbox, &format!("{rows},{first}\n"));
    sandbox.ok(PAY);
    write(&sandbox, &format!("{rows},{}\n", super::fates::now(&sandbox)));
    sandbox.fails("reused", "payment draft day.csv --from bank --out draft");
}

#[test]
fn results_whose_other_rows_are_in_doubt_show_an_edited_first_row() {
    let (sandbox, net) = with_bank(&short_window(1));
    let pay = format!("{PAY} --results out.csv");
    write_rows(&sandbox, &["PAY-A,1"]);
    sandbox.ok(&pay);
    wait_blocks(&net, 0, 25);
    write_rows(&sandbox, &["PAY-A,1", "PAY-B,2"]);
    let mute = Relay::new(&net.network.apis()[0], "/v1/transfers", Fault::Mute);
    let mut run = sandbox.keyturn(&format!("{pay} --node {}", mute.url)).spawn().unwrap();
    crate::support::until("the second row is paid", || balance(&sandbox) == 997);
    run.kill().and_then(|()| run.wait()).unwrap();
    write_rows(&sandbox, &["Pay A,1", "PAY-B,2"]);
    sandbox.run(&pay);
    assert_eq!(balance(&sandbox), 997, "it is paid again");
}

#[test]
fn results_show_an_edited_row_though_no_other_row_is_paid() {
    let (sandbox, _net) = with_bank(&quick(1));
    for rows in [&["PAY-A,1"][..], &["PAY-A,1", "PAY-B,2000"], &["Pay A,1", "PAY-B,2"]] {
        write_rows(&sandbox, rows);
        sandbox.run(&format!("{PAY} --results out.csv"));
    }
    assert_eq!(balance(&sandbox), 999, "it is paid again");
}

#[test]
fn a_killed_first_run_ties_its_paid_rows_to_the_file_though_all_are_edited() {
    kill_the_first_run(&[], PAY);
}

#[test]
fn a_killed_submission_of_a_draft_ties_its_paid_rows_to_the_file_too() {
    let draft = "payment draft day.csv --from bank --out draft";
    kill_the_first_run(
        &[draft, "payment sign draft --from bank --out draft"],
        "payment submit draft",
    );
}

fn kill_the_first_run(preparations: &[&str], command: &str) {
    let (sandbox, net) = with_bank(&quick(1));
    write_rows(&sandbox, &["PAY-A,1", "PAY-B,2"]);
    preparations.iter().for_each(|it| drop(sandbox.ok(it)));
    let deaf = Relay::new(&net.network.apis()[0], "/v1/transfers", Fault::Hang);
    let mut run = sandbox.keyturn(&format!("{command} --node {}", deaf.url)).spawn().unwrap();
    crate::support::until("it sends", || !deaf.requests("/v1/transfers").is_empty());
    run.kill().and_then(|()| run.wait()).unwrap();
    // Two rows share a bulk, so this stands for the part of a long file that got through.
    sandbox.ok("transfer --from bank --to test:1 --amount 1 --reference PAY-A");
    write_rows(&sandbox, &["Pay A,1", "PAY-B,2"]);
    assert_stopped(&sandbox, &net.network.apis()[0], "may be a duplicate");
    write_rows(&sandbox, &["PAY-A,1", "PAY-B,2"]);
    sandbox.ok(PAY);
    assert_eq!(balance(&sandbox), 997);
}

/// Pays one row, later a second, and then runs the file twice with the first reference edited.
fn edit_the_first_run(options: &str, before_the_edit: fn(&Sandbox)) {
    let (sandbox, net) = with_bank(&short_window(1));
    let pay = format!("{PAY} {options}");
    write_rows(&sandbox, &["PAY-A,1"]);
    sandbox.ok(&pay);
    wait_blocks(&net, 0, 25);
    write_rows(&sandbox, &["PAY-A,1", "PAY-B,2"]);
    sandbox.ok(&pay);
    before_the_edit(&sandbox);
    write_rows(&sandbox, &["Pay A,1", "PAY-B,2"]);
    (0..2).for_each(|_| drop(sandbox.run(&pay)));
    assert_eq!(balance(&sandbox), 997, "it is paid again");
    // The next month's file is a new one.
    write_rows(&sandbox, &["NEXT-A,1", "NEXT-B,2"]);
    sandbox.ok(PAY);
}

#[test]
fn its_results_show_an_edited_row_that_was_all_of_a_files_first_run() {
    edit_the_first_run("--results out.csv", Sandbox::forget_anchors);
}

#[test]
fn an_edited_row_that_was_all_of_a_files_first_run_is_found_with_no_results() {
    edit_the_first_run("", |_| ());
}

#[test]
fn a_run_that_allows_duplicates_ties_its_rows_to_the_first_run_too() {
    let (sandbox, net) = with_bank(&short_window(1));
    write_rows(&sandbox, &["PAY-A,1"]);
    sandbox.ok(PAY);
    wait_blocks(&net, 0, 25);
    write_rows(&sandbox, &["PAY-A,1", "PAY-B,2"]);
    sandbox.ok(&format!("{PAY} --allow-duplicates"));
    write_rows(&sandbox, &["Pay A,1", "PAY-B,2"]);
    assert_stopped(&sandbox, &net.network.apis()[0], "may be a duplicate");
}

/// On the chain, that run looks like last month's file.
#[test]
#[should_panic(expected = "it is paid again")]
fn known_limit_an_edited_row_that_was_all_of_a_files_first_run_is_found_on_a_new_machine() {
    edit_the_first_run("", Sandbox::forget_anchors);
}
