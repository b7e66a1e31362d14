//! An operator's steps on a running network, for the commands and for tools that call them.
//!
//! None of these functions gives up by itself on a node that is catching up or stalled: run them
//! under a [`Timeout`](crate::timeout::Timeout).

pub mod ceremony;
mod client;
mod descriptor;
pub mod grants;
mod keys;
mod link;
mod migration;
pub mod obstacles;
pub mod proposals;
mod retirement;

pub use client::{OperatorClient, Outcome, Proposed, Terms};
pub use descriptor::Descriptor;
pub use link::{NodeAccess, last_schedule};
pub use migration::{enact, migrate};

use crate::failure::{Result, WithCode};

/// The error code of a step that the chain's rules refuse.
pub const REFUSED: &str = "refused";

/// Runs `work`, which signs with keys that may be in a signer or a token.
pub fn signed<T>(work: impl FnOnce() -> T) -> Result<T> {
    keyturn_crypto::try_signing(work).code("unsigned")
}
