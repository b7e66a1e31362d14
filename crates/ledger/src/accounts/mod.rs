//! All accounts, numbered in order of opening.

mod allocation;
mod holdings;
mod key_store;
mod keys;
mod long_keys;
mod page;
mod pages;
mod record;
mod tree;
mod widths;
mod written;

use std::ops::Range;
use std::sync::Arc;

pub(crate) use allocation::allocation_root;
pub use allocation::{AllocationError, allocation};
pub use holdings::Holding;
use holdings::Holdings;
pub(crate) use key_store::LastFile;
pub use key_store::{KeyDisk, KeySizes, KeyStore, NamedFiles};
pub(crate) use keys::{AccountKeys, KeysView, Loaded};
use keyturn_chain::{AccountId, Amount, AssetId, Tree};
use keyturn_crypto::Hash;
pub use long_keys::is_disk_fault;
pub(crate) use long_keys::{KeyName, LongKeys};
pub(crate) use page::Entry;
pub(crate) use pages::Pages;
pub(crate) use record::{Leaf, Record, View};
use tree::Group;
pub(crate) use tree::{AccountTree, Patch, Subtree};
pub(crate) use widths::{ACCOUNT_OVERHEAD_BYTES, KeyWidths, STRETCH_ACCOUNTS};
pub(crate) use written::{Numbers, Written};

use crate::index::Index;
use crate::parallel;

/// So few that their records stay in the cache between being fetched and being hashed.
const GROUPS_AT_A_TIME: usize = 128;
/// The same, between being fetched and being replaced.
const WRITTEN_AT_A_TIME: usize = 128;
/// So few that a repair's patch takes little memory.
const GROUPS_A_REPAIR: usize = 8192;
/// What one core indexes at a time, of a whole state.
const ACCOUNTS_A_RUN: usize = 1 << 17;

#[derive(Debug, Clone)]
pub(crate) struct Accounts {
    pub records: Pages,
    pub tree: AccountTree,
    pub widths: KeyWidths,
    pub holdings: Holdings,
    pub written: Written,
    /// With none, all long keys stay in memory.
    pub key_store: Option<Arc<KeyStore>>,
    numbers: Index,
}

/// What one block does to the accounts.
#[derive(Debug, Clone)]
pub(crate) struct Change {
    /// In order of number.
    records: Vec<(u32, Record)>,
    /// Those whose leaves take the short form.
    converted: Vec<u32>,
    pub widths: KeyWidths,
}

impl Change {
    /// The accounts whose leaves change.
    pub fn numbers(&self) -> impl Iterator<Item = u32> {
        self.records.iter().map(|(number, _)| *number).chain(self.converted.iter().copied())
    }
}

impl Accounts {
    /// Indexes and adds up `records`, over which `tree` and `widths` are.
    pub fn new(
        records: Pages,
        tree: AccountTree,
        widths: KeyWidths,
    ) -> Result<Self, AllocationError> {
        let count = records.len();
        let runs = (0..count).step_by(ACCOUNTS_A_RUN).map(|at| (at..count).take(ACCOUNTS_A_RUN));
        let sums = parallel::map_as_they_come(count as usize, runs.clone(), |numbers| {
            let (mut holdings, mut supply) = (Holdings::default(), 0_u128);
            for record in numbers.map(|number| records.at(number)) {
                holdings.count_in(record);
                if record.standing.asset() == AssetId::FIRST {
                    supply += u128::from(record.posting.balance.0);
                }
            }
            (holdings, supply)
        });
        let supply: u128 = sums.iter().map(|(_, supply)| supply).sum();
        let holdings = sums.into_iter().map(|it| it.0).fold(Holdings::default(), Holdings::join);
        let keys = runs.map(|numbers| numbers.map(|at| (key(records.id(at)), at))).collect();
        let numbers = Index::new(keys, count, |one, other| records.id(one) == records.id(other));
        let numbers = numbers.map_err(|number| AllocationError::Repeated(*records.id(number)))?;
        u64::try_from(supply).map_err(|_| AllocationError::Supply)?;
        Ok(Self {
            records,
            tree,
            widths,
            holdings,
            written: Written::default(),
            key_store: None,
            numbers,
        })
    }

