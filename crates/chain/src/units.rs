//! Numbers with a unit.

use std::num::ParseIntError;
use std::ops::{Add, AddAssign};
use std::{fmt, iter, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

macro_rules! unit {
    ($(#[$attribute:meta])* $name:ident($inner:ty)) => {
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize)]
        $(#[$attribute])*
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, ParseIntError> {
                text.parse().map(Self)
            }
        }
    };
}

unit! {
    /// A block's place in the chain. Genesis is 0.
    #[derive(Debug, Serialize, Deserialize, ToSchema)]
    Height(u64)
}
unit! {
    /// One attempt to decide a height, from 0.
    #[derive(Debug, Serialize, Deserialize, ToSchema)]
    Round(u32)
}
unit! {
    /// Voting weight.
    #[derive(Debug, Serialize, Deserialize, ToSchema)]
    Weight(u64)
}
unit! {
    /// Names a validator, and is never reused.
    #[derive(Debug, Serialize, Deserialize, ToSchema)]
    ValidatorId(u32)
}
unit! {
    /// Money, in the smallest unit. JSON carries it as a decimal string.
    Amount(u64)
}
keyturn_crypto::serde_as_text!(Amount);

// Heights and rounds come from outside, so their arithmetic saturates and never panics.
impl Height {
    pub const GENESIS: Self = Self(0);

    pub fn next(self) -> Self {
        self + 1
    }

    pub fn back(self, blocks: u64) -> Self {
        Self(self.0.saturating_sub(blocks))
    }

    pub fn since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<u64> for Height {
    type Output = Self;

    fn add(self, blocks: u64) -> Self {
        Self(self.0.saturating_add(blocks))
    }
}

impl Round {
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl Weight {
    /// The most that one validator may weigh, which keeps every sum far from overflow.
    pub const MAX: Self = Self(1 << 40);

    /// Whether one validator may have this weight.
    pub fn is_allowed(self) -> bool {
        (Self(1)..=Self::MAX).contains(&self)
    }

    /// Strictly more than two thirds of `total`.
    pub fn is_quorum_of(self, total: Self) -> bool {
        3 * u128::from(self.0) > 2 * u128::from(total.0)
    }

    /// The least weight that is a quorum of this total.
    pub fn least_quorum(self) -> Self {
        Self((2 * u128::from(self.0) / 3) as u64 + 1)
    }

    /// Strictly less than a third of `total`: weight that may all be faulty.
    pub fn is_under_a_third_of(self, total: Self) -> bool {
        3 * u128::from(self.0) < u128::from(total.0)
    }
}

impl Add for Weight {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

impl AddAssign for Weight {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl iter::Sum for Weight {
    fn sum<I: Iterator<Item = Self>>(weights: I) -> Self {
        weights.fold(Self(0), Add::add)
    }
}

/// The division of heights into epochs of a fixed number of blocks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Epochs(pub u64);

impl Epochs {
    pub fn of(self, height: Height) -> u64 {
        height.0 / self.0
    }

    /// The place of `height` in its epoch.
    pub fn offset(self, height: Height) -> u64 {
        height.0 % self.0
    }

    pub fn start(self, epoch: u64) -> Height {
        Height(epoch.saturating_mul(self.0))
    }

    /// The first height of `epoch` that has a header: genesis has none.
    pub fn first_header(self, epoch: u64) -> Height {
        self.start(epoch).max(Height(1))
    }

    /// The height after which the next epoch's committee is fixed.
    pub fn cut_off(self, epoch: u64) -> Height {
        self.start(epoch) + self.0 / 2
    }

    /// The start of the first epoch whose committee the block at `height` can still affect.
    pub fn next_open_start(self, height: Height) -> Height {
        let epoch = self.of(height);
        self.start(epoch.saturating_add(if height <= self.cut_off(epoch) { 1 } else { 2 }))
    }

    /// The cut-off that fixes the committee of `height`.
    pub fn cut_off_for(self, height: Height) -> Height {
        self.cut_off(self.of(height).saturating_sub(1))
    }

    /// The height whose certificate seals `epoch`.
    pub fn last(self, epoch: u64) -> Height {
        self.start(epoch) + (self.0 - 1)
    }

    pub fn is_start(self, height: Height) -> bool {
        self.offset(height) == 0
    }

    pub fn is_last(self, height: Height) -> bool {
        self.offset(height) == self.0 - 1
    }
}
