//! The batches that this node holds, and a leader's choice among them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Committee, Height, ValidatorId};
use keyturn_crypto::Hash;
use keyturn_ledger::Batch;

use super::{Limits, Load};
use crate::{BatchRef, Block};

/// A batch that no block has named this many heights after its own is dropped.
const BATCH_LIFE: u64 = 2;
/// A lane sends at most six batches a height, and a peer may be a height ahead.
const MAX_WAITING: usize = 16;
/// Release 0.1 holds no more of one lane, so a lane never has more outstanding.
const MAX_OUTSTANDING: usize = 8;
/// A lane that sent this many transfers for one block will almost surely send some for the next.
const BUSY_TRANSFERS: usize = 5;

/// Enough of a batch's hash to tell it from the others of a height.
pub fn short(hash: Hash) -> u64 {
    u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
}

#[derive(Debug, Default)]
struct Lane {
    /// Batches that no committed block names, oldest first.
    waiting: Vec<Arc<Batch>>,
    /// The height of its latest batch, and the last height at which it was busy.
    sent_at: Height,
    busy_at: Option<Height>,
    /// What the last block held of it.
    carried_bytes: usize,
}

#[derive(Debug, Default)]
pub struct BatchStore {
    open: Height,
    /// Each batch with the last open height at which it is kept.
    held: HashMap<Hash, (Arc<Batch>, Height)>,
    /// The batches that justified proposals of the open height name, with their sizes. No cap
    /// applies to those but the block's.
    named: BTreeSet<(Hash, u32)>,
    lanes: BTreeMap<ValidatorId, Lane>,
    /// The held batches that their own lanes sent, as drafts name them. Unlike a lane's waiting ones
    /// they outlast a jump, or a node that fell behind once would need sync for every block.
    by_short: HashMap<u64, Arc<Batch>>,
    /// What peers say that they hold.
    holders: BTreeMap<ValidatorId, BTreeSet<u64>>,
    /// The batches of the last committed block.
    pub last_block: Load,
}

impl BatchStore {
    pub fn get(&self, hash: &Hash) -> Option<&Arc<Batch>> {
        self.held.get(hash).map(|(batch, _)| batch)
    }

    /// A batch counts only if it is as small as the block says, or a leader could have every node
    /// fetch and execute thousands of times the limit.
    pub fn all_of(&self, block: &Block) -> Option<Vec<Arc<Batch>>> {
        let held =
            |named: &BatchRef| self.get(&named.hash).filter(|held| held.bytes() == named.bytes);
        block.batches.iter().map(|named| held(named).cloned()).collect()
    }

    fn is_named(&self, batch: &Batch) -> bool {
        self.named.contains(&(batch.hash(), batch.bytes()))
    }

    /// Takes a batch from its own lane, within the lane's caps. Returns whether it is new here.
    pub fn push(&mut self, batch: &Arc<Batch>, limits: Limits) -> bool {
        if self.held.contains_key(&batch.hash()) || batch.height() + BATCH_LIFE < self.open {
            return false;
        }
        let lane = self.lanes.entry(batch.lane()).or_default();
        lane.sent_at = batch.height();
        if batch.transfers.len() >= BUSY_TRANSFERS && batch.height() >= self.open {
            lane.busy_at = Some(batch.height());
        }
        let stored: usize = lane.waiting.iter().map(|held| held.bytes() as usize).sum();
        if lane.waiting.len() >= MAX_WAITING
            || batch.bytes() as usize > limits.batch()
            || stored > 2 * limits.batch()
            || batch.height() > self.open + BATCH_LIFE
        {
            return self.fill(batch);
        }
        lane.waiting.push(batch.clone());
        self.by_short.insert(short(batch.hash()), batch.clone());
        self.held.insert(batch.hash(), (batch.clone(), batch.height() + BATCH_LIFE));
        true
    }

    /// Takes a batch from anyone, if a proposal names it. Returns whether it is new here.
    pub fn fill(&mut self, batch: &Arc<Batch>) -> bool {
        let wanted = self.is_named(batch) && !self.held.contains_key(&batch.hash());
        if wanted {
            self.restore(batch.clone());
        }
        wanted
    }

