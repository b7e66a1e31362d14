//! Verifies batches ahead of their execution, a slice at a time, so that no lane holds up another.
//!
//! A block is valid whatever its batches hold, so a faulty lane or leader could make every node
//! verify forgeries for seconds. Instead a leader names only batches that it has verified and that
//! [waste](Inspection::waste) little, and a voter gives up on a proposal that wastes much.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Genesis, Round, ValidatorId};
use keyturn_crypto::Hash;
use keyturn_ledger::{Answer, Batch, PreVerified, Query, State, Verdicts, Verifying};
use keyturn_mempool::{BATCH_LIFE, FairQueue, Tempo};
use keyturn_storage::ReferenceLog;

use super::inspection::Inspection;
use super::key_changes::KeyChanges;
use super::slice::{Need, TransferSlice, VerifiedTransfers};
use super::under_way::UnderWay;
use crate::{BatchRef, Done};

/// The most that the batches of a new block may waste together. It holds the dearest control message.
const BLOCK_WASTE: Duration = Duration::from_millis(30);
/// A lane's transfers may waste this much more in one block than its valid ones cost. It covers a
/// lane's usual allowance of bytes, all of them repeats.
const LANE_WASTE: Duration = Duration::from_millis(5);
/// The batches that are remembered, in blocks' worth of bytes, and in number.
const MAX_BLOCKS_OF_BATCHES: u64 = 2;
const MAX_BATCHES: usize = 16_384;
/// How long a named batch may have to wait behind a slice. After a large block it is up to four
/// times this.
const SLICE: Duration = Duration::from_millis(8);
/// Less is not worth handing to another core.
const LEAST_SLICE: Duration = Duration::from_millis(3);
/// One bad signature makes its whole slice be checked twice and one at a time, so a batch with many
/// gets small slices of its own.
pub(super) const MANY_FORGERIES: usize = 16;
const FORGER_SLICE: Duration = Duration::from_micros(500);
/// The pause after the index of references could not answer.
const INDEX_PAUSE: Duration = Duration::from_millis(50);

pub(super) struct PreVerifier {
    log: Arc<dyn ReferenceLog>,
    /// When the index is asked again, if it has just failed.
    pub index_due: Option<Duration>,
    cores: usize,
    max_block_bytes: u32,
    bytes: u64,
    held: BTreeMap<Hash, Inspection>,
    /// The held batches that are to be verified further when nothing else is wanted.
    pending: BTreeSet<Hash>,
    /// The held batches that have had a forgery, or more waste than a block may. Most turns look at no other.
    suspects: BTreeSet<Hash>,
    /// The slices that the verifier has yet to take.
    slices: Vec<TransferSlice>,
    under_way: UnderWay,
    next_slice: u64,
    /// Whether it has broken off work that needs no verifier, so as to take inputs.
    is_interrupted: bool,
    pub key_changes: KeyChanges,
    /// The cost of the last block's transfers.
    last_block: Duration,
    /// What lanes have got of the last blocks' outcomes.
    lanes: FairQueue<ValidatorId>,
}

/// How far some batches are from being ready to execute.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Readiness {
    Verified,
    Unfinished,
    /// No leader of this build names so much waste.
    Wasteful,
}

impl PreVerifier {
    pub fn new(genesis: &Genesis, cores: usize, log: Arc<dyn ReferenceLog>) -> Self {
        Self {
            log,
            index_due: None,
            cores,
            max_block_bytes: genesis.max_block_bytes,
            bytes: 0,
            held: BTreeMap::new(),
            pending: BTreeSet::new(),
            suspects: BTreeSet::new(),
            slices: Vec::new(),
            under_way: UnderWay::new(cores),
            next_slice: 0,
            is_interrupted: false,
            key_changes: KeyChanges::new(genesis),
            last_block: Duration::ZERO,
            lanes: FairQueue::default(),
        }
    }

    pub fn last_block_cost(&self) -> Duration {
        self.last_block
    }

    /// Queues a batch that `link` has brought for [`Self::verify_pending`], if there is room.
    pub fn hint(&mut self, batch: &Arc<Batch>, link: ValidatorId) {
        let max_bytes = MAX_BLOCKS_OF_BATCHES * u64::from(self.max_block_bytes);
        if self.bytes < max_bytes && self.held.len() < MAX_BATCHES {
            self.hold(batch).link = Some(link);
            self.pending.insert(batch.hash());
        }
    }

