use keyturn_chain::{
    Action, Amount, Body, EpochCursor, Epochs, Order, Reference, Round, StoredHeader,
};
use keyturn_crypto::Hash;
use keyturn_ledger::{BatchRef, Bundle};

use super::*;
use crate::{BATCH_LIFE, size};

const ME: ValidatorId = ValidatorId(0);
const PEER: ValidatorId = ValidatorId(1);
const ALL: usize = 1 << 20;

fn payments(numbers: impl IntoIterator<Item = u8>) -> Vec<Transfer> {
    let (sender, amount) = (AccountId([1; 32]), Amount(1));
    let action = Action::Pay { receiver: sender, amount };
    let order = |number| Order::new(sender, Reference([number; 16]), Height(99), action.clone());
    numbers.into_iter().map(order).map(Transfer::bare).collect()
}

fn numbers(parcel: &Parcel) -> Vec<u8> {
    parcel.transfers().iter().map(|it| it.order.reference.0[0]).collect()
}

/// A lane that keeps two payments of those that were lost.
struct Lane {
    pending: Pending,
    store: BatchStore,
    limits: Limits,
    now: Duration,
}

impl Lane {
    fn new() -> Self {
        let limits = Limits { block: ALL, share: 2 * size(&payments([0])[0]), transfer: ALL };
        let (pending, store, now) = Default::default();
        let mut lane = Self { pending, store, limits, now };
        lane.commit(&[]);
        lane
    }

    fn offer(&mut self, numbers: impl IntoIterator<Item = u8>) {
        self.now += Duration::from_millis(1);
        self.pending.offer(payments(numbers), self.arrival(), self.limits);
    }

    fn arrival(&self) -> Arrival {
        Arrival { at: self.now, due: self.pending.open }
    }

    fn remind(&mut self, numbers: impl IntoIterator<Item = u8>) {
        self.pending.remind(payments(numbers), self.arrival(), self.limits);
    }

    /// The cut of `lane` for the open height.
    fn cut(&mut self, lane: ValidatorId, transfers: Vec<Transfer>) -> Arc<Batch> {
        let bundle = Bundle { controls: Vec::new(), transfers };
        let batch = Arc::new(Batch::new(lane, self.pending.open, bundle));
        self.store.push(&batch, lane, self.limits, self.now);
        batch
    }

    fn send(&mut self) -> (Arc<Batch>, Vec<u8>) {
        let (own, _) = self.pending.take_for_batch(ALL);
        let (batch, sent) = (self.cut(ME, own.transfers()), numbers(&own));
        self.pending.note_sent(batch.clone(), own);
        (batch, sent)
    }

    fn pass(&mut self) -> Vec<u8> {
        let (parcel, open) = (self.pending.take_to_pass(ALL, 1, self.limits), self.pending.open);
        let passed = numbers(&parcel);
        let passing = Passing { peer: PEER, left_at: open, due: Some(open) };
        self.pending.note_passed(passing, parcel);
        passed
    }

    fn commit(&mut self, batches: &[Arc<Batch>]) -> Settled {
        let none = Hash::default();
        let stored = StoredHeader { round: Round(0), time_ms: 0, contents: none, state: none };
        let header = EpochCursor::new(Epochs(10), 0, none, none).expand(&stored, none, none);
        let block = Block {
            header,
            contents: Body::default().contents(),
            batches: BatchRef::list(batches),
        };
        let open = self.pending.open.next();
        self.store.advance(open, Some(&block));
        self.pending.advance(open, Some(&block), &self.store, |_| true)
    }

    /// Commits a block in which the peer's lane has only a payment of its own.
    fn commit_beside_a_busy_peer(&mut self) -> Settled {
        let other = self.cut(PEER, payments([200]));
        self.commit(&[other])
    }
}

#[test]
fn a_transfer_is_sent_again_only_once_its_batch_is_dead_and_then_before_newer_ones() {
    let mut lane = Lane::new();
    lane.offer([1, 2]);
    lane.send();
    for _ in 0..=BATCH_LIFE {
        lane.remind([1, 2]);
        assert!(lane.send().1.is_empty());
        lane.commit(&[]);
    }
    lane.offer([3]);
    let (batch, sent) = lane.send();
    assert_eq!(sent, [1, 2, 3]);
    assert_eq!(lane.commit(&[batch]).taken, payments(1..=3).iter().map(Load::of).sum());
    assert_eq!(lane.pending.held(), (Load::default(), None));
}

#[test]
fn what_a_full_block_has_dropped_is_sent_again_on_a_reminder() {
    let mut lane = Lane::new();
    lane.offer([1, 2]);
    let (batch, _) = lane.send();
    lane.commit(&[batch]);
    lane.remind([2]);
    assert_eq!(lane.send().1, [2]);
}

#[test]
fn what_no_client_waits_for_is_not_sent_again() {
    let mut lane = Lane::new();
    lane.offer([1, 2]);
    lane.send();
    lane.offer([3, 4]);
    lane.pending.withdraw(payments([1, 3]).iter().map(OfferName::of).collect());
    (0..=BATCH_LIFE).for_each(|_| _ = lane.commit(&[]));
    assert_eq!(lane.send().1, [2, 4]);
}

