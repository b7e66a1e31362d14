//! Snapshots and their increments: one file each, with a frame for each part, and one for each
//! [outline](Outliner).

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use fs_err::File;
use keyturn_chain::{Genesis, Height};
use keyturn_crypto::Hash;
use keyturn_storage::{Outliner, Part, PartFile, SnapshotDraft};
use parking_lot::Mutex;

use crate::file_set::FileSet;
use crate::frame::{damaged, is_damage};
use crate::frame_file::{FrameFile, Frames, Place};
use crate::layout::{Folder, INCREMENTS, SNAPSHOTS};
use crate::{cache, durable};

/// The newest snapshots are kept, so that a peer finds one that several nodes hold.
const KEPT: usize = 2;
/// This many older ones stay while they are being read. With no limit, a guest could fill the disk.
const KEPT_WHILE_SERVED: usize = 2;
const SERVED_FOR: Duration = Duration::from_secs(60);
/// How far the disk works ahead of a load.
const PARTS_AHEAD: u32 = 8;
/// A part that goes around the cache costs a sync of its own, which a shorter one is not worth.
const MIN_UNCACHED_BYTES: usize = 256 << 10;
/// An outline's key is that of its part and this, so that no peer can ask for it.
const OUTLINE: u64 = 1 << u32::BITS;

#[derive(Debug)]
pub(crate) struct Snapshots {
    files: FileSet,
    /// With the time of the last read.
    finished: Mutex<BTreeMap<Height, Option<Instant>>>,
    /// The heights of those that were set aside, also by an earlier process.
    damaged: Mutex<BTreeSet<u64>>,
    /// Every loaded part that is still in use holds a clone.
    in_use: Arc<()>,
}

/// It keeps its file open, and so on the disk.
#[derive(Debug)]
struct LoadedPart {
    place: Place,
    snapshots: Weak<Snapshots>,
    height: Height,
    _in_use: Arc<()>,
}

impl PartFile for LoadedPart {
    fn read_at(&self, bytes: &mut [u8], offset: u32) -> io::Result<()> {
        // A part is stored as a list of bytes, after its length.
        self.place.read_at(bytes, size_of::<u32>() as u64 + u64::from(offset))
    }

    fn check(&self) {
        let Some(error) = self.place.bytes().err() else { return };
        tracing::error!(%error, "cannot read accounts' keys");
        let Some(snapshots) = self.snapshots.upgrade() else { return };
        // Also for a bad sector, or each start would stop at the same key.
        let name = if is_damage(&error) { durable::damaged_name } else { unread_name };
        if let Err(error) = snapshots.set_aside_as(self.height, name) {
            tracing::error!(%error, "cannot set a snapshot aside");
        }
    }

    fn name(&self) -> Cow<'_, str> {
        self.place.path().to_string_lossy()
    }
}

/// The name of a snapshot that was set aside for a failed read, which may have been a passing fault.
fn unread_name(path: &Path) -> PathBuf {
    path.with_added_extension("unread").with_added_extension(durable::DAMAGED)
}

/// Gives those their names back that the disk now reads to the end. A load checks them like any other.
fn take_back_readable(folder: &Folder) -> io::Result<()> {
    for path in folder.damaged_numbers()?.into_iter().map(|number| folder.path(number)) {
        let aside = unread_name(&path);
        let read = || io::copy(&mut File::open(&aside)?, &mut io::sink());
        if !path.exists() && read().is_ok() {
            tracing::info!(path = %path.display(), "a snapshot that was set aside can be read again");
            durable::publish(&aside, &path)?;
        }
    }
    Ok(())
}

