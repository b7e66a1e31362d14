//! What pre-verifying prepares for a block saves work, and never changes its result.

use std::time::Duration;

use keyturn_chain::{Entry, Outcome, Reason};
use keyturn_crypto::Hash;
use keyturn_ledger::PreVerified;
use rand::prelude::*;

use crate::bank::{BALANCE, Bank, batch, funded, id, open, pay, payment, signer};

#[test]
fn a_batch_that_a_fork_has_seen_pays_the_right_accounts() {
    let mut bank = Bank::new(2);
    let mut fork = bank.clone();
    let opening = |who| bank.transfer(0, who, open(&signer(who), 0));
    let (here, there) = ([8, 7].map(opening), [7, 8, 9].map(opening));
    fork.commit(&there);
    bank.commit(&here);
    let payments = [7, 8, 9].map(|who| bank.transfer(1, who, pay(who, who.into())));
    let outcomes = bank.commit_pre_verified(&fork.state.pre_verify(&[batch(&payments)]));
    let unknown = Outcome::Rejected(Reason::UnknownReceiver);
    assert_eq!(outcomes, [Outcome::Settled, Outcome::Settled, unknown]);
    assert_eq!([1, 7, 8].map(|who| bank.balance(who)), [BALANCE - 15, 7, 8]);
}

#[test]
fn a_batch_that_two_states_have_each_seen_a_part_of_pays_nothing_twice() {
    let mut bank = Bank::of_version_3(funded(3));
    let transfers =
        [bank.bulk(0, &[payment(1, 1, 1), payment(2, 1, 2)]), bank.transfer(2, 1, pay(1, 4))];
    let mut verified = PreVerified::from(batch(&transfers));
    bank.state.pre_verify_next([&mut verified], Duration::from_nanos(1));
    bank.commit(&[bank.transfer(0, 1, pay(1, 1))]);
    bank.state.pre_verify_next([&mut verified], Duration::MAX);
    assert_eq!(bank.commit_pre_verified(&[verified]), [Outcome::Settled; 2]);
    assert_eq!(bank.balance(1), BALANCE + 7);
}

#[test]
fn running_hashes_are_right_for_a_very_busy_account_among_many_others() {
    const ACCOUNTS: u32 = 50;
    let (mut bank, mut rng) = (Bank::of_version_3(funded(ACCOUNTS)), StdRng::seed_from_u64(1));
    let mut skewed = || rng.random_range(0..ACCOUNTS) * rng.random_range(0..2);
    let bulks = (0..60).map(|bulk| {
        let payments = (0..20).map(|at| payment(20 * bulk + at, skewed(), 3)).collect::<Vec<_>>();
        bank.bulk(skewed(), &payments)
    });
    assert_eq!(bank.commit(&bulks.collect::<Vec<_>>()).len(), 1200);
    for account in (0..ACCOUNTS).map(id) {
        let entries = Entry::of_account(&account, bank.state.height(), bank.last_body());
        let hash = entries.iter().fold(Hash::default(), |hash, entry| entry.hash_after(&hash));
        let posting = bank.state.account(&account).unwrap().posting;
        assert_eq!((posting.entries, posting.entries_hash), (entries.len() as u64, hash));
    }
}

#[test]
fn a_batch_that_has_waited_drops_just_what_the_blocks_since_have_paid() {
    const MEMBERS: u32 = BALANCE as u32;
    for blocks in 0..4 {
        let mut bank = Bank::of_version_5(funded(2));
        let (payments, mut fork) =
            (Vec::from_iter((0..MEMBERS).map(|at| payment(at, 1, 1))), bank.clone());
        let waiting = batch(&[bank.bulk(0, &payments)]);
        let mut each_time = bank.state.pre_verify(std::slice::from_ref(&waiting));
        let once = each_time.clone();
        for block in 0..blocks {
            bank.commit(&[bank.bulk(0, &payments[10 * block..][..10])]);
            fork.idle(1);
            each_time[0].reopen();
            bank.state.pre_verify_next(&mut each_time, Duration::MAX);
        }
        for verified in [each_time, once, fork.state.pre_verify(&[waiting])] {
            let mut bank = bank.clone();
            assert_eq!(bank.commit_pre_verified(&verified).len(), MEMBERS as usize - 10 * blocks);
            assert_eq!(bank.balance(1), BALANCE + u64::from(MEMBERS));
        }
    }
}
