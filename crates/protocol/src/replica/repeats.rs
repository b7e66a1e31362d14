//! When a validator that has a new link, or has asked, is sent this node's votes again.
//!
//! A faulty one can dial as often as it likes, and a long stall leaves hundreds of votes. So each repeat
//! is followed by a pause that outlasts the link (journal/bugs/redials-multiplied-votes.md).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyturn_chain::ValidatorId;

use super::tuning::PAUSE_PER_REPEATED_VOTE;
use crate::effects::Effects;

#[derive(Debug, Default)]
pub struct Repeats {
    paused_until: BTreeMap<ValidatorId, Duration>,
    owed: BTreeSet<ValidatorId>,
}

impl Repeats {
    /// Whether `peer` may be sent this many `votes` now. If not, it is owed them.
    pub fn admit(&mut self, peer: ValidatorId, votes: usize, now: Duration) -> bool {
        let until = self.paused_until.entry(peer).or_default();
        if now < *until {
            self.owed.insert(peer);
            return false;
        }
        *until = now + PAUSE_PER_REPEATED_VOTE * votes as u32;
        self.owed.remove(&peer);
        true
    }

    /// The peers that are owed votes, and whose pause is over.
    pub fn take_due(&mut self, fx: &mut Effects) -> Vec<ValidatorId> {
        self.owed.extract_if(.., |peer| fx.reached(self.paused_until[peer])).collect()
    }
}

/// A peer checks only so many `votes` at once, and drops the rest. So those of the last rounds go first.
pub fn in_order<T>(votes: impl Iterator<Item = T>) -> Vec<T> {
    let mut votes = Vec::from_iter(votes);
    let last = votes.len().min(super::tuning::MAX_CHECKS as usize / 2);
    votes.rotate_right(last);
    votes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_of_many_votes_go_first_and_a_few_keep_their_order() {
        assert_eq!(in_order(0..400), Vec::from_iter((368..400).chain(0..368)));
        assert_eq!(in_order(0..3), [0, 1, 2]);
    }
}
