//! One immutable file of the index: the sorted keys of a range of heights.
//!
//! Its first frame lists the first key of each page, and the others are the pages. All pages but
//! the last have one size, so a lookup reads only from the list and the pages that it needs.

use std::io;
use std::ops::Range;
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use fs_err::File;

use super::sort;
use crate::durable::{self, MAX_UNSYNCED_BYTES};
use crate::frame::{Head, Preamble, ReadStored, damaged};
use crate::layout::Folder;
use crate::uncached;

/// The most heights that an entry's offset can tell apart.
pub(super) const MAX_BLOCKS: u64 = 1 << u16::BITS;

const PAGE_ENTRIES: usize = 512;
/// A frame's head, and the length of the list in it.
const LEAD_BYTES: u64 = (Head::BYTES + size_of::<u32>()) as u64;
const PAGE_BYTES: u64 = LEAD_BYTES + (PAGE_ENTRIES * Entry::BYTES) as u64;
/// The list of a run with more pages is searched on disk, and not read whole.
const SHORT_LIST_PAGES: u64 = 2048;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Entry {
    key: u64,
    /// From the run's first height.
    offset: u16,
}

impl Entry {
    const BYTES: usize = size_of::<u64>() + size_of::<u16>();

    /// The same entry, in a run that starts `blocks` earlier.
    pub fn moved(self, blocks: u64) -> Self {
        let offset = (blocks + u64::from(self.offset)).try_into();
        Self { offset: offset.expect("no run spans more than 65,536 blocks"), ..self }
    }
}

/// Where the list names the first key of `page`. The pages start where it would name one more.
fn listed_at(page: u64) -> u64 {
    Preamble::BYTES as u64 + LEAD_BYTES + page * size_of::<u64>() as u64
}

/// Writes the run of the blocks from `first` on, given the sorted keys of each.
pub(super) fn write(folder: &Folder, first: u64, blocks: &[&[u64]]) -> io::Result<()> {
    /// The keys that share so many leading bits are sorted together, within the cache.
    const SHARED_BITS: u32 = 6;
    assert!(blocks.iter().all(|keys| keys.is_sorted()), "each block's keys are in order");
    let count: usize = blocks.iter().map(|keys| keys.len()).sum();
    let mut draft = RunWriter::new(folder, first..first + blocks.len() as u64, count as u64)?;
    let (mut blocks, mut entries) = (blocks.to_vec(), Vec::new());
    for leading in 0..1 << SHARED_BITS {
        entries.clear();
        for (offset, keys) in (0..).zip(&mut blocks) {
            let count = keys.partition_point(|key| key >> (u64::BITS - SHARED_BITS) == leading);
            let some = keys.split_off(..count).expect("they were counted");
            entries.extend(some.iter().map(|&key| Entry { key, offset: 0 }.moved(offset)));
        }
        let sorted = sort::sorted(&entries, |it| it.key << SHARED_BITS);
        sorted.into_iter().try_for_each(|entry| draft.push(entry))?;
    }
    draft.finish()
}

/// A run that is being written. It takes its entries in rising order.
#[derive(Debug)]
pub(super) struct RunWriter {
    folder: Folder,
    heights: Range<u64>,
    path: PathBuf,
    file: File,
    pages: u64,
    first_keys: Vec<u64>,
    page: Vec<Entry>,
    /// The last pages, which are written together.
    unwritten: Vec<u8>,
}

impl RunWriter {
    pub fn new(folder: &Folder, heights: Range<u64>, entries: u64) -> io::Result<Self> {
        let path = folder.draft_path(heights.start);
        let (file, pages) = (File::create(&path)?, entries.div_ceil(PAGE_ENTRIES as u64));
        let (folder, first_keys, page) = (folder.clone(), Vec::new(), Vec::new());
        Ok(Self { folder, heights, path, file, pages, first_keys, page, unwritten: Vec::new() })
    }

    #[inline]
    pub fn push(&mut self, entry: Entry) -> io::Result<()> {
        self.page.push(entry);
        if self.page.len() == PAGE_ENTRIES { self.end_page() } else { Ok(()) }
    }

