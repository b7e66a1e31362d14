//! The log of references and its index never call a used reference unused.

use std::ops::Range;
use std::path::{Path, PathBuf};

use keyturn_chain::merkle::{self, Frontier, Levels};
use keyturn_chain::{Height, LogEntry, LogKey, Outcome, Reference, TransferId};
use keyturn_crypto::Hash;
use keyturn_storage::{LogSegment, MemoryLog, ReferenceLog};
use keyturn_store::{References, TableSizes};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const BLOCK_ENTRIES: u64 = 37;
/// Room for the filters of two runs, so that the older ones are searched without.
const SMALL: TableSizes = TableSizes { run_keys: 700, filter_bytes: 128 << 10 };

fn entry(index: u64) -> LogEntry {
    LogEntry {
        key: LogKey {
            sender: index as u32 % 3,
            reference: Reference(u128::from(index / 3).to_be_bytes()),
        },
        height: Height(1 + index / BLOCK_ENTRIES),
        position: (index % BLOCK_ENTRIES) as u32,
        transfer: TransferId([index as u8; 32]),
        outcome: Outcome::Settled,
    }
}

pub fn entries(indexes: Range<u64>) -> Vec<LogEntry> {
    indexes.map(entry).collect()
}

fn tree(size: u64) -> Frontier {
    merkle::leaves(entries(0..size)).into_iter().collect()
}

fn open(dir: &Path) -> References {
    References::open(dir, Hash::default(), SMALL).unwrap()
}

fn settle(log: &References) {
    while log.maintain().unwrap() {}
}

/// Brings `log` up to `blocks` as a node does, with what its peers would give for any damage.
fn catch_up(log: &References, blocks: u64) {
    let size = blocks * BLOCK_ENTRIES;
    while let Some(segment) = log.damaged_segment() {
        log.mend(segment, &entries(LogSegment::indexes(segment, size))).unwrap();
    }
    log.append(0, &entries(0..size)).unwrap();
    log.confirm(Height(blocks), &tree(size)).unwrap();
    settle(log);
}

/// Looks up every key of `blocks` and some unused ones, and returns the height that the answer covers.
fn answers_through(log: &dyn ReferenceLog, blocks: u64) -> Option<u64> {
    let all = entries(0..blocks * BLOCK_ENTRIES + 500);
    let uses = log.find(&Vec::from_iter(all.iter().map(|it| it.key))).ok()?;
    for ((index, entry), found) in (0..).zip(all).zip(uses.entries) {
        let may_be_missed = entry.height > uses.through;
        assert!(found.map_or(may_be_missed, |it| it == (index, entry)), "entry {index}: {found:?}");
        assert!(found.is_none() || entry.height.0 <= blocks);
    }
    Some(uses.through.0)
}

fn files(dir: &Path, folder: &str) -> Vec<PathBuf> {
    let mut files =
        Vec::from_iter(fs_err::read_dir(dir.join(folder)).unwrap().map(|it| it.unwrap().path()));
    files.sort();
    files
}

#[test]
fn paths_and_segments_are_those_of_one_plain_tree_at_any_earlier_size() {
    let (dir, full) = (tempfile::tempdir().unwrap(), LogSegment::ENTRIES);
    let all = entries(0..3 * full + 200);
    for log in [&open(dir.path()) as &dyn ReferenceLog, &MemoryLog::default()] {
        (0..)
            .step_by(1000)
            .zip(all.chunks(1000))
            .for_each(|(at, some)| log.append(at, some).unwrap());
        for size in [1, 2, 63, 64, 65, 1000, full, full + 1, 2 * full, 3 * full - 1, log.size()] {
            let (tree, plain) = (tree(size), Levels::new(merkle::leaves(&all[..size as usize])));
            assert_eq!(log.frontier(size).unwrap(), tree);
            for index in (0..size).step_by(211).chain(size.saturating_sub(70)..size) {
                assert_eq!(log.path(index, &tree).unwrap(), plain.path(index as usize));
            }
            for number in 0..LogSegment::count(size) {
                let segment = log.segment(number, size).unwrap().unwrap();
                segment.check(number, &tree).unwrap();
                let forgeries: [fn(&mut LogSegment); 4] = [
                    |it| it.entries[0].key.sender += 1,
                    |it| it.entries.last_mut().unwrap().position += 1,
                    |it| _ = it.entries.pop(),
                    |it| it.path.push(Hash::default()),
                ];
                for forge in forgeries {
                    let mut forged = segment.clone();
                    forge(&mut forged);
                    forged.check(number, &tree).unwrap_err();
                }
                segment.check(number + 1, &tree).unwrap_err();
                segment.check(u64::MAX, &tree).unwrap_err();
            }
        }
        assert_eq!(log.segment(0, log.size() + 1).unwrap(), None);
        assert_eq!(log.segment(u64::MAX, log.size()).unwrap(), None);
    }
}

