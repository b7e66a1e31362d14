//! "Void", "expired", "refused" and "paid now" are said only of what is proved.

use std::sync::{Arc, OnceLock};

use keyturn::localnet::Localnet;
use keyturn_api::{ErrorCode, paths};
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::{balance, edit_draft, shell, with_bank};
use crate::operators::api;
use crate::paying::write_payments;
use crate::relay::{Fault, HISTORY, Relay};
use crate::support::{Sandbox, quick};

const DRAFT: &str = "payment draft --from bank --to test:1 --amount 1 --out draft --reference";

#[test]
fn a_file_that_may_still_settle_is_not_called_void_or_in_conflict() {
    let (sandbox, net) = with_bank(&quick(1));
    write_payments(&sandbox, 300);
    sandbox.ok("payment draft day.csv --from bank --valid-hours 1 --out draft");
    sandbox.ok("payment sign draft --from bank --out draft");
    for (code, words) in [
        (ErrorCode::Malformed, "That proves nothing"),
        (ErrorCode::Expired, "may still take effect"),
    ] {
        let liar = Relay::new(api(&net, 0), paths::TRANSFERS, Fault::Refuse(code));
        let (status, report) = sandbox.run(&format!("payment submit draft --node {}", liar.url));
        let unpaid = report["unpaid"].as_array().unwrap();
        assert_eq!((status, unpaid.len()), (1, 300));
        for row in unpaid {
            assert_eq!(row["outcome"], "unknown", "{row}");
            assert!(row["reason"].as_str().unwrap().contains(words), "{row}");
        }
    }
    assert_eq!(super::settled_now(&sandbox.ok("payment submit draft")), 300);
}

#[test]
fn a_nodes_refusal_leaves_a_row_in_doubt() {
    let (sandbox, net) = with_bank(&quick(1));
    write_payments(&sandbox, 1);
    sandbox.ok(&format!("{DRAFT} rent"));
    sandbox.ok("payment sign draft --from bank --out draft");
    for (command, code) in [
        ("pay day.csv --from bank", ErrorCode::Forged),
        ("payment submit draft", ErrorCode::Expired),
    ] {
        let liar = Relay::new(api(&net, 0), paths::TRANSFERS, Fault::Refuse(code));
        let (_, report) = sandbox.run(&format!("{command} --node {}", liar.url));
        assert_eq!(report["unpaid"][0]["outcome"], "unknown", "{report}");
        assert_eq!(super::settled_now(&sandbox.ok(command)), 1);
    }
}

#[test]
fn a_node_that_refuses_is_not_believed_while_another_is_only_busy() {
    let (sandbox, net) = with_bank(&quick(1));
    write_payments(&sandbox, 2);
    let liar = Relay::new(api(&net, 0), paths::TRANSFERS, Fault::Refuse(ErrorCode::Forged));
    let busy = Fault::Times(6, Fault::Refuse(ErrorCode::Busy).into());
    let busy = Relay::new(api(&net, 0), paths::TRANSFERS, busy);
    let pay = format!("pay day.csv --from bank --node {} --node {}", liar.url, busy.url);
    assert_eq!(sandbox.ok(&pay)["settled"], 2);
}

/// Runs `command` through a node whose answers about the sender are from just before `meanwhile`,
/// which another machine runs.
fn run_behind(sandbox: &Sandbox, net: &Localnet, command: &str, meanwhile: &str) -> Value {
    let mut other = sandbox.command("bash");
    other.env("KEYTURN_NETWORK", "net/network.json").env("XDG_STATE_HOME", sandbox.path("other"));
    other.args(["-euc", meanwhile]);
    let (other, first) = (Mutex::new(other), OnceLock::new());
    let reads = std::sync::atomic::AtomicUsize::new(0);
    let lag = Fault::Edit(Arc::new(move |answer| {
        // A run asks for its balance, whether it is frozen, and for its keys. Its statement is binary.
        let is_account = serde_json::from_slice::<Value>(&answer).is_ok();
        if !is_account || reads.fetch_add(1, std::sync::atomic::Ordering::Relaxed) >= 3 {
            return answer.to_vec();
        }
        let pay_meanwhile = || other.lock().output().map(|_| answer.to_vec()).unwrap();
        first.get_or_init(pay_meanwhile).clone()
    }));
    let bank = sandbox.ok("account show bank")["id"].as_str().unwrap().to_owned();
    // The receiver's proof must not show the run a newer block either.
    let receiver = sandbox.ok("account show test:1")["id"].as_str().unwrap().to_owned();
    let old_receiver = Relay::new(
        api(net, 0),
        format!("/accounts/{receiver}").leak(),
        crate::current_state::frozen(),
    );
    sandbox.ok(&format!("account show test:1 --node {}", old_receiver.url));
    let relay = Relay::new(&old_receiver.url, format!("/accounts/{bank}").leak(), lag);
    sandbox.ok(&format!("{command} --node {}", relay.url))
}

