//! One immutable file of the table: a label, a [filter], and pages of slots in order of their tags.
//!
//! Tags are uniform, so a tag alone tells its page, and no list of pages is needed. What a full page
//! cannot take goes to the next.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use borsh::{BorshDeserialize, BorshSerialize};
use fs_err::File;
use fs_err::os::unix::fs::FileExt;
use keyturn_crypto::Hash;
use parking_lot::RwLock;

use super::filter::{self, PIECE_BYTES, Piece, Probe};
use super::slot::{Salt, Slot, Tag};
use crate::durable::{self, MAX_UNSYNCED_BYTES};
use crate::frame::{Framing, Head, Preamble, damaged};
use crate::layout::Folder;
use crate::{cache, uncached};

const PAGE_BYTES: u64 = 4096;
/// A frame's head, and the length of the list in it.
const LEAD_BYTES: u64 = (Head::BYTES + size_of::<u32>()) as u64;
const PAGE_SLOTS: usize = (PAGE_BYTES - LEAD_BYTES) as usize / Slot::BYTES;
/// So full that one page in ten overflows, by a few slots.
const MEAN_PAGE_SLOTS: u64 = 316;

/// A run's first frame.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Label {
    /// The numbers of its keys.
    pub numbers: Range<u64>,
    pub salt: Salt,
    /// Stands for all keys up to its last.
    pub stamp: Hash,
    /// Is in the key of every other frame, so that none is valid in another file.
    nonce: u64,
}

impl Label {
    pub fn new(numbers: Range<u64>, salt: Salt, stamp: Hash) -> Self {
        Self { numbers, salt, stamp, nonce: rand::random() }
    }

    pub fn slots(&self) -> u64 {
        self.numbers.end - self.numbers.start
    }

    pub fn pieces(&self) -> u64 {
        filter::pieces(self.slots())
    }

    fn home_page(&self, tag: Tag) -> u64 {
        tag.among(self.slots().div_ceil(MEAN_PAGE_SLOTS))
    }

    fn page_start(&self, page: u64) -> u64 {
        piece_start(self.pieces()).next_multiple_of(PAGE_BYTES) + page * PAGE_BYTES
    }
}

fn piece_start(piece: u64) -> u64 {
    PAGE_BYTES + piece * (LEAD_BYTES + PIECE_BYTES)
}

#[derive(Debug)]
pub(super) struct Run {
    pub label: Label,
    file: File,
    framing: Framing,
    /// The first pieces. A tag of a later one costs a read.
    filter: RwLock<Vec<Piece>>,
    has_failed: AtomicBool,
}

impl Run {
    pub fn open(folder: &Folder, first: u64) -> io::Result<Self> {
        let (file, framing) = (File::open(folder.path(first))?, folder.preamble.framing());
        let mut start = [0; PAGE_BYTES as usize];
        file.read_exact_at(&mut start, 0)?;
        let frame = framing.split(&start[Preamble::BYTES..]);
        let label = frame.and_then(|(_, payload)| borsh::from_slice::<Label>(payload).ok());
        let label = label.filter(|label| label.numbers.start == first);
        let label = label.ok_or_else(|| damaged(file.path(), "its label is damaged"))?;
        Ok(Self { label, file, framing, filter: RwLock::default(), has_failed: false.into() })
    }

    /// Whether any read of it has failed.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    fn frame<T: BorshDeserialize>(&self, start: u64, len: u64) -> io::Result<T> {
        let read = self.framing.read(&self.file, start..start + len, self.label.nonce ^ start);
        read.inspect_err(|error| {
            if !self.has_failed.swap(true, Relaxed) {
                tracing::warn!(%error, "the index of references is built again from this file on");
            }
        })
    }

    /// The bytes of the slots in a page.
    pub fn page(&self, number: u64) -> io::Result<Vec<u8>> {
        self.frame(self.label.page_start(number), PAGE_BYTES)
    }

    /// Moves toward having `wanted` pieces of the filter in memory, by at most `reads`, and returns
    /// how many it has read.
    pub fn hold_filter(&self, wanted: u64, reads: u64) -> io::Result<u64> {
        let held = self.filter.read().len() as u64;
        let lacking = held..wanted.min(held + reads);
        if lacking.is_empty() {
            if held > wanted {
                self.filter.write().truncate(wanted as usize);
            }
            return Ok(0);
        }
        let read = |piece| self.frame(piece_start(piece), LEAD_BYTES + PIECE_BYTES);
        let pieces: Vec<Piece> = lacking.clone().map(read).collect::<io::Result<_>>()?;
        self.filter.write().extend(pieces);
        cache::evict(&self.file, 0..piece_start(lacking.end));
        Ok(lacking.end - held)
    }

    /// Adds to `found` the place in `tags` and the number of each slot that has one of them.
    pub fn find(&self, tags: &[Tag], found: &mut Vec<(usize, u64)>) -> io::Result<()> {
        let (filter, pieces) = (self.filter.read(), self.label.pieces());
        let may_have = |tag: &Tag| {
            let probe = Probe::new(*tag, pieces);
            filter.get(probe.piece).is_none_or(|piece| piece.has(&probe))
        };
        // Nothing here branches on a result, so the misses of the cache overlap.
        let passes = Vec::from_iter(tags.iter().map(may_have));
        drop(filter);
        let passed = || tags.iter().enumerate().filter(|(at, _)| passes[*at]);
        // So the disk works on all of them at once.
        for (_, tag) in passed() {
            let start = self.label.page_start(self.label.home_page(*tag));
            cache::read_ahead(&self.file, start..start + PAGE_BYTES);
        }
        for (at, &tag) in passed() {
            for number in self.label.home_page(tag).. {
                let page = self.page(number)?;
                let (slots, _) = page.as_chunks();
                let end = slots.partition_point(|it| Slot::from_bytes(it).tag <= tag);
                let below = slots[..end].iter().rev().map(Slot::from_bytes);
                found.extend(below.take_while(|it| it.tag == tag).map(|it| (at, it.number)));
                if end < PAGE_SLOTS {
                    break;
                }
            }
        }
        Ok(())
    }
}

