use keyturn_chain::Outcome::{Rejected, Settled};
use keyturn_chain::control::Change;
use keyturn_chain::{Action, Genesis, Height, Order, Payment, Reason, Transfer};
use keyturn_crypto::{ProtocolVersion, Scheme, SignatureError};
use keyturn_ledger::Admissibility::{Fit, Refused, Repeat};
use keyturn_ledger::{Admissibility, Place, Refusal};

use crate::bank::{Bank, WINDOW, batch, funded, genesis, id, pay, payment, signer};

fn bank() -> Bank {
    Bank::of_version_3(funded(3))
}

fn ones(references: std::ops::Range<u32>) -> Vec<Payment> {
    references.map(|number| payment(number, 0, 1)).collect()
}

fn admit_members(bank: &Bank, transfer: &Transfer) -> Vec<Admissibility> {
    bank.state.admit_many([transfer]).verify_members([transfer])
}

#[test]
fn a_bulk_does_exactly_what_its_members_would_do_one_by_one() {
    let payments = [payment(1, 1, 60), payment(2, 2, 60), payment(3, 9, 1), payment(4, 2, 40)];
    let (mut together, mut singly) = (bank(), bank());
    let outcomes = together.commit(&[together.bulk(0, &payments)]);
    let refused = [Reason::InsufficientFunds, Reason::UnknownReceiver].map(Rejected);
    assert_eq!(outcomes, [Settled, refused[0], refused[1], Settled]);

    singly.commit(&payments.map(|one| singly.bulk(0, &[one])));
    assert_eq!(together.state.root(), singly.state.root());
    assert_eq!(together.last_body().transfers, singly.last_body().transfers);
    assert_eq!(together.last_body().signature_bytes() * 4, singly.last_body().signature_bytes());
}

#[test]
fn members_whose_references_are_used_drop_singly() {
    let mut bank = bank();
    bank.commit(&[bank.transfer(0, 1, pay(1, 10))]);
    let earlier = Repeat(Place { height: Height(1), position: 0 });
    let payments = [payment(1, 1, 10), payment(2, 1, 2), payment(2, 2, 7), payment(3, 1, 3)];
    let bulk = bank.bulk(0, &payments);
    assert_eq!(admit_members(&bank, &bulk), [earlier, Fit, Fit, Fit]);
    assert_eq!(bank.state.admit(&bulk), Fit);

    let alone = bank.transfer(0, 3, pay(1, 3));
    assert_eq!(bank.commit(&[alone.clone(), bulk.clone(), bulk.clone()]), [Settled; 2]);
    assert_eq!([0, 1, 2].map(|who| bank.balance(who)), [85, 115, 100]);
    assert_eq!(bank.last_body().signed_transfers().unwrap(), [alone, bulk.clone()]);
    let at = |position| Repeat(Place { height: Height(2), position });
    assert_eq!(admit_members(&bank, &bulk), [earlier, at(1), at(1), at(0)]);
    assert_eq!(bank.state.admit(&bulk), earlier);
}

#[test]
fn attempts_that_keep_the_rule_pay_once_however_they_are_grouped_and_replayed() {
    for first_sent in 0..=WINDOW {
        let mut bank = bank();
        let all = [payment(3, 1, 20), payment(2, 1, 10), payment(1, 1, 1)];
        let attempts = [2, 1, 0].map(|first| bank.bulk(0, &all[first..]));
        bank.commit(&attempts[..1]);
        bank.idle(first_sent);
        (0..2 * WINDOW).for_each(|_| drop(bank.commit(&attempts)));
        assert_eq!(bank.balance(1), if first_sent + 2 <= WINDOW { 131 } else { 101 });
    }
}

#[test]
fn a_node_takes_no_bulk_that_would_outlive_the_hold_on_a_member() {
    let mut bank = bank();
    bank.commit(&[bank.transfer(0, 1, pay(1, 10))]);
    let earlier = Repeat(Place { height: Height(1), position: 0 });
    let payments = [payment(2, 1, 1), payment(1, 1, 10)];
    assert_eq!(admit_members(&bank, &bank.bulk(0, &payments)), [Fit, earlier]);
    bank.idle(1);
    let refused = Refused(Refusal::OutlivesHold { outcome: Height(1) });
    assert_eq!(admit_members(&bank, &bank.bulk(0, &payments)), [refused, earlier]);
}

