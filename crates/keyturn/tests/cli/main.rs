//! The `keyturn` binary as users run it, against real networks on this machine.

mod docs;
mod paying;
mod support;
