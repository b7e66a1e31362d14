//! Sends and passes what admission has taken on this node's [`Credit`] (journal/credit.md).
//!
//! [`Ticks`](super::ticks::Ticks) says when a batch leaves, and this says what is in it.

mod closed;
mod guest;
mod passing;
mod queues;

use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Committee, Height, Transfer, ValidatorId};
use keyturn_ledger::{Batch, Bundle};
use keyturn_mempool::credit::{Credit, Grant, Load, Place, Taken};
use keyturn_mempool::{
    Arrival, Carrier, Carriers, Controls, Intake, OfferName, Pending, REOFFER_BLOCKS, Tally, size,
};

pub use self::closed::Closed;
use self::guest::GuestPace;
pub use self::queues::Queues;
use super::Context;
use super::tuning::{overdue_after, quick_batch, stall_after};
use crate::effects::to;
use crate::{Consensus, Event, Peer, Task};

#[derive(Debug, Default)]
pub struct Flow {
    /// They need no credit.
    pub controls: Controls,
    intake: Intake,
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

/// Where a lane is in its ticks.
#[derive(Debug, Clone, Copy)]
pub struct Tick {
    /// The height of its last cut.
    pub cut: Height,
    /// The part of a block time that the tick covers.
    pub part: f64,
    /// Its time, if it is a cut.
    pub cuts_at: Option<Duration>,
}

impl Flow {
    /// Takes what this node's clients send, or `again` what has had no outcome for some blocks.
    pub fn offer(&mut self, Bundle { controls, transfers }: Bundle, again: bool, cx: &Context) {
        self.controls.add(controls, cx.limits);
        if again && !transfers.is_empty() {
            let losers = self.pending.remind(transfers, arrival(cx), cx.limits);
            losers.into_iter().for_each(|peer| self.carriers.shun(peer));
        } else {
            self.pending.offer(transfers, arrival(cx), cx.limits);
        }
    }

    pub fn withdraw(&mut self, names: Vec<OfferName>) {
        self.pending.withdraw(names);
    }

    /// Has what a peer passes verified, if this lane has room for it. If not, a peer that can be told so
    /// turns to another at once. Any other finds out when blocks go by.
    pub fn on_passed(&mut self, from: Peer, bundle: Bundle, cx: &mut Context) {
        if cx.lane().is_none() {
            return;
        }
        let is_admitted = self.intake.admits(from, &bundle, cx.limits);
        let has_room = is_admitted && self.reserve(size(&bundle.transfers), cx);
        match (from, bundle.transfers.first()) {
            (Peer::Validator(id), Some(first))
                if !has_room && bundle.controls.is_empty() && cx.reads_new_messages(id) =>
            {
                cx.fx.send(to(id), Consensus::Declined(OfferName::of(first)));
            }
            _ if is_admitted => cx.fx.task(Task::CheckForwarded(from, bundle)),
            _ => {}
        }
    }

    /// Sets room aside for so many bytes of a peer's transfers, if the next ticks have it.
    /// Their entry node's credit has paid for them, so only this lane's own limits count.
    fn reserve(&mut self, bytes: usize, cx: &Context) -> bool {
        let room = cx.limits.transfers().min(self.credit.uplink.room() / cx.columns.length());
        let has_room = self.reserved + self.pending.carried_bytes() < room
            && !self.credit.uplink.is_strained()
            && cx.lane().is_some_and(|lane| cx.batch_store.has_room(lane, cx.limits));
        self.reserved += if has_room { bytes } else { 0 };
        has_room
    }

    /// Takes what a peer has passed, once that is verified.
    pub fn carry(&mut self, Bundle { controls, transfers }: Bundle, cx: &Context) {
        self.controls.add(controls, cx.limits);
        self.reserved = self.reserved.saturating_sub(size(&transfers));
        self.pending.carry(transfers, cx.limits);
    }

    pub fn on_declined(&mut self, peer: ValidatorId, first: OfferName) {
        if self.pending.on_declined(peer, first) {
            self.carriers.note_full(peer);
        }
    }

    /// A peer that is gone cannot vouch for its last batches, so what it was passed goes again at once.
    pub fn on_unlinked(&mut self, peer: ValidatorId) {
        self.pending.take_back(peer);
        self.carriers.note_full(peer);
    }

