//! The record of what an account has sent.

use keyturn_chain::control::Change;
use keyturn_chain::{Entry, Height, Sent, SentOrder, Standing, encode};
use keyturn_crypto::{Hash, ProtocolVersion, Suite};
use keyturn_ledger::{Rebuild, SnapshotError};

use crate::bank::{Bank, funded, id, open, pay, payment, signer, signer_of};
use crate::redo::{bodies, redo};
use crate::snapshots::restore;

/// Account 0 has paid twice under version 3, and account 1 once. Version 4 has just begun.
fn upgraded() -> Bank {
    let mut bank = Bank::of_version_3(funded(3));
    bank.commit(&[bank.bulk(0, &[payment(1, 1, 1), payment(2, 1, 1)])]);
    bank.enact(Change::Version(ProtocolVersion::V4));
    bank
}

fn sent(bank: &Bank, who: u32) -> Sent {
    let proof = bank.state.prove_account(&id(who)).unwrap();
    proof.check(bank.tip().unwrap()).unwrap();
    proof.account.sent()
}

#[test]
fn the_record_starts_from_all_earlier_entries_and_strangers_never_move_it() {
    let mut bank = upgraded();
    let before = bank.state.account(&id(0)).unwrap();
    let start = Sent { count: 2, hash: before.posting.entries_hash, height: Height(0) };
    assert_eq!((before.standing, sent(&bank, 0)), (Standing::Unrecorded, start));
    assert_ne!(start.hash, Hash::default(), "a wallet that knows nothing does not match");
    for number in 10..13 {
        bank.commit(&[bank.transfer(1, number, pay(0, 1)), bank.transfer(2, number, pay(0, 1))]);
        assert_eq!(sent(&bank, 0), start);
    }
}

#[test]
fn every_outcome_of_the_accounts_own_is_a_link_as_specified() {
    let mut bank = upgraded();
    let Sent { count, mut hash, .. } = sent(&bank, 0);
    bank.commit(&[
        bank.transfer(1, 9, pay(0, 1)),
        bank.transfer(0, 3, pay(0, 1)),
        bank.transfer(0, 4, pay(1, 1000)),
        bank.bulk(0, &[payment(4, 1, 1), payment(5, 1, 1)]),
        bank.transfer(0, 6, open(&signer(7), 1)),
        bank.transfer(0, 7, bank.rekey(0, 7, &signer_of(Suite::LATTICE, 8))),
    ]);
    for (transfer, outcome) in &bank.last_body().transfers[1..] {
        let link = encode(&(hash, transfer.order.id(), transfer.order.reference, outcome));
        hash = Hash::raw(&[b"\x0ekeyturn/1/sent".as_slice(), &link].concat());
    }
    assert_eq!(sent(&bank, 0), Sent { count: count + 5, hash, height: bank.state.height() });
    assert_eq!(sent(&bank, 7), Sent { count: 0, hash: Hash::default(), height: Height(0) });
}

#[test]
fn busy_and_quiet_senders_side_by_side_get_the_records_that_their_entries_give() {
    let mut bank = Bank::of_version_4(funded(40));
    let count = |who: u32| if who == 0 { 256 } else { 1 + who % 7 };
    let payments = |who| Vec::from_iter((0..count(who)).map(|at| payment(at, (who + at) % 40, 1)));
    bank.commit(&Vec::from_iter((0..40).map(|who| bank.bulk(who, &payments(who)))));
    for who in 0..40 {
        let mut expected = Sent { count: 0, hash: Hash::default(), height: Height(0) };
        let entries = Entry::of_account(&id(who), Height(1), bank.last_body());
        entries.iter().filter_map(SentOrder::of).for_each(|it| expected.add(Height(1), &it));
        assert_eq!((sent(&bank, who), expected.count), (expected, count(who).into()));
    }
}

#[test]
fn snapshots_increments_and_redo_keep_the_records_across_the_activation() {
    let mut bank = Bank::of_version_3(funded(4));
    bank.commit(&[bank.transfer(0, 1, pay(1, 1))]);
    let (first, base) = (bank.state.clone(), bank.state.freeze());
    bank.state.begin_increment();
    bank.commit(&[bank.transfer(3, 1, pay(3, 1))]);
    bank.enact(Change::Version(ProtocolVersion::V4));
    bank.commit(&[bank.transfer(0, 2, pay(1, 1)), bank.transfer(2, 1, open(&signer(5), 1))]);
    bank.commit(&[
        bank.transfer(5, 1, pay(0, 9)),
        bank.transfer(0, 3, bank.rekey(0, 3, &signer(6))),
    ]);

    let (own, manifest) = (bank.state.freeze(), base.manifest());
    let mut rebuild =
        Rebuild::new(&bank.genesis, manifest, own.manifest(), bank.tip().unwrap()).unwrap();
    let chunks = Vec::from_iter(base.into_chunks());
    let parts = Vec::from_iter(
        own.into_increment(first.height(), Default::default()).skip(1).map(Result::unwrap),
    );
    let read = |of: &[Vec<u8>], at: u32| Ok::<_, SnapshotError>(of[at as usize].clone());
    while !rebuild.is_complete() {
        rebuild.add_some(|at| read(&parts, at), |at| read(&chunks, at)).unwrap();
    }
    let states = [
        rebuild.into_redo().unwrap().finish(bank.tip()).unwrap(),
        restore(&bank, bank.state.freeze()),
        redo(&first, &bank, &bodies(&bank)[1..]).unwrap(),
    ];
    for (state, who) in states.iter().flat_map(|state| [0, 1, 2, 3, 5].map(|who| (state, who))) {
        assert_eq!(state.prove_account(&id(who)), bank.state.prove_account(&id(who)));
    }
}

#[test]
fn a_proof_with_another_record_or_none_is_refused() {
    let mut bank = upgraded();
    bank.commit(&[bank.transfer(0, 3, pay(1, 1))]);
    let mut proof = bank.state.prove_account(&id(0)).unwrap();
    let older = Sent { height: Height(0), ..proof.account.sent() };
    for standing in [Standing::Unrecorded, Standing::V4(older)] {
        proof.account.standing = standing;
        assert!(proof.check(bank.tip().unwrap()).is_err());
    }
}
