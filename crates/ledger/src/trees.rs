//! The Merkle trees of a body. Each core hashes whole subtrees, which stay in its cache.

use borsh::BorshSerialize;
use keyturn_chain::merkle::{self, Levels};
use keyturn_chain::{EnclosureTrees, Enclosures, Envelope, Outcome, Transfer, Tree};
use keyturn_crypto::Hash;

use crate::clear::Gist;
use crate::{Overview, parallel};

/// A power of two, so that each chunk of leaves lies under one node.
const SUBTREE_LEAVES: usize = 1024;

/// The tree over what a body lists, in the parts in which it was hashed.
#[derive(Debug, Clone)]
pub struct Subtrees(Vec<Levels>);

impl Subtrees {
    /// Over the leaves of all `lists`, in order.
    pub fn over(lists: &[impl AsRef<[Hash]> + Sync]) -> Self {
        let (mut jobs, mut count) = (Vec::<Vec<&[Hash]>>::new(), 0);
        for mut list in lists.iter().map(AsRef::as_ref) {
            while !list.is_empty() {
                let room = SUBTREE_LEAVES - count % SUBTREE_LEAVES;
                let some = list.split_off(..room.min(list.len())).expect("so many are left");
                match jobs.last_mut().filter(|_| room < SUBTREE_LEAVES) {
                    Some(job) => job.push(some),
                    None => jobs.push(vec![some]),
                }
                count += some.len();
            }
        }
        Self(parallel::map_jobs(count, jobs, |pieces| Levels::new(pieces.concat())))
    }

    pub fn tree(&self) -> Tree {
        let size = self.0.iter().map(Levels::size).sum::<u64>() as u32;
        Tree { size, root: merkle::root(self.0.iter().map(Levels::root)) }
    }

    /// The whole tree, from which paths are read.
    pub fn join(self) -> Levels {
        Levels::joined(self.0)
    }
}

/// The whole tree over what a body lists, and the [`gists`] and the overview of that.
pub fn listed(transfers: &[(Transfer, Outcome)]) -> (Levels, Vec<Vec<Gist>>, Overview) {
    let each = each_chunk(transfers, |some| {
        (Levels::new(merkle::leaves(some)), (gists_of(some), Overview::of(some)))
    });
    let (subtrees, (gists, parts)): (_, (_, Vec<_>)) = each.into_iter().unzip();
    let mut overview = Overview::with_capacity(transfers.len());
    parts.into_iter().for_each(|part| overview.append(part));
    (Levels::joined(subtrees), gists, overview)
}

/// The gists of what a body lists, in lists that cores can share.
pub fn gists(transfers: &[(Transfer, Outcome)]) -> Vec<Vec<Gist>> {
    each_chunk(transfers, gists_of)
}

fn gists_of(transfers: &[(Transfer, Outcome)]) -> Vec<Gist> {
    Gist::of_each(transfers.iter().map(|(transfer, _)| &transfer.order))
}

fn each_chunk<T: Sync, U: Send>(items: &[T], map: impl Fn(&[T]) -> U + Sync + Send) -> Vec<U> {
    parallel::map_jobs(items.len(), items.chunks(SUBTREE_LEAVES).collect(), map)
}

/// [`Tree::of`].
pub fn tree<T: BorshSerialize + Sync>(items: &[T]) -> Tree {
    let roots = each_chunk(items, |some| Levels::new(merkle::leaves(some)).root());
    Tree { size: items.len() as u32, root: merkle::root(roots) }
}

/// [`Enclosures::trees`]. Envelopes are few and long, so cores share them in short lists.
pub fn of_enclosures(enclosures: &Enclosures) -> Option<EnclosureTrees> {
    const ENVELOPES_A_JOB: usize = 64;
    let letters = enclosures.envelopes.iter().map(|it| it.letters.len()).sum();
    enclosures.trees_with(|envelopes| {
        let jobs = envelopes.chunks(ENVELOPES_A_JOB).collect();
        let leaves = parallel::map_jobs(letters, jobs, |some: &[Envelope]| merkle::leaves(some));
        Subtrees::over(&leaves).tree()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subtrees_give_the_same_root_and_paths_as_one_tree() {
        let near = |edge: usize| [edge - 1, edge, edge + 1, edge + 2, edge + 700];
        for size in (1..6).flat_map(|count| near(count * SUBTREE_LEAVES)).chain(0..4) {
            let items = Vec::from_iter(0..size as u32);
            let leaves = merkle::leaves(&items);
            let subtrees = Subtrees::over(&Vec::from_iter(leaves.chunks(1 + size % 1500)));
            let (whole, joined) = (Levels::new(leaves), subtrees.clone().join());
            assert_eq!(
                [tree(&items), subtrees.tree(), Tree::over(&joined)],
                [Tree::over(&whole); 3]
            );
            assert!((0..size).all(|at| joined.path(at) == whole.path(at)), "{size} leaves");
        }
    }
}