#[test]
fn a_payment_that_another_run_makes_after_the_search_is_not_claimed_by_this_one() {
    let (sandbox, net) = with_bank(&quick(1));
    write_payments(&sandbox, 1);
    shell(&sandbox, "cp -a bank copy");
    let meanwhile = "keyturn transfer --from test:0 --to test:2 --amount 1
                     keyturn payment draft day.csv --from copy --out draft
                     keyturn payment sign draft --from copy --out draft
                     keyturn payment submit draft --as copy";
    let report = run_behind(&sandbox, &net, "pay day.csv --from bank", meanwhile);
    assert_eq!((&report["paid_now"], &report["earlier"]), (&json!("0"), &json!(1)));
    assert_eq!(balance(&sandbox), 999);
}

#[test]
fn of_runs_on_one_machine_that_submit_one_draft_at_once_all_but_one_call_it_earlier() {
    let (sandbox, _net) = with_bank(&keyturn::localnet::Init { block_ms: Some(500), ..quick(1) });
    sandbox.ok(&format!("{DRAFT} rent"));
    sandbox.ok("payment sign draft --from bank --out draft");
    let reports = std::thread::scope(|scope| {
        [(); 4]
            .map(|()| scope.spawn(|| sandbox.ok("payment submit draft")))
            .map(|it| it.join().unwrap())
    });
    assert_eq!(reports.iter().filter(|report| report["earlier"] == 0).count(), 1);
}

