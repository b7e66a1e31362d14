//! A hash index whose keys live elsewhere.

use std::hash::{BuildHasher, Hash};

use hashbrown::{DefaultHashBuilder, HashTable};

/// Growing one table of millions of slots would stall a block, and briefly triple its memory.
const SHARDS: usize = 64;

/// Maps keys to the numbers under which their owner keeps them, in nine bytes a slot.
///
/// Its hasher has a random seed, so nobody can choose colliding keys. Nothing iterates over it, so
/// no result depends on that seed.
#[derive(Debug, Clone)]
pub struct Index {
    hasher: DefaultHashBuilder,
    shards: Vec<HashTable<Slot>>,
}

/// The fingerprint lets a table grow, and most misses end, without a visit to the key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Slot {
    fingerprint: u32,
    number: u32,
}

/// A table takes its bucket from a hash's low bits and its tag from the high ones.
fn spread(fingerprint: u32) -> u64 {
    u64::from(fingerprint) << 32 | u64::from(fingerprint)
}

impl Index {
    pub fn with_capacity(keys: usize) -> Self {
        let shards = (0..SHARDS).map(|_| HashTable::with_capacity(keys / SHARDS)).collect();
        Self { hasher: DefaultHashBuilder::default(), shards }
    }

    /// The number of `key`. `holds_key` says whether a candidate really is that key's.
    #[inline]
    pub fn find(&self, key: &impl Hash, holds_key: impl Fn(u32) -> bool) -> Option<u32> {
        let (shard, fingerprint) = self.locate(key);
        let is_it = |slot: &Slot| slot.fingerprint == fingerprint && holds_key(slot.number);
        self.shards[shard].find(spread(fingerprint), is_it).map(|slot| slot.number)
    }

    /// Adds a key that is not in the index.
    #[inline]
    pub fn insert(&mut self, key: &impl Hash, number: u32) {
        let (shard, fingerprint) = self.locate(key);
        let (slot, rehash) = (Slot { fingerprint, number }, |slot: &Slot| spread(slot.fingerprint));
        self.shards[shard].insert_unique(spread(fingerprint), slot, rehash);
    }

    #[inline]
    pub fn remove(&mut self, key: &impl Hash, number: u32) {
        let (shard, fingerprint) = self.locate(key);
        let is_it = |slot: &Slot| *slot == Slot { fingerprint, number };
        let found = self.shards[shard].find_entry(spread(fingerprint), is_it);
        found.expect("only indexed keys are removed").remove();
    }

    #[inline]
    fn locate(&self, key: &impl Hash) -> (usize, u32) {
        let hash = self.hasher.hash_one(key);
        ((hash >> 32) as usize % SHARDS, hash as u32)
    }
}
