//! The kinds of file that protocol version 5 added or changed.

use std::fs;

use keyturn_chain::{Height, Subject};
use keyturn_client::{Light, Options};
use keyturn_files::files;
use serde_json::{Value, json};

use super::release_0_2::{Running, ok};
use super::{digest, scratch_copy};
use crate::gateway::Gateway;
use crate::signer::succeed;
use crate::support::{Sandbox, ask};

const FOLDER: &str = "version-5";
const HEAD: &str = "89eb11644d4c03b6aefaf73537863bc4492945a81dfaf792176f608be3ab94e3";
const EARLY: &str =
    "--checkpoint 69:3af222d5345875864dcb1a784756089bc540c2f6861ce35c7d2ffe153e2b07e6";
/// Of height 79, the last before the hash-based keys.
const LATE: &str = "--checkpoint home/genesis.checkpoint";

/// The text and the warnings of one run, and the JSON of a second.
fn run_twice(sandbox: &Sandbox, words: &str) -> (String, Value) {
    let mut command = sandbox.command("keyturn");
    command.args(words.split(' '));
    (succeed(command), ok(sandbox, words))
}

#[track_caller]
fn assert_anchored(sandbox: &Sandbox, words: &str) {
    let (said, fields) = run_twice(sandbox, words);
    assert!(!said.contains("too old") && fields["anchored"] == true, "{said}{fields}");
}

#[track_caller]
fn assert_too_old(sandbox: &Sandbox, words: &str) {
    let (said, fields) = run_twice(sandbox, words);
    assert_eq!(said.matches("Get one of height 79 or later").count(), 1, "{said}");
    assert!(!said.to_lowercase().contains("\nanchored"), "{said}");
    assert_eq!((&fields["anchored"], &fields["least_checkpoint"]), (&json!(false), &json!(79)));
}

fn resumed(sandbox: &Sandbox) -> Running {
    Running::too_early(sandbox, "home").stop();
    // Its record is a copy, and no other validator can commit its claim.
    assert!(Running::raise(sandbox, None));
    Running::voting(sandbox)
}

#[test]
fn the_files_and_the_verifiers_cases_have_not_changed() {
    assert_eq!(
        [FOLDER, "chains/written-5", "chains/written-retirement"].map(digest),
        [
            "3e7ec716067228468d7bfdac731680f2e38e7d27bbda85a8ded1640c380b4384",
            "a12f9088d983808fbd4cd28d6f36db5075dcd478f966c8208d2859fa8392a7cc",
            "36a742bf85cfd9cc6a46db2211375e0a87de4f58a7e7cb0e992784000442dbd8"
        ]
    );
}

#[test]
fn the_archive_is_executed_from_version_4_to_hash_based_votes() {
    let audit = "audit --genesis genesis.json --archive archive --depth transfers";
    let report = ok(&scratch_copy(FOLDER), audit);
    assert_eq!((&report["head_hash"], &report["transfers_checked"]), (&json!(HEAD), &json!(21)));
    assert_eq!(report["assets"][1]["supply"], "5000");
    assert_eq!(report["eras"][2], json!({"from_height": 120, "suite": "slh-dsa-sha2-128f"}));
}

