//! Transfers that wait for a node, and the order and pace in which they are let go (journal/failover.md).
//!
//! The oldest goes first, so none starves. There is one exception. After a halt or an overload, new
//! transfers would all be late until the whole backlog is gone. So they pass it, for as long as they
//! leave it a good part of each block.
//!
//! Each node would take thousands at once. Together that is one block so large that its rounds time
//! out, and a queue at the nodes that no new transfer can pass. So such a backlog goes through a window.

use std::collections::{BTreeMap, VecDeque};

use super::{Size, TicketId};

/// In units of one classical payment.
const FIRST_WINDOW: f64 = 12_288.0;
const LEAST_WINDOW: f64 = 1024.0;
/// A signature of this many bytes costs nodes about as much as a classical payment.
const BYTES_PER_UNIT: usize = 400;
/// The blocks over which what is submitted is compared with what is answered.
const METERED_BLOCKS: usize = 4;
/// New transfers begin to pass if they are under the first share of what is answered, and cease to
/// at the second.
const PASSING_SHARES: (f64, f64) = (0.8, 0.9);
/// For about so many blocks a transfer is under way, if it meets no queue.
const SPARE_BLOCKS: f64 = 1.5;

/// How a block came, and what that does to the window.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Pace {
    Timely,
    Middling,
    Late,
    /// It is timely, but transfers queue at the nodes.
    Crowded,
}

#[derive(Debug, Default)]
pub(super) struct Backlog {
    /// Both have their weights, oldest first.
    waiting: BTreeMap<TicketId, usize>,
    under_way: BTreeMap<TicketId, usize>,
    waiting_weight: usize,
    /// The weight under way that counts against the window, which is all that does not pass.
    paced_weight: usize,
    /// From this transfer on, they pass the older ones.
    passing_from: Option<TicketId>,
    window: Option<f64>,
    /// The last blocks since an outage, and then the time since the newest.
    meter: VecDeque<Flow>,
    /// What a block answers while nodes are full.
    capacity: f64,
}

/// What happened between two commits.
#[derive(Debug, Clone, Copy, Default)]
struct Flow {
    submitted: usize,
    answered: usize,
}

fn weight(size: Size) -> usize {
    size.payments + size.bytes / BYTES_PER_UNIT
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Whether a transfer must queue here, even if a node has room.
    pub fn holds_back(&self, id: TicketId) -> bool {
        match self.passing_from.filter(|&first| first <= id) {
            Some(first) => self.waiting.range(first..id).next().is_some(),
            None => self.window.is_some() || self.waiting.range(..id).next().is_some(),
        }
    }

    pub fn open(&mut self, id: TicketId, size: Size) {
        self.meter.back_mut().into_iter().for_each(|now| now.submitted += weight(size));
        self.set_under_way(id, weight(size));
    }

    pub fn note_answer(&mut self, size: Size) {
        self.meter.back_mut().into_iter().for_each(|now| now.answered += weight(size));
    }

    /// Gives its weight.
    pub fn close(&mut self, id: TicketId) -> usize {
        if let Some(weight) = self.waiting.remove(&id) {
            self.waiting_weight -= weight;
            return weight;
        }
        let weight = self.under_way.remove(&id).expect("an open transfer waits or is under way");
        self.paced_weight -= if self.passes(id) { 0 } else { weight };
        weight
    }

    pub fn park(&mut self, id: TicketId) {
        let weight = self.close(id);
        self.waiting.insert(id, weight);
        self.waiting_weight += weight;
    }

    /// The transfer that is next to go, if any may.
    pub fn next(&self) -> Option<TicketId> {
        let passing = self.passing_from.and_then(|first| self.waiting.range(first..).next());
        let is_open = self.window.is_none_or(|window| (self.paced_weight as f64) < window);
        passing.or(self.waiting.first_key_value().filter(|_| is_open)).map(|(&id, _)| id)
    }

    pub fn release(&mut self, id: TicketId) {
        let weight = self.close(id);
        self.set_under_way(id, weight);
    }

    fn set_under_way(&mut self, id: TicketId, weight: usize) {
        self.under_way.insert(id, weight);
        self.paced_weight += if self.passes(id) { 0 } else { weight };
    }

    fn passes(&self, id: TicketId) -> bool {
        self.passing_from.is_some_and(|first| first <= id)
    }

    fn let_pass(&mut self, from: Option<TicketId>) {
        if std::mem::replace(&mut self.passing_from, from) != from {
            let paced = self.under_way.range(..from.unwrap_or(TicketId(u64::MAX)));
            self.paced_weight = paced.map(|(_, weight)| weight).sum();
        }
    }

    pub fn note_outage(&mut self) {
        self.window.get_or_insert(FIRST_WINDOW);
        self.let_pass(None);
        self.meter.clear();
    }

    /// No transfer so far has an id as high as `next`.
    pub fn note_commit(&mut self, pace: Pace, next: TicketId) {
        let ends_outage = self.meter.is_empty() && self.window.is_some();
        let change = match pace {
            Pace::Timely => 1.25,
            Pace::Middling => 1.0,
            Pace::Late => 0.9,
            Pace::Crowded => 0.5,
        };
        self.window = self.window.map(|window| (window * change).max(LEAST_WINDOW));
        if self.is_empty() {
            self.end_pacing();
        } else if ends_outage {
            self.let_pass(Some(next));
        } else if self.meter.len() == METERED_BLOCKS {
            self.choose_order(next);
        }
        self.meter.push_back(Flow::default());
        self.meter.drain(..self.meter.len().saturating_sub(METERED_BLOCKS));
    }

    fn end_pacing(&mut self) {
        self.window = None;
        self.let_pass(None);
    }

    fn choose_order(&mut self, next: TicketId) {
        let a_block = |of: fn(&Flow) -> usize| {
            self.meter.iter().map(of).sum::<usize>() as f64 / METERED_BLOCKS as f64
        };
        let (submitted, answered) = (a_block(|it| it.submitted), a_block(|it| it.answered));
        // While only the window holds transfers back, a block could have taken more.
        let is_window_full = self.next().is_none();
        self.capacity = if is_window_full { answered.max(self.capacity) } else { answered };
        let is_long = self.waiting_weight as f64 > answered;
        if submitted >= PASSING_SHARES.1 * self.capacity {
            return self.end_pacing();
        } else if submitted < PASSING_SHARES.0 * answered && is_long {
            self.let_pass(self.passing_from.or(Some(next)));
        }
        // Waits may be long at any load, and must not shrink the window below what blocks have room for.
        let spare = (self.capacity - submitted) * SPARE_BLOCKS;
        self.window = self.passing_from.map(|_| spare.max(self.window.unwrap_or(LEAST_WINDOW)));
    }
}
