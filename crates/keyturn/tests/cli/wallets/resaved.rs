//! Files of payments that a spreadsheet opens and saves between two runs.

use super::files_of_payments::write;
use super::{balance, with_bank};
use crate::support::quick;

const PAY: &str = "pay day.csv --from bank";

#[test]
fn a_reference_finds_what_an_earlier_release_paid_with_its_quotes() {
    let (sandbox, _net) = with_bank(&quick(1));
    super::pay_quoted(&sandbox, "INV-1");
    write(&sandbox, "to,amount,reference\nTO,1,INV-1\n");
    assert_eq!(sandbox.ok(PAY)["earlier"], 1);
}

#[test]
fn a_quoted_cell_after_a_space_is_refused_and_its_payment_is_found_without_the_space() {
    let (sandbox, _net) = with_bank(&quick(1));
    for cell in [r#""A""#, r#""B ""#, r#""C 24"" screen""#] {
        let paid = cell.parse::<keyturn_client::ReferenceText>().unwrap().reference();
        sandbox.ok(&format!("transfer --from bank --to test:1 --amount 1 --reference {paid}"));
        write(&sandbox, &format!("to,amount,reference\nTO,1, {cell}\n"));
        assert!(sandbox.fails("bad_input", PAY).contains("a quotation"));
        write(&sandbox, &format!("to,amount,reference\nTO,1,{cell}\n"));
        for files in ["day.csv --results a.csv", "a.csv --results b.csv", "b.csv"] {
            assert_eq!(sandbox.ok(&format!("pay {files} --from bank"))["earlier"], 1, "{cell}");
        }
    }
    assert_eq!(balance(&sandbox), 997);
}

#[test]
fn amounts_that_commas_split_alike_in_every_row_are_refused() {
    let (sandbox, _net) = with_bank(&quick(1));
    write(&sandbox, "reference,to,amount,note\nPAY-1,TO,1,50\nPAY-2,TO,2,75\n");
    sandbox.run(PAY);
    assert_eq!(balance(&sandbox), 1000, "it is paid short");
}

#[test]
fn a_split_that_would_push_a_month_into_the_amount_is_no_risk() {
    let (sandbox, _net) = with_bank(&quick(1));
    let save = |name: &str| {
        write(&sandbox, &format!("to;name;amount;reference;note\nTO;Smith, {name};5;A;\n"));
    };
    save("Ann");
    sandbox.ok(&format!("{PAY} --dry-run"));
    save("Jan");
    assert_eq!(sandbox.run(&format!("{PAY} --dry-run")).0, 0, "it is refused");
}

/// A hash does not show which text is under it, so only a bounded set of spellings can be searched for.
#[test]
#[should_panic(expected = "it is paid again")]
fn known_limit_a_reference_finds_what_release_0_3_paid_with_any_number_of_separators() {
    let (sandbox, _net) = with_bank(&quick(1));
    sandbox.ok("transfer --from bank --to test:1 --amount 1 --reference INV-1;;;;;");
    write(&sandbox, "to,amount,reference\nTO,1,INV-1\n");
    sandbox.run(PAY);
    assert_eq!(balance(&sandbox), 999, "it is paid again");
}
