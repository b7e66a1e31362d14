//! Accounts, single transfers and files of payments.

use std::collections::HashSet;
use std::fmt::Write;
use std::fs;
use std::process::Stdio;

use keyturn::localnet::Init;
use serde_json::Value;

use crate::closure::{Why, observed, open};
use crate::support::{Sandbox, quick, until, wait_blocks};

/// Writes `rows` payments of 1 to `test:1` as `day.csv`.
pub fn write_payments(sandbox: &Sandbox, rows: usize) {
    let receiver = sandbox.ok("account show test:1")["id"].take();
    let mut text = "to,amount,reference\n".to_owned();
    (0..rows).for_each(|row| writeln!(text, "{receiver},1,invoice-{row}").unwrap());
    fs::write(sandbox.path("day.csv"), text).unwrap();
}

/// What a repeat reports of the transfer that `first` has reported.
pub fn repeat_of(first: &serde_json::Value) -> serde_json::Value {
    let mut repeat = first.clone();
    repeat["earlier"] = true.into();
    repeat
}

/// Checks that the statement of `test:0` holds `rows` payments of 1, each once.
fn assert_paid_once(sandbox: &Sandbox, rows: usize) {
    let statement = sandbox.ok("account statement test:0");
    let entries = statement["entries"].as_array().unwrap();
    let references: HashSet<_> = entries.iter().map(|entry| &entry["reference"]).collect();
    assert_eq!((entries.len(), references.len()), (rows, rows));
    assert_eq!(statement["debits"], rows.to_string());
}

pub fn short_window(validators: usize) -> Init {
    Init { window_blocks: Some(40), ..quick(validators) }
}

#[test]
fn a_reference_pays_once_even_after_its_window() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&short_window(1));
    let pay = "transfer --from test:0 --to test:1 --reference rent --amount";
    let first = sandbox.ok(&format!("{pay} 1"));
    for blocks in [0, 45] {
        wait_blocks(&net, 0, blocks);
        assert_eq!(sandbox.ok(&format!("{pay} 1")), repeat_of(&first));
        assert!(
            sandbox.fails("conflict", &format!("{pay} 2")).contains(first["id"].as_str().unwrap())
        );
        let found = sandbox.ok("receipt get --from test:0 --reference rent");
        assert!(
            first
                .as_object()
                .unwrap()
                .iter()
                .all(|(name, value)| name == "earlier" || found[name] == *value)
        );
    }
    sandbox.fails("absent", "receipt get --from test:1 --reference rent");
    assert_paid_once(&sandbox, 1);
}

#[test]
fn a_file_is_finished_long_after_a_crash() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&short_window(1));
    write_payments(&sandbox, 13_000);
    let mut first =
        sandbox.keyturn("pay day.csv --from test:0").stdout(Stdio::null()).spawn().unwrap();
    until("some are paid", || sandbox.ok("account show test:0")["entries"] != 0);
    first.kill().unwrap();
    first.wait().unwrap();
    wait_blocks(&net, 0, 90);

    let before = sandbox.ok("account show test:0")["entries"].take();
    let second = sandbox.ok("pay day.csv --from test:0");
    assert_eq!((&second["settled"], &second["earlier"]), (&13_000.into(), &before));
    assert_paid_once(&sandbox, 13_000);
}

#[test]
fn two_runs_of_one_file_at_once_pay_each_row_once() {
    let sandbox = Sandbox::new();
    sandbox.network(&quick(3));
    write_payments(&sandbox, 500);
    std::thread::scope(|scope| {
        for _ in 0..2 {
            scope.spawn(|| assert_eq!(sandbox.ok("pay day.csv --from test:0")["settled"], 500));
        }
    });
    assert_paid_once(&sandbox, 500);
}

