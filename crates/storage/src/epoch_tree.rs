//! The tree over the roots of the epochs that have ended, as far as a store knows it.

use std::ops::Range;

use keyturn_chain::merkle::{self, Frontier};
use keyturn_crypto::Hash;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct EpochTree {
    /// The epoch of the first of `roots`: the one after the store's gap, or 0.
    pub first: u64,
    pub roots: Vec<Hash>,
    /// As [`Gap::sealed`](crate::Gap::sealed). It stands in for the roots in the gap.
    pub skipped_to: Option<Frontier>,
}

impl EpochTree {
    /// The right edge of the tree over all of them.
    pub fn frontier(&self) -> Option<Frontier> {
        let size = self.first + self.roots.len() as u64;
        let peaks = Frontier::peak_ranges(size).map(|epochs| self.subtree(epochs));
        Frontier::from_peaks(size, peaks.collect::<Option<_>>()?)
    }

    /// The path of `epoch` in the tree over the first `size` epochs.
    pub fn path(&self, epoch: u64, size: u64) -> Option<Vec<Hash>> {
        let (mut around, mut path) = (0..size, Vec::new());
        while let Some((left, right)) = halves(&around) {
            let (own, sibling) = if left.contains(&epoch) { (left, right) } else { (right, left) };
            path.insert(0, self.subtree(sibling)?);
            around = own;
        }
        Some(path)
    }

    fn subtree(&self, epochs: Range<u64>) -> Option<Hash> {
        if let Some(start) = epochs.start.checked_sub(self.first) {
            let roots = self.roots.get(start as usize..(epochs.end - self.first) as usize)?;
            return Some(merkle::root(merkle::leaves(roots)));
        }
        let frontier = self.skipped_to.as_ref()?;
        if let Some(at) = Frontier::peak_ranges(frontier.size()).position(|peak| peak == epochs) {
            return frontier.peaks().get(at).copied();
        }
        let (left, right) = halves(&epochs)?;
        Some(merkle::node(&self.subtree(left)?, &self.subtree(right)?))
    }
}

/// The leaves under a node's two children, unless it is a leaf.
fn halves(leaves: &Range<u64>) -> Option<(Range<u64>, Range<u64>)> {
    let middle =
        leaves.start + (1 << (leaves.end - leaves.start).checked_sub(1)?.checked_ilog2()?);
    Some((leaves.start..middle, middle..leaves.end))
}

#[cfg(test)]
mod tests {
    use keyturn_chain::merkle::Levels;

    use super::*;

    #[test]
    fn a_tree_with_a_gap_gives_the_whole_trees_paths_for_every_epoch_since_the_skip() {
        let roots: Vec<_> = (0..20).map(|epoch| Hash::raw(&[epoch])).collect();
        let leaves = |size: usize| merkle::leaves(&roots[..size]);
        for skip in 0..20 {
            for first in 0..=skip {
                let skipped_to = Some(leaves(skip).into_iter().collect());
                let tree =
                    EpochTree { first: first as u64, roots: roots[first..].into(), skipped_to };
                assert_eq!(tree.frontier(), Some(leaves(20).into_iter().collect()));
                for (epoch, size) in
                    (first..20).flat_map(|at| (at + 1..=20).map(move |to| (at, to)))
                {
                    let (path, whole) =
                        (tree.path(epoch as u64, size as u64), Levels::new(leaves(size)));
                    assert!(path.is_some() || (0 < first && epoch < skip));
                    assert!(path.is_none_or(|path| path == whole.path(epoch)));
                }
            }
        }
    }
}
