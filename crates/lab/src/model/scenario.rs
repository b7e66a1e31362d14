//! What the adversary may do.

use std::fmt;

use keyturn_chain::Height;

use super::world::{Committees, HANDOVER};

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Size {
    /// Seconds. The tests run this one.
    Small,
    /// Minutes.
    Full,
}

/// Each stays within the fault bound: only one validator lies, or is resumed with a lost record.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Faults {
    /// The fourth validator signs anything. The others crash any number of times, also in the
    /// middle of a write, and resume from intact records.
    LiarAndCrashes,
    /// The fourth signs anything and lies in its answers. The others lose disks, and return only
    /// by the rule for a moving chain.
    LiarAndLostDisks,
    /// As the last, with two losses. One validator keeps its votes, in its signer's guard or in its
    /// record, and may resume in a stall. That does not count as a fault. Another loses everything.
    LiarAndStandby,
    /// As `LiarAndLostDisks`, around a change of committee. Once the validator that lost its disk
    /// knows the new committee, the adversary answers it with every key of the old one (rule R8).
    LiarAndOldKeys,
    /// As `LiarAndLostDisks`, but a signer starts again, intact or rolled back with no trace. Once its node
    /// has reached the height of rule R3, a standby may take over (rule R9).
    LiarAndSignersStart,
    /// The fourth signs anything, and says that the chain has stalled. The others lose their disks,
    /// with each kind of record and guard that shows it, and no operator resumes them.
    LiarInStall,
    /// The fourth is down for good, so every quorum needs the one that loses its disk.
    LostDiskInStall,
    /// As the last, but the fourth votes for a while first. So a certificate may lack one of the rest.
    LostDiskAsFourthDies,
    /// One validator is a quorum by itself, and the fourth lies about its height. It loses its record or
    /// its last block, is resumed, and restarts (rule R7).
    LoneQuorum,
}

#[derive(Debug, Clone, Copy)]
pub struct Scenario {
    pub faults: Faults,
    /// Validators vote at this many heights, in this many rounds of each, on this many blocks.
    pub heights: u64,
    pub rounds: u32,
    pub blocks: u8,
    pub lost_disks: u8,
    /// Whether the validator that lost its disk may later be left behind once, as by a pause (rule R10).
    pub has_pause: bool,
    /// How many validators at once may find a block unrivalled before the faults end (rule 9). The
    /// coarser search lets all do so.
    pub unrivalled_at: usize,
    /// Whether it takes the coarser search, which looks for no dead ends.
    pub only_safety: bool,
}

impl Scenario {
    pub fn all(size: Size) -> Vec<Self> {
        use Faults::*;
        let of = |faults, heights, rounds, blocks, lost_disks| Self {
            faults,
            heights,
            rounds,
            blocks,
            lost_disks,
            has_pause: false,
            unrivalled_at: 0,
            only_safety: false,
        };
        let paused = |scenario| Self { has_pause: true, ..scenario };
        let split = |unrivalled_at| Self { unrivalled_at, ..of(LiarAndCrashes, 1, 2, 1, 0) };
        let safety = |rounds| Self { only_safety: true, ..of(LiarAndCrashes, 1, rounds, 2, 0) };
        match size {
            Size::Small => vec![
                safety(3),
                split(1),
                of(LiarAndLostDisks, 3, 1, 1, 1),
                of(LiarInStall, 1, 1, 2, 1),
                paused(of(LostDiskInStall, 1, 1, 1, 1)),
                of(LostDiskAsFourthDies, 1, 1, 1, 1),
            ],
            Size::Full => vec![
                safety(3),
                Self { unrivalled_at: 1, ..of(LiarAndCrashes, 1, 2, 2, 0) },
                split(3),
                of(LiarAndLostDisks, 4, 1, 1, 1),
                of(LiarAndLostDisks, 3, 1, 1, 2),
                of(LiarAndStandby, 3, 1, 1, 2),
                of(LiarAndOldKeys, 3, 1, 1, 1),
                of(LiarAndSignersStart, 3, 1, 1, 1),
                of(LiarInStall, 1, 1, 2, 2),
                of(LiarInStall, 2, 1, 1, 1),
                of(LostDiskInStall, 2, 1, 1, 1),
                of(LostDiskInStall, 1, 2, 1, 1),
                paused(of(LiarAndLostDisks, 3, 1, 1, 1)),
                paused(of(LostDiskAsFourthDies, 1, 1, 1, 1)),
                of(LoneQuorum, 3, 1, 1, 2),
            ],
        }
    }

    /// The height at which validators begin to vote.
    pub fn first_height(&self) -> Height {
        if self.has_handover() { HANDOVER.back(1) } else { Height(1) }
    }

    pub fn last_height(&self) -> Height {
        self.first_height() + (self.heights - 1)
    }

    pub fn has_handover(&self) -> bool {
        self.committees() == Committees::Two
    }

    pub(super) fn committees(&self) -> Committees {
        match self.faults {
            Faults::LiarAndOldKeys => Committees::Two,
            Faults::LoneQuorum => Committees::Lopsided,
            _ => Committees::One,
        }
    }

    /// Whether the liar does its part for progress, so that only heights matter, and no rounds.
    pub fn chain_moves(&self) -> bool {
        self.has_liar() && self.lost_disks > 0 && self.faults != Faults::LiarInStall
    }

    /// With several lost disks, no record is rolled back and no votes are shown, or it would not finish.
    pub fn is_plain(&self) -> bool {
        self.lost_disks > 1
    }

    pub fn has_liar(&self) -> bool {
        !matches!(
            self.faults,
            Faults::LostDiskInStall | Faults::LostDiskAsFourthDies | Faults::LoneQuorum
        )
    }

    pub fn fourth_votes(&self) -> bool {
        self.faults != Faults::LostDiskInStall
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { faults, heights, rounds, blocks, lost_disks, has_pause, only_safety, .. } = self;
        let faults = match faults {
            Faults::LiarAndCrashes => "a liar and crashes",
            Faults::LiarAndLostDisks => "a liar and lost disks",
            Faults::LiarAndStandby => "a liar, a standby and a lost disk",
            Faults::LiarAndOldKeys => "a liar, a lost disk and an old committee's keys",
            Faults::LiarAndSignersStart => "a liar, a signer's start and a standby",
            Faults::LiarInStall => "a liar and lost disks in a stall",
            Faults::LostDiskInStall => "a lost disk in a stall",
            Faults::LostDiskAsFourthDies => "a lost disk as the fourth dies",
            Faults::LoneQuorum => "a lone quorum that is resumed and restarts",
        };
        write!(f, "{faults} (heights {heights}, rounds {rounds}, blocks {blocks}")?;
        write!(f, ", lost disks {lost_disks}{}", if *has_pause { ", a pause" } else { "" })?;
        write!(f, "{})", if *only_safety { ", safety only" } else { "" })
    }
}
