//! What a node tells a signer that has two nodes to choose from.

use crate::{Attendance, Standing, Status};

impl Status {
    /// Whether its votes commit no blocks, for a cause that another node with the same signer might
    /// not have. In a stall it cannot tell whether the cause is its own.
    pub fn is_stuck(&self) -> bool {
        match self.standing {
            Standing::Voting | Standing::Waiting(_) => self.stalled,
            Standing::CatchingUp | Standing::HeldBack | Standing::CutOff => true,
            Standing::Twin
            | Standing::Unregistered(_)
            | Standing::MissingKey(_)
            | Standing::NotAMember
            | Standing::Stopping => false,
        }
    }

    /// Whether a standby hears a validator, and is about as far as its peers. They need not vote,
    /// since after a power cut they may be waiting for this very validator.
    pub fn could_take_over(&self) -> bool {
        let is_heard = |it: &Attendance| !matches!(it, Attendance::Unlinked | Attendance::Silent);
        self.attendance.values().any(is_heard)
            && !Self::is_left_behind(self.open_height.back(1), self.claimed)
    }
}