    pub fn advance(&mut self, closed: &Closed<'_>, cx: &mut Context) {
        let (Closed { open, committee, committed, .. }, store) = (*closed, &cx.batch_store);
        let carrier = |(id, is_far)| Carrier { id, is_far, load: store.carried(id) };
        self.carriers.advance(open, closed.carriers(cx).into_iter().map(carrier).collect());
        self.intake.advance();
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
        let at = cx.fx.now;
        let [longest_wait, unsent_wait] = [oldest, self.pending.unsent_since()]
            .map(|since| since.map_or(Duration::ZERO, |since| at.saturating_sub(since)));
        let waiting = committed.and(cx.lane()).map(|_| all + waiting(cx));
        let has_leftovers = closed.has_leftovers(cx);
        if let Some(waiting) = waiting {
            self.credit.note_waiting(at, waiting, has_leftovers || cx.is_backlogged());
        }
        let own = settled.taken;
        let taken = Taken {
            at,
            own,
            all,
            held,
            longest_wait,
            unsent_wait,
            waiting,
            has_leftovers,
            delivered,
        };
        let place = Place {
            block_time: cx.pacemaker.block,
            lanes: committee.members.len(),
            share: committee.weight_of(cx.lane()).0 as f64 / committee.total_weight().0 as f64,
            copies: cx.lane().map_or(1, |_| cx.columns.length()),
            // A relay writes far more for its column than any lane may, so a lane's own limit is enough.
            least_window: match cx.columns.has_relays() && cx.lane().is_some() {
                true => cx.limits.lane() * cx.columns.length(),
                false => 0,
            },
        };
        self.credit.note_block(taken, place);
        if settled.tally != Tally::default() {
            cx.fx.event(Event::Paid(settled.tally));
        }
        if self.credit.pace().is_some() {
            cx.fx.event(Event::Overloaded);
        }
    }

    /// Each tick leaves a queue for a moment, so only one that lasts counts.
    pub fn observe_links(&mut self, committee: &Committee, cut: Height, cx: &Context) {
        let lately = cx.fx.now.saturating_sub(overdue_after(cx.pacemaker.block) / 2);
        let (is_backed_up, is_overdue) = queues::observe(lately, committee, cut, cx);
        self.credit.uplink.observe(is_backed_up, is_overdue);
        self.credit.note_waiting(cx.fx.now, waiting(cx), cx.is_backlogged());
    }

    /// The next batch of transfers, which may be empty.
    pub fn fill(&mut self, lane: ValidatorId, tick: Tick, cx: &Context) -> Arc<Batch> {
        let most = if cx.batch_store.has_room(lane, cx.limits) { cx.limits.transfers() } else { 0 };
        let room = most.min(self.credit.uplink.room_of_tick(tick.part) / cx.columns.length());
        let (own, carried) = self.pending.take_for_batch(room);
        let transfers = [own.transfers(), carried.transfers()].into_iter().flatten().collect();
        let batch =
            Arc::new(Batch::new(lane, tick.cut, Bundle { controls: Vec::new(), transfers }));
        self.pending.note_sent(batch.clone(), own);
        batch
    }

    /// The batches of a far, slow or badly linked validator miss block after block, so a peer's lane then
    /// carries them too (journal/bugs/lane-that-blocks-miss.md). If the cause may be an overload, that is
    /// only the first transfer of each.
    pub fn note_sent(&mut self, batch: &Batch, cx: &mut Context) {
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

    pub fn grant(&self, now: Duration) -> Grant {
        self.credit.grant(now)
    }
}

fn arrival(cx: &Context) -> Arrival {
    let is_after_cut = cx.fx.now + cx.lead > cx.pacemaker.due;
    Arrival { at: cx.fx.now, due: cx.core.height() + u64::from(is_after_cut) }
}

/// The batches of all lanes that wait for a block, but for those that leaders would leave out.
fn waiting(cx: &Context) -> Load {
    let waiting = cx.batch_store.waiting().filter(|it| !cx.health.is_distrusted(it.lane()));
    waiting.map(|batch| Load::of_batch(batch)).sum()
}

/// The first transfers of `batch` until they take `room` bytes, and at least one, with its control messages.
fn start_of(batch: &Batch, room: usize) -> Bundle {
    let mut bytes = 0;
    let fits = |transfer: &&Transfer| {
        let had_room = bytes <= room;
        bytes += size(transfer);
        had_room
    };
    let transfers = batch.transfers.iter().take_while(fits).cloned().collect();
    Bundle { controls: batch.controls.clone(), transfers }
}
