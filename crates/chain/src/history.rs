//! The running commitment to all earlier headers.
//!
//! It has two levels, a tree in each epoch and a tree of epochs, so that an epoch can be checked
//! from two hashes of what came before it, in parallel with the others.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::Hash;

use crate::merkle::{self, Frontier};
use crate::{Epochs, Header, Height, Rejection, StoredHeader};

/// A position inside one epoch: all that the next header takes from earlier ones.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochCursor {
    next: Height,
    parent: Hash,
    earlier_epochs: Hash,
    blocks: Frontier,
}

impl EpochCursor {
    /// The position before the first header of `epoch`. In epoch 0, `parent` is the genesis hash.
    pub fn new(epochs: Epochs, epoch: u64, parent: Hash, earlier_epochs: Hash) -> Self {
        let genesis = (epoch == 0).then(|| merkle::leaf(&parent));
        let blocks = genesis.into_iter().collect();
        Self { next: epochs.first_header(epoch), parent, earlier_epochs, blocks }
    }

    pub fn next_height(&self) -> Height {
        self.next
    }

    /// The hash of the last block so far.
    pub fn parent(&self) -> Hash {
        self.parent
    }

    pub fn earlier_epochs(&self) -> Hash {
        self.earlier_epochs
    }

    /// The root over this epoch's blocks so far.
    pub fn root(&self) -> Hash {
        self.blocks.root()
    }

    /// The whole header of the next height.
    pub fn expand(&self, stored: &StoredHeader, committee: Hash, next_committee: Hash) -> Header {
        Header {
            height: self.next,
            parent: self.parent,
            round: stored.round,
            time_ms: stored.time_ms,
            committee,
            next_committee,
            contents: stored.contents,
            state: stored.state,
            earlier_epochs: self.earlier_epochs,
            earlier_blocks: self.blocks.root(),
        }
    }

    /// Moves past the block whose hash is `hash`.
    pub fn push(&mut self, hash: Hash) {
        self.blocks.push(merkle::leaf(&hash));
        self.parent = hash;
        self.next = self.next.next();
    }
}

/// A position in the whole chain.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct History {
    epochs: Epochs,
    sealed: Frontier,
    cursor: EpochCursor,
}

impl History {
    /// The position just after genesis.
    pub fn new(epochs: Epochs, genesis: Hash) -> Self {
        Self::after_epochs(epochs, [], genesis)
    }

    /// The position after the epochs with these `roots`, whose last block has the hash `parent`.
    pub fn after_epochs(
        epochs: Epochs,
        roots: impl IntoIterator<Item = Hash>,
        parent: Hash,
    ) -> Self {
        let sealed: Frontier = roots.into_iter().map(|root| merkle::leaf(&root)).collect();
        let cursor = EpochCursor::new(epochs, sealed.size(), parent, sealed.root());
        Self { epochs, sealed, cursor }
    }

    pub fn cursor(&self) -> &EpochCursor {
        &self.cursor
    }

    /// The height of the last block so far.
    pub fn height(&self) -> Height {
        self.cursor.next.back(1)
    }

    /// Checks that `header` is a possible next one.
    pub fn check(&self, header: &Header) -> Result<(), Rejection> {
        let expected =
            self.cursor.expand(&header.stored(), header.committee, header.next_committee);
        if expected == *header { Ok(()) } else { Err(Rejection::BrokenChain(header.height)) }
    }

    /// Moves past the block whose hash is `hash`. If that ends an epoch, returns the epoch's root.
    pub fn push(&mut self, hash: Hash) -> Option<Hash> {
        let mut cursor = self.cursor.clone();
        cursor.push(hash);
        self.move_to(cursor)
    }

    pub(crate) fn move_to(&mut self, cursor: EpochCursor) -> Option<Hash> {
        if !self.epochs.is_start(cursor.next) {
            self.cursor = cursor;
            return None;
        }
        let root = cursor.root();
        self.sealed.push(merkle::leaf(&root));
        let (epoch, earlier) = (self.sealed.size(), self.sealed.root());
        self.cursor = EpochCursor::new(self.epochs, epoch, cursor.parent, earlier);
        Some(root)
    }
}
