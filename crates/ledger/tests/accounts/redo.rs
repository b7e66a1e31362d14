use keyturn_chain::{Amount, Body, Header, Outcome, Reason, StateSummary, encode};
use keyturn_crypto::Suite;
use keyturn_ledger::{Mismatch, Redo, Restore, State};

use crate::bank::{Bank, WINDOW, batch, id, open, pay, reference, signer, signer_of};

/// Redoes `bodies` in place of the last blocks of `bank`.
pub fn redo(from: &State, bank: &Bank, bodies: &[Body]) -> Result<State, Mismatch> {
    let mut redo = Redo::new(from.clone());
    let headers = &bank.blocks[bank.blocks.len() - bodies.len()..];
    headers.iter().zip(bodies).for_each(|((header, _), body)| drop(redo.add(header.round, body)));
    redo.finish(bank.tip())
}

pub fn bodies(bank: &Bank) -> Vec<Body> {
    bank.blocks.iter().map(|(_, body)| Body::clone(body)).collect()
}

/// The first state, and a bank after every kind of transfer.
fn history() -> (State, Bank) {
    let mut bank = Bank::new(4);
    let (first, wide) = (bank.state.clone(), signer_of(Suite::HYBRID, 9));
    bank.commit(&[bank.transfer(0, 1, pay(1, 10))]);
    bank.idle(WINDOW);
    bank.commit(&[
        bank.transfer(0, 2, open(&signer(4), 5)),
        bank.transfer(1, 2, pay(4, 1)),
        bank.transfer(1, 3, open(&signer(4), 5)),
        bank.transfer(2, 2, bank.rekey(2, 2, &wide)),
        bank.transfer(2, 3, bank.rekey(2, 3, &signer(8))),
    ]);
    bank.commit(&[
        bank.transfer(4, 1, pay(0, 2)),
        bank.transfer(3, 1, bank.rekey(3, 1, &signer_of(Suite::LATTICE, 7))),
        bank.transfer(0, 3, pay(1, 1000)),
    ]);
    (first, bank)
}

#[test]
fn redoing_gives_the_state_that_execution_gave() {
    let (first, bank) = history();
    let redone = redo(&first, &bank, &bodies(&bank)).unwrap();
    let parts = |state: &State| state.freeze().into_parts().collect::<Vec<_>>();
    assert_eq!(parts(&redone), parts(&bank.state));
    assert_eq!(redone.holdings(), bank.state.holdings());
    for who in 0..5 {
        let proof = |state: &State| encode(&state.prove_account(&id(who)).unwrap());
        assert_eq!(proof(&redone), proof(&bank.state));
        for used in (1..4).map(reference) {
            assert_eq!(redone.find(&id(who), &used), bank.state.find(&id(who), &used));
        }
    }
}

#[test]
fn bodies_that_leave_another_state_are_refused() {
    let (first, bank) = history();
    let edits: [fn(&mut Body); 8] = [
        |body| body.postings[0].balance = Amount(u64::MAX),
        |body| body.postings[0].account = id(77),
        |body| body.postings.clear(),
        |body| body.transfers[0].0.order.sender = id(77),
        |body| body.transfers[0].0.order.action = open(&signer(0), 1),
        |body| body.transfers[1].1 = Outcome::Rejected(Reason::BadProof),
        |body| body.transfers.swap(0, 2),
        |body| body.clock_ms += 1,
    ];
    let (postings, root) = (Mismatch::Postings, Mismatch::Header("state root"));
    let (dropped, opened) = (Mismatch::Dropped(0), Mismatch::Outcome(0));
    let causes = [postings, postings, postings, dropped, opened, root, postings, root];
    for (edit, cause) in edits.into_iter().zip(causes) {
        let mut bodies = bodies(&bank);
        edit(bodies.last_mut().unwrap());
        assert_eq!(redo(&first, &bank, &bodies).err(), Some(cause));
    }
}

#[test]
fn a_tree_that_grows_by_more_than_one_patch_holds_is_repaired() {
    let mut bank = Bank::new(3);
    let first = bank.state.clone();
    let opening = |who| bank.transfer(0, who, open(&signer(who), 0));
    let openings = batch(&(3..17_000).map(opening).collect::<Vec<_>>());
    let (header, execution) = bank.execute(&[openings.into()]);
    bank.apply(header, execution);
    assert_eq!(redo(&first, &bank, &bodies(&bank)).unwrap().root(), bank.state.root());
}

#[test]
fn a_snapshot_whose_checks_are_deferred_gives_the_same_tree_or_fails_at_the_end() {
    [0, u64::MAX].into_iter().for_each(defer_checks);
}

fn defer_checks(redone: u64) {
    let mut bank = Bank::new(4099);
    let first = bank.state.clone();
    let redo = |spoils: bool| {
        let restore = Restore::new(&bank.genesis, first.freeze().manifest(), None);
        let mut restore = restore.unwrap().deferring_checks(redone);
        for (index, mut chunk) in (0..).zip(first.freeze().into_chunks()) {
            // The last byte of the last account's key.
            *chunk.last_mut().unwrap() ^= u8::from(spoils && index == 0);
            restore.add(index, &chunk).unwrap();
        }
        restore.into_redo().unwrap()
    };
    assert_eq!(redo(false).finish(None).unwrap().root(), first.root());
    assert_eq!(redo(true).finish(None).unwrap_err(), Mismatch::Header("state root"));

    let mut redo = redo(false);
    bank.commit(&[bank.transfer(0, 1, pay(4098, 10)), bank.transfer(1, 1, open(&signer(5000), 1))]);
    bank.blocks.iter().for_each(|(header, body)| drop(redo.add(header.round, body)));
    let redone = redo.finish(bank.tip()).unwrap();
    for who in [0, 2047, 2048, 4098, 5000] {
        let proof = |state: &State| encode(&state.prove_account(&id(who)).unwrap());
        assert_eq!(proof(&redone), proof(&bank.state));
    }
}

#[test]
fn bodies_that_make_money_are_refused_even_with_the_root_that_they_lead_to() {
    let bank = |each| Bank::with((0..2).map(|who| (signer(who).keys(), Amount(each))).collect());
    let (mut poor, mut rich) = (bank(100), bank(200));
    let mut redo = Redo::new(poor.state.clone());
    let [honest, minted] = [&mut poor, &mut rich].map(|bank| {
        bank.commit(&[bank.transfer(0, 1, pay(1, 10))]);
        bank.state.prove_account(&id(0)).unwrap().state
    });
    let (header, body) = &rich.blocks[0];
    redo.add(header.round, body);
    let state = StateSummary { accounts: minted.accounts, ..honest }.root();
    let forged = Header { state, ..header.clone() };
    assert_eq!(redo.finish(Some(&forged)).unwrap_err(), Mismatch::Postings);
}
