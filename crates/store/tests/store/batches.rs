use std::fs;
use std::path::Path;
use std::sync::Arc;

use keyturn_chain::{Height, ValidatorId};
use keyturn_crypto::Signatures;
use keyturn_ledger::{Batch, BatchRef, Block, Bundle};
use keyturn_storage::{BATCH_SERVES, BATCH_STAYS, BatchLog, Log, Record};
use keyturn_store::{BatchFiles, SigningRecord};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::{TempDir, tempdir};

use crate::record::KEEPER;
use crate::support::{Chain, body};

fn batch(number: u64, bytes: usize) -> Arc<Batch> {
    let mut transfer = body(number).transfers.remove(0).0;
    transfer.signatures = Signatures(vec![number as u8; bytes].into());
    let bundle = Bundle { controls: Vec::new(), transfers: vec![transfer] };
    Arc::new(Batch::new(ValidatorId(0), Height(1), bundle))
}

fn block(height: u64, batches: &[Arc<Batch>]) -> Record {
    let (header, contents) = (Chain::new(height).header(height).clone(), body(height).contents());
    Record::Block(Arc::new(Block { header, contents, batches: BatchRef::list(batches) }))
}

/// What a record has once it holds `batches` itself.
fn whole(height: u64, batches: &[Arc<Batch>]) -> Vec<Record> {
    let held = batches.iter().map(|it| Record::Batch(Height(height), it.clone()));
    held.chain([block(height, batches)]).collect()
}

fn fresh() -> (TempDir, SigningRecord, BatchFiles) {
    let data = tempdir().unwrap();
    SigningRecord::init(data.path()).unwrap();
    let (record, _, files) = SigningRecord::open_with_batch_files(data.path(), KEEPER).unwrap();
    (data, record, files)
}

fn found(data: &Path) -> Vec<Record> {
    let found = SigningRecord::find(data).unwrap();
    assert!(!found.recovered.lost && !found.is_copy);
    found.recovered.records
}

fn format_version(data: &Path) -> u8 {
    fs::read(SigningRecord::path(data)).unwrap()[12]
}

#[test]
fn a_start_finds_the_batches_that_a_block_names_and_then_needs_their_files_no_longer() {
    let (data, mut record, mut files) = fresh();
    let [small, large, unnamed] = [(1, 64), (2, 5 << 20), (3, 64)].map(|it| batch(it.0, it.1));
    files.append_and_sync(Height(2), &[unnamed, large.clone()]).unwrap();
    files.append_and_sync(Height(3), std::slice::from_ref(&small)).unwrap();
    let named = [small, large];
    record.append_and_sync(&[block(3, &named)]).unwrap();

    let (_, recovered, mut files) =
        SigningRecord::open_with_batch_files(data.path(), KEEPER).unwrap();
    assert!(recovered.records == whole(3, &named));
    (0..BATCH_STAYS).for_each(|at| files.append_and_sync(Height(at), &[batch(9, 64)]).unwrap());
    assert!(found(data.path()) == whole(3, &named));
}

#[test]
fn a_batch_outlasts_the_heights_that_it_serves_and_the_files_stop_growing() {
    let (data, mut record, mut files) = fresh();
    let of = |height| [batch(height, 300_000), batch(100 + height, 64)];
    for open in 1..40 {
        for batch in of(open) {
            files.append_and_sync(Height(open), &[batch]).unwrap();
        }
        // The tip's block names the oldest batches that it may.
        let (tip, written) = (open - 1, open.saturating_sub(BATCH_SERVES));
        if written > 0 {
            record.discard_below(Height(tip)).unwrap();
            record.append_and_sync(&[block(tip, &of(written))]).unwrap();
            assert!(found(data.path()) == whole(tip, &of(written)));
        }
    }
    for file in fs::read_dir(data.path().join("signing.batches")).unwrap() {
        assert!(file.unwrap().metadata().unwrap().len() < 320_000);
    }
}

#[test]
fn a_torn_write_costs_only_its_own_batches_and_damage_never_gives_a_wrong_one() {
    let (data, mut record, mut files) = fresh();
    let (all, mut rng) = ([1, 2, 3].map(|it| batch(it, 9000)), StdRng::seed_from_u64(1));
    let path = data.path().join("signing.batches/1.batches");
    files.append_and_sync(Height(1), &all[..2]).unwrap();
    let synced = fs::metadata(&path).unwrap().len() as usize;
    files.append_and_sync(Height(1), &all[2..]).unwrap();
    record.append_and_sync(&[block(1, &all)]).unwrap();
    let (bytes, expected) = (fs::read(&path).unwrap(), whole(1, &all));
    for _ in 0..300 {
        let (mut spoilt, at) = (bytes.clone(), rng.random_range(0..bytes.len()));
        match rng.random() {
            true => spoilt.truncate(at),
            false => rng.fill(&mut spoilt[at..bytes.len().min(at + 512)]),
        }
        fs::write(&path, spoilt).unwrap();
        let found = found(data.path());
        assert!(found.iter().all(|it| expected.contains(it)) && found.last() == expected.last());
        assert!(at < synced || found[..2] == expected[..2], "at {at}");
    }
}

#[test]
fn only_a_closed_record_has_the_format_of_earlier_releases() {
    let (data, mut record, mut files) = fresh();
    let named = [batch(1, 64)];
    files.append_and_sync(Height(1), &named).unwrap();
    record.append_and_sync(&[block(1, &named)]).unwrap();
    let ids = SigningRecord::find(data.path()).unwrap().recovered.ids;
    assert_eq!(format_version(data.path()), 2);

    record.close(data.path()).unwrap();
    assert_eq!(format_version(data.path()), 1);
    assert!(!data.path().join("signing.batches").exists());
    assert_eq!(found(data.path()), whole(1, &named));
    assert_eq!(SigningRecord::find(data.path()).unwrap().recovered.ids, ids);
    let (_, recovered, _) = SigningRecord::open_with_batch_files(data.path(), KEEPER).unwrap();
    assert_eq!(recovered.records, whole(1, &named));
}

#[test]
fn closing_makes_no_copy_pass_for_the_record() {
    let (data, record, _) = fresh();
    let (path, copy) = (SigningRecord::path(data.path()), data.path().join("copy"));
    fs::copy(&path, &copy).and_then(|_| fs::rename(&copy, &path)).unwrap();
    record.close(data.path()).unwrap();
    assert!(SigningRecord::open(data.path(), KEEPER).unwrap().1.lost);
}
