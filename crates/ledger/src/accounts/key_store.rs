//! Where the long keys of accounts are kept: in memory up to an allowance, and the rest on disk.
//!
//! Snapshots hold every key, so those that a start has no room for stay in the file that it loaded.
//! Later ones go to a [`Scratch`], which is used as swap space is and survives no crash. Like the allocator, the store belongs to
//! the process: states, executions and snapshots share keys, and the last owner frees their place.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::{fmt, io};

use keyturn_chain::{decode, encode};
use keyturn_crypto::{Hash, Owner};

use crate::snapshot::PartFile;

/// Room on disk that only this process uses.
pub trait Scratch: Send + Sync {
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;

    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()>;
}

/// How the message of a panic begins whose cause is the disk, and no bug.
const DISK_FAULT: &str = "the disk has ";

impl dyn Scratch {
    /// Whether a panic with this message says that the disk has failed accounts' keys.
    pub fn is_disk_fault(message: &str) -> bool {
        message.starts_with(DISK_FAULT)
    }
}

const SCRATCH_NAME: &str = "a file with no name in data/";
const REMEDY: &str = "Check the disk, and start the node again: it then loads the keys anew";

static STORE: OnceLock<KeyStore> = OnceLock::new();

/// From now on, accounts' long keys take at most `memory_bytes` of this process's memory, and the
/// rest go to `scratch`. Without this call all stay in memory. Only the first call counts.
pub fn spill_keys_to(scratch: impl Scratch + 'static, memory_bytes: u64) {
    STORE.get_or_init(|| KeyStore::new(scratch, memory_bytes));
}

/// Whether keys of this many bytes are more than this process keeps in memory.
pub fn exceeds_memory(bytes: u64) -> bool {
    STORE.get().is_some_and(|store| bytes > store.most_memory_bytes)
}

pub struct KeyStore {
    scratch: Box<dyn Scratch>,
    most_memory_bytes: u64,
    room: Mutex<Room>,
}

struct Room {
    memory_bytes: u64,
    disk_end: u64,
    /// The offsets of freed places, by length. A sole holder's suite has one length, so most get used again.
    freed: BTreeMap<u32, Vec<u64>>,
}

#[derive(Debug)]
pub enum Stored {
    /// In memory and not counted, since no table of accounts has them, or there is no store.
    Passing(Owner),
    InMemory(Owner, &'static KeyStore),
    OnDisk {
        store: &'static KeyStore,
        offset: u64,
        len: u32,
        width: u32,
    },
    InSnapshot {
        file: Arc<dyn PartFile>,
        offset: u32,
        len: u32,
        width: u32,
    },
}

impl KeyStore {
    fn new(scratch: impl Scratch + 'static, memory_bytes: u64) -> Self {
        let room = Room { memory_bytes, disk_end: 0, freed: BTreeMap::new() };
        Self { scratch: Box::new(scratch), most_memory_bytes: memory_bytes, room: Mutex::new(room) }
    }

    fn room(&self) -> MutexGuard<'_, Room> {
        self.room.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn put_in_memory(&'static self, keys: &Owner) -> Option<Stored> {
        let mut room = self.room();
        room.memory_bytes = room.memory_bytes.checked_sub(width(keys).into())?;
        Some(Stored::InMemory(keys.clone(), self))
    }

    /// # Panics
    /// If the disk fails, since the memory would otherwise grow with no bound.
    fn put(&'static self, keys: &Owner) -> Stored {
        if let Some(stored) = self.put_in_memory(keys) {
            return stored;
        }
        let (bytes, width, mut room) = (encode(keys), width(keys), self.room());
        let len = bytes.len() as u32;
        let offset = room.freed.get_mut(&len).and_then(Vec::pop).unwrap_or(room.disk_end);
        room.disk_end = room.disk_end.max(offset + u64::from(len));
        drop(room);
        let written = self.scratch.write_at(&bytes, offset);
        written.unwrap_or_else(|error| {
            panic!(
                "{DISK_FAULT}failed to take accounts' keys into {SCRATCH_NAME}: {error}. {REMEDY}"
            )
        });
        Stored::OnDisk { store: self, offset, len, width }
    }
}

impl Stored {
    /// The place that these keys take in a table of accounts, unless they have it already.
    #[inline]
    pub fn lasting(&self) -> Option<Self> {
        let Self::Passing(keys) = self else { return None };
        Some(STORE.get()?.put(keys))
    }

    /// [`Self::lasting`], for keys whose encoding ends at the byte `end` of `file`.
    pub fn lasting_in(&self, file: &Arc<dyn PartFile>, end: u32) -> Option<Self> {
        let Self::Passing(keys) = self else { return None };
        STORE.get()?.put_in_memory(keys).or_else(|| {
            let len = borsh::object_length(keys).expect("it has a length") as u32;
            Some(Self::InSnapshot {
                file: file.clone(),
                offset: end - len,
                len,
                width: width(keys),
            })
        })
    }

