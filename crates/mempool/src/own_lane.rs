//! What waits for this node's next batch.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::control::Control;
use keyturn_chain::{AccountId, Height, Reference, Transfer};
use keyturn_ledger::{Batch, Bundle, cost};

use super::Limits;
use super::queue::{Queue, size};
use crate::Peer;
use crate::fair::{Ask, FairQueue};

/// A batch takes control messages until they cost this much. A leader may leave it for a later block.
const CONTROLS_COST: Duration = Duration::from_millis(2);

/// Tells a transfer from the others that wait, more cheaply than its id does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct OfferName(AccountId, Reference, Height);

impl OfferName {
    pub fn of(Transfer { order, .. }: &Transfer) -> Self {
        Self(order.sender, order.reference, order.last_valid)
    }
}

#[derive(Debug, Default)]
pub struct OwnLane {
    controls: Queue<Control>,
    /// From this node's clients. Only these may be passed to another lane.
    fresh: Queue<Transfer>,
    /// From its clients, and lost once. They stay here, so that no peer can censor them.
    again: Queue<Transfer>,
    /// What peers have passed. It stays too, so that nothing circles.
    passed: Queue<Transfer>,
    /// The bytes that each peer has passed at this height.
    passed_by: BTreeMap<Peer, usize>,
    /// What all guests have passed at this height.
    passed_by_guests: usize,
    guests: FairQueue<Peer>,
}

impl OwnLane {
    /// Takes what this node's clients send. Admission bounds it.
    pub fn offer(&mut self, bundle: Bundle, limits: Limits) {
        self.queue_controls(bundle.controls, limits);
        self.fresh.extend(bundle.transfers, 2 * limits.block);
    }

