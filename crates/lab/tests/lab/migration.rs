//! The migration benchmark at a small size, on loopback.

use crate::lab;

#[test]
fn laggards_vote_again_between_the_activations_of_a_pruned_run() {
    let small = "--validators 4 --seconds 60 --rate 100 --accounts 1000 --seed 1";
    let figures = lab(&format!("bench migration {small} --migrate-at 15 50 --laggards --prune"));
    let era = |index: usize| figures["audit"]["eras"][index]["from_height"].as_u64().unwrap();
    let voting = figures["laggards"]["voting_height"].as_u64().unwrap();
    assert!(era(1) < voting && voting < era(2), "{figures}");
    assert_eq!(figures["audit"]["transfers_checked"], 6000);
}
