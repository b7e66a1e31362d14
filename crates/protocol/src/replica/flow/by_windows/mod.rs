//! The flow control of release 0.4, for [`Tuning::credit`](crate::Tuning::credit): admission measures a
//! window of its own, the lane has another, and what has no outcome after some blocks is sent again.

mod outflow;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Committee, Height, Transfer, ValidatorId};
use keyturn_ledger::{Batch, Bundle};
use keyturn_mempool::credit::{Delivered, Grant};
use keyturn_mempool::{Controls, OfferName, OwnLane, Passes, size};

use self::outflow::{Outflow, Progress};
use super::guest::GuestPace;
use super::{Closed, Design, Tick, queues, start_of};
use crate::Consensus;
use crate::effects::to;
use crate::replica::Context;
use crate::replica::tuning::{
    FOLLOWER_PORTION_BYTES, PASS_RETRY, PORTIONS_A_BATCH, WITHHOLDING_BLOCKS, overdue_after,
    quick_batch,
};

#[derive(Debug, Default)]
pub struct ByWindows {
    own_lane: OwnLane,
    outflow: Outflow,
    passes: Passes,
    guest: GuestPace,
    /// For how many more blocks a peer gets a copy of what this lane sends, since blocks have missed it.
    detour_blocks: u64,
}

impl Design for ByWindows {
    fn offer(&mut self, mut transfers: Vec<Transfer>, again: bool, cx: &Context) {
        if !again {
            return self.own_lane.offer(transfers, cx.limits);
        }
        self.passes.keep_lost(&mut transfers);
        match cx.lane() {
            Some(lane) => {
                self.own_lane.offer_again(transfers, cx.batch_store.waiting_in(lane), cx.limits)
            }
            None => self.own_lane.offer_to_pass_again(transfers, cx.limits),
        }
    }

    fn withdraw(&mut self, names: Vec<OfferName>) {
        self.own_lane.withdraw(names);
    }

    fn reserve(&mut self, _: usize, _: &Context) -> bool {
        true
    }

    fn carry(&mut self, transfers: Vec<Transfer>, cx: &Context) {
        self.own_lane.carry(transfers, cx.limits);
    }

    fn on_declined(&mut self, _: ValidatorId, _: OfferName) {}

    fn advance(&mut self, closed: &Closed<'_>, cx: &Context) {
        self.own_lane.advance(closed.rekeyed);
        let Delivered { arrived, under_way, slowest } =
            closed.delivered(self.outflow.under_way(), cx);
        let slowness = closed.took.div_duration_f64(overdue_after(cx.pacemaker.block)).max(1.0);
        self.outflow.advance(Progress { arrived, under_way, slowest, slowness });
        let (far, near) = closed.carriers(cx).into_iter().partition(|(_, is_far)| *is_far);
        let ids = |peers: Vec<(ValidatorId, _)>| peers.into_iter().map(|(id, _)| id).collect();
        self.passes.advance(closed.open, ids(near), ids(far));
        self.detour_blocks = match closed.has_lost_own_batch(cx) {
            true => WITHHOLDING_BLOCKS,
            false => self.detour_blocks.saturating_sub(1),
        };
        if cx.lane().is_some() {
            if self.outflow.is_narrowed() {
                self.own_lane.shed_passed(quick_batch(cx.columns));
            }
            let transfers = self.passes.take_back(closed.open, &cx.batch_store);
            self.offer(transfers, true, cx);
        }
    }

    fn observe_links(&mut self, committee: &Committee, cut: Height, cx: &Context) {
        let (is_backed_up, is_overdue) = queues::observe(Duration::MAX, committee, cut, cx);
        self.outflow.observe(is_backed_up, is_overdue);
    }

    /// It goes a portion at a time, as it comes. A peer takes no more than the lane keeps a tick, so its
    /// batches at most double.
    fn pass(&mut self, next: Tick, controls: &mut Controls, cx: &mut Context) {
        let has_no_lane = cx.lane().is_none();
        let keeps = cx.tuning.keeps(cx.columns, cx.batch_store.last_block_bytes, next.part);
        // A passed transfer is verified twice, which a backlog cannot spare. With relays a lane's share
        // is too small for a busy node's clients (journal/overload.md).
        let keeps_all = cx.is_backlogged() && !cx.columns.has_relays();
        let keeps = match (has_no_lane, keeps_all) {
            (true, _) => 0,
            (_, true) => cx.limits.share,
            _ => keeps.min(cx.limits.share),
        };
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
        while self.own_lane.excess(keeps) > portion || (has_no_lane && !controls.is_empty()) {
            let room_on_link = |peer| {
                let most = most_queued.saturating_sub(passed.get(&peer).map_or(0, |it| *it));
                match has_no_lane {
                    true if self.guest.is_open(peer, cx) => self.outflow.room().min(most),
                    true => 0,
                    false => self.outflow.room_to_pass(most.saturating_sub(cx.queues.bytes(peer))),
                }
            };
            let is_open = |peer| room_on_link(peer) > 0;
            let Some((peer, room)) = self.passes.next_peer(quota, has_no_lane, is_open) else {
                if self.passes.next_peer(quota, has_no_lane, |_| true).is_some() {
                    cx.fx.reached(cx.fx.now + PASS_RETRY);
                }
                return;
            };
            let controls = if has_no_lane { controls.take() } else { Vec::new() };
            let room = room.min(room_on_link(peer));
            let bundle = Bundle { controls, transfers: self.own_lane.take_to_pass(most.min(room)) };
            *passed.entry(peer).or_default() += size(&bundle);
            if has_no_lane {
                self.outflow.note_sent(size(&bundle));
                self.guest.note_pass(peer, size(&bundle), cx.fx.now);
            }
            self.passes.add(peer, next.cut.next(), bundle.transfers.clone());
            cx.fx.send(to(peer), Consensus::Forward(bundle));
        }
    }

    fn fill(&mut self, lane: ValidatorId, tick: Tick, cx: &Context) -> (Arc<Batch>, bool) {
        let most = if cx.batch_store.has_room(lane, cx.limits) { cx.limits.share } else { 0 };
        let room = most.min(self.outflow.room_of_tick(tick.part) / cx.columns.length());
        let is_urgent = room > 0 && self.own_lane.has_lost();
        let bundle = Bundle { controls: Vec::new(), transfers: self.own_lane.take_transfers(room) };
        (Arc::new(Batch::new(lane, tick.cut, bundle)), is_urgent)
    }

    fn note_sent(&mut self, batch: &Batch, cx: &mut Context) {
        self.outflow.note_sent(batch.bytes() as usize * cx.columns.length());
        if self.detour_blocks > 0
            && !(batch.transfers.is_empty() && batch.controls.is_empty())
            && let Some((peer, _)) =
                self.passes.next_peer(usize::MAX, true, |id| !cx.is_swamped(id))
        {
            let most = if cx.is_backlogged() { 0 } else { quick_batch(cx.columns) };
            let room = self.outflow.room_to_pass(most.saturating_sub(cx.queues.bytes(peer)));
            cx.fx.send(to(peer), Consensus::Forward(start_of(batch, room)));
        }
    }

    fn grant(&self, _: Duration) -> Option<Grant> {
        None
    }
}
