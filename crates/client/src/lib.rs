//! Submits transfers to a Keyturn network and verifies its answers.

mod error;
mod http;
mod routes;

pub use error::{Error, Result};
pub use http::{Frames, Node};