impl Snapshots {
    /// One above `tip` is ignored, since nothing proves it.
    pub fn open(folder: Folder, tip: Height) -> io::Result<Self> {
        let files = FileSet::open(folder, Frames::Dependent)?;
        take_back_readable(&files.folder)?;
        let damaged = Mutex::new(files.folder.damaged_numbers()?.into_iter().collect());
        let heights = files.folder.numbers()?.into_iter().map(Height);
        let finished = heights.filter(|&height| height <= tip).map(|height| (height, None));
        Ok(Self {
            finished: Mutex::new(finished.collect()),
            files,
            damaged,
            in_use: Arc::default(),
        })
    }

    pub fn heights(&self) -> Vec<Height> {
        self.finished.lock().keys().copied().collect()
    }

    /// The height after which bodies are needed to bring any kept snapshot up to date.
    pub fn oldest_kept(&self) -> Height {
        self.heights().into_iter().find(|&height| height > Height::GENESIS).unwrap_or_default()
    }

    pub fn part(&self, height: Height, index: u32) -> io::Result<Option<Vec<u8>>> {
        match self.finished.lock().get_mut(&height) {
            Some(last_read) => *last_read = Some(Instant::now()),
            None => return Ok(None),
        }
        let read = match self.files.get(height.0, index.into()) {
            // It was whole before it got its name, so no crash explains that.
            Ok(None) if self.files.is_torn(height.0)? => {
                Err(damaged(&self.files.folder.path(height.0), "its end is damaged"))
            }
            read => read,
        };
        if read.as_ref().is_err_and(is_damage) {
            self.set_aside(height)?;
        }
        read
    }

    /// [`Self::part`], for a load that reads them all in order.
    ///
    /// It frees the system's copies of this snapshot and the older ones as it goes, and the state
    /// then grows into that memory. On a virtual machine, any other can cost ten times as much.
    /// That ends once the state keeps keys in a part, since it will read them from there.
    pub fn load_part(self: &Arc<Self>, height: Height, index: u32) -> io::Result<Option<Part>> {
        let place = |index: u32| self.files.place(height.0, index.into());
        if index == 0 {
            let older = self.heights().into_iter().filter(|&it| self.is_own(it) && it < height);
            older.for_each(|it| cache::evict_file(&self.files.folder.path(it.0)));
        }
        place(index.saturating_add(PARTS_AHEAD))?.inspect(Place::read_ahead);
        let Some((bytes, place)) = self.part(height, index)?.zip(place(index)?) else {
            return Ok(None);
        };
        if Arc::strong_count(&self.in_use) == 1 && self.is_own(height) {
            place.evict_up_to_here();
        }
        Ok(Some(self.loaded(height, place, bytes)))
    }

    /// The outline of a part. A damaged one is as good as none, since the part holds the same.
    pub fn load_outline(self: &Arc<Self>, height: Height, index: u32) -> io::Result<Option<Part>> {
        if !self.finished.lock().contains_key(&height) {
            return Ok(None);
        }
        let place = |key: u64| self.files.place(height.0, key);
        let key = OUTLINE + u64::from(index);
        // Outlines are short, and far apart.
        place(key + u64::from(4 * PARTS_AHEAD))?.inspect(Place::read_ahead);
        let Some((outline, part)) = place(key)?.zip(place(index.into())?) else { return Ok(None) };
        match outline.value() {
            Err(error) if is_damage(&error) => Ok(None),
            bytes => Ok(Some(self.loaded(height, part, bytes?))),
        }
    }

    fn loaded(self: &Arc<Self>, height: Height, place: Place, bytes: Vec<u8>) -> Part {
        let (snapshots, _in_use) = (Arc::downgrade(self), self.in_use.clone());
        Part { bytes, file: Some(Arc::new(LoadedPart { place, snapshots, height, _in_use })) }
    }

    /// The nodes of a test network share one file of genesis accounts, by hard links.
    fn is_own(&self, height: Height) -> bool {
        self.files.folder.path(height.0).metadata().is_ok_and(|file| file.nlink() == 1)
    }

