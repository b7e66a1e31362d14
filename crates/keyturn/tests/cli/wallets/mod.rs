//! A bank's mishaps: retries on pruning nodes, wrong paths, rotated files, interrupts and damage.

mod agreement;
mod damage;
mod dated;
mod dispatches;
mod duplicates;
mod fates;
mod files_of_payments;
mod frozen;
mod joint;
mod kept_record;
mod killed;
mod lasting;
mod many_receivers;
mod member;
mod old_cursors;
mod old_records;
mod old_versions;
mod open_drafts;
mod outputs;
mod own_account;
mod pipes;
mod redated;
mod resaved;
mod results;
mod retried;
mod retries;
mod rollback;
mod rotation;
pub mod sent_record;
mod signing;
mod teller;
mod two_networks;
mod unnamed;
mod verdicts;

use std::sync::atomic::{AtomicUsize, Ordering};

use keyturn::localnet::{Init, Localnet};
use keyturn_client::{Paid, PayOptions, Payment, Teller};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::closure::{Why, open};
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, quick, until};

/// A network on which the wallet `bank` has 1,000.
pub fn with_bank(init: &Init) -> (Sandbox, Localnet) {
    open_bank(Sandbox::new(), init)
}

/// The same, with release 0.4.1 for its nodes and commands until [`Sandbox::upgrade`].
pub fn with_old_bank(init: &Init) -> (Sandbox, Localnet) {
    open_bank(Sandbox::of_release(), init)
}

fn open_bank(sandbox: Sandbox, init: &Init) -> (Sandbox, Localnet) {
    let net = sandbox.network(init);
    sandbox.ok("account new bank --suite classical");
    sandbox.ok("account open bank --from test:0 --amount 1000");
    (sandbox, net)
}

/// Runs `script`, which must succeed, and returns what it printed on both streams.
#[track_caller]
pub fn shell(sandbox: &Sandbox, script: &str) -> String {
    let mut shell = sandbox.command("bash");
    shell.env("KEYTURN_NETWORK", "net/network.json");
    let output = shell.args(["-euc", &format!("exec 2>&1; {script}")]).output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout).into_owned();
    assert!(output.status.success(), "{script}\n{printed}");
    printed
}

/// Holds back a route's answers until another machine has run `script`.
fn meanwhile(sandbox: &Sandbox, script: &str) -> Fault {
    let mut other = sandbox.command("bash");
    other.env("KEYTURN_NETWORK", "net/network.json").env("XDG_STATE_HOME", sandbox.path("other"));
    other.args(["-euc", script]);
    let other = parking_lot::Mutex::new(Some(other));
    Fault::Edit(std::sync::Arc::new(move |answer| {
        other.lock().take().map(|mut it| it.output().unwrap());
        answer.to_vec()
    }))
}

/// Changes the file `draft` as its drafter could, and returns the result.
fn edit_draft(sandbox: &Sandbox, edit: impl FnOnce(&mut Value)) -> Value {
    let mut draft = serde_json::from_slice(&std::fs::read(sandbox.path("draft")).unwrap()).unwrap();
    edit(&mut draft);
    std::fs::write(sandbox.path("draft"), draft.to_string()).unwrap();
    draft
}

/// How many rows have settled during the run that made `report`.
fn settled_now(report: &Value) -> u64 {
    report["settled"].as_u64().unwrap() - report["earlier"].as_u64().unwrap()
}

/// The reference of `text` in quotes, in the form in which it can still be paid.
fn quoted(text: &str) -> String {
    format!("\"{text}\"").parse::<keyturn_client::ReferenceText>().unwrap().reference().to_string()
}

/// Pays under `text` in quotes, as earlier releases would.
fn pay_quoted(sandbox: &Sandbox, text: &str) -> Value {
    sandbox.ok(&format!("transfer --from bank --to test:1 --amount 1 --reference {}", quoted(text)))
}

/// Sends `payment` as a program does that signs for itself, and gives its id.
pub fn send_unchecked(
    sandbox: &Sandbox,
    net: &Localnet,
    wallet: &str,
    payment: &keyturn_client::Payment,
) -> String {
    let (light, wallet) = (sandbox.light(net), keyturn_client::Wallet::open(&sandbox.path(wallet)));
    let sent = keyturn::commands::block_on(async {
        let payer = wallet?.payer(&light).await?;
        let order = payment.order(payer.account, light.last_valid(light.height()));
        let transfer = payer.sign(light.network(), vec![order.clone()]).await?.remove(0);
        let client = keyturn_client::Client::start(light);
        let answer = client.submit_bulk(transfer, None).remove(0).answer().await;
        assert!(matches!(answer, keyturn_client::Answer::Committed(_)), "{answer:?}");
        Ok(order.id().to_string())
    });
    sent.unwrap()
}

pub fn balance(sandbox: &Sandbox) -> u64 {
    sandbox.observe("account show bank")["balance"].as_str().unwrap().parse().unwrap()
}

#[test]
fn a_period_with_no_end_is_not_closed_and_a_reversed_range_is_named() {
    let (sandbox, _net) = with_bank(&quick(1));
    let statement = "account statement bank --from-date 2020-01-01";
    assert_eq!(sandbox.ok(statement)["closed"], false);
    assert_eq!(sandbox.ok(&format!("{statement} --to 1"))["closed"], true);
    let future = sandbox.fails("bad_input", "account statement bank --from-date 2999-01-01");
    assert!(future.contains("no block has a time"), "{future}");
    let reversed = sandbox.fails("bad_input", "account statement bank --from 5 --to 2");
    assert_eq!(reversed, "--from 5 is above --to 2");
}

