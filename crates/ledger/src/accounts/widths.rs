//! How long the keys are along the array of accounts.
//!
//! The state root covers this, so every node cuts a snapshot into the same chunks of bounded size,
//! and a peer cannot offer a valid manifest that nobody else can serve.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash};

use super::pages::PAGE_ACCOUNTS;
use super::{AccountKeys, Subtree};

pub const STRETCH_ACCOUNTS: u32 = 8192;
const MAX_CHUNK_BYTES: u32 = 1 << 20;
/// The most that an account's encoding holds beside the bytes of its keys.
const ACCOUNT_OVERHEAD_BYTES: u32 = 96;

/// For each stretch of accounts, the most bytes of keys that one of them has ever had.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyWidths(Vec<u32>);

impl KeyWidths {
    pub fn note(&mut self, number: u32, keys: &AccountKeys) {
        let stretch = (number / STRETCH_ACCOUNTS) as usize;
        self.0.resize(self.0.len().max(stretch + 1), 0);
        self.0[stretch] = self.0[stretch].max(keys.width());
    }

    pub fn digest(&self) -> Hash {
        Hash::of(Domain::new("keyturn/1/key-widths"), self)
    }

    /// The chunks of a snapshot of `count` accounts. Those of one stretch are of one height.
    pub fn chunks(&self, count: u32) -> impl Iterator<Item = Subtree> + use<'_> {
        let stretches = (0..count).step_by(STRETCH_ACCOUNTS as usize).zip(&self.0);
        stretches.flat_map(move |(start, width)| {
            let fitting = MAX_CHUNK_BYTES / width.saturating_add(ACCOUNT_OVERHEAD_BYTES);
            let height = fitting.clamp(PAGE_ACCOUNTS as u32, STRETCH_ACCOUNTS).ilog2();
            let end = count.min(start.saturating_add(STRETCH_ACCOUNTS));
            let accounts = move |first: u32| first..end.min(first.saturating_add(1 << height));
            let chunk = move |first| Subtree { accounts: accounts(first), height };
            (start..end).step_by(1 << height).map(chunk)
        })
    }
}
