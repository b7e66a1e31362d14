//! What the leader of a round proposes, and when.

use std::sync::Arc;

use keyturn_chain::{Round, ValidatorId};
use keyturn_consensus::{Input as CoreInput, Proposal};

use super::Rounds;
use super::skipping::silent_lanes;
use crate::mempool::short;
use crate::replica::tuning::{AFTER_TIMEOUT, lane_patience};
use crate::replica::{Context, effects};
use crate::{BatchRef, Block, Consensus, Draft, Record, Task};

impl Rounds {
    pub(super) fn propose(&mut self, cx: &mut Context) {
        let (height, round) = (self.vote_set.height, self.round);
        let leader = self.leader(round);
        if Some(leader) != cx.me
            || self.building == Some(round)
            || !cx.core.may_propose()
            || !cx.fx.reached(self.starts)
        {
            return;
        }
        let held = &self.vote_set.certificates;
        let justifies = |&(earlier, block): &_| {
            held.justify(Proposal { round, block, prepared: Some(earlier) })
        };
        let at_hand = |(earlier, hash)| Some((earlier, self.blocks.get(&hash)?.clone()));
        let again = held.prepared().rev().filter(justifies).find_map(at_hand);
        if let Some((earlier, block)) = again {
            self.sign_proposal(block, Some(earlier), cx);
        } else if held.skips_between(None, round) && has_waited_for_lanes(cx) {
            let careful = round > Round(0) && self.entered > cx.pacemaker.due + AFTER_TIMEOUT;
            let candidates = cx.batch_store.choose(
                leader,
                &self.vote_set.committee,
                cx.limits,
                careful,
                |lane| cx.health.is_distrusted(lane),
            );
            self.building = Some(round);
            // In a large committee a few lanes are always late, and writing to all takes long.
            self.leads_directly =
                silent_lanes(cx) > (self.vote_set.committee.members.len() / 100).max(1);
            cx.fx.task(Task::Build { height, round, candidates });
        }
    }

    /// The peers to which this node writes its draft and proposal itself, unless that is all. When
    /// lanes have fallen silent, relays have died with them, and their subscribers would take this
    /// leader for dead too.
    pub(super) fn hearers_of_lead(&self, round: Round, cx: &Context) -> Option<Vec<ValidatorId>> {
        cx.subscribers.direct(round, &cx.peers).filter(|_| !self.leads_directly)
    }

    /// Tells the peers which batches the block will name, so that they execute it while this node does.
    pub fn on_drafted(&self, round: Round, batches: &[BatchRef], cx: &mut Context) {
        if round == self.round {
            let (height, late_us) = (self.vote_set.height, cx.pacemaker.late_us(cx.fx.now));
            let batches = batches.iter().map(|named| short(named.hash)).collect();
            let draft = Draft { height, round, batches, late_us };
            for to in effects::each(self.hearers_of_lead(round, cx)) {
                cx.fx.send(to, Consensus::Draft(draft.clone()));
            }
            cx.subscribers.offer_draft(self.leader(round), &draft, &mut cx.fx);
        }
    }

    pub fn on_built(&mut self, block: Arc<Block>, cx: &mut Context) {
        let built = (block.header.height, block.header.round);
        if built == (self.vote_set.height, self.round)
            && self.building == Some(self.round)
            && cx.core.may_propose()
        {
            self.sign_proposal(block, None, cx);
        }
    }

    fn sign_proposal(&mut self, block: Arc<Block>, prepared: Option<Round>, cx: &mut Context) {
        let hash = block.header.hash();
        let fits = self.blocks.add(hash, block.clone(), self.vote_set.height, cx.limits);
        assert!(fits, "a leader builds its block within the limits");
        cx.fx.record(Record::Block(block));
        self.step(CoreInput::Propose(Proposal { round: self.round, block: hash, prepared }), cx);
    }
}

/// Whether each busy lane has sent its last batch, or has had its time.
fn has_waited_for_lanes(cx: &mut Context) -> bool {
    let is_worth_it = |lane: &_| cx.peers.validator(*lane).is_some() && cx.health.is_sound(*lane);
    let late = cx.batch_store.awaited().filter(is_worth_it).count();
    let part = || late as f64 / (late + cx.batch_store.heard().count()) as f64;
    late == 0 || cx.fx.reached(cx.pacemaker.due + lane_patience(part(), cx.cut_span))
}
