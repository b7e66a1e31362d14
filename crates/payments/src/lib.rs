//! Pays lists of payments through a [`keyturn_client`], each row at most once. It prints nothing.
//!
//! - A [`Payroll`] is such a list, and [`csv`] reads one from a file.
//! - A [`Forecast`] is what the chain says of its rows before anything is signed.
//! - A [`Run`] sends the rows that are left, and knows what became of each.
//! - [`drafts`] carry payments to signers that have no network, or that share an account.
//! - [`terms`] are payments among several accounts that settle together.

mod begun;
mod claims;
pub mod csv;
pub mod drafts;
mod duplicates;
mod error;
mod forecast;
mod holds;
mod judge;
mod lookup;
mod notice;
mod payroll;
pub mod period;
mod run;
pub mod terms;

pub use claims::require_claimable;
pub use error::{Error, Result};
pub use forecast::{Forecast, Purpose, can_freeze, is_frozen, may_be_frozen};
pub use holds::hold_blocks;
pub use judge::judge;
pub use keyturn_chain::format_time;
pub use lookup::{Found, find};
pub use notice::{Notice, Notify};
pub use payroll::{Created, Expected, Payroll, Row};
pub use run::{Run, Sending};
