//! Paying with keys that are never on a machine with a network, or that several holders keep.
//!
//! A [`Request`] makes a [`Document`]. Each signer runs a [`Check`] and signs it, and anyone submits it.

mod act;
mod cancel;
mod check;
mod document;
mod holders;
mod request;
mod signing;
mod submit;

pub use self::act::Act;
pub use cancel::Withdrawal;
pub use check::{Check, Cleared};
pub use document::{Claim, Document, Form, Line, Rekey};
pub use holders::Approvals;
pub use request::{Drafted, NewKeys, Request};
