//! The Merkle trees of a body. Each core hashes whole subtrees, which stay in its cache.

use borsh::BorshSerialize;
use keyturn_chain::Tree;
use keyturn_chain::merkle::{self, Levels};
use keyturn_crypto::Hash;

use crate::parallel;

/// A power of two, so that each chunk of leaves lies under one node.
const SUBTREE_LEAVES: usize = 2048;

/// The whole tree over `items`, from which paths are read.
pub fn levels<T: BorshSerialize + Sync>(items: &[T]) -> Levels {
    let subtree = |some: &[T]| vec![Levels::new(merkle::leaves(some))];
    Levels::joined(parallel::flat_map(items, SUBTREE_LEAVES, subtree))
}

/// [`Tree::of`].
pub fn tree<T: BorshSerialize + Sync>(items: &[T]) -> Tree {
    tree_by(items, |some| merkle::leaves(some))
}

/// The tree over the `leaves` of `items`.
pub fn tree_by<T: Sync>(items: &[T], leaves: impl Fn(&[T]) -> Vec<Hash> + Sync + Send) -> Tree {
    let root = |some: &[T]| vec![Levels::new(leaves(some)).root()];
    let root = merkle::root(parallel::flat_map(items, SUBTREE_LEAVES, root));
    Tree { size: items.len() as u32, root }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subtrees_give_the_same_root_and_paths_as_one_tree() {
        let near = |edge: usize| [edge - 1, edge, edge + 1, edge + 2, edge + 700];
        for size in (1..6).flat_map(|count| near(count * SUBTREE_LEAVES)).chain(0..4) {
            let items = Vec::from_iter(0..size as u32);
            let (whole, joined) = (Levels::new(merkle::leaves(&items)), levels(&items));
            assert_eq!([tree(&items), Tree::over(&joined)], [Tree::over(&whole); 2]);
            assert!((0..size).all(|at| joined.path(at) == whole.path(at)), "{size} leaves");
        }
    }
}
