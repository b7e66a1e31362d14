//! The adversary's steps.

use keyturn_chain::{Height, Round};

use super::statements::Id;
use super::world::Reply;

/// What can happen to one validator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Event {
    Certificate(Id),
    /// A proposal for its current round, of a block that proves valid.
    Proposal {
        block: u8,
        prepared: Option<Round>,
    },
    Valid(u8),
    /// A third of the weight has signed this prepare vote, and its block proves valid.
    Echo(Id),
    /// A third has signed this prepare vote, and a quorum skip or commit on its block.
    Unrivalled(Id),
    GiveUp,
    /// It gets the open height's committed block.
    Commit,
    Stall,
    /// It verifies the handover, ahead of its chain.
    LaterCommittee,
    /// It finds that the chain may have gone on without it.
    LeftBehind,
    Answer(Reply),
    /// It stalls and gets this answer, and then the liar's from its own height.
    Resume(Reply),
    /// Its operator resumes it, if it is held back.
    Overrule,
    /// It crashes, starts again, and resumes in a stall.
    Reboot,
    /// It starts again with the chain below this height, and with this record.
    LoseDisk(Height, RecordFate),
    /// It tells its signer the height of rule R3. Then a standby starts, with the chain below this height.
    TakeOver(Height),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum RecordFate {
    Kept,
    Missing,
    /// It is as old as the chain, and looks intact.
    RolledBack,
    /// It is as old as the chain, and the start notices that it is a copy.
    Copied,
    /// It has only the votes that a signer's guard holds, as a standby does.
    Guarded(GuardFate),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum GuardFate {
    /// Its signer has run all along.
    Whole,
    /// Its signer has started again.
    Intact,
    /// Its keys were imported just before the last vote.
    New,
    /// It was copied back from a backup that is as old as the chain.
    Restored,
    /// It is as old as the chain, and looks intact.
    RolledBack,
    /// Its signer is new and has made a key. The key that votes was put in beside that.
    OfOtherKey,
    /// Its signer has made the key that votes, which has not signed yet.
    OfOwnKey,
}

impl RecordFate {
    pub fn has_sound_guard(self) -> bool {
        matches!(self, Self::Guarded(GuardFate::Whole | GuardFate::Intact | GuardFate::OfOwnKey))
    }

    pub fn leaves_no_trace(self) -> bool {
        matches!(self, Self::RolledBack | Self::Guarded(GuardFate::RolledBack))
    }
}
