//! Damage that could pass for a crash.

use std::fs;
use std::path::{Path, PathBuf};

use keyturn_chain::Height;
use keyturn_storage::{ChainReader, ChainWriter, Proofs};
use keyturn_store::{ChainStore, Custodian, Retention};
use tempfile::tempdir;

use crate::retention::snapshot;
use crate::support::{Chain, body, files, flip, maintain, raise_version};

const BLOCKS: u64 = 55;
const ARCHIVE: Retention = Retention {
    keep_certificates: true,
    body_blocks: None,
    signature_blocks: None,
    keeper: Custodian::Peer,
};

fn written(data: &Path) -> Chain {
    let chain = Chain::new(BLOCKS);
    chain.commit(&mut chain.open(data), BLOCKS);
    chain
}

fn file(data: &Path, folder: &str, number: u64) -> PathBuf {
    data.join(format!("{folder}/{number:012}.{folder}"))
}

fn flip_middle(path: &Path) {
    flip(path, fs::read(path).unwrap().len() / 2);
}

fn assert_whole(chain: &Chain, store: &ChainStore) {
    for height in 1..=BLOCKS {
        assert_eq!(store.certificate(Height(height)).unwrap(), Some(chain.certificate(height)));
        assert_eq!(store.body(Height(height)).unwrap(), Some(body(height)));
    }
}

#[test]
fn headers_alone_bring_back_the_certificates_and_bodies_above_a_damaged_seal() {
    // Release 0.2 left no mark.
    for has_mark in [true, false] {
        let data = tempdir().unwrap();
        let (chain, sealed) = (written(data.path()), file(data.path(), "sealed", 0));
        flip_middle(&sealed);
        if !has_mark {
            fs::remove_file(data.path().join("synced.mark")).unwrap();
        }
        drop(chain.open(data.path()));
        let mut store = chain.open(data.path());
        assert!(store.extent().headers < Height(30));
        assert_eq!(store.file_that_lost_headers(), Some(sealed.clone()));

        [29, 39, 49, 52, BLOCKS].into_iter().for_each(|last| chain.append(&mut store, last));
        assert_eq!(store.file_that_lost_headers(), None);
        assert!(store.extent().bodies_end >= Height(50));
        store.sync().unwrap();
        drop(store);
        assert_whole(&chain, &chain.open(data.path()));
        assert!(sealed.with_added_extension("damaged").exists());
    }
}

#[test]
fn a_good_file_that_is_put_back_undoes_any_flipped_bit() {
    let data = tempdir().unwrap();
    let chain = written(data.path());
    for (path, good) in files(data.path()) {
        for at in (0..good.len()).step_by(good.len() / 12) {
            flip(&path, at);
            match ChainStore::open(data.path(), &chain.genesis) {
                Ok(store) if store.extent().headers == Height(BLOCKS) => {}
                Ok(store) => assert_eq!(store.file_that_lost_headers().as_ref(), Some(&path)),
                Err(error) => assert!(error.to_string().starts_with(path.to_str().unwrap())),
            }
            fs::write(&path, &good).unwrap();
            assert_whole(&chain, &chain.open(data.path()));
        }
    }
}

#[test]
fn a_damaged_preamble_costs_nothing_and_is_mended() {
    let data = tempdir().unwrap();
    let chain = written(data.path());
    let intact = files(data.path());
    for (folder, number) in [("sealed", 0), ("handovers", 0), ("certificates", 5), ("bodies", 5)] {
        flip(&file(data.path(), folder, number), 3);
    }
    assert_whole(&chain, &chain.open(data.path()));
    assert!(files(data.path()) == intact);
}

fn missing(store: &ChainStore) -> Vec<u64> {
    store.missing(ARCHIVE.blocks(10), Height(BLOCKS)).bodies.into_iter().flatten().collect()
}

#[test]
fn a_damaged_body_or_certificate_costs_only_itself() {
    let data = tempdir().unwrap();
    let chain = written(data.path());
    for folder in ["bodies", "certificates"] {
        flip(&file(data.path(), folder, 5), 100);
    }
    let mut store = chain.open(data.path());
    assert_eq!(store.extent().headers, Height(BLOCKS));
    assert_eq!(missing(&store), [50]);
    assert_eq!(store.file_that_holds_back(Some(Height(49))), Some(file(data.path(), "bodies", 5)));
    assert_eq!(store.file_that_holds_back(Some(Height(48))), None);

    store.put_body(Height(50), &body(50)).unwrap();
    store.put_certificate(&chain.certificate(50)).unwrap();
    assert_eq!(missing(&store), [0; 0]);
    assert_whole(&chain, &store);
}

#[test]
fn a_certificate_that_a_read_does_not_find_is_missing_at_once() {
    for is_surveyed in [false, true] {
        let data = tempdir().unwrap();
        let chain = written(data.path());
        let path = file(data.path(), "certificates", 5);
        if !is_surveyed {
            flip(&path, 100);
        }
        let store = chain.open(data.path());
        if is_surveyed {
            while store.maintain(ARCHIVE).unwrap() {}
            flip(&path, 100);
        }
        assert_eq!(store.certificate(Height(50)).unwrap(), None);
        assert!(store.missing_certificates().contains(&50), "{is_surveyed}");
    }
}

