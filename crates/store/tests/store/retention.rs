use std::time::{Duration, Instant};

use keyturn_chain::Height;
use keyturn_storage::{ChainReader, ChainWriter, Proofs, Stock};
use keyturn_store::{
    ChainStore, Custodian, Retention, link_genesis_accounts, write_genesis_accounts,
};
use rangemap::RangeSet;
use tempfile::tempdir;

use crate::support::{Chain, body, files, flip, maintain};

pub fn snapshot(store: &mut ChainStore, height: u64) {
    let mut draft = store.draft_snapshot(Height(height)).unwrap();
    draft.append(&height.to_le_bytes()).unwrap();
    draft.finish().unwrap();
}

#[test]
fn old_certificates_go_and_the_seal_proves_their_blocks() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(55));
    let mut store = chain.open(data.path());
    chain.commit(&mut store, 55);
    maintain(&store, Retention { keep_certificates: true, ..Retention::default() });
    assert_eq!(store.evidence(Height(12)).unwrap().unwrap().certificate, chain.certificate(12));
    maintain(&store, Retention::default());
    assert_eq!(files(&data.path().join("certificates")).len(), 2);
    drop(store);
    let store = chain.open(data.path());
    assert_eq!(
        (store.extent().certificates_from, store.extent().bodies_from),
        (Height(40), Height(1))
    );
    assert_eq!(store.certificate(Height(40)).unwrap(), Some(chain.certificate(40)));
    let evidence = store.evidence(Height(12)).unwrap().unwrap();
    assert_eq!(evidence.certificate, chain.certificate(19));
    evidence.via.unwrap().check(store.epochs(), chain.header(12)).unwrap();
}

#[test]
fn bodies_go_only_below_the_window_and_every_kept_snapshot() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(95));
    let mut store = chain.open(data.path());
    chain.commit(&mut store, 95);
    let bodies_from = |store: &ChainStore| {
        maintain(
            store,
            Retention { body_blocks: Some(0), keeper: Custodian::Nobody, ..Retention::default() },
        );
        store.extent().bodies_from.0
    };
    assert_eq!(bodies_from(&store), 1);
    [35, 60].into_iter().for_each(|height| snapshot(&mut store, height));
    assert_eq!(bodies_from(&store), 30);
    [94, 95].into_iter().for_each(|height| snapshot(&mut store, height));
    assert_eq!(bodies_from(&store), 80);
    assert_eq!(files(&data.path().join("bodies")).len(), 2);
    drop(store);
    let store = chain.open(data.path());
    assert_eq!(store.body(Height(79)).unwrap(), None);
    assert_eq!(store.body(Height(80)).unwrap(), Some(body(80)));
}

/// A store of 95 blocks whose retention no longer keeps the epochs below 8.
fn with_old_epochs(data: &std::path::Path, keeper: Custodian) -> (ChainStore, Retention) {
    let chain = Chain::new(95);
    let mut store = chain.open(data);
    chain.commit(&mut store, 95);
    [94, 95].into_iter().for_each(|height| snapshot(&mut store, height));
    let retention = Retention { body_blocks: Some(0), keeper, ..Retention::default() };
    maintain(&store, retention);
    (store, retention)
}

fn runs(store: &ChainStore) -> Vec<(u64, u64)> {
    store.stock().bodies.iter().map(|run| (run.start, run.end)).collect()
}

#[test]
fn a_release_is_of_one_epoch_and_is_used_up() {
    let data = tempdir().unwrap();
    let (mut store, retention) = with_old_epochs(data.path(), Custodian::Archive);
    assert_eq!(runs(&store), [(1, 96)]);
    store.release(&[0..1, 2..9].into(), Instant::now());
    maintain(&store, retention);
    assert_eq!(runs(&store), [(10, 20), (80, 96)]);
    let id = body(15).transfers[1].0.order.id();
    assert_eq!(store.find_transfer(&id).unwrap(), Some((Height(15), 1)));

    store.put_body(Height(35), &body(35)).unwrap();
    maintain(&store, retention);
    assert_eq!(runs(&store), [(10, 20), (35, 36), (80, 96)]);
}

