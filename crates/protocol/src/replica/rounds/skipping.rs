//! When a node gives up on a round's leader.

use std::time::Duration;

use keyturn_chain::{Ballot, Height, Round, ValidatorId};
use keyturn_consensus::Input as CoreInput;
use keyturn_governance::Leaders;
use keyturn_mempool::short;

use super::{Outlook, Rounds};
use crate::effects::to;
use crate::replica::Context;
use crate::replica::peers::Link;
use crate::replica::tuning::{
    PATIENT_BLOCKS, cut_patience, draft_patience, overdue_after, silence, work_allowance,
};
use crate::{Consensus, Event};

impl Rounds {
    /// Skips the round once it times out, or sooner if its leader is known to be of no use.
    pub(super) fn watch_leader(&mut self, outlook: Outlook, cx: &mut Context) {
        if self.gave_up == Some(self.round) {
            return;
        }
        let is_fast = self.round < Leaders::FAST_ROUNDS;
        // A third of the weight can be nearly all seats, and their turns can come in a row.
        if !is_fast && outlook == Outlook::NoProposal && self.is_absent(cx) {
            return self.skip(false, cx);
        }
        let skips = self.vote_set.weight_on(self.round, Ballot::Skip);
        let timeout = if is_fast && !self.proposals.contains_key(&self.round) {
            let is_building = self.building == Some(self.round);
            let built =
                self.blocks.speculation_end(self.round).or(is_building.then_some(Duration::MAX));
            cx.pacemaker.timeout_with_work(built.unwrap_or_default().saturating_sub(self.starts))
        } else if is_fast && skips.0 > 0 {
            cx.pacemaker.contested_timeout()
        } else {
            cx.pacemaker.round_timeout()
        };
        // With a third gone to skip, no commit certificate can form in this round. In a later round
        // an honest node among them has waited its full time, so nobody waits for the most patient.
        let is_lost = !skips.is_under_a_third_of(self.vote_set.committee.total_weight());
        let timed_out = self.is_overdue(self.starts + timeout, cx) || (is_lost && !is_fast);
        if timed_out || is_lost || (is_fast && self.is_hopeless(outlook, cx)) {
            self.skip(timed_out, cx);
        }
    }

    /// Whether the leader of a later round takes no part in this height. This rests on no guess of a
    /// delay: a live validator's first vote arrives in the end, and then it gets its full time.
    fn is_absent(&self, cx: &mut Context) -> bool {
        let leader = self.leader(self.round);
        let takes_part = |link: &Link| link.voting && link.voted >= self.vote_set.height;
        Some(leader) != cx.me
            && !cx.peers.validator(leader).is_some_and(takes_part)
            && (!self.expects_commit || cx.fx.reached(self.starts))
    }

    fn is_hopeless(&mut self, outlook: Outlook, cx: &mut Context) -> bool {
        let leader = self.leader(self.round);
        match outlook {
            Outlook::MayCommit => return false,
            Outlook::InDoubt => return cx.fx.reached(self.starts + self.doubt_patience(cx)),
            Outlook::Refused => return true,
            Outlook::NoProposal => {}
        }
        if self.expects_commit && !cx.fx.reached(self.starts) {
            return false;
        }
        if Some(leader) == cx.me {
            return !self.can_lead(self.round);
        }
        if self.vote_set.has_skipped(leader, self.round) {
            return true;
        }
        let Some(link) = cx.peers.validator(leader).filter(|link| link.voting) else {
            return true;
        };
        // A live validator voted at the last height, and in any round of this one that is over.
        let expected = if self.round == Round(0) { self.tip.height } else { self.vote_set.height };
        let may_trail = link.heard.next() == expected;
        let silence = silence(cx.pacemaker.to_prepared.typical());
        let patience = (link.round_trip / 2 + silence) * u32::from(may_trail);
        // With 30% down, a few that skip a live leader cost the round.
        let is_silent = link.heard < expected && cx.sources.would_have_heard(leader, self.round);
        (is_silent && cx.fx.reached(self.entered + patience))
            || (self.round == Round(0) && self.fell_with_many(leader, cx))
    }

