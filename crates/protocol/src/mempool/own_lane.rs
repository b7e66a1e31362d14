//! This node's own lane: what waits for its next batch, and what it passes on to other lanes.
//!
//! A batch goes to every peer, so a large one clogs this node's link and misses its block. Its
//! transfers are then offered again. So nothing may make a lane's batch much larger than the mean,
//! and least of all a late block.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use keyturn_chain::control::Control;
use keyturn_chain::{AccountId, Transfer, ValidatorId};
use keyturn_ledger::{Bundle, cost};

use super::queue::{Queue, size};
use super::{Carriers, Flush, Limits};
use crate::{Peer, REOFFER_BLOCKS};

/// The least that is worth a message of its own to another lane.
const MIN_PORTION_BYTES: usize = 4096;
/// A batch takes control messages until they cost this much. A leader may leave it for a later block.
const CONTROLS_COST: Duration = Duration::from_millis(2);

#[derive(Debug, Default)]
pub struct OwnLane {
    controls: Queue<Control>,
    /// From this node's clients. These may go to another lane.
    fresh: Queue<Transfer>,
    /// Forwarded by a peer, so that nothing circles, or lost once, so that no helper can censor.
    staying: Queue<Transfer>,
    /// The bytes that each peer has forwarded at this height. All guests share one entry.
    forwarded: BTreeMap<Option<ValidatorId>, usize>,
}

impl OwnLane {
    /// Takes what this node's clients send.
    pub fn offer(&mut self, bundle: Bundle, limits: Limits) {
        self.queue_controls(bundle.controls, limits);
        // Admission takes a quarter of a block, and as much again from clients that are owed room.
        self.fresh.extend(bundle.transfers, limits.block / 2);
    }

    /// Takes what was lost once, unless it still waits here. This lane carries up to `own_bytes` of
    /// it itself.
    pub fn offer_again(&mut self, bundle: Bundle, own_bytes: usize, limits: Limits) {
        self.queue_controls(bundle.controls, limits);
        if bundle.transfers.is_empty() {
            return;
        }
        let name = |it: &Transfer| (it.order.sender, it.order.reference, it.order.last_valid);
        let queued: HashSet<_> = self.fresh.iter().chain(self.staying.iter()).map(name).collect();
        for transfer in bundle.transfers.into_iter().filter(|it| !queued.contains(&name(it))) {
            let stays = self.staying.bytes() < own_bytes;
            let queue = if stays { &mut self.staying } else { &mut self.fresh };
            queue.extend([transfer], limits.block / 4);
        }
    }

    /// Takes what only this lane is to carry, which sends up to `block_bytes` a block. It drops what it
    /// could not send before its sender offers it again, since that would only wait here.
    pub fn carry(&mut self, bundle: Bundle, block_bytes: usize, limits: Limits) {
        self.queue_controls(bundle.controls, limits);
        let room = (REOFFER_BLOCKS as usize * block_bytes).max(limits.share);
        self.staying.extend(bundle.transfers, room.min(limits.block / 4));
    }

    /// Of a validator's messages with one sequence number a block takes one, so copies cannot crowd
    /// out the others.
    fn queue_controls(&mut self, controls: Vec<Control>, limits: Limits) {
        for control in controls {
            let place = |it: &Control| (it.validator, it.sequence);
            if self.controls.iter().all(|queued| place(queued) != place(&control)) {
                self.controls.extend([control], limits.block / 4);
            }
        }
    }

    /// Whether a peer may still have this lane check and carry `bundle` at this height.
    pub fn admits(&mut self, from: Peer, bundle: &Bundle, limits: Limits) -> bool {
        let sender = match from {
            Peer::Validator(id) => Some(id),
            Peer::Guest(_) => None,
        };
        let (used, bytes) = (self.forwarded.entry(sender).or_default(), size(bundle));
        let admits = *used < limits.share && bytes <= limits.batch();
        *used += if admits { bytes } else { 0 };
        admits
    }

    /// Opens a height. What the `rekeyed` accounts signed before is now worthless, and dear
    /// to verify. Admission verifies it anew and offers it again.
    pub fn advance(&mut self, rekeyed: &BTreeSet<AccountId>) {
        self.forwarded.clear();
        if !rekeyed.is_empty() {
            self.fresh.retain(|transfer| !rekeyed.contains(&transfer.order.sender));
            self.staying.retain(|transfer| !rekeyed.contains(&transfer.order.sender));
        }
    }

    pub fn has_fresh(&self) -> bool {
        self.fresh.bytes() > 0
    }

    pub fn is_empty(&self) -> bool {
        self.fresh.bytes() + self.staying.bytes() + self.controls.bytes() == 0
    }

    /// The control messages of the next batch that holds any.
    pub fn take_controls(&mut self) -> Vec<Control> {
        let (mut taken, mut spent) = (Vec::new(), Duration::ZERO);
        while spent < CONTROLS_COST
            && let Some(control) = self.controls.take(&mut 1).pop()
        {
            spent += cost::of_control(&control);
            taken.push(control);
        }
        taken
    }

    /// The transfers of the next batch, with up to `own_bytes` from this node's own clients.
    pub fn take_transfers(&mut self, most: usize, own_bytes: usize) -> Vec<Transfer> {
        // Half of the room is kept for this node's own clients, whatever peers forward.
        let kept = self.fresh.bytes().min(own_bytes).min(most / 2);
        let mut room = most - kept;
        let mut transfers = self.staying.take(&mut room);
        if transfers.iter().map(size).sum::<usize>() <= most {
            transfers.extend(self.fresh.take(&mut own_bytes.min(room + kept)));
        }
        transfers
    }

