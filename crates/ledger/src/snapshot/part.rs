//! Lists of accounts as a node stores them: with the names of long keys in place of the keys.
//!
//! Such a part is [`MARK`], the format's version, the names, and the usual list, in which each named
//! item has its fingerprint where an Ed25519 key would be. A node neither sends nor accepts one. A list
//! with no long keys is stored as it is sent.

use std::collections::BTreeSet;
use std::iter::Peekable;
use std::sync::Arc;
use std::{io, vec};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Format, Rejection, Standing, encode};
use keyturn_crypto::{Hash, Suite};

use super::SnapshotError;
use crate::accounts::{
    ACCOUNT_OVERHEAD_BYTES, AccountKeys, KeyName, KeyStore, LastFile, LongKeys, Record,
};

/// No other part starts with this.
const MARK: [u8; 8] = [0xff; 8];

/// The long keys of one item of a list.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Named {
    item: u16,
    suite: Suite,
    name: KeyName,
}

/// An item of a list in a part, which may have keys.
pub(crate) trait WithKeys: BorshSerialize + BorshDeserialize {
    fn keys(&mut self) -> Option<&mut AccountKeys>;
}

/// The store whose files a part may name, and whether those keys are read at once.
pub(crate) type KeySource<'a> = Option<(&'a KeyStore, bool)>;

/// The files of keys that a stored part names.
pub fn named_files(part: &[u8]) -> BTreeSet<u32> {
    names_in(part).into_iter().flat_map(|(names, _)| names).map(|it| it.name.file).collect()
}

fn names_in(part: &[u8]) -> io::Result<(Vec<Named>, &[u8])> {
    let Some(mut rest) = part.strip_prefix(&MARK) else { return Ok((Vec::new(), part)) };
    let (Format, names) = BorshDeserialize::deserialize(&mut rest)?;
    Ok((names, rest))
}

impl KeyStore {
    /// A stored part of a full snapshot, as peers and archives get it.
    pub fn expand(&self, part: Vec<u8>) -> io::Result<Vec<u8>> {
        let (names, list) = names_in(&part)?;
        if names.is_empty() {
            return Ok(part);
        }
        let (records, mut names) = (Vec::<Record>::try_from_slice(list)?, names.iter().peekable());
        let (mut bytes, mut last_file) = (encode(&(records.len() as u32)), LastFile::default());
        for (item, Record { posting, standing, keys }) in (0..).zip(records) {
            (posting, standing).serialize(&mut bytes)?;
            match names.next_if(|named| named.item == item) {
                Some(named) => LongKeys::named(
                    (self, false),
                    (named.name, &mut last_file),
                    fingerprint_in(&keys),
                )?
                .try_load(fingerprint_in(&keys))?
                .serialize(&mut bytes)?,
                None => keys.serialize(&mut bytes)?,
            }
        }
        Ok(bytes)
    }
}

fn fingerprint_in(stand_in: &AccountKeys) -> &[u8; 32] {
    stand_in.identity().1
}

/// A list that names its long keys if they are in a `store`, and otherwise holds them.
pub(super) fn encode_list<T: WithKeys>(
    items: impl Iterator<Item = T>,
    store: Option<&KeyStore>,
) -> io::Result<Vec<u8>> {
    let usual = ACCOUNT_OVERHEAD_BYTES as usize + size_of::<(Standing, Hash)>();
    let mut list = Vec::with_capacity(usual * items.size_hint().0);
    let (mut len, mut names) = (0_u32, Vec::new());
    list.extend(len.to_le_bytes());
    for mut item in items {
        if let Some((store, keys)) = store.zip(item.keys())
            && let AccountKeys::Long(suite, long, fingerprint) = keys
        {
            let name = long.name(store, fingerprint)?;
            names.push(Named { item: len as u16, suite: *suite, name });
            *keys = AccountKeys::Ed25519(*fingerprint);
        }
        item.serialize(&mut list)?;
        len += 1;
    }
    list[..size_of::<u32>()].copy_from_slice(&len.to_le_bytes());
    Ok(if names.is_empty() { list } else { [encode(&(MARK, Format, names)), list].concat() })
}

/// Decodes the items of a list one at a time.
pub(crate) struct ListReader<'a> {
    pub len: u32,
    rest: &'a [u8],
    source: KeySource<'a>,
    names: Peekable<vec::IntoIter<Named>>,
    next_item: u32,
    last_file: LastFile,
}

impl<'a> ListReader<'a> {
    /// What a peer sends has no `source`, and so must hold every key.
    pub fn new(part: &'a [u8], source: KeySource<'a>) -> Result<Self, SnapshotError> {
        let (names, mut rest) =
            source.map_or(Ok((Vec::new(), part)), |_| names_in(part)).map_err(malformed)?;
        let len = u32::deserialize(&mut rest).map_err(malformed)?;
        let (names, last_file) = (names.into_iter().peekable(), LastFile::default());
        Ok(Self { len, rest, source, names, next_item: 0, last_file })
    }

    #[inline]
    pub fn next<T: WithKeys>(&mut self) -> Result<T, SnapshotError> {
        let mut item = T::deserialize(&mut self.rest).map_err(malformed)?;
        let named = self.names.next_if(|named| u32::from(named.item) == self.next_item);
        if let (Some(Named { suite, name, .. }), Some(source), Some(keys)) =
            (named, self.source, item.keys())
        {
            let long = LongKeys::named(source, (name, &mut self.last_file), fingerprint_in(keys));
            let long = long.map_err(|it| SnapshotError::Keys(it.kind(), it.to_string()))?;
            *keys = AccountKeys::Long(suite, Arc::new(long), *fingerprint_in(keys));
        }
        self.next_item += 1;
        Ok(item)
    }

    /// Has `read` take the next item from the start of some bytes and give the rest, unless that item
    /// has named keys. Says whether it did.
    #[inline(always)]
    pub fn next_by(&mut self, read: impl FnOnce(&'a [u8]) -> Option<&'a [u8]>) -> bool {
        let is_named = self.names.peek().is_some_and(|it| u32::from(it.item) == self.next_item);
        let Some(rest) = (!is_named).then(|| read(self.rest)).flatten() else { return false };
        (self.rest, self.next_item) = (rest, self.next_item + 1);
        true
    }

    pub fn finish(self) -> Result<(), SnapshotError> {
        if self.rest.is_empty() { Ok(()) } else { Err(malformed("bytes follow the list")) }
    }
}

fn malformed(cause: impl ToString) -> SnapshotError {
    Rejection::Malformed(cause.to_string()).into()
}
