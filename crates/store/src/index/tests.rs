//! Merging, on runs that are written without their bodies.

use std::fs;

use tempfile::{TempDir, tempdir};

use super::*;

const RUNS_A_STRETCH: u64 = 15;
const BLOCKS: u64 = RUN_BLOCKS as u64;
/// Every block has this key, so its entries fill many pages.
const BUSY_KEY: u64 = u64::MAX / 3;
/// Enough for the list of a merged run to be searched on disk.
const KEYS_A_BLOCK: u64 = 18;

fn key(height: u64, number: u64) -> u64 {
    (height * KEYS_A_BLOCK + number).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

fn open(data: &TempDir) -> Index {
    let index = Index::open(data.path(), Hash::default()).unwrap();
    while index.open_runs().unwrap() {}
    index
}

/// An index of `runs` runs from height 1 on, with `keys` keys a block beside the busy one.
fn written(runs: u64, keys: u64) -> (TempDir, Index) {
    let data = tempdir().unwrap();
    let folder = open(&data).folder;
    for first in (0..runs).map(|run| 1 + run * BLOCKS) {
        let block =
            |height| (0..keys).map(|number| key(height, number)).chain([BUSY_KEY]).collect();
        let mut blocks: Vec<Vec<_>> = (first..first + BLOCKS).map(block).collect();
        blocks.iter_mut().for_each(|keys| keys.sort_unstable());
        run::write(&folder, first, &Vec::from_iter(blocks.iter().map(Vec::as_slice))).unwrap();
    }
    let index = open(&data);
    (data, index)
}

fn merge_all(index: &Index) {
    while index.merge_some().unwrap() || index.merge.lock().is_some() {}
}

fn file_count(index: &Index) -> usize {
    fs::read_dir(&index.folder.dir).unwrap().count()
}

/// The heights with `key` in the run that holds `height`, or `None` if that is not indexed.
fn find(index: &Index, height: u64, key: u64) -> Option<Vec<u64>> {
    let Source::Run(first, run) = index.source(height) else { return None };
    index.unless_damaged(first, run.and_then(|run| run.find(key))).unwrap()
}

#[test]
fn a_stretch_becomes_one_run_with_the_same_answers_while_lookups_go_on() {
    let (_data, index) = written(RUNS_A_STRETCH + 2, KEYS_A_BLOCK);
    let assert_answers = |step| {
        for height in (1..=(RUNS_A_STRETCH + 2) * BLOCKS).step_by(step) {
            assert_eq!(find(&index, height, key(height, height % 7)).unwrap(), [height]);
            assert_eq!(find(&index, height, key(height, 0) + 1), Some(vec![]));
        }
    };
    assert!(!index.merge_some().unwrap(), "a single merge is in no hurry");
    assert_eq!(file_count(&index), RUNS_A_STRETCH as usize + 2 + 1);
    assert_answers(997);
    merge_all(&index);
    assert_eq!(file_count(&index), 1 + 2);
    assert_answers(13);
    assert!(find(&index, 1, BUSY_KEY).unwrap().into_iter().eq(1..=RUNS_A_STRETCH * BLOCKS));
}

/// The golden files have no merged run, and none of more than a page. This hash never changes.
#[test]
fn a_merged_run_has_the_bytes_of_format_1() {
    let (_data, index) = written(RUNS_A_STRETCH, 1);
    merge_all(&index);
    assert_eq!(file_count(&index), 1);
    let hash = Hash::raw(&fs::read(index.folder.path(1)).unwrap());
    assert_eq!(
        hash.to_string(),
        "82c3f3c878d98598e1854b5921efc7ab0530ddb77dfdc867169c755a24b11897"
    );
}

#[test]
fn damage_to_a_long_list_is_noticed_and_never_hides_a_key() {
    let (data, index) = written(RUNS_A_STRETCH, KEYS_A_BLOCK);
    merge_all(&index);
    let (path, pages) = (index.folder.path(1), Run::open(&index.folder, 1).unwrap().pages as usize);
    let intact = fs::read(&path).unwrap();
    for fill in [0, 0xff] {
        let mut bytes = intact.clone();
        bytes[4 * pages..][..512].fill(fill);
        fs::write(&path, bytes).unwrap();
        let index = open(&data);
        let is_right = |height| Some(find(&index, height, key(height, 0))? == [height]);
        let answers: Vec<_> = (1..100).map_while(is_right).collect();
        assert!(answers.len() < 99 && !answers.contains(&false), "{answers:?}");
        assert!(!path.exists());
    }
}

#[test]
fn a_crash_before_the_inputs_are_removed_keeps_the_merged_run() {
    let (data, index) = written(RUNS_A_STRETCH, 1);
    let inputs = [3, RUNS_A_STRETCH - 1].map(|run| index.folder.path(1 + run * BLOCKS));
    let inputs = inputs.map(|path| (fs::read(&path).unwrap(), path));
    merge_all(&index);
    inputs.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    let index = open(&data);
    assert_eq!(file_count(&index), 1);
    assert_eq!(find(&index, 4 * BLOCKS, key(7, 0)).unwrap(), [7]);
}

#[test]
fn a_merge_that_loses_an_input_is_given_up_and_costs_only_that_input() {
    let damage = |index: &Index| {
        let file = fs::File::options().write(true).open(index.folder.path(1)).unwrap();
        file.set_len(60_000).unwrap();
    };
    let prune = |index: &Index| index.prune(Height(1 + BLOCKS), &RangeSet::new()).unwrap();
    for lose in [damage, prune] {
        let (_data, index) = written(RUNS_A_STRETCH, 1);
        index.merge_some().unwrap();
        lose(&index);
        merge_all(&index);
        assert_eq!(file_count(&index), RUNS_A_STRETCH as usize - 1);
        assert_eq!(find(&index, 1, key(1, 0)), None);
        assert_eq!(find(&index, 5000, key(5000, 0)).unwrap(), [5000]);
    }
}

#[test]
fn a_backlog_is_merged_without_waiting_for_commits() {
    let (_data, index) = written(3 * RUNS_A_STRETCH, 1);
    while index.merge_some().unwrap() {}
    assert_eq!(index.folder.numbers().unwrap().len(), 2 + RUNS_A_STRETCH as usize);
}
