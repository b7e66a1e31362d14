//! The running commitment to all earlier headers.
//!
//! It has two levels, a tree in each epoch and a tree of epochs, so that an epoch can be checked
//! from two hashes of what came before it, in parallel with the others.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::Hash;

use crate::merkle::{self, Frontier};
use crate::{Ancestry, Epochs, Header, Height, Rejection, StoredHeader};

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
        Self::after_epochs(epochs, Frontier::default(), genesis)
    }

    /// The position after the epochs whose roots are the leaves of `sealed`, and whose last block
    /// has the hash `parent`.
    pub fn after_epochs(epochs: Epochs, sealed: Frontier, parent: Hash) -> Self {
        let cursor = EpochCursor::new(epochs, sealed.size(), parent, sealed.root());
        Self { epochs, sealed, cursor }
    }

    /// The position at the start of the epoch of `ancestry`'s descendant, given the `last` header
    /// before it. The path of a tree's last leaf is all of its right edge.
    pub fn at_epoch_of(
        epochs: Epochs,
        last: &Header,
        ancestry: &Ancestry,
    ) -> Result<Self, Rejection> {
        let epoch = epochs.of(last.height);
        if !epochs.is_last(last.height) || epochs.of(ancestry.descendant.height) != epoch + 1 {
            return Err(Rejection::Path);
        }
        ancestry.check(epochs, last)?;
        let (hash, peaks) = (last.hash(), ancestry.across_epochs.iter().rev().copied().collect());
        let root = merkle::climb(merkle::leaf(&hash), epochs.0 - 1, epochs.0, &ancestry.in_epoch)?;
        let mut sealed = Frontier::from_peaks(epoch, peaks).ok_or(Rejection::Path)?;
        sealed.push(merkle::leaf(&root));
        Ok(Self::after_epochs(epochs, sealed, hash))
    }

    /// The right edge of the tree over the epochs that have ended.
    pub fn sealed(&self) -> &Frontier {
        &self.sealed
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
