//! Snapshots: a manifest that a state root proves, and chunks that the manifest proves one by one.

mod freeze;
mod increment;
mod manifest;
mod outline;
mod part;
mod restore;
mod transplant;

use borsh::BorshSerialize;
pub use freeze::{Frozen, StateSize};
pub use increment::Rebuild;
use keyturn_chain::{Rejection, Standing};
pub use manifest::Manifest;
pub(crate) use outline::KeyPlace;
pub use outline::Outliner;
pub(crate) use part::{EndsWithKeys, ListReader};
pub use part::{Part, PartFile};
pub use restore::Restore;

use crate::AllocationError;
use crate::accounts::{ACCOUNT_OVERHEAD_BYTES, AccountKeys};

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
}

/// Encodes a long list without growing its buffer over and over.
pub(crate) fn encode_sized<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(borsh::object_length(value).expect("it has a length"));
    value.serialize(&mut bytes).expect("a vector takes every write");
    bytes
}

/// [`encode_sized`], for items that have `keys`. To measure their encoding would read long keys from
/// the disk a second time.
fn encode_accounts<T: BorshSerialize>(
    items: &[T],
    keys: impl Fn(&T) -> Option<&AccountKeys>,
) -> Vec<u8> {
    let overhead = ACCOUNT_OVERHEAD_BYTES as usize + size_of::<Standing>();
    let about = |item| overhead + keys(item).map_or(0, AccountKeys::width) as usize;
    let mut bytes = Vec::with_capacity(items.iter().map(about).sum());
    items.serialize(&mut bytes).expect("a vector takes every write");
    bytes
}