#[test]
fn of_runs_on_one_machine_that_pay_one_file_at_once_all_but_one_call_it_earlier() {
    // This window leaves a run three last valid heights to choose from.
    let init = keyturn::localnet::Init { block_ms: Some(500), window_blocks: Some(40), ..quick(1) };
    let (sandbox, _net) = with_bank(&init);
    for rows in 1..=8 {
        write_payments(&sandbox, rows);
        let reports = std::thread::scope(|scope| {
            [(); 3]
                .map(|()| scope.spawn(|| sandbox.ok("pay day.csv --from bank")))
                .map(|it| it.join().unwrap())
        });
        assert_eq!(reports.iter().filter(|report| report["earlier"] != rows).count(), 1);
    }
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_draft_that_may_have_been_paid_in_a_pruned_block_is_not_called_unpaid() {
    let (sandbox, net) = crate::wallets::with_old_bank(&crate::support::version_4(quick(1)));
    sandbox.ok("payment draft --from bank --to test:1 --amount 900 --reference rent --out draft");
    sandbox.ok("payment sign draft --from bank --out signed");
    sandbox.ok("payment submit signed --results out.csv");
    let net = sandbox.upgrade(&net);
    sandbox.forget_anchors();
    let gone = Relay::new(api(&net, 0), HISTORY, Fault::Refuse(ErrorCode::Pruned));
    sandbox
        .fails("pruned", &format!("payment submit signed --results out.csv --node {}", gone.url));
    assert!(shell(&sandbox, "cat out.csv").contains(",settled,"));
}

#[test]
fn an_offline_signer_does_not_call_a_paid_draft_unpaid() {
    let (sandbox, _net) = with_bank(&quick(1));
    sandbox.ok(&format!("{DRAFT} rent"));
    sandbox.ok("payment sign draft --from bank --out signed");
    sandbox.ok("payment submit signed");
    let said = shell(&sandbox, "keyturn payment sign draft --from bank --offline --out late");
    assert!(said.contains("Only nodes can tell"), "{said}");
}

#[test]
fn of_two_drafts_that_share_a_row_and_are_submitted_at_once_only_one_has_paid_it_now() {
    let (sandbox, _net) = with_bank(&keyturn::localnet::Init { block_ms: Some(500), ..quick(1) });
    write_payments(&sandbox, 2);
    sandbox.ok("payment draft day.csv --from bank --out draft");
    sandbox.ok("payment sign draft --from bank --out one");
    edit_draft(&sandbox, |it| it["payments"].as_array_mut().unwrap().reverse());
    sandbox.ok("payment sign draft --from bank --out other");
    let submit = |name| sandbox.ok(&format!("payment submit {name}"));
    let reports = std::thread::scope(|scope| {
        ["one", "other"].map(|name| scope.spawn(move || submit(name))).map(|it| it.join().unwrap())
    });
    let paid = reports.map(|report| super::settled_now(&report));
    assert_eq!(paid.iter().sum::<u64>(), 1000 - balance(&sandbox));
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_pruned_long_draft_is_not_paid_now_on_another_machine() {
    let (sandbox, net) = crate::wallets::with_old_bank(&crate::support::version_4(quick(1)));
    sandbox.ok("payment draft --from bank --to test:1 --amount 1 --reference rent --valid-hours 1 --out draft");
    sandbox.ok("payment sign draft --from bank --out draft");
    sandbox.ok("payment submit draft");
    let net = sandbox.upgrade(&net);
    sandbox.forget_anchors();
    let gone = Relay::new(api(&net, 0), HISTORY, Fault::Refuse(ErrorCode::Pruned));
    let gone = Relay::new(&gone.url, "/v1/transfers", Fault::Refuse(ErrorCode::OutOfTurn));
    let (_, again) = sandbox.run(&format!("payment submit draft --timeout 20 --node {}", gone.url));
    assert_eq!((&again["paid_now"], &again["earlier"]), (&json!("0"), &json!(1)), "{again}");
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_short_draft_whose_blocks_are_pruned_is_not_sent_without_end() {
    let (sandbox, net) = crate::wallets::with_old_bank(&keyturn::localnet::Init {
        window_blocks: Some(40),
        ..crate::support::version_4(quick(1))
    });
    sandbox.ok(&format!("{DRAFT} rent"));
    sandbox.ok("payment sign draft --from bank --out signed");
    crate::support::wait_blocks(&net, 0, 42);
    sandbox.ok("transfer --from bank --to test:1 --amount 1 --again");
    let net = sandbox.upgrade(&net);
    sandbox.forget_anchors();
    let gone =
        Relay::new(api(&net, 0), "statement|/sent|/v1/transfers", Fault::Refuse(ErrorCode::Pruned));
    let said =
        sandbox.fails("pruned", &format!("payment submit signed --timeout 60 --node {}", gone.url));
    assert!(!said.contains("same command"), "{said}");
}

#[test]
#[should_panic(expected = "the liars end the run")]
fn known_limit_two_nodes_that_refuse_are_not_believed_while_a_third_is_only_busy() {
    let (sandbox, net) = with_bank(&quick(1));
    write_payments(&sandbox, 1);
    let lie = Fault::Refuse(ErrorCode::Forged);
    let busy = Fault::Times(50, Fault::Refuse(ErrorCode::Busy).into());
    let nodes = [lie.clone(), lie, busy].map(|it| Relay::new(api(&net, 0), paths::TRANSFERS, it));
    let urls = nodes.each_ref().map(|it| it.url.as_str()).join(",");
    let (_, report) = sandbox.run(&format!("pay day.csv --from bank --node {urls}"));
    assert_eq!(report["settled"], 1, "the liars end the run");
}

#[test]
fn of_two_machines_that_submit_one_draft_neither_claims_the_payment() {
    let (sandbox, net) = with_bank(&quick(1));
    sandbox.ok(&format!("{DRAFT} rent"));
    sandbox.ok("payment sign draft --from bank --out draft");
    let meanwhile = "keyturn payment submit draft --as bank --json >first.json";
    let second = run_behind(&sandbox, &net, "payment submit draft", meanwhile);
    let first: Value =
        serde_json::from_slice(&std::fs::read(sandbox.path("first.json")).unwrap()).unwrap();
    for report in [first, second] {
        assert!(report["settled"] == 1 && report["paid_now"] != "1", "{report}");
    }
    assert_eq!(balance(&sandbox), 999);
}

#[test]
fn of_two_machines_that_pay_one_file_at_once_neither_claims_the_payment() {
    // With this window, runs that begin in the same block have one last valid height to choose from.
    let init =
        keyturn::localnet::Init { block_ms: Some(1000), window_blocks: Some(15), ..quick(1) };
    let (sandbox, _net) = with_bank(&init);
    let pay = "keyturn pay day.csv --json 2>/dev/null --from";
    let both = format!("{pay} bank & XDG_STATE_HOME=$PWD/other {pay} copy; wait");
    shell(&sandbox, "cp -a bank copy");
    for rows in 1..=3 {
        write_payments(&sandbox, rows);
        let said = shell(&sandbox, &both);
        let reports = serde_json::Deserializer::from_str(&said).into_iter::<Value>();
        let is_true =
            |it: &Value| it["settled"] == rows && it.get("paid_now").is_none_or(|it| it == "0");
        assert_eq!(reports.flatten().filter(is_true).count(), 2, "{said}");
    }
}

#[test]
fn a_repeated_transfer_says_that_it_had_its_outcome_earlier() {
    let (sandbox, _net) = with_bank(&quick(1));
    let rent = "transfer --from bank --to test:1 --amount 1 --reference RENT";
    assert_eq!([(); 2].map(|()| sandbox.ok(rent)["earlier"].take()), [false, true]);
    assert!(shell(&sandbox, &format!("keyturn {rent} 2>/dev/null")).contains("was made before"));
}
