//! An operator's steps on a running network, for the commands and for tools that call them.
//!
//! None of these functions gives up by itself on a node that is catching up or stalled: run them
//! under a [`Timeout`](crate::timeout::Timeout).

pub mod ceremony;
mod descriptor;
mod keys;
mod link;
mod migration;
mod steward;

pub use descriptor::Descriptor;
pub use link::Link;
pub use migration::migrate;
pub use steward::{Outcome, Proposed, Steward, Terms};

/// The error code of a step that the chain's rules refuse.
pub const REFUSED: &str = "refused";
