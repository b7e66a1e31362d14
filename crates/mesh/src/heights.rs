//! Questions about how far the chain has got, and their answers, for the barrier of reads.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Height, ValidatorId};
use keyturn_protocol::{Peer, To};

use super::Mesh;
use super::frame::{Encoded, Signal};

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

impl Mesh {
    /// Puts `question` to each process of `validator`.
    pub fn ask_height(&mut self, validator: ValidatorId, question: Question) {
        let ask = Signal::AskHeight(question);
        for id in self.routes.get(&Peer::Validator(validator)).cloned().unwrap_or_default() {
            self.step(id, |mesh, id| mesh.link(id).map(|link| link.signal(&ask)));
        }
    }

    pub fn tell_height(&mut self, peer: Peer, nonce: u64, height: Height) {
        self.send(To::One(peer), &Encoded::signal(&Signal::Height { nonce, height }));
    }
}
