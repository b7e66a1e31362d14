//! How many accounts and how much money each asset has on each suite.

use std::collections::{BTreeMap, BTreeSet};

use keyturn_chain::{Amount, AssetId};
use keyturn_crypto::Suite;

use super::long_keys::Mix;
use super::{AccountKeys, View};

/// Some accounts, and their money.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Holding {
    pub accounts: u64,
    /// Their balances and what they hold for others.
    pub money: Amount,
}

/// Its sums wrap, since they may pass the supply while some of a block's records are in.
#[derive(Debug, Clone, Default)]
pub struct Holdings {
    /// Of the first asset's accounts with an inline key, which are too many to look up.
    inline: Holding,
    others: BTreeMap<(AssetId, Suite, Mix), Holding>,
    /// Of the keys that are not inline.
    pub long_key_bytes: u64,
}

impl Holding {
    #[inline]
    fn of(View { posting, standing, .. }: View<'_>) -> Self {
        Self { accounts: 1, money: Amount(posting.balance.0.wrapping_add(standing.held().0)) }
    }

    #[inline]
    pub(crate) fn add(&mut self, Self { accounts, money }: Self) {
        (self.accounts, self.money.0) =
            (self.accounts + accounts, self.money.0.wrapping_add(money.0));
    }
}

impl Holdings {
    #[inline]
    pub fn count_in(&mut self, record: View<'_>) {
        self.long_key_bytes += long_key_bytes(record);
        self.sum_for(record).add(Holding::of(record));
    }

    #[inline]
    pub fn count_out(&mut self, record: View<'_>) {
        self.long_key_bytes -= long_key_bytes(record);
        let Holding { accounts, money } = self.sum_for(record);
        (*accounts, money.0) = (*accounts - 1, money.0.wrapping_sub(Holding::of(record).money.0));
    }

    /// Of each suite that has any accounts of `asset`.
    pub fn by_suite(&self, asset: AssetId) -> BTreeMap<Suite, Holding> {
        let mut all = BTreeMap::<_, Holding>::new();
        let own = self.each().filter(|((of, _), holding)| *of == asset && holding.accounts > 0);
        own.for_each(|((_, suite), holding)| all.entry(suite).or_default().add(holding));
        all
    }

    /// By asset and by the suites of an account's holders, wherever that counts any accounts.
    pub fn by_holders(&self) -> BTreeMap<(AssetId, BTreeSet<Suite>), Holding> {
        let mut all = BTreeMap::<_, Holding>::new();
        for ((asset, suite, mix), holding) in self.groups().filter(|(_, it)| it.accounts > 0) {
            let suites = mix.as_deref().cloned().unwrap_or([*suite].into());
            all.entry((*asset, suites)).or_default().add(*holding);
        }
        all
    }

    /// The money of each asset.
    pub fn supplies(&self) -> Vec<Amount> {
        let mut all = Vec::new();
        for ((asset, _), holding) in self.each() {
            all.resize(all.len().max(asset.index() + 1), Holding::default());
            all[asset.index()].add(holding);
        }
        all.into_iter().map(|holding| holding.money).collect()
    }

    /// An asset and a suite can come more than once. A joint account has its weakest holder's suite.
    pub fn each(&self) -> impl Iterator<Item = ((AssetId, Suite), Holding)> {
        self.groups().map(|((asset, suite, _), holding)| ((*asset, *suite), *holding))
    }

    fn groups(&self) -> impl Iterator<Item = (&(AssetId, Suite, Mix), &Holding)> {
        self.others.iter().chain([(&(AssetId::FIRST, Suite::CLASSICAL, None), &self.inline)])
    }

    #[inline]
    fn sum_for(&mut self, record: View<'_>) -> &mut Holding {
        match (record.standing.asset(), &record.keys) {
            (AssetId::FIRST, AccountKeys::Ed25519(_)) => &mut self.inline,
            (asset, keys) => {
                self.others.entry((asset, keys.suite(), keys.mix().clone())).or_default()
            }
        }
    }
}

#[inline]
fn long_key_bytes(record: View<'_>) -> u64 {
    match record.keys {
        AccountKeys::Ed25519(_) => 0,
        AccountKeys::Long { .. } => record.keys.width().into(),
    }
}
