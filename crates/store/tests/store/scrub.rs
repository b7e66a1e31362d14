//! The slow reading that finds rot.

use std::time::{Duration, Instant};

use keyturn_chain::Height;
use keyturn_storage::{ChainReader, Damage};
use keyturn_store::Retention;
use tempfile::tempdir;

use crate::references::entries;
use crate::retention::snapshot;
use crate::support::{Chain, flip, maintain};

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
#[should_panic(expected = "is damaged or gone")]
fn known_limit_a_store_opens_with_a_damaged_head_among_its_handovers() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(55));
    chain.commit(&mut chain.open(data.path()), 55);
    flip(&data.path().join("handovers/000000000000.handovers"), 60);
    chain.open(data.path());
}
