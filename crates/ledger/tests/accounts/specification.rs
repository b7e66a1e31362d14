//! The specification's worked example pins the formats: these values never change.

use keyturn_chain::{
    AccountId, Action, Amount, Ballot, Certificate, Entry, Height, Order, Outcome, ProofFile,
    Receipt, Round, Statement, Subject, Support, Transfer, Trust, ValidatorId, Vote, encode,
};
use keyturn_crypto::hex::encode as hex;
use keyturn_crypto::{Digest, Joint, Owner, Suite, signed_bytes};

use crate::bank::{Bank, batch, funded, id, pay, payment, signer};

const SPECIFICATION: &str = include_str!("../../../../docs/specification/example.md");

fn example() -> (String, Vec<(&'static str, String)>) {
    let mut bank = Bank::of_version_1(funded(2));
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
    let entry = Entry::of_account(&id(0), header.height, &execution.body).remove(0);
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

fn example_of_version_4() -> Vec<(&'static str, String)> {
    let mut bank = Bank::of_version_4(funded(2));
    let (network, holders) = (bank.genesis.hash(), [0, 1, 2].map(signer));
    let owner = Owner::from(Joint::new(2, holders.iter().map(|it| it.keys())).unwrap());
    let sender = AccountId::of_owner(&owner);
    bank.commit(&[bank.transfer(0, 1, Action::open(owner.clone(), Amount(50)))]);
    let bulk = Order::bulk(sender, Height(1000), &[payment(1, 0, 10), payment(2, 1, 20)]).unwrap();
    let order = bank.long(bulk);
    let approvals = [0, 1].map(|at| holders[at].approve(&owner, &network, &order).unwrap());
    let transfer = Transfer { signatures: owner.join(&approvals).unwrap(), order: order.clone() };
    assert_eq!(bank.commit(std::slice::from_ref(&transfer)), [Outcome::Settled; 2]);
    let message = signed_bytes(&network, Suite::CLASSICAL, &Digest::new(&owner, &order));
    vec![
        ("genesis hash", network.to_string()),
        ("id of the joint account", sender.to_string()),
        ("signed message", hex(message)),
        ("transfer", hex(encode(&transfer))),
        ("id of its second member", order.member(1).id().to_string()),
        ("state root", bank.state.root().to_string()),
        ("proof of the joint account", hex(encode(&bank.state.prove_account(&sender).unwrap()))),
    ]
}

#[test]
fn the_worked_example_is_what_the_code_gives() {
    let (genesis, mut values) = example();
    values.extend(example_of_version_4());
    let squeeze = |text: &str| text.split_whitespace().collect::<String>();
    let lines = values.iter().map(|(name, value)| format!("{name}: {value};"));
    let expected = [genesis].into_iter().chain(lines);
    let page = squeeze(SPECIFICATION);
    let missing: Vec<_> = expected.filter(|text| !page.contains(&squeeze(text))).collect();
    assert!(missing.is_empty(), "the page lacks:\n{}", missing.join("\n"));
}
