//! Follows the [plan](crate::mempool::plan): lends this node's transfers to carriers before each
//! flush, and sends its batch at it.

use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Height, Transfer, ValidatorId};
use keyturn_ledger::{Batch, Bundle};

use super::Context;
use super::effects::to;
use super::rounds::Rounds;
use super::tuning::{
    BATCH_MARGIN, LEND_MARGIN, LIGHT_BLOCK_BYTES, LOAN_PATIENCE, for_lanes, margin,
};
use crate::mempool::{Flush, Helpers, Limits, Load, Loans, Role, plan};
use crate::{Consensus, To};

#[derive(Debug)]
pub struct BatchTimer {
    plan: Vec<Flush>,
    /// How many lanes the plan is for.
    lanes: usize,
    helpers: Helpers,
    pub loans: Loans,
    /// The height of the last cut. The flushes after it are for the next block, and carry this
    /// height, so that a leader can tell a lane's last batch from its earlier ones.
    cut: Height,
    /// How long before the next cut the last flush is that it has lent for, and the last that it has sent.
    lent: Option<Duration>,
    flushed: Option<Duration>,
    /// How much of its clients' transfers it carries itself in its next batch.
    own_bytes: usize,
    /// What this lane has sent since the last cut.
    sent_bytes: usize,
    /// For a node that carries nothing itself: whose turn it is to get a portion.
    turn: usize,
    next_loan: Duration,
    /// When it next takes transfers from this node's lane, as of the last time that it acted.
    collects_at: Duration,
}

impl super::Replica {
    /// A transfer that is offered by then gets into the same block as one that is offered now. It is
    /// in the past if there is no such time.
    pub fn collects_at(&self) -> Duration {
        self.batch_timer.collects_at
    }
}

impl BatchTimer {
    pub fn new(block: Duration, limits: Limits) -> Self {
        Self {
            plan: plan(Load::default(), 1, block, limits),
            lanes: 1,
            helpers: Helpers::default(),
            loans: Loans::default(),
            cut: Height::GENESIS,
            lent: None,
            flushed: None,
            own_bytes: 0,
            sent_bytes: 0,
            turn: 0,
            next_loan: Duration::ZERO,
            collects_at: Duration::ZERO,
        }
    }

    /// Plans for the height `open`, whose predecessor `took` this long.
    pub fn advance(&mut self, open: Height, took: Duration, cx: &mut Context) {
        let (block, lanes) = (cx.pacemaker.block, cx.peers.validators().count() + 1);
        self.lanes = lanes;
        self.plan =
            plan(cx.batch_store.last_block.per_block_time(took, block), lanes, block, cx.limits);
        // A lane that came near its allowance may have transfers left over.
        let mut fit = cx.health.helpers(&cx.peers);
        fit.retain(|(id, _)| cx.batch_store.carried_bytes(*id) < self.plan[0].most_bytes * 3 / 4);
        self.helpers = Helpers::among(fit, cx.peers.one_way());
        self.cut = self.cut.max(open.back(1));
        // A flush that went ahead does not stand for this height's cut.
        for last in [&mut self.lent, &mut self.flushed].into_iter().flatten() {
            *last = Duration::from_nanos(1).max(*last);
        }
        self.loans.advance(open);
        // Under a heavy load a helper that votes is only late, and copies would make it later.
        let is_light = is_light(cx);
        let may_be_dead =
            |id| is_light || cx.peers.validator(id).is_none_or(|link| link.heard.next() < open);
        let lent_by = cx.fx.now.saturating_sub(for_lanes(LOAN_PATIENCE, lanes));
        let lost = self.loans.take_unanswered(lent_by, open.back(1), may_be_dead);
        self.take_back(lost, cx);
    }

    /// How long before the due time a lane cuts, so that its batch gets to the leader just in time.
    pub fn lead(&self, one_way: Duration, block: Duration) -> Duration {
        (one_way + margin(BATCH_MARGIN, self.plan.len())).min(block / 2)
    }

    /// How long before the cut the last earlier flush is, if there is one.
    pub fn cut_span(&self) -> Option<Duration> {
        self.plan.iter().nth_back(1).map(|flush| flush.before_cut)
    }

    /// Takes what only this node's lane is to carry.
    pub fn carry(&self, bundle: Bundle, cx: &mut Context) {
        cx.own_lane.carry(bundle, self.plan[0].most_bytes, cx.limits);
    }

