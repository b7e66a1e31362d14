//! The RFC 9162 tree over all accounts, kept whole so that a block hashes only what it touches.

use std::ops::Range;

use keyturn_chain::merkle::{self, Levels};
use keyturn_crypto::Hash;

use crate::parallel;

/// Enough hashes to be worth handing to another core.
pub const HASHES_A_JOB: usize = 2048;

/// The nodes that one block changes, level by level from the leaves, each level in order.
#[derive(Debug, Clone)]
pub struct Patch {
    size: u32,
    root: Hash,
    levels: Vec<Vec<(u32, Hash)>>,
}

impl Patch {
    /// Works out what new values of `leaves`, given in order, do to `tree`. It may grow to `size`.
    pub fn new(tree: &Levels, size: u32, leaves: Vec<(u32, Hash)>) -> Self {
        let (mut levels, mut width) = (vec![leaves], size);
        while width > 1 {
            let children = tree.level(levels.len() - 1);
            let changed = levels.last().expect("the leaves are a level");
            let parents = parallel::flat_map(&pairs(children, width, changed), HASHES_A_JOB, hash);
            levels.push(parents);
            width = width.div_ceil(2);
        }
        let top = levels.last().and_then(|top| top.first());
        Self { size, root: top.map_or_else(|| tree.root(), |(_, root)| *root), levels }
    }

    pub fn tree(&self) -> keyturn_chain::Tree {
        keyturn_chain::Tree { size: self.size, root: self.root }
    }

    pub fn apply(self, tree: &mut Levels) {
        tree.resize(self.size as usize);
        for (up, changed) in self.levels.into_iter().enumerate() {
            let level = tree.level_mut(up);
            changed.into_iter().for_each(|(index, hash)| level[index as usize] = hash);
        }
    }
}

/// A parent's index and its children. The last parent of a level may have only one.
type Pair = (u32, Hash, Option<Hash>);

/// Reading all siblings before any hashing lets the processor overlap their cache misses.
fn pairs(old: &[Hash], width: u32, changed: &[(u32, Hash)]) -> Vec<Pair> {
    let pair = |siblings: &[(u32, Hash)]| match *siblings {
        [(index, left), (_, right)] => (index / 2, left, Some(right)),
        [(index, right)] if index % 2 == 1 => (index / 2, old[index as usize - 1], Some(right)),
        [(index, left)] => (index / 2, left, (index + 1 < width).then(|| old[index as usize + 1])),
        _ => unreachable!("a parent has one or two children"),
    };
    changed.chunk_by(|a, b| a.0 / 2 == b.0 / 2).map(pair).collect()
}

fn hash(pairs: &[Pair]) -> Vec<(u32, Hash)> {
    let parent = |(index, left, right): &Pair| {
        (*index, right.as_ref().map_or(*left, |right| merkle::node(left, right)))
    };
    pairs.iter().map(parent).collect()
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
