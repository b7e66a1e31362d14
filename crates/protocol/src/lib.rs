//! Keyturn's rounds, lanes, sync and recovery, as state machines with no I/O, clock or threads.
//!
//! A shell (the node, or the simulator) drives two machines. The [`Replica`] runs consensus and
//! does nothing slow. The [`executor`] owns the ledger and the chain: it executes, commits and syncs.
//! They talk through [`Task`] and [`Done`]. [`wiring`] says where each of their effects goes.

mod broadcast;
mod effects;
pub mod executor;
mod gated;
mod message;
mod ready;
mod replica;
pub mod sync;
mod task;
pub mod wiring;

pub use broadcast::Item;
pub use gated::{Gated, Released, Signing};
pub use keyturn_ledger::{BatchRef, Block};
pub use keyturn_mempool::{Draft, OfferName, Peer};
pub use keyturn_storage::{Log, Record, Recovered};
pub use message::{Cargo, Consensus, Dialect, Feed, Message, Outgoing, Proposal, To, Want};
pub use ready::Ready;
pub use replica::*;
pub use task::{Dating, Done, Offer, Purpose, Task, Tip, Verdict};