    pub fn hash_whole_tree(&mut self) {
        self.tree = AccountTree::over(&self.records, &self.widths);
    }

    /// Brings the tree up to date with the accounts at `numbers`, which are in order.
    pub fn repair(&mut self, numbers: &[u32]) {
        let size = self.records.len();
        let mut groups: Vec<_> = numbers.iter().map(|&it| self.tree.grouping.group(it)).collect();
        groups.dedup();
        // The tree may be wrong elsewhere meanwhile: each node is last hashed after its children.
        for groups in groups.chunks(GROUPS_A_REPAIR) {
            let groups: Vec<_> = groups.iter().map(|&group| (group, &[][..])).collect();
            self.patch(&groups, size, &self.widths).apply(&mut self.tree);
        }
        self.tree.trim(size);
    }

    #[inline]
    pub fn number(&self, id: &AccountId) -> Option<u32> {
        self.numbers.find(&key(id), |number| self.records.id(number) == id)
    }

    /// [`Self::number`] of each id. A look-up waits for memory three times over, and doing each
    /// step for many ids in one short loop lets the processor overlap those waits.
    pub fn numbers<'a>(
        &self,
        ids: impl Iterator<Item = &'a AccountId> + Clone,
    ) -> Vec<Option<u32>> {
        self.numbers_warming(ids, |number| self.records.warm(number))
    }

    /// As [`Self::numbers`], for a caller that will not read the records.
    pub fn numbers_alone<'a>(
        &self,
        ids: impl Iterator<Item = &'a AccountId> + Clone,
    ) -> Vec<Option<u32>> {
        self.numbers_warming(ids, |number| self.records.warm_id(number))
    }

    fn numbers_warming<'a>(
        &self,
        ids: impl Iterator<Item = &'a AccountId> + Clone,
        warm: impl Fn(u32),
    ) -> Vec<Option<u32>> {
        let guesses = self.numbers.guesses(ids.clone().map(key));
        guesses.iter().flatten().for_each(|number| warm(*number));
        let confirm = |(id, guess): (&AccountId, Option<u32>)| match guess? {
            number if self.records.id(number) == id => Some(number),
            _ => self.number(id),
        };
        ids.zip(guesses).map(confirm).collect()
    }

    #[inline(always)]
    pub fn record(&self, number: u32) -> View<'_> {
        self.records.get(number).expect("a number names an account")
    }

    /// Brings records into the cache, all at once, ahead of slower work on one after the other.
    pub fn warm(&self, numbers: impl Iterator<Item = u32>) {
        numbers.for_each(|number| self.records.warm(number));
    }

    pub fn summary(&self) -> Tree {
        Tree { size: self.records.len(), root: self.tree.root() }
    }

    /// That of the first asset.
    pub fn supply(&self) -> Amount {
        self.holdings.supplies()[0]
    }

    /// The change that gives accounts these `records`, which are in order. New ones follow the old
    /// with no gap. So many more `stretches` then get short leaves.
    pub fn change(&self, records: Vec<(u32, Record)>, stretches: usize) -> Change {
        let mut widths = self.widths.clone();
        records.iter().for_each(|(number, record)| widths.note(*number, record.keys.view()));
        let converted = (0..stretches).flat_map(|_| self.with_long_keys(widths.convert_next()));
        Change { records, converted: converted.collect(), widths }
    }

    /// What a change does to the tree.
    pub fn hash(&self, Change { records, converted, widths }: &Change) -> Patch {
        let size = self.records.len().max(records.last().map_or(0, |(last, _)| last + 1));
        let group = |number| self.tree.grouping.group(number);
        let groups = records.chunk_by(|a, b| group(a.0) == group(b.0));
        let mut groups: Vec<_> = groups.map(|new| (group(new[0].0), new)).collect();
        if !converted.is_empty() {
            groups.extend(converted.iter().map(|&number| (group(number), &[][..])));
            // The sort is stable, so a group that stays has its new records.
            groups.sort_by_key(|(group, _)| *group);
            groups.dedup_by_key(|(group, _)| *group);
        }
        self.patch(&groups, size, widths)
    }

    /// Those of `numbers` whose leaves a conversion changes.
    fn with_long_keys(&self, numbers: Range<u32>) -> impl Iterator<Item = u32> {
        let existing = numbers.start..numbers.end.min(self.records.len());
        existing.filter(|&number| self.record(number).keys.long().is_some())
    }

    fn patch(&self, groups: &[Group<'_>], size: u32, widths: &KeyWidths) -> Patch {
        Patch::new(&self.tree, size, groups, |groups| {
            let roots =
                groups.chunks(GROUPS_AT_A_TIME).map(|some| self.group_roots(some, size, widths));
            roots.flatten().collect()
        })
    }

    /// The new roots of groups, when there are `count` accounts.
    fn group_roots(&self, groups: &[Group<'_>], count: u32, widths: &KeyWidths) -> Vec<Hash> {
        let grouping = self.tree.grouping;
        let mut each = Vec::with_capacity(groups.len() * grouping.members(0, count).len());
        for &(group, changed) in groups {
            let new = |number| changed.iter().find(|it| it.0 == number).map(|(_, record)| record);
            each.extend(grouping.members(group, count).map(|number| (number, new(number))));
        }
        self.warm(each.iter().filter(|(_, new)| new.is_none()).map(|(number, _)| *number));
        grouping.roots(each.iter().map(|&(number, new)| {
            widths.leaf(number, new.map_or_else(|| self.records.entry(number), Entry::Whole))
        }))
    }

    pub fn path(&self, number: u32) -> Vec<Hash> {
        self.tree.path(&self.records, &self.widths, number)
    }

    /// With no `patch`, it leaves the tree to [`Self::repair`].
    pub fn apply(&mut self, Change { records: new, widths, .. }: Change, patch: Option<Patch>) {
        let Self { records, tree, holdings, written, key_store, numbers, .. } = self;
        let count = new.len();
        let replace = || {
            let mut new = new.into_iter();
            while new.len() > 0 {
                new.as_slice()
                    .iter()
                    .take(WRITTEN_AT_A_TIME)
                    .for_each(|(at, _)| records.warm_for_writing(*at));
                for (at, mut record) in new.by_ref().take(WRITTEN_AT_A_TIME) {
                    if let Some(filed) = record.keys.view().filed_in(key_store.as_deref()) {
                        record.keys = filed;
                    }
                    write(records, numbers, (holdings, written), at, record);
                }
            }
        };
        let patch = || {
            if let Some(patch) = patch {
                let size = patch.tree().size;
                patch.apply(tree);
                tree.trim(size);
            }
        };
        parallel::join(count, replace, patch);
        self.widths = widths;
    }
}

#[inline]
fn write(
    all: &mut Pages,
    numbers: &mut Index,
    (holdings, written): (&mut Holdings, &mut Written),
    number: u32,
    new: Record,
) {
    let old = all.get(number);
    written.note(number, old.is_none_or(|old| old.keys != new.keys.view()));
    match old {
        Some(old) => holdings.count_out(old),
        None => numbers.insert(&key(&new.posting.account), number),
    }
    holdings.count_in(new.view());
    all.set(number, new);
}

/// An id as two words, which hash several times faster than its bytes do.
#[inline]
pub(crate) fn key(id: &AccountId) -> (u128, u128) {
    let (halves, _) = id.0.as_chunks();
    (u128::from_le_bytes(halves[0]), u128::from_le_bytes(halves[1]))
}
