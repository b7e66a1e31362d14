//! How much a node may have between its clients and a block (journal/credit.md).
//!
//! All nodes together may hold one [`Budget`], which keeps their payments from waiting too long. A node's
//! *credit* is the part of that which it has of all that is sent, and at least its weight's share. Every
//! node sees all lanes' batches, so this needs no message, and a busy node gets what quiet ones leave.
//!
//! Admission refuses what is beyond the credit. The lane sends all that admission takes, as fast as its
//! links have shown that they can take it. If that is too slow, a budget of its own holds the credit down.

mod budget;
mod load;
mod recent;
#[cfg(test)]
mod tests;
mod uplink;

use std::time::Duration;

use self::budget::Budget;
pub use self::load::Load;
use self::recent::{Recent, WAIT};
use self::uplink::Uplink;
pub use self::uplink::{Delivered, Fate};

/// However small blocks are, the network is trusted with this many bytes.
const LEAST_PRIOR: usize = 16 << 20;

/// What admission goes by.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Grant {
    /// The most that it may hold.
    pub credit: Load,
    /// Whether old transfers still wait here while blocks take what this node sends. Their turn will come.
    pub is_working_off: bool,
}

impl Default for Grant {
    /// Until a height has opened.
    fn default() -> Self {
        Self { credit: Load { bytes: LEAST_PRIOR, work: WAIT / 8 }, is_working_off: false }
    }
}

/// How fast a node may send new transfers: so much `load` in so much `time`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Pace {
    pub load: Load,
    pub time: Duration,
}

impl Pace {
    /// Until when it is used up by a transfer that `came` then, if those before it had used it `until` then.
    /// A little of what goes unused is saved, since transfers come in groups.
    pub fn after(self, until: Duration, came: Duration, load: Load) -> Duration {
        let begins = until.max(came.saturating_sub(self.time / 8));
        begins + self.time.mul_f64(load.part_of(self.load).min(1.0))
    }
}

/// What a new block shows.
#[derive(Debug, Clone, Copy)]
pub struct Taken {
    pub at: Duration,
    /// What it holds of this node's clients, in any lane, and of all nodes' clients. A block that sync has
    /// brought says nothing of the others.
    pub own: Load,
    pub all: Option<Load>,
    /// What this node held when the block came, how long the oldest of that had waited, and the oldest
    /// that had not left its lane.
    pub held: Load,
    pub longest_wait: Duration,
    pub unsent_wait: Duration,
    /// Whether it has left out many batches that were sent in good time.
    pub has_leftovers: bool,
    pub delivered: Delivered,
}

/// A node's place in the open height's committee.
#[derive(Debug, Clone, Copy, Default)]
pub struct Place {
    pub block_time: Duration,
    pub block_bytes: usize,
    pub cores: u32,
    pub lanes: usize,
    /// Its part of the weight, if it has a lane.
    pub share: Option<f64>,
    /// How many times it writes each byte that it sends.
    pub copies: usize,
    /// The bytes that it may have under way on links that have shown no fault.
    pub least_window: usize,
}

impl Place {
    /// What a network is trusted to carry in one wait before it has shown more or less: a full block, and
    /// what keeps a third of its cores busy.
    fn prior(self) -> Load {
        Load { bytes: self.block_bytes.max(LEAST_PRIOR), work: WAIT * self.cores / 3 }
    }

    /// What a block holds without taking longer for it. The network's budget is never less.
    fn light(self) -> Load {
        self.prior().times(1.0 / 8.0)
    }
}

#[derive(Debug, Default)]
pub struct Credit {
    recent: Recent,
    place: Place,
    of_all: Budget,
    of_own: Budget,
    grant: Grant,
    /// One wait after the network last held most of its budget.
    overloaded_until: Duration,
    /// What the chain takes in a block time.
    usual_block: Load,
    pub uplink: Uplink,
}

impl Credit {
    pub fn grant(&self) -> Grant {
        self.grant
    }

