//! Asks for the blocks and batches that are missing, once they have stopped coming.

use std::collections::BTreeSet;
use std::f64::consts::GOLDEN_RATIO;
use std::sync::Arc;

use keyturn_chain::{Height, Round, ValidatorId};
use keyturn_consensus::VoteSet;
use keyturn_crypto::Hash;
use keyturn_ledger::Batch;

use super::{Blocks, Incomplete, KnownBlock};
use crate::effects::to;
use crate::replica::Context;
use crate::replica::tuning::{PULL_GRACE, pull_arrival, pull_retry};
use crate::{BatchRef, Block, Consensus, Event, Lack, Want};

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
            (known.pull_at, known.quiet_since) = (None, None);
        }
        let grace = || match known.outline {
            Some(_) => PULL_GRACE.max(cx.waiting_cost(&vote_set.committee) / 2),
            None => PULL_GRACE.max(cx.pacemaker.to_proposal.typical()) * u32::from(on_its_way),
        };
        let pull_at = *known.pull_at.get_or_insert_with(|| cx.fx.now + grace());
        if cx.relies_on_sync {
            return None;
        }
        let is_awaited = count > 0 && known.pulls == 0 && {
            let lack = Lack { since: *known.lacking_since.get_or_insert(cx.fx.now), by: pull_at };
            let senders = senders(&missing, vote_set, cx).into_iter();
            senders.filter(|it| cx.marks.awaits(*it, lack, &cx.peers, &mut cx.fx)).count() > 0
        };
        let is_due = cx.fx.reached(pull_at) && !is_awaited;
        if !is_due && !known.is_left_out(hash, vote_set, cx) {
            return None;
        }
        self.is_hasty = !is_due;
        let mut holders = vote_set.preparers(hash);
        holders.extend(proposer.filter(|proposer| is_due && !holders.contains(proposer)));
        let source = known.next_source(holders, &missing, cx);
        let round_trip = source.and_then(|id| cx.peers.validator(id)).map(|link| link.round_trip);
        known.pulls += 1;
        // A node that has fallen behind pulls whole blocks, and a second copy would keep it behind.
        let each = pull_retry(cx.batch_store.last_block_cost);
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
        if !cx.columns.has_relays() {
            return;
        }
        let lacking = cx.drafts.lacking(leader, at, &cx.batch_store);
        if lacking.is_empty() {
            return;
        }
        // A node near the leader gets the draft before far lanes' cuts can have been relayed.
        let by = cx.fx.now.max(cx.pacemaker.due + cx.lead / 2) + cx.relay_silence() / 2;
        self.incomplete.take_if(|it| it.round != at.1);
        let Incomplete { lacking: count, lack, asked, .. } =
            self.incomplete.get_or_insert(Incomplete {
                round: at.1,
                lacking: lacking.len(),
                lack: Lack { since: cx.fx.now, by },
                asked: BTreeSet::new(),
            });
        if std::mem::replace(count, lacking.len()) != lacking.len() {
            lack.by = by;
        }
        for stand_in in Vec::from_iter(cx.sources.stand_ins()) {
            let relay = cx.sources.relay_of(stand_in).expect("a stand-in stands in for a relay");
            let column = cx.columns.column(stand_in);
            if !asked.contains(&column)
                && !cx.marks.awaits(relay, *lack, &cx.peers, &mut cx.fx)
                && cx.fx.reached(lack.by)
            {
                asked.insert(column);
                // A stand-in that is asked late still gets its chance before the block is pulled.
                let waiting = self.known.values_mut().filter(|it| it.pulls == 0);
                for pull_at in waiting.flat_map(|it| &mut it.pull_at) {
                    *pull_at = (*pull_at).max(cx.fx.now + PULL_GRACE / 2);
                }
                cx.batch_store.await_drafted(&lacking);
                cx.fx.send(to(stand_in), Consensus::Want(Want::Drafted(lacking.clone())));
            }
        }
    }
}

/// The peers that should bring the `missing` batches. A draft does not say whose its batches are, so
/// then they may be any relay's or lane's. A lane's cut is as good as its mark, until its next tick.
fn senders(missing: &[BatchRef], vote_set: &VoteSet, cx: &Context) -> BTreeSet<ValidatorId> {
    let is_timely = cx.fx.now < cx.pacemaker.due + cx.pacemaker.block / 2;
    let may_lack = |lane: &ValidatorId| match cx.batch_store.has_cut(*lane, vote_set.height) {
        true => !is_timely && cx.batch_store.is_loaded(*lane),
        false => cx.batch_store.has_cut(*lane, vote_set.height.back(1)),
    };
    let (mut lanes, mut senders) =
        (Vec::from_iter(missing.iter().map(|it| it.lane)), BTreeSet::new());
    if lanes.is_empty() {
        lanes.extend(cx.peers.validators().map(|(id, _)| id).filter(may_lack));
        senders.extend(cx.sources.relays());
    }
    lanes.retain(|lane| !cx.health.is_distrusted(*lane));
    senders.extend(lanes.into_iter().map(|lane| cx.sources.relay_of(lane).unwrap_or(lane)));
    senders
}

impl KnownBlock {
    /// Whether this node lacks only a few batches of a block, which have stopped coming, while others
    /// have prepared it. Then a slow or dead relay or lane has them, and not this node's own link. The more have
    /// prepared, the more it may ask of one, so that the first to prepare are not swamped.
    fn is_left_out(&mut self, hash: Hash, vote_set: &VoteSet, cx: &mut Context) -> bool {
        let quiet_since = *self.quiet_since.get_or_insert(cx.fx.now);
        cx.columns.has_relays()
            && self.pulls == 0
            && self.lacking > 0
            && cx.fx.reached(quiet_since + PULL_GRACE)
            && 2 * self.lacking <= vote_set.preparers(hash).len()
    }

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
