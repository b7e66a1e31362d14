//! Files of accounts' keys in memory, which can be cut short, spoilt and lost as those on a disk can.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use parking_lot::Mutex;

use crate::{KeyDisk, KeySizes};

/// So small that a few lattice accounts overflow the memory, and a few more a file.
pub(super) const SIZES: KeySizes = KeySizes { memory_bytes: 8 << 10, file_bytes: 16 << 10 };

#[derive(Debug, Default)]
pub struct MemoryKeys(Mutex<Held>);

#[derive(Debug, Clone, Default)]
struct Held {
    files: BTreeMap<u32, File>,
    made: u32,
    written_bytes: usize,
}

#[derive(Debug, Clone, Default)]
struct File {
    bytes: Vec<u8>,
    synced: usize,
    is_set_aside: bool,
}

impl MemoryKeys {
    /// What a power cut leaves. Every second file keeps its length, and reads as zeros after its last sync.
    pub(super) fn synced(&self) -> Self {
        let mut held = self.0.lock().clone();
        held.files.retain(|_, file| !file.is_set_aside);
        for (number, File { bytes, synced, .. }) in &mut held.files {
            bytes[*synced..].fill(0);
            bytes.truncate(if number % 2 == 0 { *synced } else { usize::MAX });
        }
        Self(held.into())
    }

    /// All that has ever been appended.
    pub fn written_bytes(&self) -> usize {
        self.0.lock().written_bytes
    }

    pub fn held_bytes(&self) -> usize {
        self.0.lock().files.values().map(|file| file.bytes.len()).sum()
    }

    /// Does any damage to a file.
    pub fn harm(&self, file: u32, harm: impl FnOnce(&mut Vec<u8>)) {
        let harm = |file: &mut File| {
            harm(&mut file.bytes);
            file.synced = file.synced.min(file.bytes.len());
        };
        self.with(file, harm).expect("the file is there");
    }

    fn with<T>(&self, file: u32, work: impl FnOnce(&mut File) -> T) -> io::Result<T> {
        Ok(work(self.0.lock().files.get_mut(&file).ok_or(io::ErrorKind::NotFound)?))
    }
}

impl KeyDisk for MemoryKeys {
    fn files(&self) -> io::Result<BTreeSet<u32>> {
        Ok(self.0.lock().files.iter().filter(|it| !it.1.is_set_aside).map(|it| *it.0).collect())
    }

    fn create(&self) -> io::Result<u32> {
        let held = &mut *self.0.lock();
        held.made += 1;
        held.files.insert(held.made, File::default());
        Ok(held.made)
    }

    fn length(&self, file: u32) -> io::Result<u64> {
        self.with(file, |file| file.bytes.len() as u64)
    }

    fn write_at(&self, file: u32, bytes: &[u8], offset: u32) -> io::Result<()> {
        self.0.lock().written_bytes += bytes.len();
        self.with(file, |file| {
            let end = offset as usize + bytes.len();
            file.bytes.resize(end.max(file.bytes.len()), 0);
            file.bytes[offset as usize..end].copy_from_slice(bytes);
        })
    }

    fn read_at(&self, file: u32, bytes: &mut [u8], offset: u32) -> io::Result<()> {
        self.with(file, |file| {
            io::Read::read_exact(&mut file.bytes.get(offset as usize..).unwrap_or_default(), bytes)
        })?
    }

    fn sync(&self, file: u32) -> io::Result<()> {
        self.with(file, |file| file.synced = file.bytes.len())
    }

    fn set_aside(&self, file: u32, _: &io::Error) {
        self.with(file, |file| file.is_set_aside = true).ok();
    }

    fn remove(&self, file: u32) -> io::Result<()> {
        self.0.lock().files.remove(&file);
        Ok(())
    }

    fn name(&self, file: u32) -> String {
        format!("file {file} of keys")
    }
}
