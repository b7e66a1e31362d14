//! Bytes that clones share.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::io::{self, Read};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// A longer value is read piece by piece, since its sender may lie about the length.
const MAX_RESERVED_BYTES: usize = 32 << 10;
/// A shorter value is copied as quickly as it is shared.
const LEAST_BORROWED_BYTES: usize = 512;

/// A signature passes from admission to a batch, a verdict and a body, and is copied for none of them.
/// It encodes as a vector does, and a change copies it first if it has other owners.
#[derive(Clone)]
pub struct SharedBytes(Memory);

/// Each value has a count of its own, and an empty one none, since cores would contend for one count.
#[derive(Clone)]
enum Memory {
    Own(Arc<[u8]>),
    /// A part of something longer, all of which it keeps alive, or else nothing. A third variant for
    /// that would lengthen each transfer.
    Part(Option<Arc<Bytes>>),
}

impl SharedBytes {
    /// Decodes the value at the start of `rest`, which lies in `whole`. A long one is not copied, and
    /// so keeps all of `whole` alive until it is [detached](Self::detach).
    #[inline]
    pub fn read_within(whole: &Bytes, rest: &mut &[u8]) -> io::Result<Self> {
        let len = u32::deserialize(rest)? as usize;
        let bytes = rest.split_off(..len);
        let bytes = bytes.ok_or_else(|| as_malformed(io::ErrorKind::UnexpectedEof.into()))?;
        Ok(match len {
            ..LEAST_BORROWED_BYTES => bytes.into(),
            _ => Self(Memory::Part(Some(Arc::new(whole.slice_ref(bytes))))),
        })
    }

    /// Has it keep no more memory alive than its own.
    #[inline]
    pub fn detach(&mut self) {
        if let Memory::Part(Some(part)) = &self.0 {
            *self = part[..].into();
        }
    }
}

impl Default for SharedBytes {
    #[inline]
    fn default() -> Self {
        Self(Memory::Part(None))
    }
}

impl Deref for SharedBytes {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Memory::Part(None) => &[],
            Memory::Own(bytes) => bytes,
            Memory::Part(Some(bytes)) => bytes,
        }
    }
}

impl DerefMut for SharedBytes {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.detach();
        match &mut self.0 {
            Memory::Own(bytes) => Arc::make_mut(bytes),
            Memory::Part(_) => &mut [],
        }
    }
}

impl PartialEq for SharedBytes {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(&self[..], &other[..]) || self[..] == other[..]
    }
}

impl Eq for SharedBytes {}

impl Ord for SharedBytes {
    fn cmp(&self, other: &Self) -> Ordering {
        self[..].cmp(other)
    }
}

impl PartialOrd for SharedBytes {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for SharedBytes {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self[..].hash(hasher);
    }
}

impl fmt::Debug for SharedBytes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self[..].fmt(f)
    }
}

impl AsRef<[u8]> for SharedBytes {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl From<&[u8]> for SharedBytes {
    #[inline]
    fn from(bytes: &[u8]) -> Self {
        Self(if bytes.is_empty() { Memory::Part(None) } else { Memory::Own(bytes.into()) })
    }
}

impl From<Vec<u8>> for SharedBytes {
    fn from(bytes: Vec<u8>) -> Self {
        bytes[..].into()
    }
}

impl hex::FromHex for SharedBytes {
    type Error = hex::FromHexError;

    fn from_hex<T: AsRef<[u8]>>(text: T) -> Result<Self, Self::Error> {
        hex::decode(text).map(Self::from)
    }
}

impl BorshSerialize for SharedBytes {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.0 {
            // Each listed transfer has this, and to copy no bytes would take a call.
            Memory::Part(None) => 0_u32.serialize(writer),
            _ => self[..].serialize(writer),
        }
    }
}

impl BorshDeserialize for SharedBytes {
    #[inline]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let len = u32::deserialize_reader(reader)?;
        match len as usize {
            0 => Ok(Self::default()),
            len @ ..=MAX_RESERVED_BYTES => {
                let mut bytes = Self(Memory::Own(std::iter::repeat_n(0, len).collect()));
                reader.read_exact(&mut bytes).map_err(as_malformed).map(|()| bytes)
            }
            _ => Vec::deserialize_reader(&mut len.to_le_bytes().chain(reader)).map(Self::from),
        }
    }
}

/// Input that ends early gets the same error here as in any other field.
fn as_malformed(error: io::Error) -> io::Error {
    match error.kind() {
        io::ErrorKind::UnexpectedEof => u8::try_from_slice(&[]).expect_err("there is no byte"),
        _ => error,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whole_and_cut_encodings_read_as_a_vectors_do() {
        for len in [0, 1, 64, MAX_RESERVED_BYTES, MAX_RESERVED_BYTES + 1] {
            let plain = Vec::from_iter((0..len).map(|at| at as u8));
            let encoded = borsh::to_vec(&plain).unwrap();
            assert_eq!(borsh::to_vec(&SharedBytes::from(plain)).unwrap(), encoded);
            for bytes in [&encoded[..], &encoded[..encoded.len() - 1], &[0xff; 9]] {
                let told = |error: io::Error| (error.kind(), error.to_string());
                assert_eq!(
                    SharedBytes::try_from_slice(bytes).map_err(told),
                    Vec::try_from_slice(bytes).map(SharedBytes::from).map_err(told)
                );
                let whole = Bytes::copy_from_slice(bytes);
                assert_eq!(
                    SharedBytes::read_within(&whole, &mut &whole[..]).map_err(told),
                    SharedBytes::try_from_slice(bytes).map_err(told)
                );
            }
        }
    }

    #[test]
    fn a_long_value_stays_in_place_until_it_is_detached_or_changed() {
        let whole = Bytes::from(borsh::to_vec(&vec![7_u8; LEAST_BORROWED_BYTES]).unwrap());
        let part = SharedBytes::read_within(&whole, &mut &whole[..]).unwrap();
        assert_eq!(part.as_ptr(), whole[4..].as_ptr());
        let (mut detached, mut changed) = (part.clone(), part);
        detached.detach();
        changed[0] = 8;
        assert!(whole.is_unique());
        assert_eq!((&detached[..], changed[0], whole[4]), (&whole[4..], 8, 7));
    }

    #[test]
    fn a_clone_shares_its_memory_until_one_changes() {
        let original = SharedBytes::from(vec![1, 2]);
        let mut clone = original.clone();
        assert_eq!(clone.as_ptr(), original.as_ptr());
        clone[0] = 9;
        assert_eq!((&original[..], &clone[..]), (&[1, 2][..], &[9, 2][..]));
    }
}
