//! Fetches history from peers, and serves it to them.
//!
//! The client believes only evidence. A peer's claims decide whom it asks, and never what it waits
//! for: whatever is overdue is asked of someone else.

mod backfill;
mod bodies;
mod certificates;
mod client;
mod fork;
mod headers;
mod mend;
mod past;
mod peers;
mod queues;
mod server;
mod snapshot;
mod trail;
mod wire;

pub(crate) use client::Client;
pub use server::serve;
pub use wire::{Ask, EpochStartProof, Holdings, Piece, Reply, Request, Response, Stretch};
