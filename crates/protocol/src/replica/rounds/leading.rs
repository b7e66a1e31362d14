//! What the leader of a round proposes, and when.

use std::sync::Arc;

use keyturn_chain::{Ballot, Round, Weight};
use keyturn_consensus::{Input as CoreInput, Proposal, VoteSet};
use keyturn_governance::Leaders;
use keyturn_mempool::short;

use super::Rounds;
use crate::broadcast::{Haste, Item};
use crate::replica::Context;
use crate::replica::tuning::{LANE_PATIENCE, lane_patience, silence};
use crate::{BatchRef, Block, Consensus, Draft, Task};

impl Rounds {
    /// The round whose block is drafted now. Once this node has skipped a leader that has sent nothing, the
    /// next one's block is built and executed while the skips travel.
    pub(super) fn drafting_round(&self, cx: &Context) -> Round {
        let (round, next) = (self.round, self.round.next());
        let is_void = self.gave_up == Some(round)
            && next < Leaders::FAST_ROUNDS
            && self.proposals.is_empty()
            && cx.drafts.due(self.leader(round), (self.vote_set.height, round)).is_none()
            && self.building != Some(round);
        if is_void { next } else { round }
    }

    /// Whoever has no link to the leader of a fast round skips it at once. If those who have one are no quorum,
    /// a proposal would only make them wait for a timeout (journal/bugs/one-lost-link-slowed-blocks.md).
    pub(super) fn can_lead(&self, round: Round) -> bool {
        self.is_linked_to_a_quorum || round >= Leaders::FAST_ROUNDS
    }

    pub(super) fn propose(&mut self, cx: &mut Context) {
        let (height, round) = (self.vote_set.height, self.drafting_round(cx));
        let (leader, is_ahead) = (self.leader(round), round > self.round);
        self.propose_built(cx);
        if Some(leader) != cx.me
            || !self.can_lead(round)
            || self.building == Some(round)
            || !(is_ahead || cx.core.may_propose())
            || !(cx.fx.reached(self.starts) || self.awaits_commit_in_vain(cx))
        {
            return;
        }
        let held = &self.vote_set.certificates;
        let is_at_hand = |it: &Proposal| {
            self.blocks.get(&it.block).is_some_and(|block| cx.batch_store.all_of(block).is_some())
        };
        if let Some(earlier) = cx.core.earlier_proposals().into_iter().find(is_at_hand) {
            if !is_ahead && self.blocks.record(earlier.block, cx) {
                self.step(CoreInput::Propose(Proposal { round, ..earlier }), cx);
            }
        } else if !cx.core.is_decided()
            && held.skips_between(None, self.round)
            && has_waited_for_lanes(cx)
        {
            let careful = round > Round(0) && self.entered > cx.pacemaker.due + 2 * LANE_PATIENCE;
            let mut candidates = cx.batch_store.choose(
                leader,
                &self.vote_set.committee,
                cx.limits,
                careful,
                |lane| cx.health.is_distrusted(lane),
            );
            let calendar = self.calendar(cx);
            let slow_rounds = Leaders::FAST_ROUNDS..round;
            let has_failed = self.proposals.keys().any(|earlier| slow_rounds.contains(earlier));
            let dating = calendar.dating(round, has_failed);
            let holds_payments = calendar.backdates(dating);
            candidates.retain(|batch| !holds_payments || batch.transfers.is_empty());
            // A lane that died while it wrote a heavy batch has left it with few, whom all the rest would ask.
            if cx.columns.has_relays() && cx.has_heavy_blocks() {
                let is_live = |lane| lane == leader || cx.peers.validator(lane).is_some();
                candidates.retain(|batch| is_live(batch.lane()) || batch.transfers.is_empty());
            }
            (self.building, self.built) = (Some(round), None);
            cx.fx.task(Task::Build { height, round, dating, candidates });
        }
    }

    /// Whether the round before has prepared a block, but those who take part and have not skipped it are
    /// no quorum. With 30% down, a few early skips do that (journal/bugs/split-skips.md).
    fn awaits_commit_in_vain(&self, cx: &mut Context) -> bool {
        let Some(before) = self.round.0.checked_sub(1).filter(|_| self.expects_commit) else {
            return false;
        };
        let VoteSet { committee, height, .. } = &self.vote_set;
        let skips = self.vote_set.weight_on(Round(before), Ballot::Skip);
        let voters = cx.peers.validators().filter(|(_, link)| link.voted >= *height);
        let present = committee.weight_of(voters.map(|(id, _)| id).chain(cx.me));
        skips.0 > 0
            && !committee.is_quorum(Weight(present.0.saturating_sub(skips.0)))
            && cx.fx.reached(self.entered + silence(cx.pacemaker.to_prepared.typical()))
    }

    /// Tells the peers which batches the block will name, so that they execute it while this node does.
    pub fn on_drafted(&mut self, round: Round, batches: &[BatchRef], cx: &mut Context) {
        if round >= self.round {
            let held = batches.iter().filter_map(|named| cx.batch_store.get(&named.hash));
            cx.recording.require(&Vec::from_iter(held.cloned()));
            let (height, late_us) = (self.vote_set.height, cx.pacemaker.late_us(cx.fx.now));
            let batches = batches.iter().map(|named| short(named.hash)).collect();
            let draft = Draft { height, round, batches, late_us };
            let item = Item::Draft(self.leader(round), draft.clone());
            for to in cx.hearers(item.phase()) {
                cx.fx.send(to, Consensus::Draft(draft.clone()));
            }
            cx.subscribers.offer(item, Haste::AtOnce, cx.fx.now);
            self.draft = Some(draft);
        }
    }

    pub fn on_built(&mut self, block: Arc<Block>, cx: &mut Context) {
        let (height, hash) = (self.vote_set.height, block.header.hash());
        if block.header.height == height && self.building == Some(block.header.round) {
            let fits = self.blocks.add(hash, block, height, cx.limits);
            assert!(fits, "a leader builds its block within the limits");
            self.built = Some(hash);
            self.propose_built(cx);
        }
    }

    fn propose_built(&mut self, cx: &mut Context) {
        let round = self.round;
        if let Some(block) = self.built
            && self.building == Some(round)
            && cx.core.may_propose()
            && !cx.core.is_decided()
            && self.blocks.record(block, cx)
        {
            self.built = None;
            self.step(CoreInput::Propose(Proposal { round, block, prepared: None }), cx);
        }
    }
}

/// Whether the lanes that have not cut have had their time.
fn has_waited_for_lanes(cx: &mut Context) -> bool {
    let is_worth_it = |lane| cx.peers.validator(lane).is_some() && !cx.health.is_distrusted(lane);
    let awaited = cx.batch_store.awaited_part(is_worth_it);
    // In a backlog the batches at hand are verified already, so no part of the wait is free.
    let cost = cx.batch_store.last_block_cost * u32::from(!cx.is_backlogged());
    let patience = lane_patience(awaited, cx.pacemaker.block, cost, cx.tuning.cores());
    cx.fx.reached(cx.pacemaker.due + patience)
}
