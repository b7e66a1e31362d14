//! Holds: each ends once, and its money is never out of the books.

use keyturn_chain::Outcome::{Declined, Expired, Held, Rejected, Settled};
use keyturn_chain::Reason::*;
use keyturn_chain::{
    Action, Amount, Body, Details, Entry, Header, Hold, Memo, Order, Pledge, Role, Suspension,
};
use keyturn_crypto::ProtocolVersion;
use keyturn_ledger::Mismatch;

use crate::assets::suspend;
use crate::bank::{
    Bank, WINDOW, batch, created, dated_id, funded, id, open_dated, pay, reference, signer,
};
use crate::snapshots::restore;

pub fn hold(receiver: u32, amount: u64, blocks: u32) -> Action {
    Action::Hold { receiver: id(receiver), amount: Amount(amount), blocks, terms: None }
}

pub fn pledge(sender: u32, number: u32, receiver: u32, amount: u64) -> Pledge {
    Pledge {
        sender: id(sender),
        reference: reference(number),
        receiver: id(receiver),
        amount: Amount(amount),
        details: Details::NONE,
    }
}

impl Bank {
    /// The balance, and what is held beside it.
    pub fn money(&self, who: u32) -> (u64, u64) {
        (self.balance(who), self.state.account(&id(who)).unwrap().standing.held().0)
    }

    /// The role, the reference's number and the change of each of its entries in the last block.
    fn lines(&self, who: u32) -> Vec<(Role, u8, i128)> {
        let entries = Entry::of_account(&id(who), self.state.height(), self.last_body());
        entries.iter().map(|it| (it.role, it.reference.0[0], it.change())).collect()
    }
}

#[test]
fn only_its_receiver_ends_a_hold_and_only_once_and_on_its_own_pledge() {
    let mut bank = Bank::of_version_5(funded(3));
    let first = bank.transfer(0, 1, hold(1, 60, 5));
    let outcomes = bank.commit(&[
        first.clone(),
        bank.transfer(0, 2, hold(1, 30, 5)),
        bank.transfer(0, 3, pay(1, 11)),
    ]);
    assert_eq!(
        (outcomes, bank.money(0)),
        (vec![Held, Held, Rejected(InsufficientFunds)], (10, 90))
    );
    assert_eq!(bank.lines(1), [(Role::Creditor, 1, 0), (Role::Creditor, 2, 0)]);
    let mut proof = bank.state.prove_hold(&first.order.id()).unwrap();
    proof.check(bank.tip().unwrap()).unwrap();
    proof.hold.pledge.amount.0 += 1;
    assert!(proof.check(bank.tip().unwrap()).is_err());

    let (large, small) = (pledge(0, 1, 1, 60), pledge(0, 2, 1, 30));
    let ends = [
        (0, Action::Decline(large.clone().into()), Rejected(NotTheReceiver)),
        (0, Action::Expire(large.clone().into()), Rejected(NotTheReceiver)),
        (2, Action::Accept(large.clone().into()), Rejected(NotTheReceiver)),
        (2, Action::Accept(pledge(0, 1, 2, 60).into()), Rejected(NoSuchHold)),
        (1, Action::Accept(pledge(0, 2, 1, 60).into()), Rejected(NoSuchHold)),
        (1, Action::Accept(large.clone().into()), Settled),
        (1, Action::Accept(large.clone().into()), Rejected(NoSuchHold)),
        (1, Action::Decline(large.clone().into()), Rejected(NoSuchHold)),
        (1, Action::Decline(small.clone().into()), Declined),
        (1, Action::Accept(small.clone().into()), Rejected(NoSuchHold)),
    ];
    let each = (10..)
        .zip(ends)
        .map(|(number, (who, action, due))| (bank.transfer(who, number, action), due));
    let (transfers, due): (Vec<_>, Vec<_>) = each.unzip();
    assert_eq!(bank.commit(&transfers), due);
    assert_eq!([0, 1].map(|who| bank.money(who)), [(40, 0), (160, 0)]);
    assert_eq!(bank.lines(0)[2..], [(Role::Debtor, 1, 0), (Role::Debtor, 2, 30)]);
    assert_eq!(bank.lines(1)[1..3], [(Role::Ender, 15, 0), (Role::Receiver, 1, 60)]);
    assert_eq!((bank.state.prove_hold(&first.order.id()), bank.commit(&[first])), (None, vec![]));
}

