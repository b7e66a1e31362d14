//! What the executor is asked to do, and what it reports to the replica.

use std::collections::BTreeSet;
use std::sync::Arc;

use keyturn_chain::control::Control;
use keyturn_chain::{
    AccountId, Certificate, Height, Occupant, Round, Schedule, ValidatorId, Verified,
};
use keyturn_consensus::NextSeat;
use keyturn_crypto::Hash;
use keyturn_governance::{Leaders, Seats, Succession, Summons};
use keyturn_ledger::{Batch, Bundle};

use crate::{BatchRef, Block, Dialect, Peer};

/// From the replica to the executor. A task for a height that is not the open one is ignored.
#[derive(Debug, Clone)]
pub enum Task {
    /// Verify this batch's signatures now, since a block will probably name it. That validator has
    /// brought it: its own lane, or a relay.
    PreVerify(Arc<Batch>, ValidatorId),
    /// Drop from a peer's forwarded bundle all that this node would not admit from a client.
    CheckForwarded(Peer, Bundle),
    /// Execute those of `candidates` that can be verified in time, and waste little, into a new block.
    Build {
        height: Height,
        round: Round,
        dating: Dating,
        candidates: Vec<Arc<Batch>>,
    },
    /// Execute these batches now, since a proposal will probably name just them. It is only a hint.
    Speculate {
        height: Height,
        round: Round,
        batches: Vec<Arc<Batch>>,
    },
    /// Execute a whole block's batches, and say whether that gives exactly its header. Unless a
    /// quorum has prepared it, the executor may [decline](Verdict::Declined).
    Execute {
        block: Arc<Block>,
        batches: Vec<Arc<Batch>>,
        is_prepared: bool,
    },
    /// Apply the block and make it durable.
    Commit {
        block: Arc<Block>,
        batches: Vec<Arc<Batch>>,
        certificate: Arc<Verified<Certificate>>,
        /// Peers' votes to store in place of the last such, for this node's next start.
        votes: Option<Vec<keyturn_chain::Vote>>,
    },
    /// The peer claims to have committed this height: fetch from it if that is past the tip.
    PeerAt(Peer, Height),
    /// A link is up, or has changed. Until this comes, a peer has the oldest dialect.
    PeerLink {
        peer: Peer,
        dialect: Dialect,
        round_trip: std::time::Duration,
    },
    PeerGone(Peer),
    /// Fetch no body above this height, since the replica gets the batches of those blocks. `None`
    /// lifts the limit.
    FetchUpTo(Option<Height>),
    FetchFor(Purpose),
}

impl Task {
    /// The height of the draft or proposal whose batches it brings to be executed.
    pub fn gathered(&self) -> Option<Height> {
        match self {
            Self::Speculate { height, .. } => Some(*height),
            Self::Execute { block, .. } => Some(block.header.height),
            _ => None,
        }
    }
}

/// What a node fetches blocks for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// Sync brings it every block, so a body should come only once.
    Following,
    /// It keeps up with the votes, or the chain has stalled.
    Voting,
    /// It is on its way back to the tip, or has a backlog. So all that can wait does.
    Hurrying,
}

impl Purpose {
    pub(crate) fn usual(validator: Option<ValidatorId>) -> Self {
        validator.map_or(Self::Following, |_| Self::Voting)
    }
}

/// Where a new block's clock comes from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Dating {
    /// This node's wall clock, plus so many milliseconds.
    Clock(i64),
    /// None, so that the block gets the earliest time that it can have.
    Earliest,
}

impl Dating {
    pub fn clock_ms(self, wall_ms: u64) -> u64 {
        match self {
            Self::Clock(correction_ms) => wall_ms.saturating_add_signed(correction_ms),
            Self::Earliest => 0,
        }
    }
}

/// A report of readiness, with what decides whether the node may send it.
#[derive(Debug, Clone)]
pub struct Offer {
    pub control: Control,
    pub seat: NextSeat,
}

/// From the executor to the replica.
#[derive(Debug, Clone)]
pub enum Done {
    /// What is left of a [`Task::CheckForwarded`], for this node's lane.
    Carry(Bundle),
    /// The batches that a [`Task::Build`] has chosen, and is about to execute.
    Drafted {
        height: Height,
        round: Round,
        batches: Vec<BatchRef>,
    },
    Built(Arc<Block>),
    Speculated {
        height: Height,
        round: Round,
    },
    Executed {
        height: Height,
        block: Hash,
        verdict: Verdict,
    },
    /// The ledger has reached a new tip, by [`Task::Commit`] or by sync. It may skip heights.
    Advanced(Arc<Tip>),
    /// The last tip is durable now.
    Stored,
    /// Sync has stored a committee that begins at this height, beyond the one after the tip.
    LaterCommittee(Height),
    /// The header of the open height is stored already, and is of this block.
    Decided(keyturn_chain::Checkpoint),
    /// This process took no part in the tip's block, whose certificate has this vote of its validator.
    CertifiedVote(keyturn_chain::Vote),
    /// The peers' votes that a [`Task::Commit`] had stored before this start.
    KeptVotes(Vec<keyturn_chain::Vote>),
    /// Sync has stored the header of the open height with this certificate, and has no body for it.
    Certified(Arc<Verified<Certificate>>),
    /// A control message that the node signed by itself, for its lane.
    Offer(Offer),
    /// A candidate committee waits for this node to accept or decline.
    Summons(Arc<Summons>),
    /// This validator has sent many transfers that their senders' keys have not signed, among them
    /// one of each of these accounts. None of them has lately changed keys.
    Forgeries(ValidatorId, Vec<AccountId>),
    /// This validator has sent forged control messages, or more than any block takes.
    ControlFlood(ValidatorId),
}

/// What became of a [`Task::Execute`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Valid,
    Invalid,
    /// It was not executed, since its batches waste too much or its round is over.
    Declined,
}

/// The last committed block, and what follows from it for the open height.
#[derive(Debug, Clone)]
pub struct Tip {
    pub height: Height,
    pub hash: Hash,
    /// The earliest time that the open block can have.
    pub earliest_ms: u64,
    pub seats: Seats,
    /// It holds the open height's committee.
    pub schedule: Arc<Schedule>,
    /// Who may sign for this node's validator at the open height, unless the seat is vacant.
    pub occupant: Option<Occupant>,
    pub leaders: Leaders,
    pub succession: Succession,
    /// The accounts that have got new keys since the last tip.
    pub rekeyed: BTreeSet<AccountId>,
    /// Whether the chain is durable up to it. If not, nothing may be signed until [`Done::Stored`], or a
    /// later tip that is. All earlier blocks are durable.
    pub is_stored: bool,
}
