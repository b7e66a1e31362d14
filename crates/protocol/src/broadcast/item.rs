//! What the broadcast carries, and the little that it has to know of it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Ballot, Height, Round, Statement, ValidatorId, Vote};
use keyturn_ledger::Batch;

use crate::{Draft, Proposal};

/// What one validator says to all. A relay has verified none of it.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub enum Item {
    Batch(Arc<Batch>),
    Draft(ValidatorId, Draft),
    Proposal(Proposal),
    Vote(Vote),
}

/// The steps of a round, in order.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    #[default]
    Batch,
    Draft,
    Propose,
    Prepare,
    CommitOrSkip,
}

/// When an item is sent. An honest origin's phases never go back, but for those of its batches.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Phase {
    pub height: Height,
    pub round: Round,
    pub step: Step,
}

impl Phase {
    /// That of the lanes' last batches for the block at `height`.
    pub fn cut(height: Height) -> Self {
        Self { height, round: Round(0), step: Step::Batch }
    }

    pub fn of(&Statement { height, round, ballot }: &Statement) -> Self {
        let step = match ballot {
            Ballot::Propose { .. } => Step::Propose,
            Ballot::Prepare(_) => Step::Prepare,
            Ballot::Commit(_) | Ballot::Skip => Step::CommitOrSkip,
        };
        Self { height, round, step }
    }
}

impl Item {
    pub fn origin(&self) -> ValidatorId {
        match self {
            Self::Batch(batch) => batch.lane(),
            Self::Draft(leader, _) => *leader,
            Self::Proposal(Proposal { vote, .. }) | Self::Vote(vote) => vote.signer,
        }
    }

    pub fn phase(&self) -> Phase {
        match self {
            Self::Batch(batch) => Phase::cut(batch.height()),
            &Self::Draft(_, Draft { height, round, .. }) => {
                Phase { height, round, step: Step::Draft }
            }
            Self::Proposal(Proposal { vote, .. }) | Self::Vote(vote) => Phase::of(&vote.statement),
        }
    }

    /// The name by which a subscriber says that it has a batch already.
    pub(super) fn short_hash(&self) -> Option<u64> {
        let Self::Batch(batch) = self else { return None };
        Some(keyturn_mempool::short(batch.hash()))
    }

    pub(super) fn bytes(&self) -> usize {
        match self {
            Self::Batch(batch) => batch.bytes() as usize,
            _ => borsh::object_length(self).expect("measuring writes nothing"),
        }
    }
}