#[test]
fn a_restart_remembers_a_damaged_body_far_from_its_files_end() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(BLOCKS));
    let mut store = chain.open(data.path());
    let mut long = body(1);
    long.transfers = vec![long.transfers[0].clone(); 30_000];
    for height in 1..4 {
        chain.append(&mut store, height);
        store.put_body(Height(height), &long).unwrap();
    }
    chain.commit(&mut store, BLOCKS);
    flip(&file(data.path(), "bodies", 0), 100);
    assert!(store.body_bytes(Height(1)).is_err());
    drop(store);
    let mut store = chain.open(data.path());
    assert_eq!(missing(&store), [1]);
    store.put_body(Height(1), &long).and_then(|()| store.sync()).unwrap();
    drop(store);
    assert_eq!(missing(&chain.open(data.path())), [0; 0]);
}

#[test]
fn the_frames_behind_each_damaged_head_stay_in_a_copy_of_their_own() {
    let data = tempdir().unwrap();
    let (chain, path) = (written(data.path()), file(data.path(), "bodies", 5));
    let mut tails = Vec::new();
    for at in [55, 56] {
        flip(&path, at);
        tails.push(fs::read(&path).unwrap().split_off(50));
        let mut store = chain.open(data.path());
        (50..=BLOCKS).for_each(|height| store.put_body(Height(height), &body(height)).unwrap());
    }
    let copies = ["damaged", "2.damaged"].map(|end| fs::read(path.with_added_extension(end)));
    assert!(copies.map(Result::unwrap).to_vec() == tails);
}

#[test]
fn a_lost_handover_stops_the_start_by_name_and_changes_nothing() {
    // The open epoch has no header at the first of these heights.
    for blocks in [39, 45] {
        let (data, chain) = (tempdir().unwrap(), Chain::new(blocks));
        chain.commit(&mut chain.open(data.path()), blocks);
        let path = file(data.path(), "handovers", 0);
        flip_middle(&path);
        let damaged = files(data.path());
        let error = ChainStore::open(data.path(), &chain.genesis).unwrap_err();
        assert!(error.to_string().starts_with(path.to_str().unwrap()), "{error}");
        assert!(files(data.path()) == damaged);
    }
}

#[test]
fn a_damaged_snapshot_is_set_aside_and_named() {
    let data = tempdir().unwrap();
    let (chain, path) = (written(data.path()), file(data.path(), "snapshots", 0));
    snapshot(&mut chain.open(data.path()), 0);
    flip(&path, 75);
    let damaged = fs::read(&path).unwrap();
    assert!(chain.open(data.path()).snapshot_part(Height(0), 0).is_err());
    assert_eq!(fs::read(path.with_added_extension("damaged")).unwrap(), damaged);
    assert_eq!(chain.open(data.path()).file_that_holds_back(None), Some(path));
}

#[test]
fn a_retention_that_keeps_less_is_adopted_only_once_it_is_recorded() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(95));
    let mut store = chain.open(data.path());
    chain.commit(&mut store, 95);
    let adopt = |retention| store.adopt_retention(retention, Custodian::Nobody).unwrap();
    // With no record yet, the certificates show that it is an archive.
    assert_eq!(adopt(Retention::default()), Err("retention.keep_certificates"));
    assert_eq!(adopt(ARCHIVE), Ok(()));
    let [bodies, signatures] = [
        Retention { body_blocks: Some(20), ..ARCHIVE },
        Retention { signature_blocks: Some(20), ..ARCHIVE },
    ];
    assert_eq!(
        (adopt(bodies), adopt(signatures)),
        (Err("retention.body_blocks"), Err("retention.signature_blocks"))
    );

    Retention::default().record(data.path(), chain.genesis.hash()).unwrap();
    assert_eq!(adopt(Retention::default()), Ok(()));
    maintain(&store, Retention::default());
    assert_eq!(
        (adopt(ARCHIVE), adopt(Retention::default())),
        (Ok(()), Err("retention.keep_certificates"))
    );
}

#[test]
fn the_fence_outlasts_damage_and_never_falls_and_an_unknown_one_is_refused() {
    let data = tempdir().unwrap();
    let (chain, fence) = (written(data.path()), file(data.path(), "sealed", 999_999_999_999));
    assert!(!fence.exists());
    chain.open(data.path()).shut_out_release_0_2().unwrap();
    let raised = fs::read(&fence).unwrap();
    assert!(raised.starts_with(b"keyturn\nseal\x02\x00"));
    flip_middle(&fence);
    assert_whole(&chain, &chain.open(data.path()));
    assert_eq!(fs::read(&fence).unwrap(), raised);

    let other = keyturn_chain::Genesis { time_ms: 1, ..chain.genesis.clone() };
    let error = ChainStore::open(data.path(), &other).unwrap_err().to_string();
    assert!(error.contains("is of another network"), "{error}");

    for _ in 3..=4 {
        raise_version(&fence);
        let higher = fs::read(&fence).unwrap();
        chain.open(data.path()).shut_out_release_0_2().unwrap();
        assert_eq!(fs::read(&fence).unwrap(), higher);
    }

    raise_version(&fence);
    let error = ChainStore::open(data.path(), &chain.genesis).unwrap_err().to_string();
    assert!(error.starts_with(&format!("{}: format version 5", fence.display())), "{error}");
}

#[test]
fn bodies_that_were_set_aside_for_a_failed_read_come_back_beside_those_that_peers_gave() {
    let data = tempdir().unwrap();
    let (chain, path) = (written(data.path()), file(data.path(), "bodies", 2));
    let bytes = fs::read(&path).unwrap();
    fs::write(path.with_added_extension("unread.damaged"), &bytes).unwrap();
    fs::write(&path, &bytes[..bytes.len() / 3]).unwrap();
    fs::remove_file(data.path().join("bodies.cache")).ok();
    assert_whole(&chain, &chain.open(data.path()));
}
