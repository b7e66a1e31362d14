//! The slow reading that finds rot.

use std::time::{Duration, Instant};
use std::{fs, iter};

use keyturn_chain::{Committee, Height, Roster, encode};
use keyturn_storage::{ChainReader, ChainWriter, Damage};
use keyturn_store::Retention;
use tempfile::tempdir;

use crate::references::entries;
use crate::retention::snapshot;
use crate::support::{Chain, files, flip, maintain};

#[test]
fn rot_in_what_nobody_reads_is_found_in_the_background() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(55));
    let mut store = chain.open(data.path());
    chain.commit(&mut store, 55);
    snapshot(&mut store, 0);
    store.references().append(0, &entries(0..1000)).unwrap();
    maintain(&store, Retention { keep_certificates: true, ..Retention::default() });
    for (file, at) in [
        ("bodies/000000000001.bodies", 100),
        ("certificates/000000000002.certificates", 100),
        ("sealed/000000000000.sealed", 100),
        ("snapshots/000000000000.snapshots", 75),
        ("references/entries", 100),
    ] {
        flip(&data.path().join(file), at);
    }
    let found = || {
        [
            !store.stock().bodies.contains(&10),
            store.missing_certificates().contains(&20),
            store.damage() == Some(Damage::Epoch(0)),
            !store.snapshots().contains(&Height::GENESIS),
            store.references().damaged_segment() == Some(0),
        ]
    };
    (1..5).for_each(|minutes| store.scrub(Instant::now() + Duration::from_secs(60 * minutes)));
    assert_eq!(found(), [true; 5]);
}

#[test]
fn a_head_that_rots_in_an_open_file_is_mended_before_the_next_start() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(55));
    let mut store = chain.open(data.path());
    chain.commit(&mut store, 55);
    for kind in ["handovers", "sealed"] {
        flip(&data.path().join(format!("{kind}/000000000000.{kind}")), 60);
    }
    store.scrub(Instant::now() + Duration::from_secs(60));
    drop(store);
    assert_eq!(chain.open(data.path()).extent().headers, Height(55));
}

#[test]
fn damage_to_any_byte_but_the_newest_handovers_own_stops_no_start() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(39));
    let (mut store, path) =
        (chain.open(data.path()), data.path().join("handovers/000000000000.handovers"));
    chain.commit(&mut store, 35);
    let mut good = vec![store.handover(1).unwrap().unwrap()];
    let mut ends = vec![fs::metadata(&path).unwrap().len() as usize];
    for number in 2..=3 {
        let mut next = good[0].clone();
        let first_height = Height(30 * u64::from(number));
        next.committee =
            Committee::new(Roster { number, first_height, ..Roster::clone(&next.committee) });
        next.header.next_committee = next.committee.hash();
        store.append_handover(&next).unwrap();
        good.push(next);
        ends.push(fs::metadata(&path).unwrap().len() as usize);
    }
    store.sync().unwrap();
    drop(store);
    let whole = files(data.path());
    // Single bits of the heads and payloads, and then a run of bytes across two handovers.
    let bits = (50..ends[1]).step_by(29).chain([ends[0] + 9, ends[1] + 9]).map(|at| at..at + 1);
    for bytes in bits.chain(iter::once(ends[0] - 100..ends[0] + 100)) {
        fs::remove_dir_all(path.parent().unwrap())
            .and(fs::create_dir(path.parent().unwrap()))
            .unwrap();
        whole.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        bytes.clone().for_each(|at| flip(&path, at));
        drop(chain.open(data.path()));
        let mut store = chain.open(data.path());
        assert_eq!(store.header(Height(35)).unwrap().as_ref(), Some(chain.header(35)));
        for (handover, end) in good.iter().zip(&ends) {
            let (number, payload) = (handover.committee.number, end - encode(handover).len()..*end);
            if bytes.start < payload.end && payload.start < bytes.end {
                assert!(store.handover(number).is_err(), "{bytes:?}");
                assert!(
                    matches!(store.damage(), Some(Damage::Handover { number: it, .. }) if it == number)
                );
                store.mend_handover(handover).unwrap();
            }
            assert_eq!(store.handover(number).unwrap().as_ref(), Some(handover), "{bytes:?}");
        }
        drop(store);
        assert_eq!(chain.open(data.path()).handover(1).unwrap().as_ref(), Some(&good[0]));
    }
}

#[test]
fn a_body_that_reads_whole_again_is_held_again_with_no_restart() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(55));
    let mut store = chain.open(data.path());
    chain.commit(&mut store, 55);
    let path = data.path().join("bodies/000000000001.bodies");
    let is_held_later = || {
        std::thread::sleep(Duration::from_secs(2));
        maintain(&store, Retention::default());
        store.stock().bodies.contains(&10)
    };
    flip(&path, 100);
    assert!(store.body_bytes(Height(10)).is_err() && !is_held_later());
    flip(&path, 100);
    assert!((0..10).any(|_| is_held_later()));
    assert!(store.body_bytes(Height(10)).unwrap().is_some());
}

#[test]
fn the_snapshots_and_the_log_do_not_wait_for_a_long_round_of_the_blocks() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(3000));
    let mut store = chain.open(data.path());
    chain.commit(&mut store, 3000);
    snapshot(&mut store, 0);
    store.references().append(0, &entries(0..1000)).unwrap();
    let after = |hours: u64| Instant::now() + Duration::from_secs(3600 * hours);
    store.scrub(after(1));
    flip(&data.path().join("snapshots/000000000000.snapshots"), 75);
    flip(&data.path().join("references/entries"), 100);
    store.scrub(after(8));
    assert!(!store.snapshots().contains(&Height::GENESIS));
    assert_eq!(store.references().damaged_segment(), Some(0));
}