    /// If it `is_uncached` it is cheaper to write, and a restart must read it from the disk.
    pub fn draft(
        self: &Arc<Self>,
        height: Height,
        is_uncached: bool,
    ) -> io::Result<SnapshotWriter> {
        // Two drafts of one height may exist at once: one taken, and one fetched.
        let path = self.files.folder.draft_path(height.0);
        let file = FrameFile::open(&path, self.files.folder.preamble, true)?;
        let is_increment = self.files.folder.dir.ends_with(INCREMENTS.0);
        Ok(SnapshotWriter {
            snapshots: Arc::clone(self),
            height,
            path,
            file,
            parts: 0,
            outliner: if is_increment { Outliner::of_increment() } else { Outliner::of_snapshot() },
            is_uncached,
        })
    }

    /// Stops using one that is unusable. Its file stays, since no peer may have the same.
    pub fn set_aside(&self, height: Height) -> io::Result<()> {
        self.set_aside_as(height, durable::damaged_name)
    }

    fn set_aside_as(&self, height: Height, name: fn(&Path) -> PathBuf) -> io::Result<()> {
        if self.finished.lock().remove(&height).is_none() {
            return Ok(());
        }
        let path = self.files.folder.path(height.0);
        tracing::warn!(path = %path.display(), "setting an unusable snapshot aside");
        self.damaged.lock().insert(height.0);
        self.files.set_aside(height.0, &name(&path))
    }

    /// The former name of the newest one that was set aside, if it is of `height` or later.
    pub fn set_aside_from(&self, height: Height) -> Option<PathBuf> {
        self.damaged.lock().range(height.0..).next_back().map(|&it| self.files.folder.path(it))
    }

    fn remove(&self, height: Height) -> io::Result<()> {
        self.finished.lock().remove(&height);
        self.files.remove(height.0)
    }

    /// Removes all but the newest, and that too unless it is above `height`.
    pub fn keep_newest_above(&self, height: Height) -> io::Result<()> {
        let mut heights = self.heights();
        heights.pop_if(|newest| *newest > height);
        heights.into_iter().try_for_each(|old| self.remove(old))
    }

    pub fn prune(&self) -> io::Result<()> {
        let finished = self.finished.lock().clone();
        let mut spared = 0;
        for (&height, last_read) in finished.range(Height(1)..).rev().skip(KEPT) {
            let is_served = last_read.is_some_and(|time| time.elapsed() < SERVED_FOR);
            if is_served && spared < KEPT_WHILE_SERVED {
                spared += 1;
            } else {
                self.remove(height)?;
            }
        }
        Ok(())
    }
}

/// Its file is synced every few megabytes as it grows. That paces the writer, and a vote's sync
/// never waits behind more.
pub(crate) struct SnapshotWriter {
    snapshots: Arc<Snapshots>,
    height: Height,
    path: PathBuf,
    file: FrameFile,
    parts: u64,
    outliner: Outliner,
    is_uncached: bool,
}

impl SnapshotDraft for SnapshotWriter {
    fn append(&mut self, part: &[u8]) -> io::Result<()> {
        // It comes first, so that a file which is cut short lacks a part.
        if let Some(outline) = self.outliner.outline(part) {
            self.file.append(OUTLINE + self.parts, &outline)?;
        }
        if self.is_uncached && part.len() >= MIN_UNCACHED_BYTES {
            self.file.append_uncached(self.parts, part)?;
        } else {
            self.file.append(self.parts, part)?;
        }
        self.parts += 1;
        Ok(())
    }

    fn finish(mut self: Box<Self>) -> io::Result<()> {
        self.file.sync()?;
        let (Snapshots { files, finished, .. }, number) = (&*self.snapshots, self.height.0);
        files.replace(number, || durable::publish(&self.path, &files.folder.path(number)))?;
        finished.lock().insert(self.height, None);
        Ok(())
    }
}

impl Drop for SnapshotWriter {
    fn drop(&mut self) {
        durable::discard(&self.path);
    }
}

