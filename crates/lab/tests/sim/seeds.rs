//! Seeded runs under every fault.

use std::collections::BTreeMap;

use keyturn_lab::sim::{Run, Seed, Summary, Trace};

#[test]
fn a_thousand_seeds_keep_every_promise() {
    let summary = Summary::of(0..1000, Trace::Nothing, 0).unwrap();
    assert_eq!(summary.violations, 0, "{summary}");
    // Runs that end early or do little would pass without showing anything.
    assert!(summary.beyond_fault_bound + summary.without_honest_quorum < 30, "{summary}");
    assert!(summary.handovers > 2 * summary.runs && summary.with_real_schemes > 0, "{summary}");
    assert!(
        summary.with_forger > 400 && (850..900).contains(&summary.in_newest_version),
        "{summary}"
    );
    assert!(summary.through_five_eras > 50 && summary.with_vacant_seats > 50, "{summary}");
    let met = summary.version_4;
    assert!(met.policies > 1000, "{summary}");
    assert!(met.thefts_in_freeze > 50 && met.vetoes > 5, "{summary}");
    let (met, fewest) =
        (&summary.orders_5, |counts: &BTreeMap<_, u64>| counts.values().min().copied());
    assert!(fewest(&met.outcomes) > Some(500), "{summary}");
    assert!(met.dropped.len() == 9 && fewest(&met.dropped) > Some(30), "{summary}");
    assert_eq!(summary.aftershocks.values().filter(|it| **it > 20).count(), 3, "{summary}");
    assert!(summary.claimed_seats > 10 && summary.claimed_accounts > 10, "{summary}");
}

#[test]
fn a_seed_replays_identically() {
    let run = |seed| Run::of(Seed(seed), Trace::Nothing);
    let first = [0, 1, 2, 3, 4, 99].map(run);
    assert_eq!(first, [0, 1, 2, 3, 4, 99].map(run));
    assert!(first[5].has_real_schemes);
    assert_ne!(first[0].fingerprint, first[1].fingerprint);
}

#[test]
#[should_panic(expected = "more than three honest blocks")]
fn known_limit_a_transfer_waits_for_at_most_three_blocks_of_honest_leaders() {
    for seed in 0..300 {
        let waits = Run::of(Seed(seed), Trace::Nothing).trial.transfer_waits;
        assert!(waits.keys().all(|it| *it <= 3), "more than three honest blocks: seed {seed}");
    }
}
