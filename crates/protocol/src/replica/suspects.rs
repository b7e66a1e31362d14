//! The validators that seem to have sent forgeries, until the chain shows whether they did.
//!
//! A peer that is a block ahead may send what an account has signed with keys that this node does
//! not know yet. So nobody is blamed before this node has the blocks that the peer can have had.

use std::collections::BTreeMap;

use keyturn_chain::{AccountId, ValidatorId};

use crate::Tip;

/// For each suspect, some accounts whose signatures were bad.
#[derive(Debug, Default)]
pub struct Suspects(BTreeMap<ValidatorId, Vec<AccountId>>);

impl Suspects {
    pub fn add(&mut self, suspect: ValidatorId, senders: Vec<AccountId>) {
        self.0.entry(suspect).or_insert(senders);
    }

    /// Clears those whom `tip` explains. If it `skips` heights, any of those blocks may have.
    pub fn acquit(&mut self, tip: &Tip, skips: bool) {
        self.0.retain(|_, senders| !skips && !senders.iter().any(|it| tip.rekeyed.contains(it)));
    }

    /// Call it at a tip that is the chain's.
    pub fn convict(&mut self) -> impl Iterator<Item = ValidatorId> + use<> {
        std::mem::take(&mut self.0).into_keys()
    }
}
