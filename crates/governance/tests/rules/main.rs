//! The schedule's rules and the leader rotation, on a chain with no network or transfers.

mod acceptance;
mod access;
mod activation;
mod assets;
mod chain;
mod dead_ends;
mod forecasts;
mod keys;
mod late_keys;
mod leaders;
mod membership;
mod messages;
mod parameters;
mod proposals;
mod prospects;
mod random;
mod retirement;
mod seats;
mod stolen_keys;
mod version_4;
mod version_6;
