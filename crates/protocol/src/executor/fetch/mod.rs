//! Fetches history from peers, by the requests of [`sync`](crate::sync).
//!
//! The fetcher believes only evidence. A peer's claims decide whom it asks, and never what it waits
//! for: whatever is overdue is asked of someone else.

mod backfill;
mod bodies;
mod certificates;
mod fetched;
mod fetcher;
mod fork;
mod headers;
mod keepers;
mod log;
mod mend;
mod past;
mod peers;
mod queues;
mod snapshot;
mod stocks;
mod trail;

pub use fetched::{BodySlice, HashedSlice};
pub(super) use fetcher::Fetcher;
