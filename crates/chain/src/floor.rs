//! The floor of a dated account, which refuses the payments whose references the chain has released.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Height;

/// A payment that was created at or below the floor is dropped. The floor never falls, and has
/// reached each payment's `created` by the first block that no longer holds its reference.
///
/// A release writes to no account. Instead each payment schedules the rise that covers it, and all
/// payments of half a window share one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Floor {
    /// What the rises before these two came to.
    pub base: u64,
    pub older: Rise,
    pub newer: Rise,
}

/// From the block at `height` on, the floor is at least `to`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rise {
    pub height: Height,
    pub to: u64,
}

impl Floor {
    /// How far a payment's `created` may be ahead of the time of the block before its own.
    ///
    /// The floor reaches a payment no sooner than half a window after its block. A quarter of a window
    /// is so left for the payments of a right clock, however wrong another clock of that account is.
    pub fn most_ahead_ms(window_blocks: u64, block_ms: u32) -> u64 {
        window_blocks * u64::from(block_ms) / 4
    }

    /// The floor for the block at `height`, in milliseconds since 1970.
    #[inline]
    pub fn at(&self, height: Height) -> u64 {
        let risen = [self.older, self.newer].into_iter().filter(|rise| rise.height <= height);
        risen.fold(self.base, |floor, rise| floor.max(rise.to))
    }

    /// Takes in a payment that got its outcome at `height`.
    #[inline]
    pub fn cover(&mut self, created: u64, height: Height, window_blocks: u64) {
        let released = height.next() + window_blocks;
        if released.since(self.newer.height) > window_blocks / 2 {
            // Each rise began over half a window after the one before, so the older one is past.
            let newer = Rise { height: released, to: 0 };
            *self = Self { base: self.base.max(self.older.to), older: self.newer, newer };
        }
        self.newer.to = self.newer.to.max(created);
    }
}
