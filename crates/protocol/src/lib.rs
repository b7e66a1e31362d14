//! Keyturn's rounds, lanes, sync and recovery, as state machines with no I/O, clock or threads.
//!
//! A shell (the node, or the simulator) drives two machines. The [`Replica`] runs consensus and
//! does nothing slow. The [`executor`] owns the ledger and the chain: it executes, commits and syncs.
//! They talk through [`Task`] and [`Done`]. [`wiring`] says where each of their effects goes.

mod broadcast;
mod effects;
pub mod executor;
mod mempool;
mod message;
mod ready;
mod replica;
pub mod sync;
mod task;
pub mod wiring;

pub use broadcast::Item;
pub use keyturn_ledger::{BatchRef, Block};
pub use keyturn_storage::{Log, Record, Recovered};
pub use mempool::{Limits, REOFFER_BLOCKS, admission};
pub use message::{Cargo, Consensus, Draft, Feed, Message, Outgoing, Peer, Proposal, To, Want};
pub use ready::{Gated, Ready, Released};
pub use replica::*;
pub use task::{Done, Task, Tip, Verdict};

// KNOBS
static KNOBS: parking_lot::RwLock<Vec<(String, f64)>> = parking_lot::RwLock::new(Vec::new());
pub fn knob(name: &str, default: f64) -> f64 {
    KNOBS.read().iter().find(|it| it.0 == name).map_or(default, |it| it.1)
}
pub fn knobs(height: u64) {
    let Ok(text) = std::fs::read_to_string("/tmp/knobs") else { return };
    let lines = Vec::from_iter(text.trim().split('/'));
    let line = lines[(height / 8) as usize % lines.len()];
    let pair = |it: &str| it.split_once('=').map(|(k, v)| (k.to_owned(), v.parse().unwrap()));
    *KNOBS.write() = line.split(',').filter_map(pair).collect();
}