#[test]
fn the_activation_loses_and_doubles_nothing() {
    let mut bank = Bank::of_version_1(funded(3));
    let activation = bank.pass(Change::Version(ProtocolVersion::V3));
    bank.idle_until_open(activation.back(1));
    let bulk = bank.bulk(0, &[payment(1, 1, 1), payment(2, 1, 10), payment(3, 1, 20)]);
    let (before, in_flight) = (bank.transfer(0, 1, pay(1, 1)), bank.transfer(0, 2, pay(1, 10)));
    let late = bank.state.pre_verify(&[batch(&[before.clone(), in_flight, bulk.clone()])]);
    assert_eq!(bank.state.admit(&bulk), Refused(Refusal::NeedsVersion3));
    assert!(!late[0].batch().is_usable_in(bank.state.committee().version));
    assert_eq!(bank.commit(&[bulk, before]), [Settled]);

    assert!(late[0].batch().is_usable_in(bank.state.committee().version));
    assert_eq!(bank.commit_pre_verified(&late), [Settled; 2]);
    assert_eq!(bank.balance(1), 131);
}

#[test]
fn a_bulk_that_is_too_long_expired_or_altered_is_refused_for_each_member_and_holds_nothing() {
    let mut bank = bank();
    bank.commit(&[bank.transfer(0, 0, pay(0, 1))]);
    let expired = Order::bulk(id(0), Height(1), &ones(0..3)).unwrap();
    let mut altered = bank.bulk(0, &ones(0..3));
    altered.order = Order::bulk(id(0), altered.order.last_valid, &ones(0..2)).unwrap();
    for (bulk, refusal) in [
        (bank.bulk(0, &ones(0..257)), Refusal::TooManyPayments(257)),
        (
            bank.sign(expired, &signer(0)),
            Refusal::Expired { last_valid: Height(1), open: Height(2) },
        ),
        (altered, Refusal::Signature(SignatureError::Invalid(Scheme::ED25519))),
    ] {
        let mut expected = vec![Refused(refusal); bulk.order.member_count()];
        expected[0] = Repeat(Place { height: Height(1), position: 0 });
        assert_eq!(admit_members(&bank, &bulk), expected);
        assert_eq!(bank.clone().commit(&[bulk]), []);
    }
    assert_eq!(bank.commit(&[bank.bulk(0, &ones(1..257))]), [Settled; 256]);
}

#[test]
fn a_bulk_of_one_is_its_member() {
    let mut bank = bank();
    let single = bank.transfer(0, 1, pay(1, 5));
    let (_, receiver, amount) = single.order.effect();
    let action = Action::Bulk { receiver, amount, rest: [].into() };
    let bulk = bank.sign(Order { action, ..single.order.clone() }, &signer(0));
    assert_eq!(bank.commit(&[bulk, single.clone()]), [Settled]);
    assert_eq!(bank.last_body().transfers[0].0.order, single.order);
}

#[test]
fn members_that_find_a_block_full_go_into_the_next() {
    use ProtocolVersion as Version;
    for (version, most) in [(Version::V3, 4096), (Version::V4, 4096), (Version::V5, 8192)] {
        let accounts = funded(1);
        let genesis = Genesis { version, max_block_bytes: 1 << 20, ..genesis(&accounts) };
        let mut bank = Bank::of(genesis, accounts);
        let payments = ones(0..most + 304);
        let bulks: Vec<_> = payments.chunks(200).map(|some| bank.bulk(0, some)).collect();
        assert_eq!(bank.commit(&bulks).len(), most as usize);
        assert_eq!(bank.commit(&bulks).len(), 304);
        assert_eq!(bank.commit(&bulks), []);
    }
}
