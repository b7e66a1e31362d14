//! Snapshots and their increments: one file each, with a frame for each part. One whose parts name
//! accounts' keys ends with the list of their files.

mod download;
mod recent;
mod returning;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use fs_err::File;
use keyturn_chain::{Genesis, Height};
use keyturn_crypto::Hash;
use keyturn_storage::{
    HeldRuns, KeyDisk, KeyStore, NamedFiles, SnapshotDraft, named_files, snapshot_parts,
};
use parking_lot::Mutex;

pub(crate) use self::download::Download;
pub(crate) use self::recent::Recent;
use self::recent::Sharing;
use crate::file_set::FileSet;
use crate::frame::{damaged, is_damage};
use crate::frame_file::{FrameFile, Frames, Place};
use crate::key_files::KeyFiles;
use crate::layout::{Folder, SNAPSHOTS};
use crate::{cache, durable};

/// The newest snapshots are kept, so that a peer finds one that several nodes hold.
const KEPT: usize = 2;
/// This many older ones stay while they are being read. With no limit, a guest could fill the disk.
const KEPT_WHILE_SERVED: usize = 2;
const SERVED_FOR: Duration = Duration::from_secs(60);
/// How far the disk works ahead of a load, and the freeing of the system's copies stays behind it.
const PARTS_AHEAD: u32 = 64;
const PARTS_BEHIND: u32 = 16;
/// A part that goes around the cache costs a sync of its own, which a shorter one is not worth.
const MIN_UNCACHED_BYTES: usize = 256 << 10;
/// Is added to the key of a part that names keys, so that release 0.3 neither loads nor serves it.
/// That release has other frames from `1 << 32` on, which nothing reads any more.
const NAMING: u64 = 2 << u32::BITS;
/// The key of the list of files.
const KEY_FILES: u64 = 3 << u32::BITS;

fn frame_key(index: u32, key_files: &BTreeSet<u32>) -> u64 {
    u64::from(index) + if key_files.is_empty() { 0 } else { NAMING }
}

/// Whether a file with these `keys` has a `first` part, and all that this lists.
fn has_every_part(keys: &[u64], first: Option<Place>) -> io::Result<bool> {
    let Some(first) = first else { return Ok(false) };
    let has = |index| [index, NAMING + index].iter().any(|key| keys.binary_search(key).is_ok());
    Ok((0..snapshot_parts(&first.value::<Vec<u8>>()?).unwrap_or(0).into()).all(has))
}

/// The accounts' keys that parts may name.
#[derive(Debug, Clone)]
pub(crate) struct Keys {
    pub store: Arc<KeyStore>,
    pub files: Arc<KeyFiles>,
}

#[derive(Debug)]
pub(crate) struct Snapshots {
    pub files: FileSet,
    /// With the time of the last read.
    finished: Mutex<BTreeMap<Height, Option<Instant>>>,
    /// The heights of those that were set aside, also by an earlier process.
    damaged: Mutex<BTreeSet<u64>>,
    /// `None` where only whole parts are written.
    keys: Option<Keys>,
    /// The files of keys that each names, as far as that has been read.
    key_files: Mutex<BTreeMap<u64, BTreeSet<u32>>>,
    /// With the index of the part that is the manifest. `None` where every part holds its own references.
    recent: Option<(Arc<Recent>, u32)>,
    /// Every unfinished one holds a clone.
    drafts: Arc<()>,
}

impl Snapshots {
    /// One above `tip` is ignored, since nothing proves it.
    pub fn open(folder: Folder, tip: Height, keys: Option<Keys>) -> io::Result<Self> {
        let files = FileSet::open(folder, Frames::Dependent)?;
        let damaged = Mutex::new(files.folder.damaged_numbers()?.into_iter().collect());
        let heights = files.folder.numbers()?.into_iter().map(Height);
        let finished = heights.filter(|&height| height <= tip).map(|height| (height, None));
        Ok(Self {
            finished: Mutex::new(finished.collect()),
            files,
            damaged,
            keys,
            key_files: Mutex::default(),
            recent: None,
            drafts: Arc::default(),
        })
    }

