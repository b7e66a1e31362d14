//! Which process may sign for a validator.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Height;

/// Names one start of a guard, the part of a node or a signer that signs votes. It is random.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct SeatId(pub [u8; 16]);

impl fmt::Display for SeatId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for SeatId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// What the state says of a validator's seat, unless that is vacant.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Occupant {
    pub id: SeatId,
    /// The first height that belongs to `id`.
    pub since: Height,
}
