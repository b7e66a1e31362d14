//! Submits transfers to a Keyturn network and verifies its answers.
//!
//! - [`Node`] is one node's HTTP API, typed and unverified.
//! - [`Light`] asks any of several nodes, and believes only what it can verify.
//! - [`Client`] submits transfers with failover, and answers with verified receipts.

mod error;
mod feed;
mod http;
mod light;
mod member;
mod pay;
mod pool;
mod routes;
mod submit;

pub use error::{Error, Result};
pub use http::{Frames, Node};
pub use light::{Commits, Light, Lookup, Statement, Survey};
pub use pay::{Paid, Payer, Payment, Record};
pub use submit::{Answer, Client, Pending, Statistics};
