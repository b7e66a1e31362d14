//! Sends this node's batches on a fixed tick, and passes its excess to peers (journal/broadcast.md).
//!
//! The last tick before a block, the *cut*, is timed to arrive when the block is due. A lane always
//! sends a batch then, even an empty one, so its silence shows that it or its relay has died. No
//! tick waits for consensus: a node that is late with one block still cuts for the next on time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Height, Round, Transfer, ValidatorId};
use keyturn_crypto::Hash;
use keyturn_ledger::{Batch, Bundle};
use keyturn_mempool::short;
use keyturn_mempool::{Passes, size};

use super::Context;
use super::rounds::Rounds;
use super::tuning::{
    DETOUR_BLOCKS, FOLLOWER_PORTION_BYTES, HEAVY_TICKS, PASS_RETRY, PORTIONS_A_BATCH, PUT_OFF,
    overdue_after, quick_batch,
};
use crate::Consensus;
use crate::broadcast::Phase;
use crate::effects::to;

#[derive(Debug, Default)]
pub struct Ticks {
    passes: Passes,
    /// The height of the last cut. The ticks after it are for the next block, and carry this height,
    /// so that a leader can tell a lane's last batch from its earlier ones.
    cut: Height,
    last: Duration,
    /// The next tick: its time, the part of a block time that it covers, and the height that it cuts for.
    next: Duration,
    part: f64,
    cuts: Option<Height>,
    /// Whether that tick is for the block after the open one.
    is_ahead: bool,
    /// Its waiting batches that hold control messages, or transfers which were lost before.
    urgent: BTreeSet<Hash>,
    /// When each of its waiting batches was written to each peer.
    written: BTreeMap<Hash, BTreeMap<ValidatorId, Duration>>,
    /// The leaders that know all of this lane's waiting batches.
    vouched: BTreeSet<ValidatorId>,
    /// The leader of the height after the open one, once it knows them too.
    vouched_ahead: Option<ValidatorId>,
    /// Whether the last block left out batches of this lane, and the next leader has not been told.
    has_leftovers: bool,
    /// Whether the last block committed before this lane's cut for it was due.
    is_overtaken: bool,
    /// For a lane with no tick before its cut: the last height at which it has told early what it holds.
    told: Height,
    /// For how many more blocks a peer gets a copy of what this lane sends, since blocks have missed it.
    detour_blocks: u64,
}

impl super::Replica {
    /// A transfer that is offered by then gets into the same block as one that is offered now. It is
    /// in the past if there is no such time.
    pub fn collects_at(&self) -> Duration {
        self.ticks.next
    }
}

impl Ticks {
    pub fn advance(&mut self, open: Height, expired: &[Arc<Batch>], cx: &mut Context) {
        self.is_overtaken = self.cut.next() == open.back(1);
        self.cut = self.cut.max(open.back(1));
        self.urgent.retain(|hash| cx.batch_store.get(hash).is_some());
        self.written.retain(|hash, _| cx.batch_store.get(hash).is_some());
        (self.vouched, self.vouched_ahead) = Default::default();
        self.find_peers(open, cx);
        self.detour_blocks = self.detour_blocks.saturating_sub(1);
        if let Some(lane) = cx.lane() {
            if expired.iter().any(|batch| batch.lane() == lane) {
                self.detour_blocks = DETOUR_BLOCKS;
            }
            self.renew_controls(lane, expired, cx);
            if cx.outflow.is_narrowed() {
                cx.own_lane.shed_passed(quick_batch(cx.columns));
            }
            self.has_leftovers = cx.batch_store.waiting_in(lane).next().is_some();
            let transfers = self.passes.take_back(open, &cx.batch_store);
            self.offer_again(Bundle { controls: Vec::new(), transfers }, cx);
        }
    }

