use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use keyturn_chain::{Body, Height, Witness, Witnesses};
use keyturn_crypto::Signatures;
use keyturn_storage::{ChainReader, ChainWriter, Proofs};
use keyturn_store::{ChainStore, Custodian, Retention};
use tempfile::tempdir;

use crate::retention::snapshot;
use crate::support::{Chain, body, files, maintain};

const PRUNING: Retention = Retention {
    keep_certificates: false,
    body_blocks: None,
    signature_blocks: Some(0),
    keeper: Custodian::Nobody,
};
const TIP: u64 = 55;

/// Protocol version 3 starts at height 10. Epoch 2 takes more than one step.
fn signed(height: u64) -> Body {
    let bytes = if (20..30).contains(&height) { 1 << 20 } else { 3309 };
    let kept = Witnesses::Kept(vec![Witness::Single(Signatures(vec![7; bytes].into())); 2]);
    Body { witnesses: if height < 10 { Witnesses::Inline } else { kept }, ..body(height) }
}

fn store(chain: &Chain, data: &Path) -> ChainStore {
    let mut store = chain.open(data);
    for height in 1..=TIP {
        chain.append(&mut store, height);
        store.put_body(Height(height), &signed(height)).unwrap();
    }
    store.sync().unwrap();
    [54, 55].into_iter().for_each(|height| snapshot(&mut store, height));
    store
}

/// The heights whose bodies are pruned. Every body still has its contents.
fn pruned(store: &ChainStore) -> Vec<u64> {
    let is_pruned = |height: &u64| {
        let body = store.body(Height(*height)).unwrap().unwrap();
        assert_eq!(body.contents(), signed(*height).contents());
        matches!(body.witnesses, Witnesses::Pruned(_))
    };
    (1..=TIP).filter(is_pruned).collect()
}

#[test]
fn signatures_go_only_on_request_and_only_from_old_epochs_of_version_3() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(TIP));
    let store = store(&chain, data.path());
    maintain(&store, Retention::default());
    assert_eq!((pruned(&store), store.signatures_from()), (vec![], Height(0)));
    maintain(&store, Retention { signature_blocks: Some(30), ..PRUNING });
    assert_eq!(pruned(&store), Vec::from_iter(10..20));
    maintain(&store, PRUNING);
    drop(store);

    let store = chain.open(data.path());
    assert_eq!((pruned(&store), store.signatures_from()), (Vec::from_iter(10..40), Height(40)));
    let id = body(25).transfers[1].0.order.id();
    assert_eq!(store.find_transfer(&id).unwrap(), Some((Height(25), 1)));
    let sizes = files(&data.path().join("bodies")).into_values().map(|bytes| bytes.len());
    assert!(sizes.sum::<usize>() < 200_000);
}

#[test]
fn a_stop_after_any_step_or_a_lost_note_loses_no_body() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(TIP));
    drop(store(&chain, data.path()));
    for steps in 1..=5 {
        let store = chain.open(data.path());
        for _ in 0..steps {
            store.maintain(PRUNING).unwrap();
        }
        drop(store);
        assert!(pruned(&chain.open(data.path())).len().is_multiple_of(10));
        fs::remove_file(data.path().join("signatures.cache")).unwrap();
    }
    let store = chain.open(data.path());
    maintain(&store, PRUNING);
    assert_eq!((pruned(&store), store.signatures_from()), (Vec::from_iter(10..40), Height(40)));
}

#[test]
fn an_epoch_with_a_damaged_body_is_pruned_once_it_is_mended() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(TIP));
    let mut store = store(&chain, data.path());
    maintain(&store, Retention::default());
    let (path, mut bytes) = files(&data.path().join("bodies")).into_iter().nth(1).unwrap();
    bytes[1000] ^= 1;
    fs::write(path, bytes).unwrap();
    (0..2).for_each(|_| maintain(&store, PRUNING));
    assert_eq!(store.body(Height(11)).unwrap(), Some(signed(11)));

    store.put_body(Height(10), &signed(10)).unwrap();
    store.sync().unwrap();
    maintain(&store, PRUNING);
    assert_eq!(pruned(&store), Vec::from_iter(10..40));
}

#[test]
fn dropped_signatures_are_missing_once_they_are_wanted_again_and_can_be_put_back() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(TIP));
    maintain(&store(&chain, data.path()), PRUNING);
    let missing = |store: &ChainStore, retention: Retention| {
        let missing = store.missing(retention.blocks(12), Height(TIP));
        Vec::from_iter(missing.signatures.into_iter().flatten())
    };
    // Earlier releases kept no such file.
    fs::remove_file(data.path().join("unsigned.cache")).unwrap();
    let mut store = chain.open(data.path());
    assert_eq!(missing(&store, PRUNING), [0; 0]);
    assert_eq!(missing(&store, Retention::default()), Vec::from_iter(10..40));
    (10..39).for_each(|height| store.put_body(Height(height), &signed(height)).unwrap());
    store.sync().unwrap();
    maintain(&store, Retention::default());
    drop(store);

    let store = chain.open(data.path());
    assert_eq!((missing(&store, Retention::default()), pruned(&store)), (vec![39], vec![39]));
    maintain(&store, PRUNING);
    assert_eq!(pruned(&store), Vec::from_iter(10..40));
}

