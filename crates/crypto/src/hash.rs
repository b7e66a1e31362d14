//! SHA-256, with each kind of value kept apart by a domain.

use std::io;

use borsh::BorshSerialize;
use sha2::{Digest, Sha256};

crate::hex_bytes!(
    /// A SHA-256 digest.
    Hash,
    32
);

/// The name of a kind of hashed or signed value, such as `keyturn/1/vote`. It holds the format
/// version, and goes in front of the value behind one length byte.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Domain(&'static str);

impl Domain {
    pub const fn new(name: &'static str) -> Self {
        // Above 1, the length byte differs from the leaf and node prefixes of Merkle trees.
        // Below 128, it is also the varint that some Ed25519 libraries put before a namespace.
        assert!(name.len() > 1 && name.len() < 128);
        Self(name)
    }

    pub(crate) fn write(self, to: &mut impl io::Write) -> io::Result<()> {
        to.write_all(&[self.0.len() as u8])?;
        to.write_all(self.0.as_bytes())
    }
}

impl Hash {
    /// The hash of `value`'s canonical encoding in `domain`.
    pub fn of<T: BorshSerialize + ?Sized>(domain: Domain, value: &T) -> Self {
        Self::written(|hasher| domain.write(hasher).and_then(|()| value.serialize(hasher)))
    }

    /// The hash of one prefix byte and `value`'s canonical encoding, as Merkle trees need it.
    pub fn prefixed<T: BorshSerialize + ?Sized>(prefix: u8, value: &T) -> Self {
        Self::written(|hasher| (prefix, value).serialize(hasher))
    }

    /// Plain SHA-256.
    pub fn raw(bytes: &[u8]) -> Self {
        Self(Sha256::digest(bytes).into())
    }

    fn written(write: impl FnOnce(&mut Hasher) -> io::Result<()>) -> Self {
        let mut hasher = Hasher(Sha256::new());
        write(&mut hasher).expect("a hasher takes every write");
        Self(hasher.0.finalize().into())
    }
}

struct Hasher(Sha256);

impl io::Write for Hasher {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.update(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
