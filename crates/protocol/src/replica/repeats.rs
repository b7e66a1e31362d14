//! When a validator that has a new link, or has asked, is sent this node's votes again.
//!
//! A faulty one can dial as often as it likes, and a long stall leaves hundreds of votes. So each repeat
//! is followed by a pause that outlasts the link (journal/bug-redials-multiplied-votes.md).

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
