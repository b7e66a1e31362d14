//! Bursts that are far more than one validator's link carries (journal/bugs/one-thin-link.md).

use std::time::Duration;

use keyturn_crypto::Suite;
use keyturn_lab::sim::timed::{Fault, Name, Prediction, Scenario, Trouble};

use crate::predictions::scenario;
use crate::seconds;

/// A run ends by then: its clients send for 3 s, and wait for 30 more.
const END_S: f64 = 33.0;
/// For the figures that differ much from run to run.
const SEEDS: [u64; 6] = [1, 2, 3, 4, 5, 6];

/// Four equal validators, each with its troubles. Clients know only the first `entries` of them.
fn burst(seed: u64, rate: u32, entries: usize, troubles: &[(usize, Trouble)]) -> Scenario {
    let mut burst =
        Scenario { seed, rate, account_suite: Suite::LATTICE, ..scenario(Name::Calm, 4, 3) };
    burst.topology.0.iter_mut().for_each(|member| member.weight = 1);
    (burst.known_to_clients, burst.entry_weights) = (entries, vec![1.0; entries]);
    for &(validator, trouble) in troubles {
        let span = Duration::ZERO..seconds(3600);
        burst.faults.push(Fault { trouble, validators: vec![validator], span });
    }
    burst
}

/// The most seconds for which transfers waited and no block took any.
fn longest_pause(prediction: &Prediction) -> f64 {
    let loaded = prediction.blocks.iter().filter(|it| it.transfers > 0).map(|it| it.due_at);
    let end = (prediction.unanswered > 0).then_some(END_S);
    let times = Vec::from_iter([0.0].into_iter().chain(loaded).chain(end));
    times.windows(2).map(|pair| pair[1] - pair[0]).fold(0.0, f64::max)
}

#[test]
fn a_burst_does_not_halt_a_quorum_that_needs_a_validator_on_a_thin_link() {
    let thin = Trouble::ThinLink { mbit_s: 5, loss_percent: 0, delay: Duration::ZERO };
    let prediction = burst(1, 6000, 2, &[(2, thin), (3, Trouble::Split)]).predict(1);
    let pause = longest_pause(&prediction);
    assert!(pause < 12.0, "a pause of {pause} s: {prediction}");
}

#[test]
fn a_validator_whose_uplink_alone_is_thin_keeps_settling_after_a_burst() {
    let prediction = burst(1, 500, 1, &[(0, Trouble::ThinUplink { mbit_s: 5 })]).predict(1);
    let (pause, settled) =
        (longest_pause(&prediction), prediction.transfers - prediction.unanswered);
    assert!(pause < 12.0 && settled > 300, "a pause of {pause} s: {prediction}");
}

/// The longest gap between blocks, if a burst of `burst_s` settles without a validator that gets only
/// 5 Mbit/s, and another is then lost.
fn gap_after_a_burst(seed: u64, burst_s: u64) -> f64 {
    let mut run = burst(seed, 400, 4, &[(2, Trouble::ThinWaysIn { kbit_s: 1700 })]);
    (run.length, run.entry_weights[2]) = (seconds(burst_s), 0.0);
    run.max_drain = seconds(120);
    let span = run.length - seconds(1)..seconds(3600);
    run.faults.push(Fault { trouble: Trouble::Split, validators: vec![3], span });
    let prediction = run.predict(1);
    assert_eq!(prediction.unanswered, 0, "the chain stays halted with seed {seed}");
    prediction.longest_gap / 1000.0
}

#[test]
fn a_thin_validator_that_a_burst_left_behind_returns_in_time() {
    for burst_s in [7, 8, 15, 20] {
        let gaps = SEEDS.map(|seed| gap_after_a_burst(seed, burst_s));
        assert!(gaps.iter().all(|gap| *gap < 30.0), "no block for {gaps:?} s");
    }
}

/// The transfers a second that settle from 15 s on, if one lane takes 160 a second for 3 s, and then 40.
fn rate_after_a_burst(seed: u64, trouble: Trouble) -> f64 {
    let mut run = burst(seed, 160, 1, &[(0, trouble)]);
    (run.overload_ends, run.length) = (Some(run.length), seconds(45));
    let blocks = run.predict(1).blocks;
    let later = blocks.iter().filter(|it| (15.0..45.0).contains(&it.due_at));
    later.map(|it| it.transfers as f64).sum::<f64>() / 30.0
}

const FAR: Trouble =
    Trouble::ThinLink { mbit_s: 10, loss_percent: 0, delay: Duration::from_millis(300) };

#[test]
fn a_lane_on_a_thin_uplink_regains_its_rate_after_a_burst() {
    let rates = SEEDS.map(|seed| rate_after_a_burst(seed, Trouble::ThinUplink { mbit_s: 6 }));
    assert!(rates.iter().all(|rate| *rate >= 38.0), "of 40 a second, {rates:?} settled");
}

#[test]
fn a_far_lane_on_a_thin_link_always_regains_its_rate_after_a_burst() {
    let check = |seed: &u64| {
        let rate = rate_after_a_burst(*seed, FAR);
        assert!(rate >= 38.0, "of 40 a second, {rate} settled with seed {seed}");
    };
    let seeds = Vec::from_iter((1..=64).chain([97, 107]));
    std::thread::scope(|scope| {
        seeds.chunks(11).for_each(|some| _ = scope.spawn(|| some.iter().for_each(check)));
    });
}

#[test]
#[should_panic(expected = "a pause of")]
fn known_limit_a_validator_on_a_very_thin_uplink_keeps_settling_after_a_burst() {
    let prediction = burst(1, 500, 1, &[(0, Trouble::ThinUplink { mbit_s: 1 })]).predict(1);
    let pause = longest_pause(&prediction);
    assert!(pause < 12.0, "a pause of {pause} s");
}
