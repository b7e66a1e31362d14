//! Files whose rows an earlier run has paid under other references.

use keyturn::localnet::Init;
use keyturn_api::ErrorCode;
use keyturn_crypto::ProtocolVersion;

use super::files_of_payments::write;
use super::{balance, shell, with_bank};
use crate::operators::api;
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, quick};

const PAY: &str = "pay day.csv --from bank";

/// Writes a file in which each row is a reference and an amount.
fn write_rows(sandbox: &Sandbox, rows: &[&str]) {
    write(sandbox, &format!("to,reference,amount\nTO,{}\n", rows.join("\nTO,")));
}

#[track_caller]
fn assert_stops(sandbox: &Sandbox, command: &str) {
    let (status, report) = sandbox.run(command);
    assert!(
        status == 1 && report.to_string().contains("may be a duplicate"),
        "it goes on: {report}"
    );
}

/// Makes every copy of a paid file older.
fn pass_days(sandbox: &Sandbox, days: u64) {
    let each = "for copy in $(find . -path '*paid-files/*' -type f); do name=${copy##*/}";
    let rename = "mv $copy ${copy%/*}/$((${name%-*} - days * 86400))-${name#*-}";
    shell(sandbox, &format!("days={days}; {each}; {rename}; done"));
}

#[test]
fn a_file_and_its_saved_form_are_not_both_paid() {
    let (sandbox, _net) = with_bank(&quick(1));
    let forms = [
        ["OKT-27,", "Okt 27,"],
        ["00123,", "123,"],
        ["R-100,", "(R100),"],
        ["true,", "TRUE,"],
        ["'PAY-2,", "PAY-2,"],
        ["@A,", "'@A,"],
        ["PAY-3,", "#PAY-3,"],
        ["INV-5;INV-6,", "INV-5,INV-6"],
    ];
    for (amount, [first, saved]) in (1..).zip(forms) {
        let save = |end| write(&sandbox, &format!("amount,to,reference,note\n{amount},TO,{end}\n"));
        save(first);
        sandbox.ok(PAY);
        save(saved);
        assert_stops(&sandbox, PAY);
    }
    assert_stops(&sandbox, &format!("{PAY} --dry-run"));
    sandbox.fails("duplicate", "payment draft day.csv --from bank --out draft");
    assert_eq!(balance(&sandbox), 1000 - 36);
    assert_eq!(sandbox.ok(&format!("{PAY} --allow-duplicates"))["paid_now"], "8");
}

#[test]
fn the_next_months_file_is_paid_unless_it_shares_a_reference() {
    let (sandbox, _net) = with_bank(&quick(1));
    write_rows(&sandbox, &["MAR-A,1", "MAR-B,2"]);
    sandbox.ok(PAY);
    pass_days(&sandbox, 19);
    write_rows(&sandbox, &["APR-B,2", "APR-A,1"]);
    assert_stops(&sandbox, PAY);
    pass_days(&sandbox, 2);
    sandbox.ok(PAY);
    pass_days(&sandbox, 400);
    write_rows(&sandbox, &["MAR-A,1", "Mar B,2"]);
    assert_stops(&sandbox, PAY);
    write_rows(&sandbox, &["MAR-A,1", "MAR-B,2", "MAR-C,2"]);
    assert_eq!(sandbox.ok(PAY)["paid_now"], "2");
}

#[test]
fn the_statement_stands_in_for_a_file_that_left_no_copy() {
    let (sandbox, _net) = with_bank(&quick(1));
    let transfer = |reference: &str, amount: u64| {
        sandbox.ok(&format!(
            "transfer --from bank --to test:1 --amount {amount} --reference {reference}"
        ));
    };
    transfer("R-100", 1);
    transfer("R-101", 2);
    write_rows(&sandbox, &["OTHER,9"]);
    sandbox.ok(PAY);
    write_rows(&sandbox, &["(R100),1", "(R101),2"]);
    assert_stops(&sandbox, PAY);

    transfer("A", 3);
    transfer("OKT-27", 4);
    write_rows(&sandbox, &["A,3", "Okt 27,4", "B,5"]);
    assert_stops(&sandbox, PAY);
}

#[test]
fn a_rejected_row_is_tried_again_under_a_new_reference() {
    let (sandbox, _net) = with_bank(&quick(1));
    write_rows(&sandbox, &["A,900"]);
    sandbox.ok("payment draft day.csv --from bank --out draft");
    sandbox.ok("transfer --from bank --to test:2 --amount 200");
    let (_, first) = sandbox.run("transfer --from bank --to test:1 --amount 900 --reference A");
    assert_eq!(first["outcome"], "rejected");
    sandbox.ok("transfer --from test:2 --to bank --amount 200");
    write_rows(&sandbox, &["A-2,900"]);
    assert_eq!(sandbox.ok(PAY)["paid_now"], "900");
}

