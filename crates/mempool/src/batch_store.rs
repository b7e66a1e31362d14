//! The batches that this node holds, and a leader's choice among them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Committee, Height, ValidatorId};
use keyturn_crypto::Hash;
use keyturn_ledger::Batch;

use super::ration::Ration;
use super::{Limits, Tempo};
use keyturn_ledger::{BatchRef, Block};

/// Enough of a batch's hash to tell it from the others of a height.
pub fn short(hash: Hash) -> u64 {
    u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
}

/// A batch that no block has named this many heights after its own is dropped, at the usual [`Tempo`].
pub const BATCH_LIFE: u64 = 2;
/// What waits of one lane from one link: the ticks of a batch's life, and control messages.
pub const MAX_WAITING: usize = 16;

/// A batch that no committed block names.
#[derive(Debug)]
struct Waiting {
    batch: Arc<Batch>,
    /// The peer that brought it: its lane, or a relay.
    link: ValidatorId,
    since: Duration,
}

#[derive(Debug, Default)]
struct Lane {
    /// Oldest first.
    waiting: Vec<Waiting>,
    /// The height of its latest cut.
    cut: Height,
    /// The batches that it last said are its own.
    vouched: Vec<u64>,
    /// The bytes that the last block held of it.
    carried: usize,
}

impl Lane {
    fn is_own(&self, Waiting { batch, link, .. }: &Waiting) -> bool {
        *link == batch.lane() || self.vouched.contains(&short(batch.hash()))
    }

    /// Whether fewer than `most` batches of this lane wait from `link`, within its bytes.
    fn has_room(&self, link: ValidatorId, most: usize, limits: Limits) -> bool {
        let brought = || self.waiting.iter().filter(|it| it.link == link);
        brought().count() < most
            && brought().map(|it| it.batch.bytes() as usize).sum::<usize>() <= limits.lane()
    }
}

#[derive(Debug, Default)]
pub struct BatchStore {
    open: Height,
    /// Each batch with the last open height at which it is kept.
    held: HashMap<Hash, (Arc<Batch>, Height)>,
    /// The batches that justified proposals of the open height name, with their sizes. No cap
    /// applies to those but the block's.
    named: BTreeSet<(Hash, u32)>,
    /// Those of the leader's draft that this node has asked for.
    drafted: BTreeSet<u64>,
    lanes: BTreeMap<ValidatorId, Lane>,
    /// The held batches, as drafts name them. Unlike a lane's waiting ones they outlast a jump, or a
    /// node that fell behind once would need sync for every block.
    by_short: HashMap<u64, Arc<Batch>>,
    /// What peers say that they hold, and for which block.
    holders: BTreeMap<ValidatorId, (Height, BTreeSet<u64>)>,
    /// The batches of the last committed block, and about how long they took to verify.
    pub last_block_bytes: usize,
    pub last_block_cost: Duration,
    pub ration: Ration,
    pub tempo: Tempo,
}

impl BatchStore {
    pub fn life(&self) -> u64 {
        self.tempo.heights(BATCH_LIFE)
    }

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

    /// Takes a batch that `link` has broadcast or relayed, within the allowance of its lane on that
    /// link. Returns whether it is news. An empty one only marks its lane's cut.
    pub fn push(
        &mut self,
        batch: &Arc<Batch>,
        link: ValidatorId,
        limits: Limits,
        now: Duration,
    ) -> bool {
        let (height, is_direct) = (batch.height(), link == batch.lane());
        if height.0.abs_diff(self.open.0) > self.life() || batch.bytes() as usize > limits.batch() {
            return false;
        }
        let lane = self.lanes.entry(batch.lane()).or_default();
        let is_later = height > lane.cut;
        lane.cut = lane.cut.max(height);
        if batch.transfers.is_empty() && batch.controls.is_empty() {
            return is_later;
        }
        if self.held.contains_key(&batch.hash()) {
            let copy = lane.waiting.iter_mut().find(|it| it.batch.hash() == batch.hash());
            copy.filter(|_| is_direct).into_iter().for_each(|it| it.link = link);
            return false;
        }
        if !lane.has_room(link, MAX_WAITING, limits) {
            return false;
        }
        lane.waiting.push(Waiting { batch: batch.clone(), link, since: now });
        self.hold(batch.clone(), height + self.life());
        true
    }