    /// Control messages that no block has named go again at once, so that every leader has them. A
    /// late lane's batch is in time for only one block, and a liar may lead just those.
    fn renew_controls(&mut self, lane: ValidatorId, expired: &[Arc<Batch>], cx: &mut Context) {
        let own = expired.iter().filter(|batch| batch.lane() == lane);
        let controls = Vec::from_iter(own.flat_map(|batch| batch.controls.iter().cloned()));
        if !controls.is_empty() {
            cx.own_lane.offer(Bundle { controls, transfers: Vec::new() }, cx.limits);
            self.send_controls(lane, cx);
        }
    }

    /// They go apart from transfers, since a leader may leave out a batch of them for its cost.
    fn send_controls(&mut self, lane: ValidatorId, cx: &mut Context) {
        if cx.own_lane.has_controls() && cx.batch_store.has_room(lane, cx.limits) {
            let controls = cx.own_lane.take_controls();
            let hash = self.send(lane, Bundle { controls, transfers: Vec::new() }, cx);
            self.urgent.insert(hash);
        }
    }

    fn find_peers(&mut self, open: Height, cx: &Context) {
        let reach = cx.tuning.reach(cx.peers.one_way());
        let is_fit = |id| cx.lane().is_none() || cx.health.is_sound(id);
        let fit = cx.peers.live(open).filter(|(id, _)| is_fit(*id));
        let (near, far): (Vec<_>, _) = fit.partition(|(_, round_trip)| *round_trip <= reach);
        let ids = |peers: Vec<(ValidatorId, _)>| peers.into_iter().map(|(id, _)| id).collect();
        self.passes.advance(open, ids(near), ids(far));
    }

    /// Takes what has had no outcome for some blocks.
    pub fn offer_again(&mut self, mut bundle: Bundle, cx: &mut Context) {
        self.passes.keep_lost(&mut bundle.transfers);
        match cx.lane() {
            Some(lane) => {
                cx.own_lane.offer_again(bundle, cx.batch_store.waiting_in(lane), cx.limits)
            }
            None => cx.own_lane.offer_to_pass_again(bundle, cx.limits),
        }
    }

    pub fn act(&mut self, rounds: &Rounds, cx: &mut Context) {
        let Some(lane) = cx.lane() else {
            self.next = Duration::ZERO;
            self.observe_links(rounds, cx);
            return self.pass(0, cx);
        };
        let open = rounds.vote_set.height;
        // A lane whose pace stays behind the chain's would otherwise never reach a cut.
        if std::mem::take(&mut self.is_overtaken) {
            self.cuts = Some(self.cut);
            self.tick(lane, rounds, cx);
            self.has_leftovers = cx.batch_store.waiting_in(lane).next().is_some();
        }
        self.plan_next(open, cx);
        let keeps = cx.tuning.keeps(cx.columns, cx.batch_store.last_block_bytes, self.part);
        // A passed transfer is verified twice, which a backlog cannot spare. With relays a lane's share
        // is too small for a busy node's clients (journal/overload.md).
        let keeps_all = cx.is_backlogged() && !cx.columns.has_relays();
        self.pass(if keeps_all { cx.limits.share } else { keeps.min(cx.limits.share) }, cx);
        while cx.fx.reached(self.next) {
            self.last = cx.fx.now;
            self.tick(lane, rounds, cx);
            self.plan_next(open, cx);
        }
        // After a late block the next leader proposes at once if it has every cut. So a cut that went
        // ahead empty stays open for one batch (journal/bugs/empty-cut-ahead.md).
        if self.cut > open && cx.batch_store.waiting_in(lane).all(|it| it.height() < self.cut) {
            self.send_transfers(lane, allowance(lane, cx), false, cx);
        }
        let is_untold = self.told < open && cx.tuning.ticks(cx.columns).len() == 1;
        if is_untold && cx.fx.reached(cx.pacemaker.due.saturating_sub(cx.pacemaker.block / 2)) {
            self.told = open;
            tell_holding(open, rounds, cx);
        }
        // Word that goes with a late lane's next cut would be late again. In a backlog, lanes are out
        // of step with the leader.
        if std::mem::take(&mut self.has_leftovers) || self.cut >= open || cx.is_backlogged() {
            self.vouch(lane, rounds, cx);
        }
        if self.cut == open {
            self.vouch_ahead(lane, rounds, cx);
        }
    }

