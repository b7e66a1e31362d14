//! Outlines: chunks of accounts without their long keys, so that a start need not read or hash those.
//!
//! An outline has each key's fingerprint and its place in the chunk. The state root proves the
//! fingerprint, and that proves the key when it is read. A node makes its own outlines from the
//! chunks that it stores, and neither sends nor accepts one.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{decode, encode};
use keyturn_crypto::{Hash, Suite};

use super::increment::Logged;
use super::{EndsWithKeys, ListReader, Manifest};
use crate::accounts::{AccountKeys, Record};

/// Stands where a chunk has its length, which is never this. The format's version follows.
pub(super) const MARK: u32 = u32::MAX;
/// A chunk with fewer bytes an account is read nearly as fast as its outline would be.
const FEWEST_BYTES_AN_ACCOUNT: usize = 512;

/// Where a chunk has the long keys of one of its items.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeyPlace {
    pub item: u32,
    pub suite: Suite,
    pub fingerprint: Hash,
    /// Where the keys' encoding starts in the chunk.
    pub offset: u32,
    pub len: u32,
    /// As [`AccountKeys::width`].
    pub width: u32,
}

/// Makes the outlines of one snapshot or increment, given all of its parts in order.
#[derive(Debug)]
pub struct Outliner {
    outline: fn(&[u8]) -> Option<Vec<u8>>,
    /// How many parts are yet to come before the manifest, until that has come.
    before_manifest: Option<u32>,
    account_chunks_left: usize,
}

impl Outliner {
    pub fn of_snapshot() -> Self {
        Self { outline: outline::<Record>, before_manifest: Some(0), account_chunks_left: 0 }
    }

    /// A stored increment starts with a part that names its base.
    pub fn of_increment() -> Self {
        Self { outline: outline::<Logged>, before_manifest: Some(1), account_chunks_left: 0 }
    }

    /// The outline of the next part, if that is a chunk of accounts and mostly long keys.
    pub fn outline(&mut self, part: &[u8]) -> Option<Vec<u8>> {
        let Some(before) = self.before_manifest else {
            self.account_chunks_left = self.account_chunks_left.checked_sub(1)?;
            return (self.outline)(part);
        };
        self.before_manifest = before.checked_sub(1);
        if before == 0 {
            self.account_chunks_left = decode::<Manifest>(part).ok()?.subtrees.len();
        }
        None
    }
}

fn outline<T: EndsWithKeys + BorshSerialize>(chunk: &[u8]) -> Option<Vec<u8>> {
    let mut list = ListReader::new(chunk, None).ok()?;
    if chunk.len() < (list.len as usize).max(1) * FEWEST_BYTES_AN_ACCOUNT {
        return None;
    }
    let (mut items, mut places) = (Vec::new(), Vec::new());
    for item in 0..list.len {
        let mut next: T = list.next().ok()?;
        if let Some(keys @ AccountKeys::Long(..)) = next.keys() {
            let (suite, fingerprint, width) = (keys.suite(), keys.fingerprint(), keys.width());
            let len = borsh::object_length(keys).ok()? as u32;
            places.push(KeyPlace {
                item,
                suite,
                fingerprint,
                offset: list.offset() - len,
                len,
                width,
            });
            *keys = Record::vacant().keys;
        }
        items.push(next);
    }
    Some(encode(&(MARK, keyturn_chain::Format, places, items)))
}