#[test]
fn a_rekey_says_to_back_up_and_an_older_backup_says_what_it_lacks() {
    let (sandbox, _net) = with_bank(&open(Why::MissingKeys, quick(1)));
    let printed = shell(
        &sandbox,
        "cp -a bank old; keyturn account rekey bank --without-backup --suite hybrid",
    );
    assert!(printed.contains("back up bank now"), "{printed}");
    let lack = sandbox.fails("missing_key", "transfer --from old --to test:1 --amount 1 --again");
    assert!(lack.contains("newer than its last rekey"), "{lack}");
}

#[test]
fn the_library_puts_no_key_file_in_the_wallet_of_a_token() {
    let directory = tempfile::tempdir().unwrap();
    let golden = concat!(env!("CARGO_MANIFEST_DIR"), "/../../golden/release-0.2/token/wallet");
    for name in ["account.json", "token.json"] {
        std::fs::copy(format!("{golden}/{name}"), directory.path().join(name)).unwrap();
    }
    let wallet = keyturn_client::Wallet::open(directory.path()).unwrap();
    assert!(wallet.add_keys(keyturn_crypto::Suite::LATTICE).is_err());
    assert!(!directory.path().join("keys").exists());
}

#[test]
fn a_wallet_that_lacks_the_keys_fails_a_dry_run_and_leaves_no_row_in_doubt() {
    let (sandbox, _net) = with_bank(&open(Why::MissingKeys, quick(1)));
    shell(&sandbox, "cp -a bank old; keyturn account rekey bank --without-backup --suite hybrid");
    crate::paying::write_payments(&sandbox, 2);
    sandbox.fails("missing_key", "pay day.csv --from old --dry-run");
    assert!(sandbox.fails("missing_key", "pay day.csv --from old").ends_with("sent nothing"));
}

#[test]
fn a_hang_up_does_not_end_a_payment_under_nohup() {
    let (sandbox, net) = with_bank(&quick(1));
    let deaf = Relay::new(&net.network.validators[0].api, "/v1/transfers", Fault::Swallow);
    let mut nohup = sandbox.command("nohup");
    let pay =
        "keyturn transfer --from bank --to test:1 --amount 1 --again --network net/network.json";
    nohup.args(format!("{pay} --json --timeout 5 --node {}", deaf.url).split(' '));
    let run = nohup.stdout(std::process::Stdio::piped()).spawn().unwrap();
    until("it is sent", || !deaf.requests("/v1/transfers").is_empty());
    kill_process(Pid::from_child(&run), Signal::HUP).unwrap();
    let report: Value = serde_json::from_slice(&run.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(report["error"]["code"], "timeout");
}

#[test]
fn a_rekey_seals_no_key_under_a_passphrase_that_the_wallet_does_not_have() {
    let (sandbox, _net) = with_bank(&quick(1));
    let rekey = "keyturn account rekey bank --without-backup --suite hybrid";
    let said = shell(&sandbox, &format!("! KEYTURN_PASSPHRASE=1234 {rekey}"));
    assert!(said.contains("not under it"), "{said}");
    shell(&sandbox, &format!("export KEYTURN_PASSPHRASE=1234; keyturn key encrypt bank; {rekey}"));
}

#[test]
fn a_rekey_whose_keys_another_copy_has_replaced_reports_no_success() {
    let (sandbox, net) = with_bank(&open(Why::SettledRekey, quick(1)));
    let overtake = meanwhile(
        &sandbox,
        "cp -a bank copy; keyturn account rekey copy --without-backup --suite classical",
    );
    let slow = Relay::new(&net.network.validators[0].api, "/v1/transfers", overtake);
    let rekey =
        format!("account rekey bank --without-backup --suite classical --node {}", slow.url);
    assert!(sandbox.fails("missing_key", &rekey).contains("Keep every copy"));
}

#[test]
fn a_failed_read_does_not_hide_that_a_rekey_was_overtaken() {
    for (failures, code) in [(1, "missing_key"), (usize::MAX, "timeout")] {
        let (sandbox, net) = with_bank(&open(Why::SettledRekey, quick(1)));
        let overtake = meanwhile(
            &sandbox,
            "cp -a bank copy; keyturn account rekey copy --without-backup --suite classical",
        );
        let slow = Relay::new(&net.network.validators[0].api, "/v1/transfers", overtake);
        let (copy, failed) = (sandbox.path("copy"), AtomicUsize::new(0));
        let spoil = Fault::Edit(std::sync::Arc::new(move |answer| {
            let fails = copy.exists() && failed.fetch_add(1, Ordering::Relaxed) < failures;
            if fails { Vec::new() } else { answer.to_vec() }
        }));
        let front = Relay::new(&slow.url, "/v1/accounts/", spoil);
        let rekey =
            format!("account rekey bank --without-backup --suite classical --node {}", front.url);
        let (_, report) = sandbox.run(&rekey);
        // On a slow machine, even one failure can use up the wait.
        assert!([code, "timeout"].iter().any(|it| report["error"]["code"] == *it), "{report}");
        assert!(report.to_string().contains("Keep every copy"), "{report}");
    }
}

pub async fn pay_one(teller: &Teller, payment: Payment) -> keyturn_client::Result<Paid> {
    Ok(teller.pay(&[payment], PayOptions::default()).await?.remove(0))
}