    /// The same ticks come in each block time, however late the open block is.
    fn plan_next(&mut self, open: Height, cx: &Context) {
        let (block, first_cut) = (cx.pacemaker.block, cx.pacemaker.due.saturating_sub(cx.lead));
        let is_owed = self.cut < open;
        // With relays the votes take most of a block time. Early batches of the next block would take the
        // core from the slow voters that a quorum still waits for (journal/one-core.md).
        let is_heavy = cx.has_heavy_blocks() && !cx.columns.has_relays();
        let passed = self.last.saturating_sub(first_cut).div_duration_f64(block) as u32;
        for cycle in if is_owed { 0 } else { passed }.. {
            let (cut, mut earlier) = (first_cut + block * cycle, 1.0);
            for &before in if is_heavy { HEAVY_TICKS } else { cx.tuning.ticks(cx.columns) } {
                // Batches would hold up the open block's last votes, so they give those some time.
                // With heavy blocks or a backlog the rate matters more, and the verifiers must not idle.
                let is_put_off = cycle > 0 && !is_heavy && !cx.is_backlogged();
                let before = if is_put_off { before * PUT_OFF } else { before };
                (self.next, self.part) =
                    (cut.saturating_sub(block.mul_f64(before)), earlier - before);
                self.is_ahead = cycle > 0;
                self.cuts = (before == 0.0).then_some(open + u64::from(self.is_ahead));
                // When the pace shifts a little, a tick that has gone is not sent again. But a cut
                // is, if a late block has put it off, or what has come since would lose a block.
                let margin = if self.cuts == Some(open) { 0.0 } else { self.part / 2.0 };
                let is_new = self.next > self.last + block.mul_f64(margin);
                if if is_owed { self.cuts.is_some() || (is_new && cx.fx.now < cut) } else { is_new }
                {
                    return;
                }
                earlier = before;
            }
        }
    }

    fn tick(&mut self, lane: ValidatorId, rounds: &Rounds, cx: &mut Context) {
        let is_cut = self.cuts > Some(self.cut);
        let most = allowance(lane, cx);
        if self.cuts.is_some() {
            self.send_controls(lane, cx);
        }
        self.cut = self.cuts.unwrap_or_default().max(self.cut);
        // A cut that goes ahead tells too. After a late block, word that leaves only at the commit misses
        // a leader that commits before most (journal/bugs/distrusted-lane-shut-out.md).
        let open = rounds.vote_set.height;
        let block = self.cuts.or((!self.is_ahead).then_some(open));
        if let Some(height) = block.filter(|height| *height >= open) {
            tell_holding(height, rounds, cx);
        }
        self.observe_links(rounds, cx);
        self.send_transfers(lane, most, is_cut, cx);
    }

    /// Sends at `most` so many bytes of them. Only a batch that `is_cut` may be empty.
    fn send_transfers(&mut self, lane: ValidatorId, most: usize, is_cut: bool, cx: &mut Context) {
        let room = most.min(cx.outflow.room_of_tick(self.part) / cx.columns.length());
        let is_urgent = room > 0 && cx.own_lane.has_lost();
        let transfers = cx.own_lane.take_transfers(room);
        if is_cut || !transfers.is_empty() {
            let hash = self.send(lane, Bundle { controls: Vec::new(), transfers }, cx);
            self.urgent.extend(is_urgent.then_some(hash));
        }
    }

    fn observe_links(&self, rounds: &Rounds, cx: &mut Context) {
        let (committee, has_lane) = (&rounds.vote_set.committee, cx.lane().is_some());
        let votes = |id| cx.peers.validator(id).is_some_and(|link| link.voting);
        let hears = |id| !has_lane || cx.subscribers.is_direct(id, Phase::cut(self.cut));
        let others = committee.members.iter().map(|it| it.id).filter(|id| Some(*id) != cx.me);
        let hearers = others.clone().filter(|id| votes(*id) && hears(*id));
        // A node with no lane links to only a few validators, and cannot tell that any is down.
        let absent = others.filter(|id| has_lane && !votes(*id));
        let is_backed_up = cx.outflow.is_backed_up(committee, hearers, absent);
        let is_overdue = cx.fx.now > cx.pacemaker.due + overdue_after(cx.pacemaker.block);
        cx.outflow.observe(is_backed_up, is_overdue);
    }

