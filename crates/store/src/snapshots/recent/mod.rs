//! The recent references that snapshots share (journal/recent-references.md).
//!
//! Under load, a window of references is most of a snapshot, and two snapshots have nearly the same. So
//! each run of them is written once, and a part of a snapshot or an increment that would hold runs has
//! [`MARK`] and their digests.
//! Every read gets the part as it would have been. Since one lost run would cost all snapshots, each has
//! a spare in a second folder.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use borsh::BorshDeserialize;
use keyturn_chain::{Height, LogKey, Place, decode, encode};
use keyturn_crypto::ProtocolVersion;
use keyturn_storage::{HeldRuns, Manifest, RunDigest};
use parking_lot::Mutex;

use crate::file_set::FileSet;
use crate::frame::{damaged, is_damage};
use crate::frame_file::Frames;
use crate::layout::Folder;

/// No other part starts with this.
const MARK: [u8; 8] = [0xfe; 8];
const BLOCKS_A_FILE: u64 = 64;
/// A shorter window costs little, and stays in each snapshot.
const LEAST_SHARED_BYTES: usize = 64 << 20;

#[derive(Debug)]
pub(crate) struct Recent {
    /// The files that are read, and their spares.
    copies: [FileSet; 2],
    window_blocks: u64,
    least_shared_bytes: usize,
    /// The runs that this process has written or read, by their keys.
    intact: Mutex<BTreeMap<u64, RunDigest>>,
    /// The number of the first file that the last pruning has left.
    pruned_below: Mutex<u64>,
    /// The last file that has failed with its spare.
    failed: Mutex<Option<u64>>,
}

/// The numbers of a run's file and frame. No block has 2^24 transfers.
fn address(&RunDigest { first: Place { height, position }, .. }: &RunDigest) -> (u64, u64) {
    (height.0 / BLOCKS_A_FILE, height.0 << 24 | u64::from(position))
}

impl Recent {
    pub fn open(folders: [Folder; 2], window_blocks: u64) -> Self {
        let copies = folders.map(|folder| FileSet::unprepared(folder, Frames::Independent));
        let (intact, pruned_below, failed) = Default::default();
        let least_shared_bytes = LEAST_SHARED_BYTES;
        Self { copies, window_blocks, least_shared_bytes, intact, pruned_below, failed }
    }

    /// The file whose damage has cost a snapshot.
    pub fn failed(&self) -> Option<PathBuf> {
        self.failed.lock().map(|number| self.copies[0].folder.path(number))
    }

    pub(super) fn held(&self) -> HeldRuns {
        self.intact.lock().values().copied().collect()
    }

    /// Has the next snapshot compare each run with its frame, and so mend what is damaged.
    pub(super) fn doubt_all(&self) {
        self.intact.lock().clear();
    }

    /// A stored part, with the runs that it names.
    pub(super) fn expand(&self, part: Vec<u8>) -> io::Result<Vec<u8>> {
        let Some(names) = part.strip_prefix(&MARK) else { return Ok(part) };
        let runs: Vec<RunDigest> =
            decode(names).map_err(|it| damaged(&self.copies[0].folder.dir, it))?;
        let mut part = encode(&(runs.len() as u32));
        for run in runs {
            part.extend(run.count.to_le_bytes());
            part.extend_from_slice(self.frame(run)?.get(size_of::<u32>()..).unwrap_or_default());
        }
        Ok(part)
    }

    /// One that only the spare gives does not count as intact, so the next snapshot writes it again.
    fn frame(&self, run: RunDigest) -> io::Result<Vec<u8>> {
        let (number, key) = address(&run);
        let read = |files: &FileSet| files.require(number, key)?.bytes();
        match read(&self.copies[0]) {
            Err(error) if is_damage(&error) => {
                self.intact.lock().remove(&key);
                tracing::warn!(%error, "reading the spare of a run of recent references");
                read(&self.copies[1]).map_err(|spare| match is_damage(&spare) {
                    true => {
                        *self.failed.lock() = Some(number);
                        error
                    }
                    false => spare,
                })
            }
            read => read.inspect(|_| _ = self.intact.lock().insert(key, run)),
        }
    }

