use keyturn_chain::Outcome::{Rejected, Settled};
use keyturn_chain::control::AccountStatus::{Closed, Frozen, Open};
use keyturn_chain::control::{AccountStatus, Change, Grant, Grants, Holder, Parameter};
use keyturn_chain::{Action, Amount, Reason, Transfer};
use keyturn_crypto::{PublicKey, Scheme, Signer, Suite};
use keyturn_ledger::Admissibility::{Fit, Refused};
use keyturn_ledger::Refusal;

use crate::bank::{Bank, batch, funded, id, open, pay, payment, signer, signer_of};
use crate::redo::{bodies, redo};

fn set(parameter: Parameter) -> Change {
    Change::Parameters(vec![parameter])
}

fn classical(state: AccountStatus) -> Change {
    set(Parameter::ClassicalAccounts(state))
}

fn lattice(seed: u32) -> Signer {
    signer_of(Suite::LATTICE, seed)
}

/// Accounts 0 and 1 are classical, and account 2 has moved to the keys of `lattice(2)`.
fn bank() -> Bank {
    let mut bank = Bank::of_version_3(funded(3));
    bank.commit(&[bank.transfer(2, 0, bank.rekey(2, 0, &lattice(2)))]);
    bank
}

fn by_lattice(bank: &Bank, number: u32, action: Action) -> Transfer {
    bank.sign(bank.order(2, number, action), &lattice(2))
}

fn grant(account: u32, new: &Signer) -> Grant {
    let (old, new) = (signer(account).keys().fingerprint(), new.keys().fingerprint());
    Grant { holder: Holder::Account(id(account)), old, new }
}

fn claim(bank: &Bank, grants: &Grants, account: u32, number: u32, new: &Signer) -> Transfer {
    let grant = grants.path_of(&grant(account, new)).unwrap();
    bank.sign(bank.order(account, number, Action::Claim { keys: new.keys().into(), grant }), new)
}

#[test]
fn from_version_3_a_rekey_never_lowers_strength() {
    let stronger = signer_of(Suite::single(Scheme(3)), 5);
    let steps =
        [signer(5), signer_of(Suite::HYBRID, 5), signer(6), lattice(5), stronger, lattice(6)];
    let mut bank = bank();
    let rekeys =
        (1..).zip(&steps).map(|(number, new)| bank.transfer(0, number, bank.rekey(0, number, new)));
    let weaker = Rejected(Reason::WeakerKeys);
    let outcomes = bank.commit(&rekeys.collect::<Vec<_>>());
    assert_eq!(outcomes, [Settled, Settled, weaker, Settled, Settled, weaker]);

    let mut old = Bank::of_version_1(funded(1));
    let rekeys = [1, 2].map(|at| old.transfer(0, at, old.rekey(0, at, &steps[at as usize])));
    assert_eq!(old.commit(&rekeys), [Settled; 2]);
}

#[test]
fn from_version_3_no_account_gets_the_key_for_which_anyone_can_sign() {
    let keys = PublicKey { scheme: Scheme::ML_DSA_65, bytes: vec![0; 1952] }.into();
    let action = Action::Open { keys, amount: Amount(1), kind: Default::default(), asset: None };
    for (mut bank, outcome) in
        [(Bank::of_version_1(funded(1)), Settled), (bank(), Rejected(Reason::BadKeys))]
    {
        assert_eq!(bank.commit(&[bank.transfer(0, 1, action.clone())]), [outcome]);
    }
}

#[test]
fn closing_stops_only_the_opening_of_classical_accounts() {
    let mut bank = bank();
    bank.enact(classical(Closed));
    let outcomes = bank.commit(&[
        by_lattice(&bank, 1, open(&signer(5), 1)),
        bank.transfer(0, 1, open(&signer_of(Suite::HYBRID, 5), 1)),
        bank.transfer(0, 2, pay(1, 1)),
        bank.transfer(1, 1, bank.rekey(1, 1, &signer(6))),
    ]);
    assert_eq!(outcomes, [Rejected(Reason::ClassicalClosed), Settled, Settled, Settled]);
}

#[test]
fn a_freeze_drops_from_its_very_height_what_classical_keys_sign_even_if_it_was_verified() {
    let mut bank = bank();
    let freeze = bank.pass(classical(Frozen));
    bank.idle_until_open(freeze.back(1));
    let thefts = [
        bank.transfer(0, 1, pay(2, 50)),
        bank.bulk(0, &[payment(2, 2, 1), payment(3, 2, 1)]),
        bank.transfer(0, 4, open(&lattice(8), 50)),
        bank.transfer(0, 5, bank.rekey(0, 5, &lattice(8))),
    ];
    assert!(thefts.iter().all(|theft| bank.state.admit(theft) == Fit));
    let verified = bank.state.pre_verify(&[batch(&thefts)]);
    assert_eq!(bank.commit(&[bank.transfer(1, 1, pay(2, 1))]), [Settled]);

    assert!(thefts.iter().all(|theft| bank.state.admit(theft) == Refused(Refusal::Frozen)));
    assert_eq!(bank.commit_pre_verified(&verified), []);
    let to_frozen = [by_lattice(&bank, 1, pay(0, 7)), by_lattice(&bank, 2, open(&signer(5), 1))];
    assert_eq!(bank.commit(&to_frozen), [Settled, Rejected(Reason::ClassicalClosed)]);
    assert_eq!(bank.balance(0), 107);

    bank.enact(classical(Open));
    assert_eq!(bank.commit(&[bank.transfer(0, 1, pay(2, 50))]), [Settled]);
}

