//! The time on which the validators' wall clocks agree (journal/proposer-time.md).
//!
//! Validators tell each other their clocks. A node goes by its own, unless the common time shows that
//! to be wrong.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyturn_chain::{Committee, ValidatorId};

use super::tuning::{
    CLOCK_LEAD, CLOCK_SPREAD, CLOCK_STEP, RETELL_CLOCK_EVERY, TELL_CLOCK_EVERY, ms,
};
use crate::effects::{EVERYONE, Effects, to};
use crate::executor::Now;
use crate::{Consensus, To};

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
    /// What peers have told unasked, and what they have asked, since the last turn.
    untimed: BTreeMap<ValidatorId, Reading>,
    questions: BTreeMap<ValidatorId, u64>,
    common: Option<Reading>,
    /// What a leader may exceed by [`CLOCK_LEAD`]. It outlasts `common` while too few clocks are heard.
    ceiling: Option<Reading>,
    /// Whether the clocks heard are a quorum's.
    hears_quorum: bool,
    /// Whether those near their median weigh under a third.
    are_scattered: bool,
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
        self.untimed.insert(peer, Reading::new(wall_ms, now));
    }

    pub fn note_question(&mut self, peer: ValidatorId, asked_ms: u64) {
        self.questions.insert(peer, asked_ms);
    }

    pub fn note_answer(
        &mut self,
        peer: ValidatorId,
        (asked_ms, wall_ms): (u64, u64),
        now: Duration,
    ) {
        if now.checked_sub(ms(asked_ms)).is_some_and(|took| took <= CLOCK_SPREAD) {
            self.untimed.remove(&peer);
            self.peers.insert(peer, Reading::new(wall_ms, now));
            self.weighed_in = None;
        }
    }

    /// A delay can only make a clock look slow. So one that does is asked again, and one that disagrees
    /// counts only by a timely answer.
    fn take_untimed(&mut self, fx: &mut Effects) {
        for (peer, clock) in std::mem::take(&mut self.untimed) {
            self.weighed_in = None;
            let is_behind = |span| clock < self.own && !clock.is_within(span, self.own);
            if !is_behind(CLOCK_SPREAD) {
                self.peers.insert(peer, clock);
            } else if self.peers.get(&peer).is_some_and(|held| !held.is_within(CLOCK_SPREAD, clock))
            {
                self.peers.remove(&peer);
            }
            if !is_behind(CLOCK_LEAD) {
                continue;
            }
            fx.send(to(peer), Consensus::AskClock { asked_ms: fx.now.as_millis() as u64 });
        }
    }

    pub fn forget(&mut self, peer: ValidatorId) {
        self.peers.remove(&peer);
        self.untimed.remove(&peer);
        self.weighed_in = None;
    }

    pub fn greet(&mut self, peer: ValidatorId) {
        self.untold.push(to(peer));
    }

    pub fn act(&mut self, me: Option<ValidatorId>, committee: &Committee, fx: &mut Effects) {
        let period = if self.common.is_some() { TELL_CLOCK_EVERY } else { RETELL_CLOCK_EVERY };
        let was_set = !self.own.is_within(CLOCK_STEP, self.told);
        if was_set {
            // A suspended machine's monotonic clock stands still, which makes each reading old.
            self.ceiling = None;
        }
        if me != self.me || was_set || fx.now >= self.told_at + period {
            (self.me, self.told, self.told_at) = (me, self.own, fx.now);
            (self.untold, self.weighed_in) = (vec![EVERYONE], None);
        }
        // It never tells the common time, which would then outlast the clocks that it came from.
        for to in self.untold.drain(..).filter(|_| me.is_some()) {
            fx.send(to, Consensus::Clock { wall_ms: self.own.wall_ms(fx.now) });
        }
        for (peer, asked_ms) in
            std::mem::take(&mut self.questions).into_iter().filter(|_| me.is_some())
        {
            fx.send(
                to(peer),
                Consensus::TimedClock { asked_ms, wall_ms: self.own.wall_ms(fx.now) },
            );
        }
        self.take_untimed(fx);
        if self.weighed_in.replace(committee.number) != Some(committee.number) {
            let mut heard = self.peers.clone();
            heard.extend(me.map(|me| (me, self.own)));
            self.hears_quorum = committee.is_quorum(committee.weight_of(heard.keys().copied()));
            let (has_others, agreed) =
                (heard.len() > 1 || !self.hears_quorum, agreed_among(&heard, committee));
            self.are_scattered = agreed.is_none();
            // One machine's clock never overrules all others, whatever it weighs.
            self.common =
                agreed.filter(|&(_, count)| count > 1 || !has_others).map(|(clock, _)| clock);
            // Wrong clocks are under half of a quorum, so its upper median is no later than a right one.
            self.ceiling = match self.hears_quorum {
                true => self.common.and(median(&heard, committee, u128::gt)),
                false => self.common.or(self.ceiling),
            };
        }
    }

    /// What a leader adds to its own clock: its correction, or less if that leads the common time.
    pub fn proposed_ms(&self) -> i64 {
        let most = self.ceiling.map(|it| it.0 - self.own.0 + CLOCK_LEAD.as_millis() as i128);
        most.and_then(|it| it.try_into().ok()).unwrap_or(i64::MAX).min(self.correction_ms())
    }

    /// Nothing, unless the others show its own clock to be wrong.
    fn correction_ms(&self) -> i64 {
        let common = self.common.filter(|common| !common.is_within(CLOCK_SPREAD, self.own));
        common.and_then(|common| (common.0 - self.own.0).try_into().ok()).unwrap_or(0)
    }

    /// This node's clock with its correction.
    pub fn corrected_ms(&self, now: Duration) -> u64 {
        self.own_ms(now).saturating_add_signed(self.correction_ms())
    }

    fn own_ms(&self, now: Duration) -> u64 {
        self.own.wall_ms(now)
    }

    pub fn common_ms(&self, now: Duration) -> Option<u64> {
        self.common.map(|common| common.wall_ms(now))
    }

    /// Whether some validator's clock is too far behind the common time to agree with it.
    pub fn has_slow_one(&self) -> bool {
        let slowest = self.peers.values().fold(self.own, |slowest, clock| slowest.min(*clock));
        self.common.is_some_and(|it| slowest < it && !slowest.is_within(CLOCK_SPREAD, it))
    }

    /// Whether a quorum's clocks are heard and too few agree, which takes a third of wrong ones.
    pub fn are_in_disarray(&self) -> bool {
        self.are_scattered && self.hears_quorum
    }

    /// Whether the clocks that agree with this node's corrected one are a quorum of `committee`.
    pub fn is_confirmed(&self, committee: &Committee) -> bool {
        let heard = self.peers.iter().chain(self.me.iter().map(|me| (me, &self.own)));
        let near = heard.filter(|(_, clock)| self.agrees_with(**clock));
        committee.is_quorum(committee.weight_of(BTreeSet::from_iter(near.map(|(id, _)| *id))))
    }

    /// The peers whose clocks disagree with this node's corrected one.
    pub fn dissenters(&self) -> impl Iterator<Item = ValidatorId> {
        self.peers.iter().filter(|(_, clock)| !self.agrees_with(**clock)).map(|(id, _)| *id)
    }

    /// Whether `peer` has told a clock that agrees with this node's corrected one.
    pub fn agrees(&self, peer: ValidatorId) -> bool {
        self.peers.get(&peer).is_some_and(|clock| self.agrees_with(*clock))
    }

    fn agrees_with(&self, clock: Reading) -> bool {
        clock.is_within(CLOCK_SPREAD, Reading(self.own.0 + i128::from(self.correction_ms())))
    }
}

