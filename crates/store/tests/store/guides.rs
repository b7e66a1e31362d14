use std::path::Path;

use keyturn_chain::{
    Action, Amount, Anchor, Body, Entry, Height, Order, Outcome, Posting, Reference, Transfer,
};
use keyturn_crypto::Signatures;
use keyturn_storage::ChainWriter;
use keyturn_store::{ChainStore, Custodian, Retention};
use tempfile::tempdir;

use crate::retention::snapshot;
use crate::support::{Chain, account, body, files, flip, maintain};

const BLOCKS: u64 = 50;

/// Its sizes, and the lengths of its transfers, differ with the height. Account 0 is the busiest.
fn large(height: u64) -> Body {
    let accounts = 1 + (height - 1) * 3;
    let transfer = |at: u64| {
        let action = Action::Pay { receiver: account(at * at % accounts), amount: Amount(at) };
        let (sender, reference) = (account(at % 3 * at % accounts), u128::from(at).to_le_bytes());
        let order = Order::new(sender, Reference(reference), Height(height), action);
        (
            Transfer { order, signatures: Signatures(vec![1; at as usize % 70].into()) },
            Outcome::Settled,
        )
    };
    let posting = |number| Posting { account: account(number), ..body(1).postings[0] };
    let (transfers, postings) = ((0..200 + height).map(transfer), (0..accounts).map(posting));
    Body { transfers: transfers.collect(), postings: postings.collect(), ..Body::default() }
}

fn guided(chain: &Chain, data: &Path) -> ChainStore {
    let mut store = chain.open(data);
    for height in 1..=BLOCKS {
        chain.append(&mut store, height);
        store.put_body(Height(height), &large(height)).unwrap();
    }
    store.sync().unwrap();
    maintain(&store, Retention::default());
    store
}

fn is_right(store: &ChainStore, height: u64) -> bool {
    let Ok(Some(guided)) = store.guided_body(Height(height)) else { return false };
    let body = large(height);
    (0..=body.postings.len() as u64).map(account).all(|id| {
        guided.entries(&id).ok() == Some(Entry::among(&id, Height(height), 0, &body.transfers))
            && guided.anchor(&id).ok() == Some(Anchor::in_body(&id, &body))
    })
}

#[test]
fn a_guide_gives_each_account_what_the_whole_body_gives() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(BLOCKS));
    let store = guided(&chain, data.path());
    (1..=BLOCKS).for_each(|height| assert!(is_right(&store, height), "{height}"));
}

#[test]
fn any_damage_to_a_guide_is_survived_and_mended_once_it_is_doubted() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(BLOCKS));
    let store = guided(&chain, data.path());
    let (path, payload) = (data.path().join("guides/000000000000.guides"), 70);
    // The newest body of an epoch has its file's first frame.
    let spoils = |at: &usize| {
        flip(&path, payload + at);
        let is_spoilt = !is_right(&store, 9);
        flip(&path, payload + at);
        is_spoilt
    };
    assert!((0..16).chain((16..2400).step_by(7)).filter(spoils).count() > 16);
    flip(&path, payload);
    store.doubt_guide(Height(9));
    maintain(&store, Retention::default());
    assert!(is_right(&store, 9));
}

#[test]
fn a_store_without_guides_gets_them_and_they_are_pruned_with_their_bodies() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(BLOCKS));
    drop(guided(&chain, data.path()));
    std::fs::remove_dir_all(data.path().join("guides")).unwrap();
    let mut store = chain.open(data.path());
    assert!(store.guided_body(Height(3)).unwrap().is_none());
    maintain(&store, Retention::default());
    assert!(is_right(&store, 3));

    snapshot(&mut store, BLOCKS);
    let none =
        Retention { body_blocks: Some(0), keeper: Custodian::Nobody, ..Retention::default() };
    maintain(&store, none);
    let [guides, bodies] = ["guides", "bodies"].map(|it| files(&data.path().join(it)).len());
    assert_eq!((guides, bodies), (3, 3));
}
