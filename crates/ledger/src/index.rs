//! A hash index whose keys live elsewhere.

use std::hash::{BuildHasher, Hash};
use std::num::NonZeroU32;

use hashbrown::DefaultHashBuilder;

use crate::parallel;
use crate::table::Table;

/// Growing one table of millions of slots would stall a block, and briefly triple its memory.
const SHARDS: usize = 64;
/// So few that their slots stay in the cache between being fetched and being changed.
const LOOK_AHEAD: usize = 128;
/// A new index takes so many keys at a time, which bounds the memory for sorting them. One of more keys
/// starts with little spare room.
const KEYS_A_ROUND: usize = if cfg!(test) { 1 << 16 } else { 1 << 24 };

/// Maps keys to the numbers under which their owner keeps them, in 12 to 18 bytes a key.
///
/// Its hasher has a random seed, so nobody can choose colliding keys. Nothing iterates over it, so
/// no result depends on that seed.
#[derive(Debug, Clone)]
pub struct Index {
    hasher: DefaultHashBuilder,
    shards: Vec<Table>,
}

/// A key's shard, and its fingerprint there. That lets a table grow, and most misses end, without a
/// visit to the key.
type Place = (usize, NonZeroU32);

/// Shards of one size would all grow in the same block. So the last gets twice the keys of the first:
/// with `bits` as a fraction `u`, the slope of `u(4 - u) / 3` falls by half from 0 to 1.
#[inline]
fn shard(bits: u16) -> usize {
    const ONE: u64 = 1 << 16;
    let u = u64::from(bits);
    (SHARDS as u64 * u * (4 * ONE - u) / (3 * ONE * ONE)) as usize
}

/// About how many of `count` keys each shard gets.
fn shares(count: usize) -> [usize; SHARDS] {
    // The inverse of the curve in `shard`.
    let end = |shard: usize| 2.0 - (4.0 - 3.0 * shard as f64 / SHARDS as f64).sqrt();
    std::array::from_fn(|shard| ((end(shard + 1) - end(shard)) * count as f64) as usize)
}

impl Index {
    /// Indexes `count` keys with their numbers, or gives the number of one that is `same` as an
    /// earlier one. They come in `runs`, which cores can share.
    pub fn new(
        runs: Vec<impl Iterator<Item = (impl Hash, u32)> + Send>,
        count: u32,
        same: impl Fn(u32, u32) -> bool + Sync,
    ) -> Result<Self, u32> {
        let (count, each) = (count as usize, count as usize / runs.len().max(1));
        // The spare room differs, or all shards would grow in one block.
        let table = |(at, keys): (usize, usize)| match count > KEYS_A_ROUND {
            true => Table::fitting(keys + keys * at / (16 * SHARDS)),
            false => Table::with_capacity(keys),
        };
        let shards = shares(count).into_iter().enumerate().collect();
        let shards = parallel::map_jobs(count, shards, table);
        let mut index = Self { hasher: DefaultHashBuilder::default(), shards };
        let mut runs = runs.into_iter();
        while runs.len() > 0 {
            let some = runs.by_ref().take(KEYS_A_ROUND.div_ceil(each.max(1))).collect();
            let sorted = parallel::map_jobs(count, some, |run| index.sort_by_shard(run, each));
            let shards = index.shards.iter_mut().enumerate().collect();
            let filled = parallel::map_jobs(count, shards, |(at, shard): (usize, &mut Table)| {
                for some in sorted.iter().flat_map(|lists| lists[at].chunks(LOOK_AHEAD)) {
                    some.iter().for_each(|&(fingerprint, _)| shard.warm(fingerprint));
                    for &(fingerprint, number) in some {
                        if shard.find(fingerprint, |old| same(old, number)).is_some() {
                            return Err(number);
                        }
                        shard.insert(fingerprint, number);
                    }
                }
                Ok(())
            });
            filled.into_iter().collect::<Result<(), _>>()?;
        }
        Ok(index)
    }

    /// The number of `key`. `holds_key` says whether a candidate really is that key's.
    #[inline]
    pub fn find(&self, key: &impl Hash, holds_key: impl Fn(u32) -> bool) -> Option<u32> {
        self.find_at(self.locate(key), holds_key)
    }

