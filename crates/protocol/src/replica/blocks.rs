//! The blocks of one height: pulling what is missing, and having the executor execute and commit.

use std::collections::{BTreeMap, BTreeSet};
use std::f64::consts::GOLDEN_RATIO;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Ballot, Height, Round, ValidatorId};
use keyturn_consensus::{Certified, VoteSet};
use keyturn_crypto::Hash;
use keyturn_ledger::Batch;
use keyturn_mempool::Limits;

use super::Context;
use super::tuning::{PULL_GRACE, PULL_RETRY, RECORDED_AHEAD_BYTES, pull_arrival};
use crate::effects::to;
use crate::{BatchRef, Block, Consensus, Event, Record, Task, Verdict, Want};

#[derive(Debug, Default)]
struct KnownBlock {
    block: Option<Arc<Block>>,
    /// The block but for its list of batches, which this leader's draft should give.
    outline: Option<(Arc<Block>, ValidatorId)>,
    /// When to pull next, once this node wants the block. `pulls` counts the attempts.
    pull_at: Option<Duration>,
    pulls: u32,
    /// How many of its batches were missing at the last look.
    lacking: usize,
    asked: BTreeSet<ValidatorId>,
    recorded: bool,
    executing: bool,
    verdict: Option<Verdict>,
}

#[derive(Debug, Default)]
pub struct Blocks {
    known: BTreeMap<Hash, KnownBlock>,
    recorded_batches: BTreeSet<Hash>,
    /// The bytes of those that were recorded before any leader named them.
    bytes_ahead: usize,
    /// The lanes that this node pulled batches of.
    pulled_lanes: BTreeSet<ValidatorId>,
    /// The last round whose leader's draft was taken up, and when the executor was done with it.
    /// Each round gets one.
    speculated: Option<(Round, Duration)>,
    /// A round whose draft names batches that are not here, how many, and when stand-ins are asked.
    incomplete: Option<(Round, usize, Duration)>,
    committing: bool,
}

impl Blocks {
    pub fn get(&self, hash: &Hash) -> Option<&Arc<Block>> {
        self.known.get(hash)?.block.as_ref()
    }

    /// Keeps `block` if it is what `hash` names and is within the limits. Returns whether it is.
    pub fn add(&mut self, hash: Hash, block: Arc<Block>, height: Height, limits: Limits) -> bool {
        let bytes: u64 = block.batches.iter().map(|named| u64::from(named.bytes)).sum();
        let fits = block.header.height == height
            && block.batches.len() <= Limits::BATCHES
            && bytes <= limits.block as u64
            && block.batches.iter().all(|named| named.bytes as usize <= limits.batch())
            && block.header.hash() == hash
            && block.is_whole();
        if fits {
            let known = self.known.entry(hash).or_default();
            known.outline = None;
            if known.block.replace(block).is_none() {
                (known.pull_at, known.pulls) = (None, 0);
            }
        }
        fits
    }

    /// As [`Self::add`], for a block that `leader` proposed, perhaps without its list of batches.
    pub fn add_proposed(
        &mut self,
        hash: Hash,
        block: Arc<Block>,
        leader: ValidatorId,
        vote_set: &VoteSet,
        limits: Limits,
    ) -> bool {
        if self.add(hash, block.clone(), vote_set.height, limits) {
            return true;
        }
        let is_outline = block.batches.is_empty() && block.header.hash() == hash;
        if is_outline {
            self.known.entry(hash).or_default().outline = Some((block, leader));
        }
        is_outline
    }

    /// As [`Self::add`], for a block that was asked for. Batches that were asked for with it follow.
    pub fn add_pulled(&mut self, hash: Hash, block: Arc<Block>, height: Height, cx: &mut Context) {
        if self.add(hash, block.clone(), height, cx.limits) {
            self.pulled_lanes
                .extend(cx.batch_store.await_missing(&block).iter().map(|named| named.lane));
        }
    }

    /// Completes the outline of the block `hash`, once all the batches of its draft are here.
    fn fill_in(&mut self, hash: Hash, vote_set: &VoteSet, cx: &Context) {
        let Some(KnownBlock { block: None, outline, .. }) = self.known.get_mut(&hash) else {
            return;
        };
        let Some((block, leader)) = outline else { return };
        let at = (vote_set.height, block.header.round);
        if let Some(batches) = cx.drafts.batches(*leader, at, &cx.batch_store, cx.limits) {
            let block = Arc::new(block.with_batches(BatchRef::list(&batches)));
            // A draft that does not give the block is not tried twice.
            *outline = None;
            self.add(hash, block, vote_set.height, cx.limits);
        }
    }

    /// Whether this node has asked for the block `hash`.
    pub fn is_wanted(&self, hash: &Hash) -> bool {
        self.known.get(hash).is_some_and(|known| known.block.is_none())
    }

    pub fn is_gathered(&self, hash: &Hash) -> bool {
        self.known.get(hash).is_some_and(|known| known.executing)
    }

    pub fn on_executed(&mut self, hash: Hash, verdict: Verdict) {
        self.known.entry(hash).and_modify(|known| known.verdict = Some(verdict));
    }

    /// Whether the batches of some draft or proposal have all been here.
    pub fn has_begun(&self) -> bool {
        self.speculated.is_some() || self.known.values().any(|known| known.executing)
    }

