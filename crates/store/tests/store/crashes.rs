use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use keyturn_chain::{Body, Height};
use keyturn_storage::{ChainReader, ChainWriter, Proofs};
use keyturn_store::Retention;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::{TempDir, tempdir};

use crate::support::{Chain, body, files, flip, maintain};

type Files = BTreeMap<PathBuf, Vec<u8>>;

/// The files with `synced` blocks, and with `written`.
fn before_and_after(chain: &Chain, data: &Path, synced: u64, written: u64) -> (Files, Files) {
    let mut store = chain.open(data);
    chain.commit(&mut store, synced);
    let before = files(data);
    chain.commit(&mut store, written);
    (before, files(data))
}

/// Opens `crashed`, checks that the synced blocks are there, and goes on to the chain's end.
fn recover(chain: &Chain, data: &Path, crashed: &Files, synced: u64, end: u64) {
    let mut now = files(data);
    for (path, bytes) in crashed {
        if now.remove(path).as_ref() != Some(bytes) {
            fs::write(path, bytes).unwrap();
        }
    }
    now.keys().for_each(|path| fs::remove_file(path).unwrap());
    let mut store = chain.open(data);
    let extent = store.extent();
    assert!(extent.headers.0 >= synced && extent.bodies_end <= extent.headers.next());
    assert_eq!(
        store.certificate(extent.headers).unwrap(),
        Some(chain.certificate(extent.headers.0))
    );
    assert_eq!(store.body(Height(synced)).unwrap(), Some(body(synced)));
    for height in synced + 1..=extent.headers.0 {
        store.put_body(Height(height), &body(height)).unwrap();
    }
    chain.commit(&mut store, end);
    drop(store);
    let store = chain.open(data);
    for height in 1..=end {
        assert_eq!(store.header(Height(height)).unwrap().as_ref(), Some(chain.header(height)));
        assert_eq!(store.body(Height(height)).unwrap(), Some(body(height)));
    }
}

fn cut_at_every_byte(height: u64) {
    let (data, chain) = (tempdir().unwrap(), Chain::new(height));
    let (before, after) = before_and_after(&chain, data.path(), height - 1, height);
    for (path, bytes) in &after {
        for cut in before.get(path).map_or(0, Vec::len)..bytes.len() {
            let mut crashed = after.clone();
            crashed.insert(path.clone(), bytes[..cut].to_vec());
            recover(&chain, data.path(), &crashed, height - 1, height);
        }
    }
}

#[test]
fn a_seal_that_is_cut_at_any_byte_loses_no_earlier_block() {
    cut_at_every_byte(9);
}

#[test]
fn the_first_commit_of_an_epoch_that_is_cut_at_any_byte_loses_no_earlier_block() {
    cut_at_every_byte(10);
}

#[test]
fn unsynced_writes_may_be_lost_or_spoilt_in_any_file() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(45));
    let (before, after) = before_and_after(&chain, data.path(), 15, 43);
    for seed in 0..40 {
        let (mut random, mut crashed) = (StdRng::seed_from_u64(seed), after.clone());
        for (path, bytes) in &mut crashed {
            // A handover is synced before its header is written.
            let synced = before.get(path).map_or(0, Vec::len);
            if synced < bytes.len() && path.extension().unwrap() != "handovers" {
                let at = random.random_range(synced..bytes.len());
                match random.random_range(0..3) {
                    0 => bytes.truncate(at),
                    1 => bytes[at..].iter_mut().take(64).for_each(|byte| *byte = 0),
                    _ => {}
                }
            }
        }
        crashed.retain(|path, _| before.contains_key(path) || random.random_ratio(4, 5));
        recover(&chain, data.path(), &crashed, 15, 45);
    }
}

#[test]
fn damage_far_from_the_tail_is_an_error_and_never_a_wrong_answer() {
    let (data, chain, large) = with_large_bodies(3, 40_000);
    flip(&data.path().join("bodies/000000000000.bodies"), 1000);
    let store = chain.open(data.path());
    assert_eq!(store.body(Height(1)).unwrap_err().kind(), ErrorKind::InvalidData);
    assert_eq!(store.body(Height(2)).unwrap(), Some(large));
}

