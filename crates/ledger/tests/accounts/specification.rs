//! The specification's worked example pins the formats: these values never change.

use keyturn_chain::{
    Ballot, Certificate, Entry, ProofFile, Receipt, Round, Statement, Subject, Support, Trust,
    ValidatorId, Vote, encode,
};
use keyturn_crypto::hex::encode as hex;
use keyturn_crypto::{Suite, signed_bytes};

use crate::bank::{Bank, batch, id, pay, signer};

const SPECIFICATION: &str = include_str!("../../../../docs/specification.md");

fn example() -> (String, Vec<(&'static str, String)>) {
    let mut bank = Bank::new(2);
    let (network, founder) = (bank.genesis.hash(), signer(u32::MAX));
    let transfer = bank.transfer(0, 1, pay(1, 30));
    let transfers = [transfer.clone(), bank.transfer(1, 1, pay(0, 500))];
    let (header, execution) = bank.execute(&[batch(&transfers).into()]);
    let outcome = bank.commit(&transfers)[0];

    let ballot = Ballot::Commit(header.hash());
    let statement = Statement { height: header.height, round: Round(0), ballot };
    let vote = Vote::sign(&network, header.committee, statement, ValidatorId(0), &founder);
    let certificate = Certificate { statement, signers: vec![(vote.signer, vote.signatures)] };
    let receipt = Receipt {
        transfer: transfer.clone(),
        outcome,
        position: 0,
        path: execution.paths.path(0),
        contents: execution.contents,
        header: header.clone(),
    };
    let file = ProofFile {
        network,
        subject: Subject::Transfer(Box::new(receipt)),
        support: Support::Certificate { via: None, certificate },
        handovers: Vec::new(),
        checkpoint_header: None,
    };
    file.verify(&mut Trust::new(&bank.genesis, None).unwrap()).unwrap();
    let entry = Entry::of_account(&id(0), header.height, &execution.body)[0];
    let values = vec![
        ("genesis hash", network.to_string()),
        ("committee hash", header.committee.to_string()),
        ("seed of account 0", hex(signer(0).secrets()[0].seed())),
        ("id of account 0", id(0).to_string()),
        ("id of account 1", id(1).to_string()),
        ("signed message", hex(signed_bytes(&network, Suite::CLASSICAL, &transfer.order))),
        ("transfer id", transfer.order.id().to_string()),
        ("block hash", header.hash().to_string()),
        ("proof file", hex(file.to_bytes())),
        ("entry of account 0", hex(encode(&entry))),
        ("proof of account 0", hex(encode(&bank.state.prove_account(&id(0)).unwrap()))),
    ];
    (serde_json::to_string_pretty(&bank.genesis).unwrap(), values)
}

#[test]
fn the_worked_example_is_what_the_code_gives() {
    let (genesis, values) = example();
    let squeeze = |text: &str| text.split_whitespace().collect::<String>();
    let lines = values.iter().map(|(name, value)| format!("{name}: {value};"));
    let expected = [genesis].into_iter().chain(lines);
    let page = squeeze(SPECIFICATION);
    let missing: Vec<_> = expected.filter(|text| !page.contains(&squeeze(text))).collect();
    assert!(missing.is_empty(), "the page lacks:\n{}", missing.join("\n"));
}
