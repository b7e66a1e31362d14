//! RFC 9162 Merkle trees.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::Hash;

use crate::Rejection;

/// The hash of the leaf whose data is `value`'s canonical encoding.
pub fn leaf<T: BorshSerialize + ?Sized>(value: &T) -> Hash {
    Hash::prefixed(0, value)
}

pub fn node(left: &Hash, right: &Hash) -> Hash {
    let mut bytes = [1; 65];
    bytes[1..33].copy_from_slice(&left.0);
    bytes[33..].copy_from_slice(&right.0);
    Hash::raw(&bytes)
}

/// [`leaf`] of each value, faster than one by one.
pub fn leaves<T: BorshSerialize>(values: impl IntoIterator<Item = T>) -> Vec<Hash> {
    Hash::each_prefixed(0, values)
}

/// The level above `level`: the [`node`] of each pair, and a last one with no sibling as it is.
pub fn parents(level: &[Hash]) -> Vec<Hash> {
    let (pairs, lone) = level.as_chunks();
    let mut parents = Hash::each_prefixed(1, pairs.iter().map(|[left, right]| (left, right)));
    parents.extend(lone);
    parents
}

pub fn empty_root() -> Hash {
    Hash::raw(&[])
}

/// The root over leaf hashes.
pub fn root(leaves: impl IntoIterator<Item = Hash>) -> Hash {
    leaves.into_iter().collect::<Frontier>().root()
}

/// The root that `path` leads to from leaf `index` of a tree of `size` leaves (RFC 9162, 2.1.3.2).
pub fn climb(leaf: Hash, index: u64, size: u64, path: &[Hash]) -> Result<Hash, Rejection> {
    if index >= size {
        return Err(Rejection::Path);
    }
    let (mut hash, mut index, mut last) = (leaf, index, size - 1);
    let mut path = path.iter();
    while last > 0 {
        if index % 2 == 1 {
            hash = node(path.next().ok_or(Rejection::Path)?, &hash);
        } else if index < last {
            hash = node(&hash, path.next().ok_or(Rejection::Path)?);
        }
        index /= 2;
        last /= 2;
    }
    if path.next().is_some() { Err(Rejection::Path) } else { Ok(hash) }
}

/// Checks that `path` leads from leaf `index` of `size` leaves to `root`.
pub fn verify(
    leaf: Hash,
    index: u64,
    size: u64,
    path: &[Hash],
    root: &Hash,
) -> Result<(), Rejection> {
    if climb(leaf, index, size, path)? == *root { Ok(()) } else { Err(Rejection::Path) }
}

/// The right edge of a growing tree: enough to append and to give the root.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Frontier {
    size: u64,
    peaks: Vec<Hash>,
}

impl Frontier {
    /// The leaves under each peak of a tree of `size` leaves, from the left.
    pub fn peak_ranges(size: u64) -> impl Iterator<Item = Range<u64>> {
        let widths = (0..u64::BITS).rev().map(|bit| 1 << bit).filter(move |width| size & width > 0);
        widths.scan(0, |start, width| Some(std::mem::replace(start, *start + width)..*start))
    }

    /// `None` unless there is one peak for each of [`Self::peak_ranges`].
    pub fn from_peaks(size: u64, peaks: Vec<Hash>) -> Option<Self> {
        Some(Self { size, peaks }).filter(Self::is_whole)
    }

