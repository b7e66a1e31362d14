//! When a node gives up on a round's leader.

use std::time::Duration;

use keyturn_chain::{Ballot, Round, ValidatorId};
use keyturn_ledger::Leaders;

use super::Rounds;
use crate::replica::Context;
use crate::replica::effects::to;
use crate::replica::lanes::short;
use crate::replica::pen::Seat;
use crate::{Consensus, Event};

/// How long a live leader's last vote may trail those of the quorum, beyond the way from there.
const SILENCE: Duration = Duration::from_millis(30);

impl Rounds {
    /// Skips the round once it times out, or sooner if its leader is known to be of no use.
    /// `proposal` says whether the justified proposal, if there is one, may still prove valid.
    pub(super) fn watch_leader(&mut self, seat: &Seat, proposal: Option<bool>, cx: &mut Context) {
        if self.gave_up == Some(self.round) {
            return;
        }
        let is_fast = self.round < Leaders::FAST_ROUNDS;
        let skips = self.poll.weight_on(self.round, Ballot::Skip);
        let timeout = if is_fast && !self.proposals.contains_key(&self.round) {
            let is_building = self.building == Some(self.round);
            let built =
                self.blocks.rehearsal_end(self.round).or(is_building.then_some(Duration::MAX));
            cx.pace.timeout_with_work(built.unwrap_or_default().saturating_sub(self.starts))
        } else if is_fast && skips.0 > 0 {
            cx.pace.contested_timeout()
        } else {
            cx.pace.round_timeout()
        };
        // With a third gone to skip, no commit certificate can form in this round. In a later round
        // an honest node among them has waited its full time, so nobody waits for the most patient.
        let is_lost = !skips.is_under_a_third_of(self.poll.committee.total_weight());
        let timed_out = cx.fx.reached(self.starts + timeout) || (is_lost && !is_fast);
        if timed_out || is_lost || (is_fast && self.is_hopeless(seat, proposal, cx)) {
            self.skip(seat, timed_out, cx);
        }
    }

    fn is_hopeless(&self, seat: &Seat, proposal: Option<bool>, cx: &mut Context) -> bool {
        let leader = self.leader(self.round);
        if proposal.is_some() || leader == seat.id {
            return proposal == Some(false);
        }
        if self.expects_commit && !cx.fx.reached(self.starts) {
            return false;
        }
        let Some(link) = cx.peers.validator(leader).filter(|link| link.voting) else {
            return true;
        };
        // A live validator voted at the last height, and in any round of this one that is over.
        let expected = if self.round == Round(0) { self.tip.height } else { self.poll.height };
        let may_trail = link.heard.next() == expected;
        let patience = (link.round_trip / 2 + SILENCE) * u32::from(may_trail);
        (link.heard < expected && cx.fx.reached(self.entered + patience))
            || (self.round == Round(0) && self.fell_with_many(leader, cx))
    }

    /// Whether the leader's lane is one of many that have just fallen silent, while others have not.
    /// One late batch alone is more likely a hiccup, and a skip that only some send costs a round.
    fn fell_with_many(&self, leader: ValidatorId, cx: &mut Context) -> bool {
        let committee = &self.poll.committee;
        cx.fx.reached(self.starts + cx.lead + SILENCE)
            && cx.shelf.awaited().any(|lane| lane == leader)
            && cx.drafts.due(leader, (self.poll.height, self.round)).is_none()
            && cx.shelf.awaited().count() > (committee.members.len() / 10).max(1)
            && !committee.weight_of(cx.shelf.heard()).is_under_a_third_of(committee.total_weight())
    }

    /// Skips every round so far in which this node has not sent commit. Skipping only the current
    /// one could leave an earlier round with no certificate, and then no proposal is ever justified.
    fn skip(&mut self, seat: &Seat, timed_out: bool, cx: &mut Context) {
        let (height, round) = (self.poll.height, self.round);
        self.gave_up = Some(round);
        if timed_out {
            cx.pace.time_out();
        }
        cx.fx.event(Event::Skipped { height, round, leader: self.leader(round), timed_out });
        if cx.fx.now >= cx.pace.due {
            self.tell_holding(round.next(), cx);
        }
        (0..=round.0).for_each(|earlier| self.cast(seat, Round(earlier), Ballot::Skip, cx));
    }

    /// Tells the leader of `round` which batches wait here.
    pub fn tell_holding(&self, round: Round, cx: &mut Context) {
        let batches = cx.shelf.waiting().map(|batch| short(batch.hash())).collect();
        let holding = Consensus::Holding { height: self.poll.height, batches };
        if Some(self.leader(round)) != cx.me {
            cx.fx.send(to(self.leader(round)), holding);
        }
    }
}
