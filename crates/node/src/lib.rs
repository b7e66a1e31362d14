//! A Keyturn node: the sockets, disks, timers and HTTP API around the protocol's state machines.

mod handle;
pub mod home;
pub mod mesh;

pub use handle::{Command, Counters, Handle, View};
pub use home::{Config, Home, HomeError};
