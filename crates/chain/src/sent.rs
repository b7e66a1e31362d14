//! What an account has sent. A wallet whose own record matches it needs no statement.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash};

use crate::{Entry, Height, Outcome, Posting, Reference, TransferId};

/// An account's commitment to its own orders, which others' payments do not change. Protocol
/// version 5 freezes it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sent {
    /// Its entries before protocol version 4, and its orders since.
    pub count: u64,
    /// The running hash of the same.
    pub hash: Hash,
    /// That of its last order, or zero if it has sent none under version 4.
    pub height: Height,
}

/// One link of that running hash. It holds no height, so the signer of several long orders can
/// compute the hash that each will leave for the next.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SentOrder {
    pub transfer: TransferId,
    pub reference: Reference,
    pub outcome: Outcome,
}

impl Sent {
    /// The record of an account that has had no entry under version 4. It covers all that the account
    /// did before, so a wallet that has missed any of that does not match.
    #[inline]
    pub fn start(posting: &Posting) -> Self {
        Self { count: posting.entries, hash: posting.entries_hash, height: Height(0) }
    }

    /// Counts an order of the block at `height`, and leaves the hash to the caller.
    #[inline]
    pub fn count(&mut self, height: Height) {
        (self.count, self.height) = (self.count + 1, height);
    }

    pub fn add(&mut self, height: Height, order: &SentOrder) {
        self.count(height);
        self.hash = order.hash_after(&self.hash);
    }
}

impl SentOrder {
    pub const DOMAIN: Domain = Domain::new("keyturn/1/sent");

    /// `None` if the entry is a receiver's.
    #[inline]
    pub fn of(&Entry { transfer, reference, outcome, role, .. }: &Entry) -> Option<Self> {
        role.is_senders().then_some(Self { transfer, reference, outcome })
    }

    /// The running hash after this order.
    pub fn hash_after(&self, before: &Hash) -> Hash {
        Hash::of(Self::DOMAIN, &(before, self))
    }
}
