//! One immutable file of the index: the sorted keys of a range of heights.
//!
//! Its first frame lists the first key of each page, and the others are the pages. All pages but
//! the last have one size, so a lookup reads only the list and the pages that it needs.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use fs_err::File;
use fs_err::os::unix::fs::FileExt;

use crate::durable;
use crate::frame::{Head, Preamble, damaged};
use crate::layout::Folder;

const PAGE_ENTRIES: usize = 512;
const PAGE_BYTES: u64 = (Head::BYTES + size_of::<u32>() + PAGE_ENTRIES * Entry::BYTES) as u64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Entry {
    key: u64,
    /// From the run's first height.
    offset: u16,
}

impl Entry {
    const BYTES: usize = size_of::<u64>() + size_of::<u16>();
}

/// Writes the run of the blocks from `first` on, given the keys of each.
pub(super) fn write(folder: &Folder, first: u64, blocks: &[&[u64]]) -> io::Result<()> {
    let mut entries = Vec::with_capacity(blocks.iter().map(|keys| keys.len()).sum());
    for (offset, keys) in blocks.iter().enumerate() {
        let offset = offset.try_into().expect("a run spans fewer than 65,536 blocks");
        entries.extend(keys.iter().map(|&key| Entry { key, offset }));
    }
    entries.sort_unstable();
    let first_keys: Vec<_> = entries.chunks(PAGE_ENTRIES).map(|page| page[0].key).collect();
    let (mut bytes, framing) = (folder.preamble.to_bytes(), folder.preamble.framing());
    framing.push(&mut bytes, first + blocks.len() as u64, &first_keys)?;
    for (number, page) in (0..).zip(entries.chunks(PAGE_ENTRIES)) {
        framing.push(&mut bytes, number, page)?;
    }
    durable::replace(&folder.path(first), &bytes)
}

pub(super) struct Run {
    file: File,
    preamble: Preamble,
    list: Head,
    pub heights: Range<u64>,
}

impl Run {
    pub fn open(folder: &Folder, first: u64) -> io::Result<Self> {
        let (file, preamble) = (File::open(folder.path(first))?, folder.preamble);
        let mut start = [0; Preamble::BYTES + Head::BYTES];
        file.read_exact_at(&mut start, 0)?;
        let list = preamble.framing().head(&start[Preamble::BYTES..]);
        match (preamble.starts(file.path(), &start)?, list) {
            (true, Some(list)) => Ok(Self { file, preamble, list, heights: first..list.key }),
            _ => Err(damaged(file.path(), "its first bytes are damaged")),
        }
    }

    fn frame<T: BorshDeserialize>(&self, start: u64, max_bytes: u64) -> io::Result<T> {
        let bytes = max_bytes.min(self.file.metadata()?.len().saturating_sub(start));
        let mut bytes = vec![0; bytes as usize];
        self.file.read_exact_at(&mut bytes, start)?;
        let frame = self.preamble.framing().split(&bytes);
        let value = frame.and_then(|(_, payload)| borsh::from_slice(payload).ok());
        value.ok_or_else(|| damaged(self.file.path(), "a page is damaged"))
    }

    /// The heights that have `key`, rising.
    pub fn find(&self, key: u64) -> io::Result<Vec<u64>> {
        let first_keys: Vec<u64> = self.frame(Preamble::BYTES as u64, self.list.frame_bytes())?;
        let pages_start = Preamble::BYTES as u64 + self.list.frame_bytes();
        let from = first_keys.partition_point(|&first| first < key).saturating_sub(1);
        let mut heights = Vec::new();
        for page in from..first_keys.partition_point(|&first| first <= key) {
            let page: Vec<Entry> =
                self.frame(pages_start + page as u64 * PAGE_BYTES, PAGE_BYTES)?;
            let found = page.iter().filter(|entry| entry.key == key);
            heights.extend(found.map(|entry| self.heights.start + u64::from(entry.offset)));
        }
        Ok(heights)
    }
}