#[test]
fn an_audit_says_that_a_checkpoint_from_before_the_hash_based_keys_is_too_old() {
    let sandbox = scratch_copy(FOLDER);
    let audit = "audit --genesis genesis.json --archive archive";
    assert_eq!(ok(&sandbox, audit)["least_checkpoint"], 79);
    assert_too_old(&sandbox, &format!("{audit} {EARLY}"));
    assert_anchored(&sandbox, &format!("{audit} {LATE}"));
    // The retirement comes after this range, whose last blocks are still a forger's to write.
    assert_too_old(&sandbox, &format!("{audit} {EARLY} --to 75"));
    assert_anchored(&sandbox, &format!("{audit} {EARLY} --to 69"));
    for (file, range) in [("1.json", "--to 69"), ("2.json", "--from 70 --to 120")] {
        let report = ok(&sandbox, &format!("{audit} {EARLY} {range}"));
        fs::write(sandbox.path(file), report.to_string()).unwrap();
    }
    let join = "audit-join --genesis genesis.json --to 120 1.json 2.json";
    assert_too_old(&sandbox, &format!("{join} {EARLY}"));
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_client_says_that_a_checkpoint_from_before_the_hash_based_keys_is_too_old() {
    let sandbox = scratch_copy(FOLDER);
    let node = resumed(&sandbox);
    let show = format!("account show bank {}", node.source());
    // Each starts once with no anchor that descends from its checkpoint, and once with one.
    assert_too_old(&sandbox, &format!("{show} {EARLY}"));
    assert_anchored(&sandbox, &format!("{show} {LATE}"));
    assert_too_old(&sandbox, &format!("{show} {EARLY}"));

    for (checkpoint, anchored) in [(LATE, 1), (EARLY, 0)] {
        let options = format!("--from bank {checkpoint} {}", node.source());
        assert_eq!(Gateway::start(&sandbox, &options).metric("anchored"), anchored);
    }
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_receipt_or_an_earlier_run_shows_an_offline_verifier_that_its_checkpoint_is_too_old() {
    let sandbox = scratch_copy(FOLDER);
    let node = resumed(&sandbox);
    let genesis = files::read_genesis(&sandbox.path("genesis.json")).unwrap();
    let checkpoint = EARLY.split_once(' ').unwrap().1.parse().ok();
    let options = Options { anchors: None, ..Options::default() };
    ask(async {
        let light =
            Light::with_options(genesis, checkpoint, &[node.api.url().to_owned()], options)?;
        for height in [60, 75, 120] {
            let block = Subject::Block(light.header(Height(height)).await?.into());
            fs::write(
                sandbox.path(&format!("{height}.proof")),
                light.prove(block).await?.to_bytes(),
            )?;
        }
        Ok(())
    })
    .unwrap();
    let verify = "receipt verify --genesis genesis.json";
    assert_too_old(&sandbox, &format!("{verify} 120.proof {EARLY}"));
    assert_anchored(&sandbox, &format!("{verify} 120.proof {LATE}"));
    // Nothing in this file shows what came after its block.
    assert_anchored(&sandbox, &format!("{verify} 75.proof {EARLY}"));
    ok(&sandbox, &format!("light {EARLY} {}", node.source()));
    assert_too_old(&sandbox, &format!("{verify} 75.proof {EARLY}"));
    // A block below the checkpoint rests on hashes alone, whatever came after it.
    assert_anchored(&sandbox, &format!("{verify} 60.proof {EARLY}"));
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn no_checkpoint_is_too_old_to_prove_a_block_by_hashes() {
    let sandbox = scratch_copy(FOLDER);
    let node = resumed(&sandbox);
    assert_too_old(&sandbox, &format!("account show bank {EARLY} {}", node.source()));
    let prove = format!("checkpoint prove --block 60 --out 60.proof {EARLY} {}", node.source());
    assert_anchored(&sandbox, &prove);
    assert_anchored(
        &sandbox,
        &format!("checkpoint verify 60.proof --genesis genesis.json {EARLY}"),
    );
}

#[test]
fn each_receipt_still_proves_its_payment() {
    let sandbox = scratch_copy(FOLDER);
    for (file, from, reference, amount) in [
        ("memo", "bank", "after", 2),
        ("dated", "instant", "dated", 3),
        ("accepted", "bank", "accepted", 10),
        ("hashed", "bank", "hashed", 4),
    ] {
        let expected = format!("--from {from} --reference {reference} --amount {amount}");
        let verify = format!("receipt verify receipts/{file} --genesis genesis.json {expected}");
        assert_eq!(ok(&sandbox, &verify)["outcome"], "settled");
    }
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn the_home_goes_on_and_repeats_nothing_and_takes_the_draft_that_waited() {
    let sandbox = scratch_copy(FOLDER);
    let node = resumed(&sandbox);
    let online = |words: &str| ok(&sandbox, &format!("{words} {}", node.source()));

    let holds = fs::read_to_string(sandbox.path("holds.jsonl")).unwrap();
    let holds = Vec::from_iter(holds.lines().map(|it| it.parse::<Value>().unwrap()));
    let state = |hold: &Value| {
        online(&format!("hold show {}", hold["id"].as_str().unwrap()))["state"].take()
    };
    assert_eq!(
        Vec::from_iter(holds.iter().map(state)),
        ["accepted", "declined", "expired", "held"]
    );
    assert_eq!(online("terms check terms.json")["state"], "settled");
    assert_eq!(online("account show house")["balance"], "2900");

    let to = holds[0]["receiver"].as_str().unwrap();
    for payment in [
        "--from bank --amount 1 --reference before",
        "--from bank --amount 2 --reference after --memo INV-7",
        "--from instant --amount 3 --reference dated --created 2027-01-08T23:50:31Z",
    ] {
        assert_eq!(online(&format!("transfer --to {to} {payment}"))["earlier"], true, "{payment}");
    }
    online("payment submit issue.json");
    assert_eq!(online("account show central")["balance"], "2100");
    online("payment submit waiting.json");
    assert_eq!(online("account show bank")["balance"], "968");
}
