//! Where each transfer of this node's clients is, until a block takes it (journal/credit.md).
//!
//! A transfer is in one place at a time: in line here, in a batch of this lane, or passed to one peer. It
//! gets back in line only once that batch or pass is dead, and the oldest go first.

mod line;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use hashbrown::HashSet;
use keyturn_chain::{AccountId, Height, Transfer, ValidatorId};
use keyturn_ledger::{Batch, Block};

pub use self::line::{Arrival, Parcel};
use self::line::{Entry, Line, entries};
use crate::credit::{Load, Pace};
use crate::{BatchStore, Limits, OfferName};

/// To whom transfers are passed, and when.
#[derive(Debug, Clone, Copy)]
pub struct Passing {
    pub peer: ValidatorId,
    /// The open height when they leave.
    pub left_at: Height,
    /// The height whose block should hold them. A node with no lane gets no batches, and cannot tell.
    pub due: Option<Height>,
}

#[derive(Debug)]
struct Pass {
    passing: Passing,
    first: Option<OfferName>,
    /// Whether the peer's lane has held any transfers since, which may be these.
    is_answered: bool,
    entries: Vec<Entry>,
}

#[derive(Debug, Default)]
pub struct Pending {
    open: Height,
    /// That of a batch, in heights.
    life: u64,
    /// What has been sent before, and what has not.
    again: Line,
    fresh: Line,
    /// What may not leave yet, and until when the transfers before it have used up the pace.
    held_back: Line,
    pace: Option<Pace>,
    paced_until: Duration,
    /// What peers have passed, each with the open height when it came. They send again what is lost.
    carried: VecDeque<(Height, Line)>,
    sent: Vec<(Arc<Batch>, Vec<Entry>)>,
    passes: Vec<Pass>,
    /// What blocks have taken since the last height opened.
    taken: Load,
    tally: Tally,
}

/// What has become of this node's clients' payments at one height.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Tally {
    /// Those that the block holds in this node's lane and in peers', by whether they have missed no block,
    /// one, or more.
    pub in_own_lane: [usize; 3],
    pub passed: [usize; 3],
    /// Those that got back in line.
    pub expired: usize,
    pub lost_by_peers: usize,
    pub declined: usize,
}

/// What has become of the transfers at the end of a height.
#[derive(Debug, Default)]
pub struct Settled {
    pub taken: Load,
    /// The peers that have lost what they were passed.
    pub losers: Vec<ValidatorId>,
    pub tally: Tally,
}

fn payments(entries: &[Entry]) -> usize {
    entries.iter().map(|it| it.transfer.order.member_count()).sum()
}

/// Counts what the block at `height` has taken, and returns its load.
fn count(taken: impl Iterator<Item = Entry>, height: Height, by_misses: &mut [usize; 3]) -> Load {
    let note = |it: Entry| {
        by_misses[height.since(it.came.due).min(2) as usize] += it.transfer.order.member_count();
        it.load
    };
    taken.map(note).sum()
}

fn names<'a>(batches: impl Iterator<Item = &'a Arc<Batch>>) -> HashSet<OfferName> {
    batches.flat_map(|batch| &batch.transfers).map(OfferName::of).collect()
}

impl Pending {
    /// Takes what this node's clients send. Admission bounds it.
    pub fn offer(&mut self, transfers: Vec<Transfer>, came: Arrival, limits: Limits) {
        self.release(came.at, self.pace);
        let room = (2 * limits.block).saturating_sub(self.fresh.bytes);
        self.held_back.extend(entries(transfers, came), room);
        self.release(came.at, self.pace);
    }

    /// Lets new transfers get in line, at this pace from `now` on, or else at once.
    pub fn release(&mut self, now: Duration, pace: Option<Pace>) {
        self.pace = pace;
        let is_due = |until| pace.is_none() || until <= now;
        while let Some(entry) = self.held_back.entries.pop_front_if(|_| is_due(self.paced_until)) {
            self.held_back.bytes -= entry.load.bytes;
            self.paced_until =
                pace.map_or(now, |it| it.after(self.paced_until, entry.came.at, entry.load));
            self.fresh.extend([entry], usize::MAX);
        }
    }

    /// Takes what has had no outcome for some blocks. Most of that is just slow. Only what this node has
    /// lost sight of gets in line again: what a full block has dropped, or sync has hidden. Returns the
    /// peers that were passed any of that.
    pub fn remind(
        &mut self,
        mut transfers: Vec<Transfer>,
        came: Arrival,
        limits: Limits,
    ) -> Vec<ValidatorId> {
        let reminded = HashSet::<_>::from_iter(transfers.iter().map(OfferName::of));
        let mut losers = Vec::new();
        for Pass { passing, entries, .. } in &mut self.passes {
            if passing.due.is_none() && passing.left_at + self.life <= self.open {
                let before = entries.len();
                entries.retain(|it| !reminded.contains(&it.name()));
                losers.extend((entries.len() < before).then_some(passing.peer));
            }
        }
        let known = HashSet::<_>::from_iter(self.all().map(Entry::name));
        transfers.retain(|it| !known.contains(&OfferName::of(it)));
        self.again.extend(entries(transfers, came), 2 * limits.block);
        losers
    }

