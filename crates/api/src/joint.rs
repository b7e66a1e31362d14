//! One proof for all the receipts of a frame.
//!
//! A request's payments lie side by side in a block, so their paths are mostly hashes that the client
//! can work out itself. It gets only the rest, hashes each node of the tree once, and reads each
//! receipt's own path from the result (journal/entry-node.md).

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::merkle::{self, Levels};
use keyturn_chain::{Contents, Header, Outcome, Receipt, Rejection, Transfer, Tree};
use keyturn_crypto::Hash;

use crate::{ApiError, LogProofs, Receipts};

/// A frame of the answer to a submission with `?joint_proofs=true`. All kinds but `Joint` are those
/// of [`Progress`](crate::Progress).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum JointProgress {
    Committed(Box<Receipts>),
    Failed(Vec<(u32, ApiError)>),
    Joint(Box<JointReceipts>),
    Logged(Box<LogProofs>),
}

/// As [`Receipts`], with one proof in place of the paths.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct JointReceipts {
    pub header: Header,
    pub contents: Contents,
    pub listings: Vec<(u32, Listing)>,
    /// The siblings of the listed leaves and of the nodes above them, except those that the client
    /// can work out from the listed leaves. They go level by level from the leaves up, and from the left.
    pub siblings: Vec<Hash>,
}

/// An [`Inclusion`](crate::Inclusion) without its path.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Listing {
    pub other: Option<Box<Transfer>>,
    pub outcome: Outcome,
    pub position: u32,
}

impl JointReceipts {
    /// `levels` is the tree over the transfers of the block.
    pub fn new(
        header: Header,
        contents: Contents,
        levels: &Levels,
        listings: Vec<(u32, Listing)>,
    ) -> Self {
        let siblings = siblings(levels, listings.iter().map(|(_, it)| it.position).collect());
        Self { header, contents, listings, siblings }
    }

    /// Each index with its receipt, once all are checked as by [`Receipt::check_inclusion`]. `listed`
    /// has the submitted payment of each listing, as the block would list it.
    pub fn check(self, listed: Vec<Transfer>) -> Result<Vec<(u32, Receipt)>, Rejection> {
        let Self { header, contents, listings, siblings } = self;
        assert_eq!(listed.len(), listings.len(), "each listing has its payment");
        contents.check(&header)?;
        let receipt = |((index, Listing { other, outcome, position }), own)| {
            let (transfer, header) = (other.map_or(own, |other| *other), header.clone());
            (index, Receipt { transfer, outcome, position, path: Vec::new(), contents, header })
        };
        let mut receipts: Vec<_> = listings.into_iter().zip(listed).map(receipt).collect();
        let leaf = |it: &Receipt| (it.position, merkle::leaf(&(&it.transfer, it.outcome)));
        let leaves = receipts.iter().map(|(_, receipt)| leaf(receipt)).collect();
        let tree = PartialTree::check(contents.transfers, leaves, &siblings)?;
        receipts.iter_mut().for_each(|(_, receipt)| receipt.path = tree.path(receipt.position));
        Ok(receipts)
    }
}

fn siblings(levels: &Levels, known: Vec<u32>) -> Vec<Hash> {
    siblings_in(levels.size() as usize, |up, index| levels.level(up)[index], known)
}

/// The proof of the `known` leaves, in a tree of `size` leaves. `node` takes a level and a place in it.
pub(crate) fn siblings_in(
    size: usize,
    mut node: impl FnMut(usize, usize) -> Hash,
    mut known: Vec<u32>,
) -> Vec<Hash> {
    known.sort_unstable();
    let mut siblings = Vec::new();
    for (up, width) in (0..).map(|up| size.div_ceil(1 << up)).take_while(|it| *it > 1).enumerate() {
        known.dedup();
        let lone = known.chunk_by(|left, right| left / 2 == right / 2).filter(|it| it.len() == 1);
        let wanted = lone.map(|lone| lone[0] as usize ^ 1).filter(|index| *index < width);
        siblings.extend(wanted.map(|index| node(up, index)));
        known.iter_mut().for_each(|index| *index /= 2);
    }
    siblings
}

/// The nodes of a tree from some of its leaves up to the root.
pub(crate) struct PartialTree {
    /// The positions of the leaves, in order. They are the first of `nodes`.
    leaves: Vec<u32>,
    nodes: Vec<Node>,
    depth: usize,
}

/// A node below the root.
struct Node {
    /// The last of a level may have none.
    sibling: Option<Hash>,
    /// A place in `nodes`, or just past them for the root.
    parent: usize,
}