#[test]
fn a_hold_can_be_accepted_in_its_last_block_and_otherwise_expires_there_with_a_known_id() {
    let mut bank = Bank::of_version_5(funded(2));
    let longest = Hold::max_blocks(WINDOW) as u32;
    let holds = Vec::from_iter(
        (1..)
            .zip([2, 2, longest, 0, longest + 1])
            .map(|(number, blocks)| bank.transfer(0, number, hold(1, 10, blocks))),
    );
    assert_eq!(
        bank.commit(&holds),
        [Held, Held, Held, Rejected(BadDuration), Rejected(BadDuration)]
    );
    let expiry = Hold::of(&holds[1].order, bank.state.height(), WINDOW)
        .unwrap()
        .expiry(bank.state.height() + 2, WINDOW);
    assert_eq!(bank.commit(&[]), []);

    let before = bank.state.clone();
    let accept = bank.transfer(1, 1, Action::Accept(pledge(0, 1, 1, 10).into()));
    assert_eq!((bank.commit(&[accept]), bank.money(0)), (vec![Settled, Expired], (80, 10)));
    assert_eq!(bank.last_body().transfers[1].0.order, expiry);
    assert_eq!(expiry.id().first_valid(WINDOW), bank.state.height());

    let mut hiding = Body::clone(bank.last_body());
    hiding.transfers.pop();
    let header = Header { contents: hiding.contents().hash(), ..bank.tip().unwrap().clone() };
    assert_eq!(before.replay(&header, hiding.clone()).err(), Some(Mismatch::Expiries));
    let audited = before.audit(&header, before.prepare_audit(hiding).verify());
    assert_eq!(audited.err(), Some(Mismatch::Expiries));
}

#[test]
fn a_suspension_stops_an_acceptance_but_no_decline_and_no_expiry() {
    let mut bank = Bank::of_two_assets(4);
    bank.commit(&[
        bank.transfer(1, 1, hold(2, 10, 1)),
        bank.transfer(3, 1, hold(1, 10, 9)),
        bank.transfer(0, 1, suspend(1, Suspension::Both)),
    ]);
    let outcomes = bank.commit(&[
        bank.transfer(1, 2, hold(2, 10, 1)),
        bank.transfer(2, 1, Action::Accept(pledge(1, 1, 2, 10).into())),
        bank.transfer(1, 3, Action::Accept(pledge(3, 1, 1, 10).into())),
        bank.transfer(1, 4, Action::Decline(pledge(3, 1, 1, 10).into())),
    ]);
    assert_eq!(
        outcomes,
        [Rejected(PayerSuspended), Rejected(ReceiverSuspended), Declined, Expired]
    );
    assert_eq!([1, 2, 3].map(|who| bank.money(who)), [(100, 0); 3]);
}

#[test]
fn a_dated_account_cannot_reuse_the_reference_of_a_hold_that_is_still_open() {
    let mut bank = Bank::of_version_5(funded(2));
    bank.commit(&[bank.transfer(0, 1, open_dated(5, 50))]);
    for due in [Held, Rejected(HoldExists)] {
        let details = created(bank.state.time_ms());
        let order = Order { sender: dated_id(5), details, ..bank.order(5, 1, hold(1, 10, 99)) };
        assert_eq!(bank.commit(&[bank.sign(order, &signer(5))]), [due]);
        bank.idle(WINDOW);
    }
}