#[test]
fn a_start_at_any_moment_keeps_what_was_synced_and_answers_rightly() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
    let (mut blocks, mut synced) = (0, 0);
    for _ in 0..40 {
        let log = open(dir.path());
        assert!(log.size() >= synced);
        assert_eq!(answers_through(&log, blocks), Some(0), "no state has confirmed it yet");
        blocks += rng.random_range(1..30);
        let size = blocks * BLOCK_ENTRIES;
        log.append(synced, &entries(synced..size)).unwrap();
        assert!(log.confirm(Height(blocks), &tree(size)).unwrap());
        (0..rng.random_range(0..8)).for_each(|_| _ = log.maintain().unwrap());
        assert_eq!(answers_through(&log, blocks) == Some(blocks), log.unindexed() == 0);
        if rng.random_bool(0.3) {
            log.sync().unwrap();
            synced = size;
        }
    }
    let log = open(dir.path());
    catch_up(&log, blocks);
    assert_eq!(answers_through(&log, blocks), Some(blocks));
    assert!(files(dir.path(), "reference-index").len() <= 9, "runs are merged");
}

#[test]
fn any_damage_to_any_file_delays_an_answer_and_never_changes_it() {
    const BLOCKS: u64 = 120;
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(2));
    let mut noticed = 0;
    for round in 0..120 {
        let log = open(dir.path());
        log.confirm(Height(BLOCKS), &tree(BLOCKS * BLOCK_ENTRIES)).unwrap();
        let mut tries = 0;
        while answers_through(&log, BLOCKS) != Some(BLOCKS) {
            tries += 1;
            assert!(tries < 4, "round {round} does not heal");
            catch_up(&log, BLOCKS);
        }
        noticed += u32::from(tries > 0);
        settle(&log);
        log.sync().unwrap();
        drop(log);
        let all = [files(dir.path(), "references"), files(dir.path(), "reference-index")].concat();
        let [path, other] = [(); 2].map(|()| &all[rng.random_range(0..all.len())]);
        let mut bytes = fs_err::read(path).unwrap();
        let at = rng.random_range(0..bytes.len());
        let sector = at / 4096 * 4096..bytes.len().min(at / 4096 * 4096 + 4096);
        match round % 6 {
            0 => bytes[at] ^= 1 << rng.random_range(0..8),
            1 => bytes.truncate(at),
            2 => bytes[sector].fill(0),
            3 => bytes.copy_within(sector.clone(), sector.start.saturating_sub(4096)),
            4 => bytes = fs_err::read(other).unwrap(),
            _ => {
                fs_err::remove_file(path).unwrap();
                continue;
            }
        }
        fs_err::write(path, bytes).unwrap();
    }
    assert!(noticed > 50, "only {noticed} faults were met");
}

#[test]
fn an_index_that_has_no_upkeep_lags_and_says_so() {
    let dir = tempfile::tempdir().unwrap();
    let (log, blocks) = (open(dir.path()), 400);
    log.append(0, &entries(0..blocks * BLOCK_ENTRIES)).unwrap();
    log.confirm(Height(blocks), &tree(log.size())).unwrap();
    assert_eq!(answers_through(&log, blocks), Some(16 * SMALL.run_keys / BLOCK_ENTRIES));
    settle(&log);
    assert_eq!(answers_through(&log, blocks), Some(blocks));
}

#[test]
fn the_log_and_the_index_of_another_history_are_not_believed() {
    let (dir, blocks) = (tempfile::tempdir().unwrap(), 40);
    let (own, size) = (tempfile::tempdir().unwrap(), blocks * BLOCK_ENTRIES);
    let log = open(dir.path());
    log.append(0, &entries(size..2 * size)).unwrap();
    settle(&log);
    assert!(log.confirm(Height(blocks), &tree(size)).unwrap_err().to_string().contains("block 40"));
    assert_eq!(log.find(&[entry(0).key]).unwrap().through, Height::GENESIS);

    let log = open(own.path());
    catch_up(&log, blocks);
    log.sync().unwrap();
    fs_err::remove_dir_all(dir.path().join("references")).unwrap();
    fs_err::rename(own.path().join("references"), dir.path().join("references")).unwrap();
    let log = open(dir.path());
    catch_up(&log, blocks);
    assert_eq!(answers_through(&log, blocks), Some(blocks));
}

#[test]
fn a_start_reads_no_entry_that_a_run_of_the_index_covers() {
    let (dir, blocks) = (tempfile::tempdir().unwrap(), 200);
    let log = open(dir.path());
    catch_up(&log, blocks);
    log.sync().unwrap();
    let path = dir.path().join("references/entries");
    let mut bytes = fs_err::read(&path).unwrap();
    bytes[100..100_000].fill(0);
    fs_err::write(path, bytes).unwrap();
    let log = open(dir.path());
    assert!(log.confirm(Height(blocks), &tree(log.size())).unwrap());
    assert_eq!((log.damaged_segment(), log.unindexed()), (None, 0));
    log.find(&[entry(5).key]).unwrap_err();
    assert_eq!(log.damaged_segment(), Some(0));
}

#[test]
fn the_mending_of_one_segment_finds_the_damage_in_the_next() {
    let (dir, size) = (tempfile::tempdir().unwrap(), 3 * LogSegment::ENTRIES);
    let log = open(dir.path());
    log.append(0, &entries(0..size)).and_then(|()| log.sync()).unwrap();
    let path = dir.path().join("references/entries");
    fs_err::write(&path, vec![0; fs_err::read(&path).unwrap().len()]).unwrap();
    log.entries(0..1).unwrap_err();
    while let Some(segment) = log.damaged_segment() {
        log.mend(segment, &entries(LogSegment::indexes(segment, size))).unwrap();
    }
    assert!(log.entries(0..size).unwrap() == entries(0..size));
}
