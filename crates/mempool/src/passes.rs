//! To whom a busy entry node passes its excess, and what it has passed (journal/broadcast.md).

use std::collections::{BTreeMap, HashSet};

use keyturn_chain::{Height, Transfer, ValidatorId};

use super::{BatchStore, OfferName, REOFFER_BLOCKS};

/// A peer that has lost transfers is passed none for this long.
const LOST_BLOCKS: u64 = 64;

#[derive(Debug)]
struct Pass {
    peer: ValidatorId,
    /// The height whose block should hold it.
    due: Height,
    /// The open height when it left.
    left_at: Height,
    /// Whether the peer's lane has held any transfers since, which may be these.
    is_answered: bool,
    transfers: Vec<Transfer>,
}

#[derive(Debug, Default)]
pub struct Passes {
    open: Height,
    passes: Vec<Pass>,
    /// The peers that may take some: first the near ones, and how many of those there are.
    peers: Vec<ValidatorId>,
    near: usize,
    turn: usize,
    /// The bytes that each has been passed at this height.
    passed: BTreeMap<ValidatorId, usize>,
    /// Until when each that has lost transfers gets no more.
    lost_until: BTreeMap<ValidatorId, Height>,
}

impl Passes {
    /// Opens a height at which these peers are fit to take transfers.
    pub fn advance(&mut self, open: Height, near: Vec<ValidatorId>, far: Vec<ValidatorId>) {
        self.passes.retain(|pass| pass.due + REOFFER_BLOCKS >= open);
        self.lost_until.retain(|_, until| *until > open);
        self.passed.clear();
        (self.open, self.near, self.peers) = (open, near.len(), [near, far].concat());
    }

    /// The peer whose turn it is, and how many of its `quota` of bytes a height are left. A far one
    /// comes only once no near one is left, and one that has lost transfers only if this node
    /// `has_no_lane` and no other peer. Only a peer whose link `is_open` counts.
    pub fn next_peer(
        &mut self,
        quota: usize,
        has_no_lane: bool,
        is_open: impl Fn(ValidatorId) -> bool,
    ) -> Option<(ValidatorId, usize)> {
        self.turn += 1;
        let room = |id: &ValidatorId| quota.saturating_sub(self.passed.get(id).map_or(0, |it| *it));
        let is_trusted = |id: &ValidatorId| !self.lost_until.contains_key(id);
        let is_desperate = has_no_lane && !self.peers.iter().any(is_trusted);
        let in_turn = |peers: &[ValidatorId]| {
            let fit = peers.iter().filter(|id| room(id) > 0 && (is_desperate || is_trusted(id)));
            let fit = Vec::from_iter(fit.filter(|id| is_open(**id)));
            Some(*fit[self.turn.checked_rem(fit.len())?])
        };
        let (near, far) = self.peers.split_at(self.near);
        in_turn(near).or_else(|| in_turn(far)).map(|id| (id, room(&id)))
    }

    pub fn add(&mut self, peer: ValidatorId, due: Height, transfers: Vec<Transfer>) {
        *self.passed.entry(peer).or_default() += super::queue::size(&transfers);
        self.passes.push(Pass { peer, due, left_at: self.open, is_answered: false, transfers });
    }

    /// Takes back what was due below `open`, if its peer has sent no cut for that block or nothing but
    /// empty batches.
    pub fn take_back(&mut self, open: Height, batch_store: &BatchStore) -> Vec<Transfer> {
        let mut lost = Vec::new();
        self.passes.retain_mut(|pass| {
            pass.is_answered |= batch_store.is_loaded(pass.peer);
            let has_cut = batch_store.has_cut(pass.peer, pass.due);
            if pass.due < open && !(pass.is_answered && has_cut) {
                lost.append(&mut pass.transfers);
            }
            // It may have come just after the peer's cut, so only a second empty block tells.
            if pass.due.next() < open && !pass.is_answered {
                self.lost_until.insert(pass.peer, open + LOST_BLOCKS);
            }
            pass.due >= open || has_cut
        });
        lost
    }

