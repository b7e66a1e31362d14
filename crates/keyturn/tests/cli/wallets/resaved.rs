//! Files of payments that a spreadsheet opens and saves between two runs.

use super::files_of_payments::write;
use super::{balance, with_bank};
use crate::support::quick;

const PAY: &str = "pay day.csv --from bank";

#[test]
fn a_reference_finds_what_an_earlier_release_paid_with_its_quotes() {
    let (sandbox, _net) = with_bank(&quick(1));
    sandbox.ok("transfer --from bank --to test:1 --amount 1 --reference \"INV-1\"");
    write(&sandbox, "to,amount,reference\nTO,1,INV-1\n");
    assert_eq!(sandbox.ok(PAY)["earlier"], 1);
}

#[test]
fn a_quoted_cell_after_a_space_keeps_its_reference_and_is_found_without_the_space() {
    let (sandbox, _net) = with_bank(&quick(1));
    for cell in [r#""A""#, r#""B ""#, r#""C 24"" screen""#] {
        let mut transfer = sandbox.keyturn("transfer --from bank --to test:1 --amount 1");
        assert!(transfer.args(["--reference", cell]).output().unwrap().status.success());
        for space in [" ", ""] {
            write(&sandbox, &format!("to,amount,reference\nTO,1,{space}{cell}\n"));
            assert_eq!(sandbox.ok(PAY)["earlier"], 1, "{space}{cell}");
        }
    }
}

#[test]
fn the_results_of_a_row_that_was_found_with_quotes_and_padding_pay_nothing() {
    let (sandbox, _net) = with_bank(&quick(1));
    for cell in [" \"A \"", "A "] {
        write(&sandbox, &format!("to,amount,reference\nTO,1,{cell}\n"));
        sandbox.ok(&format!("{PAY} --results first.csv"));
    }
    sandbox.ok("pay first.csv --from bank --results second.csv");
    sandbox.ok("pay second.csv --from bank");
    assert_eq!(balance(&sandbox), 999);
}

#[test]
fn a_reference_with_spaces_inside_and_after_its_quotes_is_paid_once() {
    let (sandbox, _net) = with_bank(&quick(1));
    for cell in [" \"A \" ", "A  "] {
        write(&sandbox, &format!("to,reference,amount\nTO,{cell},1\n"));
        sandbox.run(PAY);
    }
    assert_eq!(balance(&sandbox), 999);
}

#[test]
fn an_open_order_under_a_quoted_reference_holds_back_the_bare_one() {
    let (sandbox, _net) = with_bank(&quick(1));
    write(&sandbox, "to,amount,reference\nTO,1, \"A\"\n");
    sandbox.ok("payment draft day.csv --from bank --out draft");
    sandbox.ok("payment sign draft --from bank --out draft");
    write(&sandbox, "to,amount,reference\nTO,1,A\n");
    sandbox.run(PAY);
    sandbox.run("payment submit draft");
    assert_eq!(balance(&sandbox), 999, "it is paid again");
}

#[test]
fn a_reference_that_was_split_with_no_trace_finds_its_earlier_payment() {
    let (sandbox, _net) = with_bank(&quick(1));
    sandbox.ok("transfer --from bank --to test:1 --amount 1 --reference INV-1;INV-2");
    write(&sandbox, "to,amount,reference,note\nTO,1,INV-1,INV-2\n");
    sandbox.run(PAY);
    assert_eq!(balance(&sandbox), 999, "it is paid again");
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
