//! Whether a network is closed, and who beside its validators may read all of it.

use std::collections::BTreeSet;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Hash, Keys};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Member;

#[derive(
    Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Reader {
    pub name: String,
    /// The fingerprint of its keys.
    #[schema(value_type = String)]
    pub keys: Hash,
}

/// From protocol version 7, a committee has one.
#[derive(
    Debug,
    Clone,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Access {
    /// Whether an account sees only what concerns it. A closed network never opens again.
    #[serde(rename = "closed")]
    pub is_closed: bool,
    /// In rising order of keys.
    pub readers: Vec<Reader>,
}

impl Access {
    pub const MAX_READERS: usize = 256;
    pub const OPEN: Self = Self { is_closed: false, readers: Vec::new() };

    /// Whether it is not closed and has no readers, as before protocol version 7.
    pub fn is_open(&self) -> bool {
        *self == Self::OPEN
    }

    pub fn is_valid(&self) -> bool {
        self.readers.len() <= Self::MAX_READERS
            && self.readers.is_sorted_by(|a, b| a.keys < b.keys)
            && self.readers.iter().all(|reader| Member::is_name(&reader.name))
    }

    /// The reader that has `keys`.
    pub fn reader(&self, keys: &Keys) -> Option<&Reader> {
        let fingerprint = keys.fingerprint();
        self.readers.iter().find(|reader| reader.keys == fingerprint)
    }

    /// What `change` makes of it. `None` if that removes no reader, or leaves them not valid.
    pub fn after(&self, AccessChange { close, add, remove }: &AccessChange) -> Option<Self> {
        let kept = self.readers.iter().filter(|reader| !remove.contains(&reader.keys));
        let mut readers = Vec::from_iter(kept.cloned());
        let has_removed_all = readers.len() + remove.len() == self.readers.len();
        readers.extend_from_slice(add);
        readers.sort_by_key(|reader| reader.keys);
        let after = Self { is_closed: self.is_closed || *close, readers };
        (has_removed_all && after.is_valid()).then_some(after)
    }
}

/// A proposal's change of the access.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccessChange {
    pub close: bool,
    pub add: Vec<Reader>,
    /// By the fingerprints of their keys.
    pub remove: BTreeSet<Hash>,
}

impl AccessChange {
    pub fn only_removes(&self) -> bool {
        !self.close && self.add.is_empty()
    }
}

impl fmt::Display for AccessChange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let close = self.close.then(|| "close the network for good".to_owned());
        let add = self
            .add
            .iter()
            .map(|it| format!("add the reader {:?} with the keys {}", it.name, it.keys));
        let remove =
            self.remove.iter().map(|keys| format!("remove the reader with the keys {keys}"));
        f.write_str(&Vec::from_iter(close.into_iter().chain(add).chain(remove)).join("; "))
    }
}
