use std::io::ErrorKind;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use keyturn_chain::Height;
use keyturn_storage::{ChainReader, ChainWriter, MemoryChain, Proofs};
use keyturn_store::{ChainStore, Retention};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::tempdir;

use crate::support::{Chain, EPOCH_BLOCKS, body, genesis, maintain};

fn assert_same(files: &ChainStore, memory: &MemoryChain) {
    let tip = memory.extent().headers;
    assert_eq!(files.extent(), memory.extent());
    assert_eq!(files.epoch_tree(), memory.epoch_tree());
    assert_eq!(files.handover(1).unwrap(), memory.handover(1).unwrap());
    for epoch in (0..tip.0 / EPOCH_BLOCKS + 3).chain([u64::MAX]) {
        assert_eq!(files.header_run(epoch).unwrap(), memory.header_run(epoch).unwrap());
        assert_eq!(files.block_hashes(epoch).unwrap(), memory.block_hashes(epoch).unwrap());
    }
    for height in (0..tip.0 + 3).chain([u64::MAX]).map(Height) {
        assert_eq!(files.evidence(height).unwrap(), memory.evidence(height).unwrap());
        assert_eq!(files.ancestry(height, tip).unwrap(), memory.ancestry(height, tip).unwrap());
        assert_eq!(files.receipt(height, 1).unwrap(), memory.receipt(height, 1).unwrap());
        for range in [3..20, 20..1 << 30, 1 << 29..1 << 30] {
            let part = files.body_part(height, range.clone()).unwrap();
            assert_eq!(part, memory.body_part(height, range).unwrap());
        }
    }
}

#[test]
fn the_synced_tip_rises_only_with_a_sync_or_a_start() {
    let (chain, data) = (Chain::new(EPOCH_BLOCKS), tempdir().unwrap());
    let (mut files, mut memory) = (chain.open(data.path()), MemoryChain::new(&chain.genesis));
    for (synced, last) in [(0, 2), (2, 3)] {
        chain.append(&mut files, last);
        chain.append(&mut memory, last);
        for store in [&mut files as &mut dyn ChainWriter, &mut memory] {
            assert_eq!(store.synced_tip(), Height(synced));
            store.syncer()().unwrap();
            assert_eq!(store.synced_tip(), Height(last));
        }
    }
    drop(files);
    assert_eq!(chain.open(data.path()).synced_tip(), Height(3));
}

#[test]
fn any_order_of_writes_and_restarts_reads_back_as_the_store_in_memory_does() {
    const BLOCKS: u64 = 140;
    let chain = Chain::new(BLOCKS + EPOCH_BLOCKS);
    let keep_all = Retention { keep_certificates: true, ..Retention::default() };
    for seed in 0..4 {
        let (data, mut random) = (tempdir().unwrap(), StdRng::seed_from_u64(seed));
        let (mut files, mut memory) = (chain.open(data.path()), MemoryChain::new(&chain.genesis));
        assert_same(&files, &memory);
        while memory.extent().headers.0 < BLOCKS {
            let next = memory.extent().headers.0 + 1;
            let last = random.random_range(next..=next - next % EPOCH_BLOCKS + EPOCH_BLOCKS - 1);
            chain.append(&mut files, last);
            chain.append(&mut memory, last);
            for _ in 0..8 {
                let [with_body, certified] = [(); 2].map(|()| random.random_range(1..=last));
                for store in [&mut files as &mut dyn ChainWriter, &mut memory] {
                    store.put_body(Height(with_body), &body(with_body)).unwrap();
                    store.put_certificate(&chain.certificate(certified)).unwrap();
                }
            }
            if random.random_ratio(1, 4) {
                assert_same(&files, &memory);
                files.sync().unwrap();
                maintain(&files, keep_all);
                drop(files);
                files = chain.open(data.path());
                assert_same(&files, &memory);
            }
        }
    }
}

#[test]
fn readers_see_whole_blocks_while_the_chain_grows_and_is_pruned() {
    let (data, chain, is_done) = (tempdir().unwrap(), Chain::new(200), AtomicBool::new(false));
    let mut store = chain.open(data.path());
    chain.commit(&mut store, 1);
    let reader = store.clone();
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                maintain(&reader, Retention::default());
            }
        });
        scope.spawn(|| {
            let mut random = StdRng::seed_from_u64(1);
            while !is_done.load(Ordering::Relaxed) {
                let end = reader.extent().bodies_end.0;
                for height in [end - 1, random.random_range(1..end)] {
                    let evidence = reader.evidence(Height(height)).unwrap().unwrap();
                    assert_eq!(evidence.header, *chain.header(height));
                    reader.receipt(Height(height), 0).unwrap().unwrap().check_inclusion().unwrap();
                }
            }
        });
        (2..=200).for_each(|height| chain.commit(&mut store, height));
        is_done.store(true, Ordering::Relaxed);
    });
}

#[test]
fn a_data_directory_has_one_user_and_one_network() {
    let data = tempdir().unwrap();
    let store = ChainStore::open(data.path(), &genesis("ours")).unwrap();
    let error = ChainStore::open(data.path(), &genesis("ours")).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ResourceBusy);
    drop(store);
    let error = ChainStore::open(data.path(), &genesis("theirs")).unwrap_err();
    assert!(error.to_string().contains("is of another network"), "{error}");
    ChainStore::open(data.path(), &genesis("ours")).unwrap();
}