impl PartialTree {
    /// Checks that `level`, which has leaves by their positions, and exactly `siblings` make `tree`.
    pub fn check(
        tree: Tree,
        mut level: Vec<(u32, Hash)>,
        siblings: &[Hash],
    ) -> Result<Self, Rejection> {
        level.sort_unstable_by_key(|(position, _)| *position);
        level.dedup();
        let leaves: Vec<_> = level.iter().map(|(position, _)| *position).collect();
        let is_inside = leaves.last().is_some_and(|last| *last < tree.size);
        if !is_inside || !leaves.is_sorted_by(|left, right| left < right) {
            return Err(Rejection::Path);
        }
        let (mut nodes, mut siblings) = (Vec::new(), siblings.iter());
        let (mut width, mut depth) = (tree.size, 0);
        while width > 1 {
            let (mut above, start) = (Vec::new(), nodes.len() + level.len());
            for children in level.chunk_by(|left, right| left.0 / 2 == right.0 / 2) {
                let ((index, own), parent) = (children[0], start + above.len());
                let sibling = match children.get(1) {
                    Some((_, right)) => Some(*right),
                    None if index ^ 1 < width => Some(*siblings.next().ok_or(Rejection::Path)?),
                    None => None,
                };
                let seen_by_each = [sibling, Some(own)].into_iter().take(children.len());
                nodes.extend(seen_by_each.map(|sibling| Node { sibling, parent }));
                let hash = match sibling {
                    Some(right) if index % 2 == 0 => merkle::node(&own, &right),
                    Some(left) => merkle::node(&left, &own),
                    None => own,
                };
                above.push((index / 2, hash));
            }
            (level, width, depth) = (above, width.div_ceil(2), depth + 1);
        }
        let is_proved = level == [(0, tree.root)] && siblings.next().is_none();
        is_proved.then_some(Self { leaves, nodes, depth }).ok_or(Rejection::Path)
    }

    fn path(&self, position: u32) -> Vec<Hash> {
        let leaf = self.leaves.binary_search(&position).expect("it is one of the leaves");
        let climb = std::iter::successors(self.nodes.get(leaf), |it| self.nodes.get(it.parent));
        let mut path = Vec::with_capacity(self.depth);
        path.extend(climb.filter_map(|node| node.sibling));
        path
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn levels(size: u32) -> Levels {
        Levels::new(merkle::leaves(0..size))
    }

    fn leaves(positions: &[u32]) -> Vec<(u32, Hash)> {
        positions.iter().map(|position| (*position, merkle::leaf(position))).collect()
    }

    #[test]
    fn any_leaves_of_any_small_tree_get_their_own_paths_and_no_sibling_can_change() {
        for size in 1..=11 {
            let levels = levels(size);
            for choice in 1..1_u32 << size {
                let positions: Vec<_> =
                    (0..size).rev().filter(|at| choice >> at & 1 == 1).collect();
                let proof = siblings(&levels, positions.clone());
                let check = |proof: &[_]| {
                    PartialTree::check(Tree::over(&levels), leaves(&positions), proof)
                };
                let tree = check(&proof).unwrap();
                assert!(positions.iter().all(|&at| tree.path(at) == levels.path(at as usize)));
                for at in 0..proof.len() {
                    let mut forged = proof.clone();
                    forged[at].0[0] ^= 1;
                    assert!(check(&forged).is_err() && check(&proof[..at]).is_err());
                }
                assert!(check(&[&proof[..], &[Hash::default()]].concat()).is_err());
            }
        }
    }

    #[test]
    fn a_position_may_repeat_only_with_the_same_leaf_and_none_may_lie_outside() {
        let levels = levels(5);
        let proof = siblings(&levels, vec![4, 4]);
        let check = |leaves| PartialTree::check(Tree::over(&levels), leaves, &proof).is_ok();
        let (true_leaf, forged) = (merkle::leaf(&4_u32), merkle::leaf(&9_u32));
        assert!(check(vec![(4, true_leaf), (4, true_leaf)]));
        for second in [(4, forged), (5, forged), (u32::MAX, true_leaf)] {
            assert!(!check(vec![(4, true_leaf), second]) && !check(vec![second, (4, true_leaf)]));
        }
        assert!(!check(vec![(5, true_leaf)]) && !check(Vec::new()));
    }

    #[test]
    fn a_run_of_leaves_needs_at_most_two_hashes_a_level() {
        assert!(siblings(&levels(50_000), (12_345..14_000).collect()).len() <= 2 * 16);
    }
}
