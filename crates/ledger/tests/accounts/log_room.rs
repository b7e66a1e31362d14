//! Low limits on the log, met by orders whose members are dated, lasting or both.

use std::collections::BTreeSet;

use keyturn_chain::control::{BlockSettings, Change, Parameter};
use keyturn_chain::{Amount, Details, Genesis, Leg, Order, Payment, Reference, Step, Transfer};
use keyturn_crypto::ProtocolVersion;
use keyturn_ledger::Admissibility::{Fit, Refused};
use keyturn_ledger::Redo;
use rand::prelude::*;

use crate::bank::{
    BALANCE, Bank, WINDOW, created, dated_id, funded, id, open, open_dated, pay, signer,
};

const PEOPLE: u32 = 3;

/// Each person has a lasting and a dated account.
fn with_low_limits(version: ProtocolVersion, rng: &mut StdRng) -> Bank {
    let mut bank = Bank::in_version(version, funded(PEOPLE));
    let open = |who| bank.transfer(who, 1, open_dated(who, BALANCE / 2));
    bank.commit(&Vec::from_iter((0..PEOPLE).map(open)));
    bank.enact(Change::Parameters(vec![
        Parameter::LastingPerSecond(rng.random_range(2..24)),
        Parameter::LastingPerAccount(rng.random_range(2..16)),
    ]));
    bank
}

fn draw(bank: &Bank, rng: &mut StdRng) -> Transfer {
    let (who, is_dated) = (rng.random_range(0..PEOPLE), rng.random_bool(0.7));
    let sender = if is_dated { dated_id(who) } else { id(who) };
    let dated_share = if is_dated { *[0.0, 0.5, 0.5, 1.0].choose(rng).unwrap() } else { 0.0 };
    let payments = Vec::from_iter((0..rng.random_range(1..8)).map(|_| {
        let receiver = dated_id(if rng.random_bool(0.03) { PEOPLE } else { (who + 1) % PEOPLE });
        let amount = Amount(*[1, 1, 1, 2, 3, 40].choose(rng).unwrap());
        let has_time = rng.random_bool(dated_share);
        let details = if has_time { created(bank.state.time_ms()) } else { Details::NONE };
        Payment { details, ..Payment::new(Reference(rng.random()), receiver, amount) }
    }));
    let last_valid = bank.state.height() + WINDOW;
    let order = if rng.random_bool(0.7) {
        let step = |Payment { reference, details, receiver, amount }| Step {
            reference,
            details,
            leg: Leg::Pay { receiver, amount },
        };
        Order::atomic(sender, last_valid, &Vec::from_iter(payments.into_iter().map(step)))
    } else {
        Order::bulk(sender, last_valid, &payments)
    };
    bank.sign(order.unwrap(), &signer(who))
}

/// Commits orders that pass no admission, as in the lane of a faulty validator or of release 0.4.0.
/// Returns how many blocks passed the limit on the log.
fn overfull_blocks_without_admission(version: ProtocolVersion) -> usize {
    let mut overfull = 0;
    for seed in 0..24 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut bank = with_low_limits(version, rng);
        let mut redo = Redo::new(bank.state.clone());
        for _ in 0..15 {
            let logged = bank.log.len();
            bank.commit(&Vec::from_iter((0..10).map(|_| draw(&bank, rng))));
            redo.add(bank.tip().unwrap().round, bank.last_body());
            overfull += usize::from(bank.log.len() - logged > bank.state.capacity().lasting);
        }
        assert!(redo.finish(bank.tip()).is_ok(), "seed {seed}");
    }
    overfull
}

#[test]
fn every_block_that_a_leader_makes_is_replayed_redone_and_audited_alike() {
    assert!(
        overfull_blocks_without_admission(ProtocolVersion::V5) > 20,
        "too few blocks passed the log's limit"
    );
}

#[test]
fn no_block_passes_the_limit_on_the_log() {
    assert_eq!(overfull_blocks_without_admission(ProtocolVersion::V6), 0);
}