    fn all(&self) -> impl Iterator<Item = &Entry> {
        let sent = self.sent.iter().flat_map(|(_, entries)| entries);
        let passed = self.passes.iter().flat_map(|it| &it.entries);
        let lines = [&self.again, &self.fresh, &self.held_back];
        lines.into_iter().flat_map(|line| &line.entries).chain(sent).chain(passed)
    }

    /// All that no block has taken yet, and since when the oldest of that waits.
    pub fn held(&self) -> (Load, Option<Duration>) {
        (self.all().map(|it| it.load).sum(), self.all().map(|it| it.came.at).min())
    }

    /// Since when the oldest waits that has never been sent or passed.
    pub fn unsent_since(&self) -> Option<Duration> {
        self.fresh.entries.front().or(self.held_back.entries.front()).map(|it| it.came.at)
    }

    /// Forgets what no client waits for any longer.
    pub fn withdraw(&mut self, names: Vec<OfferName>) {
        if self.all().next().is_some() {
            let names = HashSet::<_>::from_iter(names);
            let answered = self.forget(|it| names.contains(&it.name()));
            self.taken = self.taken + answered;
        }
    }

    /// What the `rekeyed` accounts signed before is now worthless, and dear to verify. Admission verifies
    /// it anew and offers it again.
    pub fn void(&mut self, rekeyed: &BTreeSet<AccountId>) {
        if !rekeyed.is_empty() {
            let is_void = |it: &Entry| rekeyed.contains(&it.transfer.order.sender);
            self.forget(is_void);
            self.carried.iter_mut().for_each(|(_, line)| line.retain(|it| !is_void(it)));
        }
    }

    /// Returns the part that had been sent.
    fn forget(&mut self, is_over: impl Fn(&Entry) -> bool) -> Load {
        self.again.retain(|it| !is_over(it));
        self.fresh.retain(|it| !is_over(it));
        self.held_back.retain(|it| !is_over(it));
        let sent = self.sent.iter_mut().map(|(_, entries)| entries);
        let left = sent.chain(self.passes.iter_mut().map(|it| &mut it.entries));
        left.flat_map(|entries| entries.extract_if(.., |it| is_over(it))).map(|it| it.load).sum()
    }

    /// Takes what a peer has passed.
    pub fn carry(&mut self, transfers: Vec<Transfer>, limits: Limits) {
        let room = limits.lane().saturating_sub(self.carried_bytes());
        if self.carried.back().is_none_or(|(height, _)| *height != self.open) {
            self.carried.push_back((self.open, Line::default()));
        }
        let (_, line) = self.carried.back_mut().expect("it has just been added");
        line.extend(entries(transfers, Arrival::default()), line.bytes + room);
    }

    pub fn carried_bytes(&self) -> usize {
        self.carried.iter().map(|(_, line)| line.bytes).sum()
    }

    /// The transfers of the next batch, until they take `room` bytes: this node's own, and those that it
    /// carries. Each kind has half of the room, and what the other leaves.
    pub fn take_for_batch(&mut self, room: usize) -> (Parcel, Parcel) {
        let (mut own, mut carried) = (Parcel::default(), Parcel::default());
        let mut own_room = room - self.carried_bytes().min(room / 2);
        self.again.take(&mut own_room, &mut own.0);
        self.fresh.take(&mut own_room, &mut own.0);
        let mut room = room.saturating_sub(own.bytes());
        self.carried.iter_mut().for_each(|(_, line)| line.take(&mut room, &mut carried.0));
        (own, carried)
    }

    pub fn note_sent(&mut self, batch: Arc<Batch>, Parcel(entries): Parcel) {
        self.sent.extend((!entries.is_empty()).then_some((batch, entries)));
    }

    /// The bytes that may be passed, if the lane sends `keeps` bytes in its next tick.
    pub fn excess(&self, keeps: usize, limits: Limits) -> usize {
        let spare = self.again.entries.range(self.staying(keeps, limits)..);
        let fresh = self.fresh.bytes.saturating_sub(keeps.saturating_sub(self.again.bytes));
        fresh + spare.map(|it| it.load.bytes).sum::<usize>()
    }

    /// How many of those that have been sent before stay in this node's own lane: the oldest, so that no
    /// peer can censor them. After many peers have died at once, the rest would wait there for many blocks.
    fn staying(&self, keeps: usize, limits: Limits) -> usize {
        let mut room = if keeps == 0 { 0 } else { limits.share };
        if self.again.bytes <= room {
            return self.again.entries.len();
        }
        let fits = |it: &&Entry| {
            let had_room = room > 0;
            room = room.saturating_sub(it.load.bytes);
            had_room
        };
        self.again.entries.iter().take_while(fits).count()
    }

