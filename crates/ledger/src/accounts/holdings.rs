//! How many accounts and how much money each suite has.

use std::collections::BTreeMap;

use keyturn_chain::Amount;
use keyturn_crypto::Suite;

use super::{AccountKeys, Record};

/// The accounts of one suite, and the money that rests on it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Holding {
    pub accounts: u64,
    pub money: Amount,
}

/// Its sums wrap, since they may pass the supply while some of a block's records are in.
#[derive(Debug, Clone, Default)]
pub struct Holdings {
    /// Of the accounts with an inline key, which are too many to look up.
    inline: Holding,
    others: BTreeMap<Suite, Holding>,
    /// Of the keys that are not inline.
    pub long_key_bytes: u64,
}

impl Holdings {
    #[inline]
    pub fn count_in(&mut self, record: &Record) {
        self.long_key_bytes += long_key_bytes(record);
        let Holding { accounts, money } = self.of(record);
        (*accounts, money.0) = (*accounts + 1, money.0.wrapping_add(record.posting.balance.0));
    }

    #[inline]
    pub fn count_out(&mut self, record: &Record) {
        self.long_key_bytes -= long_key_bytes(record);
        let Holding { accounts, money } = self.of(record);
        (*accounts, money.0) = (*accounts - 1, money.0.wrapping_sub(record.posting.balance.0));
    }

    /// Of each suite that has any accounts.
    pub fn by_suite(&self) -> BTreeMap<Suite, Holding> {
        let mut all = self.others.clone();
        let Holding { accounts, money } = all.entry(Suite::CLASSICAL).or_default();
        (*accounts, money.0) = (*accounts + self.inline.accounts, money.0 + self.inline.money.0);
        all.retain(|_, holding| holding.accounts > 0);
        all
    }

    #[inline]
    fn of(&mut self, record: &Record) -> &mut Holding {
        match record.keys {
            AccountKeys::Ed25519(_) => &mut self.inline,
            AccountKeys::Long(suite, _) => self.others.entry(suite).or_default(),
        }
    }
}

#[inline]
fn long_key_bytes(record: &Record) -> u64 {
    match record.keys {
        AccountKeys::Ed25519(_) => 0,
        AccountKeys::Long { .. } => record.keys.width().into(),
    }
}
