//! The parts of a snapshot on a node's own disk, which can go on holding the accounts' long keys.

use std::borrow::Cow;
use std::fmt::Debug;
use std::io;
use std::sync::Arc;

use borsh::BorshDeserialize;
use keyturn_chain::Rejection;

use crate::accounts::AccountKeys;

/// Reads the bytes of a part again, even after its file has been removed.
pub trait PartFile: Debug + Send + Sync {
    fn read_at(&self, bytes: &mut [u8], offset: u32) -> io::Result<()>;

    /// Its file, for messages to the operator.
    fn name(&self) -> Cow<'_, str> {
        "a snapshot".into()
    }
}

#[derive(Debug, Clone)]
pub struct Part {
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
}

impl<'a> ListReader<'a> {
    pub fn new(bytes: &'a [u8], file: Option<&'a Arc<dyn PartFile>>) -> Result<Self, Rejection> {
        let mut rest = bytes;
        let len = u32::deserialize(&mut rest).map_err(malformed)?;
        Ok(Self { len, part_bytes: bytes.len(), rest, file })
    }

    #[inline]
    pub fn next<T: EndsWithKeys>(&mut self) -> Result<T, Rejection> {
        let mut item = T::deserialize(&mut self.rest).map_err(malformed)?;
        if let Some((file, keys)) = self.file.zip(item.keys()) {
            keys.store_or_leave_in(file, (self.part_bytes - self.rest.len()) as u32);
        }
        Ok(item)
    }

    pub fn finish(self) -> Result<(), Rejection> {
        if self.rest.is_empty() { Ok(()) } else { Err(malformed("bytes follow the list")) }
    }
}

fn malformed(cause: impl ToString) -> Rejection {
    Rejection::Malformed(cause.to_string())
}
