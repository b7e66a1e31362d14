//! The general stores that the index is compared with. Each gets the settings that suit it best.

use std::path::Path;

use anyhow::Result;
use fjall::config::{CompressionPolicy, PartitioningPolicy, PinningPolicy};
use redb::{ReadableDatabase, ReadableTable};

use super::measure::{Contender, Key};

/// A log-structured merge tree. Its filters and block indexes are all in memory, or else in a cache.
pub struct Fjall<const PINS: bool>(fjall::Database, fjall::Keyspace);

impl<const PINS: bool> Contender for Fjall<PINS> {
    fn open(dir: &Path) -> Result<Self> {
        let cache = if PINS { 256 << 20 } else { 1 << 30 };
        let database = fjall::Database::builder(dir).cache_size(cache).worker_threads(2).open()?;
        let keys = database.keyspace("references", || {
            fjall::KeyspaceCreateOptions::default()
                .filter_block_pinning_policy(PinningPolicy::all(PINS))
                .index_block_pinning_policy(PinningPolicy::all(PINS))
                .filter_block_partitioning_policy(PartitioningPolicy::all(!PINS))
                .index_block_partitioning_policy(PartitioningPolicy::all(!PINS))
                .data_block_compression_policy(CompressionPolicy::disabled())
        })?;
        Ok(Self(database, keys))
    }

    fn fill(&mut self, mut keys: impl Iterator<Item = (Key, u64)>) -> Result<()> {
        let mut ingestion = self.1.start_ingestion()?;
        keys.try_for_each(|(key, place)| ingestion.write(key, &place.to_le_bytes()[..5]))?;
        Ok(ingestion.finish()?)
    }

    fn insert(&mut self, keys: impl Iterator<Item = (Key, u64)>) -> Result<()> {
        let mut batch = self.0.batch();
        keys.for_each(|(key, place)| batch.insert(&self.1, key, &place.to_le_bytes()[..5]));
        Ok(batch.commit()?)
    }

    fn find(&self, keys: &[Key]) -> Result<Vec<Option<u64>>> {
        let place =
            |bytes: fjall::Slice| bytes.iter().rfold(0, |sum, it| sum << 8 | u64::from(*it));
        keys.iter().map(|key| Ok(self.1.get(key)?.map(place))).collect()
    }
}

/// A copy-on-write B-tree, with a cache that holds all but its leaves.
pub struct Redb(redb::Database);

const TABLE: redb::TableDefinition<&Key, u64> = redb::TableDefinition::new("references");

impl Contender for Redb {
    fn open(dir: &Path) -> Result<Self> {
        Ok(Self(redb::Builder::new().set_cache_size(1 << 30).create(dir.join("redb"))?))
    }

    fn fill(&mut self, keys: impl Iterator<Item = (Key, u64)>) -> Result<()> {
        let mut keys = keys.peekable();
        while keys.peek().is_some() {
            self.insert(keys.by_ref().take(4_000_000))?;
        }
        Ok(())
    }

    fn insert(&mut self, mut keys: impl Iterator<Item = (Key, u64)>) -> Result<()> {
        let transaction = self.0.begin_write()?;
        let mut table = transaction.open_table(TABLE)?;
        keys.try_for_each(|(key, place)| table.insert(&key, place).map(drop))?;
        drop(table);
        Ok(transaction.commit()?)
    }

    fn find(&self, keys: &[Key]) -> Result<Vec<Option<u64>>> {
        let table = self.0.begin_read()?.open_table(TABLE)?;
        keys.iter().map(|key| Ok(table.get(key)?.map(|place| place.value()))).collect()
    }
}
