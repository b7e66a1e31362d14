//! Dated accounts.

use keyturn_chain::Outcome::Settled;
use keyturn_chain::{AccountKind, Action, Details, Order, Payment, Rekeying, Transfer};
use keyturn_ledger::Admissibility::{Fit, Refused};
use keyturn_ledger::Refusal;

use crate::bank::{
    BALANCE, Bank, WINDOW, created, dated_id, funded, id, open_dated, pay, payment, reference,
    signer,
};

const BANK: u32 = 7;
/// A quarter of a window.
const AHEAD_MS: u64 = 1250;

fn with_dated_account() -> Bank {
    let mut bank = Bank::of_version_5(funded(2));
    assert_eq!(bank.commit(&[bank.transfer(0, 1, open_dated(BANK, BALANCE))]), [Settled]);
    bank
}

fn signed(bank: &Bank, number: u32, details: Details, action: Action) -> Transfer {
    let order = Order { sender: dated_id(BANK), details, ..bank.order(BANK, number, action) };
    bank.sign(order, &signer(BANK))
}

#[test]
fn an_accounts_kind_is_in_its_id_and_decides_whether_its_payments_may_have_a_time() {
    let bank = with_dated_account();
    assert_eq!(bank.state.account(&id(BANK)), None);
    assert_eq!(bank.state.account(&dated_id(BANK)).unwrap().standing.kind(), AccountKind::Dated);
    for action in [pay(1, 1), open_dated(8, 1), Action::Cancel] {
        let dated = Order { details: created(1000), ..bank.order(1, 1, action) };
        assert_eq!(bank.admit(&bank.sign(dated, &signer(1))), [Refused(Refusal::NotDated)]);
    }
}

#[test]
fn a_dated_payment_is_made_once_at_any_later_height_and_leaves_nothing_that_grows() {
    let mut bank = with_dated_account();
    let time = bank.state.time_ms();
    let attempt = |bank: &Bank| signed(bank, 1, created(time), pay(1, 1));
    let outcomes = Vec::from_iter((0..3 * WINDOW).flat_map(|_| bank.commit(&[attempt(&bank)])));
    assert_eq!((outcomes, bank.log.len()), (vec![Settled], 1));
    assert_eq!(bank.admit(&attempt(&bank)), [Refused(Refusal::TooOld { floor: time })]);
    assert_eq!(bank.admit(&signed(&bank, 2, created(time + 1), pay(1, 1))), [Fit]);
}

#[test]
fn a_node_publishes_no_retry_with_a_later_time_which_anyone_could_then_have_paid() {
    let mut bank = with_dated_account();
    let time = bank.state.time_ms();
    bank.commit(&[signed(&bank, 1, created(time), pay(1, 1))]);
    let outcome = bank.state.height();
    let [faithful, redated] = [time, time + 1].map(|of_retry| {
        let members = [(1, of_retry), (2, time)]
            .map(|(number, time)| Payment { details: created(time), ..payment(number, 1, 1) });
        let bulk = Order::bulk(dated_id(BANK), outcome.next() + WINDOW, &members);
        bank.sign(bulk.unwrap(), &signer(BANK))
    });
    let verdicts = [&faithful, &redated].map(|bulk| bank.admit(bulk)[1]);

    let published = [redated];
    assert_eq!(bank.commit(&published), [Settled]);
    bank.idle_until_open(outcome.next() + WINDOW);
    assert_eq!(bank.commit(&published), [Settled], "the chain takes it for another payment");
    assert_eq!(verdicts, [Fit, Refused(Refusal::OutlivesHold { outcome })]);
}

#[test]
fn no_wrong_clock_locks_out_the_payments_of_a_right_one() {
    let mut bank = with_dated_account();
    bank.idle(WINDOW);
    for block in 0..4 * WINDOW as u32 {
        let now = bank.state.time_ms();
        let times = (4 * block..).zip([u64::MAX, now + AHEAD_MS + 1, now + AHEAD_MS, now]);
        let all = Vec::from_iter(
            times.map(|(number, time)| signed(&bank, number, created(time), pay(1, 1))),
        );
        assert_eq!(bank.admit(&all[1]), [Refused(Refusal::CreatedAhead { most: now + AHEAD_MS })]);
        assert_eq!(bank.commit(&all), [Settled; 2]);
    }
}

#[test]
fn a_dated_accounts_payment_with_no_time_lasts() {
    for first in [pay(1, 1), Action::Cancel] {
        let mut bank = with_dated_account();
        for (action, outcomes) in [(first, 1), (pay(1, 1), 0), (Action::Cancel, 0)] {
            assert_eq!(bank.commit(&[signed(&bank, 1, Details::NONE, action)]).len(), outcomes);
            bank.idle(2 * WINDOW);
        }
    }
}

#[test]
fn a_dated_accounts_change_of_keys_has_no_time_and_lasts() {
    let mut bank = with_dated_account();
    let keys = signer(BANK).keys().into();
    let rekeying = Rekeying { account: dated_id(BANK), reference: reference(1), keys: &keys };
    let rekey = Action::Rekey { proof: signer(BANK).sign(&bank.genesis.hash(), &rekeying), keys };
    let dated = signed(&bank, 1, created(bank.state.time_ms()), rekey.clone());
    assert_eq!(bank.admit(&dated), [Refused(Refusal::NotDated)]);
    for outcomes in [1, 0] {
        assert_eq!(bank.commit(&[signed(&bank, 1, Details::NONE, rekey.clone())]).len(), outcomes);
        bank.idle(2 * WINDOW);
    }
}