    fn hold(&mut self, batch: &Arc<Batch>) -> &mut Inspection {
        self.held.entry(batch.hash()).or_insert_with(|| {
            self.bytes += u64::from(batch.bytes());
            let held = Inspection::new(batch.clone());
            self.suspects.extend(suspect(&held));
            held
        })
    }

    pub fn has_work(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Whether it can do nothing until a slice ends.
    pub fn awaits_verifier(&self) -> bool {
        !self.under_way.is_empty() && !self.is_interrupted
    }

    /// Call it before each round of work.
    pub fn begin(&mut self, now: Duration) {
        self.index_due.take_if(|due| *due <= now);
        self.is_interrupted = false;
    }

    pub fn take_slices(&mut self) -> Vec<TransferSlice> {
        std::mem::take(&mut self.slices)
    }

    pub fn on_verified(&mut self, now: Duration, state: Option<&State>, slice: VerifiedTransfers) {
        let in_turn = self.under_way.end(slice.number, slice.parts);
        let Some(state) = state else { return };
        self.take_verdicts(state, in_turn);
        for (batch, answer) in slice.answers {
            match answer {
                Some(answer) => self.take_answer(state, &batch, answer),
                None => self.index_due = Some(now + INDEX_PAUSE),
            }
        }
    }

    fn take_verdicts(&mut self, state: &State, parts: impl IntoIterator<Item = Verdicts>) {
        for verdicts in parts {
            let mut held = Vec::from_iter(verdicts.batches().map(|hash| self.held.remove(&hash)));
            state.take_verdicts(
                verdicts,
                held.iter_mut().map(|it| Some(&mut it.as_mut()?.verdicts)),
            );
            for mut held in held.into_iter().flatten() {
                held.review(state, &self.key_changes);
                self.suspects.extend(suspect(&held));
                self.held.insert(held.batch().hash(), held);
            }
        }
    }

    /// Verifies a slice of what was hinted. With no state, there is nothing to verify against.
    pub fn verify_pending(&mut self, state: Option<&State>) {
        let Some(state) = state else {
            (self.bytes, self.held, self.pending, self.suspects) = Default::default();
            return;
        };
        let wanted = std::mem::take(&mut self.pending);
        self.pending = self.verify_slice(state, self.without_wasteful_lanes(wanted), Need::Ahead);
    }

    /// Tells of the lanes whose batches newly look like garbage. Repeats do not count, since clients
    /// resend.
    pub fn report(&mut self, out: &mut dyn FnMut(Done)) {
        for hash in &self.suspects {
            let held = self.held.get_mut(hash).filter(|it| it.is_from_lane() && !it.is_reported);
            let Some(held) = held else { continue };
            let lane = held.batch().lane();
            if let Some(senders) = held.forged().get(..MANY_FORGERIES)
                && self.key_changes.is_complete()
            {
                out(Done::Forgeries(lane, senders.to_vec()));
                held.is_reported = true;
            } else if held.waste() > BLOCK_WASTE && held.distinct_controls_cost() > BLOCK_WASTE {
                out(Done::ControlFlood(lane));
                held.is_reported = true;
            }
        }
    }

    /// Verifies a slice of a leader's `candidates`, and says whether that was the last worth doing.
    pub fn verify_candidates(&mut self, state: &State, candidates: &[Arc<Batch>]) -> bool {
        candidates.iter().for_each(|batch| self.hold(batch).link = Some(batch.lane()));
        let wanted = candidates.iter().map(|batch| batch.hash()).collect();
        let left = self.verify_slice(state, self.without_wasteful_lanes(wanted), Need::Now);
        self.without_wasteful_lanes(left).is_empty()
    }

    /// Whether any of `candidates` has waited through a block, is still unverified, and would be dropped
    /// after this one.
    pub fn has_expiring(&self, state: &State, candidates: &[Arc<Batch>]) -> bool {
        let is_behind = |held: &Inspection| held.is_left_over && !held.is_finished(state);
        let last =
            candidates.iter().filter(|it| it.height() + life(state) <= state.height().next());
        let behind = last.map(|it| it.hash()).filter(|it| self.held.get(it).is_some_and(is_behind));
        !self.without_wasteful_lanes(behind.collect()).is_empty()
    }

    /// Those of `candidates` that the leader of `round` names, in the order of their execution. They
    /// are verified, and lanes share the room for waste and for outcomes by weight.
    pub fn select(
        &self,
        state: &State,
        round: Round,
        candidates: &[Arc<Batch>],
    ) -> Vec<Arc<Batch>> {
        let leader = state.leaders().of(round);
        let held = candidates.iter().filter_map(|batch| self.held.get(&batch.hash()));
        // If peers have carried the leader's own batch, voters may lack it, and would pull it for nothing.
        let is_spent = |held: &Inspection| {
            let batch = held.batch();
            batch.lane() == leader && batch.controls.is_empty() && held.verdicts.useful().is_zero()
        };
        let verified = held.filter(|held| held.is_finished(state) && !is_spent(held));
        let mut verified = FairQueue::default().order(verified.map(|held| {
            let (lane, part) = (held.batch().lane(), held.waste().div_duration_f64(BLOCK_WASTE));
            (lane, in_shares(state, lane, part), held)
        }));
        // So a batch that is dearer than its lane's share gets in when that lane leads.
        verified.sort_by_key(|held| held.batch().lane() != leader);
        let (mut block_room, mut lane_rooms) = (BLOCK_WASTE, BTreeMap::new());
        let mut take_room = |held: &Inspection| {
            let lane_room = lane_rooms.entry(held.batch().lane()).or_insert(LANE_WASTE);
            let lane_left =
                (*lane_room + held.verdicts.useful()).checked_sub(held.transfers_waste())?;
            (block_room, *lane_room) = (block_room.checked_sub(held.waste())?, lane_left);
            Some(held.batch().hash())
        };
        let named: BTreeSet<_> = verified.into_iter().filter_map(&mut take_room).collect();
        let named = candidates.iter().filter(|it| named.contains(&it.hash()));
        // A full block drops its last transfers.
        let capacity = state.capacity();
        self.lanes.order(named.map(|batch| {
            let part = capacity.places_of_batch(batch) as f64 / capacity.outcomes as f64;
            (batch.lane(), in_shares(state, batch.lane(), part), batch.clone())
        }))
    }

    /// Verifies a slice of the batches that a leader has `named`. If they are `optional`, it gives
    /// up on those that no leader of this build would name. The margin is for the released one.
    pub fn verify_named(
        &mut self,
        state: &State,
        named: &[Arc<Batch>],
        optional: bool,
    ) -> Readiness {
        let wanted: BTreeSet<_> = named.iter().map(|it| self.hold(it).batch().hash()).collect();
        let is_wasteful = |this: &Self| {
            // The leader may know of a rekey that this node has not seen.
            let counted = match this.key_changes.is_complete() {
                true => Inspection::waste,
                false => Inspection::waste_without_bad_signatures,
            };
            let waste = named.iter().map(|batch| counted(&this.held[&batch.hash()]));
            optional && (wanted.len() < named.len() || waste.sum::<Duration>() > 2 * BLOCK_WASTE)
        };
        let is_unfinished =
            !is_wasteful(self) && !self.verify_slice(state, wanted.clone(), Need::Now).is_empty();
        match (is_wasteful(self), is_unfinished) {
            (true, _) => Readiness::Wasteful,
            (false, true) => Readiness::Unfinished,
            (false, false) => Readiness::Verified,
        }
    }

    /// `batches` with all that is known of them. Execution verifies the rest.
    pub fn verdicts(&self, batches: &[Arc<Batch>]) -> Vec<PreVerified> {
        let known = |batch: &Arc<Batch>| Some(self.held.get(&batch.hash())?.verdicts.clone());
        batches.iter().map(|batch| known(batch).unwrap_or_else(|| batch.clone().into())).collect()
    }

    /// Does at once the look-ups that `batches` still need, and says whether the index could answer.
    pub fn look_up_now(&mut self, state: &State, batches: &[Arc<Batch>]) -> bool {
        let log = self.log.clone();
        batches.iter().all(|batch| {
            let Some(query) = self.hold(batch).verdicts.query(state) else { return true };
            log.answer(query).map(|answer| self.take_answer(state, &batch.hash(), answer)).is_some()
        })
    }

    fn take_answer(&mut self, state: &State, batch: &Hash, answer: Answer) {
        if let Some(held) = self.held.get_mut(batch) {
            held.verdicts.take_answer(answer);
            held.review(state, &self.key_changes);
            self.suspects.extend(suspect(held));
        }
    }

    /// Whether more than a slice of `batches` is still to be verified.
    pub fn is_far_behind(&self, batches: &[PreVerified]) -> bool {
        batches.iter().map(PreVerified::cost_left).sum::<Duration>() > SLICE * self.cores as u32
    }

    /// Leaves out the lanes whose batches have wasted more than a whole block may.
    fn without_wasteful_lanes(&self, mut batches: BTreeSet<Hash>) -> BTreeSet<Hash> {
        if self.suspects.is_empty() {
            return batches;
        }
        let mut wasted: BTreeMap<_, Duration> = BTreeMap::new();
        let suspects = self.suspects.iter().map(|hash| &self.held[hash]);
        for held in suspects.filter(|it| it.link.is_some() && !it.forged().is_empty()) {
            *wasted.entry(held.account()).or_default() += held.waste();
        }
        batches.retain(|hash| {
            let held = &self.held[hash];
            held.waste() <= BLOCK_WASTE
                && wasted.get(&held.account()).is_none_or(|waste| *waste <= BLOCK_WASTE)
        });
        batches
    }

    /// Starts on as many slices of the `wanted` batches as the verifier has room for, and returns the
    /// batches that are unfinished.
    fn verify_slice(
        &mut self,
        state: &State,
        mut wanted: BTreeSet<Hash>,
        need: Need,
    ) -> BTreeSet<Hash> {
        // The gate is many times as quick as the verifier, and shares its work among the cores.
        let mut known_left = self.cores * self.cores;
        while known_left > 0 && self.under_way.has_room(need, self.full_slice()) {
            let mut parts = self.next_parts(state, &wanted);
            for (batch, positions) in parts.iter().flat_map(Verifying::parts) {
                self.held.entry(batch).and_modify(|held| held.begin(positions));
            }
            let is_known = !parts.is_empty() && parts.iter().all(Verifying::is_known);
            if is_known {
                self.take_verdicts(state, parts.drain(..).map(Verifying::run_here));
                known_left -= 1;
            }
            let queries = self.next_queries(state, &wanted);
            if !parts.is_empty() || !queries.is_empty() {
                let (number, log) = (self.next_slice, self.log.clone());
                let slice = TransferSlice { number, need, parts, queries, log };
                self.next_slice += 1;
                self.under_way.add(&slice);
                self.slices.push(slice);
            } else if !is_known {
                break;
            }
        }
        self.is_interrupted |= known_left == 0;
        wanted.retain(|hash| !self.held[hash].is_finished(state));
        wanted
    }

    fn next_queries(&mut self, state: &State, wanted: &BTreeSet<Hash>) -> Vec<(Hash, Query)> {
        let is_free = |hash: &&Hash| self.index_due.is_none() && !self.under_way.is_queried(hash);
        let free = Vec::from_iter(wanted.iter().filter(is_free).copied()).into_iter();
        free.filter_map(|hash| Some((hash, self.held.get_mut(&hash)?.take_query(state)?))).collect()
    }

    /// A signature costs a third less among thousands than among hundreds.
    fn full_slice(&self) -> Duration {
        (self.last_block / 4 / self.cores as u32).clamp(SLICE, 4 * SLICE)
    }

    /// What only has to pass the gate again goes first, and apart, so that it waits for no verifier.
    fn next_parts(&self, state: &State, wanted: &BTreeSet<Hash>) -> Vec<Verifying> {
        let under_way = |held: &Inspection| self.under_way.parts_of(held.batch().hash());
        let held = wanted.iter().map(|hash| &self.held[hash]);
        let held = held.filter(|it| !it.verdicts.unseen().is_empty());
        let outdated = held.clone().map(|it| (it, it.outdated(under_way(it))));
        let outdated = Vec::from_iter(outdated.filter(|(_, positions)| !positions.is_empty()));
        if !outdated.is_empty() {
            return cut(state, outdated, self.full_slice());
        }
        // Until its verdicts show what a batch wastes, it gets no more than one slice a core.
        let open = held.filter(|it| !it.unbegun().is_empty() && under_way(it).count() < self.cores);
        let unbegun = Vec::from_iter(open.map(|it| (it, it.unbegun())));
        // Slices shrink as the work runs out, so that the cores end together.
        let left: Duration = unbegun.iter().map(|(it, positions)| it.cost_of(positions)).sum();
        let even = if self.cores > 1 { left / self.cores as u32 } else { Duration::MAX };
        cut(state, unbegun, even.clamp(LEAST_SLICE, self.full_slice()))
    }

    /// Notes about how much of the block's room each lane has got. All nodes see the same blocks, so each
    /// leader goes on where the last one stopped.
    fn charge_lanes(&mut self, state: &State, named: &[BatchRef]) {
        let capacity = state.capacity();
        let mut room = capacity.outcomes;
        let held = named.iter().filter_map(|it| self.held.get(&it.hash)).map(Inspection::batch);
        for batch in held.filter(|batch| !batch.transfers.is_empty()) {
            let (before, mut is_cut) = (room, false);
            let rest = room.checked_sub(capacity.places_of_batch(batch));
            room = rest.unwrap_or(room);
            for transfer in if rest.is_some() { &[][..] } else { &batch.transfers } {
                match room.checked_sub(capacity.places(&transfer.order)) {
                    Some(left) => room = left,
                    None => is_cut = true,
                }
            }
            let part = (before - room) as f64 / capacity.outcomes as f64;
            self.lanes.note(batch.lane(), in_shares(state, batch.lane(), part), is_cut);
        }
        self.lanes.advance();
    }

    /// Forgets what is of no use once a block with the batches `named` has left `state`. Call
    /// it after [`KeyChanges::note_block`].
    pub fn advance(&mut self, state: &State, named: &[BatchRef]) {
        let height = state.height();
        self.max_block_bytes = state.governance().block_settings().max_block_bytes;
        self.charge_lanes(state, named);
        let used = named.iter().filter_map(|batch| self.held.remove(&batch.hash));
        self.last_block = used.map(|held| held.batch().cost()).sum();
        self.held.retain(|_, held| held.batch().height().0.abs_diff(height.0) < 2 * life(state));
        self.pending.clear();
        self.suspects.retain(|hash| self.held.contains_key(hash));
        for (hash, held) in &mut self.held {
            held.is_left_over = true;
            // Its lane was ahead of this node, and had the new keys.
            let is_explained = held.forged().iter().any(|it| self.key_changes.includes(it));
            // What has proved wasteful stays so. For the rest, the new state may give other verdicts.
            if is_explained || held.waste() <= BLOCK_WASTE {
                held.reopen();
                self.pending.extend(held.link.map(|_| *hash));
            }
        }
        self.bytes = self.held.values().map(|held| u64::from(held.batch().bytes())).sum();
    }
}

fn suspect(held: &Inspection) -> Option<Hash> {
    (!held.forged().is_empty() || held.waste() > BLOCK_WASTE).then(|| held.batch().hash())
}

/// Takes a slice of this `cost` from those positions of `batches`. The shortest go first, so that a lane
/// which sends too much delays mostly itself. But those that a block has left over go before all others,
/// oldest first, or long ones would expire in a backlog (journal/overload.md).
fn cut(
    state: &State,
    mut batches: Vec<(&Inspection, Range<usize>)>,
    cost: Duration,
) -> Vec<Verifying> {
    batches.sort_by_cached_key(|(held, positions)| {
        let age = held.is_left_over.then(|| held.batch().height());
        (age.is_none(), age, held.cost_of(positions))
    });
    let batches = batches.into_iter().map(|(held, positions)| (&held.verdicts, positions));
    let (apart, together): (Vec<_>, Vec<_>) =
        batches.partition(|(it, _)| it.badly_signed().len() >= MANY_FORGERIES);
    let parts = [(together, cost), (apart, FORGER_SLICE)].into_iter();
    parts.filter_map(|(all, most)| state.start_verifying(all, most)).collect()
}

/// The heights for which a batch waits for a block.
fn life(state: &State) -> u64 {
    Tempo::of(state.governance().block_settings().block_time()).heights(BATCH_LIFE)
}

/// How many of `lane`'s shares a `part` of a block comes to. A lane that has left the committee counts
/// as lighter than any member.
fn in_shares(state: &State, lane: ValidatorId, part: f64) -> f64 {
    let committee = state.committee();
    part * committee.total_weight().0 as f64 / (committee.weight_of([lane]).0 as f64).max(1e-9)
}