    /// Whether the leader's cut or draft is overdue just as many lanes have fallen silent, while others have
    /// not. A late draft alone is more likely a hiccup, and a skip that only some send costs a round.
    fn fell_with_many(&mut self, leader: ValidatorId, cx: &mut Context) -> bool {
        if self.was_hasty(cx) {
            return false;
        }
        let has_not_cut = !cx.batch_store.has_cut(leader, self.vote_set.height)
            && cx.sources.would_have_its_cut(leader);
        let usual = cx.pacemaker.to_proposal.typical();
        let overdue = overdue_after(cx.pacemaker.block);
        let (patience, most_for_work) = match has_not_cut {
            true => (cut_patience(usual, cx.lead), overdue),
            false => (draft_patience(usual, cx.lead), 2 * overdue),
        };
        let time = self.starts + patience;
        if !cx.fx.reached(time)
            || cx.drafts.due(leader, (self.vote_set.height, self.round)).is_some()
        {
            return false;
        }
        let silent = cx.batch_store.silent().filter(|lane| cx.health.is_sound(*lane)).count();
        let heard = cx.batch_store.heard().count();
        // A leader cuts and drafts without waiting for all that it has to verify, and more comes meanwhile.
        let for_work = |cx: &Context| work_allowance(cx.waiting_cost(&self.vote_set.committee));
        let fell = silent > ((silent + heard) / 10).max(1) && 2 * heard >= silent && {
            let for_work = for_work(cx).min(most_for_work);
            cx.fx.reached(time + for_work) || self.is_mute(time, time + for_work, cx)
        };
        if fell {
            cx.pacemaker.presumed_fallen = Some((leader, self.vote_set.height));
        }
        fell
    }

    /// Whether a leader that this node lately took for fallen has voted after all. To a node whose pace
    /// is ahead of its peers', their lanes look silent at every height.
    fn was_hasty(&self, cx: &Context) -> bool {
        cx.pacemaker.presumed_fallen.is_some_and(|(leader, height)| {
            self.vote_set.height <= height + PATIENT_BLOCKS
                && cx.peers.validator(leader).is_some_and(|link| link.voted >= height)
        })
    }

    /// Whether `time` has passed, and also the time that the waiting batches take. A backlog would
    /// otherwise time out by the measure of the last few blocks, and make the next block larger still.
    fn is_overdue(&mut self, time: Duration, cx: &mut Context) -> bool {
        let early = self.answer_time(cx) * u32::from(cx.has_heavy_blocks());
        let from = time.saturating_sub(early);
        if !cx.fx.reached(from) {
            return false;
        }
        let until = time + work_allowance(cx.waiting_cost(&self.vote_set.committee));
        let is_mute = !self.proposals.contains_key(&self.round) && self.is_mute(from, until, cx);
        cx.fx.reached(time) && (is_mute || cx.fx.reached(until))
    }

    /// Whether the leader has not answered a call, which is made `from` then if that can save time `until`
    /// then. No payment holds up its answer, so a dead leader gets no time for work.
    fn is_mute(&mut self, from: Duration, until: Duration, cx: &mut Context) -> bool {
        let (leader, wait) = (self.leader(self.round), self.answer_time(cx));
        let Some(heard_at) = cx.peers.validator(leader).map(|link| link.heard_at) else {
            return false;
        };
        if self.probed.is_none_or(|(round, _)| round != self.round) {
            if self.round >= Leaders::FAST_ROUNDS || until < from + 2 * wait {
                return false;
            }
            self.probed = Some((self.round, cx.fx.now));
            cx.fx.send(to(leader), Consensus::ping());
        }
        self.probed.is_some_and(|(_, at)| heard_at < at && cx.fx.reached(at + wait))
    }

    fn answer_time(&self, cx: &Context) -> Duration {
        let link = cx.peers.validator(self.leader(self.round));
        link.map_or(Duration::ZERO, |link| link.round_trip.max(cx.lead))
            + silence(cx.pacemaker.to_prepared.typical())
    }

    fn skip(&mut self, timed_out: bool, cx: &mut Context) {
        let (height, round) = (self.vote_set.height, self.round);
        self.gave_up = Some(round);
        if timed_out {
            cx.pacemaker.time_out();
        }
        cx.fx.event(Event::Skipped { height, round, leader: self.leader(round), timed_out });
        if cx.fx.now >= cx.pacemaker.due {
            self.tell_holding(height, round.next(), cx);
        }
        self.step(CoreInput::GiveUp, cx);
    }

    /// Tells the leader of `round` at this `height` or the next which batches wait here.
    pub fn tell_holding(&self, height: Height, round: Round, cx: &mut Context) {
        let batches = cx.batch_store.waiting().map(|batch| short(batch.hash())).collect();
        let leader = self.likely_leader(height, round);
        if Some(leader) != cx.me {
            cx.fx.send(to(leader), Consensus::Holding { height, batches });
        }
    }
}