    /// Has them keep long windows of references in `recent`.
    pub fn sharing(self, recent: Arc<Recent>, manifest_at: u32) -> Self {
        Self { recent: Some((recent, manifest_at)), ..self }
    }

    pub fn folder(&self) -> PathBuf {
        self.files.folder.dir.clone()
    }

    pub fn heights(&self) -> Vec<Height> {
        self.finished.lock().keys().copied().collect()
    }

    /// The height after which bodies are needed to bring any kept snapshot up to date.
    pub fn oldest_kept(&self) -> Height {
        self.heights().into_iter().find(|&height| height > Height::GENESIS).unwrap_or_default()
    }

    /// The height below which every snapshot would be pruned, whether or not it is in its place.
    pub fn superseded_below(&self) -> Height {
        self.heights().into_iter().nth_back(KEPT - 1).unwrap_or_default()
    }

    fn place(&self, height: Height, index: u32) -> io::Result<Option<Place>> {
        let whole = self.files.place(height.0, index.into())?;
        Ok(whole.or(self.files.place(height.0, NAMING + u64::from(index))?))
    }

    /// A part with all of its keys.
    pub fn part(&self, height: Height, index: u32) -> io::Result<Option<Vec<u8>>> {
        self.note_use(height);
        self.read(height, index, |part| match &self.keys {
            Some(keys) => keys.store.expand(part),
            None => Ok(part),
        })
    }

    /// A part as it was stored. Reading it so does not keep an old snapshot from being pruned.
    pub fn stored_part(&self, height: Height, index: u32) -> io::Result<Option<Vec<u8>>> {
        self.read(height, index, Ok)
    }

    fn note_use(&self, height: Height) {
        self.finished
            .lock()
            .entry(height)
            .and_modify(|last_read| *last_read = Some(Instant::now()));
    }

    fn read(
        &self,
        height: Height,
        index: u32,
        finish: impl FnOnce(Vec<u8>) -> io::Result<Vec<u8>>,
    ) -> io::Result<Option<Vec<u8>>> {
        if !self.finished.lock().contains_key(&height) {
            return Ok(None);
        }
        let read = self.place(height, index).and_then(|place| match place {
            // It was whole before it got its name, so no crash explains that.
            None if self.is_cut(height)? => {
                Err(damaged(&self.files.folder.path(height.0), "its end is damaged"))
            }
            place => place.map(|place| finish(self.with_references(place.list()?)?)).transpose(),
        });
        if read.as_ref().is_err_and(is_damage) {
            self.set_aside(height)?;
        }
        read
    }

    pub fn held_runs(&self) -> HeldRuns {
        self.recent.as_ref().map(|(recent, _)| recent.held()).unwrap_or_default()
    }

    fn with_references(&self, part: Vec<u8>) -> io::Result<Vec<u8>> {
        match &self.recent {
            Some((recent, _)) => recent.expand(part),
            None => Ok(part),
        }
    }

    /// One that was pruned meanwhile is not.
    fn is_cut(&self, Height(number): Height) -> io::Result<bool> {
        let is_whole = !self.files.is_torn(number)?
            && has_every_part(&self.files.keys(number)?, self.files.place(number, 0)?)?;
        Ok(!is_whole && self.finished.lock().contains_key(&Height(number)))
    }

