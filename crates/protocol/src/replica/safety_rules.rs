//! The only place where this validator signs a vote or a proposal.

use keyturn_chain::{Ballot, Height, Round, Statement, ValidatorId, Vote};
use keyturn_crypto::{Hash, Signer};

use super::effects::Effects;
use crate::Record;

/// What it takes to sign at the open height.
#[derive(Debug, Clone)]
pub struct SigningIdentity {
    pub id: ValidatorId,
    pub network: Hash,
    pub committee: Hash,
    pub signer: Signer,
}

/// This validator's statements at the newest height at which it has signed, and the one before.
#[derive(Debug, Default)]
pub struct SafetyRules {
    height: Height,
    signed: Vec<Vote>,
    /// Whether the signing record is marked as lost.
    pub lost: bool,
}

impl SafetyRules {
    /// The lowest height that still matters. It signed at its newest only once the one before was
    /// committed, so it never signs below that again. But the only copy of that block may have been
    /// lost with the record, and then the height must be decided once more.
    pub fn floor(&self) -> Height {
        self.height.back(self.lost.into())
    }

    pub fn signed_at(&self, height: Height) -> Vec<Vote> {
        self.signed.iter().filter(|vote| vote.statement.height == height).cloned().collect()
    }

    pub fn find(&self, statement: &Statement) -> Option<&Vote> {
        self.signed.iter().find(|vote| vote.statement == *statement)
    }

    pub fn has_signed(&self, height: Height, round: Round, kind: fn(Ballot) -> bool) -> bool {
        let mut statements = self.signed.iter().map(|vote| vote.statement);
        statements.any(|own| (own.height, own.round) == (height, round) && kind(own.ballot))
    }

    /// Takes note of a statement that is already in the record.
    pub fn remember(&mut self, vote: Vote) {
        self.height = self.height.max(vote.statement.height);
        self.signed.push(vote);
        self.signed.retain(|own| own.statement.height.next() >= self.height);
    }

    /// Adds a statement of this validator to the record.
    pub fn adopt(&mut self, vote: Vote, fx: &mut Effects) {
        fx.record(Record::Signed(vote.clone()));
        self.remember(vote);
    }

    pub fn mark_lost(&mut self, lost: bool, fx: &mut Effects) {
        if std::mem::replace(&mut self.lost, lost) != lost {
            fx.gated().lost = Some(lost);
        }
    }

    /// Signs and records `statement`, unless it is signed already or conflicts with what is.
    pub fn sign(
        &mut self,
        identity: &SigningIdentity,
        statement: Statement,
        fx: &mut Effects,
    ) -> Option<Vote> {
        let bars =
            |own: &Vote| own.statement == statement || own.statement.conflicts_with(&statement);
        if statement.height < self.floor() || self.signed.iter().any(bars) {
            return None;
        }
        if statement.height > self.height {
            fx.gated().discard_below = Some(statement.height);
        }
        let vote = Vote::sign(
            &identity.network,
            identity.committee,
            statement,
            identity.id,
            &identity.signer,
        );
        self.adopt(vote.clone(), fx);
        Some(vote)
    }
}
