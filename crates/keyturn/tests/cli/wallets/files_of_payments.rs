//! Files of payments that must not be paid as they stand, and runs that are interrupted.

use std::fs;
use std::process::Stdio;
use std::sync::Arc;

use keyturn_client::ReferenceText;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};

use super::{balance, shell, with_bank};
use crate::paying::write_payments;
use crate::relay::{Fault, HISTORY, Relay};
use crate::support::{Sandbox, quick, until};

const PAY: &str = "pay day.csv --from bank";

/// Writes `day.csv`, with the id of `test:1` for each `TO`.
pub(super) fn write(sandbox: &Sandbox, text: &str) {
    let to = sandbox.ok("account show test:1")["id"].take();
    fs::write(sandbox.path("day.csv"), text.replace("TO", to.as_str().unwrap())).unwrap();
}

#[test]
fn results_are_read_back_as_the_same_payments_and_say_when_each_was_paid() {
    let (sandbox, _net) = with_bank(&quick(1));
    let rows = ["@A", "+B", "-C", "=D", "'E", "F,\"G"].map(|text| {
        let hex = text.parse::<ReferenceText>().unwrap().reference();
        format!("TO,1,\"{}\",{hex}\n", text.replace('"', "\"\""))
    });
    write(&sandbox, &format!("to,amount,reference,reference_hex\n{}", rows.concat()));
    assert_eq!(sandbox.ok(&format!("{PAY} --results first.csv"))["rows"], 6);
    let again = sandbox.ok("pay first.csv --from bank --results second.csv");
    assert_eq!((&again["earlier"], &again["paid_now"]), (&6.into(), &"0".into()));
    let [first, second] =
        ["first.csv", "second.csv"].map(|it| shell(&sandbox, &format!("cat {it}")));
    assert_eq!(first.matches(",false,20").count(), 6, "{first}");
    assert_eq!(first.replace(",false,20", ",true,20"), second);

    sandbox.fails("bad_input", "pay first.csv --from test:0");
    assert_eq!(balance(&sandbox), 994);
}

#[test]
fn a_reference_that_changes_on_its_way_is_not_paid_again() {
    let (sandbox, _net) = with_bank(&quick(1));
    let hex = "'PAY-2".parse::<ReferenceText>().unwrap().reference();
    write(&sandbox, &format!("to,amount,reference,reference_hex\nTO,1,PAY-2,{hex}\n"));
    assert!(sandbox.fails("bad_input", PAY).contains("could be paid twice"));

    // As the Python client of release 0.1 paid a column of fixed width.
    let former = &keyturn_crypto::Hash::raw(b"INV-1    ").to_string()[..32];
    sandbox.ok(&format!("transfer --from bank --to test:1 --amount 1 --reference {former}"));
    write(&sandbox, "to,amount,reference\nTO,1,INV-1    \n");
    assert_eq!(sandbox.ok(PAY)["earlier"], 1);
    assert_eq!(balance(&sandbox), 999);
}

#[test]
fn what_a_dry_run_foresees_stops_every_real_run_before_its_first_payment() {
    let (sandbox, _net) = with_bank(&quick(1));
    sandbox.ok("transfer --from bank --to test:2 --amount 100 --reference used");
    for (row, cause) in [
        ("TO,301,B".to_owned(), "the balance is 1 short"),
        (format!("{},1,B", "0".repeat(64)), "line 3"),
        ("TO,1,used".to_owned(), "line 3"),
    ] {
        write(&sandbox, &format!("to,amount,reference\nTO,600,A\n{row}\n"));
        let (status, report) = sandbox.run(PAY);
        assert!(status == 1 && report["stopped"].to_string().contains(cause), "{report}");
        assert_eq!(report["unpaid"][0]["outcome"], "unknown");
        assert_eq!(sandbox.run("payment draft day.csv --from bank --out draft").0, 1);
    }
    write(&sandbox, "to,amount,reference\nTO,600,A\nTO,300,B\n");
    sandbox.ok("payment draft day.csv --from bank --out draft");
    sandbox.ok("payment sign draft --from bank --out signed");
    sandbox.ok("transfer --from bank --to test:2 --amount 1 --again");
    assert_eq!(sandbox.run("payment submit signed").0, 1);
    assert_eq!(balance(&sandbox), 899);

    sandbox.ok("transfer --from test:2 --to bank --amount 1");
    assert_eq!(sandbox.ok(PAY)["settled"], 2);
}

