//! The kinds of file that protocol version 4 added.

use std::fs;

use keyturn_api::ErrorCode;
use serde_json::{Value, json};

use super::release_0_2::{Running, ok};
use super::{digest, scratch_copy};
use crate::relay::{Fault, HISTORY, Relay};

const FOLDER: &str = "version-4";
const HEAD: &str = "0dda3188c8871ea3dedf74e4f6c5e46e100aad79a3d6e1e8dd793bf1895be7da";

#[test]
fn the_files_have_not_changed() {
    assert_eq!(digest(FOLDER), "6bf7f7ffc7c6c8e29aabf1688d82abe9a05874e77af4f329f4ad37ead38bf4ae");
}

#[test]
fn the_archive_is_executed_across_the_activation_of_version_4() {
    let audit = "audit --genesis genesis.json --archive archive --depth transfers";
    let report = ok(&scratch_copy(FOLDER), audit);
    assert_eq!((&report["head_hash"], &report["transfers_checked"]), (&json!(HEAD), &json!(9)));
    assert_eq!(report["claims"][0]["height"], 71);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn the_home_goes_on_and_knows_each_signed_draft_and_the_wallets_record() {
    let sandbox = scratch_copy(FOLDER);
    Running::too_early(&sandbox, "home").stop();
    Running::raise(&sandbox, None);
    let node = Running::voting(&sandbox);
    let online = |words: &str| ok(&sandbox, &format!("{words} {}", node.source()));
    assert_eq!(online("payment submit signed.json")["earlier"], 2);
    assert_eq!(online("payment submit rekey.json")["action"], "rekey");
    assert_eq!(online("payment submit claim.json")["height"], 71);
    assert_eq!(online("account show treasury")["balance"], "497");

    let relay = Relay::new(node.api.url(), HISTORY, Fault::Refuse(ErrorCode::Pruned));
    for (reference, amount) in [("before", "1"), ("after", "2"), ("treasury", "500")] {
        let source = format!("--genesis genesis.json --node {}", relay.url);
        let found =
            ok(&sandbox, &format!("receipt get --from bank --reference {reference} {source}"));
        assert_eq!((&found["amount"], &found["complete"]), (&json!(amount), &json!(true)));
    }
}

#[test]
fn a_holder_does_not_sign_its_draft_again() {
    let sandbox = scratch_copy(FOLDER);
    let signed = fs::read(sandbox.path("signed.json")).unwrap();
    let mut draft: Value = serde_json::from_slice(&signed).unwrap();
    draft["approvals"] = json!({});
    fs::write(sandbox.path("draft"), draft.to_string()).unwrap();
    let sign = "payment sign draft --from ann --out draft --genesis genesis.json --offline";
    sandbox.fails("voided", sign);
}
