//! Bursts that are far more than one validator's link carries (journal/bug-one-thin-link.md).

use std::time::Duration;

use keyturn_crypto::Suite;
use keyturn_lab::sim::timed::{Fault, Name, Prediction, Scenario, Trouble};

use crate::predictions::scenario;
use crate::seconds;

/// A run ends by then: its clients send for 3 s, and wait for 30 more.
const END_S: f64 = 33.0;

/// Four equal validators, each with its troubles. Clients know only the first `entries` of them.
fn burst(rate: u32, entries: usize, troubles: &[(usize, Trouble)]) -> Prediction {
    let mut burst = Scenario { rate, account_suite: Suite::LATTICE, ..scenario(Name::Calm, 4, 3) };
    burst.topology.0.iter_mut().for_each(|member| member.weight = 1);
    (burst.known_to_clients, burst.entry_weights) = (entries, vec![1.0; entries]);
    for &(validator, trouble) in troubles {
        let span = Duration::ZERO..seconds(3600);
        burst.faults.push(Fault { trouble, validators: vec![validator], span });
    }
    burst.predict(1)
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
    let prediction = burst(6000, 2, &[(2, thin), (3, Trouble::Split)]);
    let pause = longest_pause(&prediction);
    assert!(pause < 12.0, "a pause of {pause} s: {prediction}");
}

#[test]
fn a_validator_whose_uplink_alone_is_thin_keeps_settling_after_a_burst() {
    let prediction = burst(500, 1, &[(0, Trouble::ThinUplink { mbit_s: 5 })]);
    let (pause, settled) =
        (longest_pause(&prediction), prediction.transfers - prediction.unanswered);
    assert!(pause < 12.0 && settled > 300, "a pause of {pause} s: {prediction}");
}