    /// Holds a batch until the open height commits.
    pub fn restore(&mut self, batch: Arc<Batch>) {
        self.held.entry(batch.hash()).or_insert((batch, self.open));
    }

    /// The batches of `block` that are not here. From now on they are taken from anyone.
    pub fn await_missing(&mut self, block: &Block) -> Vec<BatchRef> {
        self.named.extend(block.batches.iter().map(|named| (named.hash, named.bytes)));
        block.batches.iter().filter(|named| self.get(&named.hash).is_none()).copied().collect()
    }

    /// Moves to the height `open`. `committed` is the block just below it, if this node has it.
    pub fn advance(&mut self, open: Height, committed: Option<&Block>) {
        self.open = open;
        self.named.clear();
        self.holders.clear();
        let done: BTreeSet<_> =
            committed.iter().flat_map(|block| &block.batches).map(|named| named.hash).collect();
        self.lanes.values_mut().for_each(|lane| lane.carried_bytes = 0);
        if let Some(block) = committed {
            for named in &block.batches {
                self.lanes
                    .entry(named.lane)
                    .and_modify(|it| it.carried_bytes += named.bytes as usize);
            }
            let held = block.batches.iter().filter_map(|named| self.get(&named.hash));
            let bytes = block.batches.iter().map(|named| named.bytes as usize).sum();
            self.last_block = Load { bytes, cost: held.map(|batch| batch.cost()).sum() };
        }
        // Peers that are a little behind may still pull these, and a late copy must not wait anew.
        for hash in &done {
            self.held.entry(*hash).and_modify(|(_, until)| *until = open.max(*until));
        }
        self.held.retain(|_, (_, until)| *until >= open);
        self.by_short.retain(|_, batch| self.held.contains_key(&batch.hash()));
        // After a jump there is no telling which of the older batches the skipped blocks named.
        let oldest = if committed.is_some() { open.back(BATCH_LIFE) } else { open };
        for lane in self.lanes.values_mut() {
            lane.waiting.retain(|batch| batch.height() >= oldest && !done.contains(&batch.hash()));
        }
    }

    pub fn waiting(&self) -> impl Iterator<Item = &Arc<Batch>> {
        self.lanes.values().flat_map(|lane| &lane.waiting)
    }

    pub fn carried_bytes(&self, lane: ValidatorId) -> usize {
        self.lanes.get(&lane).map_or(0, |lane| lane.carried_bytes)
    }

    pub fn waiting_in(&self, lane: ValidatorId) -> &[Arc<Batch>] {
        self.lanes.get(&lane).map_or(&[], |lane| &lane.waiting)
    }

    /// About what the next block will cost. It goes by the median lane by weight, which lies between
    /// two honest ones.
    pub fn waiting_cost(&self, committee: &Committee) -> Duration {
        let cost = |id| self.waiting_in(id).iter().map(|batch| batch.cost()).sum::<Duration>();
        let mut costs =
            Vec::from_iter(committee.members.iter().map(|it| (cost(it.id), it.weight.0)));
        costs.sort_unstable();
        let (half, mut passed) = (committee.total_weight().0.div_ceil(2), 0);
        let median = costs.iter().find(|(_, weight)| {
            passed += weight;
            passed >= half
        });
        median.map_or(Duration::ZERO, |(cost, _)| *cost * costs.len() as u32)
    }

    /// Whether peers would still take a flush from this node's `lane`. An earlier one leaves room
    /// for the cut, and the cut for its control messages.
    pub fn has_room(&self, lane: ValidatorId, is_cut: bool, limits: Limits) -> bool {
        let waiting = self.waiting_in(lane);
        let bytes: usize = waiting.iter().map(|batch| batch.bytes() as usize).sum();
        waiting.len() + if is_cut { 2 } else { 3 } <= MAX_OUTSTANDING && bytes <= 2 * limits.batch()
    }

    /// Whether a leader may be leaving a batch out until it hears who holds it.
    pub fn needs_holders(&self, is_distrusted: impl Fn(ValidatorId) -> bool) -> bool {
        self.waiting().any(|batch| batch.height().next() < self.open || is_distrusted(batch.lane()))
    }

