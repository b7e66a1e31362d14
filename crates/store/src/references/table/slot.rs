//! What the table keeps of one key.

use siphasher::sip::SipHasher13;

/// The secret of a table's hash. Senders choose their references, and must not be able to choose
/// ones that crowd one page.
pub(super) type Salt = [u8; 16];

const TAG_BITS: u32 = 56;
const NUMBER_BITS: u32 = 40;

/// A key's hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Tag(u64);

impl Tag {
    #[inline]
    pub fn of(salt: &Salt, key: &[u8]) -> Self {
        Self(SipHasher13::new_with_key(salt).hash(key) >> (u64::BITS - TAG_BITS))
    }

    /// Which of `count` equal parts of all tags it falls in.
    #[inline]
    pub fn among(self, count: u64) -> u64 {
        ((u128::from(self.0) * u128::from(count)) >> TAG_BITS) as u64
    }

    /// A word whose high bits differ also between tags of one part.
    #[inline]
    pub fn mixed(self) -> u64 {
        self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
}

/// A key's tag, and how many keys came before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Slot {
    pub tag: Tag,
    pub number: u64,
}

impl Slot {
    pub const BYTES: usize = (TAG_BITS + NUMBER_BITS) as usize / 8;

    #[inline]
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        assert!(self.number >> NUMBER_BITS == 0, "a log has at most 2^40 entries");
        let packed = u128::from(self.tag.0) << NUMBER_BITS | u128::from(self.number);
        *packed.to_le_bytes().first_chunk().expect("a slot is shorter")
    }

    #[inline]
    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        let mut packed = [0; size_of::<u128>()];
        packed[..Self::BYTES].copy_from_slice(bytes);
        let packed = u128::from_le_bytes(packed);
        Self {
            tag: Tag((packed >> NUMBER_BITS) as u64),
            number: packed as u64 % (1 << NUMBER_BITS),
        }
    }
}
