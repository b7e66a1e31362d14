//! How many accounts and how much money each asset has on each suite.

use std::collections::BTreeMap;

use keyturn_chain::{Amount, AssetId};
use keyturn_crypto::Suite;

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
    others: BTreeMap<(AssetId, Suite), Holding>,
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

    /// The money of each asset.
    pub fn supplies(&self) -> Vec<Amount> {
        let mut all = Vec::new();
        for ((asset, _), holding) in self.each() {
            all.resize(all.len().max(asset.index() + 1), Holding::default());
            all[asset.index()].add(holding);
        }
        all.into_iter().map(|holding| holding.money).collect()
    }

    pub fn each(&self) -> impl Iterator<Item = ((AssetId, Suite), Holding)> {
        let others = self.others.iter().map(|(of, holding)| (*of, *holding));
        others.chain([((AssetId::FIRST, Suite::CLASSICAL), self.inline)])
    }

    #[inline]
    fn sum_for(&mut self, record: View<'_>) -> &mut Holding {
        match (record.standing.asset(), &record.keys) {
            (AssetId::FIRST, AccountKeys::Ed25519(_)) => &mut self.inline,
            (asset, keys) => self.others.entry((asset, keys.suite())).or_default(),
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
