//! Holds the transfers that this node sends to what its links carry (journal/bugs/one-thin-link.md).
//!
//! A proposal leaves behind the batches that it names, and a vote behind all that the kernel has taken.
//! So what the links cannot take soon must wait in the lane, where it delays nothing else.
//!
//! Kernels and routers hide what they hold, so only a block shows that transfers have arrived. A node
//! has at most a *window* of them under way: sent, and in no block yet. The links' queues serve only to
//! tell whether a delay is the links' fault. A byte counts once for each peer that it is written to.

use keyturn_mempool::BATCH_LIFE;
use keyturn_mempool::credit::Fate;

/// What a node may have under way before blocks have shown what its links carry. It takes 7 s at
/// 5 Mbit/s, and lets the lanes together fill a block of this size.
const FIRST_WINDOW_BYTES: usize = 4 << 20;
/// The same on the thinnest links. It takes half a second at 1 Mbit/s.
const LEAST_WINDOW_BYTES: usize = 64 << 10;
/// A window has room for what arrives in this many block times. In an overload a block takes two or
/// three of them, and verifiers idle unless the next block's batches are there too.
const WINDOW_BLOCKS: f64 = 5.0;
/// Losses keep a window at its least for this many blocks after a queue. Hidden buffers have drained by
/// then, so it grows until a queue shows again.
const QUEUE_MEMORY_BLOCKS: u64 = 16;
/// A lane passes nothing after a block that took this many block times. The quorum may have waited for
/// a thin link, which passed transfers would cross twice.
const TOO_SLOW_TO_PASS: f64 = 2.0;

/// What a new block shows of the transfers that were under way.
#[derive(Debug, Clone, Copy)]
pub struct Progress {
    /// The bytes that have arrived, and those that still may.
    pub arrived: usize,
    pub under_way: usize,
    pub slowest: Fate,
    /// How many times as long as a timely block this one took, and at least 1.
    pub slowness: f64,
}

#[derive(Debug)]
pub struct Outflow {
    window: usize,
    under_way: usize,
    /// That of the last block.
    slowness: f64,
    /// Whether the open block has been overdue, or is to bring transfers that missed the last one.
    is_late: bool,
    /// Whether the links have been backed up at this height, and whether its block was then overdue.
    was_backed_up: bool,
    is_clogged: bool,
    /// For how many more blocks with the least window a loss is laid to the links, since a queue has shown.
    suspect_for: u64,
    /// For how many more blocks transfers may be under way that left before the window last halved.
    draining_for: u64,
}

impl Default for Outflow {
    fn default() -> Self {
        Self {
            window: FIRST_WINDOW_BYTES,
            under_way: 0,
            slowness: 0.0,
            is_late: false,
            was_backed_up: false,
            is_clogged: false,
            suspect_for: 0,
            draining_for: 0,
        }
    }
}

impl Outflow {
    pub fn observe(&mut self, is_backed_up: bool, is_overdue: bool) {
        self.is_late |= is_overdue;
        self.was_backed_up |= is_backed_up;
        self.is_clogged |= is_backed_up && is_overdue;
    }

    /// Opens a height. The window halves if the links have held up the last block or lost transfers.
    /// Otherwise it follows the rate at which they arrive, with care if the links are near their limit.
    pub fn advance(&mut self, progress: Progress) {
        let Progress { arrived, under_way, slowest, slowness } = progress;
        // A narrow window fits into the kernel's buffers, where no queue shows.
        let are_links_suspect = self.was_backed_up || self.is_narrowed();
        // But losses that go on with no queue and the least window have another cause.
        let is_least = self.window <= LEAST_WINDOW_BYTES;
        self.suspect_for = match self.was_backed_up {
            true => QUEUE_MEMORY_BLOCKS,
            false => self.suspect_for.saturating_sub(is_least.into()),
        };
        let have_links_lost = slowest == Fate::Lost && are_links_suspect && self.suspect_for > 0;
        let is_draining = self.draining_for > 0;
        self.draining_for = self.draining_for.saturating_sub(1);
        self.window = if self.is_clogged || (have_links_lost && !is_draining) {
            self.draining_for = if under_way > 0 { BATCH_LIFE } else { 0 };
            LEAST_WINDOW_BYTES.max(self.window.min(arrived + under_way) / 2)
        } else if have_links_lost {
            self.window
        } else {
            // A quick block after a slow one holds what has been under way during both.
            let needed = WINDOW_BLOCKS * arrived as f64 / slowness.max(self.slowness);
            let step = self.window / 8;
            let most = match (are_links_suspect, self.is_late || slowest == Fate::Late) {
                (false, _) => usize::MAX,
                (true, false) => self.window + step.max(arrived),
                (true, true) => self.window + step,
            };
            FIRST_WINDOW_BYTES.max(needed as usize).clamp(self.window - step, most)
        };
        (self.under_way, self.slowness) = (under_way, slowness);
        self.is_late = slowest != Fate::Timely;
        (self.was_backed_up, self.is_clogged) = (false, false);
    }

