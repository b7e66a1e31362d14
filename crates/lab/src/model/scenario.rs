//! What the adversary may do.

use std::fmt;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Size {
    /// Seconds. The tests run this one.
    Small,
    /// Minutes.
    Full,
}

/// Each stays within the fault bound: only one validator lies, or resumes with a lost record.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Faults {
    /// The fourth validator signs anything. The others crash any number of times, also in the
    /// middle of a write, and resume from intact records.
    LiarAndCrashes,
    /// The fourth signs anything and lies in its answers. The others lose disks, and return only
    /// by the rule for a moving chain.
    LiarAndLostDisks,
    /// The fourth is down for good, so every quorum needs the one that loses its disk.
    LostDiskInStall,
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
    /// Whether it takes the coarser search, which looks for no dead ends.
    pub only_safety: bool,
}

impl Scenario {
    pub fn all(size: Size) -> Vec<Self> {
        use Faults::{LiarAndCrashes, LiarAndLostDisks, LostDiskInStall};
        let of = |faults, heights, rounds, blocks, lost_disks| Self {
            faults,
            heights,
            rounds,
            blocks,
            lost_disks,
            has_pause: false,
            only_safety: false,
        };
        let paused = |scenario| Self { has_pause: true, ..scenario };
        let safety = |rounds| Self { only_safety: true, ..of(LiarAndCrashes, 1, rounds, 2, 0) };
        match size {
            Size::Small => vec![
                safety(3),
                of(LiarAndCrashes, 1, 2, 1, 0),
                of(LiarAndLostDisks, 3, 1, 1, 1),
                paused(of(LostDiskInStall, 1, 1, 1, 1)),
            ],
            Size::Full => vec![
                safety(3),
                of(LiarAndCrashes, 1, 2, 2, 0),
                of(LiarAndLostDisks, 4, 1, 1, 1),
                of(LiarAndLostDisks, 3, 1, 1, 2),
                of(LostDiskInStall, 2, 1, 1, 1),
                of(LostDiskInStall, 1, 2, 1, 1),
                paused(of(LiarAndLostDisks, 3, 1, 1, 1)),
                paused(of(LostDiskInStall, 1, 1, 1, 1)),
            ],
        }
    }

    /// With several lost disks, each is simply emptied and no votes are shown, or it would not finish.
    pub fn is_plain(&self) -> bool {
        self.lost_disks > 1
    }

    pub fn has_liar(&self) -> bool {
        self.faults != Faults::LostDiskInStall
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { faults, heights, rounds, blocks, lost_disks, has_pause, only_safety } = self;
        let faults = match faults {
            Faults::LiarAndCrashes => "a liar and crashes",
            Faults::LiarAndLostDisks => "a liar and lost disks",
            Faults::LostDiskInStall => "a lost disk in a stall",
        };
        write!(f, "{faults} (heights {heights}, rounds {rounds}, blocks {blocks}")?;
        write!(f, ", lost disks {lost_disks}{}", if *has_pause { ", a pause" } else { "" })?;
        write!(f, "{})", if *only_safety { ", safety only" } else { "" })
    }
}
