//! The files that hold accounts' long keys, which a node's snapshots name and do not repeat.
//!
//! Keys are appended as they enter the table of accounts. No place is ever used again, and each
//! process starts a new file, so no start has to find a torn end: a snapshot syncs the files that
//! it names, and a start makes later keys again from the bodies. The state root proves a key's
//! fingerprint, and that proves the key, so the files have no checksums.
//!
//! Changes of keys leave dead ones behind. A snapshot moves the live keys out of a file that is mostly
//! dead, and a file goes once no state and no snapshot has a key in it (journal/key-files.md).

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

/// Numbered files.
pub trait KeyDisk: Debug + Send + Sync {
    /// Those that are not set aside.
    fn files(&self) -> io::Result<BTreeSet<u32>>;

    /// Makes an empty file, under a number that no snapshot names.
    fn create(&self) -> io::Result<u32>;

    fn length(&self, file: u32) -> io::Result<u64>;

    fn write_at(&self, file: u32, bytes: &[u8], offset: u32) -> io::Result<()>;

    fn read_at(&self, file: u32, bytes: &mut [u8], offset: u32) -> io::Result<()>;

    fn sync(&self, file: u32) -> io::Result<()>;

    /// Tells of a file that lacks keys which a snapshot names.
    fn note_failed(&self, _file: u32) {}

    /// Keeps later starts from a file in which a read has failed. This process can still read it.
    fn set_aside(&self, file: u32, cause: &io::Error);

    fn remove(&self, file: u32) -> io::Result<()>;

    /// For messages to the operator.
    fn name(&self, file: u32) -> String;
}

#[derive(Debug, Clone, Copy)]
pub struct KeySizes {
    /// So many bytes of keys are in memory too.
    pub memory_bytes: u64,
    /// A file of this length takes no more.
    pub file_bytes: u32,
}

impl Default for KeySizes {
    /// Each is the keys of about 130,000 lattice accounts.
    fn default() -> Self {
        Self { memory_bytes: 256_000_000, file_bytes: 256 << 20 }
    }
}

/// The keys of a file that is this many times shorter than a full one are moved too, or each restart
/// would leave one more file.
const SHORT_FILE_SHARE: u32 = 64;

#[derive(Debug)]
pub struct KeyStore {
    shelf: Arc<Shelf>,
    files: Mutex<Files>,
    /// Why a state first had to keep keys in memory alone.
    unwritten: OnceLock<io::Error>,
}

/// What a store shares with its files.
#[derive(Debug)]
struct Shelf {
    disk: Arc<dyn KeyDisk>,
    sizes: KeySizes,
    memory_left: AtomicU64,
}

#[derive(Debug, Default)]
struct Files {
    known: BTreeMap<u32, Arc<KeyFile>>,
    /// The one that is appended to, and how much of it has been synced.
    last: Option<(Arc<KeyFile>, u64)>,
}

#[derive(Debug)]
struct KeyFile {
    shelf: Arc<Shelf>,
    number: u32,
    bytes: AtomicU64,
    /// Of the keys that any state has there.
    live_bytes: AtomicU64,
    /// A later start will not find it.
    is_lost: AtomicBool,
}

/// Where one account's keys are. It keeps their file on the disk.
#[derive(Debug)]
pub(crate) struct Place {
    file: Arc<KeyFile>,
    pub offset: u32,
    pub len: u32,
}

/// Neighbours mostly have their keys in one file, and this spares the cores of a load a lock for each.
#[derive(Debug, Default)]
pub(crate) struct LastFile(Option<Arc<KeyFile>>);

