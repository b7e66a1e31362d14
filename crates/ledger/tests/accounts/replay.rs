use keyturn_chain::{Body, Header, Outcome, Reason, Witness, Witnesses};
use keyturn_crypto::Hash;
use keyturn_ledger::Mismatch;

use crate::bank::{Bank, batch, funded, open, pay, signer};

/// A bank, and a block for its open height.
fn proposal() -> (Bank, Header, Body) {
    proposal_of(Bank::new(3))
}

fn proposal_of(bank: Bank) -> (Bank, Header, Body) {
    let transfers = [bank.transfer(0, 1, pay(1, 10)), bank.transfer(1, 1, pay(2, 500))];
    let (header, execution) = bank.execute(&[batch(&transfers).into()]);
    let body = Body::clone(&execution.body);
    (bank, header, body)
}

/// The header that a dishonest quorum would sign for `body`.
fn forged(header: &Header, body: &Body) -> Header {
    Header { contents: body.contents().hash(), ..header.clone() }
}

#[test]
fn a_body_that_execution_would_not_give_is_refused_even_under_its_own_header() {
    let (bank, header, body) = proposal();
    let edits: [(fn(&mut Body), _); 6] = [
        (|body| body.transfers[1].1 = Outcome::Settled, Mismatch::Outcome(1)),
        (|body| body.transfers[0].1 = Outcome::Rejected(Reason::BadProof), Mismatch::Outcome(0)),
        (|body| body.transfers.push(body.transfers[0].clone()), Mismatch::Dropped(2)),
        (|body| body.postings[0].balance.0 += 1, Mismatch::Postings),
        (|body| body.postings.swap(0, 1), Mismatch::Postings),
        (|body| body.clock_ms += 1, Mismatch::Header("time")),
    ];
    for (edit, mismatch) in edits {
        let mut body = body.clone();
        edit(&mut body);
        let under = |header| bank.state.replay(header, body.clone()).unwrap_err();
        assert_eq!(under(&header), Mismatch::Header("contents"));
        assert_eq!(under(&forged(&header, &body)), mismatch);
    }
}

#[test]
fn a_header_that_execution_would_not_give_is_refused() {
    let (bank, header, body) = proposal();
    bank.state.replay(&header, body.clone()).unwrap();
    let edits: [(fn(&mut Header), _); 5] = [
        (|header| header.height.0 += 1, "height"),
        (|header| header.time_ms += 1, "time"),
        (|header| header.committee = Hash::default(), "committee"),
        (|header| header.next_committee = Hash::default(), "next committee"),
        (|header| header.state = Hash::default(), "state root"),
    ];
    for (edit, field) in edits {
        let mut header = header.clone();
        edit(&mut header);
        assert_eq!(bank.state.replay(&header, body.clone()).unwrap_err(), Mismatch::Header(field));
    }
}

#[test]
fn only_an_audit_finds_a_forgery_that_a_quorum_certified() {
    for bank in [Bank::of_version_1(funded(3)), Bank::new(3)] {
        let (bank, header, mut body) = proposal_of(bank);
        match &mut body.witnesses {
            Witnesses::Kept(kept) => match &mut kept[1] {
                Witness::Single(signatures) => signatures.0[0] ^= 1,
                other => panic!("{other:?}"),
            },
            _ => body.transfers[1].0.signatures.0[0] ^= 1,
        }
        let header = forged(&header, &body);
        bank.state.replay(&header, body.clone()).unwrap();
        let audited = bank.state.prepare_audit(body).verify();
        assert_eq!(bank.state.audit(&header, audited).unwrap_err(), Mismatch::Dropped(1));
    }
}

#[test]
fn an_audit_may_verify_far_ahead_of_its_state() {
    let mut bank = Bank::new(1);
    let mut auditor = bank.state.clone();
    bank.commit(&[bank.transfer(0, 1, open(&signer(1), 10))]);
    bank.commit(&[bank.transfer(0, 2, bank.rekey(0, 2, &signer(2)))]);
    let by_new_keys = bank.sign(bank.order(0, 3, pay(1, 1)), &signer(2));
    assert_eq!(bank.commit(&[by_new_keys, bank.transfer(1, 1, pay(0, 5))]).len(), 2);

    let ahead = bank.blocks.iter().map(|(_, body)| auditor.prepare_audit(body.clone()).verify());
    for (audited, (header, _)) in ahead.collect::<Vec<_>>().into_iter().zip(&bank.blocks) {
        auditor.apply(auditor.audit(header, audited).unwrap());
    }
    assert_eq!(auditor.root(), bank.state.root());
}