    /// Splits what this lane will not carry in `flush` among the carriers, and if those have too
    /// little room, among further lanes.
    pub fn lend(&mut self, flush: Flush, carriers: &Carriers) -> Vec<(ValidatorId, Vec<Transfer>)> {
        // A carrier passes on more than its excess, to leave room for what comes in meanwhile.
        let keeps = match carriers.includes_me {
            true if self.fresh.bytes() <= flush.fair_bytes => return Vec::new(),
            true => flush.fair_bytes / 2,
            false => 0,
        };
        let even = (self.fresh.bytes() - keeps).div_ceil(carriers.others.len().max(1));
        let least = if flush.pool > 1 { flush.fair_bytes / 3 } else { MIN_PORTION_BYTES };
        let portion = even.max(least).min(flush.most_bytes / 4);
        let mut lend = |helper: &ValidatorId| {
            let mut room = portion.min(self.fresh.bytes().saturating_sub(keeps));
            Some((*helper, self.fresh.take(&mut room))).filter(|(_, lent)| !lent.is_empty())
        };
        carriers.others.iter().map_while(&mut lend).collect()
    }

    /// For a node with no lane: the next portion for a validator.
    pub fn hand_over(&mut self, limits: Limits) -> Bundle {
        Bundle {
            controls: self.take_controls(),
            transfers: self.take_transfers(limits.share / 4, usize::MAX),
        }
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::{Action, Amount, Height, Order, Reference};
    use keyturn_crypto::Signatures;

    use super::*;

    const LIMITS: Limits = Limits { block: 32 << 20, share: 100_000, transfer: 32_768 };
    const FLUSH: Flush =
        Flush { before_cut: Duration::ZERO, pool: 1, fair_bytes: 2000, most_bytes: 30_000 };

    fn payments(sender: u8, count: usize) -> Bundle {
        let (sender, reference) = (AccountId([sender; 32]), Reference([2; 16]));
        let action = Action::Pay { receiver: sender, amount: Amount(1) };
        let order = Order { sender, reference, last_valid: Height(9), after: None, action };
        let transfer = Transfer { order, signatures: Signatures(vec![0; 64]) };
        Bundle { controls: Vec::new(), transfers: vec![transfer; count] }
    }

    fn carriers(includes_me: bool) -> Carriers {
        Carriers { others: (1..150).map(ValidatorId).collect(), includes_me }
    }

    fn lent(lane: &mut OwnLane, includes_me: bool) -> Vec<usize> {
        lane.lend(FLUSH, &carriers(includes_me)).iter().map(|(_, lent)| lent.len()).collect()
    }

    #[test]
    fn a_small_lane_goes_whole_to_one_carrier_and_a_carrier_keeps_its_own() {
        let mut lane = OwnLane::default();
        lane.offer(payments(1, 10), LIMITS);
        assert!(lent(&mut lane, true).is_empty());
        assert_eq!(lent(&mut lane, false), [10]);
    }

    #[test]
    fn however_much_is_offered_again_a_batch_stays_small_and_the_rest_is_lent() {
        let mut lane = OwnLane::default();
        lane.offer_again(payments(1, 5000), FLUSH.most_bytes / 2, LIMITS);
        let lent: usize = lent(&mut lane, true).iter().sum();
        let kept = lane.take_transfers(FLUSH.most_bytes, usize::MAX);
        assert!(size(&kept) <= FLUSH.most_bytes && !kept.is_empty());
        assert_eq!(lent + kept.len(), 5000);
    }

    #[test]
    fn what_peers_forward_is_never_lent_on_and_leaves_room_for_clients() {
        let mut lane = OwnLane::default();
        lane.carry(payments(1, 5000), FLUSH.most_bytes, LIMITS);
        assert!(lent(&mut lane, false).is_empty());
        lane.offer(payments(2, 10), LIMITS);
        let batch = lane.take_transfers(FLUSH.most_bytes, usize::MAX);
        assert_eq!(batch.iter().filter(|it| it.order.sender == AccountId([2; 32])).count(), 10);
    }

    #[test]
    fn a_carrier_holds_only_what_it_can_send_before_that_is_offered_again() {
        let (mut lane, block_bytes) = (OwnLane::default(), LIMITS.share);
        lane.carry(payments(1, 5000), block_bytes, LIMITS);
        for _ in 0..REOFFER_BLOCKS {
            assert!(!lane.take_transfers(block_bytes, 0).is_empty());
        }
        assert!(lane.is_empty());
    }

    #[test]
    fn a_rekey_drops_what_its_account_signed_before() {
        let mut lane = OwnLane::default();
        lane.offer(payments(1, 3), LIMITS);
        lane.carry(payments(1, 3), FLUSH.most_bytes, LIMITS);
        lane.offer(payments(2, 4), LIMITS);
        lane.advance(&[AccountId([1; 32])].into());
        assert_eq!(lane.take_transfers(FLUSH.most_bytes, usize::MAX), payments(2, 4).transfers);
    }

    #[test]
    fn what_still_waits_here_is_not_queued_twice() {
        let mut lane = OwnLane::default();
        lane.offer(payments(1, 1), LIMITS);
        lane.offer_again(payments(1, 1), FLUSH.most_bytes, LIMITS);
        assert_eq!(lane.take_transfers(FLUSH.most_bytes, usize::MAX).len(), 1);
    }
}
