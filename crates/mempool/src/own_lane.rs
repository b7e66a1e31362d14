//! The transfers that wait for this node's next batch, where it goes by windows and not by credit.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use keyturn_chain::{AccountId, Transfer};
use keyturn_ledger::Batch;

use super::queue::{Queue, size};
use super::{Limits, OfferName};

#[derive(Debug, Default)]
pub struct OwnLane {
    /// From this node's clients. Only these may be passed to another lane.
    fresh: Queue<Transfer>,
    /// From its clients, and lost once. They stay here, so that no peer can censor them.
    again: Queue<Transfer>,
    /// What peers have passed. It stays too, so that nothing circles.
    passed: Queue<Transfer>,
}

impl OwnLane {
    /// Takes what this node's clients send. Admission bounds it.
    pub fn offer(&mut self, transfers: Vec<Transfer>, limits: Limits) {
        self.fresh.extend(transfers, 2 * limits.block);
    }

    /// Takes what was lost once, unless it still waits here or in a batch that this lane has `sent`.
    pub fn offer_again<'a>(
        &mut self,
        transfers: Vec<Transfer>,
        sent: impl Iterator<Item = &'a Arc<Batch>>,
        limits: Limits,
    ) {
        let lost = self.without_copies(transfers, sent);
        self.again.extend(lost, limits.block);
    }

    /// The same for a node that has no lane, and so must pass everything.
    pub fn offer_to_pass_again(&mut self, transfers: Vec<Transfer>, limits: Limits) {
        let transfers = self.without_copies(transfers, [].into_iter());
        self.offer(transfers, limits);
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
    pub fn carry(&mut self, transfers: Vec<Transfer>, limits: Limits) {
        self.passed.extend(transfers, limits.lane());
    }

    /// Drops the oldest of what peers have passed, until `bytes` are left. They would send it again
    /// before a slow lane came to it.
    pub fn shed_passed(&mut self, bytes: usize) {
        self.passed.take(&mut self.passed.bytes().saturating_sub(bytes));
    }

    /// Opens a height. What the `rekeyed` accounts signed before is now worthless, and dear
    /// to verify. Admission verifies it anew and offers it again.
    pub fn advance(&mut self, rekeyed: &BTreeSet<AccountId>) {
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
    use keyturn_chain::{Action, Amount, Height, Order, Reference, ValidatorId};
    use keyturn_crypto::Signatures;
    use keyturn_ledger::Bundle;

    use super::*;

    const LIMITS: Limits = Limits { block: 32 << 20, share: 100_000, transfer: 32_768 };

    fn payments(sender: u8, count: usize) -> Vec<Transfer> {
        let (sender, reference) = (AccountId([sender; 32]), Reference([2; 16]));
        let action = Action::Pay { receiver: sender, amount: Amount(1) };
        let order = Order::new(sender, reference, Height(9), action);
        let transfer = Transfer { order, signatures: Signatures(vec![0; 64].into()) };
        vec![transfer; count]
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

    #[test]
    fn a_rekey_drops_what_its_account_signed_before() {
        let mut lane = OwnLane::default();
        lane.offer(payments(1, 3), LIMITS);
        lane.carry(payments(1, 3), LIMITS);
        lane.offer(payments(2, 4), LIMITS);
        lane.advance(&[AccountId([1; 32])].into());
        assert_eq!(lane.take_transfers(LIMITS.share), payments(2, 4));
    }

    #[test]
    fn what_still_waits_here_or_in_a_batch_is_not_queued_twice() {
        let mut lane = OwnLane::default();
        let sent = Arc::new(Batch::new(
            ValidatorId(0),
            Height(1),
            Bundle { controls: Vec::new(), transfers: payments(2, 1) },
        ));
        lane.offer(payments(1, 1), LIMITS);
        for sender in 1..=3 {
            lane.offer_again(payments(sender, 1), [&sent].into_iter(), LIMITS);
        }
        let batch = lane.take_transfers(LIMITS.share);
        assert_eq!([1, 2, 3].map(|sender| count_of(sender, &batch)), [1, 0, 1]);
    }
}
