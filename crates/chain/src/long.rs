//! Long orders, whose signing may take days.

use std::sync::Arc;

use keyturn_crypto::Hash;

use crate::{Order, Outcome, SentOrder};

/// How far ahead an order's last valid height may be. It is signed, and a long life shows in the id.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Life {
    Window,
    /// Up to [`Order::LONG_WINDOWS`], from protocol version 5. The log, or its sender's floor, keeps
    /// it from taking effect twice.
    Long,
    /// As long, under version 4 alone. The order is valid only while this is the hash of its sender's
    /// [`Sent`](crate::Sent) record, so any other order of that sender voids it.
    After(Arc<Hash>),
}

impl Life {
    #[inline]
    pub fn is_long(&self) -> bool {
        !matches!(self, Self::Window)
    }

    /// That of an order of protocol version 4 or earlier.
    pub fn after(sent: Option<Hash>) -> Self {
        sent.map_or(Self::Window, |hash| Self::After(Arc::new(hash)))
    }
}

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
        life_blocks(self.life.is_long(), window_blocks)
    }

    /// The hash of the sent record that it follows, if it is a long order of protocol version 4.
    #[inline]
    pub fn after(&self) -> Option<&Hash> {
        if let Life::After(sent) = &self.life { Some(sent) } else { None }
    }

    /// Makes one sender's `orders` long under protocol version 4. They then take effect in this order,
    /// one a block, and only for as long as every payment settles and the sender sends nothing else.
    ///
    /// `sent` must be a proved hash of the sender's record, up to which none of their payments has
    /// an outcome.
    pub fn in_a_row(
        mut sent: Hash,
        orders: impl IntoIterator<Item = Self>,
    ) -> impl Iterator<Item = Self> {
        orders.into_iter().map(move |order| {
            let long = Self { life: Life::After(Arc::new(sent)), ..order };
            for (transfer, reference) in Self::ids(long.members()).zip(long.references()) {
                sent =
                    SentOrder { transfer, reference, outcome: Outcome::Settled }.hash_after(&sent);
            }
            long
        })
    }
}
