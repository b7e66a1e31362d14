//! The time on which the validators' wall clocks agree (journal/bug-wrong-dates.md).
//!
//! A block's time follows the last few leaders' clocks, whatever those weigh, and rises only by a
//! step. So validators tell each other their clocks. The common time chooses what a leader proposes,
//! and whom a voter skips in a fast round. Where the clocks do not agree, nothing goes by them.

use std::collections::BTreeMap;
use std::time::Duration;

use keyturn_chain::{Committee, ValidatorId};

use super::time_lag::{Step, TimeLag};
use super::tuning::{CLOCK_SLACK, CLOCK_SPREAD, CLOCK_STEP, RETELL_CLOCK_EVERY, TELL_CLOCK_EVERY};
use crate::effects::{EVERYONE, Effects, to};
use crate::executor::Now;
use crate::{Block, Consensus, To};

/// A wall clock, as the milliseconds by which it is ahead of this node's monotonic one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Reading(i128);

impl Reading {
    fn new(wall_ms: u64, now: Duration) -> Self {
        Self(i128::from(wall_ms) - now.as_millis() as i128)
    }

    fn wall_ms(self, now: Duration) -> u64 {
        (self.0 + now.as_millis() as i128).clamp(0, u64::MAX.into()) as u64
    }

    fn is_within(self, spread: Duration, other: Self) -> bool {
        self.0.abs_diff(other.0) <= spread.as_millis()
    }
}

#[derive(Debug, Default)]
pub struct Clocks {
    own: Reading,
    /// The validator for which that one counts. It is none while this node lacks its keys.
    me: Option<ValidatorId>,
    /// Those of the linked validators.
    peers: BTreeMap<ValidatorId, Reading>,
    common: Option<Reading>,
    /// Whether the clocks heard are no quorum, as on a follower.
    hears_few: bool,
    lag: TimeLag,
    /// The number of the committee that `common` is of, unless a clock has changed since.
    weighed_in: Option<u32>,
    /// What all peers were last told, when that was, and who is owed it now.
    told: Reading,
    told_at: Duration,
    untold: Vec<To>,
}

impl Clocks {
    pub fn note_own(&mut self, now: Now) {
        self.own = Reading::new(now.wall_ms, now.monotonic);
    }

    pub fn note_peer(&mut self, peer: ValidatorId, wall_ms: u64, now: Duration) {
        self.peers.insert(peer, Reading::new(wall_ms, now));
        self.weighed_in = None;
    }

    pub fn forget(&mut self, peer: ValidatorId) {
        self.peers.remove(&peer);
        self.weighed_in = None;
    }

    pub fn greet(&mut self, peer: ValidatorId) {
        self.untold.push(to(peer));
    }

    pub fn act(&mut self, me: Option<ValidatorId>, committee: &Committee, fx: &mut Effects) {
        let period = if self.common.is_some() { TELL_CLOCK_EVERY } else { RETELL_CLOCK_EVERY };
        let has_changed = me != self.me || !self.own.is_within(CLOCK_STEP, self.told);
        if has_changed || fx.now >= self.told_at + period {
            (self.me, self.told, self.told_at) = (me, self.own, fx.now);
            (self.untold, self.weighed_in) = (vec![EVERYONE], None);
        }
        // It never tells the common time, which would then outlast the clocks that it came from.
        for to in self.untold.drain(..).filter(|_| me.is_some()) {
            fx.send(to, Consensus::Clock { wall_ms: self.own.wall_ms(fx.now) });
        }
        if self.weighed_in.replace(committee.number) != Some(committee.number) {
            let mut heard = self.peers.clone();
            heard.extend(me.map(|me| (me, self.own)));
            self.hears_few = !committee.is_quorum(committee.weight_of(heard.keys().copied()));
            self.common = common_of(heard, committee);
        }
    }

    /// What a leader adds to its own clock: nothing, unless the others show that to be wrong.
    pub fn correction_ms(&self) -> i64 {
        let common = self.common.filter(|common| !common.is_within(CLOCK_SPREAD, self.own));
        common.and_then(|common| (common.0 - self.own.0).try_into().ok()).unwrap_or(0)
    }

    pub fn note_stall(&mut self) {
        self.lag.note_stall();
    }

    pub fn note_block(&mut self, step: Step, block_time: Duration, now: Duration) {
        if let Some(clock) = self.trusted() {
            self.lag.note_block(step, clock.wall_ms(now), block_time);
        }
    }

    /// Whether blocks of `time_ms` have to catch up before they take payments.
    pub fn is_behind(&self, time_ms: u64, block_time: Duration, now: Duration) -> bool {
        let holds =
            |clock: Reading| self.lag.holds_payments(time_ms, clock.wall_ms(now), block_time);
        self.trusted().is_some_and(holds)
    }

    pub fn may_hurry(&self) -> bool {
        self.lag.may_hurry()
    }

    /// The clock by which payments wait. A node that hears too few goes by its own.
    fn trusted(&self) -> Option<Reading> {
        self.common.or(self.hears_few.then_some(self.own))
    }

    /// Whether a new block has a wrong clock, or payments with a wrong date. A leader whose clock is
    /// this node's is never wrong.
    pub fn misdates(&self, block: &Block, block_time: Duration, now: Duration) -> bool {
        // A voter that skipped by its own clock could come to lead every block, and set the time.
        let Some(common) = self.common else { return false };
        let clock = Reading::new(block.contents.clock_ms, now);
        let is_far = |other| !clock.is_within(CLOCK_SLACK, other);
        let time_ms = block.header.time_ms.saturating_add(CLOCK_SLACK.as_millis() as u64);
        (is_far(common) && is_far(self.own))
            || (block.contents.transfers.size > 0 && self.is_behind(time_ms, block_time, now))
    }
}

/// The median by weight, if the clocks near it are most of those `heard` and a third of the committee.
/// While a quorum is up, right clocks are both. Wrong ones under a third never are. Nor does one
/// machine's clock overrule all others, whatever it weighs.
fn common_of(heard: BTreeMap<ValidatorId, Reading>, committee: &Committee) -> Option<Reading> {
    let mut clocks = Vec::from_iter(heard.into_iter().map(|(id, clock)| (clock, id)));
    clocks.sort_unstable();
    let all = committee.weight_of(clocks.iter().map(|(_, id)| *id));
    let mut below = 0;
    let &(median, _) = clocks.iter().find(|(_, id)| {
        below += committee.weight_of([*id]).0;
        2 * below >= all.0
    })?;
    let near = clocks.iter().filter(|(clock, _)| clock.is_within(CLOCK_SPREAD, median));
    let is_alone = near.clone().count() == 1 && (clocks.len() > 1 || !committee.is_quorum(all));
    let near = committee.weight_of(near.map(|(_, id)| *id));
    let is_enough = 2 * near.0 > all.0 && !near.is_under_a_third_of(committee.total_weight());
    (is_enough && !is_alone).then_some(median)
}