#[test]
fn only_the_holder_of_granted_keys_gets_a_frozen_account_and_only_once() {
    let (mut bank, [owner, second, thief]) = (bank(), [10, 11, 12].map(lattice));
    let first_state = bank.state.clone();
    let grants = Grants::new([grant(0, &owner), grant(0, &second), grant(1, &signer(13))]);
    bank.enact(Change::Grants(grants.tree()));
    let not_granted = Refused(Refusal::NotGranted);
    assert_eq!(bank.state.admit(&claim(&bank, &grants, 0, 1, &owner)), not_granted);

    bank.enact(classical(Frozen));
    let genuine = claim(&bank, &grants, 0, 1, &owner);
    let path = grants.path_of(&grant(0, &owner)).unwrap();
    let with_keys = |keys| bank.order(0, 1, Action::Claim { keys, grant: path.clone() });
    let false_claims = [
        bank.sign(with_keys(thief.keys().into()), &thief),
        bank.sign(with_keys(owner.keys().into()), &thief),
        bank.sign(with_keys(owner.keys().into()), &signer(0)),
        bank.sign(bank.order(1, 1, genuine.order.action.clone()), &owner),
        claim(&bank, &grants, 1, 1, &signer(13)),
    ];
    assert_eq!(bank.commit(&false_claims), []);

    assert_eq!(bank.commit(&[genuine, claim(&bank, &grants, 0, 2, &second)]), [Settled]);
    assert_eq!(bank.state.admit(&claim(&bank, &grants, 0, 2, &second)), not_granted);
    assert_eq!(bank.commit(&[bank.sign(bank.order(0, 3, pay(2, 100)), &owner)]), [Settled]);
    assert_eq!(redo(&first_state, &bank, &bodies(&bank)[1..]).unwrap().root(), bank.state.root());
}

#[test]
fn no_account_is_opened_past_the_limit_but_a_rekey_needs_no_room() {
    let mut bank = bank();
    bank.enact(set(Parameter::MaxAccounts(4)));
    let outcomes = bank.commit(&[
        bank.transfer(0, 1, open(&signer(3), 0)),
        bank.transfer(0, 2, open(&signer(4), 0)),
        bank.transfer(0, 3, bank.rekey(0, 3, &lattice(0))),
    ]);
    assert_eq!(outcomes, [Settled, Rejected(Reason::TooManyAccounts), Settled]);
}

#[test]
fn a_block_opens_only_so_many_accounts_and_outsiders_use_up_none_of_that() {
    let mut bank = bank();
    bank.enact(set(Parameter::Openers(Some([id(1)].into()))));
    let opening = |sender, who| bank.transfer(sender, who, open(&signer(who), 0));
    let outsiders: Vec<_> = (10..30).map(|who| opening(0, who)).collect();
    let allowed: Vec<_> = (10..1040).map(|who| opening(1, who)).collect();
    let outcomes = bank.commit(&[outsiders, allowed.clone()].concat());
    assert_eq!(outcomes, [vec![Rejected(Reason::NotAnOpener); 20], vec![Settled; 1024]].concat());
    assert_eq!(bank.commit(&allowed), [Settled; 6]);
}

#[test]
fn an_account_adds_a_weaker_scheme_at_any_time_and_leaves_the_old_one_once_that_is_retired() {
    let mut bank = Bank::of_version_5(funded(1));
    let (mut present, mut number) = (signer(0), 0);
    let mut rekey = |bank: &mut Bank, suite| {
        number += 1;
        let new = signer_of(suite, number);
        let order = bank.order(0, number, bank.rekey(0, number, &new));
        let outcome = bank.commit(&[bank.sign(order, &present)])[0];
        if outcome == Settled {
            present = new;
        }
        outcome
    };
    let weaker = Rejected(Reason::WeakerKeys);
    assert_eq!(rekey(&mut bank, Suite::LATTICE), Settled);
    assert_eq!(rekey(&mut bank, Suite::HASH_BASED), weaker);
    assert_eq!(rekey(&mut bank, Suite::LATTICE_AND_HASH), Settled);
    bank.enact(Change::Retire([Scheme::ML_DSA_65].into()));
    assert_eq!(rekey(&mut bank, Suite::LATTICE), weaker);
    bank.enact(set(Parameter::RetiredAccounts(Scheme::ML_DSA_65, Frozen)));
    assert_eq!(rekey(&mut bank, Suite::HASH_BASED), Settled);
}