    /// In an overload, each block frees credit at all nodes at once, and their clients fill it at once.
    /// Sent as it comes, that would clog the links for the next block, and leave them idle for the one
    /// after. So a node spends its credit evenly, in a little less than the two blocks that a payment needs.
    pub fn pace(&self) -> Option<Pace> {
        let time = self.recent.cycle() * 7 / 4;
        self.is_overloaded().then_some(Pace { load: self.grant.credit, time })
    }

    fn is_overloaded(&self) -> bool {
        self.recent.last().is_some_and(|it| it.at < self.overloaded_until)
    }

    /// What the last block and the `waiting` batches leave of three quarters of the network's budget, as a
    /// part of the whole. The rest is for what has yet to leave its lane.
    fn spare(&self, waiting: Load) -> f64 {
        let last = self.recent.last().and_then(|it| it.all).unwrap_or_default();
        0.75 - (last + waiting).part_of(self.of_all.load())
    }

    pub fn usual_block(&self) -> Load {
        self.usual_block
    }

    /// Takes in what this node has `sent` or passed, and the batches of all lanes that are `waiting`.
    pub fn note_under_way(&mut self, sent: Load, waiting: Load) {
        let Some(last) = self.recent.last() else { return };
        let blocks = || self.recent.newest_first().take(2);
        let own = sent + blocks().map(|it| it.own).sum();
        let all = waiting + blocks().filter_map(|it| it.all).sum();
        // Bursts at many nodes seldom meet, and within a tick they use up what is spare.
        let spare = if self.is_overloaded() { 0.0 } else { self.spare(waiting).max(0.0) };
        let for_bursts = spare / (self.place.lanes as f64).sqrt();
        // A validator that is behind cannot tell what the others send.
        let part = last.all.map_or(0.0, |_| (own.part_of(all) + for_bursts).min(1.0));
        // The lightest have half of an equal share. A node with no lane has only its own budget to go by.
        let least = self.place.share.map_or(1.0, |it| it.max(0.5 / self.place.lanes as f64));
        self.grant.credit = self.of_all.load().times(part.max(least)).min(self.of_own.load());
    }

    /// The batches that the block has left are `waiting`. Call [`Self::note_under_way`] next.
    pub fn note_block(&mut self, block: Taken, waiting: Load, place: Place) {
        let is_light = block.all.unwrap_or(block.own).is_within(place.light());
        self.recent.push(block, is_light, place.block_time);
        let (recent, share) = (&self.recent, place.share.unwrap_or(0.0));
        let (wait, usual) = (recent.allowed_wait(), self.usual_block);
        let all_in = |time| recent.taken_in(time, |it| it.all.unwrap_or(usual).max(it.own));
        (self.place, self.usual_block) = (place, all_in(place.block_time));

        // All nodes go by the chain's wait. By its own, one with longer ways would lose to the others.
        // While batches queue, the chain loses nothing if there are fewer.
        let shown = all_in(if block.has_leftovers { wait * 3 / 4 } else { wait });
        let slack = wait.div_duration_f64(recent.wait());
        self.of_all.steer(slack, shown.max(place.light()), place.prior());
        if self.spare(waiting) < 0.0 {
            self.overloaded_until = block.at + wait;
        }

        // What has yet to leave the lane needs another block on top.
        let slack = (wait * 2 / 3).div_duration_f64(block.unsent_wait);
        if slack < 1.0 {
            self.of_own.lower_to(block.held);
        }
        let own = recent.taken_in(wait, |it| it.own);
        self.of_own.steer(slack, own, self.of_all.load().times(share.max(0.25)));

        let written = recent.written();
        let by_weight = all_in(recent.least_wait()).times(share * place.copies as f64);
        let least = place.least_window.max(2 * by_weight.bytes);
        self.uplink.note_block(block.delivered, written, least);
        self.grant.is_working_off =
            block.longest_wait > recent.least_wait() && own.bytes > 0 && written > 0;
    }
}
