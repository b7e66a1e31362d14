//! Orders that wait for many windows.

use keyturn_chain::Outcome::{Rejected, Settled};
use keyturn_chain::control::Change;
use keyturn_chain::{Genesis, Height, Order, Payment, Reason, Transfer};
use keyturn_crypto::ProtocolVersion;
use keyturn_ledger::Admissibility::{Fit, Refused};
use keyturn_ledger::Refusal;

use crate::bank::{Bank, WINDOW, batch, funded, genesis, id, pay, payment, signer};

fn bank() -> Bank {
    Bank::of_version_4(funded(2))
}

/// Account 0's payments of 1 under these references.
fn ones(references: std::ops::Range<u32>) -> Vec<Payment> {
    references.map(|number| payment(number, 1, 1)).collect()
}

/// A long order of account 0 for each of `lists`.
fn row(bank: &Bank, lists: &[Vec<Payment>]) -> Vec<Transfer> {
    let last_valid = bank.state.height() + 20 * WINDOW;
    let orders = lists.iter().map(|list| Order::bulk(id(0), last_valid, list).unwrap());
    let sent = bank.state.account(&id(0)).unwrap().sent().hash;
    Order::in_a_row(sent, orders).map(|order| bank.sign(order, &signer(0))).collect()
}

#[test]
fn a_long_order_waits_through_strangers_payments_and_settles_once() {
    let mut bank = bank();
    let long = row(&bank, &[ones(0..1)]);
    bank.commit(&[bank.transfer(1, 1, pay(0, 1))]);
    bank.idle(5 * WINDOW);
    let outcomes = bank.commit(&[&[bank.transfer(1, 2, pay(0, 1))], &long[..], &long].concat());
    assert_eq!(outcomes, [Settled; 2]);
    for _ in 0..2 * WINDOW {
        assert_eq!(bank.commit(&long), []);
    }
    assert_eq!(bank.state.admit(&long[0]), Refused(Refusal::OutOfTurn));
}

#[test]
fn its_id_leads_to_every_height_at_which_it_is_valid() {
    let bank = bank();
    let until = |last_valid| {
        let order = Order { last_valid, ..bank.long(bank.order(0, 1, pay(1, 1))) };
        bank.sign(order, &signer(0))
    };
    let most = Height(1 + 512 * WINDOW);
    assert_eq!(bank.state.admit(&until(most)), Fit);
    let too_far = Refusal::TooFarAhead { last_valid: most.next(), most };
    assert_eq!(bank.state.admit(&until(most.next())), Refused(too_far));
    let expired = Refusal::Expired { last_valid: Height(0), open: Height(1) };
    assert_eq!(bank.state.admit(&until(Height(0))), Refused(expired));

    let id = until(most).order.id();
    assert_eq!(id.0[..8], (most.0 + (1 << 63)).to_be_bytes());
    assert_eq!((id.first_valid(WINDOW), id.last_valid()), (Height(1), most));
}

#[test]
fn any_other_order_voids_it_in_the_same_block_or_an_earlier_one() {
    let fresh = bank();
    let long = row(&fresh, &[ones(0..2)]);
    let verified = fresh.state.pre_verify(&[batch(&long)]);
    let others = [
        fresh.transfer(0, 9, pay(1, 1)),
        fresh.transfer(0, 9, pay(1, 0)),
        row(&fresh, &[ones(5..6)]).remove(0),
    ];
    for other in others {
        let mut bank = fresh.clone();
        assert_eq!(bank.commit(&[other, long[0].clone()]).len(), 1);
        assert_eq!(bank.commit_pre_verified(&verified), []);
    }
}

#[test]
fn a_payment_that_is_signed_both_ways_is_made_once_in_either_order() {
    for is_long_first in [false, true] {
        let mut bank = bank();
        let mut both = [bank.transfer(0, 0, pay(1, 1)), row(&bank, &[ones(0..1)]).remove(0)];
        assert!(both[0].order.is_same_payment(&both[1].order));
        both.rotate_left(is_long_first.into());
        (0..3 * WINDOW).for_each(|_| drop(bank.commit(&both)));
        assert_eq!(bank.balance(0), 99);
    }
}

#[test]
fn a_row_settles_in_order_one_a_block() {
    let mut bank = bank();
    let mut row = row(&bank, &[ones(0..3), ones(3..4), ones(4..6)]);
    row.reverse();
    assert_eq!([(); 4].map(|()| bank.commit(&row).len()), [3, 1, 2, 0]);
}

#[test]
fn a_later_bulk_stays_void_if_as_many_other_orders_take_the_place_of_the_first() {
    let mut bank = bank();
    let row = row(&bank, &[ones(0..2), ones(2..4)]);
    assert_eq!(bank.commit(&[bank.bulk(0, &ones(2..4))]), [Settled; 2]);
    bank.idle(2 * WINDOW);
    assert_eq!(bank.commit(&row), []);
}

#[test]
fn a_rejected_payment_stops_the_rest_of_its_row() {
    let mut bank = bank();
    let row = row(&bank, &[vec![payment(0, 1, 1000), payment(1, 1, 1)], ones(2..4)]);
    assert_eq!(bank.commit(&row), [Rejected(Reason::InsufficientFunds), Settled]);
    assert_eq!(bank.commit(&row), []);
}

#[test]
fn a_long_bulk_waits_whole_for_a_block_with_room() {
    let (accounts, version) = (funded(2), ProtocolVersion::V4);
    let genesis = Genesis { version, max_block_bytes: 1 << 20, ..genesis(&accounts) };
    let mut bank = Bank::of(genesis, accounts);
    let long = row(&bank, &[ones(0..50)]);
    for (first, others, expected) in [(0, 4047, 4047), (5000, 4046, 4096)] {
        let crowd = ones(first..first + others);
        let crowd = crowd.chunks(256).map(|some| bank.bulk(1, some));
        assert_eq!(bank.commit(&Vec::from_iter(crowd.chain(long.clone()))).len(), expected);
    }
}

#[test]
fn one_that_is_signed_before_version_4_is_void_if_the_account_has_paid_since() {
    for has_paid in [false, true] {
        let mut bank = Bank::of_version_3(funded(2));
        let long = row(&bank, &[ones(0..1)]);
        bank.commit(&Vec::from_iter(has_paid.then(|| bank.transfer(0, 0, pay(1, 1)))));
        bank.enact(Change::Version(ProtocolVersion::V4));
        bank.idle(WINDOW);
        bank.commit(&long);
        assert_eq!(bank.balance(0), 99);
    }
}
