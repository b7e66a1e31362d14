//! Keys that take kilobytes. Only a signature check needs more than their fingerprint.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{decode, encode};
use keyturn_crypto::{Hash, Owner, Suite};

use super::key_store::{KeyStore, Place, lock};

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

#[derive(Debug)]
pub struct LongKeys {
    pub fingerprint: Hash,
    /// The bytes of all its keys together.
    pub width: u32,
    pub mix: Mix,
    stored: Stored,
}

/// The suites of an account's holders, if they differ.
pub type Mix = Option<Arc<BTreeSet<Suite>>>;

fn mix_of(keys: &Owner) -> Mix {
    (keys.suites().min() != keys.suites().max()).then(|| Arc::new(keys.suites().collect()))
}

#[derive(Debug)]
enum Stored {
    /// No table of accounts has them, or that has no store.
    Passing(Owner),
    /// With a copy in memory, if that had room.
    Filed(Mutex<Place>, Option<Box<Owner>>),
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

fn read(place: &Place, fingerprint: &Hash) -> io::Result<Owner> {
    place.read(|bytes| decode(bytes).ok().filter(|it: &Owner| it.fingerprint() == *fingerprint))
}

impl Stored {
    fn filed(place: Place, keys: Option<Cow<'_, Owner>>) -> Self {
        let copy = keys.filter(|_| place.take_memory()).map(|keys| Box::new(keys.into_owned()));
        Self::Filed(place.into(), copy)
    }
}

impl LongKeys {
    pub(super) fn new(keys: &Owner) -> Self {
        let width = keys.iter().map(|key| key.bytes.len() as u32).sum();
        Self {
            fingerprint: keys.fingerprint(),
            width,
            mix: mix_of(keys),
            stored: Stored::Passing(keys.clone()),
        }
    }

    /// Those that a snapshot names. Unless it `reads` them now, or needs their holders' suites, they
    /// are checked when they are used.
    pub(crate) fn named(
        (store, reads): (&KeyStore, bool),
        KeyName { file, offset, len, width, is_mixed }: KeyName,
        fingerprint: Hash,
    ) -> io::Result<Self> {
        let blame = |_: &io::Error| store.note_failed(file);
        let place = store.place(file, offset, len).inspect_err(blame)?;
        let keys = (reads || is_mixed).then(|| read(&place, &fingerprint));
        let keys = keys.transpose().inspect_err(blame)?;
        let mix = keys.as_ref().and_then(mix_of);
        Ok(Self { fingerprint, width, mix, stored: Stored::filed(place, keys.map(Cow::Owned)) })
    }

    /// The same keys in a file of `store`, unless they are there already. If the disk fails they stay
    /// in memory, and [`KeyStore::sync_beyond`] then fails, as does any snapshot that has them.
    #[inline]
    pub(super) fn filed_in(&self, store: &KeyStore) -> Option<Self> {
        let Stored::Passing(keys) = &self.stored else { return None };
        let place =
            store.append(&encode(keys)).map_err(|error| store.note_unwritten(error)).ok()?;
        Some(Self {
            stored: Stored::filed(place, Some(Cow::Borrowed(keys))),
            mix: self.mix.clone(),
            ..*self
        })
    }

    /// Their name in a new snapshot. This moves them if their file is to go, and mends that if the
    /// memory has them, since nothing else would read it before the next start.
    pub(crate) fn name(&self, store: &KeyStore) -> io::Result<KeyName> {
        let Stored::Filed(place, copy) = &self.stored else {
            return Err(store.require_written().expect_err("a table files its keys"));
        };
        if !store.keeps(&lock(place)) {
            let moved = store.append(&encode(&*self.try_load()?))?;
            *lock(place) = moved;
        }
        let place = lock(place);
        copy.iter().try_for_each(|keys| place.mend(&encode(keys)))?;
        Ok(KeyName {
            file: place.file(),
            offset: place.offset,
            len: place.len,
            width: self.width,
            is_mixed: self.mix.is_some(),
        })
    }

    /// A file that fails is set aside.
    pub(crate) fn try_load(&self) -> io::Result<Cow<'_, Owner>> {
        match &self.stored {
            Stored::Passing(keys) => Ok(Cow::Borrowed(keys)),
            Stored::Filed(_, Some(copy)) => Ok(Cow::Borrowed(copy)),
            Stored::Filed(place, None) => {
                let place = lock(place);
                let keys = read(&place, &self.fingerprint).map(Cow::Owned);
                keys.inspect_err(|error| place.set_file_aside(error))
            }
        }
    }

    /// # Panics
    /// If the disk does not return them.
    pub(super) fn load(&self) -> Cow<'_, Owner> {
        self.try_load().unwrap_or_else(|error| stop(error))
    }
}

impl Drop for Stored {
    fn drop(&mut self) {
        if let Self::Filed(place, Some(_)) = self {
            lock(place).give_memory_back();
        }
    }
}
