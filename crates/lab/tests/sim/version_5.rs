//! The stories of restarts and handovers again, on a network that is founded at protocol version 5.

#![expect(clippy::duplicate_mod, reason = "each story takes its version from its parent module")]

#[path = "activation.rs"]
mod activation;
#[path = "known_limits.rs"]
mod known_limits;
#[path = "lost_records.rs"]
mod lost_records;
#[path = "restarts.rs"]
mod restarts;
#[path = "standby.rs"]
mod standby;

use keyturn_crypto::ProtocolVersion;
use keyturn_lab::sim::{Setup, Simulation};

const VERSION: ProtocolVersion = ProtocolVersion::V5;

fn setup(validators: usize) -> Setup {
    Setup { version: VERSION, ..Setup::new(validators) }
}

fn running(seed: u64, validators: usize) -> Simulation {
    running_with(seed, setup(validators))
}

fn steady(seed: u64, validators: usize) -> Simulation {
    running_with(seed, Setup { outliers: false, ..setup(validators) })
}

/// No seat is vacant, or the rules of the earlier versions would decide.
fn running_with(seed: u64, setup: Setup) -> Simulation {
    let validators = setup.weights.len();
    let mut network = crate::running_with(seed, setup);
    network.wait_for(|network| (0..validators).all(|node| network.holds_seat(node)));
    network
}

#[test]
fn a_switch_at_the_least_min_ready_outlasts_the_failure_of_one_in_ten() {
    known_limits::lose_one_in_ten_at_the_least_min_ready();
}
