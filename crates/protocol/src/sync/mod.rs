//! The requests by which a node asks its peers for history, and the server that answers them.
//!
//! The side that asks is a part of the [executor](crate::executor).

mod packing;
mod server;
mod wire;

pub use packing::PackedPiece;
pub use server::{serve, serve_bodies_from};
pub use wire::{
    Ask, Copies, EpochStartProof, Holdings, Piece, REPLY_BYTES, Reply, Request, Response, Stretch,
};
pub(crate) use wire::{MAX_ITEMS, PIECE_BYTES};