    pub fn vouch(&mut self, lane: ValidatorId, mut batches: Vec<u64>) {
        batches.truncate(MAX_WAITING);
        self.lanes.entry(lane).or_default().vouched = batches;
    }

    /// Takes a batch from anyone, if this node has asked for it. Returns whether it is new here.
    pub fn fill(&mut self, batch: &Arc<Batch>, limits: Limits) -> bool {
        let is_asked = self.named.contains(&(batch.hash(), batch.bytes()))
            || (batch.bytes() as usize <= limits.batch()
                && self.drafted.remove(&short(batch.hash())));
        let is_new = is_asked && !self.held.contains_key(&batch.hash());
        if is_new {
            self.restore(batch.clone());
        }
        is_new
    }

    /// Holds a batch until the open height commits.
    pub fn restore(&mut self, batch: Arc<Batch>) {
        self.hold(batch, self.open);
    }

    fn hold(&mut self, batch: Arc<Batch>, until: Height) {
        self.by_short.insert(short(batch.hash()), batch.clone());
        self.held.entry(batch.hash()).or_insert((batch, until));
    }

    /// From now on these batches of a draft are taken from anyone.
    pub fn await_drafted(&mut self, lacking: &[u64]) {
        self.drafted = lacking.iter().copied().collect();
    }

    /// The batches of `block` that are not here. From now on they are taken from anyone.
    pub fn await_missing(&mut self, block: &Block) -> Vec<BatchRef> {
        self.named.extend(block.batches.iter().map(|named| (named.hash, named.bytes)));
        block.batches.iter().filter(|named| self.get(&named.hash).is_none()).copied().collect()
    }

    /// Moves to the height `open`. `committed` is the block just below it, if this node has it.
    /// Returns the batches that it drops though no block is known to have named them.
    pub fn advance(&mut self, open: Height, committed: Option<&Block>) -> Vec<Arc<Batch>> {
        self.open = open;
        self.named.clear();
        self.drafted.clear();
        self.holders.retain(|_, (height, _)| *height >= open);
        let done: BTreeSet<_> =
            committed.iter().flat_map(|block| &block.batches).map(|named| named.hash).collect();
        if let Some(block) = committed {
            self.last_block_bytes = block.batches.iter().map(|named| named.bytes as usize).sum();
            self.ration.note_block(self.last_block_bytes);
            self.last_block_cost =
                done.iter().filter_map(|it| self.get(it)).map(|it| it.cost()).sum();
            self.lanes.values_mut().for_each(|lane| lane.carried = 0);
            for named in &block.batches {
                self.lanes.entry(named.lane).and_modify(|it| it.carried += named.bytes as usize);
            }
        }
        // After a jump there is no telling which of the older batches the skipped blocks named.
        let oldest = if committed.is_some() { open.back(self.life()) } else { open };
        let mut expired = Vec::new();
        for Lane { waiting, .. } in self.lanes.values_mut() {
            waiting.retain(|it| !done.contains(&it.batch.hash()));
            let old = waiting.extract_if(.., |it| it.batch.height() < oldest);
            expired.extend(old.map(|it| it.batch));
        }
        // Peers that are a little behind may still pull what is done, and a late copy must not wait
        // anew. A leader may name whatever waits, though a batch's life has grown since it came.
        let waiting = self.lanes.values().flat_map(|lane| &lane.waiting).map(|it| it.batch.hash());
        for hash in done.into_iter().chain(waiting) {
            self.held.entry(hash).and_modify(|(_, until)| *until = open.max(*until));
        }
        self.held.retain(|_, (_, until)| *until >= open);
        self.by_short.retain(|_, batch| self.held.contains_key(&batch.hash()));
        expired
    }

    pub fn waiting(&self) -> impl Iterator<Item = &Arc<Batch>> {
        self.lanes.values().flat_map(|lane| &lane.waiting).map(|it| &it.batch)
    }

