//! The deterministic simulator.

mod command;

pub use command::Args;
