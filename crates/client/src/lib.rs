//! Submits transfers to a Keyturn network and verifies its answers.
//!
//! - [`Node`] is one node's HTTP API, typed and unverified.
//! - [`Light`] asks any of several nodes, and believes only what it can verify.
//! - [`Client`] submits transfers with failover, and answers with verified receipts.
//! - [`Teller`] pays from one account, once, and gathers many callers' payments into bulks.
//! - [`Wallet`] keeps an account's keys, and the list of its orders from before protocol version 5.
//!
//! # Example
//!
//! This program pays an invoice once, however often it is run:
//!
//! ```no_run
#![doc = include_str!("../examples/pay_once.rs")]
//! ```

mod connections;
mod downloads;
mod error;
pub mod failover;
mod fate;
mod http;
mod light;
mod log;
mod lookup;
mod member;
mod passes;
mod past;
mod pay;
mod payer;
mod pool;
mod received;
mod record;
mod reference;
mod replaced;
mod routes;
mod submit;
mod wallet;

pub use error::{Error, Result};
pub use fate::{Absence, Dating, Fate};
pub use http::{Frames, Node, NodeName};
pub use keyturn_names::{Names, Rank, ReferenceText};
pub use light::{
    Commits, Cursor, Following, HoldState, Incoming, Light, Notice, Options, Standing, Statement,
    Survey,
};
pub use lookup::Lookup;
pub use passes::{Passes, Passholder, each_alone};
pub use past::{EarlierOrders, History, Point, ProvedState, Search, UsedNames};
pub use pay::{
    Attempts, Counts, Form, Letter, Name, OnResult, Paid, PayOptions, Payment, Teller, Together,
};
pub use payer::Payer;
pub use received::Received;
pub use record::Record;
pub use replaced::{RESTART, require_unreplaced};
pub use submit::{Answer, Client, Pending, Stages, Statistics};
pub use wallet::{AccountFile, Wallet};
