//! Bytes that clones share.

use std::io::{self, Read};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

/// A longer value is read piece by piece, since its sender may lie about the length.
const MAX_RESERVED_BYTES: usize = 32 << 10;

/// A signature passes from admission to a batch, a verdict and a body, and is copied for none of them.
/// It encodes as a vector does, and a change copies it first if it has other owners.
///
/// Each has memory of its own, so none keeps a peer's whole message alive (journal/payment-cost.md).
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct SharedBytes(
    /// `None` if it is empty, as for each payment that a body lists: cores would contend for one count.
    Option<Arc<[u8]>>,
);

impl Deref for SharedBytes {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        self.0.as_deref().unwrap_or_default()
    }
}

impl DerefMut for SharedBytes {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.0.as_mut().map(Arc::make_mut).unwrap_or_default()
    }
}

impl AsRef<[u8]> for SharedBytes {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl From<&[u8]> for SharedBytes {
    fn from(bytes: &[u8]) -> Self {
        Self((!bytes.is_empty()).then(|| bytes.into()))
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
        self[..].serialize(writer)
    }
}

impl BorshDeserialize for SharedBytes {
    #[inline]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let len = u32::deserialize_reader(reader)?;
        match len as usize {
            0 => Ok(Self(None)),
            len @ ..=MAX_RESERVED_BYTES => {
                let mut bytes = Self(Some(std::iter::repeat_n(0, len).collect()));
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
            }
        }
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