    fn send(&mut self, lane: ValidatorId, bundle: Bundle, cx: &mut Context) -> Hash {
        let batch = Arc::new(Batch::new(lane, self.cut, bundle));
        (self.vouched, self.vouched_ahead) = Default::default();
        cx.outflow.note_sent(batch.bytes() as usize * cx.columns.length());
        cx.take_batch(lane, batch.clone());
        let is_spared = |peer| !batch.transfers.is_empty() && cx.is_swamped(peer);
        let hears = |id: &_| cx.subscribers.is_direct(*id, Phase::cut(self.cut)) && !is_spared(*id);
        // Control messages are short, and worth one more copy in case that a leader has dropped them.
        let hearers = cx.peers.validators().map(|(id, _)| id).filter(hears);
        let hearers = hearers.filter(|_| batch.controls.is_empty());
        self.written.insert(batch.hash(), hearers.map(|id| (id, cx.fx.now)).collect());
        for to in cx.hearers_but(Phase::cut(self.cut), is_spared) {
            cx.fx.send(to, Consensus::Batch(batch.clone()));
        }
        if self.detour_blocks > 0 {
            self.take_detour(&batch, cx);
        }
        batch.hash()
    }

    /// Has a peer's lane carry `batch` too, since those of a far, slow or badly linked validator miss
    /// block after block (journal/bugs/lane-that-blocks-miss.md). If the cause may be an overload, that
    /// is only its first transfer.
    fn take_detour(&mut self, batch: &Batch, cx: &mut Context) {
        if batch.transfers.is_empty() && batch.controls.is_empty() {
            return;
        }
        let Some((peer, _)) = self.passes.next_peer(usize::MAX, true, |id| !cx.is_swamped(id))
        else {
            return;
        };
        let most = if cx.is_backlogged() { 0 } else { quick_batch(cx.columns) };
        let (room, mut bytes) = (cx.outflow.room_to_pass(peer, most), 0);
        let fits = |transfer: &&Transfer| {
            let had_room = bytes <= room;
            bytes += size(transfer);
            had_room
        };
        let transfers = batch.transfers.iter().take_while(fits).cloned().collect();
        let bundle = Bundle { controls: batch.controls.clone(), transfers };
        cx.fx.send(to(peer), Consensus::Forward(bundle));
    }

    /// A relay could invent a batch, so the lane tells the coming leaders which are its own. It could
    /// also drop one, so they get those directly that are urgent or on their last try, once on each link.
    fn vouch(&mut self, lane: ValidatorId, rounds: &Rounds, cx: &mut Context) {
        let height = self.cut.max(rounds.vote_set.height);
        let round = rounds.round_at(height);
        let coming = [round, round.next()].map(|round| rounds.likely_leader(height, round));
        // In a long height the lane has cut for the next one, and its batches may serve either.
        for leader in coming.into_iter().chain([rounds.leader(rounds.round)]) {
            if !self.vouched.insert(leader) || leader == lane {
                continue;
            }
            self.name_batches(lane, leader, cx);
            let Some(link) = cx.peers.validator(leader).filter(|_| !cx.is_swamped(leader)) else {
                continue;
            };
            let is_direct = cx.subscribers.is_direct(leader, Phase::cut(self.cut));
            for batch in cx.batch_store.waiting_in(lane) {
                let written = self.written.entry(batch.hash()).or_default();
                let has_it = written.get(&leader).is_some_and(|time| *time >= link.since);
                let is_due = cx.batch_store.is_on_last_try(batch)
                    || (!is_direct && self.urgent.contains(&batch.hash()));
                if is_due && !has_it {
                    written.insert(leader, cx.fx.now);
                    cx.fx.send(to(leader), Consensus::Batch(Arc::clone(batch)));
                }
            }
        }
    }

