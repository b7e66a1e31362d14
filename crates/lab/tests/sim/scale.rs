//! What the runs on hundreds of machines showed, on fewer and slower ones.

use keyturn_crypto::Suite;
use keyturn_lab::sim::timed::{Name, Scenario};

use crate::predictions::scenario;

/// Hosts that leave a fifth of a core stand in for the rate of 65,000 payments a second.
#[test]
#[should_panic(expected = "it votes late")]
fn known_limit_a_validator_that_executes_little_faster_than_the_chain_soon_votes_again() {
    let waves = Scenario { rate: 6000, bulk: 256, ..scenario(Name::Waves, 7, 100) };
    let run = Scenario { account_suite: Suite::LATTICE, steal_percent: 400, ..waves }.predict(1);
    assert!(run.unanswered == 0 && run.waves[1].returns.max > 0.0, "{run}");
    assert!(run.waves[1].returns.max < 10_000.0, "it votes late: {run}");
}

#[test]
#[should_panic(expected = "the chain loses its pace")]
fn known_limit_hundreds_of_validators_of_one_core_keep_their_pace() {
    let cut = scenario(Name::PowerCut, 300, 4);
    let run = Scenario { steal_percent: 75, crowded_percent: 10, ..cut }.predict(1);
    assert_eq!(run.unanswered, 0, "{run}");
    assert!(run.wait.p99 < 1600.0, "the chain loses its pace: {run}");
}

#[test]
#[should_panic(expected = "the target is missed")]
fn known_limit_lattice_payments_meet_their_target_at_150_validators_of_one_core() {
    let run =
        Scenario { crowded_percent: 10, ..scenario(Name::LatticeAccounts, 150, 3) }.predict(1);
    assert_eq!(run.unanswered, 0, "{run}");
    assert!(run.wait.p99 < 950.0, "the target is missed: {run}");
}
