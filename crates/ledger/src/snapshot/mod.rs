//! Snapshots: a manifest that a state root proves, and chunks that the manifest proves one by one.

mod freeze;
mod generated;
mod increment;
mod manifest;
mod part;
mod restore;
mod transplant;

use borsh::BorshSerialize;
pub use freeze::{Frozen, HeldRuns, StateSize};
pub use generated::Generated;
pub use increment::Rebuild;
use keyturn_chain::Rejection;
pub use manifest::Manifest;
pub use part::named_files;
use part::{KeySource, encode_list};
pub(crate) use part::{ListReader, WithKeys};
pub use restore::{Remains, Restore};

use crate::AllocationError;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    #[error(transparent)]
    Encoding(#[from] Rejection),
    #[error("the snapshot's manifest does not match the state that it must have")]
    Manifest,
    #[error("the snapshot has no chunk {0}")]
    NoSuchChunk(u32),
    #[error("chunk {0} does not match the snapshot's manifest")]
    Chunk(u32),
    #[error("chunk {0} of the snapshot is missing")]
    Missing(u32),
    #[error("the snapshot's accounts are not valid: {0}")]
    Accounts(#[from] AllocationError),
    /// With the kind of the disk's error.
    #[error("cannot read the keys that the snapshot names: {1}")]
    Keys(std::io::ErrorKind, String),
}

/// Encodes a long list without growing its buffer over and over.
pub(crate) fn encode_sized<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(borsh::object_length(value).expect("it has a length"));
    value.serialize(&mut bytes).expect("a vector takes every write");
    bytes
}
