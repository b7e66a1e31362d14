//! A table on disk that numbers keys as they come, and finds a key's number.
//!
//! Nearly every look-up is of a key that it lacks, and no key is ever changed or removed. The newest
//! keys are in memory, and the others in immutable [runs](run), which are [merged](merge). A start
//! reads only the runs' labels, and memory has a fixed bound however many keys there are
//! (journal/reference-index.md).
//!
//! It always holds some first keys with no gap, and says how many. Its owner gives it again
//! whatever a crash or damage has taken.

mod filter;
mod merge;
mod run;
mod slot;

use std::io;
use std::path::Path;
use std::sync::Arc;

use hashbrown::HashTable;
use keyturn_crypto::Hash;
use parking_lot::{Mutex, RwLock};

use self::filter::PIECE_BYTES;
use self::merge::{FAN_IN, Merge};
use self::run::{Label, Run, RunWriter};
use self::slot::{Salt, Slot, Tag};
use crate::durable;
use crate::layout::{Folder, REFERENCE_INDEX};

/// With so many runs unwritten, the table takes no more keys.
const MAX_UNWRITTEN_RUNS: usize = 16;
/// The pieces of filters that one step reads.
const STEP_PIECES: u64 = 256;

/// The sizes that a [`KeyTable`] works with.
#[derive(Debug, Clone, Copy)]
pub struct TableSizes {
    /// The keys of a run that no merge has made.
    pub run_keys: u64,
    /// The most memory for filters. The oldest keys do without, and cost a look-up one read a run.
    pub filter_bytes: u64,
}

impl Default for TableSizes {
    fn default() -> Self {
        // As many keys as a hash table of 2^18 buckets takes, and the filters of 500 million.
        Self { run_keys: 7 << 15, filter_bytes: 768 << 20 }
    }
}

#[derive(Debug)]
pub struct KeyTable {
    folder: Folder,
    sizes: TableSizes,
    salt: Salt,
    levels: RwLock<Levels>,
    /// Its lock is held for all of a step of upkeep. The merge of the smallest runs is last.
    merges: Mutex<Vec<Merge>>,
}

/// All keys, from the oldest to the newest.
#[derive(Debug, Default)]
struct Levels {
    runs: Vec<Arc<Run>>,
    /// Each has the keys of one run.
    unwritten: Vec<Arc<HashTable<Slot>>>,
    open: HashTable<Slot>,
    len: u64,
}

impl Levels {
    fn written(&self) -> u64 {
        self.runs.last().map_or(0, |run| run.label.numbers.end)
    }
}

impl KeyTable {
    /// Opens the table under `root`. `stamp` gives a hash that stands for so many first keys, if
    /// they are known. Runs that were written with another are dropped.
    pub fn open(
        root: &Path,
        network: Hash,
        sizes: TableSizes,
        stamp: impl Fn(u64) -> Option<Hash>,
    ) -> io::Result<Self> {
        let (folder, mut levels) = (Folder::new(root, network, REFERENCE_INDEX), Levels::default());
        folder.prepare()?;
        let mut salt = None;
        for first in folder.numbers()? {
            let run = (first == levels.len).then(|| Run::open(&folder, first).ok()).flatten();
            let fits = |Run { label, .. }: &Run| {
                stamp(label.numbers.end) == Some(label.stamp)
                    && *salt.get_or_insert(label.salt) == label.salt
            };
            match run.filter(fits) {
                Some(run) => levels.runs.push(run.into()),
                None => fs_err::remove_file(folder.path(first))?,
            }
            levels.len = levels.written();
        }
        let salt = salt.unwrap_or_else(rand::random);
        Ok(Self { folder, sizes, salt, levels: levels.into(), merges: Mutex::default() })
    }

    /// How many keys it holds.
    pub fn size(&self) -> u64 {
        self.levels.read().len
    }

    /// Takes those of the keys from the number `first` on that follow its own, while it has room.
    pub fn extend(&self, first: u64, keys: impl Iterator<Item = impl AsRef<[u8]>>) {
        let Levels { unwritten, open, len, .. } = &mut *self.levels.write();
        let Some(known) = len.checked_sub(first) else { return };
        for key in keys.skip(known as usize) {
            if unwritten.len() == MAX_UNWRITTEN_RUNS {
                return;
            }
            let slot = Slot { tag: Tag::of(&self.salt, key.as_ref()), number: *len };
            open.insert_unique(slot.tag.mixed(), slot, |slot| slot.tag.mixed());
            *len += 1;
            if open.len() as u64 == self.sizes.run_keys {
                let next = HashTable::with_capacity(open.len());
                unwritten.push(std::mem::replace(open, next).into());
            }
        }
    }

    /// How many keys it has searched, and the place in `keys` of each that may be among them, with
    /// its number. Rarely that is the number of another key.
    pub fn find(
        &self,
        keys: impl Iterator<Item = impl AsRef<[u8]>>,
    ) -> io::Result<(u64, Vec<(usize, u64)>)> {
        let tags = Vec::from_iter(keys.map(|key| Tag::of(&self.salt, key.as_ref())));
        let (levels, mut found) = (self.levels.read(), Vec::new());
        for table in levels.unwritten.iter().map(Arc::as_ref).chain([&levels.open]) {
            for (at, tag) in tags.iter().enumerate() {
                let slots = table.iter_hash(tag.mixed()).filter(|slot| slot.tag == *tag);
                found.extend(slots.map(|slot| (at, slot.number)));
            }
        }
        let (len, runs) = (levels.len, levels.runs.clone());
        drop(levels);
        runs.iter().try_for_each(|run| run.find(&tags, &mut found))?;
        Ok((len, found))
    }

