//! The other copies from which an archive is filled: a disk, a node, or another archive.

use std::io;

use bytes::Bytes;
use keyturn_chain::{Body, Checkpoint, Height, encode};
use keyturn_storage::ChainReader;

use crate::{Kind, if_intact};

/// Tells whether a payload is the right one for its key. An error that is no [loss](crate::is_loss) ends
/// the reading.
pub type Check<'a> = &'a mut dyn FnMut(u64, &[u8]) -> io::Result<()>;

/// Gives a payload that passes the check for each of rising keys, if it has one.
pub type Supply<'a> = Box<dyn FnMut(u64, Check<'_>) -> io::Result<Option<Bytes>> + 'a>;

/// A copy of history. Nothing that it gives is trusted.
pub trait Supplier: Send + Sync {
    /// Of the epoch that ends with `block`, or of the snapshot at it. It does nothing until it is
    /// asked for a key.
    fn supply(&self, kind: Kind, block: Checkpoint) -> Supply<'_>;
}

/// Those of the payloads that `read` gives which pass the check.
pub fn checked<'a>(mut read: impl FnMut(u64) -> io::Result<Option<Vec<u8>>> + 'a) -> Supply<'a> {
    Box::new(move |key, check| {
        let Some(payload) = read(key)? else { return Ok(None) };
        Ok(if_intact(check(key, &payload))?.map(|()| payload.into()))
    })
}

/// Each payload from the first supply that has it.
pub fn any_of<'a>(supplies: impl IntoIterator<Item = Supply<'a>>) -> Supply<'a> {
    let mut supplies = Vec::from_iter(supplies);
    Box::new(move |key, check| {
        supplies.iter_mut().find_map(|supply| supply(key, check).transpose()).transpose()
    })
}

/// What the node's own disk has. The store forgets what is damaged there, and asks peers for it.
pub(crate) fn from_disk(disk: &impl ChainReader, kind: Kind, block: Checkpoint) -> Supply<'_> {
    let read = move |key| match kind {
        Kind::Bodies => disk.body_bytes(Height(key)),
        // A whole body that has just arrived waits for the next pass, or its signatures would count as lost.
        Kind::Unsigned => {
            Ok(disk.body_bytes(Height(key))?.filter(|bytes| Body::is_pruned_encoding(bytes)))
        }
        Kind::Certificates => Ok(disk.certificate(Height(key))?.as_ref().map(encode)),
        Kind::Snapshots => Ok(disk.snapshot_part(block.height, key as u32)?.as_ref().map(encode)),
        Kind::Headers | Kind::Handovers | Kind::Table => unreachable!("they are no series"),
    };
    checked(move |key| Ok(if_intact(read(key))?.flatten()))
}
