//! Rations the opening of accounts on a chain whose rules do not bound it.
//!
//! An account is free, takes up to 2 KB of every node's memory, and stays for good. Every node
//! charges its ration with all the accounts that blocks open, so the ration holds for the network
//! as a whole. It is no rule: a block is valid whatever it opens. From protocol version 3 the chain
//! has limits of its own, and nothing is rationed.

use std::time::Duration;

use keyturn_chain::{Genesis, Height, Transfer};
use keyturn_crypto::{Hash, ProtocolVersion, Rule};
use keyturn_ledger::{Capacity, State};

use super::is_opening;

pub const USED_UP: &str = "the network's ration of new accounts is used up for now; before protocol \
    version 3 it opens 20,000 at once and 10,000 an hour";

const BURST: i64 = 20_000;
const AN_HOUR: i64 = 10_000;
/// The ration is counted in parts of an account, so that a millisecond earns a whole number.
const PARTS: i64 = 3_600_000;
/// Each lane may use its share of what is left in one block, or this many if that is more.
const LEAST_A_BLOCK: i64 = 128;

/// What admission needs to know of the ledger.
#[derive(Debug, Clone, Copy)]
pub struct Census {
    pub height: Height,
    pub version: ProtocolVersion,
    pub accounts: u64,
    /// Changes whenever a scheme's accounts are closed, frozen or opened.
    pub statuses: Option<Hash>,
    /// The members of the open height's committee.
    pub lanes: usize,
    pub block_time: Duration,
    pub capacity: Capacity,
    /// The first height that the log of references covers.
    pub logs_since: Option<Height>,
}

impl Census {
    pub fn of(state: &State) -> Self {
        let (committee, holdings) = (state.committee(), state.holdings());
        let accounts = holdings.values().map(|held| held.accounts).sum();
        Self {
            height: state.height(),
            version: committee.version,
            accounts,
            statuses: state.governance().statuses().fingerprint(),
            lanes: committee.members.len(),
            block_time: state.governance().block_settings().block_time(),
            capacity: state.capacity(),
            logs_since: state.log().map(|log| log.since),
        }
    }
}

#[derive(Debug)]
pub struct OpeningRation {
    parts_a_block: i64,
    /// Below zero when lanes together have overdrawn it.
    parts: i64,
    seen: Option<Census>,
    /// How many more openings this node takes before the next block.
    allowance: i64,
}

impl OpeningRation {
    pub fn new(genesis: &Genesis) -> Self {
        let parts_a_block = AN_HOUR * i64::from(genesis.block_ms);
        Self { parts_a_block, parts: BURST * PARTS, seen: None, allowance: LEAST_A_BLOCK }
    }

    pub fn observe(&mut self, census: Census) {
        let last = self.seen.replace(census);
        if last.is_some_and(|last| last.height == census.height) {
            return;
        }
        if let Some(last) = last {
            let blocks = census.height.0.saturating_sub(last.height.0) as i64;
            let opened = census.accounts.saturating_sub(last.accounts) as i64;
            let earned = blocks.saturating_mul(self.parts_a_block);
            let parts =
                self.parts.saturating_add(earned).saturating_sub(opened.saturating_mul(PARTS));
            // A node that has synced sees a long stretch at once, and takes on no endless debt for it.
            self.parts = parts.clamp(-4 * BURST * PARTS, BURST * PARTS);
        }
        // What is taken now shows only two blocks later, so a share is halved.
        let left = self.parts / PARTS;
        let share = (left / 2 / census.lanes.max(1) as i64).max(LEAST_A_BLOCK).min(left);
        self.allowance = if census.version.has(Rule::BoundedBlocks) { i64::MAX } else { share };
    }

    /// Whether this node may put `transfer` into a block. If it is an opening, that uses one up.
    pub fn allows(&mut self, transfer: &Transfer) -> bool {
        if !is_opening(transfer) {
            return true;
        }
        let has_one = self.allowance > 0;
        self.allowance -= i64::from(has_one);
        has_one
    }
}