#[test]
fn each_row_gets_its_outcome_and_text_stays_text() {
    let sandbox = Sandbox::new();
    sandbox.network(&quick(1));
    let receiver = sandbox.ok("account show test:1")["id"].take();
    sandbox.ok("transfer --from test:0 --to test:2 --amount 9 --reference used");
    let nobody = "0".repeat(64);
    let hex = "=A1+1".parse::<keyturn_client::ReferenceText>().unwrap().reference();
    let rows = format!(
        "To;Amount;Reference;Reference hex\r\n{receiver};5;=A1+1;{hex}\r\n{nobody};5;b;\r\n{receiver};5;used;\r\n"
    );
    fs::write(sandbox.path("day.csv"), rows).unwrap();

    let (status, report) = sandbox.run("pay day.csv --from test:0 --results out.csv");
    let unpaid = report["unpaid"].as_array().unwrap().iter();
    let unpaid: Vec<_> = unpaid.map(|row| format!("{} {}", row["line"], row["outcome"])).collect();
    assert_eq!(
        (status, unpaid),
        (1, [r#"2 "unknown""#, r#"3 "unknown""#, r#"4 "conflict""#].map(String::from).into())
    );
    assert!(fs::read_to_string(sandbox.path("out.csv")).unwrap().contains("\n2,'=A1+1,"));

    fs::write(
        sandbox.path("day.csv"),
        format!("to,amount,reference\n{receiver},1,c\n{receiver},2,c\n"),
    )
    .unwrap();
    assert!(
        sandbox
            .fails("bad_input", "pay day.csv --from test:0")
            .contains("line 3: line 2 has the same")
    );
    assert_eq!(sandbox.ok("account show test:0")["entries"], 1);
}

#[test]
fn an_account_keeps_its_id_and_money_through_every_suite() {
    let sandbox = Sandbox::new();
    sandbox.network(&open(
        Why::MissingKeys,
        Init { balance: Some(keyturn_chain::Amount(1000)), ..quick(1) },
    ));
    let id = sandbox.ok("account new wallet --suite classical")["id"].take();
    sandbox.fails("bad_input", "account new wallet");
    sandbox.fails("not_found", "account show wallet");
    sandbox.ok("account open wallet --from test:0 --amount 100");
    let stolen = sandbox.command("cp").args(["-rp", "wallet", "stolen"]).status();
    assert!(stolen.unwrap().success());

    for suite in ["ed25519+ml-dsa-65", "ml-dsa-65"] {
        sandbox.ok(&format!("account rekey wallet --without-backup --suite {suite}"));
        sandbox.ok("transfer --from wallet --to test:1 --amount 10 --again");
        let shown = sandbox.ok("account show wallet");
        assert_eq!((&shown["id"], &shown["suite"]), (&id, &Value::from(suite)));
    }
    sandbox.fails("missing_key", "transfer --from stolen --to test:1 --amount 10 --again");
    let supply = sandbox.ok("account supply");
    assert_eq!((&supply["total"], &supply["classical"]), (&"100000".into(), &"99920".into()));
}

#[test]
fn a_wrong_command_line_is_answered_in_json_too() {
    let sandbox = Sandbox::new();
    assert!(
        sandbox
            .fails("usage", "transfer --from test:0 --to test:1 --amount 1.5")
            .contains("--amount")
    );
    assert!(sandbox.fails("usage", "load --network n.json --rate 5").contains("--seconds"));
    let accented = "transfer --from test:0 --to test:1 --amount 1 --reference Müller";
    assert!(sandbox.fails("usage", accented).contains("only ASCII"));
    assert!(sandbox.fails("bad_input", "account show test:0").contains("net/test-accounts.json"));
}

#[test]
fn a_file_in_bulks_is_safe_to_kill_and_to_reorder() {
    const ROWS: usize = 40_000;
    let sandbox = Sandbox::new();
    let net = sandbox.network(&short_window(2));
    write_payments(&sandbox, ROWS);
    let entries = || sandbox.ok("account show test:0")["entries"].as_u64().unwrap();
    // Each run groups the rows differently, while bulks of the one before may still be on their way.
    for step in [7, 11, 13] {
        let (before, mut run) = (entries(), sandbox.keyturn("pay day.csv --from test:0"));
        let mut run = run.stdout(Stdio::null()).spawn().unwrap();
        until("more are paid", || entries() > before || before == ROWS as u64);
        run.kill().and_then(|()| run.wait()).unwrap();
        let text = fs::read_to_string(sandbox.path("day.csv")).unwrap();
        let lines: Vec<_> = text.lines().collect();
        let rows: Vec<_> = (0..ROWS).map(|row| lines[1 + row * step % ROWS]).collect();
        fs::write(sandbox.path("day.csv"), format!("{}\n{}\n", lines[0], rows.join("\n"))).unwrap();
    }
    assert_eq!(sandbox.ok("pay day.csv --from test:0")["settled"], ROWS);
    wait_blocks(&net, 0, 45);
    assert_paid_once(&sandbox, ROWS);

    let height = sandbox.ok("receipt get --from test:0 --reference invoice-1")["height"].as_u64();
    let query = keyturn_api::CommitQuery {
        from: height.map(keyturn_chain::Height),
        certificates: None,
        transfers: Some(true),
    };
    let read = async { Ok(observed(&net, 0).commits(&query).await?.next().await?) };
    let body = keyturn::commands::block_on(read).unwrap().unwrap().body.unwrap();
    assert!(body.signature_bytes() < 8 * body.transfers.len());
}
