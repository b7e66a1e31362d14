//! Keeps a validator's keys outside its node, in files or in a PKCS#11 token.
//!
//! A [`Server`] holds the keys. It signs only the kinds of statement that a [`Credential`] allows,
//! for one node at a time, and a durable guard keeps it from signing two votes that conflict. A node
//! reaches it through a [`Lease`], and an operator's commands through [`store_of_home`].

mod arbiter;
mod client;
mod credential;
#[cfg(test)]
mod damage_tests;
mod faults;
mod fingerprints;
#[cfg(test)]
mod flood_tests;
mod guard;
mod lease;
#[cfg(test)]
mod lease_tests;
mod link;
#[cfg(test)]
mod metrics_tests;
mod mirror;
#[cfg(test)]
mod owner_tests;
mod policy;
mod refusal;
#[cfg(test)]
mod restore_tests;
#[cfg(test)]
mod seat_tests;
mod server;
mod store;
mod strange_keys;
mod tenure;
#[cfg(test)]
mod tests;
mod token;

pub use arbiter::{Arbiter, Claim, FIRST_PATIENCE, LEASE, Served, Verdict};
pub use client::KeyLister;
pub use credential::{Credential, OPERATOR_CREDENTIAL_VARIABLE, Role};
pub use guard::{Guard, GuardLog, Guarded};
pub use keyturn_consensus::Guarding;
pub use keyturn_store::{Coverage, Label};
pub use lease::{Lease, Renewal};
pub use link::ProcessId;
pub use mirror::Mirrored;
pub use server::Server;
pub use store::{Erased, KeyStore, local_store, store_of_home};
pub use tenure::{Restart, Tenure};
pub use token::{Ownership, TokenSettings, has_known_owner, has_used_a_token};
