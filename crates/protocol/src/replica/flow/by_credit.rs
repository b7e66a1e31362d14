//! Sends and passes what admission has taken on this node's [`Credit`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Committee, Height, Transfer, ValidatorId};
use keyturn_ledger::{Batch, Bundle};
use keyturn_mempool::credit::{Credit, Grant, Load, Place, Taken};
use keyturn_mempool::{
    Carrier, Carriers, Controls, OfferName, Passing, Pending, REOFFER_BLOCKS, size,
};

use super::guest::GuestPace;
use super::{Closed, Design, Tick, queues, start_of};
use crate::Consensus;
use crate::effects::to;
use crate::replica::Context;
use crate::replica::tuning::{
    FOLLOWER_PORTION_BYTES, LANE_PATIENCE, PASS_RETRY, PORTIONS_A_BATCH, overdue_after,
    quick_batch, stall_after,
};

#[derive(Debug, Default)]
pub struct ByCredit {
    credit: Credit,
    pending: Pending,
    carriers: Carriers,
    guest: GuestPace,
    /// The bytes that peers have passed, and that are still being verified.
    reserved: usize,
    /// After one of its batches has expired: how many blocks must yet take others, to show that the lane
    /// gets through. One is not enough, since it may have led that itself.
    doubts: u64,
    /// Whether the last block took so long that a quorum may have waited for a thin link.
    was_held_up: bool,
}

impl Design for ByCredit {
    fn offer(&mut self, transfers: Vec<Transfer>, again: bool, cx: &Context) {
        if again {
            let losers = self.pending.remind(transfers, cx.fx.now, cx.limits);
            losers.into_iter().for_each(|peer| self.carriers.shun(peer));
        } else {
            self.pending.offer(transfers, cx.fx.now, cx.limits);
        }
    }

    fn withdraw(&mut self, names: Vec<OfferName>) {
        self.pending.withdraw(names);
    }

    /// Their entry node's credit has paid for them, so only this lane's own limits count.
    fn reserve(&mut self, bytes: usize, cx: &Context) -> bool {
        let room = cx.limits.transfers().min(self.credit.uplink.window() / cx.columns.length());
        let has_room = self.reserved + self.pending.carried_bytes() < room
            && !self.credit.uplink.is_strained();
        self.reserved += if has_room { bytes } else { 0 };
        has_room
    }

    fn carry(&mut self, transfers: Vec<Transfer>, cx: &Context) {
        self.reserved = self.reserved.saturating_sub(size(&transfers));
        self.pending.carry(transfers, cx.limits);
    }

    fn on_declined(&mut self, peer: ValidatorId, first: OfferName) {
        if self.pending.on_declined(peer, first) {
            self.carriers.note_full(peer);
        }
    }

    fn advance(&mut self, closed: &Closed<'_>, cx: &Context) {
        let (Closed { open, committee, committed, .. }, store) = (*closed, &cx.batch_store);
        let carrier = |(id, is_far)| Carrier { id, is_far, load: store.carried(id) };
        self.carriers.advance(open, closed.carriers(cx).into_iter().map(carrier).collect());
        self.pending.void(closed.rekeyed);
        let (held, oldest) = self.pending.held();
        let has_voted = |id| cx.peers.validator(id).is_some_and(|link| link.voted.next() >= open);
        let settled = self.pending.advance(open, committed, store, has_voted);
        settled.losers.iter().for_each(|peer| self.carriers.shun(*peer));
        let delivered = closed.delivered(self.credit.uplink.under_way(), cx);
        self.doubts = match closed.has_lost_own_batch(cx) {
            true => REOFFER_BLOCKS,
            false => self.doubts.saturating_sub((delivered.arrived > 0).into()),
        };
        self.reserved = 0;
        self.was_held_up = closed.took > stall_after(cx.pacemaker.block);
        // A block that sync has brought says nothing of the others, who are taken to go on as before.
        let all = match committed {
            Some(_) => Load { bytes: store.last_block_bytes, work: store.last_block_cost },
            None => self.credit.usual_block(),
        };
        let longest_wait = oldest.map_or(Duration::ZERO, |since| cx.fx.now.saturating_sub(since));
        let taken = Taken { at: cx.fx.now, own: settled.taken, all, held, longest_wait, delivered };
        let place = Place {
            block_time: cx.pacemaker.block,
            lanes: committee.members.len(),
            share: committee.weight_of(cx.lane()).0 as f64 / committee.total_weight().0 as f64,
            copies: cx.lane().map_or(1, |_| cx.columns.length()),
        };
        self.credit.note_block(taken, place);
    }

    /// Each tick leaves a queue for a moment, so only one that lasts counts.
    fn observe_links(&mut self, committee: &Committee, cut: Height, cx: &Context) {
        let lately = cx.fx.now.saturating_sub(overdue_after(cx.pacemaker.block) / 2);
        let (is_backed_up, is_overdue) = queues::observe(lately, committee, cut, cx);
        self.credit.uplink.observe(is_backed_up, is_overdue);
    }