    pub fn is_committing(&self) -> bool {
        self.committing
    }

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

    /// Has a justified proposal's block executed, and put on disk if this node `votes`. Returns
    /// whether it may be prepared, once that is known.
    pub fn execute(
        &mut self,
        hash: Hash,
        proposer: ValidatorId,
        votes: bool,
        vote_set: &VoteSet,
        cx: &mut Context,
    ) -> Option<bool> {
        let known = self.known.entry(hash).or_default();
        // After a lost record, a commit vote and some prepare votes may be all that is left of the
        // certificate.
        let is_prepared = vote_set.certificates.prepared().any(|(_, block)| block == hash)
            || cx.core.signed().any(|own| own.statement.ballot == Ballot::Commit(hash))
            || vote_set.partly_prepared().iter().any(|others| others.block() == hash);
        if is_prepared && known.verdict.take_if(|it| *it == Verdict::Declined).is_some() {
            known.executing = false;
        }
        let is_valid = known.verdict.map(|verdict| verdict == Verdict::Valid);
        if known.executing && (known.recorded || !votes || is_valid == Some(false)) {
            return is_valid;
        }
        let (block, batches) = self.gather(hash, Some(proposer), vote_set, cx)?;
        let is_writing = votes && self.record_batches(&batches, vote_set, cx);
        let known = self.known.entry(hash).or_default();
        // The write runs beside the execution, and the prepare vote queues behind it. If the
        // batches are on disk already, the block shares the vote's sync.
        let is_due = is_writing || (votes && is_valid == Some(true));
        if is_due && !std::mem::replace(&mut known.recorded, true) {
            cx.fx.record(Record::Block(block.clone()));
        }
        if !std::mem::replace(&mut known.executing, true) {
            cx.fx.task(Task::Execute { block, batches, is_prepared });
        }
        is_valid
    }

    /// Does the slow part of [`Self::execute`] on `leader`'s draft, while it builds its block.
    pub fn speculate(
        &mut self,
        leader: ValidatorId,
        round: Round,
        votes: bool,
        vote_set: &VoteSet,
        cx: &mut Context,
    ) {
        let height = vote_set.height;
        if self.speculated.is_some_and(|(last, _)| last >= round) {
            return;
        }
        let Some(batches) = cx.drafts.batches(leader, (height, round), &cx.batch_store, cx.limits)
        else {
            return self.complete_draft(leader, (height, round), cx);
        };
        self.speculated = Some((round, Duration::MAX));
        if votes {
            self.record_batches(&batches, vote_set, cx);
        }
        cx.fx.task(Task::Speculate { height, round, batches });
    }

    /// Asks a near member of each relayed column, once, for what `leader`'s draft names and has stopped
    /// coming. A relay that drops batches then costs a near hop, and nothing of the leader's link.
    fn complete_draft(&mut self, leader: ValidatorId, at: (Height, Round), cx: &mut Context) {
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

    pub fn on_speculated(&mut self, round: Round, now: Duration) {
        if self.speculation_end(round).is_some() {
            self.speculated = Some((round, now));
        }
    }

    /// If `round` has a draft: when this node had executed it, or never if it is still doing so.
    pub fn speculation_end(&self, round: Round) -> Option<Duration> {
        self.speculated.filter(|(last, _)| *last == round).map(|(_, end)| end)
    }

    /// Records the batches that the next draft will probably name, so that the prepare vote need not wait
    /// for them. It stops at the first draft, since votes would queue behind further writes, and at a
    /// block's bytes, which a faulty leader could have this node write anyway.
    pub fn record_ahead(&mut self, vote_set: &VoteSet, cx: &mut Context) {
        if self.has_begun() {
            return;
        }
        let fresh = cx.batch_store.waiting().filter(|batch| {
            batch.height() <= vote_set.height && !self.recorded_batches.contains(&batch.hash())
        });
        let (room, mut bytes) = (cx.limits.block - self.bytes_ahead, 0);
        let fresh = Vec::from_iter(
            fresh
                .take_while(|batch| {
                    let fits = bytes + batch.bytes() as usize <= room;
                    bytes += if fits { batch.bytes() as usize } else { 0 };
                    fits
                })
                .cloned(),
        );
        if bytes >= cx.tuning.recorded_ahead.unwrap_or(RECORDED_AHEAD_BYTES) {
            self.bytes_ahead += bytes;
            self.record_batches(&fresh, vote_set, cx);
        }
    }

    /// Returns whether any of them was not in the record yet.
    fn record_batches(
        &mut self,
        batches: &[Arc<Batch>],
        vote_set: &VoteSet,
        cx: &mut Context,
    ) -> bool {
        let before = self.recorded_batches.len();
        for batch in batches.iter().filter(|batch| self.recorded_batches.insert(batch.hash())) {
            cx.fx.record(Record::Batch(vote_set.height, batch.clone()));
        }
        self.recorded_batches.len() > before
    }

    pub fn commit(
        &mut self,
        hash: Hash,
        certificate: &Certified,
        vote_set: &VoteSet,
        cx: &mut Context,
    ) {
        if !self.committing
            && let Some((block, batches)) = self.gather(hash, None, vote_set, cx)
        {
            self.committing = true;
            cx.fx.task(Task::Commit {
                block,
                batches,
                certificate: certificate.clone(),
                votes: None,
            });
        }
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