    pub fn get_short(&self, short: u64) -> Option<&Arc<Batch>> {
        self.by_short.get(&short)
    }

    /// The lanes that were busy a block ago and have sent nothing for this one.
    pub fn awaited(&self) -> impl Iterator<Item = ValidatorId> {
        let late =
            |lane: &Lane| lane.busy_at == Some(self.open.back(1)) && lane.sent_at < self.open;
        self.lanes.iter().filter(move |(_, lane)| late(lane)).map(|(id, _)| *id)
    }

    /// The lanes that have sent a batch for this block.
    pub fn heard(&self) -> impl Iterator<Item = ValidatorId> {
        self.lanes.iter().filter(|(_, lane)| lane.sent_at >= self.open).map(|(id, _)| *id)
    }

    pub fn note_holder(&mut self, holder: ValidatorId, batches: Vec<u64>) {
        self.holders.insert(holder, batches.into_iter().take(2 * Limits::BATCHES).collect());
    }

    /// Whether more than half of the weight holds `batch`. Unless its lane `is_distrusted`, those that
    /// have said what they hold stand for all, since a round can start before the rest have. The
    /// honest part of a quorum then suffices, whatever liars say or leave unsaid.
    fn is_widely_held(
        &self,
        batch: &Batch,
        is_distrusted: bool,
        me: ValidatorId,
        committee: &Committee,
    ) -> bool {
        let holders = self.holders.iter().filter(|(_, held)| held.contains(&short(batch.hash())));
        let weight = committee.weight_of(holders.map(|(id, _)| *id).chain([me]));
        let among = if is_distrusted {
            committee.total_weight()
        } else {
            committee.weight_of(self.holders.keys().copied().chain([me]))
        };
        2 * weight.0 > among.0
    }

    /// The batches for a new block. Every lane gets its oldest in before any gets a second. Those of
    /// a distrusted lane, or with `careful` all batches, must be known to be widely held.
    pub fn choose(
        &self,
        me: ValidatorId,
        committee: &Committee,
        limits: Limits,
        careful: bool,
        is_distrusted: impl Fn(ValidatorId) -> bool,
    ) -> Vec<Arc<Batch>> {
        let mut candidates = Vec::new();
        for (id, lane) in &self.lanes {
            let is_distrusted = is_distrusted(*id);
            let sure = |batch: &&Arc<Batch>| {
                !(careful || is_distrusted)
                    || self.is_widely_held(batch, is_distrusted, me, committee)
            };
            candidates.extend(lane.waiting.iter().filter(sure).enumerate());
        }
        // Starting after the leader's own lane, a full block leaves out different lanes each time.
        candidates.sort_by_key(|(place, batch)| (*place, batch.lane().0.wrapping_sub(me.0)));
        let mut room = limits.block;
        let fits = |batch: &&Arc<Batch>| {
            // The limit on a batch falls when the committee grows.
            let bytes = batch.bytes() as usize;
            bytes <= limits.batch() && room.checked_sub(bytes).map(|left| room = left).is_some()
        };
        let chosen = candidates.into_iter().map(|(_, batch)| batch).filter(fits);
        chosen.take(Limits::BATCHES).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::{Body, EpochCursor, Epochs, Round, StoredHeader};
    use keyturn_ledger::Bundle;

    use super::*;

    #[test]
    fn a_batch_that_is_larger_than_a_block_says_is_neither_fetched_nor_executed() {
        let batch = Arc::new(Batch::new(ValidatorId(0), Height(1), Bundle::default()));
        let none = Hash::default();
        let stored = StoredHeader { round: Round(0), time_ms: 0, contents: none, state: none };
        let block = Block {
            header: EpochCursor::new(Epochs(10), 0, none, none).expand(&stored, none, none),
            contents: Body::default().contents(),
            batches: vec![BatchRef { bytes: 1, ..BatchRef::to(&batch) }],
        };
        let mut batch_store = BatchStore::default();
        batch_store.await_missing(&block);
        assert!(!batch_store.fill(&batch));
        batch_store.restore(batch);
        assert_eq!(batch_store.all_of(&block), None);
    }
}
