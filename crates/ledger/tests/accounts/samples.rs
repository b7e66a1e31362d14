//! Samples of protocol version 7, which the Python verifier reads too. They pin its bytes.

use std::collections::BTreeMap;
use std::{env, fs};

use keyturn_chain::control::Change;
use keyturn_chain::{
    Access, AccessChange, Action, Amendment, Amount, Anchor, AssetId, Entry, EnvelopeProof, Fact,
    Genesis, Purpose, Reader, StatementPage, Verdict, encode,
};
use keyturn_crypto::{Hash, ProtocolVersion, hex};

use crate::bank::{Bank, funded, genesis, id, pay};
use crate::credit_transfers::{credit, item, message};
use crate::holds::{hold, pledge};
use crate::register::{add, agent, lock, remove};

const FILE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/python/tests/version_7.json");

fn reader(number: u8) -> Reader {
    Reader { name: format!("reader {number}"), keys: Hash([number; 32]) }
}

/// It has every new action, outcome and role.
fn story() -> Bank {
    let (version, access) =
        (ProtocolVersion::V7, Access { is_closed: true, readers: vec![reader(1)] });
    let mut bank = Bank::of(Genesis { version, access, ..genesis(&funded(4)) }, funded(4));
    bank = bank.with_issuer().with_members(3);
    bank.enact(Change::Access(AccessChange {
        close: true,
        add: vec![reader(2)],
        remove: [reader(1).keys].into(),
    }));
    let deadline = Some(bank.time_in(1));
    let items = [
        credit(1, 1, 10, deadline),
        credit(2, 1, 20, deadline),
        credit(3, 2, 30, deadline),
        credit(4, 3, 1, deadline),
        credit(5, 2, 5, Some(u64::MAX)),
        item(6, message(1, Purpose::Tell), None),
        item(7, message(1, Purpose::Pay(Amount(7))), None),
        item(8, pay(1, 1), Some(0)),
        item(9, hold(1, 1, 100), None),
        item(10, Action::Cancel, None),
    ];
    bank.commit(&[bank.dispatch(0, &items)]);
    let ends = [
        bank.end(pledge(0, 1, 1, 10), Verdict::Accept),
        bank.end(pledge(0, 2, 1, 20), Verdict::Decline("AC04".parse().unwrap())),
        bank.end(pledge(0, 3, 2, 30), Verdict::Accept),
    ];
    bank.commit(&[bank.dispatch(1, &ends)]);
    let forget = Action::Amend(Amendment::Forget(agent(2)).into());
    bank.run(
        [add(1000, 1, false), add(1, 2, true), remove(2), forget, lock(1, false), lock(1, true)]
            .map(|it| (0, it)),
    );
    bank.idle(1);
    bank
}

fn samples(bank: &Bank) -> BTreeMap<&'static str, Vec<Vec<u8>>> {
    let (state, tip) = (&bank.state, bank.tip().unwrap());
    let busy =
        bank.blocks.iter().filter(|(_, it)| !it.transfers.is_empty() || !it.controls.is_empty());
    let signed = busy.clone().flat_map(|(_, body)| body.signed_transfers().unwrap());
    let envelopes = busy.clone().flat_map(|(header, body)| {
        EnvelopeProof::in_body(body, body.contents(), |_| true)
            .into_iter()
            .map(move |it| encode(&(header, it)))
    });
    let page = |who| {
        let entries =
            busy.clone().flat_map(|(header, it)| Entry::of_account(&id(who), header.height, it));
        let anchor = Anchor::State(state.prove_account(&id(who)).unwrap());
        encode(&StatementPage {
            hash_before: Hash::default(),
            entries: entries.collect(),
            anchor,
            header: tip.clone(),
        })
    };
    let holds = Vec::from_iter(
        signed
            .clone()
            .flat_map(|it| Vec::from_iter(it.order.members()))
            .filter(|it| it.holds(0).is_some()),
    );
    let ended = [pledge(0, 1, 1, 10), pledge(0, 2, 1, 20), pledge(0, 3, 2, 30)].map(Fact::End);
    let facts = ended.into_iter().chain([Fact::Order(holds[0].clone())]);
    let open = holds.iter().filter_map(|order| state.prove_hold(&order.id()));
    BTreeMap::from([
        ("blocks", busy.clone().map(encode).collect()),
        ("signed", signed.map(|it| encode(&it)).collect()),
        ("committees", vec![encode(&bank.genesis.committee()), encode(state.committee())]),
        ("envelopes", envelopes.collect()),
        ("pages", [0, 1].map(page).into()),
        ("facts", facts.map(|it| encode(&bank.prove(&it).unwrap())).collect()),
        ("holds", open.map(|it| encode(&(tip, it))).collect()),
        ("register", vec![encode(&(tip, state.register(AssetId::FIRST).unwrap().into_proof()))]),
    ])
}

#[test]
fn the_ledger_makes_the_bytes_that_the_python_verifier_reads() {
    let bank = story();
    let mut all = serde_json::json!({"genesis": bank.genesis, "network": bank.genesis.hash()});
    for (name, each) in samples(&bank) {
        all[name] = each.iter().map(hex::encode).collect();
    }
    let text = format!("{all:#}\n");
    if env::var_os("KEYTURN_WRITE_DOCS").is_some() {
        fs::write(FILE, &text).unwrap();
    }
    assert!(fs::read_to_string(FILE).unwrap() == text, "version 7's bytes have changed");
}
