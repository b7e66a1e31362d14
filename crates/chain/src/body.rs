//! What a committed block holds.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash};

use crate::control::{Control, Ruling};
use crate::merkle::{self, Levels};
use crate::{AccountId, Amount, Header, Outcome, Rejection, Transfer};

/// An account as a block leaves it. These anchor statements at any height, with no old state kept.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Posting {
    pub account: AccountId,
    pub balance: Amount,
    /// The count and the running hash of the account's statement entries.
    pub entries: u64,
    pub entries_hash: Hash,
}

/// A block's transfers and control messages with their outcomes. Dropped ones are not in it.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Body {
    /// The proposer's clock, in milliseconds since 1970.
    pub clock_ms: u64,
    /// The hash of the list of batches that the proposal named. Only consensus reads that list.
    pub batches: Hash,
    pub controls: Vec<(Control, Ruling)>,
    pub transfers: Vec<(Transfer, Outcome)>,
    /// One for each account that got an entry, in order of first entry.
    pub postings: Vec<Posting>,
}

/// The size and root of a Merkle tree.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tree {
    pub size: u32,
    pub root: Hash,
}

/// A body with each list replaced by its tree. The header holds its hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Contents {
    pub clock_ms: u64,
    pub batches: Hash,
    pub controls: Tree,
    pub transfers: Tree,
    pub postings: Tree,
}

impl Tree {
    pub fn of<T: BorshSerialize>(items: &[T]) -> Self {
        Self { size: items.len() as u32, root: Levels::new(merkle::leaves(items)).root() }
    }

    /// Checks that `item` is at `position` in this tree.
    pub fn check(
        &self,
        item: &impl BorshSerialize,
        position: u32,
        path: &[Hash],
    ) -> Result<(), Rejection> {
        merkle::verify(merkle::leaf(item), position.into(), self.size.into(), path, &self.root)
    }
}

impl Body {
    pub fn contents(&self) -> Contents {
        self.contents_with(Tree::of(&self.transfers))
    }

    /// The contents, and the tree from which receipts take their paths.
    pub fn contents_and_paths(&self) -> (Contents, Levels) {
        let levels = Levels::new(merkle::leaves(&self.transfers));
        (self.contents_with(Tree { size: levels.size() as u32, root: levels.root() }), levels)
    }

    fn contents_with(&self, transfers: Tree) -> Contents {
        Contents {
            clock_ms: self.clock_ms,
            batches: self.batches,
            controls: Tree::of(&self.controls),
            transfers,
            postings: Tree::of(&self.postings),
        }
    }
}

impl Contents {
    pub fn hash(&self) -> Hash {
        Hash::of(Domain::new("keyturn/1/contents"), self)
    }

    pub fn check(&self, header: &Header) -> Result<(), Rejection> {
        if self.hash() == header.contents { Ok(()) } else { Err(Rejection::Contents) }
    }
}
