//! Transfers that wait for a node, and the pace at which they are let go during and after a halt.
//!
//! Each node would take thousands at once. Together that is one block so large that its rounds time
//! out, so the backlog goes through a window that follows how timely blocks are
//! (journal/failover.md). Once blocks commit again, new transfers pass it by: they are few beside it,
//! and would all be late behind it. They queue behind a backlog that lasts, or an overload would starve that.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Size, TicketId};

/// In units of one classical payment.
const FIRST_WINDOW: f64 = 12_288.0;
const LEAST_WINDOW: f64 = 4096.0;
/// A signature of this many bytes costs nodes about as much as a classical payment.
const BYTES_PER_UNIT: usize = 400;
/// A gap between commits of at most this many block times is timely, and beyond the second is late.
const TIMELY: f64 = 1.25;
const LATE: f64 = 2.0;
/// For how long, while blocks commit, new transfers may pass those that wait.
const PASSING: Duration = Duration::from_secs(10);
const GROWTH: f64 = 1.25;
const CUT: f64 = 0.9;

#[derive(Debug, Default)]
pub(super) struct Backlog {
    /// With their weights, oldest first.
    waiting: BTreeMap<TicketId, usize>,
    /// The weight of all other open transfers.
    under_way: usize,
    /// The first transfer that is submitted after the last outage, and the part of `under_way` that
    /// is from it on. That part is not held to the window.
    fresh: Option<(TicketId, usize)>,
    /// The most that may be under way, from the start of a halt or an outage until the backlog is gone.
    window: Option<f64>,
    /// For how long blocks have committed with some transfers waiting.
    waited: Duration,
}

fn weight(size: Size) -> usize {
    size.payments + size.bytes / BYTES_PER_UNIT
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Whether a new transfer must queue behind those that wait.
    pub fn is_paced(&self) -> bool {
        (self.window.is_some() && self.fresh.is_none())
            || (self.waited > PASSING && !self.is_empty())
    }

    pub fn open(&mut self, id: TicketId, size: Size) {
        self.count(id, |under_way| *under_way += weight(size));
    }

    pub fn close(&mut self, id: TicketId, size: Size) {
        if self.waiting.remove(&id).is_none() {
            self.count(id, |under_way| *under_way -= weight(size));
        }
    }

    pub fn park(&mut self, id: TicketId, size: Size) {
        self.count(id, |under_way| *under_way -= weight(size));
        self.waiting.insert(id, weight(size));
    }

    pub fn has_next(&self) -> bool {
        let paced = self.under_way - self.fresh.map_or(0, |(_, fresh)| fresh);
        !self.is_empty() && self.window.is_none_or(|window| (paced as f64) < window)
    }

    pub fn take_next(&mut self) -> TicketId {
        let (id, weight) = self.waiting.pop_first().expect("one waits");
        self.count(id, |under_way| *under_way += weight);
        id
    }

    fn count(&mut self, id: TicketId, change: impl Fn(&mut usize)) {
        change(&mut self.under_way);
        self.fresh.iter_mut().filter(|(first, _)| *first <= id).for_each(|(_, it)| change(it));
    }

    pub fn note_outage(&mut self) {
        self.window.get_or_insert(FIRST_WINDOW);
        (self.fresh, self.waited) = (None, Duration::ZERO);
    }

    /// No transfer so far has an id as high as `next`.
    pub fn note_commit(&mut self, gap: Duration, block_time: Duration, next: TicketId) {
        self.fresh.get_or_insert((next, 0));
        self.waited = if self.is_empty() { Duration::ZERO } else { self.waited + block_time };
        let change = match gap.div_duration_f64(block_time) {
            ..=TIMELY => GROWTH,
            ..=LATE => 1.0,
            _ => CUT,
        };
        let window = self.window.filter(|_| !self.is_empty());
        self.window = window.map(|window| (window * change).max(LEAST_WINDOW));
    }
}
