//! Each validator's latest vote, by which a copy of it learns that the first still runs (rule R4),
//! and a machine that it has left learns that it has voted elsewhere since (rule R2).
//!
//! While a seat is vacant, no block shows that its validator has moved. So one vote of each of its
//! processes is stored, and is shown after this node's restart too.

use std::collections::BTreeMap;

use keyturn_chain::{Committee, Height, ValidatorId, Vote};
use keyturn_consensus::SILENT_HEIGHTS;

use crate::Tip;

/// They are unverified, and include those that came too late to count, as all of a slow validator's do.
#[derive(Debug, Default)]
pub struct LastVotes {
    votes: BTreeMap<ValidatorId, Vote>,
    /// From which height a validator's votes may be those of a process that has none stored.
    unstored_from: BTreeMap<ValidatorId, Height>,
    /// Keeps a faulty peer from causing a write with each block.
    next_write: Height,
}

impl LastVotes {
    pub fn note(&mut self, vote: &Vote) {
        let height = vote.statement.height;
        let last = self.of(vote.signer).map(|last| last.statement.height);
        if last.is_none_or(|last| last + SILENT_HEIGHTS < height) {
            self.expect_another(vote.signer, height);
        }
        if last < Some(height) {
            self.votes.insert(vote.signer, vote.clone());
        }
    }

    /// Another process may sign for `validator`, from `height` on.
    pub fn expect_another(&mut self, validator: ValidatorId, height: Height) {
        let from = self.unstored_from.entry(validator).or_default();
        *from = height.max(*from);
    }

    /// Forgets the validators that have left.
    pub fn advance(&mut self, committee: &Committee) {
        self.votes.retain(|signer, _| committee.member(*signer).is_some());
    }

    /// The votes to store with the block after `tip`, if that is due.
    pub fn take_due(&mut self, tip: &Tip) -> Option<Vec<Vote>> {
        let committee = tip.schedule.committee_at(tip.height.next());
        let is_vacant = |id| committee.member(id).is_some() && tip.seats.occupant(id).is_none();
        self.unstored_from.retain(|id, _| is_vacant(*id));
        let has_voted = |id: &ValidatorId, from: &mut Height| {
            self.votes.get(id).is_some_and(|vote| vote.statement.height >= *from)
        };
        if tip.height < self.next_write || self.unstored_from.extract_if(.., has_voted).count() == 0
        {
            return None;
        }
        self.next_write = tip.height + SILENT_HEIGHTS;
        Some(self.votes.values().filter(|vote| is_vacant(vote.signer)).cloned().collect())
    }

    pub fn of(&self, signer: ValidatorId) -> Option<&Vote> {
        self.votes.get(&signer)
    }
}
