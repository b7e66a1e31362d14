//! Which accounts have lately changed keys.
//!
//! What such an account signed before looks forged, and an honest lane may still carry it: a
//! transfer that was admitted before the change stays valid for up to a window of blocks.

use std::collections::HashSet;

use keyturn_chain::{AccountId, Genesis, Height};

pub(super) struct KeyChanges {
    window_blocks: u64,
    /// The changes since `turned`, and those of at least a window before that.
    newer: HashSet<AccountId>,
    older: HashSet<AccountId>,
    turned: Height,
    /// It has seen every block after `since`, up to `height`.
    since: Height,
    height: Height,
}

impl KeyChanges {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            window_blocks: genesis.window_blocks,
            newer: HashSet::new(),
            older: HashSet::new(),
            turned: Height::GENESIS,
            since: Height::GENESIS,
            height: Height::GENESIS,
        }
    }

    /// Moves to the tip `height`. The last `blocks` blocks up to it gave `rekeyed` new keys.
    pub fn advance(
        &mut self,
        height: Height,
        blocks: u64,
        rekeyed: impl IntoIterator<Item = AccountId>,
    ) {
        if self.height + blocks != height {
            self.since = height.back(blocks);
        }
        if height > self.turned + self.window_blocks {
            (self.older, self.turned) = (std::mem::take(&mut self.newer), height);
        }
        self.newer.extend(rekeyed);
        self.height = height;
    }

    pub fn includes(&self, account: &AccountId) -> bool {
        self.newer.contains(account) || self.older.contains(account)
    }

    /// Whether it knows of every change that can still excuse a signature. After a start or a
    /// snapshot that takes a window, and until then a bad signature proves nothing.
    pub fn is_complete(&self) -> bool {
        self.since == Height::GENESIS || self.height >= self.since + self.window_blocks
    }
}