    pub fn waiting_in(&self, lane: ValidatorId) -> impl Iterator<Item = &Arc<Batch>> {
        self.lanes.get(&lane).into_iter().flat_map(|lane| &lane.waiting).map(|it| &it.batch)
    }

    pub fn waiting_bytes(&self, lane: ValidatorId) -> usize {
        self.waiting_in(lane).map(|batch| batch.bytes() as usize).sum()
    }

    /// Whether `lane` had anything in the last block, or has anything waiting.
    pub fn is_loaded(&self, lane: ValidatorId) -> bool {
        self.lanes.get(&lane).is_some_and(|lane| lane.carried > 0 || !lane.waiting.is_empty())
    }

    /// Whether the open height's block is the last that may name `batch`.
    pub fn is_on_last_try(&self, batch: &Batch) -> bool {
        batch.height() + self.life() <= self.open
    }

    /// The batches that have waited for a block since before `time`.
    pub fn waiting_since(&self, time: Duration) -> impl Iterator<Item = &Arc<Batch>> {
        let waiting = self.lanes.values().flat_map(|lane| &lane.waiting);
        waiting.filter(move |it| it.since < time).map(|it| &it.batch)
    }

    /// About what the next block will cost. It goes by the median by weight of the lanes that are
    /// `heard_directly`, since a relay could invent batches for all of the others.
    pub fn waiting_cost(
        &self,
        committee: &Committee,
        heard_directly: impl Fn(ValidatorId) -> bool,
    ) -> Duration {
        let cost = |id| self.waiting_in(id).map(|batch| batch.cost()).sum::<Duration>();
        let heard = committee.members.iter().filter(|it| heard_directly(it.id));
        let mut costs = Vec::from_iter(heard.map(|it| (cost(it.id), it.weight.0)));
        costs.sort_unstable();
        let (half, mut passed) = (costs.iter().map(|it| it.1).sum::<u64>().div_ceil(2), 0);
        let median = costs.iter().find(|(_, weight)| {
            passed += weight;
            passed >= half
        });
        median.map_or(Duration::ZERO, |(cost, _)| *cost * committee.members.len() as u32)
    }

    /// Whether peers would still take a tick's batches from this node's `lane`, even if they are a
    /// block behind.
    pub fn has_room(&self, lane: ValidatorId, limits: Limits) -> bool {
        self.lanes.get(&lane).is_none_or(|it| it.has_room(lane, MAX_WAITING * 3 / 4 + 1, limits))
    }

    /// Whether a leader may be leaving a batch out until it hears who holds it.
    pub fn needs_holders(&self, is_distrusted: impl Fn(ValidatorId) -> bool) -> bool {
        self.waiting().any(|batch| batch.height().next() < self.open || is_distrusted(batch.lane()))
    }

    pub fn get_short(&self, short: u64) -> Option<&Arc<Batch>> {
        self.by_short.get(&short)
    }

    /// The bytes that the last block held of `lane`.
    pub fn carried(&self, lane: ValidatorId) -> usize {
        self.lanes.get(&lane).map_or(0, |lane| lane.carried)
    }

    pub fn has_cut(&self, lane: ValidatorId, height: Height) -> bool {
        self.lanes.get(&lane).is_some_and(|lane| lane.cut >= height)
    }

    /// The lanes that cut for the last block, and have not for this one.
    pub fn silent(&self) -> impl Iterator<Item = ValidatorId> {
        self.lanes.iter().filter(|(_, lane)| lane.cut.next() == self.open).map(|(id, _)| *id)
    }

    /// The lanes that have cut for this block.
    pub fn heard(&self) -> impl Iterator<Item = ValidatorId> {
        self.lanes.iter().filter(|(_, lane)| lane.cut >= self.open).map(|(id, _)| *id)
    }

