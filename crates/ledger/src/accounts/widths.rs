//! How long the keys are along the array of accounts, and where they stand as short leaves.
//!
//! The state root covers this, so every node cuts a snapshot into the same chunks of bounded size,
//! and a peer cannot offer a valid manifest that nobody else can serve.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash};

use super::page::PAGE_ACCOUNTS;
use super::{Entry, KeysView, Leaf, Subtree};

pub const STRETCH_ACCOUNTS: u32 = 8192;
/// Sent records and the holders of joint accounts can make a chunk up to half as long again.
const USUAL_CHUNK_BYTES: u32 = 1 << 20;
/// What an account's encoding holds beside the bytes of its keys, before protocol version 4.
pub const ACCOUNT_OVERHEAD_BYTES: u32 = 96;

/// Is added to the width of a stretch whose long keys stand in the tree as their fingerprints.
const CONVERTED: u32 = 1 << 31;

/// For each stretch of accounts, the most bytes of keys that one of them has ever had, and whether
/// it is [`CONVERTED`].
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyWidths(Vec<u32>);

impl KeyWidths {
    pub fn note(&mut self, number: u32, keys: KeysView<'_>) {
        let stretch = (number / STRETCH_ACCOUNTS) as usize;
        self.0.resize(self.0.len().max(stretch + 1), 0);
        let item = &mut self.0[stretch];
        *item = (*item).max(keys.width() | (*item & CONVERTED));
    }

    /// Converts the first stretch that is not yet, and gives the numbers that it has room for.
    pub fn convert_next(&mut self) -> Range<u32> {
        let mut stretches = (0..).step_by(STRETCH_ACCOUNTS as usize).zip(&mut self.0);
        let next = stretches.find(|(_, item)| **item & CONVERTED == 0);
        let Some((start, item)): Option<(u32, _)> = next else { return 0..0 };
        *item |= CONVERTED;
        start..start.saturating_add(STRETCH_ACCOUNTS)
    }

    /// How the account `number` stands in the tree.
    #[inline]
    pub fn leaf<'a>(&self, number: u32, entry: Entry<'a>) -> Leaf<'a> {
        let item = self.0.get((number / STRETCH_ACCOUNTS) as usize);
        Leaf { entry, is_converted: item.is_some_and(|item| item & CONVERTED != 0) }
    }

    /// [`Self::leaf`] of the accounts from the number `first` on.
    pub fn leaves<'a>(
        &self,
        first: u32,
        records: impl IntoIterator<Item = Entry<'a>>,
    ) -> impl Iterator<Item = Leaf<'a>> {
        records.into_iter().zip(first..).map(|(record, number)| self.leaf(number, record))
    }

    /// The most bytes of long keys that `count` accounts can have.
    pub fn long_key_bytes(&self, count: u32) -> u64 {
        let stretches = (0..count).step_by(STRETCH_ACCOUNTS as usize).zip(&self.0);
        let bytes = |(start, item): (u32, &u32)| {
            u64::from(STRETCH_ACCOUNTS.min(count - start)) * u64::from(item & !CONVERTED)
        };
        stretches.filter(|(_, item)| *item & !CONVERTED > size_of::<Hash>() as u32).map(bytes).sum()
    }

    pub fn digest(&self) -> Hash {
        Hash::of(Domain::new("keyturn/1/key-widths"), self)
    }

    /// That of the chunks in the stretch of the account `number`.
    pub fn chunk_height(&self, number: u32) -> u32 {
        let width = self.0[(number / STRETCH_ACCOUNTS) as usize] & !CONVERTED;
        let fitting = USUAL_CHUNK_BYTES / (width + ACCOUNT_OVERHEAD_BYTES);
        fitting.clamp(PAGE_ACCOUNTS as u32, STRETCH_ACCOUNTS).ilog2()
    }

    /// The chunks of a snapshot of `count` accounts. Those of one stretch are of one height.
    pub fn chunks(&self, count: u32) -> impl Iterator<Item = Subtree> + use<'_> {
        let stretches = (0..count).step_by(STRETCH_ACCOUNTS as usize).take(self.0.len());
        stretches.flat_map(move |start| {
            let height = self.chunk_height(start);
            let end = count.min(start.saturating_add(STRETCH_ACCOUNTS));
            let accounts = move |first: u32| first..end.min(first.saturating_add(1 << height));
            let chunk = move |first| Subtree { accounts: accounts(first), height };
            (start..end).step_by(1 << height).map(chunk)
        })
    }
}
