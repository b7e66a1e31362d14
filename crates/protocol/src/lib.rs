//! Keyturn's rounds, lanes, sync and recovery, as state machines with no I/O, clock or threads.
//!
//! A shell (the node, or the simulator) drives two machines. The [`Replica`] runs consensus and
//! does nothing slow. The [`keeper`] owns the ledger and the chain: it executes, commits and syncs.
//! They talk through [`Task`] and [`Done`].

mod block;
pub mod keeper;
mod message;
mod ready;
mod replica;
pub mod storage;
pub mod sync;
mod task;

pub use block::{BatchRef, Block};
pub use message::{Cargo, Consensus, Draft, Message, Outgoing, Peer, Proposal, To, Want};
pub use ready::{Gated, Log, Ready, Record, Recovered, Released};
pub use replica::*;
pub use task::{Done, Task, Tip};
