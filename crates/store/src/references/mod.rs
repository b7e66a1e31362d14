//! The log of lasting references, and the index over it.
//!
//! The index gives the places at which a key may be, and the log has the last word. All of the
//! index follows from the log, so whatever a crash or damage takes of it is built again.

mod log;
mod pages;
mod table;

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use keyturn_chain::{LogEntry, LogKey};
use keyturn_crypto::Hash;
use keyturn_storage::{Confirmed, LogSegment, Logged, ReferenceLog, SnapshotDraft, frontier_by};
use parking_lot::Mutex;
pub use table::{KeyTable, TableSizes};

use self::log::Log;
use crate::snapshots::SnapshotWriter;

/// A node's [`ReferenceLog`].
#[derive(Debug)]
pub struct References {
    log: Log,
    index: KeyTable,
    confirmed: Mutex<Confirmed>,
}

/// Ties a run of the index to the entries that it was made from.
fn stamp(log: &Log, size: u64) -> io::Result<Hash> {
    Ok(frontier_by(size, |indexes| log.subtree(indexes))?.root())
}

impl References {
    /// Reads no more of the log than the index usually has in memory.
    pub fn open(data: &Path, network: Hash, sizes: TableSizes) -> io::Result<Self> {
        let log = Log::open(data, network)?;
        let known = |size| (size <= log.size()).then(|| stamp(&log, size).ok())?;
        let index = KeyTable::open(data, network, sizes, known)?;
        let (written, references) =
            (index.size(), Self { log, index, confirmed: Mutex::default() });
        while references.index.size() < written + sizes.run_keys && references.index_some() {}
        Ok(references)
    }

    /// Has `draft` make the log durable before itself.
    pub(crate) fn synced_before(self: &Arc<Self>, draft: SnapshotWriter) -> Box<dyn SnapshotDraft> {
        Box::new(AfterLog { references: self.clone(), draft: Box::new(draft) })
    }

    /// How many entries the index has yet to take.
    pub fn unindexed(&self) -> u64 {
        let indexed = self.index.size();
        self.log.size() - indexed
    }

    /// Gives the index up to a segment that it lacks, and says whether it took any.
    fn index_some(&self) -> bool {
        let first = self.index.size();
        let end = LogSegment::indexes(first / LogSegment::ENTRIES, self.log.size()).end;
        // What cannot be read is noted as damaged, and the index waits until that is mended.
        let entries = if first < end { self.log.entries(first..end).ok() } else { None };
        self.index.extend(first, entries.iter().flatten().map(|entry| entry.key.to_bytes()));
        self.index.size() > first
    }

    /// Reads all of a segment, which notes any damage.
    pub(crate) fn read_back(&self, segment: u64) {
        self.log.read_back(segment);
    }

    /// Does a bounded step of upkeep, and says whether more may be waiting.
    pub fn maintain(&self) -> io::Result<bool> {
        self.log.sync_if_due()?;
        let durable_stamp = |size| self.log.sync().map(|()| stamp(&self.log, size).ok());
        Ok(self.index.maintain(durable_stamp)? | self.index_some())
    }
}

impl ReferenceLog for References {
    fn size(&self) -> u64 {
        self.log.size()
    }

    fn entries(&self, indexes: Range<u64>) -> io::Result<Vec<LogEntry>> {
        self.log.entries(indexes)
    }

    fn subtree(&self, indexes: Range<u64>) -> io::Result<Hash> {
        self.log.subtree(indexes)
    }

    fn append(&self, first: u64, entries: &[LogEntry]) -> io::Result<()> {
        let size = self.log.size();
        let new = size.checked_sub(first).and_then(|known| entries.get(known as usize..));
        let Some(new @ [_, ..]) = new else { return Ok(()) };
        self.log.append(new)?;
        self.index.extend(size, new.iter().map(|entry| entry.key.to_bytes()));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.log.sync()
    }

    fn confirmed(&self, newer: Option<Confirmed>) -> Confirmed {
        let mut confirmed = self.confirmed.lock();
        *confirmed = newer.unwrap_or_default().max(*confirmed);
        *confirmed
    }

    fn search(&self, keys: &[LogKey]) -> io::Result<(u64, Vec<Option<Logged>>)> {
        let (searched, candidates) = self.index.find(keys.iter().map(LogKey::to_bytes))?;
        let mut found = vec![None; keys.len()];
        candidates.iter().for_each(|(_, index)| self.log.read_ahead(*index));
        for (at, index) in candidates {
            let entry = self.log.entries(index..index + 1)?[0];
            if entry.key == keys[at] {
                found[at] = Some((index, entry));
            }
        }
        Ok((searched, found))
    }

    fn damaged_segment(&self) -> Option<u64> {
        self.log.damaged_segment()
    }

    fn mend(&self, segment: u64, entries: &[LogEntry]) -> io::Result<()> {
        // Damage seldom ends with a segment, and the index would find the next only a block later.
        self.log.mend(segment, entries).map(|()| self.read_back(segment + 1))
    }
}

struct AfterLog {
    references: Arc<References>,
    draft: Box<SnapshotWriter>,
}

impl SnapshotDraft for AfterLog {
    fn held_runs(&self) -> keyturn_storage::HeldRuns {
        self.draft.held_runs()
    }

    fn append(&mut self, part: &[u8]) -> io::Result<()> {
        self.draft.append(part)
    }

    fn finish(self: Box<Self>) -> io::Result<()> {
        self.references.sync().and_then(|()| self.draft.finish())
    }
}
