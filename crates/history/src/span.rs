//! The epochs that one index of an archive covers.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::Hash;

const FAN: u64 = 16;

/// One epoch at tier 0, and at each higher tier 16 spans of the tier below.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Span {
    pub tier: u8,
    pub number: u64,
}

impl Span {
    /// A span of this tier has 4,096 epochs. One more would take two days to merge.
    pub const TOP_TIER: u8 = 3;

    pub fn epoch(number: u64) -> Self {
        Self { tier: 0, number }
    }

    pub fn epochs(self) -> Range<u64> {
        let len = FAN.pow(self.tier.into());
        self.number * len..(self.number + 1) * len
    }

    pub fn parent(self) -> Option<Self> {
        let parent = || Self { tier: self.tier + 1, number: self.number / FAN };
        (self.tier < Self::TOP_TIER).then(parent)
    }

    /// # Panics
    /// At tier 0.
    pub fn children(self) -> impl DoubleEndedIterator<Item = Self> {
        let (tier, first) = (self.tier.checked_sub(1).expect("it is a tier"), self.number * FAN);
        (first..first + FAN).map(move |number| Self { tier, number })
    }
}

/// The top page of an index, or of a branch of it: its hash, and where it is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Root {
    pub hash: Hash,
    pub part: u32,
    pub offset: u32,
    pub len: u32,
}