    /// Takes transfers that have had no outcome for some blocks, and drops those that spent that time
    /// here and have only just left. The rest are `lost`, and the peers that had them get no more.
    pub fn keep_lost(&mut self, lost: &mut Vec<Transfer>) {
        if lost.is_empty() {
            return;
        }
        let recent = self.passes.iter().filter(|pass| pass.left_at.next() >= self.open);
        let recent: HashSet<_> = recent.flat_map(|it| &it.transfers).map(OfferName::of).collect();
        lost.retain(|transfer| !recent.contains(&OfferName::of(transfer)));
        let name = |transfer: &Transfer| (transfer.order.sender, transfer.order.reference);
        let lost: HashSet<_> = lost.iter().map(name).collect();
        let has_lost = |pass: &mut Pass| pass.transfers.iter().any(|it| lost.contains(&name(it)));
        for pass in self.passes.extract_if(.., has_lost) {
            self.lost_until.insert(pass.peer, self.open + LOST_BLOCKS);
        }
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::{AccountId, Action, Amount, Order, Reference};
    use keyturn_crypto::Signatures;

    use super::*;

    fn payment(number: u8) -> Transfer {
        let (sender, reference) = (AccountId([1; 32]), Reference([number; 16]));
        let action = Action::Pay { receiver: sender, amount: Amount(1) };
        let order = Order::new(sender, reference, Height(9), action);
        Transfer { order, signatures: Signatures::default() }
    }

    /// Passes one payment to each peer that takes one, and gives their ids in turn.
    fn pass_to_all(passes: &mut Passes, open: u64, has_no_lane: bool) -> Vec<u32> {
        passes.advance(Height(open), [1, 2].map(ValidatorId).into(), vec![ValidatorId(3)]);
        let pass = || {
            let (peer, _) = passes.next_peer(1, has_no_lane, |_| true)?;
            passes.add(peer, Height(open), vec![payment(peer.0 as u8)]);
            Some(peer.0)
        };
        std::iter::from_fn(pass).collect()
    }

    /// Offers these payments again, and says how many count as lost.
    fn lose(passes: &mut Passes, open: u64, numbers: &[u8]) -> usize {
        passes.advance(Height(open), Vec::new(), Vec::new());
        let mut lost = numbers.iter().copied().map(payment).collect();
        passes.keep_lost(&mut lost);
        lost.len()
    }

    #[test]
    fn far_peers_come_last_and_one_that_lost_a_transfer_not_at_all() {
        let mut passes = Passes::default();
        assert_eq!(pass_to_all(&mut passes, 1, false), [2, 1, 3]);
        assert_eq!(lose(&mut passes, 3, &[2]), 1);
        let mut left = pass_to_all(&mut passes, 4, false);
        left.sort_unstable();
        assert_eq!(left, [1, 3]);
        assert_eq!(pass_to_all(&mut passes, 3 + LOST_BLOCKS, false).len(), 3);
    }

    #[test]
    fn what_has_only_just_been_passed_is_not_lost() {
        let mut passes = Passes::default();
        pass_to_all(&mut passes, 1, true);
        assert_eq!(lose(&mut passes, 2, &[1, 2, 3, 4]), 1);
        assert_eq!(pass_to_all(&mut passes, 3, false).len(), 3);
    }

    #[test]
    fn a_node_with_no_lane_goes_on_passing_when_every_peer_has_lost_some() {
        let mut passes = Passes::default();
        pass_to_all(&mut passes, 1, true);
        assert_eq!(lose(&mut passes, 3, &[1, 2, 3]), 3);
        assert!(pass_to_all(&mut passes, 4, false).is_empty());
        assert_eq!(pass_to_all(&mut passes, 4, true).len(), 3);
    }
}