    /// It goes a portion at a time, as it comes.
    fn pass(&mut self, next: Tick, controls: &mut Controls, cx: &mut Context) {
        let (is_guest, limits) = (cx.lane().is_none(), cx.limits);
        let Some(keeps) = self.keeps(next, cx) else { return };
        let portion = keeps / PORTIONS_A_BATCH;
        let most = if is_guest { FOLLOWER_PORTION_BYTES } else { portion.max(1) };
        let most_queued = keeps.max(quick_batch(cx.columns));
        // With no relays, a share would fill a thin link for many seconds before any queue shows.
        let quota = match is_guest || cx.columns.has_relays() {
            true => limits.share,
            false => limits.share.min(keeps * cx.tuning.ticks(cx.columns).len()),
        };
        // The links' queues will show these bytes only at the next call.
        let mut passed = BTreeMap::<ValidatorId, usize>::new();
        while self.pending.excess(keeps, limits) > portion || (is_guest && !controls.is_empty()) {
            let room_on_link = |peer| {
                let queued = cx.queues.bytes(peer) + passed.get(&peer).map_or(0, |it| *it);
                let room = most_queued.saturating_sub(queued);
                match is_guest {
                    true if !self.guest.is_open(peer, cx) => 0,
                    true => room.min(self.credit.uplink.room()),
                    false => room,
                }
            };
            let is_open = |peer| room_on_link(peer) > 0;
            let Some((peer, left)) = self.carriers.quietest(quota, is_open) else {
                if self.carriers.quietest(quota, |_| true).is_some() {
                    cx.fx.reached(cx.fx.now + PASS_RETRY);
                }
                return;
            };
            let parcel =
                self.pending.take_to_pass(most.min(left).min(room_on_link(peer)), keeps, limits);
            let controls = if is_guest { controls.take() } else { Vec::new() };
            let bundle = Bundle { controls, transfers: parcel.transfers() };
            let bytes = size(&bundle);
            *passed.entry(peer).or_default() += bytes;
            self.carriers.note_passed(peer, bytes);
            if is_guest {
                self.guest.note_pass(peer, bytes, cx.fx.now);
                self.credit.uplink.note_sent(bytes);
            }
            self.pending.note_passed(passing(peer, next, cx), parcel);
            cx.fx.send(to(peer), Consensus::Forward(bundle));
        }
    }

    fn fill(&mut self, lane: ValidatorId, tick: Tick, cx: &Context) -> (Arc<Batch>, bool) {
        let most = if cx.batch_store.has_room(lane, cx.limits) { cx.limits.transfers() } else { 0 };
        let room = most.min(self.credit.uplink.room_of_tick(tick.part) / cx.columns.length());
        let (own, carried) = self.pending.take_for_batch(room);
        let transfers = [own.transfers(), carried.transfers()].into_iter().flatten().collect();
        let batch =
            Arc::new(Batch::new(lane, tick.cut, Bundle { controls: Vec::new(), transfers }));
        self.pending.note_sent(batch.clone(), own);
        (batch, false)
    }

    /// The batches of a far, slow or badly linked validator miss block after block, so a peer's lane then
    /// carries them too (journal/bugs/lane-that-blocks-miss.md). If the cause may be an overload, that is
    /// only the first transfer of each.
    fn note_sent(&mut self, batch: &Batch, cx: &mut Context) {
        self.credit.uplink.note_sent(batch.bytes() as usize * cx.columns.length());
        if self.doubts > 0
            && !(batch.transfers.is_empty() && batch.controls.is_empty())
            && let Some(peer) = self.carriers.in_turn(|id| !cx.is_swamped(id))
        {
            let is_tight = cx.is_backlogged() || self.credit.uplink.is_strained();
            let most = if is_tight { 0 } else { quick_batch(cx.columns) };
            let bundle = start_of(batch, most.saturating_sub(cx.queues.bytes(peer)));
            cx.fx.send(to(peer), Consensus::Forward(bundle));
        }
    }

    fn grant(&self, now: Duration) -> Option<Grant> {
        Some(self.credit.grant(now))
    }
}

impl ByCredit {
    /// The bytes that the lane sends itself in its `next` tick, unless it passes nothing.
    fn keeps(&self, next: Tick, cx: &Context) -> Option<usize> {
        if cx.lane().is_none() {
            return Some(0);
        }
        // With no relays a lane's limits are wide, and a passed transfer crosses its carrier's link twice
        // and is verified twice. With relays, one lane can never carry a busy node's clients.
        if !cx.columns.has_relays() {
            if self.credit.uplink.is_strained() || self.was_held_up {
                return None;
            } else if cx.is_backlogged() {
                return Some(cx.limits.share);
            }
        }
        let usual =
            self.credit.usual_block().bytes * cx.columns.members() / (self.carriers.count() + 1);
        Some(cx.tuning.keeps(cx.columns, usual, next.part).min(cx.limits.share))
    }
}

/// What is passed to `peer` now is for the block after the lane's last cut, unless it cannot be there and
/// verified by the peer's cut for that.
fn passing(peer: ValidatorId, next: Tick, cx: &Context) -> Passing {
    let (now, block) = (cx.fx.now, cx.pacemaker.block);
    let round_trip = cx.peers.validator(peer).map_or(Duration::ZERO, |link| link.round_trip);
    let is_too_late = next.cuts_at.is_some_and(|time| now + round_trip / 2 + LANE_PATIENCE > time);
    let late_blocks = u64::from(is_too_late) + round_trip.div_duration_f64(block) as u64;
    Passing {
        peer,
        left_at: cx.core.height(),
        due: cx.lane().map(|_| next.cut.next() + late_blocks),
    }
}
