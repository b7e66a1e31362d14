//! Each validator's latest vote, by which a copy of it learns that the first still runs (rule R4),
//! and a machine that it has left learns that it has voted elsewhere since (rule R2).

use std::collections::BTreeMap;

use keyturn_chain::{Committee, ValidatorId, Vote};

/// They are unverified, and include those that came too late to count, as all of a slow validator's do.
#[derive(Debug, Default)]
pub struct LastVotes(BTreeMap<ValidatorId, Vote>);

impl LastVotes {
    pub fn note(&mut self, vote: &Vote) {
        if self.0.get(&vote.signer).is_none_or(|last| last.statement.height < vote.statement.height)
        {
            self.0.insert(vote.signer, vote.clone());
        }
    }

    /// Forgets the validators that have left.
    pub fn advance(&mut self, committee: &Committee) {
        self.0.retain(|signer, _| committee.member(*signer).is_some());
    }

    pub fn of(&self, signer: ValidatorId) -> Option<&Vote> {
        self.0.get(&signer)
    }
}
