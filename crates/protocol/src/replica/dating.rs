//! Which time a leader proposes, and which a voter refuses (journal/proposer-time.md).

use std::time::Duration;

use keyturn_chain::{Committee, Round};
use keyturn_crypto::Rule;
use keyturn_governance::Leaders;
use keyturn_ledger::RECENT_CLOCKS;

use super::clocks::Clocks;
use super::tuning::{CLOCK_SLACK, LEAST_TIME_LAG, MAX_TIME_LAG, ms};
use crate::{Block, Dating};

/// What a node knows of the open block's time.
pub struct Calendar<'a> {
    pub clocks: &'a Clocks,
    pub now: Duration,
    pub committee: &'a Committee,
    pub block_time: Duration,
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
        if self.is_proposers() && (turn.is_some_and(is_in_doubt) || self.clocks.are_in_disarray()) {
            Dating::Earliest
        } else {
            Dating::Clock(self.clocks.correction_ms())
        }
    }

    /// Whether to refuse a block that is proposed for the first time.
    pub fn misdates(&self, block: &Block) -> bool {
        let is_fast = block.header.round < Leaders::FAST_ROUNDS;
        if !self.is_proposers() {
            return is_fast && self.misleads_median(block);
        }
        let (time_ms, now_ms) = (block.header.time_ms, self.clocks.corrected_ms(self.now));
        let is_far = ms(time_ms.abs_diff(now_ms)) > CLOCK_SLACK;
        let must_be_recent = is_fast && !self.clocks.are_in_disarray();
        is_far && if time_ms > now_ms { time_ms > self.earliest_ms } else { must_be_recent }
    }

    /// Whether payments wait, since the block would date them too early. Before protocol version 5 the
    /// time rises only by a step a block, so that follows a halt.
    pub fn holds_payments(&self) -> bool {
        !self.is_proposers() && self.is_behind(self.earliest_ms)
    }

    fn is_proposers(&self) -> bool {
        self.committee.version.has(Rule::ProposerTime)
    }

    fn is_behind(&self, time_ms: u64) -> bool {
        let own = self.clocks.hears_few().then(|| self.clocks.own_ms(self.now));
        let lags = LEAST_TIME_LAG + self.block_time * RECENT_CLOCKS as u32..MAX_TIME_LAG;
        let now_ms = self.clocks.common_ms(self.now).or(own);
        now_ms.is_some_and(|now_ms| lags.contains(&ms(now_ms.saturating_sub(time_ms))))
    }

    /// Whether a block before protocol version 5 has a wrong clock, or payments that have to wait.
    fn misleads_median(&self, block: &Block) -> bool {
        // A voter that skipped by its own clock could come to lead every block, and set the time.
        let Some(common_ms) = self.clocks.common_ms(self.now) else { return false };
        let is_far = |now_ms: u64| ms(now_ms.abs_diff(block.contents.clock_ms)) > CLOCK_SLACK;
        let time_ms = block.header.time_ms.saturating_add(CLOCK_SLACK.as_millis() as u64);
        (is_far(common_ms) && is_far(self.clocks.own_ms(self.now)))
            || (block.contents.transfers.size > 0 && self.is_behind(time_ms))
    }
}
