//! The deterministic simulator.
//!
//! A [`Simulation`] is the shell around real replicas, executors and ledgers: it stands in for their
//! threads, disks, clocks and links. A seed draws a whole [`Run`] from it, or a test scripts one.

mod admission;
mod aftershocks;
mod calm;
mod clients;
mod command;
mod costs;
mod describe;
mod disk;
mod group;
pub(crate) mod judge;
pub(crate) mod liar;
mod machine;
mod network;
mod operators;
mod queues;
mod retirement;
pub(crate) mod rng;
mod scenario;
mod schemes;
mod script;
mod setup;
mod storm;
mod sync_orders;
pub mod timed;
mod trial;
mod versions;
mod world;

pub use self::versions::Orders5;
pub use aftershocks::Aftershock;
pub use command::{Args, Manner, Run, Summary};
pub(crate) use disk::MemoryLog;
pub use group::Group;
pub use judge::{Counts, Finding, Inclusion, Promise};
pub use liar::Tactic;
pub use network::{Effect, Kind, Rule, RuleId};
pub use queues::Thread;
pub use rng::Seed;
pub use schemes::Schemes;
pub use setup::{Setup, Trace};
pub use sync_orders::SyncScenario;
pub use world::Simulation;

fn wire_length(value: &impl borsh::BorshSerialize) -> usize {
    borsh::object_length(value).expect("measuring writes nothing")
}
