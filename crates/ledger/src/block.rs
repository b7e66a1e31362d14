//! A block as a leader proposes it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Contents, Header, ValidatorId};
use keyturn_crypto::{Domain, Hash};

use crate::Batch;

/// Names a batch in a proposal.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchRef {
    pub lane: ValidatorId,
    pub bytes: u32,
    pub hash: Hash,
}

impl BatchRef {
    pub fn to(batch: &Batch) -> Self {
        Self { lane: batch.lane(), bytes: batch.bytes(), hash: batch.hash() }
    }

    pub fn list(batches: &[Arc<Batch>]) -> Vec<Self> {
        batches.iter().map(|batch| Self::to(batch)).collect()
    }

    /// The hash that a body holds of the batches that its proposal named.
    pub fn hash_all(batches: &[Self]) -> Hash {
        Hash::of(Domain::new("keyturn/1/batches"), batches)
    }
}

/// A header, and the batches whose execution gives it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub header: Header,
    pub contents: Contents,
    pub batches: Vec<BatchRef>,
}

impl Block {
    pub fn with_batches(&self, batches: Vec<BatchRef>) -> Self {
        Self { header: self.header.clone(), contents: self.contents, batches }
    }

    /// Whether the header commits to the other fields, so that its hash names all of the block.
    pub fn is_whole(&self) -> bool {
        self.contents.check(&self.header).is_ok()
            && self.contents.batches == BatchRef::hash_all(&self.batches)
    }
}
