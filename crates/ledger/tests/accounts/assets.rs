//! Assets, their issuers, and suspension.

use keyturn_chain::Outcome::{Rejected, Settled};
use keyturn_chain::Reason::*;
use keyturn_chain::control::Change;
use keyturn_chain::{
    AccountId, AccountKind, Action, Amount, AssetCode, AssetId, AssetTerms, Entry, NewAsset, Order,
    Role, Suspension, Transfer,
};
use keyturn_ledger::Admissibility::Refused;
use keyturn_ledger::Refusal;

use crate::bank::{Bank, funded, id, open, pay, signer};
use crate::redo::{bodies, redo};
use crate::snapshots::restore;

pub fn usd() -> AssetCode {
    "USD".parse().unwrap()
}

/// The account in the second asset that has the first keys of `who`.
pub fn in_usd(who: u32) -> AccountId {
    AccountId::in_asset(Some(usd()), AccountKind::Lasting, &signer(who).keys().into())
}

pub fn open_in_usd(who: u32, amount: u64) -> Action {
    let (keys, kind) = (signer(who).keys().into(), AccountKind::Lasting);
    Action::Open { keys, amount: Amount(amount), kind, asset: Some(usd()) }
}

pub fn issue(amount: u64) -> Action {
    Action::Issue { amount: Amount(amount) }
}

pub fn redeem(amount: u64) -> Action {
    Action::Redeem { amount: Amount(amount) }
}

pub fn suspend(who: u32, suspension: Suspension) -> Action {
    Action::Suspend { account: id(who), suspension }
}

impl Bank {
    /// Each of `count` people has an account of 100 in each of two assets. Person 0 issues both.
    pub fn of_two_assets(count: u32) -> Self {
        let mut bank = Self::of_version_5(funded(count));
        let code = "EUR".parse().unwrap();
        bank.enact(Change::NameAsset(AssetTerms { code, decimals: 2, issuer: id(0) }));
        let (keys, kind) = (signer(0).keys().into(), AccountKind::Lasting);
        bank.enact(Change::NewAsset(NewAsset { code: usd(), decimals: 2, keys, kind }));
        bank.idle(1);
        let action =
            |who| if who == 0 { issue(100 * u64::from(count)) } else { open_in_usd(who, 100) };
        let first =
            Vec::from_iter((0..count).map(|who| bank.in_usd(0, u32::MAX - who, action(who))));
        assert_eq!(bank.commit(&first), vec![Settled; count as usize]);
        bank
    }

    pub fn in_usd(&self, who: u32, number: u32, action: Action) -> Transfer {
        self.sign(Order { sender: in_usd(who), ..self.order(who, number, action) }, &signer(who))
    }

    pub fn supplies(&self) -> Vec<u64> {
        self.state.assets().iter().map(|asset| asset.supply.0).collect()
    }
}

#[test]
fn only_an_assets_issuer_changes_its_supply_and_a_header_proves_that() {
    let mut bank = Bank::of_two_assets(2);
    let outcomes = bank.commit(&[
        bank.transfer(1, 1, issue(5)),
        bank.in_usd(1, 1, redeem(5)),
        bank.transfer(0, 1, issue(0)),
        bank.transfer(0, 2, redeem(101)),
        bank.transfer(0, 3, redeem(30)),
        bank.in_usd(0, 1, issue(u64::MAX - 200)),
        bank.in_usd(0, 2, issue(1)),
    ]);
    let refused = [NotTheIssuer, NotTheIssuer, ZeroAmount, InsufficientFunds].map(Rejected);
    assert_eq!(outcomes, [&refused[..], &[Settled, Settled, Rejected(SupplyOverflow)]].concat());
    assert_eq!((bank.supplies(), bank.balance(0)), (vec![170, u64::MAX], 70));

    let mut proof = bank.state.prove_assets().unwrap();
    proof.check(bank.tip().unwrap()).unwrap();
    proof.assets[0].supply = Amount(200);
    assert!(proof.check(bank.tip().unwrap()).is_err());

    let first = Bank::of_version_5(funded(2)).state;
    for state in [restore(&bank, bank.state.freeze()), redo(&first, &bank, &bodies(&bank)).unwrap()]
    {
        assert_eq!((state.root(), state.assets()), (bank.state.root(), bank.state.assets()));
    }
}

