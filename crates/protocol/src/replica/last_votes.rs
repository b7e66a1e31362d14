//! Each validator's latest vote, by which a copy of it learns that the first still runs (rule R4).

use std::collections::BTreeMap;

use keyturn_chain::{Height, ValidatorId, Vote};
use keyturn_consensus::SILENT_HEIGHTS;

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

    /// Forgets the validators that have been silent for long enough, now that `open` is open.
    pub fn advance(&mut self, open: Height) {
        self.0.retain(|_, last| last.statement.height + SILENT_HEIGHTS >= open);
    }

    pub fn of(&self, signer: ValidatorId) -> Option<&Vote> {
        self.0.get(&signer)
    }
}
