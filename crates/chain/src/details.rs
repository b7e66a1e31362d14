//! What an order may say of itself from protocol version 5: when it was created, and a memo.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

/// They are signed and public, and show in receipts and statements.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Details {
    /// Milliseconds since 1970. With the sender and the reference, it names a dated account's
    /// payment, so every attempt at that payment must have the same.
    pub created: Option<u64>,
    pub memo: Memo,
}

impl Details {
    pub const NONE: Self = Self { created: None, memo: Memo(None) };

    #[inline]
    pub fn is_none(&self) -> bool {
        self.created.is_none() && self.memo.is_empty()
    }
}

/// A derived one is not inlined, and each payment has four.
impl BorshSerialize for Details {
    #[inline(always)]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.created.is_some().into()])?;
        self.created.map_or(Ok(()), |created| created.serialize(writer))?;
        self.memo.serialize(writer)
    }
}

impl BorshDeserialize for Details {
    #[inline(always)]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let created = Option::deserialize_reader(reader)?;
        Ok(Self { created, memo: Memo::deserialize_reader(reader)? })
    }
}

/// Up to [`Self::MAX_BYTES`] bytes that mean nothing to the chain. They need not be text.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Memo(Option<Arc<[u8]>>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the memo has {0} bytes, and may have at most {most}", most = Memo::MAX_BYTES)]
pub struct MemoTooLong(pub usize);

impl Memo {
    pub const MAX_BYTES: usize = 140;

    #[inline]
    pub fn new(bytes: &[u8]) -> Result<Self, MemoTooLong> {
        match bytes.len() {
            0 => Ok(Self(None)),
            1..=Self::MAX_BYTES => Ok(Self(Some(bytes.into()))),
            len => Err(MemoTooLong(len)),
        }
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_deref().unwrap_or_default()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    #[inline(never)]
    fn read(len: u8, reader: &mut impl io::Read) -> io::Result<Self> {
        let mut bytes = vec![0; len.into()];
        reader.read_exact(&mut bytes)?;
        Self::new(&bytes).map_err(io::Error::other)
    }
}

/// Its length takes one byte, since every member of a bulk has one.
impl BorshSerialize for Memo {
    #[inline(always)]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.as_bytes().len() as u8])?;
        self.0.as_ref().map_or(Ok(()), |bytes| writer.write_all(bytes))
    }
}

impl BorshDeserialize for Memo {
    #[inline(always)]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let len @ 1.. = u8::deserialize_reader(reader)? else { return Ok(Self(None)) };
        Self::read(len, reader)
    }
}
