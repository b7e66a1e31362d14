//! Notices: the control messages that a node sends by itself, from protocol version 5 on.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash, Signable, Signatures, Signer, Suite};

use super::{Control, Request};
use crate::{Height, SeatId, ValidatorId};

/// A notice leaves the operator's sequence number alone. It cannot be replayed, since it soon
/// expires, and no block includes one that changes nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Notice {
    /// The last block that its node had when it signed. It orders that validator's notices.
    pub after: Height,
    pub word: Word,
}

/// What a notice says. A `candidate` is the hash of the committee that a cut-off has fixed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Word {
    /// Gives the validator's seat to `new`, if `previous` holds it. Its present keys sign this.
    Seat { previous: Option<SeatId>, new: SeatId },
    /// The node can vote in the candidate, through the guard `seat` if that has an id.
    /// The validator's keys there sign this.
    Accept { candidate: Hash, seat: Option<SeatId> },
    /// The node could not vote in the candidate. The validator's present keys sign this.
    Decline { candidate: Hash },
}

/// A block takes at most one of each validator's control messages on one topic.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Topic {
    /// The messages with this sequence number.
    Sequence(u64),
    Seat,
    Handover,
}

impl Notice {
    /// The number of blocks that may include a notice.
    pub const LIFE: u64 = 20;

    /// Whether the block at `height` may include it.
    pub fn is_live_at(&self, height: Height) -> bool {
        (1..=Self::LIFE).contains(&height.since(self.after))
    }

    pub fn topic(&self) -> Topic {
        match self.word {
            Word::Seat { .. } => Topic::Seat,
            Word::Accept { .. } | Word::Decline { .. } => Topic::Handover,
        }
    }
}

/// What a notice's signatures cover. It has a domain of its own, so a node that may sign notices
/// can sign no request of its operator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct UnsignedNotice {
    pub validator: ValidatorId,
    /// The suite in force, whichever keys sign.
    pub suite: Suite,
    pub notice: Notice,
}

impl Signable for UnsignedNotice {
    const DOMAIN: Domain = Domain::new("keyturn/1/notice");
}

impl UnsignedNotice {
    pub fn signed(self, signatures: Signatures) -> Control {
        let Self { validator, suite, notice } = self;
        Control { validator, sequence: 0, suite, request: Request::Notice(notice), signatures }
    }

    pub fn sign(self, network: &Hash, signer: &Signer) -> Control {
        self.signed(signer.sign(network, &self))
    }
}
