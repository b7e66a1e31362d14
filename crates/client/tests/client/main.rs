//! The client as a program uses it, with no network behind it.

mod spawning;
mod stalls;