#[test]
fn a_rejection_that_nothing_foretold_costs_only_its_row() {
    let (sandbox, net) = with_bank(&quick(1));
    // A wallet that lacks one of its orders has to search the statement.
    sandbox.ok("transfer --from test:0 --to bank --amount 1");
    sandbox.ok("transfer --from bank --to test:0 --amount 1 --again");
    shell(&sandbox, "rm -rf bank/sent");
    write(&sandbox, "to,amount,reference\nTO,100,A\nTO,900,B\n");
    // Another payment goes out once the balance has been read, during the search.
    let rival =
        Mutex::new(sandbox.keyturn("transfer --from bank --to test:2 --amount 200 --again"));
    let race = Fault::Edit(Arc::new(move |page| {
        assert!(rival.lock().output().unwrap().status.success());
        page.into()
    }));
    let api = &net.network.validators[0].api;
    let relay = Relay::new(api, HISTORY, Fault::Times(1, Box::new(race)));
    let (status, report) = sandbox.run(&format!("{PAY} --results out.csv --node {}", relay.url));
    let [unpaid] = &report["unpaid"].as_array().unwrap()[..] else { panic!("{report}") };
    assert!(status == 1 && unpaid["line"] == 3 && unpaid["outcome"] == "rejected", "{report}");
    let results = shell(&sandbox, "cat out.csv");
    assert!(results.contains(",settled,") && results.contains(",rejected,"), "{results}");
    assert_eq!(balance(&sandbox), 700);
}

#[test]
fn a_column_that_changes_the_meaning_of_a_row_is_refused() {
    let (sandbox, _net) = with_bank(&quick(1));
    for (column, cell) in [
        ("Currency", "EUR"),
        ("from", "TO"),
        ("Value Date", "2031-01-01"),
        ("ValueDate", "2031-01-01"),
        ("Value date (UTC)", "2031-01-01"),
        ("PayCurrencyCode", "JPY"),
        ("FromAccount", "TO"),
    ] {
        write(&sandbox, &format!("to,amount,reference,{column}\nTO,1,A,{cell}\n"));
        assert!(sandbox.fails("bad_input", PAY).contains("--ignore-column"));
        sandbox.fails("bad_input", "payment draft day.csv --from bank --out draft");
    }
    assert_eq!(balance(&sandbox), 1000);
    write(&sandbox, "to,amount,reference,Status,Cost Centre\nTO,1,A,Approved,HR\n");
    let ignore = "--ignore-column status --ignore-column cost_centre";
    sandbox.ok(&format!("payment draft day.csv --from bank --out draft {ignore}"));
    assert_eq!(sandbox.ok(&format!("{PAY} {ignore}"))["settled"], 1);
}

