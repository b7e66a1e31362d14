//! A look-up, a repeat and a dry run agree with what the chain does.

use keyturn::commands::block_on;
use keyturn::localnet::{Init, Localnet};
use keyturn_api::ErrorCode;
use keyturn_chain::{Action, Amount, Details, Pledge};
use keyturn_client::{Client, Paid, Payment, ReferenceText, Teller, Wallet};

use super::fates::{now, with_dated_bank};
use super::files_of_payments::write;
use super::pay_one;
use super::{balance, shell, with_bank};
use crate::closure::{Why, open};
use crate::current_state::frozen;
use crate::history::follower;
use crate::operators::{activation, api, get, pass};
use crate::paying::short_window;
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, quick, status, until, wait_blocks};

const HOLD: &str = "transfer --from bank --to test:1 --amount 5 --hold 600 --reference H";

fn enact(sandbox: &Sandbox, net: &Localnet, change: &str) {
    activation(sandbox, net, &pass(sandbox, 0..1, change));
}

fn id(sandbox: &Sandbox, account: &str) -> String {
    sandbox.ok(&format!("account show {account}"))["id"].as_str().unwrap().to_owned()
}

#[test]
fn a_hold_keeps_its_answer_after_a_change_of_the_block_time_and_is_looked_up_with_its_end() {
    let (sandbox, net) = with_bank(&quick(1));
    let hold = sandbox.ok(HOLD)["id"].take();
    enact(&sandbox, &net, "--block-ms 150");
    assert_eq!(sandbox.ok(HOLD)["id"], hold);
    sandbox.fails("conflict", &HOLD.replace("--amount 5", "--amount 6"));
    let get = "receipt get --from bank --reference H --to test:1 --amount 5";
    assert_eq!(sandbox.run(get).0, 1);
    sandbox.ok(&format!("hold accept {} --from test:1", hold.as_str().unwrap()));
    assert_eq!([HOLD, get].map(|it| sandbox.ok(it)["state"].take()), ["accepted"; 2]);
}

#[test]
fn a_hold_with_another_time_gets_the_first_though_the_node_that_takes_it_has_pruned_that() {
    let (sandbox, net) = with_bank(&Init { body_blocks: Some(1), ..short_window(1) });
    let (_, full) = follower(&sandbox, &net, "full", "");
    let hold = "transfer --from bank --to test:1 --reference H --hold";
    let first = sandbox.ok(&format!("{hold} 2000 --amount 1"));
    wait_blocks(&net, 0, 45);
    until("the follower has it", || {
        status(&full).is_some_and(|it| Some(it.height.0) >= first["height"].as_u64())
    });
    super::sent_record::prune(&sandbox, &net);
    let reader = Relay::new(full.url(), "/v1/transfers$|/v1/transfers?", Fault::Hang);
    let again = format!("{hold} 1900 --timeout 150 --node {},{}", api(&net, 0), reader.url);
    assert_eq!(sandbox.ok(&format!("{again} --amount 1"))["id"], first["id"]);
    sandbox.fails("conflict", &format!("{again} --amount 2"));
}

#[test]
#[should_panic(expected = "its end is lost")]
fn known_limit_the_end_of_a_hold_is_known_once_its_blocks_are_pruned() {
    let (sandbox, net) = with_bank(&quick(1));
    let hold = sandbox.ok(HOLD)["id"].as_str().unwrap().to_owned();
    sandbox.ok(&format!("hold accept {hold} --from test:1"));
    let gone = Relay::new(api(&net, 0), "statement|/transfers/", Fault::Refuse(ErrorCode::Pruned));
    let (_, shown) = sandbox.run(&format!("hold show {hold} --node {}", gone.url));
    assert_eq!(shown["state"], "accepted", "its end is lost");
}

#[test]
fn a_node_that_is_behind_does_not_call_an_ended_hold_held() {
    let (sandbox, net) = with_bank(&quick(1));
    let hold = sandbox.ok(HOLD)["id"].as_str().unwrap().to_owned();
    let behind = Relay::new(api(&net, 0), "/status", frozen());
    sandbox.ok(&format!("hold show {hold} --node {}", behind.url));
    sandbox.ok(&format!("hold decline {hold} --from test:1"));
    sandbox.forget_anchors();
    // As a real node, it confirms no read of the present state, but serves old blocks and statements.
    let reads = "/accounts/0000000000|/accounts?";
    let show = |node: &Relay| {
        let (status, shown) =
            sandbox.run(&format!("hold show {hold} --timeout 3 --node {}", node.url));
        assert!(status != 0 && shown["state"] != "held", "{shown}");
    };
    let behind = Relay::new(&behind.url, "/holds/", Fault::Refuse(ErrorCode::CatchingUp));
    // No other refusal is a confirmation either, such as that of a proxy with a list of routes.
    for code in [ErrorCode::CatchingUp, ErrorCode::NotFound, ErrorCode::Malformed] {
        show(&Relay::new(&behind.url, reads, Fault::Refuse(code)));
    }
    show(&Relay::new(&behind.url, reads, Fault::Instead("/v1/status".into())));
}

