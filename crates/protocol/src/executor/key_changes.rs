//! Which accounts have lately changed keys.
//!
//! What such an account signed before looks forged, and an honest lane may still carry it: a
//! transfer that was admitted before the change stays valid for up to a window of blocks. Every node
//! forgets a change at the same height, so a voter excuses all that an honest leader does.

use std::collections::HashMap;

use keyturn_chain::{AccountId, Genesis, Height};

pub(super) struct KeyChanges {
    window_blocks: u64,
    changed_at: HashMap<AccountId, Height>,
    /// It has seen every block after `since`, up to `height`.
    since: Height,
    height: Height,
}

impl KeyChanges {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            window_blocks: genesis.window_blocks,
            changed_at: HashMap::new(),
            since: Height::GENESIS,
            height: Height::GENESIS,
        }
    }

    /// Takes in the block at `height`, which gave `rekeyed` new keys.
    pub fn note_block(&mut self, height: Height, rekeyed: impl IntoIterator<Item = AccountId>) {
        self.skip_to(height.back(1));
        self.height = height;
        if height.0.is_multiple_of(self.window_blocks) {
            self.changed_at.retain(|_, at| *at + self.window_blocks > height);
        }
        self.changed_at.extend(rekeyed.into_iter().map(|account| (account, height)));
    }

    /// Moves to `height` without seeing the blocks on the way.
    pub fn skip_to(&mut self, height: Height) {
        if self.height != height {
            (self.since, self.height) = (height, height);
        }
    }

    pub fn includes(&self, account: &AccountId) -> bool {
        self.changed_at.get(account).is_some_and(|at| *at + self.window_blocks > self.height)
    }

    /// Whether it knows of every change that can still excuse a signature. After a start or a
    /// snapshot that takes a window, and until then a bad signature proves nothing.
    pub fn is_complete(&self) -> bool {
        self.since == Height::GENESIS || self.height >= self.since + self.window_blocks
    }
}
