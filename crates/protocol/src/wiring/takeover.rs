//! What a node tells a signer that has two nodes to choose from, and the process that it restarts into.

use std::time::Duration;

use keyturn_chain::Height;

use crate::{Attendance, Standing, Status};

/// The height that was open when a process started, and how long it had been so in a process that
/// restarted by itself. A stall is timed from that opening. So a standby does not sit out the lease and
/// then a whole stall, nor does a node wait for one after a long load.
#[derive(Debug, Clone, Copy, Default)]
pub struct Waited {
    pub height: Height,
    pub time: Duration,
}

impl Waited {
    /// When the `open` height counts as stalled, in a process that has `started` and has `stored` its tip.
    pub fn stalls_at(
        self,
        open: Height,
        [started, stored]: [Duration; 2],
        stall: Duration,
    ) -> Duration {
        if open == self.height { started + stall.saturating_sub(self.time) } else { stored + stall }
    }
}

impl Status {
    /// Whether its votes commit no blocks, for a cause that another node with the same signer might
    /// not have. In a stall it cannot tell whether the cause is its own.
    pub fn is_stuck(&self) -> bool {
        match self.standing {
            // Its operator has resumed it, and the other node would be held back.
            Standing::Voting if self.record_lost => false,
            Standing::Voting | Standing::Waiting(_) | Standing::Claiming => self.stalled,
            Standing::CatchingUp
            | Standing::HeldBack
            | Standing::CutOff
            | Standing::OldVersion(_) => true,
            // It may have stalled under a committee whose keys have been replaced since.
            Standing::Unregistered(_) | Standing::MissingKey(_) | Standing::NotAMember => {
                self.stalled
            }
            Standing::Twin | Standing::Stopping => false,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_height_that_was_open_at_the_start_stalls_during_the_load() {
        let seconds = Duration::from_secs;
        let waited = Waited { height: Height(7), time: seconds(1) };
        let stalls_at = |open| waited.stalls_at(Height(open), [100, 120].map(seconds), seconds(3));
        assert_eq!([6, 7, 8].map(stalls_at), [123, 102, 123].map(seconds));
    }
}