    /// Takes what has had no outcome for some blocks, and remembers who lost it.
    pub fn offer_again(&mut self, bundle: Bundle, cx: &mut Context) {
        self.loans
            .defaulters(&bundle.transfers)
            .into_iter()
            .for_each(|id| cx.health.on_lost_loan(id));
        self.keep_again(bundle, cx);
    }

    fn take_back(&self, transfers: Vec<Transfer>, cx: &mut Context) {
        self.keep_again(Bundle { controls: Vec::new(), transfers }, cx);
    }

    fn keep_again(&self, bundle: Bundle, cx: &mut Context) {
        let has_lane = cx.me.is_some_and(|me| !cx.health.has_no_lane(me));
        let own_bytes = if has_lane { self.plan[0].most_bytes / 2 } else { 0 };
        cx.own_lane.offer_again(bundle, own_bytes, cx.limits);
    }

    pub fn act(&mut self, lane: ValidatorId, rounds: &Rounds, cx: &mut Context) {
        // Its sense of time is no better than its link, so it lends without waiting for a flush.
        if cx.health.has_no_lane(lane)
            && cx.own_lane.has_fresh()
            && cx.fx.every(&mut self.next_loan, LEND_MARGIN)
        {
            self.lend(lane, 0, rounds, cx);
        }
        loop {
            self.collects_at = cx.pacemaker.due + cx.pacemaker.block;
            while self.lend_if_due(lane, rounds, cx) {}
            if !self.flush_if_due(lane, rounds, cx) {
                return;
            }
        }
    }

    /// Loans are few messages, so they go on time even while the last block is open. A busy entry
    /// node is the last to store that block, and its loans would otherwise miss their carriers.
    fn lend_if_due(&mut self, lane: ValidatorId, rounds: &Rounds, cx: &mut Context) -> bool {
        let Some((index, at)) = self.flush_after(self.lent, rounds, cx) else { return false };
        let flush = self.plan[index];
        let margin = margin(for_lanes(LEND_MARGIN, self.lanes), self.plan.len());
        let at = at.saturating_sub(self.helpers.way(flush) + margin);
        let must_wait = flush.before_cut.is_zero() && self.must_wait(rounds);
        if must_wait || !cx.fx.reached(at) {
            self.collects_at = self.collects_at.min(at);
            return false;
        }
        self.lent = Some(flush.before_cut);
        self.lend(lane, index, rounds, cx);
        true
    }

    fn flush_if_due(&mut self, lane: ValidatorId, rounds: &Rounds, cx: &mut Context) -> bool {
        let Some((index, at)) = self.flush_after(self.flushed, rounds, cx) else { return false };
        if self.must_wait(rounds) || !cx.fx.reached(at) {
            self.collects_at = self.collects_at.min(at);
            return false;
        }
        let flush = self.plan[index];
        let is_cut = flush.before_cut.is_zero() && !self.is_ahead(rounds);
        self.flushed = Some(flush.before_cut);
        if is_cut {
            self.prepare_cut(rounds, cx);
        }
        self.send_batches(lane, flush, is_cut, rounds, cx);
        if is_cut {
            self.sent_bytes = 0;
        }
        true
    }

    /// The flushes for the next block wait until this one is stored, so they delay neither votes nor
    /// receipts. They go ahead only if it is decided, and this node is still pulling it.
    fn must_wait(&self, rounds: &Rounds) -> bool {
        let is_held_up =
            rounds.vote_set.certificates.committed().is_some() && !rounds.blocks.is_committing();
        self.is_ahead(rounds) && !is_held_up
    }

    /// Whether the open height has had its cut, so that the next flushes are for the block after it.
    fn is_ahead(&self, rounds: &Rounds) -> bool {
        self.cut >= rounds.vote_set.height
    }

    /// The place in the plan, and the time, of the flush after the one that was `last` before the cut.
    /// The plan may have changed since that one.
    fn flush_after(
        &self,
        last: Option<Duration>,
        rounds: &Rounds,
        cx: &Context,
    ) -> Option<(usize, Duration)> {
        let is_later = |flush: &Flush| last.is_none_or(|last| 4 * flush.before_cut < 3 * last);
        let index = self.plan.iter().position(is_later)?;
        let due = cx.pacemaker.due + cx.pacemaker.block * self.is_ahead(rounds).into();
        Some((index, due.saturating_sub(cx.lead + self.plan[index].before_cut)))
    }

