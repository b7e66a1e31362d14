//! The `keyturn` command line, as a library so that tools can call its commands in-process.

pub mod commands;
mod destination;
mod exposure;
pub mod failure;
pub mod files;
pub mod load;
pub mod localnet;
pub mod memory;
pub mod network;
pub mod operator;
pub mod output;
mod party;
mod passes;
mod paying;
mod running;
mod setting;
mod source;
pub mod test_accounts;
pub mod timeout;

use keyturn_payments::period;
