//! One file a scheme.

pub mod ed25519;
mod ml_dsa;
pub mod ml_dsa_65;
pub mod ml_dsa_87;
pub mod slh_dsa;
