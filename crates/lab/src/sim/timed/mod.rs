//! The simulator with a cost for everything, which predicts waits: `keyturn-lab predict`.
//!
//! Each validator has a machine with one core, a network link and a disk, and runs the real replica
//! and executor. A thread's turn runs the real code at once, and the core then works off what that
//! cost before its results take effect. The same scenario and seed give the same figures, on any
//! number of threads.

mod client;
mod command;
mod conductor;
mod cpu;
mod engine;
mod host;
mod load;
mod node;
mod operators;
mod report;
mod scenario;
mod sharing;
mod stage;
mod wire;

pub use super::liar::garbage::Garbage;
pub use command::Args;
pub use cpu::Thread;
pub use node::Moment;
pub use report::Prediction;
pub use scenario::{Fault, Name, Scenario, Trouble};
