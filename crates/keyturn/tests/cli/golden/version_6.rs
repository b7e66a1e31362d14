//! The blocks of a network that rose to protocol version 6, and met its rules for governance.

use serde_json::json;

use super::release_0_2::ok;
use super::{digest, scratch_copy};

const FOLDER: &str = "chains/recorded-6";
const HEAD: &str = "0536f577f4fc85fdbde4dcf36994bdb63accfca2233ca649ef8a2968be9b8370";

#[test]
fn the_files_have_not_changed() {
    assert_eq!(digest(FOLDER), "d29efe1c4be21a7aa18644b371454944c64ac36701f150903bec75079de6d975");
}

#[test]
fn the_archive_is_executed_with_the_same_verdicts() {
    let audit = "audit --genesis genesis.json --archive archive --depth transfers";
    let report = ok(&scratch_copy(FOLDER), audit);
    assert_eq!(json!([report["head_hash"], report["transfers_checked"]]), json!([HEAD, 5]));
    let [_raise, replacement] = &report["changes"].as_array().unwrap()[..] else {
        panic!("the overbooked limit is among {}", report["changes"]);
    };
    let canceller = &replacement["cancellers"][0]["validator"];
    assert_eq!(json!([replacement["approved_weight"], canceller]), json!([3, 2]));
}