    fn put(&self, run: &RunDigest, references: &[u8]) -> io::Result<()> {
        let (number, key) = address(run);
        for files in &self.copies {
            match files.append(number, key, references) {
                Err(error) if is_damage(&error) => {
                    tracing::warn!(%error, "replacing a damaged file of recent references");
                    self.doubt_all();
                    files.remove(number)?;
                    files.append(number, key, references)?;
                }
                appended => appended?,
            }
        }
        self.intact.lock().insert(key, *run);
        Ok(())
    }

    /// Removes the files that no snapshot from the height `oldest` on needs.
    pub(super) fn prune_for(&self, oldest: Height) {
        let (first, mut pruned_below) =
            (oldest.back(self.window_blocks).0 / BLOCKS_A_FILE, self.pruned_below.lock());
        if first <= *pruned_below {
            return;
        }
        self.intact.lock().retain(|_, run| address(run).0 >= first);
        let prune = |files: &FileSet| {
            let mut old = files.folder.numbers()?.into_iter().filter(|it| *it < first);
            old.try_for_each(|it| files.remove(it))
        };
        // Listing takes a file descriptor, and a shortage of those must not stop the node.
        match self.copies.iter().try_for_each(prune) {
            Ok(()) => *pruned_below = first,
            Err(error) => tracing::warn!(%error, "cannot prune recent references"),
        }
    }
}

/// Takes the runs out of the parts of one snapshot that is being written.
#[derive(Debug)]
pub(super) struct Sharing {
    recent: Arc<Recent>,
    /// The index of the part that is the manifest.
    manifest_at: u32,
    /// By the index of their part.
    runs: BTreeMap<u32, Vec<RunDigest>>,
    is_worth_it: bool,
    named: Vec<RunDigest>,
}

impl Sharing {
    pub fn new((recent, manifest_at): (Arc<Recent>, u32)) -> Self {
        Self { recent, manifest_at, runs: BTreeMap::new(), is_worth_it: false, named: Vec::new() }
    }

    /// What is stored in the place of a `part`, unless that is stored as it is. A download that is
    /// resumed shows it some parts twice.
    pub fn take(&mut self, index: u32, mut part: &[u8]) -> io::Result<Option<Vec<u8>>> {
        if index == self.manifest_at
            && let Ok(manifest) = decode::<Manifest>(part)
        {
            self.runs =
                manifest.runs_by_part().map(|(at, runs)| (index + at, runs.to_vec())).collect();
            let count: usize = self.runs.values().flatten().map(|run| run.count as usize).sum();
            // Up to version 6 a node may go back to release 0.4, which reads only whole snapshots.
            self.is_worth_it = manifest.version() > ProtocolVersion::V6
                && count * size_of::<LogKey>() >= self.recent.least_shared_bytes;
        }
        let Some(runs) = self.runs.get(&index) else { return Ok(None) };
        let lists = (0..u32::deserialize(&mut part)?).map(|_| {
            let bytes = u32::deserialize(&mut part)? as usize * size_of::<LogKey>();
            part.split_off(..bytes).ok_or(io::ErrorKind::UnexpectedEof.into())
        });
        let lists = lists.collect::<io::Result<Vec<_>>>()?;
        // An increment has only the runs after its base.
        let runs = &runs[runs.len().saturating_sub(lists.len())..];
        if !self.is_worth_it && !lists.iter().any(|list| list.is_empty()) {
            return Ok(None);
        }
        if self.named.is_empty() {
            self.recent.copies.iter().try_for_each(|files| files.folder.prepare())?;
        }
        for (run, list) in runs.iter().zip(lists).filter(|(_, list)| !list.is_empty()) {
            self.recent.put(run, list)?;
        }
        self.named.extend(runs);
        Ok(Some(encode(&(MARK, runs))))
    }

    /// Makes the runs durable, and says whether all that the parts name are there.
    pub fn sync(&self) -> io::Result<bool> {
        // With the lock, a download and a draft that end together each wait for the other's files.
        let intact = self.recent.intact.lock();
        self.recent.copies.iter().try_for_each(FileSet::sync)?;
        Ok(self.named.iter().all(|run| intact.get(&address(run).1) == Some(run)))
    }
}

#[cfg(test)]
mod tests;
