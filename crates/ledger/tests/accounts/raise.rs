//! The activation of protocol version 5 on a running network.

use keyturn_chain::Outcome::Settled;
use keyturn_chain::control::Change;
use keyturn_chain::{Action, Height, Life, Memory, Order, Standing};
use keyturn_crypto::ProtocolVersion;
use keyturn_ledger::Admissibility::Refused;
use keyturn_ledger::Refusal;

use crate::bank::{Bank, WINDOW, batch, funded, id, open_dated, pay, payment, signer};

/// A bank whose open height is the last before version 5, and the first height of that.
fn on_the_eve(mut bank: Bank) -> (Bank, Height) {
    let activation = bank.pass(Change::Version(ProtocolVersion::V5));
    bank.idle_until_open(activation.back(1));
    (bank, activation)
}

#[test]
fn version_5s_orders_and_state_begin_at_exactly_the_activation() {
    let (mut bank, activation) = on_the_eve(Bank::of_version_4(funded(2)));
    let long = Order { life: Life::Long, ..bank.order(0, 1, pay(1, 1)) };
    let new = [
        bank.sign(long, &signer(0)),
        bank.transfer(0, 2, Action::Cancel),
        bank.transfer(0, 3, open_dated(7, 1)),
    ];
    for transfer in &new {
        assert_eq!(bank.admit(transfer), [Refused(Refusal::NeedsVersion5)]);
        assert!(!batch(std::slice::from_ref(transfer)).is_usable_in(ProtocolVersion::V4));
    }
    assert_eq!((bank.commit(&new), bank.state.log()), (vec![], None));
    assert_eq!(bank.commit(&new).len(), 3);
    assert_eq!(bank.state.log().map(|log| (log.since, log.frontier.size())), Some((activation, 3)));
}

#[test]
fn no_draft_of_version_4_wakes_although_its_senders_record_no_longer_moves() {
    let (mut bank, _) = on_the_eve(Bank::of_version_4(funded(2)));
    let draft = bank.sign(bank.long(bank.order(0, 1, pay(1, 1))), &signer(0));
    bank.idle(1);
    assert_eq!(bank.admit(&draft), [Refused(Refusal::AfterRetired)]);
    assert_eq!(bank.commit(&[draft]), []);
}

#[test]
fn orders_that_are_on_their_way_at_the_activation_are_paid_once() {
    let (mut bank, activation) = on_the_eve(Bank::of_version_4(funded(2)));
    let both = [1, 2].map(|number| bank.transfer(0, number, pay(1, 1)));
    bank.commit(&both[..1]);
    assert_eq!(bank.commit(&both), [Settled]);
    // The log lacks the first, so a node still takes no bulk that would outlive its hold.
    let outliving = bank.bulk(0, &[payment(1, 1, 1), payment(3, 1, 1)]);
    assert_eq!(
        bank.admit(&outliving)[1],
        Refused(Refusal::OutlivesHold { outcome: activation.back(1) })
    );
    assert!((0..2 * WINDOW).all(|_| bank.commit(&both).is_empty()));
    assert_eq!(bank.commit(&[bank.transfer(0, 2, pay(1, 1))]), []);
}

#[test]
fn the_activation_freezes_each_sent_record_and_rewrites_no_account() {
    for mut bank in [Bank::of_version_3(funded(3)), Bank::of_version_4(funded(3))] {
        bank.commit(&[bank.transfer(0, 1, pay(1, 1)), bank.transfer(1, 1, pay(0, 1))]);
        let (mut bank, _) = on_the_eve(bank);
        let accounts = |bank: &Bank| [0, 1, 2].map(|who| bank.state.account(&id(who)).unwrap());
        let before = accounts(&bank);
        bank.idle(2);
        assert_eq!(accounts(&bank), before);
        bank.commit(&[bank.transfer(0, 2, pay(1, 1)), bank.transfer(2, 1, pay(1, 1))]);
        for (now, then) in accounts(&bank).iter().zip(&before) {
            assert!(matches!(now.standing, Standing::V5(_)));
            assert_eq!((now.sent(), now.profile().memory), (then.sent(), then.profile().memory));
        }
        let has_past =
            before.map(|it| matches!(it.profile().memory, Memory::Lasting { earlier: Some(_) }));
        assert_eq!(has_past, [true, true, false]);
    }
}