#[test]
fn a_damaged_copy_is_not_taken_for_none() {
    let (sandbox, _net) = with_bank(&quick(1));
    write_rows(&sandbox, &["A,1"]);
    sandbox.ok(PAY);
    shell(&sandbox, "truncate -s 9 bank/paid-files/*/*");
    write_rows(&sandbox, &["B,1"]);
    assert!(sandbox.fails("bad_input", PAY).contains("is damaged"));
}

/// Pays the file with a copy of the wallet's keys, on a machine that has no other state.
fn pay_elsewhere(sandbox: &Sandbox) {
    let fresh = "rm -rf copy other; mkdir copy; cp -a bank/keys bank/account.json copy";
    shell(sandbox, &format!("{fresh}; XDG_STATE_HOME=$PWD/other keyturn pay day.csv --from copy"));
}

#[test]
fn a_file_that_another_machine_has_paid_is_found_though_all_references_changed() {
    let (sandbox, _net) = with_bank(&quick(1));
    write_rows(&sandbox, &["OTHER,9"]);
    sandbox.ok(PAY);
    write_rows(&sandbox, &["OKT-27,1"]);
    pay_elsewhere(&sandbox);
    write_rows(&sandbox, &["Okt 27,1"]);
    assert_stops(&sandbox, PAY);
    assert_stops(&sandbox, PAY);
    assert_eq!(balance(&sandbox), 990);
}

#[test]
fn a_drafted_file_stops_once_another_machine_has_paid_its_saved_form() {
    let (sandbox, _net) = with_bank(&quick(1));
    write_rows(&sandbox, &["A,1", "OKT-27,2", "B,3"]);
    sandbox.ok("payment draft day.csv --from bank --out draft");
    write_rows(&sandbox, &["A,1", "Okt 27,2"]);
    pay_elsewhere(&sandbox);
    write_rows(&sandbox, &["A,1", "OKT-27,2", "B,3"]);
    assert_stops(&sandbox, PAY);
}

#[test]
fn a_number_is_paid_once_with_any_leading_zeros_in_any_file_at_any_date() {
    let (sandbox, _net) = with_bank(&quick(1));
    write_rows(&sandbox, &["00123,1", "124,2"]);
    sandbox.ok(PAY);
    write_rows(&sandbox, &["0000000077,4", "0000000078,5"]);
    pay_elsewhere(&sandbox);
    for days in [0, 400] {
        if days > 0 {
            pass_days(&sandbox, days);
        }
        for saved in ["123,1", "0124,2", "77,4"] {
            write_rows(&sandbox, &[saved, "200,3"]);
            assert_stops(&sandbox, PAY);
        }
    }
    write_rows(&sandbox, &["1230,1", "123,2"]);
    assert_eq!(sandbox.ok(PAY)["paid_now"], "3");
}

fn version_5() -> Init {
    Init { protocol_version: Some(ProtocolVersion::V5), ..quick(1) }
}

#[test]
fn an_old_row_counts_as_paid_unless_it_is_proved_unpaid() {
    let (sandbox, net) = with_bank(&version_5());
    write_rows(&sandbox, &["007,1"]);
    sandbox.ok(PAY);
    pass_days(&sandbox, 30);
    write_rows(&sandbox, &["7,1"]);
    let pruned = Relay::new(api(&net, 0), "/statement|/sent", Fault::Refuse(ErrorCode::Pruned));
    let liar = Relay::new(&pruned.url, crate::relay::LOG, Fault::empty_log());
    let (_, report) = sandbox.run(&format!("{PAY} --node {}", liar.url));
    assert_eq!(balance(&sandbox), 999, "{report}");
}

#[test]
fn a_payment_with_a_memo_counts_as_a_duplicate_too() {
    let (sandbox, _net) = with_bank(&version_5());
    sandbox.ok("transfer --from bank --to test:1 --amount 1 --reference 007 --memo rent");
    write_rows(&sandbox, &["7,1"]);
    assert_stops(&sandbox, PAY);
}

#[test]
#[should_panic(expected = "it goes on")]
fn known_limit_an_edited_file_is_found_though_all_references_changed() {
    let (sandbox, _net) = with_bank(&quick(1));
    write_rows(&sandbox, &["OKT-27,1"]);
    sandbox.ok(PAY);
    write_rows(&sandbox, &["Okt 27,1", "Nov 27,2"]);
    assert_stops(&sandbox, PAY);
}
