//! What goes into the core, and what comes out.

use std::sync::Arc;

use keyturn_chain::{Checkpoint, Height, Occupant, Round, Schedule, Statement, ValidatorId, Vote};
use keyturn_crypto::{Hash, ProtocolVersion, Scheme};

use crate::{
    Certified, PartlyPrepared, SeatIds, Signer, Unrivalled, VerifiedAnswer, VoteRequest, Warrant,
};

/// What a process knows when it starts.
#[derive(Debug)]
pub struct Start {
    /// The validator that it runs, or `None` for a node that only follows.
    pub validator: Option<ValidatorId>,
    pub signer: Arc<dyn Signer>,
    /// Fresh random bytes for each start.
    pub nonce: [u8; 16],
    /// The votes and proposals in its signing record.
    pub signed: Vec<Vote>,
    /// Whether that record is marked as lost, and so may lack votes.
    pub record_lost: bool,
    /// While the record has never held a vote: the fingerprints of the keys that were made with it,
    /// if it says nothing of other keys.
    pub fresh_keys: Vec<Hash>,
    pub guarding: Guarding,
    /// Those of its guard, which are on disk. With none, it claims no seat.
    pub ids: Option<SeatIds>,
}

/// What a signer's guard, whose votes were merged into the signing record, says of that record.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Guarding {
    /// The keys are in files.
    #[default]
    None,
    /// The guard may lack votes, so the record's own mark stands.
    Partial,
    /// It lacks no vote of its two heights, unless the signer was rolled back with no trace.
    Intact,
    /// As `Intact`, and no earlier run of the signer can have signed at this height or above.
    WholeFrom(Height),
    /// It lacks no vote of its two heights.
    Whole,
}

/// A block that is put forward in a round of the open height.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Proposal {
    pub round: Round,
    pub block: Hash,
    /// The earlier round in which this block was prepared or unrivalled, unless the block is new.
    pub prepared: Option<Round>,
}

#[derive(Debug, Clone)]
pub enum Input {
    /// The chain is on disk up to the height before this one. The schedule holds its committee, and
    /// the state before it names this occupant of the validator's seat.
    Open(Height, Arc<Schedule>, Option<Occupant>),
    /// The node has verified a committee that begins at this height, above the open one.
    LaterCommittee(Height),
    /// The node has verified that this block is committed at the open height.
    Decided(Checkpoint),
    /// The verified certificate of the last block has this vote of its validator.
    CertifiedVote(Vote),
    /// A certificate that this node has built or received.
    Certificate(Certified),
    /// A certificate from this node's own signing record.
    StoredCertificate(Certified),
    /// A round's leader has made this proposal.
    Proposed(Proposal),
    /// The block is valid, and it and its batches will be on disk before any later vote leaves.
    /// The core acts on this and on `GiveUp` at once or not at all, so they may be repeated.
    Valid(Hash),
    /// As `Valid`, for a block that others have prepared. It needs no proposal (rule 8).
    Echo(PartlyPrepared),
    /// Votes stand in for the lost prepare certificate of a round (rule 9).
    Unrivalled(Unrivalled),
    /// Sign this proposal. [`Core::may_propose`](crate::Core::may_propose) must allow it.
    Propose(Proposal),
    /// Wait no longer for the current round.
    GiveUp,
    /// A peer's answer to [`Core::inquiry`](crate::Core::inquiry).
    Answer(VerifiedAnswer),
    /// The node's archive ends with this block.
    Archived(Height),
    /// No block has committed for a while.
    Stalled,
    /// The chain seems to have moved on without this node, so it has not stalled after all.
    Moving,
    /// The chain may have gone on for several heights without this process, which was paused or cut off.
    LeftBehind,
    /// The operator's decision to resume a node that is [`Standing::HeldBack`].
    Resume,
    /// The private keys have changed.
    Keys(Arc<dyn Signer>),
    /// The keys with these fingerprints may have signed on another machine (rule R12).
    StrangeKeys(Vec<Hash>),
    /// The guard has signed what an [`Action::Sign`] asked for, and that is on disk.
    Signed(Vote),
    /// The keys gave no signature for that.
    Unsigned(Statement),
    /// The guard does not sign that under this warrant.
    Refused(Statement, Warrant),
    /// Sign no further vote.
    Stop,
}

/// What the caller must do. Whatever an action writes must be on disk before the vote of that
/// action, or of any later one, leaves the node or counts toward a certificate (rule 6).
#[derive(Debug, Clone)]
pub enum Action {
    /// Have the guard sign and record this, send it to every validator, and tell the core the outcome.
    Sign(VoteRequest),
    /// Write this vote, which an earlier process signed, back into the record.
    Adopt(Vote),
    /// Write this certificate to the record.
    Store(Certified),
    /// Set or clear the record's mark of being lost.
    MarkLost(bool),
    /// Apply [`SeatIds::forget_earlier`] to the guard's ids.
    ForgetEarlierIds,
    /// The node is now in this round. `prepared` says that a prepare certificate ended the last.
    Enter { round: Round, prepared: bool },
}

/// Whether a node votes, and if not, why.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Standing {
    #[error("voting")]
    Voting,
    #[error("catching up")]
    CatchingUp,
    #[error("restarted: it signs from height {0} on")]
    Waiting(Height),
    #[error("restarted: it signs once a block has given it its validator's seat")]
    Claiming,
    #[error(
        "held back: the chain has stalled, and this node may have forgotten votes. It votes once \
         the others commit blocks, so bring those back first: `keyturn resume` can fork the chain"
    )]
    HeldBack,
    /// The core knows no links, so only a node reports this. Its core goes on signing.
    #[error("cut off: no block commits, and it hears nothing from over two thirds of the weight")]
    CutOff,
    #[error("stopped signing: another process signs with this validator's keys")]
    Twin,
    #[error("missing key: it has no registered {0} key in the committee")]
    Unregistered(Scheme),
    #[error("missing key: it does not hold the private half of its scheduled {0} key")]
    MissingKey(Scheme),
    #[error(
        "old protocol version: its chain is on version {0}, and this release votes from version 6 \
         on. Unless it is only behind, go back to release 0.4.1 until the network has raised its version"
    )]
    OldVersion(ProtocolVersion),
    #[error("not a validator of the committee")]
    NotAMember,
    #[error("stopping")]
    Stopping,
}

/// A validator's place in the committee for which it would report ready.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NextSeat {
    Kept,
    /// All its keys are new.
    New,
}
