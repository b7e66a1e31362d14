//! A log of references in memory, which can lose, spoil and lag as one on a disk does.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use keyturn_chain::{Height, LogEntry, LogKey, merkle};
use keyturn_crypto::Hash;
use parking_lot::Mutex;

use crate::{Confirmed, LogSegment, Logged, ReferenceLog, damaged};

/// An index that lags makes up one part in so many of the log each time that it is searched.
const CATCH_UP_STEPS: u64 = 64;

/// Entries with their tree and index. Logs that agree share one, and each holds some first of them.
#[derive(Debug, Default)]
pub(super) struct Entries {
    list: Vec<LogEntry>,
    /// The roots of the whole subtrees of each width, from the leaves up.
    levels: Vec<Vec<Hash>>,
    index: HashMap<LogKey, u64>,
}

impl Entries {
    /// Has `new` follow its first `size` entries. If others follow those already, it returns such a copy.
    fn continue_from(&mut self, size: usize, new: &[LogEntry]) -> Option<Self> {
        if self.list[size..].iter().zip(new).all(|(held, new)| held == new) {
            new.iter().skip(self.list.len() - size).for_each(|entry| self.push(*entry));
            return None;
        }
        let mut copy = Self::default();
        self.list[..size].iter().chain(new).for_each(|entry| copy.push(*entry));
        Some(copy)
    }

    fn push(&mut self, entry: LogEntry) {
        self.index.entry(entry.key).or_insert(self.list.len() as u64);
        self.list.push(entry);
        self.levels.resize(self.list.len().ilog2() as usize + 1, Vec::new());
        let mut hash = merkle::leaf(&entry);
        for level in &mut self.levels {
            level.push(hash);
            let (&[.., [left, right]], []) = level.as_chunks() else { break };
            hash = merkle::node(&left, &right);
        }
    }
}

#[derive(Debug, Default)]
pub struct MemoryLog(Mutex<Held>);

#[derive(Debug, Clone, Default)]
struct Held {
    entries: Arc<Mutex<Entries>>,
    size: u64,
    synced: u64,
    indexed: u64,
    is_stalled: bool,
    confirmed: Confirmed,
    /// The segments that cannot be read, and those of them that a read has met.
    spoilt: BTreeSet<u64>,
    found_damaged: BTreeSet<u64>,
}

impl Held {
    fn index_more(&mut self, entries: u64) {
        if !self.is_stalled {
            self.indexed = self.size.min(self.indexed + entries);
        }
    }

    fn read(&mut self, indexes: Range<u64>) -> io::Result<Vec<LogEntry>> {
        assert!(indexes.end <= self.size, "only entries that are held are read");
        let segments = indexes.start / LogSegment::ENTRIES..LogSegment::count(indexes.end);
        if let Some(segment) = self.spoilt.range(segments).next() {
            self.found_damaged.insert(*segment);
            return Err(damaged(format_args!("segment {segment} of its log is spoilt")));
        }
        Ok(self.entries.lock().list[indexes.start as usize..indexes.end as usize].to_vec())
    }
}

impl MemoryLog {
    pub(super) fn copy(&self) -> Self {
        Self(self.0.lock().clone().into())
    }

    /// Has an empty log keep its entries in `shared`, for as long as they agree with those there.
    pub(super) fn share(&self, shared: &Arc<Mutex<Entries>>) {
        let mut held = self.0.lock();
        if held.size == 0 {
            held.entries = shared.clone();
        }
    }

    /// Loses what is not synced and all after the first `size` entries, as a stopped node's disk may.
    pub fn cut(&self, size: u64) {
        let held = &mut *self.0.lock();
        held.size = size.min(held.synced);
        (held.synced, held.indexed) = (held.size, held.size.min(held.indexed));
        held.spoilt.split_off(&LogSegment::count(held.size));
        (held.confirmed, held.found_damaged, held.is_stalled) = Default::default();
    }

    /// Loses the index, which is then built again in steps.
    pub fn lose_index(&self) {
        self.0.lock().indexed = 0;
    }

    /// Gives the index a segment of what it lacks, as one step of a node's upkeep does.
    pub fn index_segment(&self) {
        self.0.lock().index_more(LogSegment::ENTRIES);
    }

