//! Files that hold one value, or one short value for each number.

use std::io;
use std::marker::PhantomData;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use fs_err::os::unix::fs::FileExt;
use fs_err::{File, OpenOptions};

use crate::durable;
use crate::frame::{Head, Preamble, ReadStored, damaged, is_damage};

fn read_whole(file: &File) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    file.read_stored(&mut bytes, 0).map(|()| bytes)
}

/// One value, which is replaced whole.
#[derive(Debug)]
pub struct ValueFile<T> {
    path: PathBuf,
    preamble: Preamble,
    value: PhantomData<fn(T) -> T>,
}

impl<T: BorshSerialize + BorshDeserialize> ValueFile<T> {
    pub fn new(path: PathBuf, preamble: Preamble) -> Self {
        Self { path, preamble, value: PhantomData }
    }

    pub fn read(&self) -> io::Result<Option<T>> {
        let Some(file) = durable::if_present(File::open(&self.path))? else { return Ok(None) };
        let bytes = read_whole(&file)?;
        let frame = self.preamble.starts(&self.path, &bytes)?.then(|| &bytes[Preamble::BYTES..]);
        let frame = frame.and_then(|frame| self.preamble.framing().split(frame));
        let value = frame.and_then(|(_, payload)| borsh::from_slice(payload).ok());
        value.map(Some).ok_or_else(|| damaged(&self.path, "its checksum fails"))
    }

    /// For a value that can be worked out again: a missing or damaged file gives the default.
    pub fn read_or_default(&self) -> io::Result<T>
    where
        T: Default,
    {
        match self.read() {
            Err(error) if is_damage(&error) => Ok(T::default()),
            read => read.map(Option::unwrap_or_default),
        }
    }

    pub fn write(&self, value: &T) -> io::Result<()> {
        let mut bytes = self.preamble.to_bytes();
        self.preamble.framing().push(&mut bytes, 0, value)?;
        durable::replace(&self.path, &bytes)
    }

    pub fn remove(&self) -> io::Result<()> {
        durable::if_present(fs_err::remove_file(&self.path))?;
        durable::sync_name(&self.path)
    }
}

/// A copy of one fact about each of many frames, which spares a start from visiting them all. It is
/// never synced: whatever it lacks is read from the frames again.
#[derive(Debug)]
pub(crate) struct Cache<T> {
    file: File,
    preamble: Preamble,
    entry_bytes: usize,
    value: PhantomData<fn(T) -> T>,
}

impl<T: BorshSerialize + BorshDeserialize> Cache<T> {
    /// No value's encoding is longer than `value_bytes`.
    pub fn open(path: &Path, preamble: Preamble, value_bytes: usize) -> io::Result<Self> {
        let open = || OpenOptions::new().read(true).write(true).create(true).open(path);
        let mut file = open()?;
        let bytes = match read_whole(&file) {
            // A write into a bad sector would have to read it first.
            Err(error) if is_damage(&error) => {
                tracing::warn!(%error, "starting an unreadable cache anew");
                file = fs_err::remove_file(path).and_then(|()| open())?;
                Vec::new()
            }
            read => read?,
        };
        if !preamble.starts(path, &bytes)? {
            file.write_all_at(&preamble.to_bytes(), 0)?;
        }
        Ok(Self { file, preamble, entry_bytes: Head::BYTES + value_bytes, value: PhantomData })
    }

    /// A function that gives the cached value of each number, as the file is now.
    pub fn read(&self) -> io::Result<impl Fn(u64) -> Option<T>> {
        let bytes = fs_err::read(self.file.path())?;
        Ok(move |number| {
            let entry = bytes.get(self.offset(number) as usize..)?;
            let frame = self.preamble.framing().split(entry).filter(|(head, _)| head.key == number);
            borsh::from_slice(frame?.1).ok()
        })
    }

    pub fn write(&self, number: u64, value: &T) -> io::Result<()> {
        let mut entry = Vec::new();
        self.preamble.framing().push(&mut entry, number, value)?;
        assert!(entry.len() <= self.entry_bytes, "a value fits its entry");
        self.file.write_all_at(&entry, self.offset(number))
    }

    fn offset(&self, number: u64) -> u64 {
        Preamble::BYTES as u64 + number * self.entry_bytes as u64
    }
}

/// One short value that says how far another file was synced. A plain write does not sync it, so a crash
/// may leave an earlier value, or none.
#[derive(Debug)]
pub(crate) struct Mark<T>(Cache<T>);

impl<T: BorshSerialize + BorshDeserialize> Mark<T> {
    /// Also gives the value that the file holds.
    pub fn open(path: &Path, preamble: Preamble) -> io::Result<(Self, Option<T>)> {
        let cache = Cache::open(path, preamble, size_of::<T>())?;
        let value = cache.read()?(0);
        Ok((Self(cache), value))
    }

    pub fn write(&self, value: &T) -> io::Result<()> {
        self.0.write(0, value)
    }

    pub fn write_durably(&self, value: &T) -> io::Result<()> {
        self.write(value)?;
        self.0.file.sync_data().and_then(|()| durable::sync_name(self.0.file.path()))
    }
}
