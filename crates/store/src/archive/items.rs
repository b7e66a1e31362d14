//! Reads a file's frames in order, and lets no byte pass unchecked.

use std::io::{self, BufReader, Read};
use std::marker::PhantomData;

use borsh::BorshDeserialize;
use fs_err::File;

use crate::frame::{Framing, Head, Preamble, damaged};
use crate::layout::Folder;

/// The values in one file of an archive. It ends after the first error.
#[derive(Debug)]
pub struct Items<T> {
    reader: BufReader<File>,
    framing: Framing,
    offset: u64,
    len: u64,
    buffer: Vec<u8>,
    item: PhantomData<fn() -> T>,
}

impl<T> Items<T> {
    pub(super) fn open(folder: &Folder, number: u64) -> io::Result<Self> {
        let path = folder.path(number);
        let file = File::open(&path)?;
        let mut items = Self {
            len: file.metadata()?.len(),
            reader: BufReader::new(file),
            framing: folder.preamble.framing(),
            offset: 0,
            buffer: Vec::new(),
            item: PhantomData,
        };
        items.fill(Preamble::BYTES)?;
        if folder.preamble.starts(&path, &items.buffer)? {
            Ok(items)
        } else {
            Err(items.damaged(0))
        }
    }

    fn cut_short(&self) -> io::Error {
        let cause = format!("{} is cut short", self.reader.get_ref().path().display());
        io::Error::new(io::ErrorKind::UnexpectedEof, cause)
    }

    fn damaged(&self, start: u64) -> io::Error {
        damaged(self.reader.get_ref().path(), format!("the checksum fails from byte {start} on"))
    }

    /// Reads the next `bytes` into the buffer. So no length can claim more than the file has.
    fn fill(&mut self, bytes: usize) -> io::Result<()> {
        if bytes as u64 > self.len - self.offset {
            return Err(self.cut_short());
        }
        self.buffer.resize(bytes, 0);
        self.offset += bytes as u64;
        self.reader.read_exact(&mut self.buffer)
    }

    fn fill_payload(&mut self) -> io::Result<()> {
        let start = self.offset;
        self.fill(Head::BYTES)?;
        let head = self.framing.head(&self.buffer).ok_or_else(|| self.damaged(start))?;
        self.fill(head.len as usize)?;
        if head.matches(&self.buffer) { Ok(()) } else { Err(self.damaged(start)) }
    }

    /// Checks every frame, and decodes none.
    pub(super) fn check(mut self) -> io::Result<()> {
        while self.offset < self.len {
            self.fill_payload()?;
        }
        Ok(())
    }
}

impl<T: BorshDeserialize> Items<T> {
    /// Folds the values of a file that must have at least one.
    pub(super) fn merge(mut self, merge: impl Fn(T, T) -> T) -> io::Result<T> {
        let first = self.next().ok_or_else(|| self.cut_short())??;
        self.try_fold(first, |merged, later| Ok(merge(merged, later?)))
    }
}

impl<T: BorshDeserialize> Iterator for Items<T> {
    type Item = io::Result<T>;

    fn next(&mut self) -> Option<io::Result<T>> {
        if self.offset == self.len {
            return None;
        }
        let item = self.fill_payload().and_then(|()| {
            let path = self.reader.get_ref().path();
            borsh::from_slice(&self.buffer).map_err(|error| damaged(path, error))
        });
        if item.is_err() {
            self.offset = self.len;
        }
        Some(item)
    }
}
