//! The `keyturn` binary as users run it, against real networks on this machine.

mod docs;
mod failover;
mod forgery;
mod load;
mod paying;
mod relay;
mod support;
