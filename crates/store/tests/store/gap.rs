//! A store that skips ahead, and fills its past in afterwards.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{fs, thread};

use keyturn_chain::{Height, merkle};
use keyturn_storage::{ChainReader, ChainWriter, Gap, MemoryChain, PastEpochs, Proofs};
use keyturn_store::ChainStore;
use tempfile::tempdir;

use crate::support::{Chain, files, flip};

const BLOCKS: u64 = 1425;
const SKIPPED_TO: u64 = 141;

fn whole(chain: &Chain) -> MemoryChain {
    let mut whole = MemoryChain::new(&chain.genesis);
    chain.commit(&mut whole, BLOCKS);
    whole
}

fn skip(store: &mut ChainStore, whole: &MemoryChain) {
    let start = whole.epochs().start(SKIPPED_TO);
    let leaves = merkle::leaves(&whole.epoch_tree().roots[..SKIPPED_TO as usize]);
    let gap = Gap {
        epochs: whole.epochs().of(store.extent().headers.next())..SKIPPED_TO,
        last_hash: whole.header(start).unwrap().unwrap().parent,
        committee: Arc::new(whole.committee_at(start).unwrap().unwrap()),
        sealed: Some(leaves.into_iter().collect()),
        earlier_tips: Vec::new(),
    };
    store.skip(gap).unwrap();
}

fn fill_down_to(store: &mut ChainStore, whole: &MemoryChain, lowest: u64) {
    let roots = whole.epoch_tree().roots;
    while let Some(gap) = store.gap().filter(|gap| gap.epochs.end > lowest) {
        let epoch = gap.epochs.end - 1;
        let committee = whole.committee_at(whole.epochs().start(epoch)).unwrap().unwrap();
        let handover = whole.handover(1).unwrap().filter(|_| committee != *gap.committee);
        let runs =
            vec![(Arc::new(whole.header_run(epoch).unwrap().unwrap()), roots[epoch as usize])];
        let past = PastEpochs { committee: Arc::new(committee), handover, runs };
        store.gap_writer().fill(&past).unwrap();
    }
}

fn assert_holds_from(store: &ChainStore, whole: &MemoryChain, first: u64) {
    assert_eq!(store.headers_from(), Height(first));
    for height in (1..=BLOCKS).map(Height) {
        let expected = whole.header(height).unwrap().filter(|_| height.0 >= first);
        assert_eq!(store.header(height).unwrap(), expected);
        assert!(expected.is_some() || store.body_bytes(height).unwrap().is_none());
    }
    assert_eq!(store.handover(1).unwrap(), whole.handover(1).unwrap().filter(|_| first < 30));
    let network = whole.block_hashes(0).unwrap()[0];
    assert_eq!(store.history(network).unwrap(), whole.history(network).unwrap());
}

#[test]
fn a_gap_survives_restarts_and_is_filled_without_writing_any_epoch_twice() {
    let chain = Chain::new(BLOCKS);
    let whole = whole(&chain);
    let sealed_bytes = |data: &std::path::Path| -> usize {
        files(&data.join("sealed")).values().map(Vec::len).sum()
    };
    let plain = tempdir().unwrap();
    chain.commit(&mut chain.open(plain.path()), BLOCKS);
    for held in [0, 15, 45] {
        let data = tempdir().unwrap();
        let mut store = chain.open(data.path());
        chain.commit(&mut store, held);
        skip(&mut store, &whole);
        drop(store);
        let mut store = chain.open(data.path());
        assert_eq!(store.extent().headers, Height(1409));
        chain.commit(&mut store, BLOCKS);
        assert_holds_from(&store, &whole, 1410);
        fill_down_to(&mut store, &whole, 5);
        assert_holds_from(&store, &whole, 50);

        // The gap was last recorded 128 epochs below its top.
        drop(store);
        let mut store = chain.open(data.path());
        assert_holds_from(&store, &whole, 130);
        fill_down_to(&mut store, &whole, 0);
        assert_holds_from(&store, &whole, 1);
        drop(store);
        assert_holds_from(&chain.open(data.path()), &whole, 1);
        assert_eq!(sealed_bytes(data.path()), sealed_bytes(plain.path()));
    }
}

#[test]
fn a_damaged_record_of_the_gap_is_an_error_and_never_a_whole_past() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(BLOCKS));
    skip(&mut chain.open(data.path()), &whole(&chain));
    let record = data.path().join("unchecked.past");
    flip(&record, fs::read(&record).unwrap().len() - 1);
    let error = ChainStore::open(data.path(), &chain.genesis).unwrap_err();
    assert!(error.to_string().contains("unchecked.past"), "{error}");
}

#[test]
fn readers_of_handovers_never_lock_out_the_writer_of_one() {
    let (done, finished) = mpsc::channel();
    thread::spawn(move || {
        let chain = Chain::new(35);
        for _ in 0..30 {
            let (data, is_over) = (tempdir().unwrap(), AtomicBool::new(false));
            let mut store = chain.open(data.path());
            chain.commit(&mut store, 25);
            let reader = store.clone();
            thread::scope(|scope| {
                scope.spawn(|| {
                    while !is_over.load(Ordering::Relaxed) {
                        assert_eq!(reader.handover(2).unwrap(), None);
                    }
                });
                chain.commit(&mut store, 35);
                is_over.store(true, Ordering::Relaxed);
            });
        }
        done.send(())
    });
    finished.recv_timeout(Duration::from_secs(600)).expect("there is no deadlock");
}
