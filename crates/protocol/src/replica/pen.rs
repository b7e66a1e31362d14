//! The only place where this validator signs a vote or a proposal.

use keyturn_chain::{Ballot, Height, Round, Statement, ValidatorId, Vote};
use keyturn_crypto::{Hash, Signer};

use super::effects::Effects;
use crate::Record;

/// What it takes to sign at the open height.
#[derive(Debug, Clone)]
pub struct Seat {
    pub id: ValidatorId,
    pub network: Hash,
    pub committee: Hash,
    pub signer: Signer,
}

/// This validator's statements at the newest height at which it has signed.
///
/// It signed there only once the height before was committed, so it never signs below it again.
#[derive(Debug, Default)]
pub struct Pen {
    height: Height,
    signed: Vec<Vote>,
}

impl Pen {
    pub fn newest_height(&self) -> Height {
        self.height
    }

    pub fn signed_at(&self, height: Height) -> &[Vote] {
        if height == self.height { &self.signed } else { &[] }
    }

    pub fn find(&self, statement: &Statement) -> Option<&Vote> {
        self.signed.iter().find(|vote| vote.statement == *statement)
    }

    pub fn has_signed(&self, height: Height, round: Round, kind: fn(Ballot) -> bool) -> bool {
        let mut statements = self.signed_at(height).iter().map(|vote| vote.statement);
        statements.any(|statement| statement.round == round && kind(statement.ballot))
    }

    /// Takes note of a statement that is already in the record.
    pub fn remember(&mut self, vote: Vote) {
        if vote.statement.height > self.height {
            self.height = vote.statement.height;
            self.signed.clear();
        }
        if vote.statement.height == self.height {
            self.signed.push(vote);
        }
    }

    /// Adds a statement of this validator to the record.
    pub fn adopt(&mut self, vote: Vote, fx: &mut Effects) {
        fx.record(Record::Signed(vote.clone()));
        self.remember(vote);
    }

    /// Signs and records `statement`, unless it is signed already or conflicts with what is.
    pub fn sign(&mut self, seat: &Seat, statement: Statement, fx: &mut Effects) -> Option<Vote> {
        let bars =
            |own: &Vote| own.statement == statement || own.statement.conflicts_with(&statement);
        if statement.height < self.height || self.signed.iter().any(bars) {
            return None;
        }
        if statement.height > self.height {
            fx.gated().discard_below = Some(statement.height);
        }
        let vote = Vote::sign(&seat.network, seat.committee, statement, seat.id, &seat.signer);
        self.adopt(vote.clone(), fx);
        Some(vote)
    }
}