    /// For each key, `None` if it is absent, and otherwise a number that is most likely its own.
    pub fn guesses(&self, keys: impl Iterator<Item = impl Hash>) -> Vec<Option<u32>> {
        let places: Vec<_> = keys.map(|key| self.locate(&key)).collect();
        let mut guesses = Vec::with_capacity(places.len());
        for some in places.chunks(LOOK_AHEAD) {
            some.iter().for_each(|&place| self.warm(place));
            guesses.extend(some.iter().map(|&place| self.find_at(place, |_| true)));
        }
        guesses
    }

    /// Adds a key that is not in the index.
    #[inline]
    pub fn insert(&mut self, key: &impl Hash, number: u32) {
        let (shard, fingerprint) = self.locate(key);
        self.shards[shard].insert(fingerprint, number);
    }

    /// [`Self::insert`] of each.
    pub fn insert_all(&mut self, entries: impl Iterator<Item = (impl Hash, u32)>) {
        self.change_all(entries, Table::insert);
    }

    pub fn remove_all(&mut self, entries: impl Iterator<Item = (impl Hash, u32)>) {
        self.change_all(entries, Table::remove);
    }

    /// A shard at a time, so that cores can share the work.
    fn change_all(
        &mut self,
        entries: impl Iterator<Item = (impl Hash, u32)>,
        change: impl Fn(&mut Table, NonZeroU32, u32) + Sync + Send,
    ) {
        let (count, _) = entries.size_hint();
        let sorted = self.sort_by_shard(entries, count);
        parallel::for_each(count, self.shards.iter_mut().zip(sorted).collect(), |(shard, keys)| {
            for some in keys.chunks(LOOK_AHEAD) {
                some.iter().for_each(|&(fingerprint, _)| shard.warm(fingerprint));
                some.iter().for_each(|&(fingerprint, number)| change(shard, fingerprint, number));
            }
        });
    }

    /// The fingerprints and numbers of about `count` keys, in a list for each shard.
    fn sort_by_shard(
        &self,
        entries: impl Iterator<Item = (impl Hash, u32)>,
        count: usize,
    ) -> Vec<Vec<(NonZeroU32, u32)>> {
        let room = count / SHARDS * 7 / 4;
        let mut sorted: Vec<_> = (0..SHARDS).map(|_| Vec::with_capacity(room)).collect();
        entries.for_each(|(key, number)| {
            let (shard, fingerprint) = self.locate(&key);
            sorted[shard].push((fingerprint, number));
        });
        sorted
    }

    #[inline]
    fn warm(&self, (shard, fingerprint): Place) {
        self.shards[shard].warm(fingerprint);
    }

    #[inline]
    fn find_at(&self, (shard, fingerprint): Place, holds_key: impl Fn(u32) -> bool) -> Option<u32> {
        self.shards[shard].find(fingerprint, holds_key)
    }

    #[inline]
    fn locate(&self, key: &impl Hash) -> Place {
        let hash = self.hasher.hash_one(key);
        (shard((hash >> 48) as u16), NonZeroU32::new(hash as u32).unwrap_or(NonZeroU32::MIN))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_index_finds_each_key_and_each_repeat_in_little_more_than_twelve_bytes_a_key() {
        const COUNT: u32 = 10 * KEYS_A_ROUND as u32;
        let index = |key: fn(u32) -> u32| {
            let run = |first| (first..COUNT).take(5000).map(move |at| (key(at), at));
            let runs = (0..COUNT).step_by(5000).map(run).collect();
            Index::new(runs, COUNT, |one, other| key(one) == key(other))
        };
        assert_eq!(index(|at| at % (COUNT - 1)).err(), Some(COUNT - 1));
        let index = index(|at| at).unwrap();
        assert!((0..COUNT).all(|at| index.find(&at, |it| it == at) == Some(at)));
        assert!(index.shards.iter().map(Table::bytes).sum::<usize>() < 13 * COUNT as usize);
    }

    #[test]
    fn no_batch_of_new_keys_makes_many_shards_grow() {
        let mut index =
            Index::new(vec![std::iter::empty::<(u32, u32)>()], 0, |_, _| false).unwrap();
        let sizes = |index: &Index| Vec::from_iter(index.shards.iter().map(Table::bytes));
        index.insert_all((0..400_000).map(|key| (key, key)));
        for first in (400_000..1_000_000).step_by(20_000) {
            let before = sizes(&index);
            index.insert_all((first..first + 20_000).map(|key| (key, key)));
            let grown = before.iter().zip(sizes(&index)).filter(|(old, new)| *old != new).count();
            assert!(grown <= SHARDS / 4, "{grown} shards grew after {first} keys");
        }
    }
}