    /// A cut may miss its block. If that block is late, the next follows too soon for word that leaves
    /// only at the commit (journal/bugs/slow-validators-delay-payments.md).
    fn vouch_ahead(&mut self, lane: ValidatorId, rounds: &Rounds, cx: &mut Context) {
        let leader = rounds.likely_leader(self.cut.next(), Round(0));
        if self.vouched_ahead.replace(leader) != Some(leader)
            && leader != lane
            && !self.vouched.contains(&leader)
        {
            self.name_batches(lane, leader, cx);
        }
    }

    fn name_batches(&self, lane: ValidatorId, leader: ValidatorId, cx: &mut Context) {
        let own = Vec::from_iter(cx.batch_store.waiting_in(lane).map(|batch| short(batch.hash())));
        if !own.is_empty() && !cx.subscribers.is_direct(leader, Phase::cut(self.cut)) {
            cx.fx.send(to(leader), Consensus::Vouch(own));
        }
    }

    /// Passes what this node's clients send beyond the bytes that it `keeps`, a portion at a time, as
    /// it comes. A peer takes no more than that a tick, so its batches at most double.
    fn pass(&mut self, keeps: usize, cx: &mut Context) {
        let has_no_lane = keeps == 0;
        let portion = keeps / PORTIONS_A_BATCH;
        let (quota, most) = match has_no_lane {
            true => (cx.limits.share, FOLLOWER_PORTION_BYTES),
            false => {
                (cx.limits.share.min(keeps * cx.tuning.ticks(cx.columns).len()), portion.max(1))
            }
        };
        let most_queued = keeps.max(quick_batch(cx.columns));
        // The links' queues will show these bytes only at the next call.
        let mut passed = BTreeMap::<ValidatorId, usize>::new();
        while cx.own_lane.excess(keeps) > portion || (has_no_lane && cx.own_lane.has_controls()) {
            let room_on_link = |peer| {
                let most = most_queued.saturating_sub(passed.get(&peer).map_or(0, |it| *it));
                match has_no_lane {
                    true => cx.outflow.room_of_guest(peer, cx.fx.now).min(most),
                    false => cx.outflow.room_to_pass(peer, most),
                }
            };
            let is_open = |peer| room_on_link(peer) > 0;
            let Some((peer, room)) = self.passes.next_peer(quota, has_no_lane, is_open) else {
                if self.passes.next_peer(quota, has_no_lane, |_| true).is_some() {
                    cx.fx.reached(cx.fx.now + PASS_RETRY);
                }
                return;
            };
            let controls = if has_no_lane { cx.own_lane.take_controls() } else { Vec::new() };
            let room = room.min(room_on_link(peer));
            let bundle = Bundle { controls, transfers: cx.own_lane.take_to_pass(most.min(room)) };
            *passed.entry(peer).or_default() += size(&bundle);
            cx.outflow.note_pass(peer, size(&bundle), has_no_lane, cx.fx.now);
            self.passes.add(peer, self.cut.next(), bundle.transfers.clone());
            cx.fx.send(to(peer), Consensus::Forward(bundle));
        }
    }
}

/// The bytes of transfers that peers would take in the next batch of this node's `lane`.
fn allowance(lane: ValidatorId, cx: &Context) -> usize {
    if cx.batch_store.has_room(lane, cx.limits) { cx.limits.share } else { 0 }
}

/// A leader names a distrusted lane's batch only once enough nodes say that they hold it. It does not
/// wait for that, so word that goes only with the cut often comes too late.
fn tell_holding(height: Height, rounds: &Rounds, cx: &mut Context) {
    if cx.batch_store.needs_holders(|lane| cx.health.is_distrusted(lane)) {
        rounds.tell_holding(height, rounds.round_at(height), cx);
    }
}
