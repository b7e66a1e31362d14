//! Long orders, whose signing may take days.
//!
//! A reference is held for one window, which is too short to keep such an order from taking effect
//! twice. Its sender's [`Sent`](crate::Sent) record does that instead.

use std::sync::Arc;

use keyturn_crypto::Hash;

use crate::{Order, Outcome, SentOrder};

/// The most blocks by which an order's last valid height may be ahead.
#[inline]
pub(crate) fn life_blocks(is_long: bool, window_blocks: u64) -> u64 {
    if is_long { Order::LONG_WINDOWS * window_blocks } else { window_blocks }
}

impl Order {
    /// A long order lives for up to this many windows. By default that spans a weekend.
    pub const LONG_WINDOWS: u64 = 512;

    /// The most blocks by which its last valid height may be ahead.
    #[inline]
    pub fn life_blocks(&self, window_blocks: u64) -> u64 {
        life_blocks(self.after.is_some(), window_blocks)
    }

    /// Makes one sender's `orders` long. They then take effect in this order, one a block, and only
    /// for as long as every payment settles and the sender sends nothing else.
    ///
    /// `sent` must be a proved hash of the sender's record, up to which none of their payments has
    /// an outcome.
    pub fn in_a_row(
        mut sent: Hash,
        orders: impl IntoIterator<Item = Self>,
    ) -> impl Iterator<Item = Self> {
        orders.into_iter().map(move |order| {
            let long = Self { after: Some(Arc::new(sent)), ..order };
            for (transfer, reference) in Self::ids(long.members()).zip(long.references()) {
                sent =
                    SentOrder { transfer, reference, outcome: Outcome::Settled }.hash_after(&sent);
            }
            long
        })
    }
}
