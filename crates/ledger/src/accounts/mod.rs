//! All accounts, numbered in order of opening.

mod allocation;
mod pages;
mod record;
mod tree;
mod widths;

use std::collections::BTreeMap;

pub(crate) use allocation::allocation_root;
pub use allocation::{AllocationError, allocation};
use keyturn_chain::merkle::Levels;
use keyturn_chain::{AccountId, Amount, Tree};
use keyturn_crypto::{Hash, Suite};
pub(crate) use pages::Pages;
pub(crate) use record::{AccountKeys, Record};
pub(crate) use tree::{GROUP_ACCOUNTS, Subtree, group_roots};
use tree::{Patch, group_of};
pub(crate) use widths::{KeyWidths, STRETCH_ACCOUNTS};

use crate::index::Index;
use crate::parallel;

/// So few that their records stay in the cache between being fetched and being hashed.
const GROUPS_AT_A_TIME: usize = 128;

/// The accounts of one suite, and the money that rests on it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Holding {
    pub accounts: u64,
    pub money: Amount,
}

#[derive(Debug, Clone)]
pub(crate) struct Accounts {
    pub records: Pages,
    pub tree: Levels,
    pub widths: KeyWidths,
    pub holdings: BTreeMap<Suite, Holding>,
    numbers: Index,
}

/// What one block does to the accounts.
#[derive(Debug, Clone)]
pub(crate) struct Change {
    /// In order of number.
    records: Vec<(u32, Record)>,
    patch: Patch,
    pub widths: KeyWidths,
}

impl Change {
    pub fn tree(&self) -> Tree {
        self.patch.tree()
    }
}

impl Accounts {
    /// Indexes and adds up `records`, over which `tree` and `widths` are.
    pub fn new(records: Pages, tree: Levels, widths: KeyWidths) -> Result<Self, AllocationError> {
        let id =
            |number| records.get(number).map(|record| record.posting.account).unwrap_or_default();
        let ids = records.iter().map(|record| &record.posting.account).zip(0..);
        let numbers = Index::new(ids, |one, other| id(one) == id(other));
        let numbers = numbers.map_err(|number| AllocationError::Repeated(id(number)))?;
        let (mut holdings, mut supply) = (BTreeMap::new(), 0_u64);
        for record in records.iter() {
            supply = supply.checked_add(record.posting.balance.0).ok_or(AllocationError::Supply)?;
            count_in(&mut holdings, record);
        }
        Ok(Self { records, tree, widths, holdings, numbers })
    }

    #[inline]
    pub fn number(&self, id: &AccountId) -> Option<u32> {
        self.numbers.find(id, |number| self.record(number).posting.account == *id)
    }

    /// [`Self::number`] of each id. A look-up waits for memory three times over, and doing each
    /// step for many ids in one short loop lets the processor overlap those waits.
    pub fn numbers<'a>(
        &self,
        ids: impl Iterator<Item = &'a AccountId> + Clone,
    ) -> Vec<Option<u32>> {
        let guesses = self.numbers.guesses(ids.clone());
        let confirm = |(id, guess): (&AccountId, Option<u32>)| match guess? {
            number if self.record(number).posting.account == *id => Some(number),
            _ => self.number(id),
        };
        ids.zip(guesses).map(confirm).collect()
    }

    #[inline]
    pub fn record(&self, number: u32) -> &Record {
        self.records.get(number).expect("a number names an account")
    }

    /// Brings records into the cache, all at once, ahead of slower work on one after the other.
    pub fn warm(&self, numbers: impl Iterator<Item = u32>) {
        for Record { posting, keys } in numbers.filter_map(|number| self.records.get(number)) {
            std::hint::black_box((posting.account.0[0], posting.entries, keys.suite()));
        }
    }

    pub fn summary(&self) -> Tree {
        Tree { size: self.records.len(), root: self.tree.root() }
    }

    pub fn supply(&self) -> Amount {
        Amount(self.holdings.values().map(|holding| holding.money.0).sum())
    }

    /// The change that gives accounts these `records`. New ones follow the old with no gap.
    pub fn change(&self, mut records: Vec<(u32, Record)>) -> Change {
        records.sort_by_cached_key(|(number, _)| *number);
        let mut widths = self.widths.clone();
        records.iter().for_each(|(number, record)| widths.note(*number, &record.keys));
        let size = self.records.len().max(records.last().map_or(0, |(last, _)| last + 1));
        let groups: Vec<_> = records.chunk_by(|a, b| group_of(a) == group_of(b)).collect();
        let hash = |groups: &[&[_]]| {
            let roots = groups.chunks(GROUPS_AT_A_TIME).map(|some| self.group_roots(some, size));
            roots.flatten().collect()
        };
        Change { patch: Patch::new(&self.tree, size, &groups, hash), records, widths }
    }

    /// The new roots of groups, each given by its new records, when there are `count` accounts.
    fn group_roots(&self, groups: &[&[(u32, Record)]], count: u32) -> Vec<Hash> {
        let members = |changed: &[_]| tree::members(group_of(&changed[0]), count);
        self.warm(groups.iter().flat_map(|changed| members(changed)));
        tree::group_roots(groups.iter().flat_map(|changed| {
            members(changed).map(|number| {
                let new = changed.iter().find(|(changed, _)| *changed == number);
                new.map_or_else(|| self.record(number), |(_, record)| record)
            })
        }))
    }

    pub fn path(&self, number: u32) -> Vec<Hash> {
        tree::path(&self.tree, &self.records, number)
    }

    pub fn apply(&mut self, Change { records: new, patch, widths }: Change) {
        let Self { records, tree, holdings, numbers, .. } = self;
        let count = new.len();
        let replace = || {
            // The old balances leave the totals first, so that none exceeds the supply meanwhile.
            for old in new.iter().filter_map(|(number, _)| records.get(*number)) {
                let holding = holdings.get_mut(&old.keys.suite()).expect("it was counted in");
                holding.accounts -= 1;
                holding.money.0 -= old.posting.balance.0;
            }
            for (number, record) in new {
                count_in(holdings, &record);
                if number == records.len() {
                    numbers.insert(&record.posting.account, number);
                }
                records.set(number, record);
            }
        };
        parallel::join(count, replace, || patch.apply(tree));
        self.holdings.retain(|_, holding| holding.accounts > 0);
        self.widths = widths;
    }
}

fn count_in(holdings: &mut BTreeMap<Suite, Holding>, record: &Record) {
    let holding = holdings.entry(record.keys.suite()).or_default();
    holding.accounts += 1;
    holding.money.0 += record.posting.balance.0;
}
