//! How many accounts and how much money each asset has on each suite.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use keyturn_chain::{Amount, AssetId};
use keyturn_crypto::Suite;

use super::long_keys::Mix;
use super::{KeysView, View};

/// The most groups of several suites that are listed for one asset. Anyone can open thousands.
const LISTED_MIXES: usize = 128;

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

    pub fn join(mut self, other: Self) -> Self {
        self.inline.add(other.inline);
        other.others.into_iter().for_each(|(of, it)| self.others.entry(of).or_default().add(it));
        Self { long_key_bytes: self.long_key_bytes + other.long_key_bytes, ..self }
    }

    /// Of each suite that has any accounts of `asset`.
    pub fn by_suite(&self, asset: AssetId) -> BTreeMap<Suite, Holding> {
        let mut all = BTreeMap::<_, Holding>::new();
        let own = self.each().filter(|((of, _), holding)| *of == asset && holding.accounts > 0);
        own.for_each(|((_, suite), holding)| all.entry(suite).or_default().add(holding));
        all
    }

    /// By asset and by the [deciding] suites of an account's holders, wherever that counts any accounts.
    /// The poorest of too many mixes make one group, which a freeze catches if it catches any of them.
    pub fn by_holders(&self) -> BTreeMap<(AssetId, BTreeSet<Suite>), Holding> {
        let mut all = BTreeMap::<_, Holding>::new();
        for ((asset, suite, mix), holding) in self.groups().filter(|(_, it)| it.accounts > 0) {
            let suites = mix.as_deref().cloned().unwrap_or([*suite].into());
            all.entry((*asset, suites)).or_default().add(*holding);
        }
        let mut mixes = Vec::from_iter(all.extract_if(.., |(_, suites), _| suites.len() > 1));
        mixes.sort_by_key(|((asset, _), it)| (*asset, Reverse((it.money, it.accounts))));
        for own in mixes.chunk_by(|(a, _), (b, _)| a.0 == b.0) {
            let (listed, rest) = own.split_at(own.len().min(LISTED_MIXES));
            all.extend(listed.iter().cloned());
            let suites = deciding(&rest.iter().flat_map(|((_, mix), _)| mix).copied().collect());
            for ((asset, _), holding) in rest {
                all.entry((*asset, suites.clone())).or_default().add(*holding);
            }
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
        match (record.standing.asset(), record.keys) {
            (AssetId::FIRST, KeysView::Ed25519(_)) => &mut self.inline,
            (asset, keys) => {
                let mix = keys.mix().as_deref().map(|suites| Arc::new(deciding(suites)));
                self.others.entry((asset, keys.suite(), mix)).or_default()
            }
        }
    }
}

/// Leaves out each suite that has all schemes of another, since a freeze that catches it catches that too.
fn deciding(suites: &BTreeSet<Suite>) -> BTreeSet<Suite> {
    let extends = |own: &Suite, other: &Suite| {
        own != other && other.schemes().iter().all(|scheme| own.contains(*scheme))
    };
    suites.iter().filter(|own| !suites.iter().any(|other| extends(own, other))).copied().collect()
}

#[inline]
fn long_key_bytes(record: View<'_>) -> u64 {
    record.keys.long().map_or(0, |long| long.width.into())
}
