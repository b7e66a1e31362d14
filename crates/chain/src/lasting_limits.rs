//! The bounds on the log's growth, which proposals set.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// How fast the log of lasting references may grow. Every node keeps all of it.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct LastingLimits {
    /// The entries that blocks may add in a second, when they come at their set pace.
    pub per_second: u32,
    /// The entries that one account may add in an epoch.
    pub per_account: u32,
}

impl LastingLimits {
    /// The limits until a proposal changes them.
    pub const FIRST: Self = Self { per_second: 40_000, per_account: 2_000_000 };

    /// The entries that one block may add.
    pub fn per_block(self, block_ms: u32) -> usize {
        (u64::from(self.per_second) * u64::from(block_ms)).div_ceil(1000) as usize
    }
}
