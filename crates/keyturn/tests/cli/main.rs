//! The `keyturn` binary as users run it, against real networks on this machine.

mod ceremony;
mod docs;
mod failover;
mod forgery;
mod keys;
mod load;
mod operators;
mod paying;
mod relay;
mod schedule;
mod support;
#[cfg(feature = "protocol-2")]
mod upgrade;