/// A run that is being written. It takes its slots in order of their tags.
#[derive(Debug)]
pub(super) struct RunWriter {
    label: Label,
    folder: Folder,
    framing: Framing,
    path: PathBuf,
    file: File,
    /// The open piece and the open page, each with its number.
    piece: (u64, Piece),
    page: (u64, Vec<u8>),
    /// The last pages, which are written together.
    unwritten: Vec<u8>,
    slots: u64,
}

impl RunWriter {
    pub fn new(folder: &Folder, label: Label) -> io::Result<Self> {
        let (path, framing) = (folder.draft_path(label.numbers.start), folder.preamble.framing());
        let (file, folder) = (File::create(&path)?, folder.clone());
        let (piece, page, unwritten, slots) = Default::default();
        Ok(Self { label, folder, framing, path, file, piece, page, unwritten, slots })
    }

    pub fn push(&mut self, slot: Slot) -> io::Result<()> {
        let probe = Probe::new(slot.tag, self.label.pieces());
        self.open_piece(probe.piece as u64)?;
        self.piece.1.set(&probe);
        self.open_page(self.label.home_page(slot.tag))?;
        self.page.1.extend(slot.to_bytes());
        self.slots += 1;
        let is_full = self.page.1.len() == PAGE_SLOTS * Slot::BYTES;
        self.open_page(self.page.0 + u64::from(is_full))
    }

    /// Ends the pieces before this one.
    fn open_piece(&mut self, number: u64) -> io::Result<()> {
        while self.piece.0 < number {
            let (start, mut bytes) = (piece_start(self.piece.0), Vec::new());
            self.framing.push(&mut bytes, self.label.nonce ^ start, &self.piece.1)?;
            self.file.write_all_at(&bytes, start)?;
            self.piece = (self.piece.0 + 1, Piece::default());
        }
        Ok(())
    }

    /// Ends the pages before this one.
    fn open_page(&mut self, number: u64) -> io::Result<()> {
        while self.page.0 < number {
            let key = self.label.nonce ^ self.label.page_start(self.page.0);
            self.framing.push(&mut self.unwritten, key, &self.page.1)?;
            self.unwritten.resize(self.unwritten.len().next_multiple_of(PAGE_BYTES as usize), 0);
            self.page.0 += 1;
            self.page.1.clear();
            if self.unwritten.len() as u64 >= MAX_UNSYNCED_BYTES {
                self.write_pages()?;
            }
        }
        Ok(())
    }

    fn write_pages(&mut self) -> io::Result<()> {
        let start = self.label.page_start(self.page.0) - self.unwritten.len() as u64;
        uncached::write(&self.file, &self.unwritten, start).map(|()| self.unwritten.clear())
    }

    /// Takes the place of any run with the same first number.
    pub fn finish(mut self) -> io::Result<Run> {
        assert_eq!(self.slots, self.label.slots(), "a run has a slot for each of its numbers");
        self.open_piece(self.label.pieces())?;
        // The open page is never full, so every search ends by it.
        self.open_page(self.slots.div_ceil(MEAN_PAGE_SLOTS).max(self.page.0 + 1))?;
        let mut bytes = self.folder.preamble.to_bytes();
        self.framing.push(&mut bytes, 0, &self.label)?;
        self.file.write_all_at(&bytes, 0)?;
        self.write_pages()?;
        let first = self.label.numbers.start;
        durable::publish(&self.path, &self.folder.path(first))?;
        Run::open(&self.folder, first)
    }
}

impl Drop for RunWriter {
    fn drop(&mut self) {
        durable::discard(&self.path);
    }
}
