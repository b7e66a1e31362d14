use keyturn_chain::control::Change;
use keyturn_chain::{AccountId, Amount, ShortAccount};
use keyturn_crypto::{Keys, ProtocolVersion, Suite};
use keyturn_ledger::State;

use crate::bank::{Bank, funded, id, open, pay, signer, signer_of};
use crate::redo::{bodies, redo};
use crate::snapshots::restore;

const STRETCH: u32 = 8192;

fn long(seed: u32) -> Keys {
    signer_of(Suite::LATTICE, seed).keys()
}

/// Whether the account stands in the tree in its short form. Either way its proof is valid.
fn is_short(bank: &Bank, state: &State, id: &AccountId) -> bool {
    let proof = state.prove_account(id).unwrap();
    proof.check(bank.tip().unwrap()).unwrap();
    let (account, tree) = (&proof.account, proof.state.accounts);
    let (suite, fingerprint) = (account.keys.suite().unwrap(), account.keys.fingerprint());
    let short = ShortAccount {
        posting: &account.posting,
        standing: &account.standing,
        suite,
        fingerprint: &fingerprint,
    };
    tree.check(&short, proof.position, &proof.path).is_ok()
}

#[test]
fn each_block_of_version_3_converts_one_stretch_and_snapshots_and_redo_follow() {
    let mut accounts = funded(2 * STRETCH + 3);
    let with_long_keys = [1, STRETCH - 1, STRETCH, 2 * STRETCH + 2];
    with_long_keys.iter().for_each(|&who| accounts[who as usize] = (long(who), Amount(1)));
    let ids = with_long_keys.map(|who| AccountId::of(&long(who)));
    let mut bank = Bank::of_version_1(accounts);
    let first = bank.state.clone();
    bank.enact(Change::Version(ProtocolVersion::V3));

    for (number, converted) in (0..).zip([0, 2, 3, 4, 4]) {
        let restored = restore(&bank, bank.state.freeze());
        let redone = redo(&first, &bank, &bodies(&bank)).unwrap();
        for state in [&bank.state, &restored, &redone] {
            let forms = ids.map(|id| is_short(&bank, state, &id));
            assert_eq!(forms, [0, 1, 2, 3].map(|at| at < converted));
            assert!(!is_short(&bank, state, &id(0)));
        }
        // It pays the neighbour of a long key in the stretch that the block converts, or is yet to.
        bank.commit(&[bank.transfer(0, number, pay(STRETCH + 1, 1))]);
    }

    let (opened, rekeyed) = (signer_of(Suite::HYBRID, 1), signer_of(Suite::LATTICE, 2));
    let rekey = bank.transfer(2, 9, bank.rekey(2, 9, &rekeyed));
    bank.commit(&[bank.transfer(0, 9, open(&opened, 1)), rekey]);
    assert!([AccountId::of(&opened.keys()), id(2)].iter().all(|id| is_short(
        &bank,
        &bank.state,
        id
    )));
}

#[test]
fn a_block_of_version_5_opens_two_stretches_of_accounts_and_converts_them_at_once() {
    let mut bank = Bank::of_version_5(funded(3));
    let (first, last) = (bank.state.clone(), signer_of(Suite::LATTICE, 0));
    let opened = (10..9 + 2 * STRETCH).map(signer).chain([last.clone(), signer(5)]);
    let openings =
        Vec::from_iter((0..).zip(opened).map(|(at, it)| bank.transfer(0, at, open(&it, 0))));
    assert_eq!(bank.commit(&openings).len() as u32, 2 * STRETCH);
    for state in [&bank.state, &redo(&first, &bank, &bodies(&bank)).unwrap()] {
        assert!(is_short(&bank, state, &AccountId::of(&last.keys())));
    }
}

#[test]
fn a_proof_of_a_short_leaf_binds_the_keys() {
    let mut bank = Bank::of_version_3(vec![(long(0), Amount(1))]);
    bank.idle(1);
    let genuine = bank.state.prove_account(&AccountId::of(&long(0))).unwrap();
    for keys in [long(1), signer(0).keys(), Keys::default()] {
        let mut proof = genuine.clone();
        proof.account.keys = keys.into();
        assert!(proof.check(bank.tip().unwrap()).is_err());
    }
}
