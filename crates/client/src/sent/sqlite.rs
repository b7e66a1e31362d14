//! Reads the one table of a `sent.sqlite`: `part (id INTEGER PRIMARY KEY, data BLOB)`.
//!
//! It takes no lock and passes over the journal, so the caller must check the rows' own checksums.

use std::collections::{HashMap, HashSet};

const MAGIC: &[u8] = b"SQLite format 3\0";
/// The root of a file's first table.
const ROOT: usize = 2;
const INTERIOR: u8 = 5;
const LEAF: u8 = 13;

struct Pages<'a> {
    file: &'a [u8],
    size: usize,
    /// A page has one place in the tree, so a damaged file cannot lead in a circle.
    taken: HashSet<usize>,
}

/// Each row's `data` by its `id`. `None` if the file is damaged or of another kind.
pub(super) fn rows(file: &[u8]) -> Option<HashMap<usize, Vec<u8>>> {
    let size = Some(number(file.strip_prefix(MAGIC)?, 0, 2)?).filter(|size| *size >= 512)?;
    let mut pages = Pages { file, size, taken: HashSet::new() };
    let (mut rows, mut unread) = (HashMap::new(), vec![ROOT]);
    while let Some(next) = unread.pop() {
        let page = pages.take(next)?;
        let header_bytes = match page[0] {
            LEAF => 8,
            INTERIOR => {
                unread.push(number(page, 8, 4)?);
                12
            }
            _ => return None,
        };
        for place in 0..number(page, 3, 2)? {
            let mut cell = page.get(number(page, header_bytes + 2 * place, 2)?..)?;
            if page[0] == INTERIOR {
                unread.push(number(cell, 0, 4)?);
            } else {
                let (length, id) = (varint(&mut cell)?, varint(&mut cell)?);
                let row = pages.payload(cell, length)?;
                // The id takes no room in a row, so all that follows its header is the data.
                rows.insert(id, row.get(varint(&mut row.as_slice())?..)?.to_vec());
            }
        }
    }
    Some(rows)
}

impl<'a> Pages<'a> {
    fn take(&mut self, page: usize) -> Option<&'a [u8]> {
        let bytes = self.file.chunks_exact(self.size).nth(page.checked_sub(1)?)?;
        self.taken.insert(page).then_some(bytes)
    }

    /// The `length` bytes that start in `cell` and go on in overflow pages. SQLite fixes the numbers.
    fn payload(&mut self, cell: &[u8], length: usize) -> Option<Vec<u8>> {
        let (least, most) = ((self.size - 12) * 32 / 255 - 23, self.size - 35);
        if length <= most {
            return Some(cell.get(..length)?.to_vec());
        }
        let filling = least + (length - least) % (self.size - 4);
        let local = if filling <= most { filling } else { least };
        let (mut bytes, mut next) = (cell.get(..local)?.to_vec(), number(cell, local, 4)?);
        while bytes.len() < length {
            let page = self.take(next)?;
            next = number(page, 0, 4)?;
            bytes.extend(&page[4..]);
        }
        bytes.truncate(length);
        Some(bytes)
    }
}

fn number(bytes: &[u8], start: usize, length: usize) -> Option<usize> {
    Some(bytes.get(start..start + length)?.iter().fold(0, |sum, &it| sum << 8 | usize::from(it)))
}

fn varint(bytes: &mut &[u8]) -> Option<usize> {
    let last = bytes.iter().take(8).position(|byte| byte & 0x80 == 0)?;
    Some(bytes.split_off(..=last)?.iter().fold(0, |sum, it| sum << 7 | usize::from(it & 0x7f)))
}
