//! Questions about how far the chain has got, and their answers, for the barrier of reads.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Height, ValidatorId};
use keyturn_protocol::{Consensus, Message, Peer, To, Want};

use super::frame::{Encoded, Signal};
use super::{Dialect, Mesh};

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
    /// The validator's release knows no questions. But all that it had sent on this link when the
    /// one with this nonce was put has now arrived.
    Drained(ValidatorId, u64),
}

impl Mesh {
    /// Puts `question` to each process of `validator`, or pings one that would not understand it.
    pub fn ask_height(&mut self, validator: ValidatorId, question: Question) {
        let mut was_pinged = false;
        for id in self.routes.get(&Peer::Validator(validator)).cloned().unwrap_or_default() {
            self.step(id, |mesh, id| {
                let link = mesh.link(id)?;
                match link.dialect() >= Dialect::Fourth {
                    true => link.signal(&Signal::AskHeight(question)),
                    false => {
                        link.ping(Some(question.nonce));
                        was_pinged = true;
                    }
                }
                Ok(())
            });
        }
        // Its votes may go by relays, so the link need not show its height. Every release tells that to
        // one who wants an old height's certificates, and to its guests with each block.
        if was_pinged && question.wanted == Bound::OwnCommits {
            let (prepared, skipped) = Default::default();
            let want = Want::Certificates { height: Height::GENESIS, prepared, skipped };
            let message = Encoded::new(&Message::Consensus(Consensus::Want(want)));
            self.send(To::One(Peer::Validator(validator)), &message);
        }
    }

    pub fn tell_height(&mut self, peer: Peer, nonce: u64, height: Height) {
        let answer = Encoded::signal(&Signal::Height { nonce, height });
        self.send(To::One(peer), &answer.needing(Dialect::Fourth));
    }
}
