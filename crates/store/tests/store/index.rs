use std::io::ErrorKind;
use std::path::Path;

use keyturn_chain::{Body, Height, Posting, TransferId};
use keyturn_storage::{ChainReader, ChainWriter, Proofs};
use keyturn_store::{ChainStore, Custodian, Retention};
use tempfile::tempdir;

use crate::retention::snapshot;
use crate::support::{Chain, account, body, files, flip, maintain};

pub const BLOCKS: u64 = 60;

/// A store whose blocks touch so many other accounts that the index must go to files.
pub fn crowded(chain: &Chain, data: &Path) -> ChainStore {
    let mut store = chain.open(data);
    let other = |number| Posting { account: account(number), ..body(1).postings[0] };
    let crowd: Vec<_> = (100..20_100).map(other).collect();
    for height in 1..=BLOCKS {
        chain.append(&mut store, height);
        let postings = [&body(height).postings[..], &crowd].concat();
        store.put_body(Height(height), &Body { postings, ..body(height) }).unwrap();
    }
    store.sync().unwrap();
    store
}

fn id(height: u64, position: u32) -> TransferId {
    body(height).transfers[position as usize].0.order.id()
}

fn assert_answers(store: &ChainStore) {
    let all = Height(0)..=Height(u64::MAX);
    for (height, position) in [(1, 0), (1, 1), (30, 0), (30, 1), (BLOCKS, 1)] {
        let found = store.find_transfer(&id(height, position)).unwrap();
        assert_eq!(found, Some((Height(height), position)));
    }
    assert_eq!(store.find_transfer(&id(BLOCKS + 1, 0)).unwrap(), None);

    let order = &body(5).transfers[1].0.order;
    let find = |heights| store.find_reference(&order.sender, &order.reference, heights).unwrap();
    assert_eq!(find(all.clone()), Some((Height(45), 1)));
    assert_eq!(find(Height(5)..=Height(24)), Some((Height(5), 1)));
    assert_eq!(find(Height(6)..=Height(24)), None);

    let every = store.account_heights(&account(0), all.clone(), usize::MAX).unwrap();
    assert_eq!(every, (1..=BLOCKS).map(Height).collect::<Vec<_>>());
    let some = store.account_heights(&account(3), Height(10)..=Height(50), 3).unwrap();
    assert_eq!(some, [16, 23, 30].map(Height));
    let last = |number, heights| {
        store.visit_account(&account(number), heights, |it| Ok(Some(it))).unwrap()
    };
    assert_eq!(last(3, Height(0)..=Height(29)), Some(Height(23)));
    assert_eq!(last(99, all), None);
}

#[test]
fn answers_are_the_same_before_indexing_after_it_and_after_a_restart() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(BLOCKS));
    let store = crowded(&chain, data.path());
    assert_answers(&store);
    maintain(&store, Retention::default());
    let runs = files(&data.path().join("index"));
    assert_eq!(runs.len(), 2);
    assert_answers(&store);
    drop(store);
    let store = chain.open(data.path());
    maintain(&store, Retention::default());
    assert_answers(&store);
    assert!(files(&data.path().join("index")) == runs, "the runs are not written again");
}

#[test]
fn a_damaged_run_is_built_again() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(BLOCKS));
    let store = crowded(&chain, data.path());
    maintain(&store, Retention::default());
    files(&data.path().join("index")).keys().for_each(|path| flip(path, 100));
    assert_eq!(store.find_transfer(&id(BLOCKS, 0)).unwrap_err().kind(), ErrorKind::WouldBlock);
    assert_eq!(store.find_transfer(&id(20, 0)).unwrap_err().kind(), ErrorKind::WouldBlock);
    maintain(&store, Retention::default());
    assert_answers(&store);
}

#[test]
fn a_damaged_body_counts_as_missing_and_is_found_again_once_it_is_put_back() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(BLOCKS));
    let mut store = crowded(&chain, data.path());
    let first = store.body(Height(1)).unwrap().unwrap();
    flip(&data.path().join("bodies/000000000000.bodies"), 1000);
    // A lookup either fails, or finds nothing in a store that says that it lacks the body.
    assert_eq!(store.find_transfer(&id(1, 0)).unwrap_err().kind(), ErrorKind::InvalidData);
    maintain(&store, Retention::default());
    assert_eq!(store.find_transfer(&id(1, 0)).unwrap(), None);
    assert_eq!(store.extent().bodies_from, Height(2));
    assert_eq!(store.find_transfer(&id(30, 0)).unwrap(), Some((Height(30), 0)));
    store.put_body(Height(1), &first).unwrap();
    maintain(&store, Retention::default());
    assert_eq!(store.find_transfer(&id(1, 0)).unwrap(), Some((Height(1), 0)));
}

#[test]
fn runs_are_pruned_with_their_bodies() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(BLOCKS));
    let mut store = crowded(&chain, data.path());
    maintain(&store, Retention::default());
    snapshot(&mut store, BLOCKS);
    maintain(
        &store,
        Retention { body_blocks: Some(0), keeper: Custodian::Nobody, ..Retention::default() },
    );
    assert_eq!(files(&data.path().join("index")).len(), 1);
    let heights = store.account_heights(&account(0), Height(0)..=Height(BLOCKS), 1).unwrap();
    assert_eq!(heights, [Height(40)]);
    assert_eq!(store.find_transfer(&id(39, 0)).unwrap(), None);
}
