use keyturn_chain::{
    Body, Contents, Header, Receipt, Transfer, Witness, Witnesses, decode, encode,
};
use keyturn_crypto::Suite;
use keyturn_ledger::Mismatch;

use crate::bank::{Bank, batch, funded, pay, payment, signer_of};

/// A bank of version 3, and a block with a single transfer, a rekey and a bulk that drops a member.
fn proposal() -> (Bank, Vec<Transfer>, Header, Body) {
    let bank = Bank::of_version_3(funded(3));
    let transfers = vec![
        bank.transfer(0, 1, pay(1, 10)),
        bank.transfer(1, 1, bank.rekey(1, 1, &signer_of(Suite::LATTICE, 7))),
        bank.bulk(0, &[payment(2, 1, 1), payment(1, 1, 10), payment(3, 2, 1)]),
    ];
    let (header, execution) = bank.execute(&[batch(&transfers).into()]);
    let body = Body::clone(&execution.body);
    (bank, transfers, header, body)
}

fn audit(bank: &Bank, header: &Header, body: Body) -> Result<(), Mismatch> {
    bank.state.audit(header, bank.state.prepare_audit(body).verify()).map(drop)
}

fn kept(body: &mut Body) -> &mut Vec<Witness> {
    let Witnesses::Kept(witnesses) = &mut body.witnesses else { panic!("they are not kept") };
    witnesses
}

fn bulk(body: &mut Body) -> (&mut u32, &mut Vec<(u32, keyturn_chain::Payment)>) {
    let Witness::Bulk { members, dropped, .. } = &mut kept(body)[2] else { panic!("no bulk") };
    (members, dropped)
}

#[test]
fn a_pruned_body_gives_the_same_receipts_and_state_but_no_audit() {
    let (bank, transfers, header, mut body) = proposal();
    assert_eq!(body.signed_transfers().unwrap(), transfers);
    let whole = encode(&body).len();
    body.prune_witnesses();
    assert!(encode(&body).len() < whole - 3309);

    let body: Body = decode(&encode(&body)).unwrap();
    let (contents, paths) = body.contents_and_paths();
    for (position, (transfer, outcome)) in (0..).zip(body.transfers.clone()) {
        assert_eq!(transfer, Transfer::bare(transfer.order.clone()));
        let (path, header) = (paths.path(position as usize), header.clone());
        let receipt = Receipt { transfer, outcome, position, path, contents, header };
        decode::<Receipt>(&encode(&receipt)).unwrap().check_inclusion().unwrap();
    }
    assert_eq!(bank.state.replay(&header, body.clone()).unwrap().state_root(), header.state);
    assert_eq!(audit(&bank, &header, body), Err(Mismatch::Pruned));
}

#[test]
fn the_header_commits_to_the_witnesses_and_an_audit_finds_any_that_a_quorum_falsified() {
    let (bank, _, header, body) = proposal();
    audit(&bank, &header, body.clone()).unwrap();
    let edits: [(fn(&mut Body), _); 11] = [
        (|body| bulk(body).1[0].1.amount.0 += 1, Mismatch::Dropped(2)),
        (|body| bulk(body).1[0].0 = 0, Mismatch::Dropped(2)),
        (|body| bulk(body).1.clear(), Mismatch::Listing),
        (
            |body| {
                let extra = (9, bulk(body).1[0].1.clone());
                bulk(body).1.push(extra)
            },
            Mismatch::Listing,
        ),
        (|body| *bulk(body).0 = 0, Mismatch::Listing),
        (|body| *bulk(body).0 = u32::MAX, Mismatch::Listing),
        (|body| kept(body).swap(0, 1), Mismatch::Listing),
        (|body| drop(kept(body).pop()), Mismatch::Listing),
        (
            |body| kept(body)[0] = Witness::Single(kept(body)[2].signatures().clone()),
            Mismatch::Dropped(0),
        ),
        (|body| body.transfers[0].0.signatures.0 = vec![0].into(), Mismatch::Listing),
        (|body| body.witnesses = Witnesses::Inline, Mismatch::Listing),
    ];
    for (edit, mismatch) in edits {
        let mut body = body.clone();
        edit(&mut body);
        assert_eq!(audit(&bank, &header, body.clone()), Err(Mismatch::Header("contents")));
        let forged = Header { contents: body.contents().hash(), ..header.clone() };
        assert_eq!(audit(&bank, &forged, body), Err(mismatch));
    }
}

#[test]
fn no_block_lists_a_bulk_and_none_before_version_3_has_witnesses() {
    let (bank, transfers, header, mut body) = proposal();
    body.transfers[2].0 = Transfer::bare(transfers[2].order.clone());
    let forged = Header { contents: body.contents().hash(), ..header };
    assert_eq!(bank.state.replay(&forged, body).unwrap_err(), Mismatch::Listing);

    let old = Bank::of_version_1(funded(1));
    let (header, execution) = old.execute(&[]);
    let body = Body { witnesses: Witnesses::Kept(Vec::new()), ..Body::clone(&execution.body) };
    assert_eq!(decode::<Contents>(&encode(&body.contents())).unwrap(), body.contents());
    let forged = Header { contents: body.contents().hash(), ..header };
    assert_eq!(old.state.replay(&forged, body).unwrap_err(), Mismatch::Listing);
}