#[test]
#[should_panic(expected = "a faulty validator passes it")]
fn only_from_version_6_no_block_passes_the_limit_on_the_log() {
    assert_eq!(
        overfull_blocks_without_admission(ProtocolVersion::V5),
        0,
        "a faulty validator passes it"
    );
}

#[test]
fn what_admission_calls_fit_gets_an_outcome_alone_and_together_keeps_the_limits() {
    let expected = ["BrokenBulk", "DatedBeforeLasting", "LastingLimit", "NoBlockHasRoom"];
    assert_eq!(admit_and_commit(ProtocolVersion::V5), expected);
}

#[test]
fn from_version_6_admission_takes_dated_members_before_lasting_ones() {
    let expected = ["BrokenBulk", "LastingLimit", "NoBlockHasRoom"];
    assert_eq!(admit_and_commit(ProtocolVersion::V6), expected);
}

/// Holds what admission calls fit to the blocks and their limits. Returns the kinds of its refusals.
fn admit_and_commit(version: ProtocolVersion) -> Vec<String> {
    let mut refusals = BTreeSet::new();
    for seed in 0..24 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut bank = with_low_limits(version, rng);
        for _ in 0..15 {
            let mut fit = Vec::new();
            for transfer in Vec::from_iter((0..10).map(|_| draw(&bank, rng))) {
                let answers = bank.admit(&transfer);
                if answers.contains(&Fit) {
                    let alone = bank.clone().commit(std::slice::from_ref(&transfer));
                    assert!(!alone.is_empty(), "seed {seed}: no block takes {transfer:?}");
                    fit.push(transfer);
                } else if let Refused(refusal) = answers[0] {
                    refusals.extend(format!("{refusal:?}").split(' ').next().map(str::to_owned));
                }
            }
            let logged = bank.log.len();
            bank.commit(&fit);
            assert!(bank.log.len() - logged <= bank.state.capacity().lasting, "seed {seed}");
            let epoch = bank.genesis.epochs().of(bank.state.height());
            let most = bank.state.governance().lasting_limits().per_account;
            for account in (0..PEOPLE).map(|who| bank.state.account(&dated_id(who)).unwrap()) {
                assert!(account.standing.logged_in(epoch) <= most, "seed {seed}");
            }
        }
    }
    Vec::from_iter(refusals)
}

#[test]
fn a_window_of_full_blocks_keeps_its_references_within_sixteen_gigabytes() {
    hold_a_window_of_full_blocks(ProtocolVersion::V6);
}

#[test]
#[should_panic(expected = "full blocks take more")]
fn only_from_version_6_recent_references_stay_within_sixteen_gigabytes() {
    hold_a_window_of_full_blocks(ProtocolVersion::V5);
}

#[test]
#[should_panic(expected = "its accounts multiply its room")]
fn known_limit_an_opener_gains_no_room_in_the_log_by_opening_accounts() {
    let mut bank = Bank::in_version(ProtocolVersion::V6, funded(1));
    bank.enact(Change::Parameters(vec![Parameter::LastingPerAccount(2)]));
    bank.commit(&[bank.transfer(0, 1, open(&signer(1), 9))]);
    bank.commit(&[0, 1].map(|who| bank.transfer(who, 2, pay(0, 1))));
    assert!(bank.log.len() <= 2, "its accounts multiply its room");
}

fn hold_a_window_of_full_blocks(version: ProtocolVersion) {
    const BYTES_A_REFERENCE: u64 = 39;
    let (small, accounts) = (crate::bank::genesis(&funded(1)), funded(1));
    let first = Genesis {
        version,
        max_block_bytes: BlockSettings::USUAL_BLOCK_BYTES,
        ..Genesis::new("test".to_owned(), 0, small.validators, small.accounts)
    };
    let bank = Bank::of(first.clone(), accounts);
    let held = bank.state.capacity().outcomes as u64 * first.window_blocks * BYTES_A_REFERENCE;
    assert!(held <= 16 << 30, "full blocks take more");
}
