//! Asks for the blocks and batches that are missing, once they have stopped coming.

use std::collections::BTreeSet;
use std::f64::consts::GOLDEN_RATIO;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Height, Round, ValidatorId};
use keyturn_consensus::VoteSet;
use keyturn_crypto::Hash;
use keyturn_ledger::Batch;

use super::{Blocks, KnownBlock};
use crate::effects::to;
use crate::replica::Context;
use crate::replica::tuning::{PULL_GRACE, PULL_RETRY, pull_arrival};
use crate::{BatchRef, Block, Consensus, Event, Want};

impl Blocks {
    /// Whether a batch of `lane` that came from another peer tells against that lane. If a third of
    /// the lanes had to be pulled, the fault is more likely this node's.
    pub fn blames(&self, lane: ValidatorId, vote_set: &VoteSet) -> bool {
        self.pulled_lanes.contains(&lane)
            && 3 * (self.pulled_lanes.len() - 1) < vote_set.committee.members.len()
    }

    /// The block `hash` with its batches, if all are here. Otherwise it pulls what is missing.
    pub fn gather(
        &mut self,
        hash: Hash,
        proposer: Option<ValidatorId>,
        vote_set: &VoteSet,
        cx: &mut Context,
    ) -> Option<(Arc<Block>, Vec<Arc<Batch>>)> {
        self.fill_in(hash, vote_set, cx);
        if let Some(KnownBlock { outline: Some((block, leader)), .. }) = self.known.get(&hash) {
            self.complete_draft(*leader, (vote_set.height, block.header.round), cx);
        }
        let known = self.known.entry(hash).or_default();
        if let Some(block) = &known.block
            && let Some(batches) = cx.batch_store.all_of(block)
        {
            return Some((block.clone(), batches));
        }
        let missing =
            known.block.as_ref().map_or(Vec::new(), |it| cx.batch_store.await_missing(it));
        // A batch from a lane that is linked is probably on its way.
        let on_its_way = missing.iter().all(|named| cx.peers.validator(named.lane).is_some());
        let lacking = known.outline.as_ref().map_or(Vec::new(), |(block, leader)| {
            cx.drafts.lacking(*leader, (vote_set.height, block.header.round), &cx.batch_store)
        });
        // While batches keep coming the links are only busy, and pulls would swamp the leader.
        let count = missing.len() + lacking.len();
        if count < std::mem::replace(&mut known.lacking, count) && known.pulls == 0 {
            known.pull_at = None;
        }
        let grace = || match known.outline {
            Some(_) => PULL_GRACE.max(cx.waiting_cost(&vote_set.committee) / 2),
            None => PULL_GRACE.max(cx.pacemaker.to_proposal.typical()) * u32::from(on_its_way),
        };
        let pull_at = *known.pull_at.get_or_insert_with(|| cx.fx.now + grace());
        if cx.relies_on_sync || !cx.fx.reached(pull_at) {
            return None;
        }
        let mut holders = vote_set.preparers(hash);
        holders.extend(proposer.filter(|proposer| !holders.contains(proposer)));
        let source = known.next_source(holders, &missing, cx);
        let round_trip = source.and_then(|id| cx.peers.validator(id)).map(|link| link.round_trip);
        known.pulls += 1;
        // A node that has fallen behind pulls whole blocks, and a second copy would keep it behind.
        let each = PULL_RETRY + 2 * cx.batch_store.last_block_cost;
        let (usual, lanes) = (cx.batch_store.last_block_bytes, vote_set.committee.members.len());
        let bytes = missing.iter().map(|named| named.bytes as usize).sum::<usize>()
            + lacking.len() * usual / lanes;
        let arrival = pull_arrival(bytes, usual, cx.pacemaker.block);
        let retry =
            round_trip.unwrap_or_default() + arrival + each * (known.pulls / 2).clamp(1, 10);
        cx.fx.reached(*known.pull_at.insert(cx.fx.now + retry));
        let want = match known.block {
            None => Want::Block(hash, lacking),
            Some(_) => Want::Batches(missing.iter().map(|named| named.hash).collect()),
        };
        if cx.turns_to_guests() {
            cx.fx.send(crate::To::Guests, Consensus::Want(want.clone()));
        }
        cx.fx.send(to(source?), Consensus::Want(want));
        cx.fx.event(Event::Pulled(count));
        self.pulled_lanes.extend(missing.iter().map(|named| named.lane));
        None
    }

    /// Asks a near member of each relayed column, once, for what `leader`'s draft names and has stopped
    /// coming. A relay that drops batches then costs a near hop, and nothing of the leader's link.
    pub(super) fn complete_draft(
        &mut self,
        leader: ValidatorId,
        at: (Height, Round),
        cx: &mut Context,
    ) {
        let last = self.incomplete.filter(|(round, ..)| *round == at.1);
        if !cx.columns.has_relays() || last.is_some_and(|(.., ask_at)| ask_at == Duration::MAX) {
            return;
        }
        let lacking = cx.drafts.lacking(leader, at, &cx.batch_store);
        let unchanged = last.filter(|(_, count, _)| *count == lacking.len());
        // A node near the leader gets the draft before far lanes' cuts can have been relayed.
        let from = cx.fx.now.max(cx.pacemaker.due + cx.lead / 2);
        let mut ask_at = unchanged.map_or(from + cx.relay_silence() / 2, |(.., ask_at)| ask_at);
        if !lacking.is_empty() && cx.fx.reached(ask_at) {
            ask_at = Duration::MAX;
            cx.batch_store.await_drafted(&lacking);
            for stand_in in Vec::from_iter(cx.sources.stand_ins()) {
                cx.fx.send(to(stand_in), Consensus::Want(Want::Drafted(lacking.clone())));
            }
        }
        self.incomplete = Some((at.1, lacking.len(), ask_at));
    }
}

impl KnownBlock {
    /// Whom to pull from. Every holder is asked once before any is asked again, and last those that
    /// are unsound or whose own batch is `missing`. Near ones go first. Nodes start at different holders, so that they do
    /// not all fall on the leader. Each attempt jumps far, since neighbours tend to have one operator
    /// and to die together.
    fn next_source(
        &mut self,
        mut holders: Vec<ValidatorId>,
        missing: &[BatchRef],
        cx: &Context,
    ) -> Option<ValidatorId> {
        holders.retain(|holder| cx.peers.validator(*holder).is_some());
        if holders.iter().all(|holder| self.asked.contains(holder)) {
            self.asked.clear();
        }
        holders.retain(|holder| !self.asked.contains(holder));
        let lanes: BTreeSet<_> = missing.iter().map(|named| named.lane).collect();
        let is_likely = |id: &ValidatorId| !lanes.contains(id) && cx.health.is_sound(*id);
        if holders.iter().any(is_likely) {
            holders.retain(is_likely);
        }
        let reach = cx.tuning.reach(cx.peers.one_way());
        let is_near = |id: &_| cx.peers.validator(*id).is_some_and(|it| it.round_trip <= reach);
        if holders.iter().any(is_near) {
            holders.retain(is_near);
        }
        let turn = u64::from(cx.me.map_or(0, |me| me.0)) + u64::from(self.pulls);
        let point = (turn as f64 * GOLDEN_RATIO).fract();
        let holder = holders.get((point * holders.len() as f64) as usize).copied();
        let source = holder.or_else(|| cx.peers.in_turn(turn));
        self.asked.extend(source);
        source
    }
}
