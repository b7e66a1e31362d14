//! The parts of a snapshot on a node's own disk, which can go on holding the accounts' long keys.

use std::borrow::Cow;
use std::fmt::Debug;
use std::iter::Peekable;
use std::sync::Arc;
use std::{io, vec};

use borsh::BorshDeserialize;
use keyturn_chain::{Format, Rejection};

use super::KeyPlace;
use super::outline::MARK;
use crate::accounts::AccountKeys;

/// Reads the bytes of a part again, even after its file has been removed.
pub trait PartFile: Debug + Send + Sync {
    fn read_at(&self, bytes: &mut [u8], offset: u32) -> io::Result<()>;

    /// Reads the whole part, which also brings it into the system's cache. If it is damaged, no later
    /// start uses its file.
    fn check(&self) {}

    /// Its file, for messages to the operator.
    fn name(&self) -> Cow<'_, str> {
        "a snapshot".into()
    }
}

#[derive(Debug, Clone)]
pub struct Part {
    /// With a file, they may be the part's [outline](super::Outliner).
    pub bytes: Vec<u8>,
    /// With this, keys for which the memory has no room stay there, and are not written again.
    pub file: Option<Arc<dyn PartFile>>,
}

impl From<Vec<u8>> for Part {
    fn from(bytes: Vec<u8>) -> Self {
        Self { bytes, file: None }
    }
}

/// An item of a list in a part, whose encoding ends with its keys if it has any.
pub(crate) trait EndsWithKeys: BorshDeserialize {
    fn keys(&mut self) -> Option<&mut AccountKeys>;
}

/// Decodes the items of a list one at a time.
pub(crate) struct ListReader<'a> {
    pub len: u32,
    part_bytes: usize,
    rest: &'a [u8],
    file: Option<&'a Arc<dyn PartFile>>,
    /// If the list is an outline, the long keys that are yet to come.
    places: Peekable<vec::IntoIter<KeyPlace>>,
    next_item: u32,
}

impl<'a> ListReader<'a> {
    pub fn new(bytes: &'a [u8], file: Option<&'a Arc<dyn PartFile>>) -> Result<Self, Rejection> {
        let mut rest = bytes;
        let (mut len, mut places) = (u32::deserialize(&mut rest).map_err(malformed)?, Vec::new());
        // What a peer sends has no file, and so must hold every key.
        if len == MARK && file.is_some() {
            (Format, places, len) = BorshDeserialize::deserialize(&mut rest).map_err(malformed)?;
        }
        let places = places.into_iter().peekable();
        Ok(Self { len, part_bytes: bytes.len(), rest, file, places, next_item: 0 })
    }

    /// Where the next item starts.
    pub fn offset(&self) -> u32 {
        (self.part_bytes - self.rest.len()) as u32
    }

    #[inline]
    pub fn next<T: EndsWithKeys>(&mut self) -> Result<T, Rejection> {
        let mut item = T::deserialize(&mut self.rest).map_err(malformed)?;
        if let Some((file, keys)) = self.file.zip(item.keys()) {
            match self.places.next_if(|place| place.item == self.next_item) {
                Some(place) => *keys = AccountKeys::left_in(file.clone(), place),
                None => keys.store_or_leave_in(file, self.offset()),
            }
        }
        self.next_item += 1;
        Ok(item)
    }

    pub fn finish(self) -> Result<(), Rejection> {
        if self.rest.is_empty() { Ok(()) } else { Err(malformed("bytes follow the list")) }
    }
}

fn malformed(cause: impl ToString) -> Rejection {
    Rejection::Malformed(cause.to_string())
}
