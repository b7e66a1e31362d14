//! The RFC 9162 tree over all accounts, kept so that a block hashes only what it touches.
//!
//! Its lowest levels would be most of its memory, so they are not kept: the stored tree starts at
//! the roots of small groups of accounts, which are hashed again from their records.

use std::ops::Range;

use keyturn_chain::merkle::{self, Levels};
use keyturn_crypto::Hash;

use super::{Pages, Record};
use crate::parallel;

/// How many levels are not kept. Each one more saves half as much memory, and costs more hashing.
const GROUP_HEIGHT: u32 = 1;
pub const GROUP_ACCOUNTS: u32 = 1 << GROUP_HEIGHT;

/// Enough hashes to be worth handing to another core.
pub const HASHES_A_JOB: usize = 2048;

/// The root of each group, given the records of whole groups and perhaps then of the last one.
pub fn group_roots<'a>(records: impl IntoIterator<Item = &'a Record>) -> Vec<Hash> {
    (0..GROUP_HEIGHT).fold(merkle::leaves(records), |level, _| merkle::parents(&level))
}

/// The numbers of the accounts in `group`, when there are `count` in all.
pub fn members(group: u32, count: u32) -> Range<u32> {
    group * GROUP_ACCOUNTS..count.min((group + 1).saturating_mul(GROUP_ACCOUNTS))
}

/// The path from the account `number` to the root.
pub fn path(tree: &Levels, records: &Pages, number: u32) -> Vec<Hash> {
    let group = number / GROUP_ACCOUNTS;
    let leaves = merkle::leaves(members(group, records.len()).filter_map(|at| records.get(at)));
    let within = Levels::new(leaves).path((number % GROUP_ACCOUNTS) as usize);
    [within, tree.path(group as usize)].concat()
}

/// The nodes that one block changes, level by level from the groups.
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
        let ends_alone = indexes.last().is_some_and(|up| 2 * up + 1 == width);
        let children = &pairs.as_flattened()[..2 * pairs.len() - usize::from(ends_alone)];
        let hashes = parallel::flat_map(children, 2 * HASHES_A_JOB, merkle::parents);
        Self { indexes, hashes }
    }
}

impl Patch {
    /// Works out what new roots of `groups` do to `tree`, which then is over `size` accounts.
    pub fn new(tree: &Levels, size: u32, groups: Changed) -> Self {
        let (mut levels, mut width) = (vec![groups], size.div_ceil(GROUP_ACCOUNTS));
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
        tree.resize(self.size.div_ceil(GROUP_ACCOUNTS) as usize);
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
    /// Its place in the lowest level that is kept.
    pub fn groups(&self) -> Range<usize> {
        let Range { start, end } = self.accounts;
        (start / GROUP_ACCOUNTS) as usize..end.div_ceil(GROUP_ACCOUNTS) as usize
    }

    /// The level of its root, among those that are kept.
    pub fn level(&self) -> usize {
        (self.height - GROUP_HEIGHT) as usize
    }

    pub fn root_in(&self, tree: &Levels) -> Hash {
        let node = tree.level(self.level()).get(self.groups().start >> self.level());
        // A tree that is lower than the subtree is all of it.
        node.copied().unwrap_or_else(|| tree.root())
    }
}