#[test]
fn a_signed_file_that_is_put_back_counts_as_signed() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(TIP));
    let store = store(&chain, data.path());
    let file = data.path().join("bodies/000000000001.bodies");
    let backup = fs::read(&file).unwrap();
    maintain(&store, PRUNING);
    maintain(&store, PRUNING);
    let lacks = |store: &ChainStore, epoch: u64| {
        let signed = keyturn_storage::ChainReader::stock(store).signed;
        signed.gaps(&(10 * epoch..10 * epoch + 10)).next().is_some()
    };
    assert!(lacks(&store, 1));
    drop(store);
    fs::write(file, backup).unwrap();
    let store = chain.open(data.path());
    assert_eq!([1, 2].map(|epoch| lacks(&store, epoch)), [false, true]);
}

#[test]
fn signatures_stay_if_their_release_has_grown_old_or_is_withdrawn_during_the_rewrite() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(TIP));
    let store = store(&chain, data.path());
    let retention = Retention { keeper: Custodian::Archive, ..PRUNING };
    let settle = || (0..2).for_each(|_| maintain(&store, retention));
    let due = || Vec::from_iter(store.due().signatures.into_iter().flatten());
    settle();
    store.release(&[0..2, 3..4].into(), Instant::now() - Duration::from_secs(30));
    settle();
    assert_eq!((pruned(&store), due()), (vec![], vec![1, 2, 3]));

    store.release(&std::iter::once(2..3).collect(), Instant::now());
    assert!(store.maintain(retention).unwrap());
    store.withdraw_releases(0..u64::MAX);
    settle();
    assert_eq!((pruned(&store), due()), (vec![], vec![1, 2, 3]));

    // The drafts have waited, so even a disk that is slower than any release gets to prune.
    store.release(&store.due().epochs(), Instant::now());
    store.maintain(retention).unwrap();
    assert_eq!(pruned(&store), Vec::from_iter(10..40));
}

#[test]
fn signatures_that_came_back_count_after_a_stop_with_no_upkeep_or_a_lost_cache() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(TIP));
    let mut store = store(&chain, data.path());
    maintain(&store, PRUNING);
    (10..20).chain([35]).for_each(|at| store.put_body(Height(at), &signed(at)).unwrap());
    store.sync().unwrap();
    drop(store);
    for _ in 0..2 {
        let store = chain.open(data.path());
        let stock = keyturn_storage::ChainReader::stock(&store);
        assert_eq!(stock.signed, [1..20, 35..36, 40..56].into());
        maintain(&store, Retention::default());
        fs::remove_file(data.path().join("unsigned.cache")).unwrap();
    }
}

#[test]
fn a_file_that_is_put_back_counts_as_signed_even_if_it_begins_unsigned() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(TIP));
    let mut store = store(&chain, data.path());
    maintain(&store, PRUNING);
    (10..20).for_each(|at| store.put_body(Height(at), &signed(at)).unwrap());
    store.sync().unwrap();
    let file = data.path().join("bodies/000000000001.bodies");
    let backup = fs::read(&file).unwrap();
    maintain(&store, PRUNING);
    drop(store);
    fs::write(file, backup).unwrap();
    let stock = keyturn_storage::ChainReader::stock(&chain.open(data.path()));
    assert_eq!(stock.signed, [1..20, 40..56].into());
}

#[test]
fn a_keeper_that_has_yet_to_fetch_some_signatures_lets_nobody_prune_them() {
    let (data, chain) = ([(); 2].map(|()| tempdir().unwrap()), Chain::new(TIP));
    let [mut pruner, mut keeper] = data.each_ref().map(|it| store(&chain, it.path()));
    maintain(&keeper, PRUNING);
    let wary = Retention { keeper: Custodian::Peer, ..PRUNING };
    for (fetched, expected) in [(0..0, 0..0), (10..29, 10..20), (29..40, 10..40)] {
        fetched.for_each(|height| keeper.put_body(Height(height), &signed(height)).unwrap());
        keeper.sync().unwrap();
        keeper.promise(0..4);
        maintain(&keeper, Retention::default());
        maintain(&pruner, wary);
        pruner.note_promised(&keeper.promise(0..4), Duration::ZERO);
        maintain(&pruner, wary);
        assert_eq!(pruned(&pruner), Vec::from_iter(expected));
    }
}