    pub fn width(&self) -> u32 {
        match self {
            Self::Passing(keys) | Self::InMemory(keys, _) => width(keys),
            Self::OnDisk { width, .. } | Self::InSnapshot { width, .. } => *width,
        }
    }

    /// # Panics
    /// If the disk does not return the keys with this fingerprint. Going on would give valid
    /// transfers another verdict than every other node does.
    pub fn load(&self, fingerprint: &Hash) -> Owner {
        match *self {
            Self::Passing(ref keys) | Self::InMemory(ref keys, _) => keys.clone(),
            Self::OnDisk { store, offset, len, .. } => {
                let keys = read(len, fingerprint, |bytes| store.scratch.read_at(bytes, offset));
                keys.unwrap_or_else(|error| stop(error, SCRATCH_NAME))
            }
            Self::InSnapshot { ref file, offset, len, .. } => {
                let keys = read(len, fingerprint, |bytes| file.read_at(bytes, offset));
                keys.unwrap_or_else(|error| {
                    // Otherwise the next start would trust the same outline, and stop here again.
                    file.check();
                    stop(error, &file.name())
                })
            }
        }
    }
}

/// It fails with no error if the keys were read, and are not those of `fingerprint`.
fn read(
    len: u32,
    fingerprint: &Hash,
    fill: impl FnOnce(&mut [u8]) -> io::Result<()>,
) -> Result<Owner, Option<io::Error>> {
    let mut bytes = vec![0; len as usize];
    fill(&mut bytes)?;
    decode(&bytes).ok().filter(|it: &Owner| it.fingerprint() == *fingerprint).ok_or(None)
}

fn stop(error: Option<io::Error>, file: &str) -> ! {
    match error {
        Some(error) => {
            panic!("{DISK_FAULT}failed to give an account's keys from {file}: {error}. {REMEDY}")
        }
        None => panic!("{DISK_FAULT}damaged an account's keys in {file}. {REMEDY}"),
    }
}

impl Drop for Stored {
    fn drop(&mut self) {
        match *self {
            Self::Passing(_) | Self::InSnapshot { .. } => {}
            Self::InMemory(ref keys, store) => store.room().memory_bytes += u64::from(width(keys)),
            Self::OnDisk { store, offset, len, .. } => {
                store.room().freed.entry(len).or_default().push(offset);
            }
        }
    }
}

fn width(keys: &Owner) -> u32 {
    keys.iter().map(|key| key.bytes.len() as u32).sum()
}

impl fmt::Debug for KeyStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("KeyStore").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use keyturn_crypto::{PublicKey, Scheme};

    use super::*;

    type Disk = Arc<Mutex<Vec<u8>>>;

    impl Scratch for Disk {
        fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
            let (mut disk, end) = (self.lock().unwrap(), offset as usize + bytes.len());
            let len = disk.len().max(end);
            disk.resize(len, 0);
            disk[offset as usize..end].copy_from_slice(bytes);
            Ok(())
        }

        fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
            bytes.copy_from_slice(&self.lock().unwrap()[offset as usize..][..bytes.len()]);
            Ok(())
        }
    }

    fn keys(fill: u8) -> Owner {
        PublicKey { scheme: Scheme::ML_DSA_65, bytes: vec![fill; 1952] }.into()
    }

    fn store(memory_bytes: u64) -> (&'static KeyStore, Disk) {
        let disk = Disk::default();
        (Box::leak(Box::new(KeyStore::new(disk.clone(), memory_bytes))), disk)
    }

    #[test]
    fn endless_rekeys_grow_neither_the_memory_nor_the_disk() {
        let (store, disk) = store(2 * 1952);
        let mut accounts: Vec<_> = (0..5).map(|fill| (fill, store.put(&keys(fill)))).collect();
        for fill in 5..200 {
            accounts[usize::from(fill) * 7 % 5] = (fill, store.put(&keys(fill)));
            let in_memory = accounts.iter().filter(|(_, it)| matches!(it, Stored::InMemory(..)));
            assert!(in_memory.count() <= 2);
            for (fill, stored) in &accounts {
                assert_eq!(stored.load(&keys(*fill).fingerprint()), keys(*fill));
            }
        }
        assert_eq!(disk.lock().unwrap().len(), 4 * encode(&keys(0)).len());
    }

    #[test]
    #[should_panic = "the disk has damaged an account's keys in a file with no name in data/. Check"]
    fn a_damaged_key_is_never_used() {
        let (store, disk) = store(0);
        let stored = store.put(&keys(1));
        disk.lock().unwrap()[100] ^= 1;
        stored.load(&keys(1).fingerprint());
    }
}
