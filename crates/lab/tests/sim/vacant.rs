//! The stories of restarts and handovers again, on a network whose seats stay vacant.

#![expect(clippy::duplicate_mod, reason = "each story takes its network from its parent module")]

#[path = "activation.rs"]
mod activation;
#[path = "known_limits.rs"]
mod known_limits;
#[path = "lost_records.rs"]
mod lost_records;
#[path = "repairs.rs"]
mod repairs;
#[path = "restarts.rs"]
mod restarts;
#[path = "standby.rs"]
mod standby;
#[path = "vacant_seats.rs"]
mod vacant_seats;

use keyturn_lab::sim::{Setup, Simulation};

use crate::running_with;

pub fn setup(validators: usize) -> Setup {
    Setup { loses_claims: true, ..Setup::new(validators) }
}

fn running(seed: u64, validators: usize) -> Simulation {
    running_with(seed, setup(validators))
}

pub fn steady(seed: u64, validators: usize) -> Simulation {
    running_with(seed, Setup { outliers: false, ..setup(validators) })
}