#[test]
fn with_no_archive_only_what_a_peer_keeps_for_good_is_pruned() {
    let data = tempdir().unwrap();
    let (mut store, retention) = with_old_epochs(data.path(), Custodian::Peer);
    assert_eq!((runs(&store), store.epochs_without_keeper()), (vec![(1, 96)], 8));
    assert_eq!(store.kept_for_good(), Stock::default());
    let promised = Stock { bodies: [1..25, 26..96].into(), signed: [1..25, 26..75].into() };
    store.note_promised(&promised, Duration::from_secs(30));
    (0..2).for_each(|_| maintain(&store, retention));
    assert_eq!((runs(&store), store.epochs_without_keeper()), (vec![(1, 96)], 8));
    store.note_promised(&promised, Duration::ZERO);
    maintain(&store, retention);
    assert_eq!((runs(&store), store.epochs_without_keeper()), (vec![(20, 30), (70, 96)], 2));

    maintain(&store, Retention::default());
    assert_eq!(store.kept_for_good(), store.stock());
}

#[test]
fn a_store_promises_only_what_it_has_read_back_since_a_peer_asked() {
    let data = tempdir().unwrap();
    let (store, retention) = with_old_epochs(data.path(), Custodian::Peer);
    let run = |heights| RangeSet::from_iter([heights]);
    store.note_archived(Stock { bodies: run(1..50), signed: run(1..30) });
    store.note_read_from_archive(2);
    assert_eq!(store.promise(2..6), Stock::default());
    maintain(&store, retention);
    assert_eq!(store.to_read_from_archive(), [2, 3, 4]);
    [2, 3].into_iter().for_each(|epoch| store.note_read_from_archive(epoch));
    assert_eq!(store.promise(2..6), Stock { bodies: run(20..40), signed: run(20..30) });

    store.note_archived(Stock::default());
    let file = data.path().join("bodies/000000000003.bodies");
    let mut bytes = std::fs::read(&file).unwrap();
    bytes[72] ^= 1;
    std::fs::write(file, bytes).unwrap();
    for _ in 0..2 {
        store.promise(2..6);
        maintain(&store, Retention::default());
    }
    assert_eq!(store.promise(0..u64::MAX).bodies, [20..30, 31..60].into());
}

#[test]
fn a_first_start_or_a_less_sure_keeper_deletes_nothing_unasked() {
    let data = tempdir().unwrap();
    let (store, pruning) = with_old_epochs(data.path(), Custodian::Archive);
    let adopt = |retention| store.adopt_retention(retention, Custodian::Nobody).unwrap();
    assert_eq!(adopt(pruning), Err("retention.body_blocks"));

    // A disk that has been pruned so is taken to have had that setting.
    store.release(&RangeSet::from_iter(std::iter::once(0..7)), Instant::now());
    maintain(&store, pruning);
    assert_eq!(adopt(pruning), Ok(()));
    assert_eq!(adopt(Retention { keeper: Custodian::Peer, ..pruning }), Err("archive"));
    Retention { keeper: Custodian::Peer, ..pruning }
        .record(data.path(), Chain::new(1).genesis.hash())
        .unwrap();
    let discarding = Retention { keeper: Custodian::Nobody, ..pruning };
    assert_eq!(adopt(discarding), Err("retention.discard_last_copy"));
}

#[test]
fn old_snapshots_go_but_for_genesis_and_a_few_that_are_being_read() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(9));
    let mut store = chain.open(data.path());
    chain.commit(&mut store, 9);
    (0..=7).for_each(|height| snapshot(&mut store, height));
    for height in [1, 2, 3] {
        let part = store.snapshot_part(Height(height), 0).unwrap();
        assert_eq!(part, Some(height.to_le_bytes().to_vec()));
    }
    maintain(&store, Retention::default());
    assert_eq!(store.snapshots(), [0, 2, 3, 6, 7].map(Height));
    assert_eq!(store.snapshot_part(Height(1), 0).unwrap(), None);
}

#[test]
fn a_load_leaves_every_snapshot_readable() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(2));
    let mut store = chain.open(data.path());
    chain.commit(&mut store, 2);
    (0..=2).for_each(|height| snapshot(&mut store, height));
    for height in [2_u64, 1, 0, 2] {
        let part = |index| store.load_snapshot_part(Height(height), index).unwrap();
        assert_eq!((part(0), part(u32::MAX)), (Some(height.to_le_bytes().to_vec()), None));
    }
}