    fn end_page(&mut self) -> io::Result<()> {
        const PAGES_A_WRITE: u64 = MAX_UNSYNCED_BYTES / PAGE_BYTES;
        let Some(first) = self.page.first() else { return Ok(()) };
        let number = self.first_keys.len() as u64;
        self.first_keys.push(first.key);
        if self.unwritten.is_empty() {
            self.unwritten.reserve(
                ((self.pages - number).min(PAGES_A_WRITE) + 1) as usize * PAGE_BYTES as usize,
            );
        }
        self.folder.preamble.framing().push(&mut self.unwritten, number, &self.page)?;
        self.page.clear();
        if (number + 1).is_multiple_of(PAGES_A_WRITE) || number + 1 == self.pages {
            let start = listed_at(self.pages) + (number - number % PAGES_A_WRITE) * PAGE_BYTES;
            uncached::write(&self.file, &self.unwritten, start)?;
            self.unwritten.clear();
        }
        Ok(())
    }

    /// Takes the place of any run with the same first height.
    pub fn finish(&mut self) -> io::Result<()> {
        self.end_page()?;
        assert_eq!(self.first_keys.len() as u64, self.pages, "the list fills its room");
        let mut bytes = self.folder.preamble.to_bytes();
        self.folder.preamble.framing().push(&mut bytes, self.heights.end, &self.first_keys)?;
        durable::write_in_steps(&self.file, &bytes)?;
        durable::publish(&self.path, &self.folder.path(self.heights.start))
    }
}

impl Drop for RunWriter {
    fn drop(&mut self) {
        durable::discard(&self.path);
    }
}

pub(super) struct Run {
    file: File,
    bytes: u64,
    preamble: Preamble,
    pub pages: u64,
    pub heights: Range<u64>,
}

impl Run {
    pub fn open(folder: &Folder, first: u64) -> io::Result<Self> {
        let (file, preamble) = (File::open(folder.path(first))?, folder.preamble);
        let mut start = [0; Preamble::BYTES + Head::BYTES];
        file.read_stored(&mut start, 0)?;
        let list = preamble.framing().head(&start[Preamble::BYTES..]);
        let (true, Some(list)) = (preamble.starts(file.path(), &start)?, list) else {
            return Err(damaged(file.path(), "its first bytes are damaged"));
        };
        let (bytes, pages) =
            (file.metadata()?.len(), u64::from(list.len) / size_of::<u64>() as u64);
        Ok(Self { file, bytes, preamble, pages, heights: first..list.key })
    }

    fn damage(&self) -> io::Error {
        damaged(self.file.path(), "a page is damaged")
    }

    fn frame<T: BorshDeserialize>(&self, start: u64, max_bytes: u64) -> io::Result<T> {
        let mut bytes = vec![0; max_bytes.min(self.bytes.saturating_sub(start)) as usize];
        self.file.read_stored(&mut bytes, start)?;
        let frame = self.preamble.framing().split(&bytes);
        frame.and_then(|(_, payload)| borsh::from_slice(payload).ok()).ok_or_else(|| self.damage())
    }

    pub fn page(&self, number: u64) -> io::Result<Vec<Entry>> {
        self.frame(listed_at(self.pages) + number * PAGE_BYTES, PAGE_BYTES)
    }

    pub fn entries(&self) -> io::Result<u64> {
        let Some(full) = self.pages.checked_sub(1) else { return Ok(0) };
        Ok(full * PAGE_ENTRIES as u64 + self.page(full)?.len() as u64)
    }

    /// How many pages start below `key`, by the list.
    fn pages_below(&self, key: u64) -> io::Result<u64> {
        if self.pages <= SHORT_LIST_PAGES {
            let start = Preamble::BYTES as u64;
            let first_keys: Vec<u64> = self.frame(start, listed_at(self.pages) - start)?;
            return Ok(first_keys.partition_point(|&first| first < key) as u64);
        }
        let (mut low, mut high, mut first) = (0, self.pages, [0; size_of::<u64>()]);
        while low < high {
            let middle = low.midpoint(high);
            self.file.read_stored(&mut first, listed_at(middle))?;
            if u64::from_le_bytes(first) < key { low = middle + 1 } else { high = middle }
        }
        Ok(low)
    }

    /// The heights that have `key`, rising.
    pub fn find(&self, key: u64) -> io::Result<Vec<u64>> {
        let (from, mut heights) = (self.pages_below(key)?.saturating_sub(1), Vec::new());
        for number in from..self.pages {
            let page = self.page(number)?;
            // No checksum covers a long list as it is searched, so the pages must bear it out.
            let starts_below = page.first().is_some_and(|first| first.key < key);
            if number > 0 && starts_below != (number == from) {
                return Err(self.damage());
            }
            let found = page.iter().filter(|entry| entry.key == key);
            heights.extend(found.map(|entry| self.heights.start + u64::from(entry.offset)));
            if page.last().is_some_and(|last| last.key > key) {
                break;
            }
        }
        Ok(heights)
    }
}
