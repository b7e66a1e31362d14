//! The node's own index, with its upkeep done between the blocks.

use std::path::Path;

use anyhow::Result;
use keyturn_crypto::Hash;
use keyturn_store::{KeyTable, TableSizes};

use super::measure::{Contender, Key, Keys};

impl Contender for KeyTable {
    fn open(dir: &Path) -> Result<Self> {
        Ok(Self::open(dir, Hash::default(), TableSizes::default(), |_| Some(Hash::default()))?)
    }

    fn fill(&mut self, keys: impl Iterator<Item = (Key, u64)>) -> Result<()> {
        let mut keys = keys.peekable();
        while keys.peek().is_some() {
            self.insert(keys.by_ref().take(TableSizes::default().run_keys as usize))?;
        }
        Ok(())
    }

    fn recover(&mut self, keys: Keys, size: u64) {
        self.extend(self.size(), keys.each(self.size()..size).map(|(key, _)| key));
    }

    fn warm(&mut self) -> Result<()> {
        while self.maintain(|_| Ok(Some(Hash::default())))? {}
        Ok(())
    }

    fn insert(&mut self, keys: impl Iterator<Item = (Key, u64)>) -> Result<()> {
        self.extend(self.size(), keys.map(|(key, _)| key));
        self.warm()
    }

    fn find(&self, keys: &[Key]) -> Result<Vec<Option<u64>>> {
        let mut places = vec![None; keys.len()];
        self.find(keys.iter())?.1.into_iter().for_each(|(at, place)| places[at] = Some(place));
        Ok(places)
    }
}