    pub fn peaks(&self) -> &[Hash] {
        &self.peaks
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn push(&mut self, leaf: Hash) {
        self.push_subtree(leaf, 0);
    }

    /// [`Self::push`] of each, faster than one by one.
    pub fn push_all(&mut self, mut leaves: &[Hash]) {
        while !leaves.is_empty() {
            let height = self.size.trailing_zeros().min(leaves.len().ilog2());
            let some = leaves.split_off(..1 << height).expect("so many are left");
            let top = (0..height).fold(some.to_vec(), |level, _| parents(&level));
            self.push_subtree(top[0], height);
        }
    }

    /// Whether it has one peak for each of [`Self::peak_ranges`]. Only then does its root prove them.
    pub fn is_whole(&self) -> bool {
        self.peaks.len() == self.size.count_ones() as usize
    }

    /// Adds the `2^height` leaves under `root`. The size must be a multiple of their number.
    fn push_subtree(&mut self, root: Hash, height: u32) {
        let merged =
            self.peaks.len().saturating_sub((self.size >> height).trailing_ones() as usize);
        let peak = self.peaks.drain(merged..).rfold(root, |right, left| node(&left, &right));
        self.peaks.push(peak);
        self.size += 1 << height;
    }

    pub fn root(&self) -> Hash {
        let peaks = self.peaks.iter().rev().copied();
        peaks.reduce(|right, left| node(&left, &right)).unwrap_or_else(empty_root)
    }
}

impl FromIterator<Hash> for Frontier {
    fn from_iter<I: IntoIterator<Item = Hash>>(leaves: I) -> Self {
        let mut frontier = Self::default();
        leaves.into_iter().for_each(|leaf| frontier.push(leaf));
        frontier
    }
}

/// A whole tree, from which paths are read.
#[derive(Debug, Clone)]
pub struct Levels(Vec<Vec<Hash>>);

impl Levels {
    pub fn new(leaves: Vec<Hash>) -> Self {
        let size = leaves.len();
        let mut levels = Self(vec![leaves]);
        levels.resize(size);
        levels.rehash(0..size, 0..usize::MAX);
        levels
    }

    /// [`Self::new`], where `above` gives the [`parents`] of a level.
    pub fn built_by(leaves: Vec<Hash>, above: impl Fn(&[Hash]) -> Vec<Hash>) -> Self {
        Self(std::iter::successors(Some(leaves), |it| (it.len() > 1).then(|| above(it))).collect())
    }

    /// The tree over the leaves of `subtrees`. All have one size, which is a power of two, except
    /// that the last may be smaller.
    pub fn joined(mut subtrees: Vec<Self>) -> Self {
        if subtrees.len() < 2 {
            return subtrees.pop().unwrap_or_else(|| Self::new(Vec::new()));
        }
        let height = subtrees[0].0.len() - 1;
        // The root of a lower subtree has no sibling, and so rises as it is.
        let level = |up: usize| {
            Vec::from_iter(subtrees.iter().map(|Self(own)| &own[up.min(own.len() - 1)][..]))
                .concat()
        };
        let mut levels = Vec::from_iter((0..height).map(level));
        levels.extend(Self::new(level(height)).0);
        Self(levels)
    }

    /// Makes room for `size` leaves. The caller then sets or rehashes the new nodes.
    pub fn resize(&mut self, size: usize) {
        self.0.resize(size.next_power_of_two().ilog2() as usize + 1, Vec::new());
        for (up, level) in self.0.iter_mut().enumerate() {
            level.resize(size.div_ceil(1 << up), Hash::default());
        }
    }

    /// Makes it the tree over its leaves' parents, which has the same root.
    pub fn drop_leaves(&mut self) {
        if self.0.len() > 1 {
            self.0.remove(0);
        }
    }

    /// For each of `levels` in turn, hashes its nodes over `leaves` into the level above.
    pub fn rehash(&mut self, leaves: Range<usize>, levels: Range<usize>) {
        for up in levels.start..levels.end.min(self.0.len() - 1) {
            let (below, above) = self.0.split_at_mut(up + 1);
            let (first, end) = (leaves.start >> (up + 1), leaves.end.div_ceil(2 << up));
            let children = &below[up][2 * first..below[up].len().min(2 * end)];
            above[0][first..end].copy_from_slice(&parents(children));
        }
    }

    /// The nodes `up` levels above the leaves. There are none above the root.
    pub fn level(&self, up: usize) -> &[Hash] {
        self.0.get(up).map_or(&[], Vec::as_slice)
    }

    pub fn level_mut(&mut self, up: usize) -> &mut [Hash] {
        &mut self.0[up]
    }

    pub fn size(&self) -> u64 {
        self.0[0].len() as u64
    }

    pub fn root(&self) -> Hash {
        self.0.last().and_then(|top| top.first().copied()).unwrap_or_else(empty_root)
    }

    pub fn path(&self, index: usize) -> Vec<Hash> {
        let siblings = self.0.iter().enumerate().map(|(up, level)| level.get((index >> up) ^ 1));
        siblings.flatten().copied().collect()
    }
}
