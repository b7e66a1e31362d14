//! What the state root covers, and proofs of accounts against it.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash, Keys};

use crate::{Header, Height, Posting, Rejection, Tree};

/// One leaf of the tree of accounts.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Account {
    pub posting: Posting,
    pub keys: Keys,
}

/// The state after a block, with each part replaced by a hash. The header holds its hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateSummary {
    pub height: Height,
    /// Every account, in order of opening.
    pub accounts: Tree,
    /// How long the keys are in each stretch of accounts, which fixes the chunks of a snapshot.
    pub key_widths: Hash,
    /// The references that are still held.
    pub references: Hash,
    /// Committees, proposals, registered keys and leaders.
    pub governance: Hash,
    /// The block time and recent proposers' clocks.
    pub clock: Hash,
}

impl StateSummary {
    pub fn root(&self) -> Hash {
        Hash::of(Domain::new("keyturn/1/state"), self)
    }
}

/// An account as it stands after the block whose header holds the root of `state`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountProof {
    pub account: Account,
    pub position: u32,
    pub path: Vec<Hash>,
    pub state: StateSummary,
}

impl AccountProof {
    /// Checks that `header` commits to the account. Evidence for that header completes the proof.
    pub fn check(&self, header: &Header) -> Result<(), Rejection> {
        if self.state.root() != header.state {
            return Err(Rejection::State);
        }
        self.state.accounts.check(&self.account, self.position, &self.path)
    }
}