/// The files that a node's snapshots name.
#[derive(Debug, Default)]
pub struct NamedFiles {
    pub files: BTreeSet<u32>,
    /// Whether a snapshot was unfinished before those were gathered. It may name any file.
    pub may_be_more: bool,
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl KeyStore {
    pub fn new(disk: Arc<dyn KeyDisk>, sizes: KeySizes) -> Arc<Self> {
        let shelf = Shelf { disk, sizes, memory_left: sizes.memory_bytes.into() }.into();
        Arc::new(Self { shelf, files: Mutex::default(), unwritten: OnceLock::new() })
    }

    pub(crate) fn fits_memory(&self, bytes: u64) -> bool {
        bytes <= self.shelf.sizes.memory_bytes
    }

    fn add(&self, files: &mut Files, number: u32, bytes: u64) -> Arc<KeyFile> {
        let (shelf, (live_bytes, is_lost)) = (self.shelf.clone(), Default::default());
        let file = Arc::new(KeyFile { shelf, number, bytes: bytes.into(), live_bytes, is_lost });
        files.known.insert(number, file.clone());
        file
    }

    pub(crate) fn append(&self, bytes: &[u8]) -> io::Result<Place> {
        let (Shelf { disk, sizes, .. }, files) = (&*self.shelf, &mut *lock(&self.files));
        files.last.take_if(|(last, _)| {
            last.bytes.load(Relaxed) >= sizes.file_bytes.into() || last.is_lost.load(Relaxed)
        });
        if files.last.is_none() {
            files.last = Some((self.add(files, disk.create()?, 0), 0));
        }
        let (file, _) = files.last.as_ref().expect("it was just set");
        let offset = file.bytes.load(Relaxed) as u32;
        disk.write_at(file.number, bytes, offset)?;
        file.bytes.fetch_add(bytes.len() as u64, Relaxed);
        Ok(Place::new(file.clone(), offset, bytes.len() as u32))
    }

    pub(crate) fn note_unwritten(&self, cause: io::Error) {
        self.unwritten.get_or_init(|| cause);
    }

    pub(crate) fn require_written(&self) -> io::Result<()> {
        let Some(cause) = self.unwritten.get() else { return Ok(()) };
        Err(io::Error::new(cause.kind(), format!("cannot store an account's keys: {cause}")))
    }

    /// The place that a snapshot names. It fails if the file is absent or too short.
    pub(crate) fn place(
        &self,
        (number, LastFile(last)): (u32, &mut LastFile),
        offset: u32,
        len: u32,
    ) -> io::Result<Place> {
        let disk = &self.shelf.disk;
        let file = match last {
            Some(file) if file.number == number => file.clone(),
            _ => {
                let files = &mut *lock(&self.files);
                let file = match files.known.get(&number) {
                    Some(file) => file.clone(),
                    None => self.add(files, number, disk.length(number)?),
                };
                last.insert(file).clone()
            }
        };
        let end = u64::from(offset) + u64::from(len);
        if file.is_lost.load(Relaxed) || end > file.bytes.load(Relaxed) {
            let cause = format!("{} has lost accounts' keys", disk.name(number));
            return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
        }
        Ok(Place::new(file, offset, len))
    }

    pub(crate) fn note_failed(&self, file: u32) {
        self.shelf.disk.note_failed(file);
    }

    /// Whether a new snapshot is to name `place`, or else to append its keys again.
    pub(crate) fn keeps(&self, Place { file, .. }: &Place) -> bool {
        let short = u64::from(self.shelf.sizes.file_bytes / SHORT_FILE_SHARE);
        let is_dense = file.live_bytes.load(Relaxed) >= short.max(file.bytes.load(Relaxed) / 2);
        let is_last = || lock(&self.files).last.iter().any(|(last, _)| Arc::ptr_eq(last, file));
        !file.is_lost.load(Relaxed) && (is_dense || is_last())
    }

    /// Makes the files durable that a snapshot names. That is finished only afterwards.
    pub fn sync(&self, named: &BTreeSet<u32>) -> io::Result<()> {
        named.iter().try_for_each(|&file| self.shelf.disk.sync(file))
    }

    /// Syncs if this much has been appended since it last did. It fails if any keys could not be written.
    pub fn sync_beyond(&self, unsynced_bytes: u64) -> io::Result<()> {
        self.require_written()?;
        let due = lock(&self.files).last.as_mut().and_then(|(file, synced)| {
            *synced =
                Some(file.bytes.load(Relaxed)).filter(|it| *it >= *synced + unsynced_bytes)?;
            Some(file.clone())
        });
        due.map_or(Ok(()), |file| self.shelf.disk.sync(file.number))
    }

    /// Removes the files that no state and no snapshot needs. Returns those that snapshots name and
    /// the disk has lost: no start can use such a snapshot.
    pub fn tidy(
        &self,
        named: impl FnOnce() -> io::Result<NamedFiles>,
    ) -> io::Result<BTreeSet<u32>> {
        let disk = &self.shelf.disk;
        // States are looked at first, since a file passes from a state to a snapshot.
        let unused = {
            let files = lock(&self.files);
            let mut unused = disk.files()?;
            for (number, file) in &files.known {
                file.is_lost.fetch_or(!unused.remove(number), Relaxed);
                unused.extend((Arc::strong_count(file) == 1).then_some(number));
            }
            unused
        };
        let named = named()?;
        for number in unused.difference(&named.files).filter(|_| !named.may_be_more) {
            lock(&self.files).known.remove(number);
            disk.remove(*number)?;
        }
        Ok(&named.files - &disk.files()?)
    }
}

impl Place {
    fn new(file: Arc<KeyFile>, offset: u32, len: u32) -> Self {
        file.live_bytes.fetch_add(len.into(), Relaxed);
        Self { file, offset, len }
    }

    pub fn file(&self) -> u32 {
        self.file.number
    }

    /// Fails unless `parse` takes the bytes.
    pub fn read<T>(&self, parse: impl FnOnce(&[u8]) -> Option<T>) -> io::Result<T> {
        let (disk, mut bytes) = (&self.file.shelf.disk, vec![0; self.len as usize]);
        disk.read_at(self.file(), &mut bytes, self.offset)?;
        let cause = || format!("{} is damaged at byte {}", disk.name(self.file()), self.offset);
        parse(&bytes).ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, cause()))
    }

    /// Writes `bytes` again unless it reads as those.
    pub fn mend(&self, bytes: &[u8]) -> io::Result<()> {
        self.read(|found| (found == bytes).then_some(()))
            .or_else(|_| self.file.shelf.disk.write_at(self.file(), bytes, self.offset))
    }

    /// Otherwise the next start would trust the same file, and stop at the same key.
    pub fn set_file_aside(&self, cause: &io::Error) {
        if !self.file.is_lost.swap(true, Relaxed) {
            self.file.shelf.disk.set_aside(self.file(), cause);
        }
    }

    /// Takes the memory for a copy of its keys, if there is any left.
    pub fn take_memory(&self) -> bool {
        let take = |left: u64| left.checked_sub(self.len.into());
        self.file.shelf.memory_left.fetch_update(Relaxed, Relaxed, take).is_ok()
    }

    pub fn give_memory_back(&self) {
        self.file.shelf.memory_left.fetch_add(self.len.into(), Relaxed);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.file.live_bytes.fetch_sub(self.len.into(), Relaxed);
    }
}
