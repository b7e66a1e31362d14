//! Which build of `keyturn` each validator runs.

pub use keyturn::localnet::Builds;
