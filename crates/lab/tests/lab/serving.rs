//! The benchmark of a node's clients, at a small size.

use crate::lab;

#[test]
fn payers_get_receipts_and_followers_get_pages() {
    let size = "--rate 100 --seconds 1 --accounts 100 --followers 20 --payers 20";
    let figures = &lab(&format!("bench serving --phases followers {size}"))["1_followers"];
    for waits in [&figures["payments"], &figures["told"]] {
        assert!(waits["count"].as_u64() > waits["failed"].as_u64(), "{figures}");
    }
}