    /// The oldest transfers that may be passed, until they take `room` bytes. The newest stay, since a
    /// tick may be too near for another hop.
    pub fn take_to_pass(&mut self, mut room: usize, keeps: usize, limits: Limits) -> Parcel {
        let (mut parcel, staying) = (Parcel::default(), self.staying(keeps, limits));
        let stay = Vec::from_iter(self.again.entries.drain(..staying));
        self.again.take(&mut room, &mut parcel.0);
        stay.into_iter().rev().for_each(|it| self.again.entries.push_front(it));
        self.fresh.take(&mut room, &mut parcel.0);
        parcel
    }

    pub fn note_passed(&mut self, passing: Passing, Parcel(entries): Parcel) {
        let first = entries.first().map(Entry::name);
        self.passes.push(Pass { passing, first, is_answered: false, entries });
    }

    /// Takes back the pass that begins with `first`, for which `peer` has no room. Says whether there is one.
    pub fn on_declined(&mut self, peer: ValidatorId, first: OfferName) -> bool {
        let is_it = |it: &Pass| it.passing.peer == peer && it.first == Some(first);
        let Some(at) = self.passes.iter().position(is_it) else { return false };
        let Pass { entries, .. } = self.passes.remove(at);
        self.tally.declined += payments(&entries);
        self.line_up_again(entries);
        true
    }

    /// Takes back all that `peer` was passed.
    pub fn take_back(&mut self, peer: ValidatorId) {
        let passes = self.passes.extract_if(.., |it| it.passing.peer == peer);
        let entries = Vec::from_iter(passes.flat_map(|it| it.entries));
        self.tally.lost_by_peers += payments(&entries);
        self.line_up_again(entries);
    }

    fn line_up_again(&mut self, entries: Vec<Entry>) {
        if !entries.is_empty() {
            self.again.extend(entries, usize::MAX);
            self.again.entries.make_contiguous().sort_by_key(|it| it.came.at);
        }
    }

    /// Opens a height, once `store` has. `committed` is the block below it, if this node has that, and a
    /// peer `has_voted` if it took part in deciding it.
    pub fn advance(
        &mut self,
        open: Height,
        committed: Option<&Block>,
        store: &BatchStore,
        has_voted: impl Fn(ValidatorId) -> bool,
    ) -> Settled {
        (self.open, self.life) = (open, store.life());
        self.carried.retain(|(came_at, line)| line.bytes > 0 && *came_at + store.life() >= open);
        let named = committed.iter().flat_map(|block| &block.batches);
        let named = BTreeMap::from_iter(named.map(|it| (it.hash, it.lane)));
        let (mut taken, mut tally) = (take(&mut self.taken), take(&mut self.tally));
        let (mut losers, mut lost) = (Vec::new(), Vec::new());
        let waits =
            |batch: &Batch| store.waiting_in(batch.lane()).any(|it| it.hash() == batch.hash());
        for (batch, entries) in self.sent.extract_if(.., |(batch, _)| !waits(batch)) {
            if named.contains_key(&batch.hash()) {
                taken = taken + count(entries.into_iter(), open.back(1), &mut tally.in_own_lane);
            } else if committed.is_some() {
                lost.extend(entries);
            }
        }
        tally.expired = payments(&lost);
        let (mut lanes, next) = (BTreeMap::new(), store.tempo.heights(1));
        for pass in &mut self.passes {
            let Passing { peer, due, .. } = &mut pass.passing;
            // A block that came by sync may have held anything.
            due.take_if(|_| committed.is_none());
            let (peer, Some(due)) = (*peer, *due) else { continue };
            let (in_block, waiting) = lanes.entry(peer).or_insert_with(|| {
                let of_peer = named.iter().filter(|(_, lane)| **lane == peer);
                (
                    names(of_peer.filter_map(|(hash, _)| store.get(hash))),
                    names(store.waiting_in(peer)),
                )
            });
            let done = pass.entries.extract_if(.., |it| in_block.contains(&it.name()));
            taken = taken + count(done, open.back(1), &mut tally.passed);
            pass.is_answered |= store.is_loaded(peer);
            // A peer that has died cannot vouch for its last batches.
            let is_silent = !store.has_cut(peer, due.min(open.back(next))) && !has_voted(peer);
            let is_overdue = open >= due + if pass.is_answered { store.life() + 1 } else { next };
            // A liar could put them in batch after batch that only this node gets.
            let is_last = open > due + store.life() + 1;
            let is_dead = |it: &mut Entry| {
                is_silent || is_last || (is_overdue && !waiting.contains(&it.name()))
            };
            let before = lost.len();
            lost.extend(pass.entries.extract_if(.., is_dead));
            losers.extend((lost.len() > before && is_overdue).then_some(peer));
        }
        self.passes.retain(|it| !it.entries.is_empty());
        tally.lost_by_peers += payments(&lost) - tally.expired;
        self.line_up_again(lost);
        Settled { taken, losers, tally }
    }
}
