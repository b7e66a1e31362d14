//! Large bodies that are written while they are voted on.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keyturn_chain::{Body, Height};
use keyturn_storage::{ChainReader, ChainWriter, Proofs};
use keyturn_store::ChainStore;

use crate::support::{Chain, body, files, flip};

/// Longer than any tail that a crash can tear, and of another length for each `kind`.
fn large(height: u64, kind: u8) -> Arc<Body> {
    let mut body = body(height);
    let bytes = (0..5_000_000 + 1234 * u32::from(kind)).map(|at| (at % 251) as u8 ^ kind);
    body.transfers[0].0.signatures.0 = Vec::from_iter(bytes).into();
    Arc::new(body)
}

fn commit(chain: &Chain, store: &mut ChainStore, height: u64, body: &Body) {
    chain.append(store, height);
    store.put_body(Height(height), body).and_then(|()| store.sync()).unwrap();
}

/// The temporary directory may be in memory, where no write goes around the cache.
fn on_disk() -> tempfile::TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

fn stored(data: &Path) -> Vec<Vec<u8>> {
    files(&data.join("bodies")).into_values().collect()
}

#[test]
fn staging_changes_no_stored_byte_whichever_body_commits() {
    let (chain, plain, staged) = (Chain::new(12), on_disk(), on_disk());
    let mut stores = [plain.path(), staged.path()].map(|data| chain.open(data));
    stores.iter_mut().for_each(|store| chain.commit(store, 7));
    // The kinds that are staged in turn, and the one that commits. Height 10 starts a file.
    let heights =
        [(8, &[0][..], 0), (9, &[2], 1), (10, &[0], 0), (11, &[2, 1, 1], 1), (12, &[0, 2], 0)];
    for (height, proposed, committed) in heights {
        let bodies = [0, 1, 2].map(|kind| large(height, kind));
        for &kind in proposed {
            stores[1].stage_body(Height(height), bodies[kind].clone()).unwrap();
            assert_eq!(stores[1].body(Height(height)).unwrap(), None);
        }
        stores.iter_mut().for_each(|store| commit(&chain, store, height, &bodies[committed]));
        assert!(stores[1].body(Height(height)).unwrap().as_ref() == Some(&bodies[committed]));
    }
    assert!(stored(plain.path()) == stored(staged.path()));
}

#[test]
fn a_body_is_held_while_its_write_goes_on_and_a_read_or_a_sync_waits_for_that() {
    let (chain, data) = (Chain::new(12), on_disk());
    let mut store = chain.open(data.path());
    chain.commit(&mut store, 7);
    let bodies = Vec::from_iter((8..=12).map(|height| (Height(height), large(height, 0))));
    for (height, body) in &bodies {
        store.stage_body(*height, body.clone()).unwrap();
        chain.append(&mut store, height.0);
        store.put_body(*height, body).unwrap();
        assert_eq!(store.extent().bodies_end, height.next());
        // The next body's staging waits for the others, also where a new file starts.
        if height.0 == 8 {
            assert!(store.clone().body(*height).unwrap().as_ref() == Some(body));
        }
    }
    std::thread::spawn(store.syncer()).join().unwrap().unwrap();
    drop(store);
    let store = chain.open(data.path());
    assert!(bodies.iter().all(|(at, body)| store.body(*at).unwrap().as_ref() == Some(body)));
}

#[test]
fn a_body_that_was_only_staged_is_neither_held_nor_taken_for_damage_after_a_restart() {
    for height in [5, 10] {
        let (chain, data) = (Chain::new(12), on_disk());
        let mut store = chain.open(data.path());
        chain.commit(&mut store, height - 1);
        store.stage_body(Height(height), large(height, 0)).unwrap();
        // Sync brings the header of the block that committed in its place.
        chain.append(&mut store, height);
        store.sync().unwrap();
        drop(store);
        let count = stored(data.path()).len();
        assert!(stored(data.path()).concat().len() > 5_000_000, "it was written");

        let mut store = chain.open(data.path());
        assert_eq!(store.extent().bodies_end, Height(height));
        store.put_body(Height(height), &body(height)).unwrap();
        assert_eq!(store.body(Height(height)).unwrap(), Some(body(height)));
        assert_eq!(stored(data.path()).len(), count, "no copy of a damaged file is kept");
        assert!(stored(data.path()).concat().len() < 10_000);
    }
}

#[test]
fn a_power_cut_at_any_step_of_staging_keeps_the_earlier_bodies_and_not_that_one() {
    let (chain, data) = (Chain::new(6), on_disk());
    let path = data.path().join("bodies/000000000000.bodies");
    let mut store = chain.open(data.path());
    chain.commit(&mut store, 4);
    let start = std::fs::read(&path).unwrap().len();
    store.stage_body(Height(5), large(5, 0)).unwrap();
    chain.append(&mut store, 5);
    store.sync().unwrap();
    drop(store);
    let whole = std::fs::read(&path).unwrap();

    // How much was written, and how much at its start was lost. That is synced after 2 MiB.
    for (written, lost) in [(7, 0), (20, 0), (9000, 0), (4_500_000, 0), (9000, 10), (2 << 20, 4096)]
    {
        let mut bytes = whole[..start + written].to_vec();
        bytes[start..][..lost].fill(0);
        std::fs::write(&path, bytes).unwrap();
        let mut store = chain.open(data.path());
        assert_eq!(store.extent().bodies_end, Height(5));
        store.put_body(Height(5), &body(5)).unwrap();
        assert!((1..=5).all(|height| store.body(Height(height)).unwrap() == Some(body(height))));
        assert_eq!(stored(data.path()).len(), 1, "no copy of a damaged file is kept");
    }
}

#[test]
fn the_background_reading_finds_rot_in_a_large_body_and_keeps_its_neighbour() {
    let (chain, data) = (Chain::new(55), on_disk());
    let mut store = chain.open(data.path());
    chain.commit(&mut store, 9);
    (10..12).for_each(|height| commit(&chain, &mut store, height, &large(height, 1)));
    chain.commit(&mut store, 55);
    flip(&data.path().join("bodies/000000000001.bodies"), 9_000_000);
    (1..20).for_each(|minutes| store.scrub(Instant::now() + Duration::from_secs(60 * minutes)));
    assert_eq!([10, 11].map(|height| store.stock().bodies.contains(&height)), [true, false]);
}
