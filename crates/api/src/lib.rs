//! The requests and answers of Keyturn's HTTP API, shared by the node and its clients.
//!
//! JSON carries each signed or hashed object as the hex of its canonical encoding ([`Encoded`]),
//! beside readable fields. Only the encoded object can be verified. The hot paths and the bulk
//! routes also speak that encoding directly ([`BINARY`]), in [`frames`] where the answer is a stream.

mod accounts;
mod blocks;
mod details;
mod encoded;
mod error;
pub mod frames;
mod holds;
mod interbank;
mod joint;
pub mod limits;
mod log;
mod network;
mod passes;
pub mod paths;
mod progress;
mod register;
mod schedule;
mod sent;
mod status;
mod transfers;
mod validators;

pub use accounts::*;
pub use blocks::*;
pub use details::{AnnexRecord, DetailsRecord};
pub use encoded::Encoded;
pub use error::{ApiError, ErrorBody, ErrorCode};
pub use holds::*;
pub use interbank::*;
pub use joint::*;
pub use log::*;
pub use network::*;
pub use passes::*;
pub use progress::*;
pub use register::*;
pub use schedule::*;
pub use sent::*;
pub use status::*;
pub use transfers::*;
pub use validators::*;

/// The media type of the canonical encoding, for `Content-Type` and `Accept`.
pub const BINARY: &str = "application/octet-stream";
/// The media type of the commit stream in JSON: one object a line.
pub const JSON_LINES: &str = "application/x-ndjson";
