//! The compact form of one account.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Account, AccountId, Amount, Posting, ShortAccount};

use super::AccountKeys;

/// It encodes as an [`Account`] does.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub posting: Posting,
    pub keys: AccountKeys,
}

/// A record as the tree of accounts has it.
#[derive(Debug, Clone, Copy)]
pub struct Leaf<'a> {
    pub record: &'a Record,
    /// Whether its stretch is converted, so that long keys stand there as their fingerprint.
    pub is_converted: bool,
}

impl Record {
    pub fn new(id: AccountId, keys: AccountKeys, balance: Amount) -> Self {
        Self { posting: Posting::opening(id, balance), keys }
    }

    /// Fills the unused end of a page.
    pub fn vacant() -> Self {
        Self::new(AccountId::default(), AccountKeys::Ed25519([0; 32]), Amount(0))
    }

    /// Brings it into the cache. A loop that does only this lets the processor overlap its misses.
    #[inline]
    pub fn warm(&self) {
        self.warm_posting();
        std::hint::black_box(self.keys.identity().0);
    }

    #[inline]
    pub fn warm_posting(&self) {
        let Posting { account, entries, entries_hash, .. } = &self.posting;
        std::hint::black_box([account.0[0], entries_hash.0[31], *entries as u8]);
    }

    pub fn expand(&self) -> Account {
        Account { posting: self.posting, keys: self.keys.expand() }
    }
}

impl BorshSerialize for Leaf<'_> {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match &self.record.keys {
            AccountKeys::Long(suite, long) if self.is_converted => {
                ShortAccount::new(&self.record.posting, *suite, &long.fingerprint).serialize(writer)
            }
            _ => self.record.serialize(writer),
        }
    }
}