    /// Takes what was lost once, unless it still waits here or in a batch that this lane has `sent`.
    pub fn offer_again<'a>(
        &mut self,
        bundle: Bundle,
        sent: impl Iterator<Item = &'a Arc<Batch>>,
        limits: Limits,
    ) {
        self.queue_controls(bundle.controls, limits);
        let lost = self.without_copies(bundle.transfers, sent);
        self.again.extend(lost, limits.block);
    }

    /// The same for a node that has no lane, and so must pass everything.
    pub fn offer_to_pass_again(&mut self, bundle: Bundle, limits: Limits) {
        let transfers = self.without_copies(bundle.transfers, [].into_iter());
        self.offer(Bundle { transfers, ..bundle }, limits);
    }

    fn without_copies<'a>(
        &self,
        mut transfers: Vec<Transfer>,
        sent: impl Iterator<Item = &'a Arc<Batch>>,
    ) -> Vec<Transfer> {
        if transfers.is_empty() {
            return transfers;
        }
        let name = OfferName::of;
        let mut waiting: HashSet<_> =
            self.fresh.iter().chain(self.again.iter()).map(name).collect();
        waiting.extend(sent.flat_map(|batch| &batch.transfers).map(name));
        transfers.retain(|it| !waiting.contains(&name(it)));
        transfers
    }

    /// Drops what no client waits for any longer. A client that was told to try elsewhere does so, and
    /// after a halt the copies would take the links from the transfers that still wait.
    pub fn withdraw(&mut self, names: Vec<OfferName>) {
        if self.fresh.bytes() + self.again.bytes() > 0 {
            let names = HashSet::<_>::from_iter(names);
            for queue in [&mut self.fresh, &mut self.again] {
                queue.retain(|transfer| !names.contains(&OfferName::of(transfer)));
            }
        }
    }

    /// Takes what a peer has passed. It drops what it could not send before that peer sends it again.
    pub fn carry(&mut self, bundle: Bundle, limits: Limits) {
        self.queue_controls(bundle.controls, limits);
        self.passed.extend(bundle.transfers, limits.lane());
    }

    /// Drops the oldest of what peers have passed, until `bytes` are left. They would send it again
    /// before a slow lane came to it.
    pub fn shed_passed(&mut self, bytes: usize) {
        self.passed.take(&mut self.passed.bytes().saturating_sub(bytes));
    }

    /// Of a validator's messages on one topic a block takes one, so copies cannot crowd out the
    /// others. A later notice replaces an earlier one.
    fn queue_controls(&mut self, controls: Vec<Control>, limits: Limits) {
        for control in controls {
            let place = |it: &Control| (it.validator, it.topic());
            let age = |it: &Control| it.notice().map(|notice| notice.after);
            self.controls.retain(|it| place(it) != place(&control) || age(it) >= age(&control));
            if self.controls.iter().all(|queued| place(queued) != place(&control)) {
                self.controls.extend([control], limits.block / 4);
            }
        }
    }

    /// Whether a peer may still have this lane check and carry `bundle` at this height. A peer passes
    /// a share a height, and its heights begin at other moments.
    ///
    /// Guests have one such allowance together, since anyone can link again under a new name.
    pub fn admits(&mut self, from: Peer, bundle: &Bundle, limits: Limits) -> bool {
        let (used, bytes) = (self.passed_by.get(&from).map_or(0, |it| *it), size(bundle));
        if used >= 2 * limits.share || bytes > limits.batch() {
            return false;
        }
        if let Peer::Guest(_) = from {
            let part = |bytes| bytes as f64 / (2 * limits.share) as f64;
            let ask = Ask { size: part(bytes), own: part(used), all: part(self.passed_by_guests) };
            if !self.guests.admits(from, ask) {
                return false;
            }
            self.passed_by_guests += bytes;
        }
        self.passed_by.insert(from, used + bytes);
        true
    }

    /// Opens a height. What the `rekeyed` accounts signed before is now worthless, and dear
    /// to verify. Admission verifies it anew and offers it again.
    pub fn advance(&mut self, rekeyed: &BTreeSet<AccountId>) {
        (self.passed_by, self.passed_by_guests) = Default::default();
        self.guests.advance();
        if !rekeyed.is_empty() {
            for queue in [&mut self.fresh, &mut self.again, &mut self.passed] {
                queue.retain(|transfer| !rekeyed.contains(&transfer.order.sender));
            }
        }
    }

    /// The bytes that may be passed, if the lane sends `keeps` of its clients' transfers itself.
    pub fn excess(&self, keeps: usize) -> usize {
        self.fresh.bytes().saturating_sub(keeps.saturating_sub(self.again.bytes()))
    }

    pub fn has_controls(&self) -> bool {
        self.controls.bytes() > 0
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

    /// Whether the next batch holds transfers that were lost before.
    pub fn has_lost(&self) -> bool {
        self.again.bytes() > 0
    }

    /// The transfers of the next batch, until they take `room` bytes. This node's own go first, but
    /// leave half of the room to what peers have passed.
    pub fn take_transfers(&mut self, room: usize) -> Vec<Transfer> {
        let mut own_room = room - self.passed.bytes().min(room / 2);
        let mut transfers = self.again.take(&mut own_room);
        transfers.extend(self.fresh.take(&mut own_room));
        let taken: usize = transfers.iter().map(size).sum();
        transfers.extend(self.passed.take(&mut room.saturating_sub(taken)));
        transfers
    }

    /// The oldest transfers that may be passed, until they take `bytes`. The newest stay, since a tick
    /// may be too near for another hop.
    pub fn take_to_pass(&mut self, mut bytes: usize) -> Vec<Transfer> {
        self.fresh.take(&mut bytes)
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::{Action, Amount, Order, ValidatorId};
    use keyturn_crypto::Signatures;

    use super::*;

    const LIMITS: Limits = Limits { block: 32 << 20, share: 100_000, transfer: 32_768 };

    fn payments(sender: u8, count: usize) -> Bundle {
        let (sender, reference) = (AccountId([sender; 32]), Reference([2; 16]));
        let action = Action::Pay { receiver: sender, amount: Amount(1) };
        let order = Order::new(sender, reference, Height(9), action);
        let transfer = Transfer { order, signatures: Signatures(vec![0; 64].into()) };
        Bundle { controls: Vec::new(), transfers: vec![transfer; count] }
    }

    fn count_of(sender: u8, transfers: &[Transfer]) -> usize {
        transfers.iter().filter(|it| it.order.sender == AccountId([sender; 32])).count()
    }

    #[test]
    fn what_peers_have_passed_and_what_was_lost_once_is_never_passed_on() {
        let mut lane = OwnLane::default();
        lane.carry(payments(1, 500), LIMITS);
        lane.offer_again(payments(2, 500), [].into_iter(), LIMITS);
        assert_eq!((lane.excess(0), lane.take_to_pass(usize::MAX)), (0, Vec::new()));
    }

    #[test]
    fn a_flood_from_clients_or_from_peers_leaves_room_for_the_other() {
        for (own, passed) in [(5000, 10), (10, 5000)] {
            let mut lane = OwnLane::default();
            lane.offer(payments(1, own), LIMITS);
            lane.carry(payments(2, passed), LIMITS);
            let batch = lane.take_transfers(LIMITS.share);
            assert_eq!(count_of(1, &batch).min(count_of(2, &batch)), 10);
            assert!(size(&batch) < LIMITS.share + 400);
        }
    }

    /// A lane after guests 0 to 2 have passed all that it admits.
    fn with_busy_guests() -> OwnLane {
        let mut lane = OwnLane::default();
        for guest in (0..3).map(Peer::Guest) {
            while lane.admits(guest, &payments(1, 100), LIMITS) {}
        }
        lane
    }

    #[test]
    fn busy_guests_shut_out_no_quiet_one() {
        assert!(with_busy_guests().admits(Peer::Guest(3), &payments(2, 100), LIMITS));
        let (mut lane, mut long) = (with_busy_guests(), payments(2, 1));
        long.transfers[0].signatures.0 = vec![0; 30_000].into();
        assert!(lane.admits(Peer::Guest(3), &long, LIMITS));
        (4..63).for_each(|guest| _ = lane.admits(Peer::Guest(guest), &long, LIMITS));
        assert!(lane.admits(Peer::Guest(63), &payments(2, 1), LIMITS));
    }

    #[test]
    fn guests_that_link_again_and_again_pass_a_bounded_amount() {
        let (mut lane, one) = (OwnLane::default(), payments(1, 1));
        let admitted = (0..10_000).filter(|it| lane.admits(Peer::Guest(*it), &one, LIMITS));
        assert!(admitted.count() <= 4 * LIMITS.share / size(&one) + 3);
    }

    #[test]
    fn busy_guests_take_turns() {
        let (mut lane, much, mut turns) = (OwnLane::default(), payments(1, 700), [0; 6]);
        for _ in 0..12 {
            lane.advance(&BTreeSet::new());
            for (guest, turns) in (0..).zip(&mut turns) {
                *turns += usize::from(lane.admits(Peer::Guest(guest), &much, LIMITS));
            }
        }
        let due = 12 * 2 * LIMITS.share / size(&much) / turns.len();
        assert!(due > 2 && turns.iter().all(|it| *it >= due - 1), "{turns:?}");
    }

    #[test]
    fn a_rekey_drops_what_its_account_signed_before() {
        let mut lane = OwnLane::default();
        lane.offer(payments(1, 3), LIMITS);
        lane.carry(payments(1, 3), LIMITS);
        lane.offer(payments(2, 4), LIMITS);
        lane.advance(&[AccountId([1; 32])].into());
        assert_eq!(lane.take_transfers(LIMITS.share), payments(2, 4).transfers);
    }

    #[test]
    fn what_still_waits_here_or_in_a_batch_is_not_queued_twice() {
        let mut lane = OwnLane::default();
        let sent = Arc::new(Batch::new(ValidatorId(0), Height(1), payments(2, 1)));
        lane.offer(payments(1, 1), LIMITS);
        for sender in 1..=3 {
            lane.offer_again(payments(sender, 1), [&sent].into_iter(), LIMITS);
        }
        let batch = lane.take_transfers(LIMITS.share);
        assert_eq!([1, 2, 3].map(|sender| count_of(sender, &batch)), [1, 0, 1]);
    }
}
