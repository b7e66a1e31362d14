//! A Keyturn node: the sockets, disks, timers and HTTP API around the protocol's state machines.

mod desk;
mod handle;
pub mod home;
pub mod http;
pub mod mesh;
mod reader;

pub use handle::{Command, Counters, Handle, View};
pub use home::{Config, Home, HomeError};
