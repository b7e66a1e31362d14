//! Which time a leader proposes, and which a voter refuses (journal/proposer-time.md).

use std::time::Duration;

use keyturn_chain::{Committee, Round};
use keyturn_governance::Leaders;

use super::clocks::Clocks;
use super::tuning::{CLOCK_SLACK, ms};
use crate::{Block, Dating};

/// All of a block that a voter holds against the clocks.
#[derive(Debug, Clone, Copy)]
pub struct Stamp {
    round: Round,
    time_ms: u64,
}

impl Stamp {
    pub fn of(Block { header, .. }: &Block) -> Self {
        Self { round: header.round, time_ms: header.time_ms }
    }
}

/// What a voter makes of a new block's date.
#[derive(Debug, Clone, Copy)]
pub enum Date {
    Taken,
    Refused,
    /// This node's time speaks against it, but it hears too few clocks that agree to trust that time.
    InDoubt(Stamp),
}

/// What a node knows of the open block's time.
pub struct Calendar<'a> {
    pub clocks: &'a Clocks,
    pub now: Duration,
    pub committee: &'a Committee,
    /// The earliest time that the block can have.
    pub earliest_ms: u64,
}

impl Calendar<'_> {
    /// Every voter takes the earliest time after the fast rounds, and at once if the clocks are in
    /// disarray, so no clock can halt the chain. That time is old after a halt, so leaders that know a
    /// common time still try it in every other turn. A turn of a large committee is long, so they stop
    /// once a slow round's proposal `has_failed` and some clock is slow enough to have refused it.
    pub fn dating(&self, round: Round, has_failed: bool) -> Dating {
        let members = self.committee.members.len() as u32;
        let turn = round.0.checked_sub(Leaders::FAST_ROUNDS.0).map(|slow| slow / members);
        let is_in_doubt = |turn| {
            turn % 2 == 1
                || self.clocks.common_ms(self.now).is_none()
                || (has_failed && self.clocks.has_slow_one())
        };
        if turn.is_some_and(is_in_doubt) || self.clocks.are_in_disarray() {
            Dating::Earliest
        } else {
            Dating::Clock(self.clocks.proposed_ms())
        }
    }

    /// Judges a block that is proposed for the first time.
    pub fn judge(&self, stamp: Stamp) -> Date {
        let is_fast = stamp.round < Leaders::FAST_ROUNDS;
        let (time_ms, now_ms) = (stamp.time_ms, self.clocks.corrected_ms(self.now));
        let is_far = ms(time_ms.abs_diff(now_ms)) > CLOCK_SLACK;
        let must_be_recent = is_fast && !self.clocks.are_in_disarray();
        let must_be_near =
            if time_ms > now_ms { time_ms > self.earliest_ms } else { must_be_recent };
        if is_far && must_be_near { self.objection(stamp) } else { Date::Taken }
    }

    /// A voter that hears few clocks may have a wrong one, and a liar can show voters different common
    /// times. If each side then refused the other's blocks, no fast round would decide.
    fn objection(&self, stamp: Stamp) -> Date {
        if self.clocks.is_confirmed(self.committee) { Date::Refused } else { Date::InDoubt(stamp) }
    }

    /// Whether a quorum's clocks show that `dating` would give payments too early a time.
    pub fn backdates(&self, dating: Dating) -> bool {
        let lag_ms = self.clocks.corrected_ms(self.now).saturating_sub(self.earliest_ms);
        matches!(dating, Dating::Earliest)
            && ms(lag_ms) > CLOCK_SLACK
            && self.clocks.is_confirmed(self.committee)
    }
}