#[test]
fn a_download_outlasts_a_restart_and_becomes_a_snapshot_only_with_every_part() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(2));
    let mut store = chain.open(data.path());
    chain.commit(&mut store, 2);
    store.put_downloaded_part(Height(1), 1, b"old").unwrap();
    store.put_downloaded_part(Height(2), 0, b"a").unwrap();
    store.finish_download(Height(2), 2).unwrap();
    assert_eq!((store.snapshots(), store.download()), (vec![], None));

    store.put_downloaded_part(Height(2), 1, b"b").unwrap();
    store.put_downloaded_part(Height(2), 0, b"torn").unwrap();
    drop(store);
    for (path, bytes) in files(&data.path().join("download")) {
        std::fs::write(path, &bytes[..bytes.len() - 1]).unwrap();
    }
    let mut store = chain.open(data.path());
    assert_eq!([0, 1].map(|at| store.downloaded_part(at).unwrap()), [None, Some(b"b".to_vec())]);
    store.put_downloaded_part(Height(2), 0, b"a").unwrap();
    store.finish_download(Height(2), 2).unwrap();
    drop(store);
    let store = chain.open(data.path());
    assert!((0..).map_while(|at| store.snapshot_part(Height(2), at).unwrap()).eq([b"a", b"b"]));
    assert!(!data.path().join("download").exists());
}

#[test]
fn an_unfinished_snapshot_leaves_nothing() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(1));
    let mut store = chain.open(data.path());
    let mut draft = store.draft_snapshot(Height(0)).unwrap();
    draft.append(b"part").unwrap();
    assert_eq!(store.snapshots(), []);
    let at_crash = files(&data.path().join("snapshots"));
    drop((draft, store));
    assert!(files(&data.path().join("snapshots")).is_empty());
    at_crash.iter().for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
    assert_eq!(chain.open(data.path()).snapshots(), []);
    assert!(files(&data.path().join("snapshots")).is_empty());
}

#[test]
fn nodes_can_share_the_genesis_accounts() {
    let (first, second, chain) = (tempdir().unwrap(), tempdir().unwrap(), Chain::new(1));
    write_genesis_accounts(first.path(), &chain.genesis, [b"a".to_vec(), b"b".to_vec()]).unwrap();
    link_genesis_accounts(first.path(), second.path()).unwrap();
    let store = chain.open(second.path());
    assert_eq!(store.snapshot_part(Height(0), 1).unwrap(), Some(b"b".to_vec()));
    assert_eq!(store.snapshot_part(Height(0), 2).unwrap(), None);
}

#[test]
fn the_earliest_certificate_lies_above_every_gap() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(55));
    let earliest = |store: &ChainStore| {
        maintain(store, Retention { keep_certificates: true, ..Retention::default() });
        store.earliest_certificate().0
    };
    let mut store = chain.open(data.path());
    chain.commit(&mut store, 3);
    assert_eq!(earliest(&store), 1);
    chain.append(&mut store, 7);
    assert_eq!(store.earliest_certificate(), Height(7));
    chain.commit(&mut store, 55);
    store.put_certificate(&chain.certificate(6)).unwrap();
    store.put_certificate(&chain.certificate(4)).unwrap();
    assert_eq!(earliest(&store), 6);
    drop(store);

    let mut store = chain.open(data.path());
    assert_eq!(earliest(&store), 6);
    assert_eq!(store.certificate_gap(), Some(Height(5)));
    store.put_certificate(&chain.certificate(5)).unwrap();
    assert_eq!(earliest(&store), 1);
    assert_eq!(store.certificate_gap(), None);
    maintain(&store, Retention::default());
    assert_eq!(earliest(&store), 40);
}

#[test]
fn certificates_that_a_closed_file_has_lost_are_a_gap_once_one_is_missed() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(125));
    let archive = Retention { keep_certificates: true, ..Retention::default() };
    let mut store = chain.open(data.path());
    chain.commit(&mut store, 125);
    maintain(&store, archive);
    // So many files are read that the first ones are closed.
    (20..=125).for_each(|height| assert!(store.certificate(Height(height)).unwrap().is_some()));
    flip(&data.path().join("certificates/000000000001.certificates"), 55);
    assert_eq!(store.earliest_certificate(), Height(1));

    assert_eq!(store.certificate(Height(10)).unwrap(), None);
    for lost in (10..19).rev() {
        maintain(&store, archive);
        assert_eq!(store.certificate_gap(), Some(Height(lost)));
        store.put_certificate(&chain.certificate(lost)).unwrap();
    }
    maintain(&store, archive);
    assert_eq!((store.certificate_gap(), store.earliest_certificate()), (None, Height(1)));
}

