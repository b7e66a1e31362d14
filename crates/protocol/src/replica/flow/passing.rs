//! Passes to peers what this node's own lane would not send soon.

use std::collections::BTreeMap;
use std::time::Duration;

use keyturn_chain::ValidatorId;
use keyturn_ledger::Bundle;
use keyturn_mempool::{Carrier, Passing, Prospect, size};

use super::{Flow, Tick};
use crate::Consensus;
use crate::effects::to;
use crate::replica::Context;
use crate::replica::tuning::{
    FOLLOWER_PORTION_BYTES, LANE_PATIENCE, PASS_RETRY, PORTIONS_A_BATCH, quick_batch,
};

impl Flow {
    /// Passes what the lane's `next` tick would not send, a portion at a time. A node with no lane passes
    /// all, and control messages too.
    pub fn pass(&mut self, next: Tick, cx: &mut Context) {
        let (is_guest, limits) = (cx.lane().is_none(), cx.limits);
        self.pending.release(cx.fx.now, self.credit.pace().filter(|_| !is_guest));
        let Some(usual) = self.keeps(next, cx) else { return };
        let is_full = cx.lane().is_some_and(|lane| !cx.batch_store.has_room(lane, limits));
        let keeps = if is_full && cx.columns.has_relays() { 1 } else { usual };
        let portion = usual / PORTIONS_A_BATCH;
        let most = if is_guest { FOLLOWER_PORTION_BYTES } else { portion.max(1) };
        let most_queued = usual.max(quick_batch(cx.columns));
        // With no relays, a share would fill a thin link for many seconds before any queue shows.
        let quota = match is_guest || cx.columns.has_relays() {
            true => limits.share,
            false => limits.share.min(usual * cx.ticks().len()),
        };
        // The links' queues will show these bytes only at the next call.
        let mut passed = BTreeMap::<ValidatorId, usize>::new();
        while self.pending.excess(keeps, limits) > portion
            || (is_guest && !self.controls.is_empty())
        {
            let room_on_link = |peer| {
                let queued = cx.queues.bytes(peer) + passed.get(&peer).map_or(0, |it| *it);
                let room = most_queued.saturating_sub(queued);
                match is_guest {
                    true if !self.guest.is_open(peer, cx) => 0,
                    true => room.min(self.credit.uplink.room()),
                    false => room,
                }
            };
            // A pass that misses the cut costs a block, which only a very long batch is worth.
            let is_forced = !cx.columns.has_relays()
                || keeps < usual
                || self.pending.excess(limits.share, limits) > 0;
            let prospect = |it: &Carrier| {
                // A peer whose lane is full would decline.
                let room = limits.lane().saturating_sub(cx.batch_store.waiting_bytes(it.id));
                let may_miss = time_to_spare(it.id, next, cx) < 2 * LANE_PATIENCE;
                Prospect {
                    room: if may_miss && !is_forced { 0 } else { room.min(quota) },
                    is_too_late: may_miss && it.is_far,
                    has_cut: cx.batch_store.has_cut(it.id, next.cut),
                }
            };
            let if_open = |it: &Carrier| match room_on_link(it.id) {
                0 => Prospect { room: 0, ..prospect(it) },
                _ => prospect(it),
            };
            let Some((peer, left)) = self.carriers.quietest(usual, if_open) else {
                if self.carriers.quietest(usual, prospect).is_some() {
                    cx.fx.reached(cx.fx.now + PASS_RETRY);
                }
                return;
            };
            let parcel =
                self.pending.take_to_pass(most.min(left).min(room_on_link(peer)), keeps, limits);
            let controls = if is_guest { self.controls.take() } else { Vec::new() };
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
        let mean = self.credit.usual_block().bytes / (self.carriers.count() + 1);
        // Where clients choose near nodes, all of one region are busy. A far carrier misses more blocks, so
        // a lane keeps what its neighbours have too, as long as its link sends that within a leader's patience.
        let near = self.carriers.near_load().min(3 * quick_batch(cx.columns));
        let usual = mean.max(if cx.columns.has_relays() { near } else { 0 }) * cx.columns.members();
        Some(cx.tuning.keeps(cx.columns, usual, next.part).min(cx.limits.share))
    }
}

fn round_trip(peer: ValidatorId, cx: &Context) -> Duration {
    cx.peers.validator(peer).map_or(Duration::ZERO, |link| link.round_trip)
}

/// How long `peer` has before its cut to verify what is passed to it now.
fn time_to_spare(peer: ValidatorId, next: Tick, cx: &Context) -> Duration {
    let arrives = cx.fx.now + round_trip(peer, cx) / 2;
    next.cuts_at.map_or(Duration::MAX, |time| time.saturating_sub(arrives))
}

/// What is passed to `peer` now is for the block after the lane's last cut, unless it is too late for that.
fn passing(peer: ValidatorId, next: Tick, cx: &Context) -> Passing {
    let on_the_way = round_trip(peer, cx).div_duration_f64(cx.pacemaker.block) as u64;
    let late_blocks = u64::from(time_to_spare(peer, next, cx) < LANE_PATIENCE) + on_the_way;
    Passing {
        peer,
        left_at: cx.core.height(),
        due: cx.lane().map(|_| next.cut.next() + late_blocks),
    }
}