    /// Whether the log is confirmed up to `height`, and the index has all of it.
    pub fn is_indexed_through(&self, height: Height) -> bool {
        let held = self.0.lock();
        held.confirmed.height >= height && held.indexed == held.size
    }

    /// Keeps the index from taking any entry, or lets it go on.
    pub fn stall_index(&self, is_stalled: bool) {
        self.0.lock().is_stalled = is_stalled;
    }

    /// Makes the segment of an entry unreadable until it is mended.
    pub fn spoil(&self, index: u64) {
        self.0.lock().spoilt.insert(index / LogSegment::ENTRIES);
    }
}

impl ReferenceLog for MemoryLog {
    fn size(&self) -> u64 {
        self.0.lock().size
    }

    fn entries(&self, indexes: Range<u64>) -> io::Result<Vec<LogEntry>> {
        self.0.lock().read(indexes)
    }

    fn subtree(&self, indexes: Range<u64>) -> io::Result<Hash> {
        let (held, width) = (self.0.lock(), indexes.end - indexes.start);
        assert!(indexes.end <= held.size, "only entries that are held are read");
        Ok(held.entries.lock().levels[width.ilog2() as usize][(indexes.start / width) as usize])
    }

    fn append(&self, first: u64, entries: &[LogEntry]) -> io::Result<()> {
        let held = &mut *self.0.lock();
        let Some(known) = held.size.checked_sub(first) else { return Ok(()) };
        let keeps_up = held.indexed == held.size && !held.is_stalled;
        let (size, new) = (held.size as usize, entries.get(known as usize..).unwrap_or_default());
        let parted = held.entries.lock().continue_from(size, new);
        if let Some(own) = parted {
            held.entries = Arc::new(own.into());
        }
        held.size += new.len() as u64;
        held.indexed = if keeps_up { held.size } else { held.indexed };
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let held = &mut *self.0.lock();
        held.synced = held.size;
        Ok(())
    }

    fn confirmed(&self, newer: Option<Confirmed>) -> Confirmed {
        let confirmed = &mut self.0.lock().confirmed;
        *confirmed = newer.unwrap_or_default().max(*confirmed);
        *confirmed
    }

    fn search(&self, keys: &[LogKey]) -> io::Result<(u64, Vec<Option<Logged>>)> {
        let held = &mut *self.0.lock();
        held.index_more(held.size.div_ceil(CATCH_UP_STEPS));
        let find = |key| {
            let index = held.entries.lock().index.get(key).copied().filter(|it| *it < held.indexed);
            index.map(|index| Ok((index, held.read(index..index + 1)?[0]))).transpose()
        };
        let found = keys.iter().map(find).collect::<io::Result<_>>()?;
        Ok((held.indexed, found))
    }

    fn damaged_segment(&self) -> Option<u64> {
        self.0.lock().found_damaged.first().copied()
    }

    fn mend(&self, segment: u64, entries: &[LogEntry]) -> io::Result<()> {
        let (held, first) = (&mut *self.0.lock(), (segment * LogSegment::ENTRIES) as usize);
        let is_same = held.entries.lock().list[first..].iter().zip(entries).all(|(a, b)| a == b);
        assert!(is_same, "a segment is mended with the entries that it had");
        held.spoilt.remove(&segment);
        held.found_damaged.remove(&segment);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::{Outcome, Reference, TransferId};

    use super::*;

    fn entry(sender: u32) -> LogEntry {
        let (key, transfer) =
            (LogKey { sender, reference: Reference([0; 16]) }, TransferId([0; 32]));
        LogEntry { key, height: Height(1), position: 0, transfer, outcome: Outcome::Settled }
    }

    #[test]
    fn logs_that_share_their_entries_across_threads_each_hold_what_they_were_given() {
        let (shared, start) = (Arc::default(), std::sync::Barrier::new(4));
        let fill = |last| {
            let (log, all) =
                (MemoryLog::default(), Vec::from_iter((0..50_000).chain([last]).map(entry)));
            log.share(&shared);
            start.wait();
            (0..).zip(&all).for_each(|(index, entry)| log.append(index, &[*entry]).unwrap());
            assert!(log.entries(0..log.size()).unwrap() == all);
        };
        std::thread::scope(|scope| {
            (60_000..60_004).for_each(|last| _ = scope.spawn(move || fill(last)))
        });
    }
}
