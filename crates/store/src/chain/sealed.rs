//! The headers, seals and roots of the epochs that have ended. They are never pruned.

use std::io::{self, Read};
use std::path::Path;

use fs_err::os::unix::fs::FileExt;
use fs_err::{File, OpenOptions};
use keyturn_chain::{Certificate, Epochs, StoredHeader};
use keyturn_crypto::Hash;
use keyturn_storage::EpochStart;
use parking_lot::RwLock;

use crate::file_set::FileSet;
use crate::frame::{Head, Preamble};
use crate::frame_file::Place;
use crate::layout::{Folder, SEALED};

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

const PARTS: u64 = 3;

#[derive(Debug)]
pub(super) struct Sealed {
    files: FileSet,
    file_epochs: u64,
    roots: RwLock<Vec<Hash>>,
    root_cache: RootCache,
}

impl Sealed {
    pub fn open(data: &Path, network: Hash, epochs: Epochs) -> io::Result<Self> {
        let files = FileSet::open(Folder::new(data, network, SEALED))?;
        let mut count = 0;
        for number in files.folder.numbers()?.into_iter().rev() {
            let keys = files.recover(number)?;
            if let Some(key) = keys.iter().rfind(|&key| key % PARTS == Part::StartAndRoot as u64) {
                count = key / PARTS + 1;
                break;
            }
        }
        let (root_cache, mut roots) = RootCache::open(data, network)?;
        roots.truncate(count as usize);
        let (cached, file_epochs) = (roots.len() as u64, FILE_BLOCKS.div_ceil(epochs.0));
        let sealed = Self { files, file_epochs, roots: RwLock::new(roots), root_cache };
        for epoch in cached..count {
            sealed.push_root(epoch, sealed.start_and_root(epoch)?.1)?;
        }
        Ok(sealed)
    }

    pub fn count(&self) -> u64 {
        self.roots.read().len() as u64
    }

    pub fn roots(&self) -> Vec<Hash> {
        self.roots.read().clone()
    }

    fn place(&self, epoch: u64, part: Part) -> io::Result<Place> {
        self.files.require(epoch / self.file_epochs, epoch * PARTS + part as u64)
    }

    pub fn headers(&self, epoch: u64) -> io::Result<Vec<StoredHeader>> {
        self.place(epoch, Part::Headers)?.value()
    }

    pub fn seal(&self, epoch: u64) -> io::Result<Certificate> {
        self.place(epoch, Part::Seal)?.value()
    }

    pub fn start_and_root(&self, epoch: u64) -> io::Result<(EpochStart, Hash)> {
        self.place(epoch, Part::StartAndRoot)?.value()
    }

    pub fn append(
        &self,
        start: EpochStart,
        headers: &[StoredHeader],
        seal: &Certificate,
        root: Hash,
    ) -> io::Result<()> {
        let epoch = self.count();
        if epoch.is_multiple_of(self.file_epochs) {
            // A start looks only at the newest file, so all before it must be durable.
            self.files.sync()?;
        }
        let (file, key) = (epoch / self.file_epochs, |part| epoch * PARTS + part as u64);
        self.files.append(file, key(Part::Headers), headers)?;
        self.files.append(file, key(Part::Seal), seal)?;
        self.files.append(file, key(Part::StartAndRoot), &(start, root))?;
        self.push_root(epoch, root)
    }

    fn push_root(&self, epoch: u64, root: Hash) -> io::Result<()> {
        self.root_cache.write(epoch, root)?;
        self.roots.write().push(root);
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.files.sync()
    }
}

/// A copy of the roots in one file, which spares a start from visiting every epoch. It is never
/// synced: whatever it lacks is read from the epochs again.
#[derive(Debug)]
struct RootCache {
    file: File,
    preamble: Preamble,
}

impl RootCache {
    const ENTRY_BYTES: usize = Head::BYTES + size_of::<Hash>();

    fn open(data: &Path, network: Hash) -> io::Result<(Self, Vec<Hash>)> {
        let (path, preamble) = (data.join("roots.cache"), Preamble::new(*b"root", network));
        let mut file = OpenOptions::new().read(true).write(true).create(true).open(&path)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        if !preamble.starts(&path, &bytes)? {
            file.write_all_at(&preamble.to_bytes(), 0)?;
        }
        let framing = preamble.framing();
        let entries = bytes.get(Preamble::BYTES..).unwrap_or_default().chunks(Self::ENTRY_BYTES);
        let roots = entries.zip(0..).map_while(|(entry, epoch)| {
            let (_, root) = framing.split(entry).filter(|(head, _)| head.key == epoch)?;
            borsh::from_slice(root).ok()
        });
        Ok((Self { file, preamble }, roots.collect()))
    }

    fn write(&self, epoch: u64, root: Hash) -> io::Result<()> {
        let mut entry = Vec::new();
        self.preamble.framing().push(&mut entry, epoch, &root)?;
        self.file.write_all_at(&entry, Preamble::BYTES as u64 + epoch * Self::ENTRY_BYTES as u64)
    }
}