#[test]
fn an_interrupt_says_what_is_in_doubt() {
    let (sandbox, net) = with_bank(&quick(1));
    write_payments(&sandbox, 5);
    for (command, doubt) in [
        (PAY, "5 are in doubt"),
        ("transfer --from bank --to test:1 --amount 1 --again", "retry only with --reference"),
        ("account rekey bank --without-backup --suite hybrid", "may still commit"),
    ] {
        let deaf = Relay::new(&net.network.validators[0].api, "/v1/transfers", Fault::Swallow);
        let mut run = sandbox.keyturn(&format!("{command} --node {}", deaf.url));
        let run = run.stdout(Stdio::piped()).spawn().unwrap();
        until("it is sent", || !deaf.requests("/v1/transfers").is_empty());
        kill_process(Pid::from_child(&run), Signal::INT).unwrap();
        let printed = String::from_utf8(run.wait_with_output().unwrap().stdout).unwrap();
        assert!(
            printed.contains(r#""code":"interrupted""#) && printed.contains(doubt),
            "{printed}"
        );
    }
    assert_eq!(balance(&sandbox), 1000);
}

/// Pays 1 to `test:1` as the Python client of release 0.1 did for the text `"INV-1    "`.
fn with_padded_payment() -> (Sandbox, keyturn::localnet::Localnet) {
    let (sandbox, net) = with_bank(&quick(1));
    let hex = &keyturn_crypto::Hash::raw(b"INV-1    ").to_string()[..32];
    sandbox.ok(&format!("transfer --from bank --to test:1 --amount 1 --reference {hex}"));
    (sandbox, net)
}

#[test]
fn a_file_of_results_keeps_what_finds_a_padded_reference() {
    let (sandbox, _net) = with_padded_payment();
    write(&sandbox, "to,amount,reference\nTO,1,INV-1    \n");
    for (file, results) in [("day.csv", "a.csv"), ("a.csv", "b.csv"), ("b.csv", "c.csv")] {
        assert_eq!(
            sandbox.ok(&format!("pay {file} --from bank --results {results}"))["earlier"],
            1
        );
    }
}

/// On a network that release 0.1 can use, pays 1 to `test:1` as its Python client did for each text.
fn with_payments_of_release_0_1(texts: &[String]) -> Sandbox {
    let protocol_version = Some(keyturn_crypto::ProtocolVersion(1));
    let (sandbox, net) =
        super::with_old_bank(&keyturn::localnet::Init { protocol_version, ..quick(1) });
    for text in texts {
        let hash = keyturn_crypto::Hash::raw(text.as_bytes());
        sandbox.ok(&format!("transfer --from bank --to test:1 --amount 1 --reference {hash:.32}"));
    }
    sandbox.upgrade(&net);
    sandbox
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_trimmed_reference_finds_what_release_0_1_paid_from_a_column_of_any_width() {
    let texts =
        [format!("{:<9}", "INV-1"), format!("{:>35}", "INV-2"), format!("{:<140}", "INV-3")];
    let sandbox = with_payments_of_release_0_1(&texts);
    sandbox.ok("transfer --from bank --to test:1 --amount 1 --reference INV-1");
    sandbox.ok("receipt get --from bank --reference INV-2 --out receipt");
    sandbox.ok("receipt verify receipt --reference INV-2");
    write(&sandbox, "to,amount,reference\nTO,1,NEW\nTO,1,INV-1\nTO,1,INV-2\nTO,1,INV-3\n");
    assert_eq!(sandbox.ok("payment draft day.csv --from bank --out draft")["rows"], 1);
    shell(&sandbox, "sed -i s/NEW/INV-3/ draft");
    sandbox.fails("exists", "payment sign draft --from bank --out x");
    let refusal = sandbox.fails("unchecked", "payment sign draft --from bank --out x --offline");
    assert!(refusal.contains("has used the reference"), "{refusal}");
    assert_eq!(sandbox.ok(PAY)["earlier"], 3);
    assert_eq!(balance(&sandbox), 996);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
#[should_panic(expected = "it is paid again")]
fn known_limit_a_trimmed_reference_finds_what_release_0_1_paid_with_any_padding() {
    let sandbox = with_payments_of_release_0_1(&["  INV-1\t ".to_owned()]);
    sandbox.ok("transfer --from bank --to test:1 --amount 1 --reference INV-1");
    assert_eq!(balance(&sandbox), 999, "it is paid again");
}

#[test]
fn results_of_release_0_1_with_a_uuid_are_read_back() {
    let (sandbox, _net) = with_bank(&quick(1));
    let uuid = "12345678-abcd-4234-8234-123456789012";
    let hex = &keyturn_crypto::Hash::raw(uuid.as_bytes()).to_string()[..32];
    sandbox.ok(&format!("transfer --from bank --to test:1 --amount 1 --reference {hex}"));
    write(&sandbox, &format!("to,amount,reference,reference_hex\nTO,1,{uuid},{hex}\n"));
    assert_eq!(sandbox.ok(PAY)["earlier"], 1);
}

#[test]
fn a_signed_bulk_is_not_sent_once_a_row_is_paid_under_a_former_spelling() {
    let (sandbox, _net) = with_bank(&quick(1));
    write(&sandbox, "to,amount,reference\nTO,1,INV-1\nTO,1,INV-2\n");
    sandbox.ok("payment draft day.csv --from bank --out draft");
    sandbox.ok("payment sign draft --from bank --out draft");
    let hex = &keyturn_crypto::Hash::raw(b"INV-1 ").to_string()[..32];
    sandbox.ok(&format!("transfer --from bank --to test:1 --amount 1 --reference {hex}"));
    sandbox.run("payment submit draft");
    assert_eq!(balance(&sandbox), 999);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_trimmed_reference_finds_what_release_0_1_paid_with_the_end_of_its_line() {
    let texts = ["INV-0   \n", "INV-1   \r\n", "  INV-2\r", "INV-3\r", "INV-4\t", " INV-5 "];
    let sandbox = with_payments_of_release_0_1(&texts.map(str::to_owned));
    for text in texts.map(str::trim) {
        sandbox.ok(&format!("transfer --from bank --to test:1 --amount 1 --reference {text}"));
    }
    assert_eq!(balance(&sandbox), 994);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_signed_row_is_not_sent_once_release_0_1_has_paid_it_from_a_column() {
    let (sandbox, net) = super::with_old_bank(&crate::support::at_version(1, quick(1)));
    let payment = "--from bank --to test:1 --amount 1 --reference";
    sandbox.ok(&format!("payment draft {payment} INV-1 --out draft"));
    sandbox.ok("payment sign draft --from bank --out draft");
    sandbox.ok(&format!("transfer {payment} {:.32}", keyturn_crypto::Hash::raw(b"INV-1     ")));
    sandbox.upgrade(&net);
    assert_eq!(sandbox.ok("payment submit draft")["earlier"], 1);
    assert_eq!(balance(&sandbox), 999);
}

#[test]
fn a_shell_reads_the_advised_reference_as_the_one_that_was_given() {
    let (sandbox, net) = with_bank(&quick(1));
    let deaf = Relay::new(&net.network.validators[0].api, "/v1", Fault::Hang);
    let given = "\tO'Neil $2027 `id` \"a\\b\"! \r\n";
    let pay = format!("transfer --from bank --to test:1 --amount 1 --node {}", deaf.url);
    let mut run = sandbox.keyturn(&pay);
    let run = run.args(["--reference", given]).stdout(Stdio::piped()).spawn().unwrap();
    until("it has begun", || !deaf.requests("/v1").is_empty());
    kill_process(Pid::from_child(&run), Signal::INT).unwrap();
    let report: serde_json::Value =
        serde_json::from_slice(&run.wait_with_output().unwrap().stdout).unwrap();
    let advice = report["error"]["message"].as_str().unwrap();
    let (_, word) = advice.split_once("retry only with --reference ").expect(advice);
    assert_eq!(shell(&sandbox, &format!("printf %s {word}")), given);
}

#[test]
fn a_file_that_may_be_cut_in_a_reference_or_an_amount_is_refused() {
    let (sandbox, _net) = with_bank(&quick(1));
    for cut in [
        "to,amount,reference\nTO,1,PAY-0",
        "reference,to,amount\nPAY-1,TO,1",
        "to,amount,reference\nTO,1,\"PIPE 5\"",
        "to,amount,reference,due_date\nTO,1,PAY-2,",
        "to,amount,reference,due_date\nTO,1,PAY-2,2020-01-2",
    ] {
        write(&sandbox, cut);
        assert!(sandbox.fails("bad_input", PAY).contains("cut short"));
    }
    for whole in ["to,amount,reference\rTO,1,PAY-0\r", "to,amount,reference,note\nTO,2,PAY-1,re"] {
        write(&sandbox, whole);
        assert_eq!(super::settled_now(&sandbox.ok(PAY)), 1);
    }
}

#[test]
fn a_row_for_a_later_day_is_refused_whatever_its_column_is_called() {
    let (sandbox, _net) = with_bank(&quick(1));
    write(&sandbox, "to,amount,reference,date\nTO,1,PAY-1,2999-01-31\n");
    sandbox.run(PAY);
    assert_eq!(balance(&sandbox), 1000, "it is paid now");
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_signed_row_is_searched_in_columns_though_orders_before_its_draft_are_pruned() {
    let protocol_version = Some(keyturn_crypto::ProtocolVersion(1));
    let (sandbox, net) = super::with_old_bank(&keyturn::localnet::Init {
        protocol_version,
        window_blocks: Some(200),
        ..quick(1)
    });
    let pruned = crate::support::height(&net, 0);
    // A draft's life starts an eighth of a window before it is made.
    crate::support::wait_blocks(&net, 0, 30);
    let payment = "--from bank --to test:1 --amount 1 --reference";
    sandbox.ok(&format!("payment draft {payment} INV-1 --out draft"));
    sandbox.ok("payment sign draft --from bank --out draft");
    sandbox.ok(&format!("transfer {payment} {:.32}", keyturn_crypto::Hash::raw(b"INV-1     ")));
    sandbox.upgrade(&net);
    sandbox.forget_anchors();
    let gone = Relay::new(
        &net.network.validators[0].api,
        crate::relay::HISTORY,
        Fault::PrunedBelow(pruned),
    );
    assert_eq!(sandbox.ok(&format!("payment submit draft --node {}", gone.url))["earlier"], 1);
    assert_eq!(balance(&sandbox), 999);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_reference_that_has_lost_its_last_separators_is_not_paid_again() {
    let (sandbox, net) = crate::wallets::with_old_bank(&crate::support::version_4(quick(1)));
    // As release 0.3 paid them from a file.
    let [.., last] = [("BILL-7;", 1), ("BILL-8,,,", 2), ("BILL-9;", 4)].map(|(text, amount)| {
        let hex = text.parse::<ReferenceText>().unwrap().reference();
        sandbox
            .ok(&format!("transfer --from bank --to test:1 --amount {amount} --reference {hex}"));
        hex
    });
    sandbox.upgrade(&net);
    write(&sandbox, "to,amount,reference\nTO,1,BILL-7\nTO,2,BILL-8\n");
    assert_eq!(sandbox.ok(PAY)["earlier"], 2);
    assert_eq!(balance(&sandbox), 993);

    // A file that has both spellings means two payments.
    let plain = "BILL-9".parse::<ReferenceText>().unwrap().reference();
    let rows = format!("TO,4,BILL-9;,{last}\nTO,4,BILL-9,{plain}\n");
    write(&sandbox, &format!("to,amount,reference,reference_hex\n{rows}"));
    assert_eq!(sandbox.ok(PAY)["earlier"], 1);
    assert_eq!(balance(&sandbox), 989);
}