#[test]
fn no_money_and_no_opening_crosses_from_one_asset_to_another() {
    let mut bank = Bank::of_two_assets(2);
    let mut by_its_code = open_in_usd(7, 1);
    let Action::Open { asset, .. } = &mut by_its_code else { unreachable!() };
    *asset = "EUR".parse().ok();
    let crossing = [
        bank.in_usd(1, 1, pay(0, 1)),
        bank.transfer(1, 1, Action::Pay { receiver: in_usd(1), amount: Amount(1) }),
        bank.transfer(1, 2, open_in_usd(7, 0)),
        bank.transfer(1, 3, by_its_code),
        bank.in_usd(1, 2, open(&signer(7), 0)),
        bank.in_usd(0, 1, suspend(1, Suspension::Both)),
    ];
    assert_eq!(bank.commit(&crossing), [Rejected(WrongAsset); 6]);
    assert_eq!(bank.commit(&[bank.in_usd(1, 3, open_in_usd(7, 9))]), [Settled]);
    assert_eq!(bank.state.account(&in_usd(7)).unwrap().standing.asset(), AssetId(1));
}

#[test]
fn a_suspension_begins_and_ends_with_the_next_block_and_stops_only_its_direction() {
    let mut bank = Bank::of_two_assets(3);
    let outcomes = bank.commit(&[
        bank.transfer(0, 1, suspend(1, Suspension::Debits)),
        bank.transfer(0, 2, suspend(2, Suspension::Credits)),
        bank.transfer(1, 1, pay(2, 1)),
    ]);
    assert_eq!(outcomes, [Settled; 3]);
    let entries = Entry::of_account(&id(2), bank.state.height(), bank.last_body());
    assert_eq!(Vec::from_iter(entries.iter().map(|it| it.role)), [Role::Suspended, Role::Receiver]);

    let stopped = bank.transfer(1, 2, pay(0, 1));
    assert_eq!(bank.admit(&stopped), [Refused(Refusal::Suspended)]);
    assert_eq!(bank.commit(&[stopped.clone(), bank.transfer(1, 3, open(&signer(9), 0))]), []);
    let outcomes = bank.commit(&[
        bank.transfer(0, 3, pay(2, 1)),
        bank.transfer(2, 1, pay(1, 1)),
        bank.transfer(1, 3, Action::Cancel),
        bank.transfer(1, 4, bank.rekey(1, 4, &signer(1))),
        bank.transfer(0, 4, suspend(1, Suspension::None)),
        stopped.clone(),
    ]);
    assert_eq!(
        outcomes,
        [Rejected(ReceiverSuspended), Settled, Rejected(Cancelled), Settled, Settled]
    );
    assert_eq!(bank.commit(&[stopped]), [Settled]);
}

#[test]
fn a_new_issuer_takes_over_even_if_the_old_one_has_suspended_it() {
    let mut bank = Bank::of_two_assets(2);
    bank.commit(&[bank.transfer(0, 1, suspend(1, Suspension::Both))]);
    let terms = *bank.state.governance().asset_terms(AssetId::FIRST).unwrap();
    bank.enact(Change::NameAsset(AssetTerms { issuer: id(1), ..terms }));
    let outcomes = bank.commit(&[
        bank.transfer(0, 2, issue(1)),
        bank.transfer(1, 1, issue(1)),
        bank.transfer(1, 2, suspend(1, Suspension::None)),
    ]);
    assert_eq!(outcomes, [Rejected(NotTheIssuer), Rejected(ReceiverSuspended), Settled]);
    assert_eq!(bank.commit(&[bank.transfer(1, 3, issue(1))]), [Settled]);
}

#[test]
fn before_version_5_no_order_of_an_issuer_is_taken() {
    let bank = Bank::of_version_4(funded(1));
    for action in [issue(1), redeem(1), suspend(0, Suspension::Both), open_in_usd(1, 0)] {
        assert_eq!(bank.admit(&bank.transfer(0, 1, action)), [Refused(Refusal::NeedsVersion5)]);
    }
}
