//! The headers, seals and roots of the epochs that have ended. They are never pruned.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::BorshDeserialize;
use keyturn_chain::{Certificate, Epochs, HeaderRun, StoredHeader};
use keyturn_crypto::Hash;
use keyturn_storage::EpochStart;
use parking_lot::{Mutex, RwLock};

use super::fence::FENCE_NUMBER;
use crate::file_set::FileSet;
use crate::frame::{Preamble, is_damage};
use crate::frame_file::Frames;
use crate::layout::{Folder, SEALED};
use crate::small_files::Cache;

/// A file holds whole epochs of about this many blocks in all, so that a node that syncs makes few
/// files however short the epochs are.
const FILE_BLOCKS: u64 = 1 << 18;

/// The frames of an epoch, in the order of writing. The last makes it count.
#[derive(Clone, Copy)]
enum Part {
    Headers,
    Seal,
    StartAndRoot,
}

pub(super) const PARTS: u64 = 3;

pub(super) fn file_epochs(epochs: Epochs) -> u64 {
    FILE_BLOCKS.div_ceil(epochs.0)
}

fn key(epoch: u64, part: Part) -> u64 {
    epoch * PARTS + part as u64
}

/// The roots of the epochs that are held.
#[derive(Debug, Default)]
struct Roots {
    first: u64,
    roots: VecDeque<Hash>,
}

#[derive(Debug)]
pub(super) struct Sealed {
    pub files: FileSet,
    file_epochs: u64,
    roots: RwLock<Roots>,
    cache: Cache<Hash>,
    damaged: Mutex<BTreeSet<u64>>,
}

impl Sealed {
    /// `first` is the epoch after the store's gap, or 0.
    /// Damage to an epoch below `mendable` does not end the chain, if its root is still known.
    pub fn open(
        data: &Path,
        network: Hash,
        epochs: Epochs,
        first: u64,
        mendable: u64,
    ) -> io::Result<Self> {
        let preamble = Preamble::new(*b"root", network);
        let cache = Cache::open(&data.join("roots.cache"), preamble, size_of::<Hash>())?;
        let rootless = cache.read().map(|root| (first..mendable).find(|&it| root(it).is_none()))?;
        let frames = Frames::DependentFrom(key(rootless.unwrap_or(mendable), Part::Headers));
        let files = FileSet::open(Folder::new(data, network, SEALED), frames)?;
        let mut end = first;
        for number in files.folder.numbers()?.into_iter().filter(|&it| it != FENCE_NUMBER).rev() {
            let keys = files.recover(number)?;
            if let Some(key) = keys.iter().rfind(|&key| key % PARTS == Part::StartAndRoot as u64) {
                end = end.max(key / PARTS + 1);
                break;
            }
        }
        let sealed = Self {
            files,
            file_epochs: file_epochs(epochs),
            roots: RwLock::new(Roots { first: end, roots: VecDeque::new() }),
            cache,
            damaged: Mutex::default(),
        };
        sealed.hold_from(first).map(|()| sealed)
    }

    /// Also holds the epochs from `first` on that its files have below those held.
    pub fn hold_from(&self, first: u64) -> io::Result<()> {
        let cached = self.cache.read()?;
        for epoch in (first..self.first()).rev() {
            let root = match cached(epoch) {
                Some(root) => root,
                None => {
                    let (_, root) = self.start_and_root(epoch)?;
                    self.cache.write(epoch, &root).map(|()| root)?
                }
            };
            self.prepend_root(root);
        }
        Ok(())
    }

    /// Holds no epoch, and takes `epoch` for the next.
    pub fn skip_to(&self, epoch: u64) {
        *self.roots.write() = Roots { first: epoch, roots: VecDeque::new() };
        self.damaged.lock().clear();
    }

    pub fn first(&self) -> u64 {
        self.roots.read().first
    }

    /// The epoch after the last that has ended.
    pub fn end(&self) -> u64 {
        let held = self.roots.read();
        held.first + held.roots.len() as u64
    }