#[test]
fn one_busy_answer_does_not_let_an_old_state_win_and_a_fetched_receipt_rules_that_out() {
    let (sandbox, net) = with_bank(&quick(1));
    let stale = Relay::new(api(&net, 0), "/accounts/", frozen());
    let show = |nodes: &str| sandbox.run(&format!("account show bank --node {nodes}")).1;
    show(&stale.url);
    sandbox.ok("transfer --from bank --to test:1 --amount 1 --reference A");
    sandbox.forget_anchors();
    let busy = Fault::Times(1, Fault::Refuse(ErrorCode::Busy).into());
    let busy = Relay::new(api(&net, 0), "/accounts/", busy);
    show(&format!("{},{}", stale.url, busy.url));
    assert!(busy.requests("/accounts/").len() > 1);
    sandbox.ok("receipt get --from bank --reference A");
    assert_ne!(show(&format!("{} --timeout 2", stale.url))["balance"], "1000");
}

#[test]
fn a_logged_use_of_a_reference_hides_no_dated_one() {
    let (sandbox, net) = with_dated_bank(40);
    sandbox.run("account issue --from bank --amount 1 --reference A");
    crate::support::wait_blocks(&net, 0, 42);
    let pay = "transfer --from bank --to test:1 --amount 1 --reference A --created";
    let paid = sandbox.ok(&format!("{pay} {}", now(&sandbox)));
    let found = sandbox.ok("receipt get --from bank --reference A");
    assert_eq!((&found["id"], found["outcomes"].as_array().unwrap().len()), (&paid["id"], 2));
    crate::support::wait_blocks(&net, 0, 42);
    let [sender, reference] = ["sender", "reference"].map(|it| paid[it].as_str().unwrap());
    assert_eq!(
        get(&net, 0, &format!("/v1/accounts/{sender}/references/{reference}"))["id"],
        paid["id"]
    );
}

#[test]
fn a_suspended_receiver_stops_a_short_file_and_a_long_one() {
    let mut init = open(Why::AnyoneReads, quick(1));
    init.accounts = Some(140);
    let (sandbox, net) = with_bank(&init);
    enact(&sandbox, &net, "--asset EUR --decimals 2 --issuer test:0");
    sandbox.ok("account suspend test:1 --from test:0 --only credits");
    let accounts = keyturn::test_accounts::TestAccounts::read(&sandbox.path("net")).unwrap();
    for count in [2, 140] {
        let rows =
            String::from_iter((0..count).map(|it| format!("{},1,PAY-{it}\n", accounts.id(it))));
        write(&sandbox, &format!("to,amount,reference\n{rows}"));
        assert_eq!(sandbox.run("pay day.csv --from bank --dry-run").1["problems"], 1);
        assert_eq!(sandbox.run("pay day.csv --from bank").0, 1);
    }
    assert_eq!(balance(&sandbox), 1000);
}

#[test]
fn a_suspended_sender_fails_a_dry_run_and_sends_nothing() {
    let (sandbox, net) = with_bank(&quick(1));
    enact(&sandbox, &net, "--asset EUR --decimals 2 --issuer test:0");
    write(&sandbox, "to,amount,reference\nTO,1,PAY-A\n");
    for (only, problems) in [("credits", 0), ("debits", 1)] {
        sandbox.ok(&format!("account suspend bank --from test:0 --only {only}"));
        let (status, report) = sandbox.run("pay day.csv --from bank --dry-run");
        assert_eq!((status, &report["problems"]), (problems, &problems.into()), "{report}");
    }
    let (_, report) = sandbox.run("pay day.csv --from bank");
    assert!(report["stopped"].to_string().contains("the sender is suspended"), "{report}");
}

#[test]
fn a_new_draft_and_a_withdrawal_go_by_the_end_of_a_hold() {
    let (sandbox, _net) = with_bank(&quick(1));
    for (verb, outcome) in [("decline", "declined"), ("accept", "settled")] {
        let hold = format!("{HOLD}{verb}");
        sandbox.ok(&format!("{hold} --draft draft"));
        sandbox.ok("payment cancel draft --out cancel");
        sandbox.ok("payment sign cancel --from bank --out cancel");
        let id = sandbox.ok(&hold)["id"].take();
        sandbox.ok(&format!("hold {verb} {} --from test:1", id.as_str().unwrap()));
        let (status, report) = sandbox.run(&format!("{hold} --draft again"));
        assert_eq!(status == 0, outcome == "settled", "{report}");
        assert_eq!(sandbox.run("payment submit cancel").1["not_withdrawn"][0]["outcome"], outcome);
    }
}

