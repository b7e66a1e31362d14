//! The file of the log: whole pages of entries, and the tree above them.
//!
//! Each page is followed by the root of every subtree that it completes, from its own up. All frames
//! have fixed lengths, so where one lies follows from its number, and nothing is written twice.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::Path;

use borsh::BorshDeserialize;
use fs_err::os::unix::fs::FileExt;
use fs_err::{File, OpenOptions};
use keyturn_chain::LogEntry;
use keyturn_chain::merkle::{self, Frontier, Levels};
use keyturn_crypto::Hash;
use keyturn_storage::{LOG_PAGE_ENTRIES, LogSegment, frontier_by};
use parking_lot::Mutex;

use crate::cache;
use crate::frame::{Framing, Head, Preamble};

pub(super) type Page = [LogEntry; LOG_PAGE_ENTRIES as usize];
pub(super) const SEGMENT_PAGES: u64 = LogSegment::ENTRIES / LOG_PAGE_ENTRIES;

pub(super) const PAGE_BYTES: u64 = Head::BYTES as u64 + LOG_PAGE_ENTRIES * LogEntry::BYTES as u64;
const ROOT_BYTES: u64 = (Head::BYTES + size_of::<Hash>()) as u64;

fn page_start(page: u64) -> u64 {
    let roots = 2 * page - u64::from(page.count_ones());
    Preamble::BYTES as u64 + page * PAGE_BYTES + roots * ROOT_BYTES
}

#[derive(Debug)]
pub(super) struct Pages {
    file: File,
    framing: Framing,
    /// The segments in which a read has failed.
    pub damaged: Mutex<BTreeSet<u64>>,
}

impl Pages {
    pub fn open(path: &Path, preamble: Preamble) -> io::Result<Self> {
        let file = OpenOptions::new().read(true).write(true).create(true).open(path)?;
        // Each frame's checksum covers the preamble, so a damaged one costs nothing.
        if !preamble.starts(path, &Preamble::bytes_of(path)?)? {
            file.write_all_at(&preamble.to_bytes(), 0)?;
        }
        Ok(Self { file, framing: preamble.framing(), damaged: Mutex::default() })
    }

    /// How many pages the file is long enough for.
    pub fn room(&self) -> io::Result<u64> {
        let len = self.file.metadata()?.len();
        let most = len / (PAGE_BYTES + 2 * ROOT_BYTES) + 1;
        Ok((1..=most).rfind(|&pages| page_start(pages) <= len).unwrap_or(0))
    }

    /// The tree over as many of the first `pages` as have peaks that can be read.
    pub fn longest_tree(&self, mut pages: u64) -> Frontier {
        loop {
            let size = pages;
            let peak =
                |under: Range<u64>| self.root(under.clone()).inspect_err(|_| pages = under.end - 1);
            if let Ok(tree) = frontier_by(size, peak) {
                self.damaged.lock().clear();
                return tree;
            }
        }
    }

    /// Reads `len` bytes at `start`, which belong to `page`.
    fn frame<T: BorshDeserialize>(&self, page: u64, start: u64, len: u64) -> io::Result<T> {
        let read = self.framing.read(&self.file, start..start + len, start);
        read.inspect_err(|error| {
            if self.damaged.lock().insert(page / SEGMENT_PAGES) {
                tracing::warn!(%error, "a part of the log of references has to be fetched again");
                crate::frame::count_damage();
            }
        })
    }

    pub fn page(&self, page: u64) -> io::Result<Page> {
        self.frame(page, page_start(page), PAGE_BYTES)
    }

    /// Reads a page, and the roots that follow it.
    pub fn read_back(&self, page: u64) -> io::Result<()> {
        let mut subtrees =
            (0..=page.trailing_ones()).map(|level| page + 1 - (1 << level)..page + 1);
        self.page(page).and_then(|_| subtrees.try_for_each(|pages| self.root(pages).map(drop)))
    }

    pub fn read_ahead(&self, page: u64) {
        cache::read_ahead(&self.file, page_start(page)..page_start(page + 1));
    }

    /// The root of a whole subtree over `pages`.
    pub fn root(&self, pages: Range<u64>) -> io::Result<Hash> {
        let (last, level) = (pages.end - 1, u64::from((pages.end - pages.start).ilog2()));
        self.frame(last, page_start(last) + PAGE_BYTES + level * ROOT_BYTES, ROOT_BYTES)
    }

    /// Writes the `pages` that follow those of `tree`, and returns the tree over all.
    pub fn write(&self, mut tree: Frontier, pages: &[Page]) -> io::Result<Frontier> {
        let (start, end) = (page_start(tree.size()), page_start(tree.size() + pages.len() as u64));
        let mut bytes = Vec::with_capacity((end - start) as usize);
        for page in pages {
            self.framing.push(&mut bytes, page_start(tree.size()), page)?;
            let own = Levels::new(merkle::leaves(page)).root();
            let left = tree.peaks().iter().rev().take(tree.size().trailing_ones() as usize);
            let above = left.scan(own, |right, left| {
                *right = merkle::node(left, right);
                Some(*right)
            });
            for root in [own].into_iter().chain(above) {
                let key = start + bytes.len() as u64;
                self.framing.push(&mut bytes, key, &root)?;
            }
            tree.push(own);
        }
        self.file.write_all_at(&bytes, start).map(|()| tree)
    }

    /// Makes the file durable, and frees the system's copy of `pages`.
    pub fn sync(&self, pages: Range<u64>) -> io::Result<()> {
        self.file.sync_data()?;
        cache::evict(&self.file, page_start(pages.start)..page_start(pages.end));
        Ok(())
    }
}
