//! Reads a statement from its end, so that what is read has no hole wherever nodes have pruned.

use std::ops::Range;

use keyturn_api::limits::MAX_STATEMENT_ENTRIES;
use keyturn_chain::{AccountId, Height};
use keyturn_crypto::Hash;

use super::{Light, Statement};
use crate::Result;

/// After a page with few entries, the next one is for this many times as many blocks.
const GROWTH: u64 = 4;

pub(crate) struct Backwards {
    light: Light,
    account: AccountId,
    floor: Height,
    above: Height,
    /// How many blocks the next page is for, and the most that can still be kept.
    blocks: u64,
    most: u64,
}

impl Backwards {
    pub fn new(light: &Light, account: AccountId, heights: Range<Height>) -> Self {
        let (floor, above) = (heights.start, heights.end);
        Self { light: light.clone(), account, floor, above, blocks: 1, most: u64::MAX }
    }

    /// It has given every entry from this height on.
    pub fn reached(&self) -> Height {
        self.above
    }

    /// The page that ends where the last one began. It fails with `pruned` once no node gives a page for
    /// the block before that.
    pub async fn next(&mut self) -> Result<Option<Statement>> {
        while self.above > self.floor {
            let (from, to) = (self.floor.max(self.above.back(self.blocks)), self.above.back(1));
            match self.light.statement_page(self.account, from, to).await {
                Ok(page) if page.through < to => self.blocks = page.through.next().since(from),
                Ok(page) => {
                    let is_first = page.opening_hash == Hash::default();
                    self.above = if is_first { self.floor } else { from };
                    if (page.entries.len() as u64) * 2 * GROWTH < MAX_STATEMENT_ENTRIES.into() {
                        self.blocks = self.most.min(self.blocks.saturating_mul(GROWTH));
                    }
                    return Ok(Some(page));
                }
                Err(error) if error.is_gone() && from < to => {
                    self.most = self.above.since(from) / 2;
                    self.blocks = self.most;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }
}
