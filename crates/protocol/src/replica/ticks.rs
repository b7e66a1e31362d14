//! Sends this node's batches on a fixed tick (journal/broadcast.md).
//!
//! The last tick before a block, the *cut*, is timed to arrive when the block is due. A lane always
//! sends a batch then, even an empty one, so its silence shows that it or its relay has died. No
//! tick waits for consensus: a node that is late with one block still cuts for the next on time.

use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Height, ValidatorId};
use keyturn_ledger::{Batch, Bundle};

use super::Context;
use super::flow::{Flow, Tick};
use super::rounds::Rounds;
use super::tuning::{HEAVY_TICKS, PUT_OFF};
use super::vouching::{Sent, Vouching};
use crate::Consensus;
use crate::broadcast::Phase;

#[derive(Debug, Default)]
pub struct Ticks {
    pub vouching: Vouching,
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
    /// Whether the last block left out batches of this lane. Each round then tells its next leader at once.
    has_leftovers: bool,
    /// Whether the last block committed before this lane's cut for it was due.
    is_overtaken: bool,
    /// For a lane with no tick before its cut: the last height at which it has told early what it holds.
    told: Height,
}

impl super::Replica {
    /// A transfer that is offered by then gets into the same block as one that is offered now. It is
    /// in the past if there is no such time.
    pub fn collects_at(&self) -> Duration {
        self.ticks.next
    }
}

impl Ticks {
    pub fn advance(
        &mut self,
        open: Height,
        expired: &[Arc<Batch>],
        flow: &mut Flow,
        cx: &mut Context,
    ) {
        self.is_overtaken = self.cut.next() == open.back(1);
        self.cut = self.cut.max(open.back(1));
        self.vouching.advance(cx);
        let Some(lane) = cx.lane() else { return };
        // Control messages that no block has named go again at once, so that every leader has them. A
        // late lane's batch is in time for only one block, and a liar may lead just those.
        let own = expired.iter().filter(|batch| batch.lane() == lane);
        let controls = Vec::from_iter(own.flat_map(|batch| batch.controls.iter().cloned()));
        if !controls.is_empty() {
            flow.controls.add(controls, cx.limits);
            self.send_controls(lane, flow, cx);
        }
        self.has_leftovers = cx.batch_store.waiting_in(lane).next().is_some();
    }

    /// They go apart from transfers, since a leader may leave out a batch of them for its cost.
    fn send_controls(&mut self, lane: ValidatorId, flow: &mut Flow, cx: &mut Context) {
        if !flow.controls.is_empty() && cx.batch_store.has_room(lane, cx.limits) {
            let bundle = Bundle { controls: flow.controls.take(), transfers: Vec::new() };
            self.send(Arc::new(Batch::new(lane, self.cut, bundle)), self.cut.next(), flow, cx);
        }
    }

    fn coming(&self) -> Tick {
        Tick { cut: self.cut, part: self.part, cuts_at: self.cuts.map(|_| self.next) }
    }

    pub fn act(&mut self, rounds: &Rounds, flow: &mut Flow, cx: &mut Context) {
        let Some(lane) = cx.lane().filter(|_| cx.core.is_live()) else {
            self.next = Duration::ZERO;
            flow.observe_links(&rounds.vote_set.committee, self.cut, cx);
            return flow.pass(self.coming(), cx);
        };
        let open = rounds.vote_set.height;
        // A lane whose pace stays behind the chain's would otherwise never reach a cut.
        if std::mem::take(&mut self.is_overtaken) {
            self.cuts = Some(self.cut);
            self.tick(lane, rounds, flow, cx);
            self.has_leftovers = cx.batch_store.waiting_in(lane).next().is_some();
        }
        self.plan_next(open, cx);
        flow.pass(self.coming(), cx);
        while cx.fx.reached(self.next) {
            self.last = cx.fx.now;
            self.tick(lane, rounds, flow, cx);
            self.plan_next(open, cx);
        }
        if self.is_open(lane, open, cx) {
            self.send_transfers(lane, false, flow, cx);
        }
        let is_untold = self.told < open && cx.ticks().len() == 1;
        if is_untold && cx.fx.reached(cx.pacemaker.due.saturating_sub(cx.pacemaker.block / 2)) {
            self.told = open;
            tell_holding(open, rounds, cx);
        }
        // Word that goes with a late lane's next cut would be late again. In a backlog, lanes are out
        // of step with the leader.
        if self.has_leftovers || self.cut >= open || cx.is_backlogged() {
            self.vouching.vouch(lane, self.cut, rounds, cx);
        }
        if self.cut == open {
            self.vouching.vouch_ahead(lane, self.cut, rounds, cx);
        }
    }