#[test]
fn an_end_fits_only_its_own_hold_and_gives_both_parties_that_holds_details() {
    let mut bank = Bank::of_version_5(funded(2));
    bank.commit(&[bank.transfer(0, 1, open_dated(5, 50))]);
    let make = |bank: &mut Bank| {
        let details =
            Details { memo: Memo::new(b"rent").unwrap(), ..created(bank.state.time_ms()) };
        let order = Order { sender: dated_id(5), details, ..bank.order(5, 1, hold(1, 10, 2)) };
        assert_eq!(bank.commit(&[bank.sign(order.clone(), &signer(5))]), [Held]);
        Hold::of(&order, bank.state.height(), WINDOW).unwrap().pledge
    };
    let first = make(&mut bank);
    bank.idle(WINDOW + 2);
    let second = make(&mut bank);
    let ends = [
        Action::Accept(first.clone().into()),
        Action::Decline(first.into()),
        Action::Accept(second.clone().into()),
    ];
    let ends = Vec::from_iter((1..).zip(ends).map(|(number, end)| bank.transfer(1, number, end)));
    assert_eq!(bank.commit(&ends), [Rejected(NoSuchHold), Rejected(NoSuchHold), Settled]);
    for party in [dated_id(5), id(1)] {
        let entries = Entry::of_account(&party, bank.state.height(), bank.last_body());
        assert_eq!(entries.last().unwrap().details, second.details);
    }
}

fn two_rich_accounts(version: ProtocolVersion) -> Bank {
    Bank::in_version(version, (0..2).map(|who| (signer(who).keys(), Amount(1 << 20))).collect())
}

/// Has `who` ask for one hold of so many `blocks` more than the `share` that it must get.
#[track_caller]
fn take_share(bank: &mut Bank, who: u32, share: usize, blocks: u32) {
    let (model, mut outcomes) = (bank.transfer(who, 0, hold(1, 1, blocks)), Vec::new());
    let mut numbers = 0..=share as u32;
    while !numbers.is_empty() {
        let mut transfers = vec![model.clone(); numbers.size_hint().0.min(20_000)];
        transfers
            .iter_mut()
            .zip(&mut numbers)
            .for_each(|(it, at)| it.order.reference = reference(at));
        let (header, execution) = bank.execute_trusting(batch(&transfers));
        bank.apply(header, execution);
        outcomes.extend(bank.last_body().transfers.iter().map(|(_, outcome)| *outcome));
    }
    assert!(outcomes == [vec![Held; share], vec![Rejected(TooManyHolds)]].concat());
}

#[test]
fn from_version_6_an_account_of_genesis_holds_up_to_its_quota() {
    let mut bank = two_rich_accounts(ProtocolVersion::V6);
    // The common room alone would leave the second three quarters of this.
    (0..2).for_each(|who| take_share(&mut bank, who, 131_072, 99));
}

#[test]
fn an_account_gets_only_its_share_of_the_holds_and_a_block_ends_only_so_many() {
    const SHARE: usize = 116_509;
    let mut bank = two_rich_accounts(ProtocolVersion::V5);
    take_share(&mut bank, 0, SHARE, 7);
    assert_eq!(bank.commit(&[bank.transfer(1, 1, hold(0, 1, 99))]), [Held]);

    bank.state = restore(&bank, bank.state.freeze());
    assert_eq!(bank.commit(&[]), [Expired; 4096]);
    let overdue = bank.transfer(1, 2, Action::Accept(pledge(0, 19_999, 1, 1).into()));
    assert_eq!(bank.commit(&[overdue])[..2], [Rejected(NoSuchHold), Expired]);
    assert_eq!(bank.money(0).1, SHARE as u64 - 2 * 4096);
}

#[test]
fn a_snapshot_of_version_5_keeps_its_bytes() {
    let mut bank = Bank::of_two_assets(3);
    let orders = [
        bank.transfer(1, 1, hold(2, 10, 50)),
        bank.transfer(1, 2, open_dated(7, 20)),
        bank.transfer(0, 1, suspend(2, Suspension::Debits)),
    ];
    assert_eq!(bank.commit(&orders), [Held, Settled, Settled]);
    let details = created(bank.tip().unwrap().time_ms);
    let dated = Order { sender: dated_id(7), details, ..bank.order(7, 1, pay(1, 1)) };
    assert_eq!(bank.commit(&[bank.sign(dated, &signer(7))]), [Settled]);
    let parts = keyturn_chain::encode(&Vec::from_iter(bank.state.freeze().into_parts()));
    let golden = concat!(env!("CARGO_MANIFEST_DIR"), "/../../golden/version-5/snapshot");
    assert!(parts == std::fs::read(golden).unwrap());
    assert_eq!(restore(&bank, bank.state.freeze()).root(), bank.state.root());
}
