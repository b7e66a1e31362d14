//! The RFC 9162 tree over all accounts, kept so that a block hashes only what it touches.
//!
//! Its lowest levels would be most of its memory, so they are not kept: the stored tree starts at
//! the roots of small groups of accounts, which are hashed again from their records.

use std::ops::Range;

use keyturn_chain::merkle::{self, Levels};
use keyturn_crypto::Hash;

use super::page::PAGE_ACCOUNTS;
use super::{KeyWidths, Leaf, Pages, Record};
use crate::parallel::{self, ITEMS_A_JOB};

/// Beyond so many groups, which take 2 GiB, the tree drops its lowest level. That halves its memory, and
/// a block hashes twice the leaves (journal/large-state.md).
const MOST_GROUPS: u32 = if cfg!(test) { 64 } else { 1 << 25 };

/// How many levels at the top are hashed in one go. The subtrees below them are separate jobs.
const TOP_LEVELS: u32 = 6;

/// A group's index, and those of its records that are new and not yet in the array.
pub type Group<'a> = (u32, &'a [(u32, Record)]);

/// How many accounts a group has: two to the power of this.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Grouping(u32);

impl Grouping {
    /// That for `count` accounts. No group is larger than a page, and so than a chunk.
    pub fn of(count: u32) -> Self {
        Self(
            count.div_ceil(MOST_GROUPS).next_power_of_two().ilog2().clamp(1, PAGE_ACCOUNTS.ilog2()),
        )
    }

    #[inline]
    pub fn group(self, number: u32) -> u32 {
        number >> self.0
    }

    /// How many groups `count` accounts make.
    fn groups(self, count: u32) -> u32 {
        count.div_ceil(1 << self.0)
    }

    /// Room for the roots of those.
    pub fn room(self, count: u32) -> Vec<Hash> {
        room_for(self.groups(count) as usize)
    }

    /// The numbers of the accounts in `group`, when there are `count` in all.
    #[inline]
    pub fn members(self, group: u32, count: u32) -> Range<u32> {
        group << self.0..count.min((group + 1).saturating_mul(1 << self.0))
    }

    /// The root of each group, given the leaves of whole groups and perhaps then of the last one.
    pub fn roots<'a>(self, leaves: impl IntoIterator<Item = Leaf<'a>>) -> Vec<Hash> {
        (0..self.0).fold(merkle::leaves(leaves), |level, _| merkle::parents(&level))
    }
}

/// Room for a level of `len` nodes, and for more, or the next opening would copy them all.
fn room_for(len: usize) -> Vec<Hash> {
    Vec::with_capacity(len + len / 4)
}

/// The `len` nodes that `hash` gives. Cores share them, and the first touch of their memory too.
fn level(len: usize, hash: impl Fn(Range<usize>) -> Vec<Hash> + Sync + Send) -> Vec<Hash> {
    let mut level = room_for(len);
    parallel::fill(&mut level, len, Hash::default());
    let jobs = (0..).step_by(ITEMS_A_JOB).zip(level.chunks_mut(ITEMS_A_JOB)).collect();
    parallel::for_each(len, jobs, |(first, some): (usize, &mut [Hash])| {
        some.copy_from_slice(&hash(first..first + some.len()));
    });
    level
}

#[derive(Debug, Clone)]
pub struct AccountTree {
    pub grouping: Grouping,
    /// From the roots of the groups up.
    levels: Levels,
}

impl AccountTree {
    /// One that has yet to [take](Self::take) the subtrees of its `count` accounts.
    pub fn awaiting(count: u32) -> Self {
        Self { grouping: Grouping::of(count), levels: Levels::new(Vec::new()) }
    }

    /// The tree over all `records`.
    pub fn over(records: &Pages, widths: &KeyWidths) -> Self {
        let (count, grouping) = (records.len(), Grouping::of(records.len()));
        let roots = level(grouping.groups(count) as usize, |groups| {
            let ends = [groups.start, groups.end - 1].map(|it| grouping.members(it as u32, count));
            let numbers = ends[0].start..ends[1].end;
            grouping.roots(numbers.map(|at| widths.leaf(at, records.entry(at))))
        });
        Self::above(grouping, roots)
    }

    /// The tree over the `roots` of all groups.
    pub fn above(grouping: Grouping, roots: Vec<Hash>) -> Self {
        let levels = Levels::built_by(roots, |below| {
            level(below.len().div_ceil(2), |up| {
                merkle::parents(&below[2 * up.start..below.len().min(2 * up.end)])
            })
        });
        Self { grouping, levels }
    }

    pub fn root(&self) -> Hash {
        self.levels.root()
    }

    /// The path from the account `number` to the root.
    pub fn path(&self, records: &Pages, widths: &KeyWidths, number: u32) -> Vec<Hash> {
        let group = self.grouping.group(number);
        let members = self.grouping.members(group, records.len());
        let place = (number - members.start) as usize;
        let leaves = merkle::leaves(members.map(|at| widths.leaf(at, records.entry(at))));
        [Levels::new(leaves).path(place), self.levels.path(group as usize)].concat()
    }

    /// Drops the levels that a tree over `count` accounts does not keep. Earlier patches no longer fit it.
    pub fn trim(&mut self, count: u32) {
        while self.grouping.0 < Grouping::of(count).0 {
            self.levels.drop_leaves();
            self.grouping.0 += 1;
        }
    }

