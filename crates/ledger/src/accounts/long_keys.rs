//! Keys that take kilobytes. Only a signature check needs more than their fingerprint.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{decode, encode};
use keyturn_crypto::{Owner, Suite};

use super::key_store::{KeyStore, LastFile, Place, lock};

/// How the message of a panic begins whose cause is the disk, and no bug.
const DISK_FAULT: &str = "the disk has failed to give an account's keys";

/// Whether a panic with this message says that the disk has failed accounts' keys.
pub fn is_disk_fault(message: &str) -> bool {
    message.starts_with(DISK_FAULT)
}

/// Going on without a key would give valid transfers another verdict than every other node does.
fn stop(error: io::Error) -> ! {
    panic!(
        "{DISK_FAULT}: {error}. Check the disk, and start the node again: it then loads the keys anew"
    )
}

/// Whoever holds them also has their fingerprint, which proves what the disk gives.
#[derive(Debug)]
pub struct LongKeys {
    /// The bytes of all its keys together.
    pub width: u32,
    /// The start of their fingerprint, which is enough to find damage.
    mark: [u8; 4],
    pub mix: Mix,
    /// `None` if no table of accounts has them, or that has no store.
    place: Mutex<Option<Place>>,
    /// Those with a place have it only if the memory had room.
    copy: Option<Box<Owner>>,
}

// With its reference counts it must fit 64 bytes, or the allocator takes 80.
const _: () = assert!(!cfg!(target_os = "linux") || size_of::<LongKeys>() <= 48);

/// The suites of an account's holders, if they differ.
pub type Mix = Option<Arc<BTreeSet<Suite>>>;

fn mix_of(keys: &Owner) -> Mix {
    (keys.suites().min() != keys.suites().max()).then(|| Arc::new(keys.suites().collect()))
}

/// What a snapshot holds of long keys, beside their fingerprint.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeyName {
    pub file: u32,
    offset: u32,
    len: u32,
    width: u32,
    is_mixed: bool,
}

/// The keys at `place`, if their fingerprint starts with `proof`.
fn read(place: &Place, proof: &[u8]) -> io::Result<Owner> {
    place
        .read(|bytes| decode(bytes).ok().filter(|it: &Owner| it.fingerprint().0.starts_with(proof)))
}

fn mark_of(&[a, b, c, d, ..]: &[u8; 32]) -> [u8; 4] {
    [a, b, c, d]
}

/// A copy of the `keys` at `place`, if the memory has room.
fn copy_of(place: &Place, keys: Option<Cow<'_, Owner>>) -> Option<Box<Owner>> {
    keys.filter(|_| place.take_memory()).map(|keys| Box::new(keys.into_owned()))
}

impl LongKeys {
    pub(super) fn new(keys: &Owner, fingerprint: &[u8; 32]) -> Self {
        Self {
            width: keys.iter().map(|key| key.bytes.len() as u32).sum(),
            mark: mark_of(fingerprint),
            mix: mix_of(keys),
            place: Mutex::default(),
            copy: Some(Box::new(keys.clone())),
        }
    }

    /// Those that a snapshot names. Unless it `reads` them now, or needs their holders' suites, they
    /// are checked when they are used.
    pub(crate) fn named(
        (store, reads): (&KeyStore, bool),
        (KeyName { file, offset, len, width, is_mixed }, last): (KeyName, &mut LastFile),
        fingerprint: &[u8; 32],
    ) -> io::Result<Self> {
        let blame = |_: &io::Error| store.note_failed(file);
        let place = store.place((file, last), offset, len).inspect_err(blame)?;
        let keys = (reads || is_mixed).then(|| read(&place, fingerprint));
        let keys = keys.transpose().inspect_err(blame)?;
        let (mix, copy) = (keys.as_ref().and_then(mix_of), copy_of(&place, keys.map(Cow::Owned)));
        Ok(Self { width, mark: mark_of(fingerprint), mix, place: Some(place).into(), copy })
    }

    /// The same keys in a file of `store`, unless they are there already. If the disk fails they stay
    /// in memory, and [`KeyStore::sync_beyond`] then fails, as does any snapshot that has them.
    #[inline]
    pub(super) fn filed_in(&self, store: &KeyStore) -> Option<Self> {
        let keys = self.copy.as_deref().filter(|_| lock(&self.place).is_none())?;
        let place =
            store.append(&encode(keys)).map_err(|error| store.note_unwritten(error)).ok()?;
        let copy = copy_of(&place, Some(Cow::Borrowed(keys)));
        Some(Self { mix: self.mix.clone(), place: Some(place).into(), copy, ..*self })
    }

    /// Their name in a new snapshot. This moves them if their file is to go, and mends that if the
    /// memory has them, since nothing else would read it before the next start.
    pub(crate) fn name(&self, store: &KeyStore, fingerprint: &[u8; 32]) -> io::Result<KeyName> {
        let Some(stays) = lock(&self.place).as_ref().map(|place| store.keeps(place)) else {
            return Err(store.require_written().expect_err("a table files its keys"));
        };
        if !stays {
            let moved = store.append(&encode(&*self.try_load(fingerprint)?))?;
            *lock(&self.place) = Some(moved);
        }
        let place = lock(&self.place);
        let place = place.as_ref().expect("keys keep a place");
        self.copy.iter().try_for_each(|keys| place.mend(&encode(keys)))?;
        Ok(KeyName {
            file: place.file(),
            offset: place.offset,
            len: place.len,
            width: self.width,
            is_mixed: self.mix.is_some(),
        })
    }

    /// Sets their file aside if they are damaged there, and not in memory.
    pub(crate) fn check(&self) {
        self.load_by(&self.mark).ok();
    }

    /// A file that fails is set aside.
    pub(crate) fn try_load(&self, fingerprint: &[u8; 32]) -> io::Result<Cow<'_, Owner>> {
        self.load_by(fingerprint)
    }

    /// # Panics
    /// If the disk does not return them.
    pub(super) fn load(&self, fingerprint: &[u8; 32]) -> Cow<'_, Owner> {
        self.try_load(fingerprint).unwrap_or_else(|error| stop(error))
    }

    fn load_by(&self, proof: &[u8]) -> io::Result<Cow<'_, Owner>> {
        if let Some(copy) = &self.copy {
            return Ok(Cow::Borrowed(copy));
        }
        let place = lock(&self.place);
        let place = place.as_ref().expect("keys with no place have a copy");
        read(place, proof).map(Cow::Owned).inspect_err(|error| place.set_file_aside(error))
    }
}

impl Drop for LongKeys {
    fn drop(&mut self) {
        if self.copy.is_some() {
            lock(&self.place).iter().for_each(Place::give_memory_back);
        }
    }
}
