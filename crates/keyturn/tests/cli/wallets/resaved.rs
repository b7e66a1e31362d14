//! Files of payments that a spreadsheet opens and saves between two runs.

use super::files_of_payments::write;
use super::{balance, with_bank};
use crate::support::quick;

const PAY: &str = "pay day.csv --from bank";

#[test]
fn a_file_and_its_saved_form_are_not_both_paid() {
    let (sandbox, _net) = with_bank(&quick(1));
    let zero = format!("reference\nTO,1,0e{}", "12".repeat(15));
    let forms = [
        ["reference\nTO, 1, \"INV-1\"", "reference\nTO,1,INV-1"],
        ["reference\nTO,1,\"INV-2\" x", "reference\nTO,1,\"\"\"INV-2\"\" x\""],
        ["reference\nTO,1,INV-3;INV-4", "reference,\nTO,1,INV-3,INV-4"],
        ["reference,note\nTO,1,INV-5;INV-6,", "reference,note\nTO,1,INV-5,INV-6"],
        ["name,reference\nTO,1,Ann;Bob,INV-7", "name,reference,\nTO,1,Ann,Bob,INV-7"],
        ["name,reference,note\nTO,1,Cy;Dee,INV-8", "name,reference,note\nTO,1,Cy,Dee,INV-8"],
        ["reference\nTO,1,CHF-1001", "reference\nTO,1,CHF -1'001.00"],
        ["reference\nTO,1,R-100", "reference\nTO,1,(R100)"],
        [&zero, "reference\nTO,1,0"],
    ];
    let paid = forms.map(|pair| {
        let before = balance(&sandbox);
        for text in pair {
            write(&sandbox, &format!("to,amount,{text}\n"));
            sandbox.run(PAY);
        }
        before - balance(&sandbox)
    });
    assert_eq!(paid, forms.map(|_| 1));
    for changing in ["wahr", "VRAI", "R100-"] {
        write(&sandbox, &format!("to,amount,reference\nTO,1,{changing}\n"));
        assert!(sandbox.fails("bad_input", PAY).contains("could be paid twice"));
    }
}

#[test]
fn separators_and_signs_that_cannot_make_another_payment_are_accepted() {
    let (sandbox, _net) = with_bank(&quick(1));
    for text in [
        "to,amount,reference,note\nTO,1,\"A, B\",\nTO,1,PIPE 5\",a;b\nTO,1,Q1-2027,\nTO,1,12-K,\n",
        "reference,to,amount,note,\nA;B,TO,1,,checked\n",
        ",to,amount,reference,\n0,TO,1,A,\n",
        "to;name;amount;reference;note\nTO;Lee, Ann;1;A;\n",
    ] {
        write(&sandbox, text);
        sandbox.ok(&format!("{PAY} --dry-run"));
    }
}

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
fn a_split_that_pushes_a_number_into_the_amount_or_only_drops_a_separator_is_noticed() {
    let (sandbox, _net) = with_bank(&quick(1));
    let passes = |text: &str| {
        write(&sandbox, &format!("{text}\n"));
        sandbox.run(&format!("{PAY} --dry-run")).0 == 0
    };
    let accepted_and_refused = [
        ["to,reference,amount\nTO,A 1;2,5", "to,reference,amount,\nTO,A 1,2,5000"],
        ["reference,to,note,amount\nA,TO,x;12,5", "reference,to,note,amount,\nA,TO,x,12,5000"],
        ["to,amount,reference\nTO,5,A", "to,amount,reference\nTO,5,A;"],
        ["to,reference,amount,note\nTO,A;B,5,", "to,reference,amount,note\nTO,A;2,5,"],
    ];
    assert_eq!(accepted_and_refused.map(|pair| pair.map(passes)), [[true, false]; 4]);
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
fn a_split_inside_quotes_or_into_a_split_name_or_empty_quotes_is_noticed() {
    let (sandbox, _net) = with_bank(&quick(1));
    let cases = [
        ("to,amount,name,reference,note\nTO,5, \"Lee, Ann\", A, ", false),
        ("to,amount,name,reference,note\nTO,5,\"Lee, Ann\", A, ", true),
        ("to,amount,name,reference,note\nTO,5, \"Lee\", A, 5\" pipe", true),
        ("to,amount,reference,name,note\nTO,5,A, \"Lee, Ann\"", true),
        ("reference,to,street,amount,note,more\nA,TO, \"Via Roma, 12, Milano\", 5", false),
        ("to;amount;reference;last, first\nTO;5;A, B;Lee", false),
        ("to;amount;reference;last, first\nTO;5;A;Lee, Ann", true),
        ("to;amount;last, first;reference\nTO;5;Lee, Ann;A", true),
        ("to,amount,reference,note\nTO,5,A;B, \"\"", false),
    ];
    let seen = cases.map(|(text, _)| {
        write(&sandbox, &format!("{text}\n"));
        (text, sandbox.run(&format!("{PAY} --dry-run")).0 == 0)
    });
    assert_eq!(seen, cases);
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
#[should_panic(expected = "it is paid again")]
fn known_limit_an_open_order_under_a_quoted_reference_holds_back_the_bare_one() {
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
#[should_panic(expected = "it is paid again")]
fn known_limit_a_reference_that_was_split_with_no_trace_finds_its_earlier_payment() {
    let (sandbox, _net) = with_bank(&quick(1));
    sandbox.ok("transfer --from bank --to test:1 --amount 1 --reference INV-1;INV-2");
    write(&sandbox, "to,amount,reference,note\nTO,1,INV-1,INV-2\n");
    sandbox.run(PAY);
    assert_eq!(balance(&sandbox), 999, "it is paid again");
}

#[test]
#[should_panic(expected = "it is paid short")]
fn known_limit_amounts_that_commas_split_alike_in_every_row_are_refused() {
    let (sandbox, _net) = with_bank(&quick(1));
    write(&sandbox, "reference,to,amount,note\nPAY-1,TO,1,50\nPAY-2,TO,2,75\n");
    sandbox.run(PAY);
    assert_eq!(balance(&sandbox), 1000, "it is paid short");
}

#[test]
#[should_panic(expected = "it is refused")]
fn known_limit_a_split_that_would_push_a_month_into_the_amount_is_no_risk() {
    let (sandbox, _net) = with_bank(&quick(1));
    let save = |name: &str| {
        write(&sandbox, &format!("to;name;amount;reference;note\nTO;Smith, {name};5;A;\n"));
    };
    save("Ann");
    sandbox.ok(&format!("{PAY} --dry-run"));
    save("Jan");
    assert_eq!(sandbox.run(&format!("{PAY} --dry-run")).0, 0, "it is refused");
}
