//! The log on disk: its [pages](super::pages), and a small file that says where it ends.
//!
//! That file is replaced once the pages are synced. A start takes nothing that lies beyond it, so a
//! commit need not sync, and no start has to look for a torn end.

use std::io;
use std::ops::Range;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::LogEntry;
use keyturn_chain::merkle::{self, Frontier, Levels};
use keyturn_crypto::Hash;
use keyturn_storage::{LOG_PAGE_ENTRIES, frontier_by};
use parking_lot::{Mutex, RwLock};

use super::pages::{PAGE_BYTES, Pages, SEGMENT_PAGES};
use crate::durable::{self, MAX_UNSYNCED_BYTES};
use crate::frame::{Preamble, is_damage};
use crate::small_files::ValueFile;

/// Where the log ends.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct End {
    /// Its leaves are the roots of the whole pages.
    tree: Frontier,
    /// The entries after those.
    rest: Vec<LogEntry>,
}

impl End {
    fn size(&self) -> u64 {
        self.tree.size() * LOG_PAGE_ENTRIES + self.rest.len() as u64
    }
}

#[derive(Debug)]
pub(super) struct Log {
    pages: Pages,
    end: RwLock<End>,
    end_file: ValueFile<End>,
    /// An end that damage has left beyond the pages, with its size, until the log is as long again.
    longer_end: Mutex<Option<(u64, ValueFile<End>)>>,
    /// How many entries are durable. Its lock is held for all of a sync.
    synced: Mutex<u64>,
}

impl Log {
    pub fn open(data: &Path, network: Hash) -> io::Result<Self> {
        let dir = data.join("references");
        durable::create_dir(&dir)?;
        let pages = Pages::open(&dir.join("entries"), Preamble::new(*b"rlog", network))?;
        let [end_file, aside] = ["end", "end.longer"]
            .map(|name| ValueFile::<End>::new(dir.join(name), Preamble::new(*b"rend", network)));
        let (room, noted) = match end_file.read() {
            Err(error) if is_damage(&error) => (pages.room()?, None),
            noted => (pages.room()?, noted?),
        };
        // An end beyond the pages has the only copy of the last entries. It counts again once they are back.
        let mut longer = aside.read_or_default()?;
        if let Some(end) = noted.as_ref().filter(|it| it.tree.size() > room)
            && end.size() > longer.size()
        {
            aside.write(end)?;
            longer = end.clone();
        }
        let intact = noted.filter(|end| end.tree.size() <= room);
        let synced = Mutex::new(intact.as_ref().map_or(0, End::size));
        let mut end =
            intact.unwrap_or_else(|| End { tree: pages.longest_tree(room), rest: Vec::new() });
        let longer_end = Mutex::new((longer.size() > 0).then_some((longer.size(), aside)));
        if longer.size() > end.size()
            && longer.tree.size() <= room
            && pages.longest_tree(longer.tree.size()) == longer.tree
        {
            end = longer;
        }
        let log = Self { pages, end: end.into(), end_file, longer_end, synced };
        log.sync().map(|()| log)
    }

    pub fn size(&self) -> u64 {
        self.end.read().size()
    }

    pub fn entries(&self, indexes: Range<u64>) -> io::Result<Vec<LogEntry>> {
        let pages = indexes.start / LOG_PAGE_ENTRIES..indexes.end.div_ceil(LOG_PAGE_ENTRIES);
        let end = self.end.read();
        assert!(indexes.end <= end.size(), "only entries that are held are read");
        let whole = pages.start..pages.end.min(end.tree.size());
        let rest = if whole.end < pages.end { end.rest.clone() } else { Vec::new() };
        drop(end);
        let mut entries =
            Vec::with_capacity(((pages.end - pages.start) * LOG_PAGE_ENTRIES) as usize);
        for page in whole {
            entries.extend(self.pages.page(page)?);
        }
        entries.extend(rest);
        entries.drain(..(indexes.start % LOG_PAGE_ENTRIES) as usize);
        entries.truncate((indexes.end - indexes.start) as usize);
        Ok(entries)
    }

    pub fn read_back(&self, segment: u64) {
        let end = self.end.read().tree.size().min((segment + 1) * SEGMENT_PAGES);
        (segment * SEGMENT_PAGES..end).try_for_each(|page| self.pages.read_back(page)).ok();
    }

    /// Has the system fetch an entry in the background.
    pub fn read_ahead(&self, index: u64) {
        self.pages.read_ahead(index / LOG_PAGE_ENTRIES);
    }

    pub fn subtree(&self, indexes: Range<u64>) -> io::Result<Hash> {
        if indexes.end - indexes.start < LOG_PAGE_ENTRIES {
            return Ok(Levels::new(merkle::leaves(self.entries(indexes)?)).root());
        }
        let pages = indexes.start / LOG_PAGE_ENTRIES..indexes.end / LOG_PAGE_ENTRIES;
        let peak = {
            let tree = &self.end.read().tree;
            Frontier::peak_ranges(tree.size()).position(|it| it == pages).map(|at| tree.peaks()[at])
        };
        peak.map_or_else(|| self.pages.root(pages), Ok)
    }

    /// Adds entries at its end. Only one thread does.
    pub fn append(&self, entries: &[LogEntry]) -> io::Result<()> {
        let End { tree, mut rest } = self.end.read().clone();
        if tree.size() == 0 && rest.is_empty() {
            // From here on, pages with no such file are damage, and not what a crash has left.
            self.end_file.write(&End::default())?;
        }
        rest.extend(entries);
        let (pages, rest) = rest.as_chunks();
        let end = End { tree: self.pages.write(tree, pages)?, rest: rest.to_vec() };
        *self.end.write() = end;
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        let mut synced = self.synced.lock();
        let end = self.end.read().clone();
        if end.size() > *synced {
            self.pages.sync(*synced / LOG_PAGE_ENTRIES..end.tree.size())?;
            self.end_file.write(&end)?;
            *synced = end.size();
        }
        let reached = self.longer_end.lock().take_if(|(size, _)| *size <= *synced);
        reached.map_or(Ok(()), |(_, file)| file.remove())
    }

    /// Syncs if so much has been added that a vote's sync might wait behind it.
    pub fn sync_if_due(&self) -> io::Result<()> {
        let synced = *self.synced.lock();
        let bytes = (self.size() - synced) / LOG_PAGE_ENTRIES * PAGE_BYTES;
        if bytes >= MAX_UNSYNCED_BYTES { self.sync() } else { Ok(()) }
    }

    pub fn damaged_segment(&self) -> Option<u64> {
        self.pages.damaged.lock().first().copied()
    }

    pub fn mend(&self, segment: u64, entries: &[LogEntry]) -> io::Result<()> {
        let first = segment * SEGMENT_PAGES;
        // An earlier segment is then known to be damaged too, and is mended first.
        let Ok(before) = frontier_by(first, |pages| self.pages.root(pages)) else { return Ok(()) };
        let after = self.pages.write(before, entries.as_chunks().0)?;
        self.pages.sync(first..after.size())?;
        self.pages.damaged.lock().remove(&segment);
        Ok(())
    }
}
