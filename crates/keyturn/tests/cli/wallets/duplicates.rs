//! Files whose rows an earlier run has paid under other references.

use super::files_of_payments::write;
use super::{balance, shell, with_bank};
use crate::support::{Sandbox, quick};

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
