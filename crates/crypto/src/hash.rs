//! SHA-256, with each kind of value kept apart by a domain.

use std::cell::Cell;
use std::io;
use std::mem::ManuallyDrop;

use borsh::BorshSerialize;
use sha2::{Digest, Sha256};

use crate::Accelerator;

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

    pub fn name(self) -> &'static str {
        self.0
    }

    #[inline]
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

    /// [`Self::of`], for a long value. Gathering its short fields first about halves their cost.
    pub fn of_long<T: BorshSerialize + ?Sized>(domain: Domain, value: &T) -> Self {
        /// A post-quantum signature is longer, and so is not copied.
        const GATHERED_BYTES: usize = 2048;
        Self::written(|hasher| {
            let mut gathered = io::BufWriter::with_capacity(GATHERED_BYTES, hasher);
            domain.write(&mut gathered)?;
            value.serialize(&mut gathered)?;
            io::Write::flush(&mut gathered)
        })
    }

    /// [`Self::of`], for a short value of many fields, which it gathers first.
    #[inline]
    pub fn of_short<T: BorshSerialize>(domain: Domain, value: &T) -> Self {
        let mut gathered = Gathered::new();
        let written = domain.write(&mut gathered).and_then(|()| value.serialize(&mut gathered));
        written.expect("it takes every write");
        Self::raw(&gathered.room[..gathered.len])
    }

    /// The hash of one prefix byte and `value`'s canonical encoding, as Merkle trees need it.
    pub fn prefixed<T: BorshSerialize + ?Sized>(prefix: u8, value: &T) -> Self {
        Self::written(|hasher| (prefix, value).serialize(hasher))
    }

    /// [`Self::of`] each value. With an [`Accelerator`] that hashes sixteen of one length side by
    /// side, this is twice as fast.
    pub fn of_each<T: BorshSerialize>(
        domain: Domain,
        values: impl IntoIterator<Item = T>,
    ) -> Vec<Self> {
        Self::each_written(values, |value, to| domain.write(to).and_then(|()| value.serialize(to)))
    }

    /// [`Self::prefixed`] of each value, as fast as [`Self::of_each`].
    pub fn each_prefixed<T: BorshSerialize>(
        prefix: u8,
        values: impl IntoIterator<Item = T>,
    ) -> Vec<Self> {
        Self::each_written(values, |value, to| (prefix, value).serialize(to))
    }

    fn each_written<T>(
        values: impl IntoIterator<Item = T>,
        write: impl Fn(T, &mut Gathered) -> io::Result<()>,
    ) -> Vec<Self> {
        /// So few that short messages stay in the fastest cache.
        const AT_A_TIME: usize = 64;
        let mut values = values.into_iter();
        let mut hashes = Vec::with_capacity(values.size_hint().0);
        let mut bytes = Gathered::new();
        loop {
            let (mut ends, mut count) = ([0; AT_A_TIME + 1], 0);
            for value in values.by_ref().take(AT_A_TIME) {
                write(value, &mut bytes).expect("it takes every write");
                count += 1;
                ends[count] = bytes.len;
            }
            let mut messages = [&[][..]; AT_A_TIME];
            (0..count).for_each(|at| messages[at] = &bytes.room[ends[at]..ends[at + 1]]);
            let messages = &messages[..count];
            match Accelerator::installed() {
                Some(accelerator) => (accelerator.hash_each)(messages, &mut hashes),
                None => hashes.extend(messages.iter().map(|message| Self::raw(message))),
            }
            if count < AT_A_TIME {
                return hashes;
            }
            bytes.len = 0;
        }
    }

    /// Plain SHA-256.
    pub fn raw(bytes: &[u8]) -> Self {
        Self::written(|hasher| io::Write::write_all(hasher, bytes))
    }

    fn written(write: impl FnOnce(&mut Hasher) -> io::Result<()>) -> Self {
        let mut hasher = Hasher(ManuallyDrop::default());
        write(&mut hasher).expect("a hasher takes every write");
        Self(hasher.0.finalize_reset().into())
    }
}

/// Encodings on their way to a hasher. A short field takes a comparison and a move, where a vector's
/// write is often a call. Each thread keeps one room, which so stays in its cache.
struct Gathered {
    room: Vec<u8>,
    len: usize,
}

thread_local! {
    static ROOM: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

impl Gathered {
    /// A larger room is not kept.
    const KEPT_BYTES: usize = 512 << 10;

    #[inline]
    fn new() -> Self {
        Self { room: ROOM.take(), len: 0 }
    }

    #[cold]
    #[inline(never)]
    fn grow(&mut self, bytes: &[u8]) {
        self.room.truncate(self.len);
        self.room.extend_from_slice(bytes);
        self.room.resize(self.room.capacity(), 0);
    }
}

impl Drop for Gathered {
    #[inline]
    fn drop(&mut self) {
        if self.room.len() <= Self::KEPT_BYTES {
            ROOM.set(std::mem::take(&mut self.room));
        }
    }
}

impl io::Write for Gathered {
    #[inline(always)]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        let end = self.len + bytes.len();
        match self.room.get_mut(self.len..end) {
            Some(place) => place.copy_from_slice(bytes),
            None => self.grow(bytes),
        }
        self.len = end;
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Dropping the state would only wipe it, which adds a fifth to the cost of hashing public data.
struct Hasher(ManuallyDrop<Sha256>);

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gathering_short_and_long_fields_changes_no_hash() {
        let domain = Domain::new("keyturn/1/test");
        for (count, longest) in [(0, 1), (1, 1), (3000, 70), (40, 5000)] {
            let fields = Vec::from_iter((0..count).map(|at| vec![at as u8; at * 997 % longest]));
            assert_eq!(Hash::of_long(domain, &fields), Hash::of(domain, &fields));
            assert_eq!(Hash::of_short(domain, &fields), Hash::of(domain, &fields));
            let each = Vec::from_iter(fields.iter().map(|field| Hash::of(domain, field)));
            assert_eq!(Hash::of_each(domain, &fields), each);
        }
    }
}