#[test]
fn a_damaged_handover_is_an_error_and_never_another_header() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(35));
    chain.commit(&mut chain.open(data.path()), 35);
    flip(&data.path().join("handovers/000000000000.handovers"), 200);
    let error = keyturn_store::ChainStore::open(data.path(), &chain.genesis).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::InvalidData, "{error}");
}

#[test]
fn the_caches_may_be_damaged_or_missing() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(45));
    let mut store = chain.open(data.path());
    chain.commit(&mut store, 45);
    maintain(&store, Retention::default());
    let expected = (store.extent(), store.epoch_tree());
    drop(store);
    for spoil in [
        |path: &Path| flip(path, fs::read(path).unwrap().len() - 1),
        |path: &Path| fs::remove_file(path).unwrap(),
    ] {
        ["roots.cache", "bodies.cache", "committees.cache"]
            .iter()
            .for_each(|name| spoil(&data.path().join(name)));
        let store = chain.open(data.path());
        assert_eq!((store.extent(), store.epoch_tree()), expected);
    }
}

/// After a failed sync the pages stay in memory, marked as clean, so only a new write saves them.
#[test]
fn a_start_writes_again_what_an_earlier_process_may_have_failed_to_sync() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(35));
    chain.commit(&mut chain.open(data.path()), 35);
    let before = files(data.path());
    for path in before.keys() {
        fs::File::options().write(true).open(path).unwrap().set_modified(UNIX_EPOCH).unwrap();
    }
    drop(chain.open(data.path()));
    assert_eq!(files(data.path()), before);
    for (folder, number) in [("bodies", 3), ("certificates", 3), ("sealed", 0), ("handovers", 0)] {
        let path = data.path().join(format!("{folder}/{number:012}.{folder}"));
        assert!(fs::metadata(path).unwrap().modified().unwrap() > UNIX_EPOCH, "{folder}");
    }
}

#[test]
fn a_body_that_is_cut_from_a_finished_epoch_can_be_put_back() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(25));
    let mut store = chain.open(data.path());
    chain.commit(&mut store, 25);
    maintain(&store, Retention::default());
    drop(store);
    let path = data.path().join("bodies/000000000001.bodies");
    let file = fs::File::options().write(true).open(path).unwrap();
    file.set_len(file.metadata().unwrap().len() - 1).unwrap();

    let mut store = chain.open(data.path());
    assert_eq!(store.body(Height(19)).unwrap_err().kind(), ErrorKind::InvalidData);
    assert_eq!(store.extent().bodies_from, Height(20));
    store.put_body(Height(19), &body(19)).unwrap();
    store.sync().unwrap();
    drop(store);
    assert_eq!(chain.open(data.path()).body(Height(19)).unwrap(), Some(body(19)));
}

/// A closed store of `blocks` blocks, which all have the same body of so many `postings`.
fn with_large_bodies(blocks: u64, postings: usize) -> (TempDir, Chain, Body) {
    let (data, chain) = (tempdir().unwrap(), Chain::new(blocks));
    let mut store = chain.open(data.path());
    chain.append(&mut store, blocks);
    let large = Body { postings: vec![body(1).postings[0]; postings], ..body(1) };
    (1..=blocks).for_each(|height| store.put_body(Height(height), &large).unwrap());
    (data, chain, large)
}

#[test]
fn the_bodies_after_a_damaged_head_are_kept_in_a_copy() {
    let (data, chain, large) = with_large_bodies(3, 40_000);
    let path = data.path().join("bodies/000000000000.bodies");
    flip(&path, 55);
    let damaged = fs::read(&path).unwrap();
    chain.open(data.path()).put_body(Height(1), &large).unwrap();
    assert!(fs::read(path.with_added_extension("damaged")).unwrap() == damaged);
}

#[test]
fn a_long_body_that_a_full_disk_has_cut_is_not_worth_a_copy() {
    let (data, chain, large) = with_large_bodies(2, 100_000);
    let path = data.path().join("bodies/000000000000.bodies");
    let whole = fs::read(&path).unwrap();
    assert!(whole.len() > 10 << 20);
    fs::write(&path, &whole[..whole.len() - 1]).unwrap();
    chain.open(data.path()).put_body(Height(2), &large).unwrap();
    assert!(fs::read(&path).unwrap() == whole && !path.with_added_extension("damaged").exists());
}
