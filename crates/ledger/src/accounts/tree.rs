//! The RFC 9162 tree over all accounts, kept so that a block hashes only what it touches.
//!
//! Its lowest levels would be most of its memory, so they are not kept: the stored tree starts at
//! the roots of small groups of accounts, which are hashed again from their records.

use std::ops::Range;

use keyturn_chain::merkle::{self, Levels};
use keyturn_crypto::Hash;

use super::{KeyWidths, Leaf, Pages, Record};
use crate::parallel::{self, ITEMS_A_JOB};

/// How many levels are not kept. Each one more saves half as much memory, and costs more hashing.
const GROUP_HEIGHT: u32 = 1;
pub const GROUP_ACCOUNTS: u32 = 1 << GROUP_HEIGHT;

/// How many levels at the top are hashed in one go. The subtrees below them are separate jobs.
const TOP_LEVELS: u32 = 6;

/// A group's index, and those of its records that are new and not yet in the array.
pub type Group<'a> = (u32, &'a [(u32, Record)]);

/// The root of each group, given the leaves of whole groups and perhaps then of the last one.
pub fn group_roots<'a>(leaves: impl IntoIterator<Item = Leaf<'a>>) -> Vec<Hash> {
    (0..GROUP_HEIGHT).fold(merkle::leaves(leaves), |level, _| merkle::parents(&level))
}

pub fn group_of((number, _): &(u32, Record)) -> u32 {
    number / GROUP_ACCOUNTS
}

/// The numbers of the accounts in `group`, when there are `count` in all.
pub fn members(group: u32, count: u32) -> Range<u32> {
    group * GROUP_ACCOUNTS..count.min((group + 1).saturating_mul(GROUP_ACCOUNTS))
}

/// The path from the account `number` to the root.
pub fn path(tree: &Levels, records: &Pages, widths: &KeyWidths, number: u32) -> Vec<Hash> {
    let group = number / GROUP_ACCOUNTS;
    let leaf = |at| Some(widths.leaf(at, records.get(at)?));
    let leaves = merkle::leaves(members(group, records.len()).filter_map(leaf));
    let within = Levels::new(leaves).path((number % GROUP_ACCOUNTS) as usize);
    [within, tree.path(group as usize)].concat()
}

/// The tree over all `records`. Cores share each level, and the first touch of its memory too.
pub fn whole(records: &Pages, widths: &KeyWidths) -> Levels {
    let level = |len: usize, hash: &(dyn Fn(Range<usize>) -> Vec<Hash> + Sync)| {
        let mut level = parallel::map(&vec![(); len], |()| Hash::default());
        let jobs = (0..).step_by(ITEMS_A_JOB).zip(level.chunks_mut(ITEMS_A_JOB)).collect();
        parallel::for_each(len, jobs, |(first, some): (usize, &mut [Hash])| {
            some.copy_from_slice(&hash(first..first + some.len()));
        });
        level
    };
    let groups = level(records.len().div_ceil(GROUP_ACCOUNTS) as usize, &|groups| {
        let numbers = groups.flat_map(|group| members(group as u32, records.len()));
        group_roots(numbers.filter_map(|at| Some(widths.leaf(at, records.get(at)?))))
    });
    Levels::built_by(groups, |below| {
        level(below.len().div_ceil(2), &|up| {
            merkle::parents(&below[2 * up.start..below.len().min(2 * up.end)])
        })
    })
}

/// The nodes that one block changes.
#[derive(Debug, Clone)]
pub struct Patch {
    size: u32,
    root: Hash,
    changes: Vec<Changed>,
}

/// New values of some nodes of one level, in order.
#[derive(Debug, Clone)]
struct Changed {
    level: u32,
    indexes: Vec<u32>,
    hashes: Vec<Hash>,
}

impl Changed {
    /// These changes and those that they cause up to `level`, once the tree has `groups`.
    fn climb(self, tree: &Levels, groups: u32, level: u32) -> Vec<Self> {
        let above = |below: &Self| (below.level < level).then(|| below.parents(tree, groups));
        std::iter::successors(Some(self), above).collect()
    }

    fn parents(&self, tree: &Levels, groups: u32) -> Self {
        let (old, width) = (tree.level(self.level as usize), groups.div_ceil(1 << self.level));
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
        Self { level: self.level + 1, indexes, hashes: merkle::parents(children) }
    }
}

impl Patch {
    /// Works out what `groups`, which are in order, do to `tree`, which then is over `size` accounts.
    /// `hash` gives the new roots of some groups.
    pub fn new(
        tree: &Levels,
        size: u32,
        groups: &[Group<'_>],
        hash: impl Fn(&[Group<'_>]) -> Vec<Hash> + Sync,
    ) -> Self {
        let width = size.div_ceil(GROUP_ACCOUNTS);
        let height = width.next_power_of_two().ilog2();
        let split = height.saturating_sub(TOP_LEVELS);
        let index = |group: &Group<'_>| group.0;
        let subtrees: Vec<_> =
            groups.chunk_by(|a, b| index(a) >> split == index(b) >> split).collect();
        let job_len = subtrees.len().div_ceil(groups.len().div_ceil(ITEMS_A_JOB).max(1));
        let mut changes = parallel::flat_map(&subtrees, job_len, |subtrees| {
            let groups = subtrees.concat();
            let (indexes, hashes) = (groups.iter().map(index).collect(), hash(&groups));
            Changed { level: 0, indexes, hashes }.climb(tree, width, split)
        });
        let mut top = Changed { level: split, indexes: Vec::new(), hashes: Vec::new() };
        for part in changes.extract_if(.., |part| part.level == split) {
            top.indexes.extend(part.indexes);
            top.hashes.extend(part.hashes);
        }
        changes.extend(top.climb(tree, width, height));
        let root = changes.last().and_then(|top| top.hashes.first().copied());
        Self { size, root: root.unwrap_or_else(|| tree.root()), changes }
    }

    pub fn tree(&self) -> keyturn_chain::Tree {
        keyturn_chain::Tree { size: self.size, root: self.root }
    }

    pub fn apply(self, tree: &mut Levels) {
        tree.resize(self.size.div_ceil(GROUP_ACCOUNTS) as usize);
        for Changed { level, indexes, hashes } in self.changes {
            let level = tree.level_mut(level as usize);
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

    /// Gives `tree` the nodes of this subtree, from the `levels` over its groups.
    pub fn copy_into(&self, tree: &mut Levels, levels: &Levels) {
        let groups = self.groups();
        let own = groups.len().next_power_of_two().ilog2() as usize;
        for level in 0..=own {
            let nodes = levels.level(level);
            tree.level_mut(level)[groups.start >> level..][..nodes.len()].copy_from_slice(nodes);
        }
        // The last one may be short, and then has its root at its top levels too.
        tree.rehash(groups, own..self.level());
    }

    pub fn root_in(&self, tree: &Levels) -> Hash {
        let node = tree.level(self.level()).get(self.groups().start >> self.level());
        // A tree that is lower than the subtree is all of it.
        node.copied().unwrap_or_else(|| tree.root())
    }
}