#[test]
fn a_leg_from_the_settler_to_itself_is_not_counted_as_spent() {
    let (sandbox, _net) = with_bank(&quick(1));
    let (bank, payer) = (id(&sandbox, "bank"), id(&sandbox, "test:2"));
    write(
        &sandbox,
        &format!("from,to,amount\n{payer},{bank},1\n{bank},{bank},900\n{bank},TO,900\n"),
    );
    sandbox.ok("terms draw day.csv --name CYCLE --settler bank --out terms");
    sandbox.ok("terms hold terms --from test:2 --seconds 600");
    sandbox.ok("terms settle terms --from bank");
}

#[test]
fn failed_terms_still_warn_of_an_unbound_hold_and_a_frozen_settler_blocks_others() {
    let (sandbox, net) = with_bank(&open(Why::TermsCheck, quick(1)));
    let (bank, payer) = (id(&sandbox, "bank"), id(&sandbox, "test:2"));
    write(&sandbox, &format!("from,to,amount\nTO,{bank},1\n{payer},{bank},1\n"));
    for name in ["A", "B"] {
        sandbox.ok(&format!("terms draw day.csv --name {name} --settler bank --out {name}"));
    }
    sandbox.ok("transfer --from test:1 --to bank --amount 1 --hold 600 --reference A/1");
    sandbox.ok("transfer --from test:2 --to bank --amount 2 --reference A/2");
    assert!(shell(&sandbox, "! keyturn terms check A").contains("may be paid"));
    enact(&sandbox, &net, "--classical-accounts frozen");
    assert_eq!(sandbox.run("terms check B").1["state"], "blocked");
}

#[test]
fn the_rejected_end_of_a_made_up_hold_does_not_pass_for_anothers_payment() {
    let (sandbox, net) = with_bank(&quick(1));
    let [sender, receiver] = ["test:2", "test:1"].map(|it| id(&sandbox, it).parse().unwrap());
    let [reference, own] =
        ["INV-1", "any"].map(|it| it.parse::<ReferenceText>().unwrap().reference());
    let pledge = Pledge { sender, reference, receiver, amount: Amount(5), details: Details::NONE };
    let forged = block_on(async {
        let client = Client::start(sandbox.light(&net));
        let teller = Teller::open(&client, Wallet::open(&sandbox.path("bank"))?).await?;
        Ok(pay_one(&teller, Payment::new(own, Action::Accept(pledge.into()))).await?)
    });
    let Paid::Now(forged) = forged.unwrap() else { panic!("it has no receipt") };
    sandbox.ok(&format!("receipt get {} --allow-rejected --out proof", forged.id));
    for claim in ["--from test:2", "--reference INV-1", "--to test:1", "--amount 5"] {
        sandbox.fails("invalid", &format!("receipt verify proof --allow-rejected {claim}"));
    }
}

/// No protocol version can prove that an account is absent.
#[test]
#[should_panic(expected = "the liar is believed")]
fn known_limit_an_account_is_not_called_unknown_on_one_nodes_word() {
    let (sandbox, net) = with_bank(&quick(1));
    let [liar, away] = [ErrorCode::NotFound, ErrorCode::Internal]
        .map(|code| Relay::new(api(&net, 0), "/accounts/", Fault::Refuse(code)));
    let (_, shown) = sandbox.run(&format!("account show bank --node {},{}", liar.url, away.url));
    assert_ne!(shown["error"]["code"], "not_found", "the liar is believed");
}

/// Nor can any prove that the log lacks a reference.
#[test]
#[should_panic(expected = "they are unproved")]
fn known_limit_terms_are_checked_at_a_node_that_has_pruned_the_statements() {
    let (sandbox, net) = with_bank(&open(Why::TermsCheck, quick(1)));
    sandbox.ok("transfer --from bank --to test:1 --amount 1 --reference A");
    write(&sandbox, &format!("from,to,amount\n{},TO,1\n", id(&sandbox, "test:0")));
    sandbox.ok("terms draw day.csv --name CYCLE --settler bank --out terms");
    let gone = Relay::new(api(&net, 0), "statement", Fault::Refuse(ErrorCode::Pruned));
    let (_, checked) = sandbox.run(&format!("terms check terms --node {}", gone.url));
    assert_eq!(checked["state"], "waiting", "they are {}", checked["state"].as_str().unwrap());
}
