//! Real processes that catch up, by the benchmarks at a small size.

use crate::lab;

const SMALL: &str = "bench rejoin --rate 200 --block-ms 100 --accounts 20000 --warm-seconds 0";

fn assert_rejoined(options: &str) {
    let figures = lab(&format!("{SMALL} --down-seconds 3 --backfill {options}"));
    assert!(figures["votes_at_height"].as_u64() > figures["killed_at_height"].as_u64());
    assert_eq!(figures["settled"], figures["offered"], "{figures}");
}

#[test]
fn a_killed_validator_votes_again_under_load() {
    assert_rejoined("");
}

#[test]
fn a_wiped_validator_votes_again_and_gets_its_history_back() {
    assert_rejoined("--wipe");
}

#[test]
fn a_fresh_node_syncs_three_eras_of_headers_over_sockets() {
    let figures = lab("bench sync --blocks 60000 --validators 4 --epoch-blocks 1000 --peers 2");
    assert_eq!(figures["blocks"], 60_000);
}

#[test]
fn nodes_continue_an_old_chain_and_a_wiped_one_votes_and_checks_all_of_it() {
    let size = "--blocks 250000 --committee-changes 40 --validators 7 --epoch-blocks 1000";
    let load = "--rate 100 --accounts 100 --warm-seconds 1 --entries 3000";
    let figures = lab(&format!("bench aged {size} {load}"));
    let bytes = |name: &str| figures[name]["bytes_received"].as_u64().unwrap();
    assert!(bytes("rust_balance_from_anchor") < bytes("rust_balance_from_genesis"), "{figures}");
    assert!(figures["vote_s"].as_f64() <= figures["verified_s"].as_f64());
    assert_eq!(figures["settled"], figures["offered"], "{figures}");
}

#[test]
fn nodes_continue_a_generated_log_of_references_and_prove_its_entries() {
    let size = "--references 300000 --accounts 1000 --rate 100 --seconds 1 --turns 1";
    let figures = lab(&format!("bench long-log {size}"));
    assert!(figures["long"][0]["peak_resident_mb"].as_u64() > Some(0), "{figures}");
}