    /// Does a bounded step of upkeep, and says whether more may be waiting. `stamp` is as for
    /// [`Self::open`], and is called before those keys are written.
    pub fn maintain(
        &self,
        stamp: impl FnOnce(u64) -> io::Result<Option<Hash>>,
    ) -> io::Result<bool> {
        let merges = &mut *self.merges.lock();
        if let Some(first) = self.first_failed() {
            merges.clear();
            return self.drop_runs_from(first).map(|()| true);
        }
        let step = || Ok(self.write_run(stamp)? | (self.hold_filters()? || self.merge(merges)?));
        step().or_else(|error| self.first_failed().map(|_| true).ok_or(error))
    }

    fn first_failed(&self) -> Option<usize> {
        self.levels.read().runs.iter().position(|run| run.has_failed())
    }

    fn drop_runs_from(&self, first: usize) -> io::Result<()> {
        let mut levels = self.levels.write();
        let dropped = levels.runs.split_off(first);
        let (len, runs) = (levels.written(), std::mem::take(&mut levels.runs));
        *levels = Levels { runs, len, ..Levels::default() };
        drop(levels);
        self.remove_files(&dropped)
    }

    fn remove_files(&self, runs: &[Arc<Run>]) -> io::Result<()> {
        let mut paths = runs.iter().map(|run| self.folder.path(run.label.numbers.start));
        paths.try_for_each(|path| durable::if_present(fs_err::remove_file(path)).map(drop))
    }

    /// Writes the oldest keys in memory if they fill a run, and says whether they did.
    fn write_run(&self, stamp: impl FnOnce(u64) -> io::Result<Option<Hash>>) -> io::Result<bool> {
        let levels = self.levels.read();
        let Some(table) = levels.unwritten.first().cloned() else { return Ok(false) };
        let numbers = levels.written()..levels.written() + table.len() as u64;
        drop(levels);
        let Some(stamp) = stamp(numbers.end)? else { return Ok(false) };
        let mut slots = Vec::from_iter(table.iter().copied());
        slots.sort_unstable_by_key(|slot| slot.tag);
        let label = Label::new(numbers, self.salt, stamp);
        let mut writer = RunWriter::new(&self.folder, label)?;
        slots.into_iter().try_for_each(|slot| writer.push(slot))?;
        let run = writer.finish()?;
        run.hold_filter(run.label.pieces(), STEP_PIECES)?;
        let mut levels = self.levels.write();
        levels.runs.push(run.into());
        levels.unwritten.remove(0);
        Ok(true)
    }

    /// Shares the memory for filters out from the newest run back, and says whether it read any.
    fn hold_filters(&self) -> io::Result<bool> {
        let runs = self.levels.read().runs.clone();
        let (mut room, mut reads) = (self.sizes.filter_bytes / PIECE_BYTES, STEP_PIECES);
        for run in runs.iter().rev() {
            let wanted = run.label.pieces().min(room);
            reads -= run.hold_filter(wanted, reads)?;
            room -= wanted;
        }
        Ok(reads < STEP_PIECES)
    }

    /// Takes a step of the smallest merge that is due, and says whether any is. A large merge takes
    /// minutes, and so lets smaller ones pass.
    fn merge(&self, merges: &mut Vec<Merge>) -> io::Result<bool> {
        let merging = merges.last().map_or(0, |it| it.inputs[FAN_IN - 1].label.numbers.end);
        let is_due = |runs: &&[Arc<Run>; FAN_IN]| {
            let first = &runs[0].label;
            first.numbers.start >= merging
                && runs.iter().all(|it| it.label.slots() == first.slots())
        };
        let due = self.levels.read().runs.array_windows().find(is_due).cloned();
        let is_smaller = |runs: &[Arc<Run>; FAN_IN]| {
            merges.last().is_none_or(|it| runs[0].label.slots() < it.inputs[0].label.slots())
        };
        if let Some(inputs) = due.filter(is_smaller) {
            merges.push(Merge::new(&self.folder, inputs)?);
        }
        let Some(mut merge) = merges.pop() else { return Ok(false) };
        if merge.step(self.sizes.run_keys)? {
            self.replace_inputs(merge.finish()?)?;
        } else {
            merges.push(merge);
        }
        Ok(true)
    }

    fn replace_inputs(&self, merged: Run) -> io::Result<()> {
        merged.hold_filter(merged.label.pieces(), STEP_PIECES)?;
        let (start, mut levels) = (merged.label.numbers.start, self.levels.write());
        let at = levels.runs.partition_point(|run| run.label.numbers.start < start);
        let inputs = Vec::from_iter(levels.runs.splice(at..at + FAN_IN, [merged.into()]));
        drop(levels);
        self.remove_files(&inputs[1..])
    }
}
