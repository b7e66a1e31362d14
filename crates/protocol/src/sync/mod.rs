//! Fetches history from peers, and serves it to them.
//!
//! The client believes only evidence. A peer's claims decide whom it asks, and never what it waits
//! for: whatever is overdue is asked of someone else.

mod backfill;
mod bodies;
mod certificates;
mod client;
mod headers;
mod peers;
mod server;
mod snapshot;
mod wire;

pub(crate) use client::Client;
pub use server::serve;
pub use wire::{Ask, Holdings, Piece, Reply, Request, Response, Stretch};
