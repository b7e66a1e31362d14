//! Block headers.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash};
use serde::{Deserialize, Serialize};

use crate::{Height, Round};

/// A block's hash is the hash of its header. Genesis has no header: its hash stands in for one.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Header {
    pub height: Height,
    pub parent: Hash,
    /// The round in which the block was first proposed.
    pub round: Round,
    /// Milliseconds since 1970, for information only.
    pub time_ms: u64,
    pub committee: Hash,
    /// The committee of the next height.
    pub next_committee: Hash,
    /// The hash of the block's [`Contents`](crate::Contents).
    pub contents: Hash,
    /// The root of the state after this block.
    pub state: Hash,
    /// The tree over the roots of all earlier epochs.
    pub earlier_epochs: Hash,
    /// The tree over the hashes of this epoch's earlier blocks.
    pub earlier_blocks: Hash,
}

/// The fields of a header that do not follow from the headers before it and the schedule.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredHeader {
    pub round: Round,
    pub time_ms: u64,
    pub contents: Hash,
    pub state: Hash,
}

impl Header {
    pub fn hash(&self) -> Hash {
        Hash::of(Domain::new("keyturn/1/header"), self)
    }

    pub fn stored(&self) -> StoredHeader {
        let Self { round, time_ms, contents, state, .. } = *self;
        StoredHeader { round, time_ms, contents, state }
    }
}
