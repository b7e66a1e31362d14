//! Lanes whose batches keep having to be pulled.

use std::collections::BTreeMap;

use keyturn_chain::{Height, ValidatorId};

/// Two strikes within this many blocks make a lane suspect for as many more.
const MEMORY_BLOCKS: u64 = 32;

#[derive(Debug, Default)]
pub struct Suspects {
    last_strike: BTreeMap<ValidatorId, Height>,
    until: BTreeMap<ValidatorId, Height>,
}

impl Suspects {
    pub fn strike(&mut self, lane: ValidatorId, height: Height) {
        if self.last_strike.insert(lane, height).is_some_and(|last| last < height) {
            self.convict(lane, height);
        }
    }

    pub fn convict(&mut self, lane: ValidatorId, height: Height) {
        self.until.insert(lane, height + MEMORY_BLOCKS);
    }

    pub fn contains(&self, lane: ValidatorId) -> bool {
        self.until.contains_key(&lane)
    }

    pub fn advance(&mut self, open: Height) {
        self.last_strike.retain(|_, last| *last + MEMORY_BLOCKS > open);
        self.until.retain(|_, until| *until > open);
    }
}
