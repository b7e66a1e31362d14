//! The requests by which a node asks its peers for history, and the server that answers them.
//!
//! The side that asks is a part of the [executor](crate::executor).

mod server;
mod wire;

pub use server::{serve, serve_bodies_from};
pub(crate) use wire::Copies;
pub use wire::{
    Ask, EpochStartProof, Holdings, Piece, REPLY_BYTES, Reply, Request, Response, Stretch,
};
pub(crate) use wire::{MAX_ITEMS, PIECE_BYTES};
