//! What may happen to the validator's machines.

use std::fmt;

use keyturn_chain::Height;

use crate::model::Size;
use crate::model::world::{Committees, HANDOVER};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Fault {
    /// The machine starts again with its disk.
    Restart,
    /// The same, for the first machine, once the seat has gone to the second.
    Return,
    /// It starts again with no record.
    Wipe,
    /// The second machine starts from a copy of the first one's files, and notices that.
    Copy,
    /// The second machine starts from a clone of the first one's volume, which leaves no trace.
    Clone,
    /// A standby takes over the signer's guard, and may lag.
    Takeover,
    /// The signer starts again, and the node with it.
    SignerRestart,
    /// The process finds that the chain may have gone on without it.
    Pause,
    /// The key's file goes missing, and is put back.
    KeyReturns,
}

#[derive(Debug, Clone, Copy)]
pub struct SeatScenario {
    name: &'static str,
    pub(super) committees: Committees,
    heights: u64,
    /// The validator votes at this many of them, which the adversary chooses.
    pub(super) voted_heights: u32,
    pub(super) kinds: &'static [Fault],
    /// How many of those happen, in any order. An operator's `resume` counts as one, and a
    /// [`Fault::Return`] does not.
    pub(super) faults: u8,
    /// Whether progress is also checked under leaders that leave out every claim.
    pub(super) is_censored: bool,
}

impl SeatScenario {
    pub fn all(size: Size) -> Vec<Self> {
        use Committees::{Raised, Rekeyed, Seated};
        use Fault::*;
        let more = u8::from(size == Size::Full);
        let of = |name, committees, (heights, voted_heights), kinds, faults| Self {
            name,
            committees,
            heights,
            voted_heights,
            kinds,
            faults,
            is_censored: false,
        };
        let censored =
            of("liars that keep claims out", Seated, (2, 2), &[Restart, Wipe][..], 1 + more);
        vec![
            of("power cuts and wipes", Seated, (3, 2), &[Restart, Wipe], 2 + more),
            of("twins", Seated, (3, 1), &[Restart, Copy], 1 + more),
            of("a move and the left machine", Seated, (4, 1), &[Copy, Return], 1),
            of("a cloned volume", Seated, (2 + u64::from(more), 1), &[Restart, Clone], 2),
            of("standbys", Seated, (3, 3), &[Takeover, SignerRestart, Pause], 2 + more),
            of(
                "a handover to new keys",
                Rekeyed,
                (3, 1),
                &[Restart, Wipe, Copy, KeyReturns],
                1 + more,
            ),
            of("a vacant seat at a raise", Raised, (3, 1), &[Restart, Wipe, Copy], 1 + more),
            Self { is_censored: true, ..censored },
        ]
    }

    /// A move and a left machine at a vacant seat. The search finds the fork that seats rule out.
    pub fn without_seats() -> Self {
        let (kinds, committees) = (&[Fault::Restart, Fault::Copy], Committees::One);
        Self {
            name: "no ids",
            committees,
            heights: 3,
            voted_heights: 1,
            kinds,
            faults: 2,
            is_censored: false,
        }
    }

    pub(super) fn first_height(&self) -> Height {
        if self.committees == Committees::Raised { HANDOVER } else { HANDOVER.back(1) }
    }

    pub(super) fn last_height(&self) -> Height {
        self.first_height() + (self.heights - 1)
    }
}

impl fmt::Display for SeatScenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, heights, faults, .. } = self;
        write!(f, "seats, {name} (heights {heights}, faults {faults})")
    }
}
