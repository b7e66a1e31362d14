//! Decides what of its clients' transfers this node sends, passes or refuses (journal/credit.md).
//!
//! [`Ticks`](super::ticks::Ticks) says when a batch leaves, and this says what is in it.

mod by_credit;
mod by_windows;
mod guest;
mod queues;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{AccountId, Committee, Height, Transfer, ValidatorId};
use keyturn_ledger::{Batch, Bundle};
use keyturn_mempool::credit::{Delivered, Fate, Grant};
use keyturn_mempool::{Controls, Intake, OfferName, size};

use self::by_credit::ByCredit;
use self::by_windows::ByWindows;
pub use self::queues::Queues;
use super::Context;
use super::tuning::{FALLING_BEHIND, Tuning, overdue_after, sync_delay};
use crate::effects::to;
use crate::{Block, Consensus, Peer, Task};

pub struct Flow {
    /// They need no credit.
    pub controls: Controls,
    intake: Intake,
    pub design: Box<dyn Design>,
}

/// The end of a height.
#[derive(Clone, Copy)]
pub struct Closed<'a> {
    pub open: Height,
    pub committee: &'a Committee,
    /// The block below the open height, unless sync has brought it.
    pub committed: Option<&'a Block>,
    pub expired: &'a [Arc<Batch>],
    pub rekeyed: &'a BTreeSet<AccountId>,
    pub took: Duration,
    /// How many blocks the chain is past the one that this node was waiting for.
    pub behind: u64,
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

/// What [`Tuning::credit`] chooses between.
pub trait Design: Send {
    /// Takes what this node's clients send, or what has had no outcome for some blocks.
    fn offer(&mut self, transfers: Vec<Transfer>, again: bool, cx: &Context);
    fn withdraw(&mut self, names: Vec<OfferName>);
    /// Sets room aside for so many bytes of a peer's transfers, if the next ticks have it.
    fn reserve(&mut self, bytes: usize, cx: &Context) -> bool;
    /// Takes what a peer has passed, once that is verified.
    fn carry(&mut self, transfers: Vec<Transfer>, cx: &Context);
    fn on_declined(&mut self, peer: ValidatorId, first: OfferName);
    fn advance(&mut self, closed: &Closed<'_>, cx: &Context);
    fn observe_links(&mut self, committee: &Committee, cut: Height, cx: &Context);
    /// Passes what the lane's next tick would not send. A node with no lane passes all, and `controls` too.
    fn pass(&mut self, next: Tick, controls: &mut Controls, cx: &mut Context);
    /// The next batch of transfers, which may be empty, and whether the coming leaders need it directly.
    fn fill(&mut self, lane: ValidatorId, tick: Tick, cx: &Context) -> (Arc<Batch>, bool);
    /// Call it for each batch that the lane sends.
    fn note_sent(&mut self, batch: &Batch, cx: &mut Context);
    /// What admission goes by, unless that measures a window of its own.
    fn grant(&self, now: Duration) -> Option<Grant>;
}

impl Flow {
    pub fn new(tuning: Tuning) -> Self {
        let design: Box<dyn Design> = match tuning.has_credit() {
            true => Box::<ByCredit>::default(),
            false => Box::<ByWindows>::default(),
        };
        Self { controls: Controls::default(), intake: Intake::default(), design }
    }

    pub fn offer(&mut self, bundle: Bundle, again: bool, cx: &Context) {
        self.controls.add(bundle.controls, cx.limits);
        if !bundle.transfers.is_empty() {
            self.design.offer(bundle.transfers, again, cx);
        }
    }

    /// Has what a peer passes verified, if this lane has room for it. If not, a peer that can be told so
    /// turns to another at once. Any other finds out when blocks go by.
    pub fn on_passed(&mut self, from: Peer, bundle: Bundle, cx: &mut Context) {
        if cx.lane().is_none() {
            return;
        }
        let is_admitted = self.intake.admits(from, &bundle, cx.limits);
        let has_room = is_admitted && self.design.reserve(size(&bundle.transfers), cx);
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

    pub fn carry(&mut self, bundle: Bundle, cx: &Context) {
        self.controls.add(bundle.controls, cx.limits);
        self.design.carry(bundle.transfers, cx);
    }

    pub fn advance(&mut self, closed: &Closed<'_>, cx: &Context) {
        self.intake.advance();
        self.design.advance(closed, cx);
    }
}

impl Closed<'_> {
    fn has_lost_own_batch(&self, cx: &Context) -> bool {
        self.expired.iter().any(|batch| Some(batch.lane()) == cx.lane())
    }

    /// What has become of the bytes that this node had `under_way`.
    fn delivered(&self, under_way: usize, cx: &Context) -> Delivered {
        let Some(lane) = cx.lane() else {
            // Its requests for blocks leave behind its passes, so the blocks are as late as those.
            let (block, way) = (cx.pacemaker.block, sync_delay(cx.peers.one_way()));
            let behind = self.behind.saturating_sub(way.div_duration_f64(block).round() as u64);
            let is_slow = self.took > overdue_after(block).mul_f64(FALLING_BEHIND) + way;
            let slowest = match behind + u64::from(is_slow) {
                0 => Fate::Timely,
                1 => Fate::Late,
                _ => Fate::Lost,
            };
            return Delivered { arrived: under_way, under_way: 0, slowest };
        };
        let (store, copies) = (&cx.batch_store, cx.columns.length());
        let slowest = if self.has_lost_own_batch(cx) {
            Fate::Lost
        } else if store.waiting_in(lane).any(|batch| store.is_on_last_try(batch)) {
            Fate::Late
        } else {
            Fate::Timely
        };
        let waiting: usize = store.waiting_in(lane).map(|batch| batch.bytes() as usize).sum();
        Delivered { arrived: copies * store.carried(lane), under_way: copies * waiting, slowest }
    }

    /// The peers that may be passed transfers, and whether each is far.
    fn carriers(&self, cx: &Context) -> Vec<(ValidatorId, bool)> {
        let reach = cx.tuning.reach(cx.peers.one_way());
        let is_fit = |id| cx.lane().is_none() || cx.health.is_sound(id);
        let fit = cx.peers.live(self.open).filter(|(id, _)| is_fit(*id));
        fit.map(|(id, round_trip)| (id, round_trip > reach)).collect()
    }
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