/// Starts the snapshot of height 0 in a data directory or archive that is not in use.
pub(crate) fn draft_genesis(root: &Path, network: Hash) -> io::Result<Box<dyn SnapshotDraft>> {
    let snapshots =
        Arc::new(Snapshots::open(Folder::new(root, network, SNAPSHOTS), Height::GENESIS)?);
    Ok(Box::new(snapshots.draft(Height::GENESIS, false)?))
}

/// Writes the parts of the snapshot of height 0 into the data directory of a node that is stopped.
pub fn write_genesis_accounts(
    data: &Path,
    genesis: &Genesis,
    parts: impl IntoIterator<Item = Vec<u8>>,
) -> io::Result<()> {
    let mut draft = draft_genesis(data, genesis.hash())?;
    parts.into_iter().try_for_each(|part| draft.append(&part))?;
    draft.finish()
}

/// Gives the data directory `to` the snapshot of height 0 from `from`, as a hard link if it can.
pub fn link_genesis_accounts(from: &Path, to: &Path) -> io::Result<()> {
    // No path depends on the network.
    let [from, to] = [from, to].map(|data| Folder::new(data, Hash([0; 32]), SNAPSHOTS));
    to.prepare()?;
    let (from, to) = (from.path(0), to.path(0));
    let draft = to.with_extension(durable::DRAFT);
    if fs_err::hard_link(&from, &draft).is_err() {
        fs_err::copy(&from, &draft)?;
        File::open(&draft)?.sync_data()?;
    }
    durable::publish(&draft, &to)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_of_any_length_read_back_from_a_snapshot_that_went_around_the_cache() {
        let data = tempfile::tempdir().unwrap();
        let folder = || Folder::new(data.path(), Hash([7; 32]), SNAPSHOTS);
        let open = || Arc::new(Snapshots::open(folder(), Height(1)).unwrap());
        let lengths = [MIN_UNCACHED_BYTES + 1, 10, 1 << 20, 3_000_001, 0, MIN_UNCACHED_BYTES];
        let parts = lengths.map(|len| Vec::from_iter((0..len).map(|at| (at % 251) as u8)));
        let mut draft = Box::new(open().draft(Height(1), true).unwrap());
        parts.iter().for_each(|part| draft.append(part).unwrap());
        draft.finish().unwrap();
        let snapshots = open();
        assert!((0..).map_while(|index| snapshots.part(Height(1), index).unwrap()).eq(parts));
    }

    #[test]
    fn a_snapshot_whose_keys_cannot_be_read_is_set_aside_until_a_start_can_read_it() {
        let (data, height) = (tempfile::tempdir().unwrap(), Height(1));
        let folder = || Folder::new(data.path(), Hash([7; 32]), SNAPSHOTS);
        let open = || Arc::new(Snapshots::open(folder(), height).unwrap());
        let snapshots = open();
        let mut draft = Box::new(snapshots.draft(height, false).unwrap());
        draft.append(b"keys").and_then(|()| draft.finish()).unwrap();
        let place = snapshots.files.require(height.0, 0).unwrap();
        for (place, kept) in [(place.clone(), 1), (place.unreadable(), 0)] {
            snapshots.loaded(height, place, Vec::new()).file.unwrap().check();
            assert_eq!(snapshots.heights().len(), kept);
        }

        // A directory stands in for a file with a bad sector: it opens, and fails each read.
        let (aside, good) =
            (&folder().damaged_paths(height.0).unwrap()[0], data.path().join("good"));
        fs_err::rename(aside, &good).and_then(|()| fs_err::create_dir(aside)).unwrap();
        assert_eq!(open().heights(), []);
        assert_eq!(open().set_aside_from(height), Some(folder().path(height.0)));

        fs_err::remove_dir(aside).and_then(|()| fs_err::rename(&good, aside)).unwrap();
        assert_eq!(open().part(height, 0).unwrap(), Some(b"keys".to_vec()));
        assert_eq!(open().set_aside_from(height), None);
    }
}