    /// The file that `epoch` belongs in.
    pub fn path(&self, epoch: u64) -> PathBuf {
        self.files.folder.path(epoch / self.file_epochs)
    }

    /// The first epoch that is held, and the roots from its own on.
    pub fn roots(&self) -> (u64, Vec<Hash>) {
        let held = self.roots.read();
        (held.first, held.roots.iter().copied().collect())
    }

    fn read<T: BorshDeserialize>(&self, epoch: u64, part: Part) -> io::Result<T> {
        let place = self.files.require(epoch / self.file_epochs, key(epoch, part));
        let read = place.and_then(|place| place.value());
        if read.as_ref().is_err_and(is_damage) && self.damaged.lock().insert(epoch) {
            let path = self.path(epoch);
            tracing::warn!(path = %path.display(), epoch, "a stored epoch is damaged, so peers are asked for it");
            crate::frame::count_damage();
        }
        read
    }

    pub fn damaged_epoch(&self) -> Option<u64> {
        self.damaged.lock().first().copied()
    }

    pub fn headers(&self, epoch: u64) -> io::Result<Vec<StoredHeader>> {
        self.read(epoch, Part::Headers)
    }

    pub fn seal(&self, epoch: u64) -> io::Result<Certificate> {
        self.read(epoch, Part::Seal)
    }

    pub fn start_and_root(&self, epoch: u64) -> io::Result<(EpochStart, Hash)> {
        self.read(epoch, Part::StartAndRoot)
    }

    pub fn append(
        &self,
        start: EpochStart,
        headers: &[StoredHeader],
        seal: &Certificate,
        root: Hash,
    ) -> io::Result<()> {
        let epoch = self.end();
        if epoch.is_multiple_of(self.file_epochs) {
            // A start looks only at the newest file, so all before it must be durable.
            self.files.sync()?;
        }
        let file = epoch / self.file_epochs;
        self.files.append(file, key(epoch, Part::Headers), headers)?;
        self.files.append(file, key(epoch, Part::Seal), seal)?;
        self.files.append(file, key(epoch, Part::StartAndRoot), &(start, root))?;
        self.cache.write(epoch, &root)?;
        self.roots.write().roots.push_back(root);
        Ok(())
    }

    /// Adds the epochs below the first, which are given falling.
    pub fn prepend(&self, runs: &[(Arc<HeaderRun>, Hash)]) -> io::Result<()> {
        self.write(runs)?;
        runs.iter().for_each(|&(_, root)| self.prepend_root(root));
        Ok(())
    }

    fn prepend_root(&self, root: Hash) {
        let mut held = self.roots.write();
        held.first -= 1;
        held.roots.push_front(root);
    }

    /// Replaces a damaged epoch.
    pub fn mend(&self, run: &HeaderRun, root: Hash) -> io::Result<()> {
        self.files.reopen_if_cut(run.epoch / self.file_epochs)?;
        self.write(&[(Arc::new(run.clone()), root)])?;
        self.damaged.lock().remove(&run.epoch);
        Ok(())
    }

    /// Writes epochs that are not the newest, durably.
    fn write(&self, runs: &[(Arc<HeaderRun>, Hash)]) -> io::Result<()> {
        let file_of = |(run, _): &(Arc<HeaderRun>, Hash)| run.epoch / self.file_epochs;
        for runs in runs.chunk_by(|one, next| file_of(one) == file_of(next)) {
            self.files.write_apart(file_of(&runs[0]), |file| {
                runs.iter().try_for_each(|(run, root)| {
                    let HeaderRun { epoch, parent, earlier_epochs, .. } = **run;
                    file.append(key(epoch, Part::Headers), &run.headers)?;
                    file.append(key(epoch, Part::Seal), &run.certificate)?;
                    let start = EpochStart { parent, earlier_epochs };
                    file.append(key(epoch, Part::StartAndRoot), &(start, root))?;
                    self.cache.write(epoch, root)
                })
            })?;
        }
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.files.sync()
    }
}
