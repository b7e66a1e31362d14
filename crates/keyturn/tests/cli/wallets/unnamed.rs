//! Payments that are given no reference.

use std::fs::{self, File};
use std::process::Stdio;

use super::{balance, shell, with_bank};
use crate::support::{Sandbox, at_version, quick, until};

const TRANSFER: &str = "transfer --from bank --to test:1 --amount 1";

fn sign(sandbox: &Sandbox, draft: &str) {
    sandbox.ok(&format!("payment sign {draft} --from bank --out {draft}"));
}

#[test]
fn a_drafted_transfer_with_no_reference_is_paid_once() {
    for version in [4, 5] {
        let (sandbox, _net) = with_bank(&at_version(version, quick(1)));
        let id = sandbox.ok("account show bank")["id"].as_str().unwrap().to_owned();
        let drafts = [
            format!("{TRANSFER} --draft draft"),
            format!("payment draft --from {id} --to test:1 --amount 1 --out draft"),
        ];
        let pay = |draft: &str| {
            sandbox.ok(draft);
            sign(&sandbox, "draft");
            (0..2).for_each(|_| assert_eq!(sandbox.ok("payment submit draft")["settled"], 1));
        };
        pay(&drafts[0]);
        sandbox.forget_anchors();
        for repeat in [&drafts[0], &drafts[1], TRANSFER] {
            sandbox.fails("duplicate", repeat);
        }
        assert_eq!(balance(&sandbox), 999);
        drafts.iter().for_each(|draft| pay(&format!("{draft} --again")));
        assert_eq!(balance(&sandbox), 997);
    }
}

#[test]
fn of_two_open_drafts_with_no_reference_only_the_one_that_paid_succeeds() {
    let (sandbox, _net) = with_bank(&quick(1));
    for kind in ["", "--hold 60"] {
        let draft = |name| {
            sandbox.ok(&format!("{TRANSFER} {kind} --draft {name}"));
            sign(&sandbox, name);
            sandbox.ok(&format!("payment show {name}"))["last_valid"].as_u64().unwrap()
        };
        let first = draft("first");
        while draft("second") == first {}
        sandbox.ok("payment submit first");
        sandbox.fails("duplicate", "payment submit second");
        sandbox.ok("payment submit first");
    }
    assert_eq!(balance(&sandbox), 998);
}

#[test]
fn a_payment_with_no_reference_is_drafted_anew_once_its_draft_is_withdrawn() {
    let (sandbox, _net) = with_bank(&quick(1));
    sandbox.ok(&format!("{TRANSFER} --draft draft"));
    sandbox.ok("payment cancel draft --out cancel");
    sign(&sandbox, "cancel");
    sandbox.ok("payment submit cancel");
    sandbox.ok(&format!("{TRANSFER} --draft draft"));
    sign(&sandbox, "draft");
    sandbox.ok("payment submit draft");
    sandbox.fails("duplicate", TRANSFER);
    assert_eq!(balance(&sandbox), 999);
}

#[test]
fn a_second_draft_of_a_hold_that_has_expired_is_to_be_drafted_anew() {
    let (sandbox, _net) = with_bank(&quick(1));
    let draft = |name| {
        sandbox.ok(&format!("{TRANSFER} --hold 1 --draft {name}"));
        sign(&sandbox, name);
        sandbox.ok(&format!("payment show {name}"))["last_valid"].as_u64().unwrap()
    };
    let first = draft("first");
    while draft("second") == first {}
    sandbox.run("payment submit first");
    until("the hold has expired", || balance(&sandbox) == 1000);
    let said = sandbox.fails("conflict", "payment submit second");
    assert!(said.contains("expired") && said.contains("Draft it again"), "{said}");
    draft("third");
    assert_eq!(sandbox.ok("payment submit third")["outcome"], "held");
}

/// Runs differ only in a random remainder of their last valid height. Here both must draw the same.
#[test]
#[should_panic(expected = "both report it")]
fn known_limit_of_two_equal_runs_on_different_machines_only_one_reports_the_payment() {
    let (sandbox, net) = with_bank(&quick(1));
    shell(&sandbox, "cp -a bank copy");
    let (light, mut taken) = (sandbox.light(&net), Vec::new());
    for machine in ["bank", "copy"] {
        let slots = sandbox.path(&format!("{machine}-state/keyturn/{}.slots", light.network()));
        fs::create_dir_all(&slots).unwrap();
        let others = 1..=light.genesis().window_blocks / 16;
        taken.extend(others.map(|it| File::create(slots.join(it.to_string())).unwrap()));
    }
    taken.iter().for_each(|slot| slot.lock().unwrap());
    // A run that starts after the other's block says `duplicate`, so there are several rounds.
    for amount in 1..=40 {
        let before = balance(&sandbox);
        let runs = ["bank", "copy"].map(|wallet| {
            let mut run =
                sandbox.keyturn(&format!("transfer --from {wallet} --to test:1 --amount {amount}"));
            run.env("XDG_STATE_HOME", sandbox.path(&format!("{wallet}-state")));
            run.stdout(Stdio::null()).spawn().unwrap()
        });
        let successes = runs.map(|mut run| u64::from(run.wait().unwrap().success()));
        let reported = amount * (successes[0] + successes[1]);
        assert!(reported <= before - balance(&sandbox), "both report it");
    }
}