    /// A part as it was stored, for a load that reads them all in order.
    ///
    /// It frees the system's copies of this snapshot and the older ones as it goes, and the state
    /// then grows into that memory. On a virtual machine, any other can cost ten times as much.
    pub fn load_part(&self, height: Height, index: u32) -> io::Result<Option<Vec<u8>>> {
        if index == 0 {
            let older = self.heights().into_iter().filter(|&it| self.is_own(it) && it < height);
            older.for_each(|it| cache::evict_file(&self.files.folder.path(it.0)));
        }
        let ahead = if index == 0 { 1 } else { index.saturating_add(PARTS_AHEAD) };
        for later in ahead..=index.saturating_add(PARTS_AHEAD) {
            self.place(height, later)?.inspect(Place::read_ahead);
        }
        self.note_use(height);
        let part = self.stored_part(height, index)?;
        // Other cores may still be reading the last few.
        if index.is_multiple_of(PARTS_BEHIND) && self.is_own(height) {
            self.place(height, index.saturating_sub(PARTS_BEHIND))?
                .inspect(Place::evict_up_to_here);
        }
        Ok(part)
    }

    /// Adds the files of keys that any of them names. One above the tip counts too, since mended
    /// headers bring it back.
    pub fn add_key_files(&self, named: &mut NamedFiles) -> io::Result<()> {
        named.may_be_more |= Arc::strong_count(&self.drafts) > 1;
        let mut known = self.key_files.lock();
        let numbers = self.files.folder.numbers()?;
        known.retain(|number, _| numbers.contains(number));
        for number in numbers {
            match known.get(&number).cloned().map_or_else(|| self.read_key_files(number), Ok) {
                Err(error) if is_damage(&error) => self.set_aside(Height(number))?,
                // It may be readable later, or by a later release.
                Err(_) => named.may_be_more = true,
                Ok(files) => {
                    if let Some(keys) = &self.keys {
                        keys.files.needs.lock().note_named(&files, Height(number));
                    }
                    named.files.extend(&*known.entry(number).or_insert(files));
                }
            }
        }
        Ok(())
    }

    fn read_key_files(&self, number: u64) -> io::Result<BTreeSet<u32>> {
        match self.files.keys(number)?.last() {
            Some(NAMING..) => self.files.require(number, KEY_FILES)?.value(),
            _ => Ok(BTreeSet::new()),
        }
    }

    /// Sets those aside that name a lost file of keys.
    pub fn set_aside_naming(&self, file: u32) -> io::Result<()> {
        let known = self.key_files.lock().clone();
        for (height, _) in known.into_iter().filter(|it| it.1.contains(&file)) {
            self.keys.iter().for_each(|keys| keys.files.note_failed(file));
            self.set_aside(Height(height))?;
        }
        Ok(())
    }

    /// Makes the `file` at `path`, which has every part, a finished one.
    fn publish(
        &self,
        height: Height,
        (file, path): (&mut FrameFile, &Path),
        key_files: &BTreeSet<u32>,
    ) -> io::Result<()> {
        if !key_files.is_empty() {
            let keys = self.keys.as_ref().expect("parts name only their store's keys");
            keys.store.sync(key_files)?;
            let mut needs = keys.files.needs.lock();
            needs.note_named(key_files, height);
            needs.save()?;
            file.append(KEY_FILES, key_files)?;
        }
        file.sync()?;
        let mut known = self.key_files.lock();
        self.files
            .replace(height.0, || durable::publish(path, &self.files.folder.path(height.0)))?;
        known.insert(height.0, key_files.clone());
        self.finished.lock().insert(height, None);
        Ok(())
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
        Ok(SnapshotWriter {
            snapshots: Arc::clone(self),
            height,
            path,
            file,
            parts: 0,
            key_files: BTreeSet::new(),
            sharing: self.recent.clone().map(Sharing::new),
            _draft: self.drafts.clone(),
            is_uncached,
        })
    }

    /// Stops using one that is unusable. Its file stays, since no peer may have the same.
    pub fn set_aside(&self, height: Height) -> io::Result<()> {
        if self.finished.lock().remove(&height).is_none() {
            return Ok(());
        }
        let path = self.files.folder.path(height.0);
        tracing::warn!(path = %path.display(), "setting an unusable snapshot aside");
        crate::frame::count_damage();
        self.damaged.lock().insert(height.0);
        self.recent.iter().for_each(|(recent, _)| recent.doubt_all());
        self.files.set_aside(height.0, &durable::damaged_name(&path))
    }

