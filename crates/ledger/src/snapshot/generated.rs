//! The accounts of a genesis that is too large to make the usual way, for benchmarks.

use std::io;
use std::ops::Range;

use keyturn_chain::{AccountId, Allocation, Amount, Format, Genesis, Height, encode};
use keyturn_crypto::{Hash, Owner};
use keyturn_governance::Governance;
use rayon::prelude::*;

use super::manifest::{Books, Point};
use super::{Manifest, encode_list};
use crate::accounts::{
    AccountKeys, Entry, KeyStore, KeyWidths, Pages, Record, STRETCH_ACCOUNTS, View, allocation_root,
};
use crate::clock::Clock;
use crate::trees;

/// Accounts that a function gives by their numbers. They are never in memory together, and nothing
/// checks their keys. All have short leaves, as on a chain that has run for a while.
pub struct Generated<F> {
    account: F,
    count: u32,
    widths: KeyWidths,
    subtrees: Vec<Hash>,
    supply: u64,
}

impl<F: Fn(u32) -> (Owner, Amount) + Sync> Generated<F> {
    pub fn new(count: u32, account: F) -> Self {
        let (widths, subtrees) = Default::default();
        let mut all = Self { account, count, widths, subtrees, supply: 0 };
        for first in (0..count).step_by(STRETCH_ACCOUNTS as usize) {
            let records = all.records(first..count.min(first + STRETCH_ACCOUNTS));
            for (number, record) in (first..).zip(&records) {
                all.widths.note(number, record.keys.view());
                all.supply += record.posting.balance.0;
            }
            all.widths.convert_next();
            let leaves = Vec::from_iter(all.widths.leaves(first, records.iter().map(Entry::Whole)));
            let chunks = leaves.chunks(1 << all.widths.chunk_height(first));
            all.subtrees.extend(chunks.map(|leaves| trees::tree(leaves).root));
        }
        all
    }

    fn records(&self, numbers: Range<u32>) -> Vec<Record> {
        let record = |(keys, balance)| {
            let compact = AccountKeys::new(&keys).expect("an account has keys");
            Record::new(AccountId::of_owner(&keys), compact, balance)
        };
        numbers.into_par_iter().with_min_len(64).map(&self.account).map(record).collect()
    }

    fn manifest(&self, genesis: &Genesis) -> Manifest {
        let books = Books::default();
        Manifest {
            format: Format,
            point: Point { log: None, books, registers: None, height: Height::GENESIS },
            accounts: self.count,
            key_widths: self.widths.clone(),
            subtrees: self.subtrees.clone(),
            released: Hash::default(),
            runs: Vec::new(),
            clock: Clock::starting_at(genesis.time_ms),
            governance: Governance::new(genesis),
        }
    }

    /// `genesis`, with these accounts in place of its own.
    pub fn replace_in(&self, genesis: Genesis) -> Genesis {
        let summary = self.manifest(&genesis).summary().expect("it has every chunk");
        let root = allocation_root(summary.accounts.root, summary.key_widths);
        let accounts = Allocation { count: self.count.into(), supply: Amount(self.supply), root };
        Genesis { accounts, ..genesis }
    }

    /// The snapshot of that `genesis` as a node stores it, with the long keys in `store`.
    pub fn stored_parts(
        &self,
        genesis: &Genesis,
        store: &KeyStore,
    ) -> impl Iterator<Item = io::Result<Vec<u8>>> {
        let manifest = self.manifest(genesis);
        let used_keys = manifest.key_chunks().into_iter().map(|chunk| Ok(encode(&chunk.keys())));
        let accounts = self.widths.chunks(self.count).map(|chunk| {
            let mut records = Pages::from_iter(self.records(chunk.accounts));
            records.store_keys(Some(store));
            encode_list(records.iter().map(View::to_record), Some(store))
        });
        std::iter::once(Ok(encode(&manifest))).chain(accounts).chain(used_keys)
    }
}
