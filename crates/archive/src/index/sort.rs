//! Sorts an epoch's keys in little memory. At 3,000 payments a second there are 35 million.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use itertools::Itertools;
use keyturn_chain::{Body, Checkpoint, Height, encode};

use super::{Entry, IndexId, Root, Span};
use crate::Archive;

const RUN_ENTRIES: usize = 1 << 20;
const CHUNK_ENTRIES: usize = 2048;

/// The keys of one epoch's bodies, on their way to its index.
#[derive(Debug)]
pub struct EpochKeys {
    archive: Archive,
    id: IndexId,
    blocks: u64,
    entries: Vec<Entry>,
    scratch: PathBuf,
    /// It has no name, so a crash leaves nothing.
    file: Option<File>,
    /// The chunks of each sorted run in it, with their checksums.
    runs: Vec<Vec<(Range<u64>, u32)>>,
    written: u64,
}

impl EpochKeys {
    /// Of the epoch that ends with the block `end`. What does not fit in memory goes to a file in the directory `scratch`.
    pub fn new(archive: &Archive, end: Checkpoint, scratch: &Path) -> Self {
        let id = IndexId { span: Span::epoch(archive.epochs().of(end.height)), end };
        let (archive, scratch) = (archive.clone(), scratch.to_owned());
        let (entries, runs) = Default::default();
        Self { archive, id, blocks: 0, entries, scratch, file: None, runs, written: 0 }
    }

    /// Takes each verified body of the epoch once, in any order. If it fails, it has not taken that one.
    pub fn add(&mut self, height: Height, body: &Body) -> io::Result<()> {
        let epochs = self.archive.epochs();
        assert_eq!(epochs.of(height), self.id.span.number);
        let offset = epochs.offset(height) as u32;
        if self.entries.len() >= RUN_ENTRIES {
            self.spill()?;
        }
        self.entries.extend(Entry::all_of(body, offset));
        self.blocks += 1;
        Ok(())
    }

    fn spill(&mut self) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(tempfile::tempfile_in(&self.scratch)?),
        };
        self.entries.sort_unstable();
        let mut run = Vec::new();
        for bytes in self.entries.chunks(CHUNK_ENTRIES).map(|chunk| encode(&chunk)) {
            file.write_all_at(&bytes, self.written)?;
            let start = self.written;
            self.written += bytes.len() as u64;
            run.push((start..self.written, crc32fast::hash(&bytes)));
        }
        self.runs.push(run);
        self.entries.clear();
        Ok(())
    }

    fn chunk(&self, (place, checksum): &(Range<u64>, u32)) -> io::Result<Vec<Entry>> {
        let mut bytes = vec![0; (place.end - place.start) as usize];
        self.file.as_ref().expect("it has a run").read_exact_at(&mut bytes, place.start)?;
        // A changed key would turn into a proof that a transfer is absent.
        if crc32fast::hash(&bytes) != *checksum {
            return Err(io::Error::other("the disk has changed a scratch file of the index"));
        }
        borsh::from_slice(&bytes)
    }

    /// Sees to it that the archive has the epoch's index.
    ///
    /// # Panics
    /// Unless every body of the epoch was added.
    pub fn put_index(mut self) -> io::Result<Root> {
        let (id, first) = (self.id, self.archive.epochs().first_header(self.id.span.number));
        assert_eq!(first + self.blocks, id.end.height.next());
        if self.runs.is_empty() {
            self.entries.sort_unstable();
            return self.archive.put_index(id, self.entries.iter().copied().map(Ok));
        }
        self.spill()?;
        self.entries = Vec::new();
        let runs = self.runs.iter().map(|run| run.iter().map(|it| self.chunk(it)).flatten_ok());
        self.archive.put_index(id, merge(runs))
    }
}

/// Merges rising runs. An error comes out as soon as it is met.
pub(super) fn merge(
    runs: impl Iterator<Item = impl Iterator<Item = io::Result<Entry>>>,
) -> impl Iterator<Item = io::Result<Entry>> {
    runs.kmerge_by(|one, other| one.as_ref().ok() < other.as_ref().ok())
}
