//! Stories on machines that take time.

use clap::ValueEnum;
use keyturn_crypto::Suite;
use keyturn_lab::sim::timed::{Garbage, Name, Prediction, Scenario};

use crate::seconds;

pub fn scenario(name: Name, validators: usize, length_s: u64) -> Scenario {
    Scenario::new(name, validators, Some(seconds(length_s)), 1).unwrap()
}

fn light(name: Name, validators: usize, length_s: u64) -> Scenario {
    Scenario { rate: 200, ..scenario(name, validators, length_s) }
}

#[test]
fn a_prediction_is_the_same_on_any_number_of_threads() {
    let scenario = light(Name::Waves, 12, 8);
    let prediction = scenario.predict(1);
    assert_eq!(prediction, scenario.predict(2));
    assert_eq!((prediction.transfers, prediction.unanswered), (1600, 0));
    assert!(prediction.waves[0].returns.max > 0.0);
}

#[test]
fn a_prediction_charges_for_the_signatures_and_bytes_that_the_code_handles() {
    let usual = scenario(Name::Calm, 7, 3);
    let usage = |Prediction { eras, .. }| (eras[0].cpu, eras[0].sent_bytes);
    let (cpu, bytes) = usage(Scenario { rate: 1000, ..usual.clone() }.predict(1));
    let lattice = Scenario { rate: 1000, account_suite: Suite::LATTICE, ..usual };
    let (single_cpu, single_bytes) = usage(lattice.predict(1));
    let (bulk_cpu, bulk_bytes) = usage(Scenario { bulk: 16, ..lattice }.predict(1));
    assert!(single_cpu > 2.0 * cpu && single_bytes > 10.0 * bytes, "{single_cpu} {single_bytes}");
    assert!(
        2.0 * bulk_cpu < single_cpu && 5.0 * bulk_bytes < single_bytes,
        "{bulk_cpu} {bulk_bytes}"
    );
}

#[test]
fn a_predicted_migration_passes_through_all_three_eras() {
    let prediction = light(Name::Migration, 7, 60).predict(1);
    let suites: Vec<_> = prediction.eras.iter().map(|era| era.suite).collect();
    assert_eq!(suites, [Suite::CLASSICAL, Suite::HYBRID, Suite::LATTICE]);
    assert!(prediction.waves.len() >= 3 && prediction.unanswered == 0, "{prediction}");
}

#[test]
fn a_validator_that_sends_garbage_slows_the_others_little() {
    let run = |name, garbage| {
        Scenario { rate: 1000, ..scenario(name, 4, 20) }.spamming(garbage).predict(1)
    };
    let calm = run(Name::Calm, Garbage::ForgedTransfers).wait.p99;
    for &garbage in Garbage::value_variants() {
        let spam = run(Name::Spam, garbage);
        assert!(spam.windows.iter().all(|p99| *p99 < 1.25 * calm), "{garbage:?}: {spam}");
        assert!(spam.blocks_a_second >= 1.9, "{garbage:?}: {spam}");
    }
}

#[test]
fn at_twice_its_saturation_a_network_says_busy_keeps_its_rate_and_recovers() {
    let overload = scenario(Name::Overload, 7, 24);
    let overload = Scenario { rate: 9000, account_suite: Suite::LATTICE, ..overload };
    // One run's rate differs from the next by 7%, and any change of timing makes it another run.
    let rates = [1, 2, 3, 4].map(|seed| {
        let prediction = Scenario { seed, ..overload.clone() }.predict(1);
        let recovery = prediction.recovery.as_ref().unwrap();
        assert!(prediction.unanswered > 0 && recovery.normal_from < 10, "{prediction}");
        recovery.receipts_a_second
    });
    assert!(rates.iter().sum::<f64>() / 4.0 > 4000.0, "{rates:?}");
}

/// Five seconds of four times what every link carries, on the network that `topology` draws.
fn burst_on_thin_links(topology: u64, seed: u64) -> Prediction {
    let calm = Scenario::new(Name::Calm, 10, Some(seconds(5)), topology).unwrap();
    Scenario { seed, rate: 700, account_suite: Suite::LATTICE, mbit_s: 5, ..calm }.predict(1)
}

#[test]
fn on_thin_links_a_burst_does_not_stop_the_commits() {
    let (mut unanswered, mut transfers) = (0, 0);
    for seed in 1..=6 {
        let prediction = burst_on_thin_links(seed, seed);
        assert!(prediction.longest_gap < 12_000.0, "{prediction}");
        unanswered += prediction.unanswered;
        transfers += prediction.transfers;
    }
    assert!(5 * unanswered < 2 * transfers, "{unanswered} of {transfers}");
}

#[test]
fn on_thin_links_half_of_a_burst_always_settles_within_half_a_minute() {
    for seed in 1..=16 {
        let Prediction { unanswered, transfers, .. } = burst_on_thin_links(1, seed);
        assert!(2 * unanswered < transfers, "{unanswered} of {transfers} are unanswered");
    }
}

#[test]
#[should_panic(expected = "answered payments wait too long")]
fn known_limit_a_sudden_overload_of_an_idle_network_keeps_waits_short() {
    let overload = scenario(Name::Overload, 6, 8);
    let run = Scenario { rate: 14_000, account_suite: Suite::LATTICE, ..overload }.predict(1);
    assert!(run.eras[0].wait.p99 < 2500.0, "answered payments wait too long: {run}");
}
