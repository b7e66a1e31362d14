//! The RFC 9162 tree over all accounts, kept whole so that a block hashes only what it touches.

use std::ops::Range;

use keyturn_chain::merkle::{self, Levels};
use keyturn_crypto::Hash;

use crate::parallel;

/// Enough hashes to be worth handing to another core.
pub const HASHES_A_JOB: usize = 2048;

/// The nodes that one block changes, level by level from the leaves.
#[derive(Debug, Clone)]
pub struct Patch {
    size: u32,
    root: Hash,
    levels: Vec<Changed>,
}

/// New values of some nodes of one level, in order.
#[derive(Debug, Clone)]
pub struct Changed {
    pub indexes: Vec<u32>,
    pub hashes: Vec<Hash>,
}

impl Changed {
    /// The changes one level up. This level has `width` nodes, and had the values `old`.
    fn parents(&self, old: &[Hash], width: u32) -> Self {
        let mut indexes: Vec<_> = self.indexes.iter().map(|index| index / 2).collect();
        indexes.dedup();
        // A loop that only copies lets the processor overlap its cache misses.
        let was = |index: u32| old.get(index as usize).copied().unwrap_or_default();
        let mut pairs: Vec<_> = indexes.iter().map(|up| [was(2 * up), was(2 * up + 1)]).collect();
        let mut pair = 0;
        for (index, hash) in self.indexes.iter().zip(&self.hashes) {
            pair += usize::from(indexes[pair] != index / 2);
            pairs[pair][*index as usize % 2] = *hash;
        }
        let lone = pairs.pop_if(|_| indexes.last().is_some_and(|up| 2 * up + 1 == width));
        let mut hashes = parallel::flat_map(&pairs, HASHES_A_JOB, |pairs| merkle::nodes(pairs));
        hashes.extend(lone.map(|[only, _]| only));
        Self { indexes, hashes }
    }
}

impl Patch {
    /// Works out what new `leaves` do to `tree`, which they may grow to `size`.
    pub fn new(tree: &Levels, size: u32, leaves: Changed) -> Self {
        let (mut levels, mut width) = (vec![leaves], size);
        while width > 1 {
            let up = levels.len() - 1;
            levels.push(levels[up].parents(tree.level(up), width));
            width = width.div_ceil(2);
        }
        let top = levels.last().and_then(|top| top.hashes.first().copied());
        Self { size, root: top.unwrap_or_else(|| tree.root()), levels }
    }

    pub fn tree(&self) -> keyturn_chain::Tree {
        keyturn_chain::Tree { size: self.size, root: self.root }
    }

    pub fn apply(self, tree: &mut Levels) {
        tree.resize(self.size as usize);
        for (up, Changed { indexes, hashes }) in self.levels.into_iter().enumerate() {
            let level = tree.level_mut(up);
            indexes.into_iter().zip(hashes).for_each(|(index, hash)| level[index as usize] = hash);
        }
    }
}

/// The accounts under one node of the tree: `2^height` of them, or fewer at the end.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Subtree {
    pub accounts: Range<u32>,
    pub height: u32,
}

impl Subtree {
    pub fn root_in(&self, tree: &Levels) -> Hash {
        let node =
            tree.level(self.height as usize).get(self.accounts.start as usize >> self.height);
        // A tree that is lower than the subtree is all of it.
        node.copied().unwrap_or_else(|| tree.root())
    }
}