#[test]
fn a_rekey_drops_what_its_account_signed_before_wherever_that_is() {
    let (mut lane, mut others) = (Lane::new(), payments([8, 9]));
    others.iter_mut().for_each(|it| it.order.sender = AccountId([2; 32]));
    lane.offer([1]);
    lane.send();
    lane.offer([2]);
    lane.pass();
    lane.offer([3]);
    lane.pending.offer(others[..1].to_vec(), lane.arrival(), lane.limits);
    lane.pending.carry([payments([4]), others[1..].to_vec()].concat(), lane.limits);
    lane.pending.void(&[AccountId([1; 32])].into());
    assert_eq!(lane.pending.held().0, Load::of(&others[0]));
    let (own, carried) = lane.pending.take_for_batch(ALL);
    assert_eq!([numbers(&own), numbers(&carried)], [[8], [9]]);
}

#[test]
fn a_pass_is_owed_by_its_peer_while_a_live_batch_holds_it() {
    let mut lane = Lane::new();
    lane.offer([1, 2, 3]);
    lane.pass();
    lane.commit_beside_a_busy_peer();
    let late = lane.cut(PEER, payments([1, 2]));
    assert_eq!([(); 2].map(|()| lane.commit_beside_a_busy_peer().losers), [vec![], vec![PEER]]);
    lane.remind([1, 2, 3]);
    assert_eq!(lane.send().1, [3]);
    assert_eq!(lane.commit(&[late]).taken, payments([1, 2]).iter().map(Load::of).sum());
}

#[test]
fn a_peer_cannot_keep_a_pass_alive_in_batches_that_no_block_takes() {
    let mut lane = Lane::new();
    lane.offer([1]);
    lane.pass();
    for _ in 0..BATCH_LIFE + 2 {
        lane.cut(PEER, payments([1]));
        lane.commit(&[]);
    }
    assert_eq!(lane.send().1, [1]);
}

#[test]
fn the_oldest_of_what_was_lost_stay_and_only_the_rest_is_passed_again() {
    let mut lane = Lane::new();
    lane.offer(1..=6);
    let passed = [(); 2].map(|()| {
        let passed = lane.pass();
        (0..=BATCH_LIFE).for_each(|_| _ = lane.commit_beside_a_busy_peer());
        passed
    });
    assert_eq!(passed, [vec![1, 2, 3, 4, 5, 6], vec![3, 4, 5, 6]]);
    assert_eq!(lane.send().1, [1, 2, 3, 4, 5, 6]);
}

#[test]
fn a_declined_pass_is_back_in_line_at_once_and_only_by_its_own_peers_word() {
    let mut lane = Lane::new();
    lane.offer([1, 2]);
    let first = OfferName::of(&payments(lane.pass())[0]);
    assert_eq!([ME, PEER].map(|peer| lane.pending.on_declined(peer, first)), [false, true]);
    assert_eq!(lane.send().1, [1, 2]);
}

#[test]
fn a_pass_is_back_in_line_once_its_peer_is_gone() {
    let mut lane = Lane::new();
    lane.offer([1, 2]);
    lane.pass();
    lane.pending.take_back(ME);
    assert!(lane.send().1.is_empty());
    lane.pending.take_back(PEER);
    assert_eq!(lane.send().1, [1, 2]);
}

#[test]
fn at_a_pace_transfers_leave_evenly_and_in_order_and_without_one_at_once() {
    let (mut lane, ms) = (Lane::new(), Duration::from_millis);
    let pace = Pace { load: payments(0..8).iter().map(Load::of).sum(), time: ms(800) };
    lane.now = ms(5000);
    lane.pending.release(lane.now, Some(pace));
    lane.offer(1..=9);
    let mut sent_at = |time, pace| {
        lane.pending.release(ms(time), pace);
        lane.send().1
    };
    assert_eq!(sent_at(5050, Some(pace)), [1, 2]);
    assert_eq!(sent_at(5350, Some(pace)), [3, 4, 5]);
    assert_eq!(sent_at(5350, None), [6, 7, 8, 9]);
}

#[test]
fn payments_are_counted_by_their_lane_and_the_blocks_that_they_have_missed() {
    let mut lane = Lane::new();
    lane.offer([1, 2]);
    let (own, _) = lane.send();
    lane.commit(&[]);
    lane.offer([3]);
    lane.pass();
    let peers = lane.cut(PEER, payments([3]));
    let tally = Tally { in_own_lane: [0, 2, 0], passed: [1, 0, 0], ..Tally::default() };
    assert_eq!(lane.commit(&[own, peers]).tally, tally);
}

#[test]
fn a_flood_from_clients_or_from_peers_leaves_room_for_the_other() {
    for (own, passed) in [(200, 10), (10, 200)] {
        let mut lane = Lane::new();
        lane.offer(0..own);
        lane.pending.carry(payments(0..passed), lane.limits);
        let (own, carried) = lane.pending.take_for_batch(20 * lane.limits.share);
        assert_eq!((own.0.len().min(carried.0.len()), own.0.len() + carried.0.len()), (10, 40));
    }
}
