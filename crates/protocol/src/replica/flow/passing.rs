//! Passes to peers what this node's own lane would not send soon.

use std::collections::BTreeMap;
use std::time::Duration;

use keyturn_chain::ValidatorId;
use keyturn_ledger::Bundle;
use keyturn_mempool::{Passing, size};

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
        let is_paced = !is_guest && cx.tuning.paced.unwrap_or(true);
        self.pending.release(cx.fx.now, self.credit.pace().filter(|_| is_paced));
        let Some(keeps) = self.keeps(next, cx) else { return };
        let portion = keeps / PORTIONS_A_BATCH;
        let most = if is_guest { FOLLOWER_PORTION_BYTES } else { portion.max(1) };
        let most_queued = keeps.max(quick_batch(cx.columns));
        // With no relays, a share would fill a thin link for many seconds before any queue shows.
        let quota = match is_guest || cx.columns.has_relays() {
            true => limits.share,
            false => limits.share.min(keeps * cx.ticks().len()),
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
            let is_open = |peer| room_on_link(peer) > 0;
            // A lane that has fallen silent looks the quietest of all.
            let has_cut = |peer| cx.batch_store.has_cut(peer, next.cut);
            let Some((peer, left)) = self.carriers.quietest(quota, is_open, has_cut) else {
                if self.carriers.quietest(quota, |_| true, has_cut).is_some() {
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
        // Where clients choose near nodes, all of one region are busy, and they are the ones that would carry.
        let near = if cx.columns.has_relays() { self.carriers.near_load() } else { 0 };
        let usual = mean.max(near) * cx.columns.members();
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