    /// Whether transfers have lately been too much for the links.
    pub fn is_narrowed(&self) -> bool {
        self.window < FIRST_WINDOW_BYTES
    }

    pub fn under_way(&self) -> usize {
        self.under_way
    }

    /// The bytes that may be sent now. An overdue block has backed-up links to itself.
    pub fn room(&self) -> usize {
        if self.is_clogged { 0 } else { self.window.saturating_sub(self.under_way) }
    }

    /// The same for a tick that covers this `part` of a block time. A narrow window is spread over a
    /// batch's life. In one batch it would miss its block as a whole, and leave the links idle after it.
    pub fn room_of_tick(&self, part: f64) -> usize {
        let part = if self.is_narrowed() { part / BATCH_LIFE as f64 } else { 1.0 };
        self.room().min((self.window as f64 * part) as usize)
    }

    pub fn note_sent(&mut self, bytes: usize) {
        self.under_way += bytes;
    }

    /// The bytes that a lane may pass now over a link that has `room`. They take no
    /// room in the window, so they go only while the links have plenty.
    pub fn room_to_pass(&self, room: usize) -> usize {
        let is_tight = self.is_clogged || self.is_narrowed() || self.slowness > TOO_SLOW_TO_PASS;
        if is_tight { 0 } else { room }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: usize = FIRST_WINDOW_BYTES;

    /// Ends a height at which so many bytes `arrived`, and gives the room of the next.
    fn commit(outflow: &mut Outflow, arrived: usize, slowest: Fate, slowness: f64) -> usize {
        outflow.advance(Progress { arrived, under_way: 0, slowest, slowness });
        outflow.room()
    }

    #[test]
    fn the_window_follows_the_rate_at_which_blocks_take_transfers_however_idle_the_links_look() {
        let mut outflow = Outflow::default();
        outflow.note_sent(FIRST);
        assert_eq!(outflow.room(), 0);
        assert_eq!(commit(&mut outflow, FIRST, Fate::Timely, WINDOW_BLOCKS), FIRST);
        assert_eq!(commit(&mut outflow, FIRST, Fate::Timely, 1.0), FIRST);
        assert_eq!(commit(&mut outflow, FIRST, Fate::Timely, 1.0), 5 * FIRST);
    }

    #[test]
    fn an_overdue_block_has_the_links_to_itself_and_the_window_recovers_afterwards() {
        let mut outflow = Outflow::default();
        outflow.observe(true, true);
        outflow.observe(false, true);
        assert_eq!(outflow.room(), 0);
        assert_eq!(commit(&mut outflow, FIRST, Fate::Timely, 3.0), FIRST / 2);
        assert_eq!(outflow.room_to_pass(7), 0);
        assert_eq!(commit(&mut outflow, FIRST / 2, Fate::Timely, 1.0), FIRST);
        assert_eq!(outflow.room_to_pass(7), 7);
    }

    #[test]
    fn a_narrow_window_recovers_though_losses_go_on_with_no_queue() {
        let mut outflow = Outflow::default();
        outflow.observe(true, true);
        let rooms = Vec::from_iter((0..60).map(|_| commit(&mut outflow, 1000, Fate::Lost, 1.0)));
        assert_eq!((rooms[0], rooms[59]), (LEAST_WINDOW_BYTES, FIRST));
    }

    #[test]
    fn the_batches_of_one_window_halve_it_only_once() {
        let mut outflow = Outflow::default();
        let lost = Progress { arrived: 0, under_way: FIRST, slowest: Fate::Lost, slowness: 1.0 };
        let windows = [(); 4].map(|()| {
            outflow.observe(true, false);
            outflow.advance(lost);
            outflow.window
        });
        assert_eq!(windows, [FIRST / 2, FIRST / 2, FIRST / 2, FIRST / 4]);
    }

    #[test]
    fn blocks_that_are_late_or_leave_transfers_out_for_another_cause_narrow_nothing() {
        let mut outflow = Outflow::default();
        outflow.observe(false, true);
        assert_eq!(outflow.room(), FIRST);
        assert_eq!(commit(&mut outflow, 0, Fate::Lost, 10.0), FIRST);
    }

    #[test]
    fn peers_that_read_slowly_narrow_nothing_while_blocks_take_the_transfers() {
        let mut outflow = Outflow::default();
        outflow.observe(true, false);
        assert_eq!(outflow.room(), FIRST);
        assert_eq!(commit(&mut outflow, FIRST, Fate::Timely, 1.0), 2 * FIRST);
    }
}
