//! No state of an index, and no timing of its answers, makes a used reference count as free.

use keyturn_chain::{Height, Round};
use keyturn_crypto::Hash;
use keyturn_ledger::{Lagging, MemoryIndex, Mismatch, PreVerified};

use crate::bank::{Bank, WINDOW, batch, funded, id, open, pay, signer};

/// A bank whose state has just released a reference, and a batch that repeats it.
fn late_repeat() -> (Bank, PreVerified) {
    let mut bank = Bank::of_version_5(funded(2));
    bank.commit(&[bank.transfer(0, 1, pay(1, 1))]);
    bank.idle(WINDOW);
    let repeat = batch(&[bank.transfer(0, 1, pay(1, 1))]);
    (bank, repeat.into())
}

#[test]
#[should_panic = "no reference counts as free without a look-up"]
fn a_batch_that_was_not_looked_up_is_not_executed() {
    let (bank, repeat) = late_repeat();
    bank.state.execute(Round(0), 0, Hash::default(), &[repeat]);
}

/// A read from an SSD takes longer than this, and such a repeat needs two.
#[test]
#[should_panic(expected = "it counts for only")]
fn known_limit_a_repeat_that_only_the_log_shows_counts_as_the_waste_of_its_reads() {
    let (bank, mut repeat) = late_repeat();
    bank.look_up(&mut repeat);
    bank.state.pre_verify_next([&mut repeat], std::time::Duration::MAX);
    assert!(repeat.useful().is_zero() && !repeat.waste().is_zero());
    assert!(repeat.waste().as_micros() >= 20, "it counts for only {:?}", repeat.waste());
}

#[test]
fn an_index_that_lags_by_more_than_a_window_gives_no_answer() {
    let (bank, repeat) = late_repeat();
    let answer = MemoryIndex::default().answer(repeat.query(&bank.state).unwrap());
    assert_eq!(answer.unwrap_err(), Lagging { through: Height(0), needed: Height(1) });
}

#[test]
fn an_answer_runs_out_before_a_later_use_is_released_even_if_its_sender_was_unknown() {
    let (mut bank, _) = late_repeat();
    let (asker, mut early) = (
        bank.state.clone(),
        PreVerified::from(batch(&[bank.transfer(0, 2, pay(1, 1)), bank.transfer(7, 1, pay(1, 1))])),
    );
    bank.commit(&[bank.transfer(1, 1, open(&signer(7), 5))]);
    bank.commit(&[bank.transfer(7, 1, pay(1, 1))]);
    // The index has gone on since it was asked.
    early.take_answer(bank.index.answer(early.query(&asker).unwrap()).unwrap());
    let reference = early.batch().transfers[1].order.reference;
    while early.query(&bank.state).is_none() {
        assert!(bank.state.find(&id(7), &reference).is_some());
        bank.idle(1);
    }
    assert_eq!(bank.state.height(), asker.height() + WINDOW + 1);
}

#[test]
fn a_repeat_is_dropped_whether_its_answer_comes_before_during_or_after_the_signature_checks() {
    for step in 0..3 {
        let (mut bank, mut repeat) = late_repeat();
        let answer_at = |now, batch: &mut _| (now == step).then(|| bank.look_up(batch));
        answer_at(0, &mut repeat);
        let verifying = bank
            .state
            .start_verifying([(&repeat, repeat.unseen())], std::time::Duration::MAX)
            .unwrap();
        answer_at(1, &mut repeat);
        bank.state.take_verdicts(verifying.run(), [Some(&mut repeat)].into_iter());
        answer_at(2, &mut repeat);
        assert_eq!(bank.commit_pre_verified(&[repeat]), [], "step {step}");
    }
}

#[test]
fn an_audit_finds_a_late_repeat_that_a_quorum_has_committed() {
    let (bank, mut repeat) = late_repeat();
    let query = repeat.query(&bank.state).unwrap();
    repeat.take_answer(query.answer(bank.state.height(), vec![None]).unwrap());
    let (header, cheating) = bank.execute(&[repeat]);
    let body = bank.state.prepare_audit(cheating.body).verify();
    assert_eq!(bank.index.audit(&bank.state, &header, body).err(), Some(Mismatch::Dropped(0)));
}