    /// Whether new transfers go at once. After a late block the next leader proposes as soon as it has every
    /// cut, so a cut that went ahead stays open (journal/bugs/empty-cut-ahead.md). Where batches are dear,
    /// that is only until the lane has one that is not empty.
    fn is_open(&self, lane: ValidatorId, open: Height, cx: &Context) -> bool {
        let are_dear = cx.columns.has_relays() || cx.has_heavy_blocks() || cx.is_backlogged();
        let most = if are_dear { 1 } else { cx.ticks().len() };
        let ahead = cx.batch_store.waiting_in(lane).filter(|it| it.height() >= self.cut);
        self.cut > open && ahead.count() < most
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
            for &before in if is_heavy { HEAVY_TICKS } else { cx.ticks() } {
                // Batches would hold up the open block's last votes, so they give those some time.
                // With heavy blocks or a backlog the rate matters more, and the verifiers must not idle.
                let is_put_off = cycle > 0 && !is_heavy && !cx.is_backlogged();
                let before = if is_put_off { before * PUT_OFF } else { before };
                (self.next, self.part) =
                    (cut.saturating_sub(block.mul_f64(before)), earlier - before);
                self.is_ahead = cycle > 0;
                self.cuts = (before == 0.0).then_some(open + u64::from(self.is_ahead));
                // When the pace shifts a little, a tick that has gone is not sent again. But a cut is, if a
                // late block has put it off and the leader still waits, or what has come since would lose a block.
                let is_awaited = self.cuts == Some(open) && cx.fx.now < cx.pacemaker.due;
                let margin = if is_awaited { 0.0 } else { self.part / 2.0 };
                let is_new =
                    self.cuts > Some(self.cut) || self.next > self.last + block.mul_f64(margin);
                if if is_owed { self.cuts.is_some() || (is_new && cx.fx.now < cut) } else { is_new }
                {
                    return;
                }
                earlier = before;
            }
        }
    }

    fn tick(&mut self, lane: ValidatorId, rounds: &Rounds, flow: &mut Flow, cx: &mut Context) {
        let is_cut = self.cuts > Some(self.cut);
        if self.cuts.is_some() {
            self.send_controls(lane, flow, cx);
        }
        self.cut = self.cuts.unwrap_or_default().max(self.cut);
        // A cut that goes ahead tells too. After a late block, word that leaves only at the commit misses
        // a leader that commits before most (journal/bugs/distrusted-lane-shut-out.md).
        let open = rounds.vote_set.height;
        let block = self.cuts.or((!self.is_ahead).then_some(open));
        if let Some(height) = block.filter(|height| *height >= open) {
            tell_holding(height, rounds, cx);
        }
        flow.observe_links(&rounds.vote_set.committee, self.cut, cx);
        self.send_transfers(lane, is_cut, flow, cx);
    }

    /// Only a batch that `is_cut` may be empty.
    fn send_transfers(
        &mut self,
        lane: ValidatorId,
        is_cut: bool,
        flow: &mut Flow,
        cx: &mut Context,
    ) {
        let batch = flow.fill(lane, self.coming(), cx);
        if is_cut || !batch.transfers.is_empty() {
            self.send(batch, self.cut + u64::from(!is_cut), flow, cx);
        }
    }

    /// `due` is the first height whose block could hold it.
    fn send(&mut self, batch: Arc<Batch>, due: Height, flow: &mut Flow, cx: &mut Context) {
        cx.take_batch(batch.lane(), batch.clone());
        let is_spared = |peer| !batch.transfers.is_empty() && cx.is_swamped(peer);
        let hears = |id: &_| cx.subscribers.is_direct(*id, Phase::cut(self.cut)) && !is_spared(*id);
        let hearers = cx.peers.validators().map(|(id, _)| id).filter(hears);
        // Control messages are short, and worth one more copy in case that a leader has dropped them.
        let hearers = hearers.filter(|_| batch.controls.is_empty());
        let written = hearers.map(|id| (id, cx.fx.now)).collect();
        self.vouching.note_sent(&batch, Sent { due, written, asked: <_>::default() });
        for to in cx.hearers_but(Phase::cut(self.cut), is_spared) {
            cx.fx.send(to, Consensus::Batch(batch.clone()));
        }
        flow.note_sent(&batch, cx);
    }
}

/// A leader names a distrusted lane's batch only once enough nodes say that they hold it. It does not
/// wait for that, so word that goes only with the cut often comes too late.
fn tell_holding(height: Height, rounds: &Rounds, cx: &mut Context) {
    if cx.batch_store.needs_holders(|lane| cx.health.is_distrusted(lane)) {
        rounds.tell_holding(height, rounds.round_at(height), cx);
    }
}
