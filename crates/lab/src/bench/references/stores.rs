//! What is measured: a node's log with its index, or the index alone.

use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use keyturn_chain::{Height, LogEntry, LogKey, Outcome, TransferId};
use keyturn_crypto::Hash;
use keyturn_storage::ReferenceLog;
use keyturn_store::{KeyTable, References, TableSizes};

use super::measure::{Keys, Store};

impl Store for References {
    fn open(dir: &Path, sizes: TableSizes) -> Result<Self> {
        Ok(Self::open(dir, Hash::default(), sizes)?)
    }

    fn grow_to(&self, keys: Keys, size: u64) -> Result<()> {
        let (height, transfer, outcome) = (Height(1), TransferId([1; 32]), Outcome::Settled);
        let entry =
            |index| LogEntry { key: keys.at(index), height, position: 0, transfer, outcome };
        let new @ Range { start, .. } = self.size()..size;
        Ok(self.append(start, &Vec::from_iter(new.map(entry)))?)
    }

    fn maintain(&self) -> Result<bool> {
        Ok(self.maintain()?)
    }

    fn find(&self, keys: &[LogKey]) -> Result<Vec<Option<u64>>> {
        Ok(self.search(keys)?.1.into_iter().map(|found| Some(found?.0)).collect())
    }
}

impl Store for KeyTable {
    const MOST_COLLISIONS: usize = 1;

    fn open(dir: &Path, sizes: TableSizes) -> Result<Self> {
        Ok(Self::open(dir, Hash::default(), sizes, |_| Some(Hash::default()))?)
    }

    fn grow_to(&self, keys: Keys, size: u64) -> Result<()> {
        self.extend(self.size(), (self.size()..size).map(|index| keys.at(index).to_bytes()));
        Ok(())
    }

    fn maintain(&self) -> Result<bool> {
        Ok(self.maintain(|_| Ok(Some(Hash::default())))?)
    }

    fn find(&self, keys: &[LogKey]) -> Result<Vec<Option<u64>>> {
        let (mut indexes, (_, found)) =
            (vec![None; keys.len()], self.find(keys.iter().map(LogKey::to_bytes))?);
        found.into_iter().for_each(|(at, index)| indexes[at] = Some(index));
        Ok(indexes)
    }
}
