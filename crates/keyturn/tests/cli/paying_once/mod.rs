//! Ways in which a payment could be made twice, or a row be lost, and is not.

use std::fs;

use keyturn::commands::block_on;
use keyturn::localnet::Init;
use keyturn::test_accounts::TestAccounts;
use keyturn_api::ErrorCode;
use keyturn_chain::{AccountId, Action, Amount, Height, Order, Outcome};
use keyturn_client::{Answer, Client, ReferenceText};
use keyturn_crypto::Hash;

use crate::paying::{short_window, write_payments};
use crate::relay::{Fault, HISTORY, Relay};
use crate::support::{Sandbox, height, quick, wait_blocks};

const PAY: &str = "transfer --from test:0 --to test:1 --amount 1";
const UUID: &str = "f81d4fae-7dec-11d0-a765-00a0c91e6bf6";

#[test]
fn a_search_that_starts_above_the_tip_is_refused() {
    let sandbox = Sandbox::new();
    sandbox.network(&quick(1));
    let refusal =
        sandbox.fails("bad_input", "receipt get --from test:0 --reference rent --since 20270106");
    assert!(refusal.contains("not a date"), "{refusal}");
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_look_up_names_every_outcome_and_money_that_moved_counts_most() {
    let sandbox = Sandbox::of_release();
    let net = sandbox
        .network(&Init { balance: Some(Amount(10)), ..crate::support::version_4(short_window(1)) });
    let pay = "transfer --from test:0 --to test:1 --amount 15 --reference rent";
    assert_eq!(sandbox.run(pay).1["outcome"], "rejected");
    sandbox.ok("transfer --from test:2 --to test:0 --amount 10");
    let accounts = TestAccounts::read(&sandbox.path("net")).unwrap();
    let text: ReferenceText = "rent".parse().unwrap();
    // The command repeats no reference, but a program that signs by itself can.
    let attempt = || {
        let last_valid = Height(height(&net, 0) + 39);
        let receiver = AccountId::of(&accounts.signer(1).keys());
        let (signer, action) = (accounts.signer(0), Action::Pay { receiver, amount: Amount(15) });
        let (sender, reference) = (AccountId::of(&signer.keys()), text.reference());
        let order = Order::new(sender, reference, last_valid, action);
        let send = async {
            let client = Client::start(sandbox.light(&net));
            let sent_at =
                keyturn_client::Node::new(&net.network.validators[0].api)?.status().await?.height;
            let transfer = order.sign(&client.light().network(), &signer);
            Ok((sent_at, client.submit(transfer, None).answer().await))
        };
        let (sent_at, answer) = block_on(send).unwrap();
        match answer {
            Answer::Committed(receipt) => Some(receipt),
            // The order lives for 4 s, which a busy machine can take to send it.
            Answer::Refused(error) if error.api_code() == Some(ErrorCode::Expired) => {
                assert!(sent_at >= last_valid, "{error}");
                println!("signing anew: {error}");
                None
            }
            other => panic!("it was refused: {other:?}"),
        }
    };
    for outcome in ["settled", "rejected"] {
        wait_blocks(&net, 0, 42);
        let receipt = (0..10).find_map(|_| attempt()).expect("every attempt expired");
        assert_eq!(receipt.outcome == Outcome::Settled, outcome == "settled");
    }
    let net = sandbox.upgrade(&net);
    let found = sandbox.ok("receipt get --from test:0 --reference rent");
    let outcomes: Vec<_> =
        found["outcomes"].as_array().unwrap().iter().map(|it| &it["outcome"]).collect();
    assert_eq!(outcomes, ["rejected", "settled", "rejected"]);
    assert_eq!((&found["outcome"], &found["complete"]), (&"settled".into(), &true.into()));
    assert_eq!(sandbox.ok(pay)["id"], found["id"]);

    let api = &net.network.validators[0].api;
    let pruned = Relay::new(api, HISTORY, Fault::Refuse(ErrorCode::Pruned));
    let partly = sandbox.ok(&format!(
        "receipt get --from test:0 --reference rent --allow-rejected --node {}",
        pruned.url
    ));
    assert_eq!(partly["complete"], false);
}

#[test]
fn a_uuid_is_one_payment_however_it_is_spelt() {
    let sandbox = Sandbox::new();
    sandbox.network(&quick(1));
    for spelling in [UUID.to_owned(), UUID.to_uppercase(), UUID.replace('-', "")] {
        let paid = sandbox.ok(&format!("{PAY} --reference {spelling}"));
        assert_eq!(paid["reference"], UUID.replace('-', ""));
    }
    assert_eq!(sandbox.ok("account show test:0")["entries"], 1);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_uuid_that_release_0_1_paid_under_its_hash_is_still_found() {
    let sandbox = Sandbox::of_release();
    let net = sandbox.network(&crate::support::version_4(quick(1)));
    let hashed = format!("{:.32}", Hash::raw(UUID.to_uppercase().as_bytes()));
    let first = sandbox.ok(&format!("{PAY} --reference {hashed}"));
    sandbox.upgrade(&net);
    assert_eq!(sandbox.ok(&format!("{PAY} --reference {UUID}"))["id"], first["id"]);
    assert_eq!(
        sandbox.ok(&format!("receipt get --from test:0 --reference {UUID}"))["id"],
        first["id"]
    );
    let file = format!("to,amount,reference\n{},1,{}\n", first["receiver"], UUID.replace('-', ""));
    fs::write(sandbox.path("day.csv"), file).unwrap();
    assert_eq!(sandbox.ok("pay day.csv --from test:0")["earlier"], 1);
    assert_eq!(sandbox.ok("account show test:0")["entries"], 1);
}

#[test]
fn a_dry_run_finds_what_the_real_run_would_burn() {
    let sandbox = Sandbox::new();
    sandbox.network(&Init { balance: Some(Amount(100)), ..quick(1) });
    let to = sandbox.ok(&format!("{PAY} --reference paid"))["receiver"].take();
    sandbox.ok(&format!("{PAY} --reference used"));
    let dry_run = |rows: String| {
        fs::write(sandbox.path("day.csv"), format!("to,amount,reference\n{rows}")).unwrap();
        sandbox.run("pay day.csv --from test:0 --dry-run")
    };
    let (status, report) = dry_run(format!("{to},1,paid\n{to},98,new\n"));
    assert_eq!((status, &report["earlier"], &report["due"]), (0, &1.into(), &"98".into()));
    let (status, report) = dry_run(format!("{to},99,new\n"));
    assert_eq!((status, &report["shortfall"]), (1, &"1".into()));
    let (status, report) = dry_run(format!("{},1,new\n{to},2,used\n", "0".repeat(64)));
    let problem = |place: usize| report["payments"][place]["problem"].to_string();
    assert!(status == 1 && problem(0).contains("no account") && problem(1).contains("reference"));

    for expected in ["--expect-rows 3", "--expect-total 4"] {
        let refusal = sandbox.fails("bad_input", &format!("pay day.csv --from test:0 {expected}"));
        assert!(refusal.contains("2 payments, 3 in all"), "{refusal}");
    }
    assert_eq!(sandbox.ok("account show test:0")["entries"], 2);
}

#[test]
fn a_run_that_is_cut_short_writes_what_it_knows() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    write_payments(&sandbox, 2);
    sandbox.ok(&format!("{PAY} --reference invoice-0"));
    let deaf = Relay::new(&net.network.validators[0].api, "/v1/transfers?", Fault::Swallow);
    let pay = format!("pay day.csv --from test:0 --results out.csv --node {}", deaf.url);
    let mut run = sandbox.keyturn(&pay).stdout(std::process::Stdio::null()).spawn().unwrap();
    crate::support::until("the second row is sent", || !deaf.requests("/v1/transfers?").is_empty());
    let pid = rustix::process::Pid::from_child(&run);
    rustix::process::kill_process(pid, rustix::process::Signal::TERM).unwrap();
    assert_eq!(run.wait().unwrap().code(), Some(1));
    let results = fs::read_to_string(sandbox.path("out.csv")).unwrap();
    let outcomes: Vec<_> = results.lines().map(|line| line.split(',').nth(5).unwrap()).collect();
    assert_eq!(outcomes, ["outcome", "settled", "unknown"]);
}