    fn lend(&mut self, lane: ValidatorId, index: usize, rounds: &Rounds, cx: &mut Context) {
        let (flush, due) = (self.plan[index], self.cut.next());
        // A leader's draft would wait behind its batch. In a small committee that is soon gone.
        let leader = Some(rounds.leader(rounds.round))
            .filter(|_| cx.health.lanes_pool() && due == rounds.vote_set.height);
        let is_lender = leader == Some(lane) || cx.health.has_no_lane(lane);
        self.turn += 1;
        let role = if is_lender { Role::Lender(lane.0 as usize + self.turn) } else { Role::Any };
        let is_fit =
            |id| Some(id) != leader && cx.peers.validator(id).is_some_and(|link| link.voting);
        let turn = self.plan.len() - 1 - index;
        let carriers = self.helpers.carriers((lane, role), flush, (due, turn), is_fit);
        for (helper, transfers) in cx.own_lane.lend(flush, &carriers) {
            self.loans.add(helper, cx.fx.now, due, transfers.clone());
            cx.fx.send(to(helper), Consensus::Forward(Bundle { controls: Vec::new(), transfers }));
        }
        self.own_bytes = match (carriers.includes_me, carriers.others.is_empty()) {
            (false, _) => 0,
            (true, false) => flush.fair_bytes,
            (true, true) => flush.most_bytes,
        };
    }

    fn prepare_cut(&mut self, rounds: &Rounds, cx: &mut Context) {
        (self.cut, self.lent, self.flushed) = (rounds.vote_set.height, None, None);
        // A leader names a distrusted lane's batch only once enough nodes say that they hold it.
        if cx.batch_store.needs_holders(|lane| cx.health.is_distrusted(lane)) {
            rounds.tell_holding(rounds.round, cx);
        }
        if !is_light(cx) || cx.me.is_some_and(|me| cx.health.has_no_lane(me)) {
            return;
        }
        let patience = 2 * self.helpers.way(self.plan[0]) + for_lanes(LOAN_PATIENCE, self.lanes);
        let lent_by = cx.fx.now.saturating_sub(patience);
        let lost = self.loans.take_unanswered(lent_by, self.cut, |_| true);
        self.take_back(lost, cx);
    }

    fn send_batches(
        &mut self,
        lane: ValidatorId,
        flush: Flush,
        is_cut: bool,
        rounds: &Rounds,
        cx: &mut Context,
    ) {
        let own_bytes = std::mem::take(&mut self.own_bytes);
        let room = flush.most_bytes.saturating_sub(self.sent_bytes).min(cx.limits.share);
        if !cx.batch_store.has_room(lane, is_cut, cx.limits) {
            return;
        }
        let transfers = cx.own_lane.take_transfers(room, own_bytes);
        // The leader waits for a lane that was busy, so that one sends even an empty batch.
        if !transfers.is_empty() || (is_cut && cx.batch_store.awaited().any(|it| it == lane)) {
            self.send(lane, Bundle { controls: Vec::new(), transfers }, rounds, cx);
        }
        // They go apart, since a leader may leave out a batch of them for its cost.
        let controls = if is_cut { cx.own_lane.take_controls() } else { Vec::new() };
        if !controls.is_empty() {
            self.send(lane, Bundle { controls, transfers: Vec::new() }, rounds, cx);
        }
    }

    fn send(&mut self, lane: ValidatorId, bundle: Bundle, rounds: &Rounds, cx: &mut Context) {
        let batch = Arc::new(Batch::new(lane, self.cut, bundle));
        self.sent_bytes += batch.bytes() as usize;
        cx.batch_store.push(&batch, cx.limits);
        cx.pre_verifying.add(batch.clone(), &mut cx.fx);
        // Everyone gets it. If only the leader did, all would pull from it and it would time out.
        let everyone = To::Validators { first: Some(rounds.leader(rounds.round)) };
        cx.fx.send(everyone, Consensus::Batch(batch));
    }

    /// For a node with no lane: passes everything on at once, to the validators in turn.
    pub fn hand_over(&mut self, open: Height, cx: &mut Context) {
        if cx.own_lane.is_empty() {
            return;
        }
        let lanes: Vec<_> = cx.peers.live(open).map(|(id, _)| id).collect();
        for _ in 0..lanes.len() {
            if !cx.own_lane.is_empty() {
                self.turn += 1;
                let bundle = cx.own_lane.hand_over(cx.limits);
                cx.fx.send(to(lanes[self.turn % lanes.len()]), Consensus::Forward(bundle));
            }
        }
    }
}

fn is_light(cx: &Context) -> bool {
    cx.batch_store.last_block.bytes <= LIGHT_BLOCK_BYTES
}