/// The first clock at which twice the weight so far `passes` all that is heard.
fn median(
    heard: &BTreeMap<ValidatorId, Reading>,
    committee: &Committee,
    passes: fn(&u128, &u128) -> bool,
) -> Option<Reading> {
    let mut clocks = Vec::from_iter(heard.iter().map(|(id, clock)| (*clock, *id)));
    clocks.sort_unstable();
    let (all, mut below) = (u128::from(committee.weight_of(heard.keys().copied()).0), 0);
    let found = clocks.into_iter().find(|(_, id)| {
        below += u128::from(committee.weight_of([*id]).0);
        passes(&(2 * below), &all)
    });
    found.map(|(clock, _)| clock)
}

/// The lower median by weight and the number of clocks near it, if those weigh a third of the committee.
/// While a quorum is up, right clocks do.
fn agreed_among(
    heard: &BTreeMap<ValidatorId, Reading>,
    committee: &Committee,
) -> Option<(Reading, usize)> {
    let median = median(heard, committee, u128::ge)?;
    let near = heard.iter().filter(|(_, clock)| clock.is_within(CLOCK_SPREAD, median));
    let weight = committee.weight_of(near.clone().map(|(id, _)| *id));
    (!weight.is_under_a_third_of(committee.total_weight())).then(|| (median, near.count()))
}