    /// A subtree's place in the lowest level that is kept, and the level of its root.
    fn place(&self, Subtree { accounts, height }: &Subtree) -> (Range<usize>, usize) {
        let (start, end) =
            (self.grouping.group(accounts.start), self.grouping.groups(accounts.end));
        (start as usize..end as usize, (height - self.grouping.0) as usize)
    }

    /// Takes the nodes of `subtree` from the `levels` over its groups. There are `count` accounts in all.
    pub fn take(&mut self, subtree: &Subtree, levels: &Levels, count: u32) {
        let ((groups, top), tree) = (self.place(subtree), &mut self.levels);
        tree.resize(self.grouping.groups(count) as usize);
        let own = groups.len().next_power_of_two().ilog2() as usize;
        for level in 0..=own {
            let nodes = levels.level(level);
            tree.level_mut(level)[groups.start >> level..][..nodes.len()].copy_from_slice(nodes);
        }
        // The last one may be short, and then has its root at its top levels too.
        tree.rehash(groups, own..top);
    }

    /// Hashes the nodes above the `subtrees` that it has taken.
    pub fn join<'a>(&mut self, subtrees: impl Iterator<Item = &'a Subtree>) {
        let lowest = subtrees.map(|it| self.place(it).1).min().unwrap_or(0);
        self.levels.rehash(0..self.levels.size() as usize, lowest..usize::MAX);
    }

    pub fn root_of(&self, subtree: &Subtree) -> Hash {
        let (groups, top) = self.place(subtree);
        // A tree that is lower than the subtree is all of it.
        self.levels.level(top).get(groups.start >> top).copied().unwrap_or_else(|| self.root())
    }
}

/// The nodes that one block changes.
#[derive(Debug, Clone)]
pub struct Patch {
    grouping: Grouping,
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
        AccountTree { grouping, levels: tree }: &AccountTree,
        size: u32,
        groups: &[Group<'_>],
        hash: impl Fn(&[Group<'_>]) -> Vec<Hash> + Sync,
    ) -> Self {
        let width = grouping.groups(size);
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
        Self { grouping: *grouping, size, root: root.unwrap_or_else(|| tree.root()), changes }
    }

    pub fn tree(&self) -> keyturn_chain::Tree {
        keyturn_chain::Tree { size: self.size, root: self.root }
    }

    pub fn apply(self, AccountTree { grouping, levels: tree }: &mut AccountTree) {
        assert_eq!(self.grouping, *grouping, "a patch is for one tree");
        tree.resize(grouping.groups(self.size) as usize);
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

#[cfg(test)]
mod tests {
    use keyturn_chain::{AccountId, Amount};
    use rand::prelude::*;

    use super::*;
    use crate::accounts::{AccountKeys, Accounts};

    #[test]
    fn roots_and_paths_are_those_of_the_whole_tree_as_it_grows_and_drops_levels() {
        let mut rng = StdRng::seed_from_u64(0);
        let (mut live, mut redone) = (Accounts::first([]).unwrap(), Accounts::first([]).unwrap());
        let mut stale = std::collections::BTreeSet::new();
        while live.records.len() < 40 * MOST_GROUPS {
            let old = live.records.len();
            let count = old + rng.random_range(1..60);
            let numbers =
                Vec::from_iter((0..count).filter(|at| *at >= old || rng.random_bool(0.1)));
            let records = Vec::from_iter(numbers.iter().map(|&at| {
                let id = AccountId(Hash::raw(&at.to_le_bytes()).0);
                (at, Record::new(id, AccountKeys::Ed25519(id.0), Amount(count.into())))
            }));
            let change = live.change(records, 0);
            let patch = live.hash(&change);
            redone.apply(change.clone(), None);
            live.apply(change, Some(patch));
            stale.extend(numbers);

            let Accounts { records, widths, .. } = &live;
            let whole = Levels::new(merkle::leaves(widths.leaves(0, records.entries())));
            let mut trees = vec![live.tree.clone(), AccountTree::over(records, widths)];
            if rng.random_bool(0.3) {
                redone.repair(&Vec::from_iter(std::mem::take(&mut stale)));
                trees.push(redone.tree.clone());
            }
            let mut taken = AccountTree::awaiting(count);
            let subtree =
                |first: u32| Subtree { accounts: first..count.min(first + 32), height: 5 };
            let subtrees = Vec::from_iter((0..count).step_by(32).map(subtree));
            for subtree in &subtrees {
                let leaves = subtree.accounts.clone().map(|at| widths.leaf(at, records.entry(at)));
                let levels = Levels::new(taken.grouping.roots(leaves));
                assert_eq!(levels.root(), live.tree.root_of(subtree));
                taken.take(subtree, &levels, count);
            }
            taken.join(subtrees.iter());
            for tree in trees.iter().chain([&taken]) {
                assert_eq!((tree.root(), tree.grouping), (whole.root(), Grouping::of(count)));
                for at in [0, rng.random_range(0..count), count - 1] {
                    assert_eq!(tree.path(records, widths, at), whole.path(at as usize));
                }
            }
        }
        assert_eq!(live.tree.grouping, Grouping(5));
    }
}