    /// The part of the next block that a leader still lacks, of the lanes that are `worth_waiting` for:
    /// their cuts, or their word on a relayed batch. Each lane counts for what it carried last, and
    /// for the mean on top, since an idle one may have transfers now.
    pub fn awaited_part(&self, worth_waiting: impl Fn(ValidatorId) -> bool) -> f64 {
        let mean = 1 + self.last_block_bytes / self.lanes.len().max(1);
        let is_late = |lane: &Lane| {
            lane.cut.next() == self.open || !lane.waiting.iter().all(|it| lane.is_own(it))
        };
        let late = self.lanes.iter().filter(|(id, lane)| is_late(lane) && worth_waiting(**id));
        let all = self.last_block_bytes + mean * self.lanes.len();
        late.map(|(_, lane)| lane.carried + mean).sum::<usize>() as f64 / all.max(1) as f64
    }

    /// Word for the next block counts too, since its leader may commit the open one after its peers.
    pub fn note_holder(&mut self, holder: ValidatorId, height: Height, batches: Vec<u64>) {
        if height == self.open || height == self.open.next() {
            let held = batches.into_iter().take(2 * Limits::BATCHES).collect();
            self.holders.insert(holder, (height, held));
        }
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
        let holders =
            self.holders.iter().filter(|(_, (_, held))| held.contains(&short(batch.hash())));
        // Only those who distrust a lane tell of its batches, and it never distrusts itself.
        let sure = [me].into_iter().chain(is_distrusted.then_some(batch.lane()));
        let weight =
            committee.weight_of(BTreeSet::from_iter(holders.map(|(id, _)| *id).chain(sure)));
        let among = if is_distrusted {
            committee.total_weight()
        } else {
            committee.weight_of(self.holders.keys().copied().chain([me]))
        };
        2 * weight.0 > among.0
    }

    /// The batches for a new block, which their lanes have vouched for. Every lane gets its oldest in before any gets a second. Those of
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
            let own = lane.waiting.iter().filter(|it| lane.is_own(it)).map(|it| &it.batch);
            candidates.extend(own.filter(sure).enumerate());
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
    use keyturn_chain::{
        AccountId, Action, Amount, Body, EpochCursor, Epochs, Order, Reference, Round,
        StoredHeader, Transfer,
    };
    use keyturn_ledger::Bundle;

    use super::*;

    #[test]
    fn whatever_waits_is_held_when_the_block_time_changes() {
        let pay = Action::Pay { receiver: AccountId([2; 32]), amount: Amount(1) };
        let order = Order::new(AccountId([1; 32]), Reference([0; 16]), Height(0), pay);
        let bundle = Bundle { transfers: vec![Transfer::bare(order)], ..Bundle::default() };
        let batch = Arc::new(Batch::new(ValidatorId(0), Height(0), bundle));
        let limits = Limits { block: 1 << 20, share: 0, transfer: 32_768 };
        let mut batch_store = BatchStore::default();
        assert!(batch_store.push(&batch, batch.lane(), limits, Duration::ZERO));

        batch_store.tempo = Tempo::of(Duration::from_millis(250));
        for open in 1..=5 {
            batch_store.advance(Height(open), Some(&block_of(Vec::new())));
            let (waits, is_held) =
                (batch_store.waiting().count() == 1, batch_store.get(&batch.hash()).is_some());
            assert_eq!((waits, is_held), (open <= 4, open <= 4), "at {open}");
        }
    }

    fn block_of(batches: Vec<BatchRef>) -> Block {
        let none = Hash::default();
        let stored = StoredHeader { round: Round(0), time_ms: 0, contents: none, state: none };
        Block {
            header: EpochCursor::new(Epochs(10), 0, none, none).expand(&stored, none, none),
            contents: Body::default().contents(),
            batches,
        }
    }

    #[test]
    fn a_batch_that_is_larger_than_a_block_says_is_neither_fetched_nor_executed() {
        let batch = Arc::new(Batch::new(ValidatorId(0), Height(1), Bundle::default()));
        let block = block_of(vec![BatchRef { bytes: 1, ..BatchRef::to(&batch) }]);
        let mut batch_store = BatchStore::default();
        batch_store.await_missing(&block);
        assert!(!batch_store.fill(&batch, Limits::default()));
        batch_store.restore(batch);
        assert_eq!(batch_store.all_of(&block), None);
    }
}
