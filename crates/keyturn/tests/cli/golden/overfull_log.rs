//! A network that release 0.4.0 stopped for good, with a block that passes the log's limit.

use serde_json::json;

use super::release_0_2::{Running, ok};
use super::{digest, scratch_copy};
use crate::support::relabel_records;

const FOLDER: &str = "overfull-log-0.4";

#[test]
fn the_files_have_not_changed() {
    assert_eq!(digest(FOLDER), "0ad63bcc54a495b04d4a8fc644a22ca5a636fe37d1c4d4e730ab13e9d62da0c9");
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn the_node_starts_again_with_every_receipt_and_passes_an_audit() {
    let sandbox = scratch_copy(FOLDER);
    relabel_records(&sandbox.path(""));
    Running::too_early(&sandbox, "home").stop();
    Running::raise(&sandbox, None);
    let node = Running::voting(&sandbox);
    let online = |words: &str| ok(&sandbox, &format!("{words} {}", node.source()));
    for member in 0..10 {
        let receipt = online(&format!("receipt get --from bank --reference {member:032x}"));
        assert_eq!(json!([receipt["outcome"], receipt["height"]]), json!(["settled", 43]));
    }
    assert_eq!(online("audit --depth transfers")["transfers_checked"], 11);
}