#[test]
fn every_run_of_missing_certificates_is_named_whole() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(55));
    let mut store = chain.open(data.path());
    chain.commit(&mut store, 3);
    [7, 9, 19, 29, 35].into_iter().for_each(|height| chain.append(&mut store, height));
    chain.commit(&mut store, 55);
    let missing = |store: &ChainStore| {
        maintain(store, Retention { keep_certificates: true, ..Retention::default() });
        Vec::from_iter(store.missing_certificates().iter().map(|run| (run.start, run.end)))
    };
    assert_eq!(missing(&store), [(4, 7), (8, 35)]);
    store.put_certificate(&chain.certificate(20)).unwrap();
    assert_eq!(missing(&store), [(4, 7), (8, 19), (21, 35)]);
    drop(store);
    assert_eq!(missing(&chain.open(data.path())), [(4, 7), (8, 19), (21, 35)]);
}

#[test]
fn a_store_promises_nothing_of_a_removed_file_that_it_still_has_open() {
    let data = tempdir().unwrap();
    let (store, _) = with_old_epochs(data.path(), Custodian::Peer);
    maintain(&store, Retention::default());
    store.body_bytes(Height(35)).unwrap().unwrap();
    std::fs::remove_file(data.path().join("bodies/000000000003.bodies")).unwrap();
    store.promise(3..4);
    maintain(&store, Retention::default());
    assert_eq!(store.promise(3..4), Stock::default());
    assert_eq!(runs(&store), [(1, 30), (40, 96)]);
}

#[test]
fn bodies_whose_release_has_grown_old_are_due_again() {
    let data = tempdir().unwrap();
    let (store, retention) = with_old_epochs(data.path(), Custodian::Archive);
    let due = store.due();
    store.release(&due.epochs(), Instant::now() - Duration::from_secs(30));
    (0..2).for_each(|_| maintain(&store, retention));
    assert_eq!((runs(&store), store.due()), (vec![(1, 96)], due));
}

#[test]
fn a_withdrawal_stops_a_run_of_deletions() {
    let (data, chain) = (tempdir().unwrap(), Chain::new(2015));
    let mut store = chain.open(data.path());
    chain.commit(&mut store, 2015);
    [2014, 2015].into_iter().for_each(|height| snapshot(&mut store, height));
    let retention =
        Retention { body_blocks: Some(0), keeper: Custodian::Archive, ..Retention::default() };
    store.maintain(retention).unwrap();
    let is_there = |epoch: &u64| data.path().join(format!("bodies/{epoch:012}.bodies")).exists();
    store.release(&store.due().epochs(), Instant::now());
    let under_way = std::thread::scope(|scope| {
        let upkeep = scope.spawn(|| store.maintain(retention).unwrap());
        while is_there(&0) && !upkeep.is_finished() {
            std::thread::sleep(Duration::from_micros(20));
        }
        store.withdraw_releases(0..u64::MAX);
        (0..).find(is_there).unwrap()
    });
    let first_left = (0..).find(is_there).unwrap();
    assert!((1..=under_way + 1).contains(&first_left), "{under_way}, and then {first_left}");
    assert_eq!(runs(&store), [(10 * first_left, 2016)]);
}

#[test]
fn an_epoch_is_held_until_its_own_turn_to_be_deleted() {
    let data = tempdir().unwrap();
    let (store, retention) = with_old_epochs(data.path(), Custodian::Archive);
    let stuck = data.path().join("bodies/000000000002.bodies");
    std::fs::remove_file(&stuck).and_then(|()| std::fs::create_dir(&stuck)).unwrap();
    store.release(&store.due().epochs(), Instant::now());
    store.maintain(retention).unwrap_err();
    store.withdraw_releases(0..u64::MAX);
    maintain(&store, retention);
    assert_eq!(runs(&store), [(30, 96)]);
}