    /// If one of `height` or later is still set aside, the file of references that has cost it, or else
    /// the former name of the newest.
    pub fn cause_of_loss_from(&self, height: Height) -> Option<PathBuf> {
        let (held, damaged) = (self.heights(), self.damaged.lock());
        let newest = damaged.range(height.0..).rfind(|&&it| !held.contains(&Height(it)))?;
        let failed = self.recent.as_ref().and_then(|(recent, _)| recent.failed());
        Some(failed.unwrap_or(self.files.folder.path(*newest)))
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
        let oldest = self.oldest_kept().min(self.superseded_below());
        self.recent.iter().for_each(|(recent, _)| recent.prune_for(oldest));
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
    parts: u32,
    key_files: BTreeSet<u32>,
    sharing: Option<Sharing>,
    _draft: Arc<()>,
    is_uncached: bool,
}

impl SnapshotDraft for SnapshotWriter {
    fn held_runs(&self) -> HeldRuns {
        self.snapshots.held_runs()
    }

    fn append(&mut self, part: &[u8]) -> io::Result<()> {
        let names =
            self.sharing.as_mut().map(|it| it.take(self.parts, part)).transpose()?.flatten();
        let part = names.as_deref().unwrap_or(part);
        let key_files = named_files(part);
        let key = frame_key(self.parts, &key_files);
        self.key_files.extend(key_files);
        if self.is_uncached && part.len() >= MIN_UNCACHED_BYTES {
            self.file.append_uncached(key, part)?;
        } else {
            self.file.append(key, part)?;
        }
        self.parts += 1;
        Ok(())
    }

    fn finish(mut self: Box<Self>) -> io::Result<()> {
        let Self { snapshots, height, path, file, key_files, sharing, .. } = &mut *self;
        if !sharing.as_ref().map_or(Ok(true), Sharing::sync)? {
            tracing::warn!(%height, "leaving out a snapshot, since some of its references are damaged");
            return Ok(());
        }
        snapshots.publish(*height, (file, path), key_files)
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
        Arc::new(Snapshots::open(Folder::new(root, network, SNAPSHOTS), Height::GENESIS, None)?);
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
        let open = || Arc::new(Snapshots::open(folder(), Height(1), None).unwrap());
        let lengths = [MIN_UNCACHED_BYTES + 1, 10, 1 << 20, 3_000_001, 0, MIN_UNCACHED_BYTES];
        let parts = lengths.map(|len| Vec::from_iter((0..len).map(|at| (at % 251) as u8)));
        let mut draft = Box::new(open().draft(Height(1), true).unwrap());
        parts.iter().for_each(|part| draft.append(part).unwrap());
        draft.finish().unwrap();
        let snapshots = open();
        assert!((0..).map_while(|index| snapshots.part(Height(1), index).unwrap()).eq(parts));
    }

    #[test]
    fn the_outlines_in_a_snapshot_of_release_0_3_are_passed_over() {
        let data = tempfile::tempdir().unwrap();
        let folder = || Folder::new(data.path(), Hash([7; 32]), SNAPSHOTS);
        let open = || Arc::new(Snapshots::open(folder(), Height(1), None).unwrap());
        let mut draft = Box::new(open().draft(Height(1), false).unwrap());
        draft.file.append(1 << 32, &include_bytes!("../../../../golden/outline-1")[..]).unwrap();
        draft.append(b"keys").and_then(|()| draft.finish()).unwrap();
        let snapshots = open();
        snapshots.add_key_files(&mut NamedFiles::default()).unwrap();
        assert_eq!(snapshots.load_part(Height(1), 0).unwrap(), Some(b"keys".to_vec()));
    }
}
