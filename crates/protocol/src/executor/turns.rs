//! The order in which batches are verified when they come faster than that (journal/overload.md).
//!
//! This is self-clocked fair queueing. Lanes get equal parts of the verifier, and each lane's batches go in
//! the order in which they came. So all nodes verify about the same batches first, none waits for ever
//! behind shorter ones, and a lane that sends too much delays only itself.

use std::collections::BTreeMap;
use std::time::Duration;

use keyturn_chain::ValidatorId;

/// A batch's place, on a clock that counts the work which a busy lane has had. The lowest goes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Turn {
    end: Duration,
    start: Duration,
}

#[derive(Default)]
pub(super) struct Turns {
    now: Duration,
    /// Where the last batch of each lane ends.
    ends: BTreeMap<ValidatorId, Duration>,
}

impl Turns {
    pub fn give(&mut self, lane: ValidatorId, cost: Duration) -> Turn {
        let end = self.ends.entry(lane).or_default();
        let start = self.now.max(*end);
        *end = start + cost;
        Turn { end: *end, start }
    }

    /// Notes that the verifier has come to `turn`.
    pub fn reach(&mut self, turn: Turn) {
        self.now = self.now.max(turn.start);
    }

    /// Forgets all batches but those that are `left`, so that no lane pays for one that was dropped.
    pub fn keep(&mut self, left: impl Iterator<Item = (ValidatorId, Turn)>) {
        self.ends.clear();
        for (lane, turn) in left {
            let end = self.ends.entry(lane).or_default();
            *end = turn.end.max(*end);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn short_batches_pass_a_long_one_only_until_their_lane_has_had_as_much() {
        let mut turns = Turns::default();
        let long = turns.give(ValidatorId(0), 95 * MS);
        let short = (0..20).map(|_| turns.give(ValidatorId(1), 10 * MS));
        assert_eq!(short.filter(|turn| *turn < long).count(), 9);
    }

    #[test]
    fn a_lane_saves_nothing_while_it_is_idle_and_owes_nothing_for_what_was_dropped() {
        let mut turns = Turns::default();
        let busy = [(); 3].map(|()| turns.give(ValidatorId(0), 100 * MS));
        turns.reach(busy[1]);
        let woken = turns.give(ValidatorId(1), 150 * MS);
        assert!(busy[1] < woken && woken < busy[2]);
        turns.keep([(ValidatorId(1), woken)].into_iter());
        assert!(turns.give(ValidatorId(0), 100 * MS) < woken);
    }
}
