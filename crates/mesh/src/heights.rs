//! Questions about how far the chain has got, and their answers, for the barrier of reads.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Height, ValidatorId};
use keyturn_protocol::Peer;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Question {
    /// Random, so that only an answer made after the question can have it.
    pub nonce: u64,
    pub wanted: Bound,
}

/// The height that a [`Question`] asks for. A node that cannot tell it does not answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Bound {
    /// One above which the receiver has signed no commit.
    OwnCommits,
    /// One above which no block was committed, as the receiver's own barrier shows.
    Chain,
}

#[derive(Debug, PartialEq, Eq)]
pub enum HeightNews {
    Asked(Peer, Question),
    Answered(ValidatorId, u64, Height),
}
