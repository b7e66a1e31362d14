//! How much of its credit a lane may have on its links (journal/bugs/one-thin-link.md).
//!
//! What the links cannot take soon must wait in the lane, where it delays nothing else and does not expire.
//! Kernels and routers hide what they hold, so only a block shows that transfers have arrived. The links'
//! queues only tell whether a delay is the links' fault. A byte counts once for each peer that it is
//! written to.

use crate::BATCH_LIFE;

/// What may be under way before blocks have shown what the links carry. It takes 7 s at 5 Mbit/s.
const FIRST_BYTES: usize = 4 << 20;
/// The same on the thinnest links. It takes half a second at 1 Mbit/s.
const LEAST_BYTES: usize = 64 << 10;
/// Losses keep the least window for this many blocks after a queue. Hidden buffers have drained by then.
const QUEUE_MEMORY_BLOCKS: u64 = 16;

/// What a new block shows of the bytes that were under way.
#[derive(Debug, Clone, Copy, Default)]
pub struct Delivered {
    /// Those that have arrived, and those that still may.
    pub arrived: usize,
    pub under_way: usize,
    pub slowest: Fate,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Fate {
    #[default]
    Timely,
    /// They have missed a block.
    Late,
    /// They have missed so many that they must be sent again.
    Lost,
}

/// What the links have shown at the open height.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Queues {
    #[default]
    Clear,
    BackedUp,
    /// They were backed up while the block was overdue, which then has them to itself.
    Clogged,
}

/// The window of links that have held up a block or lost transfers.
#[derive(Debug, Clone, Copy)]
struct Ceiling {
    bytes: usize,
    /// For how many more blocks transfers may be under way that left before it last halved.
    draining_for: u64,
}

#[derive(Debug, Default)]
pub struct Uplink {
    /// The window of sound links: twice what blocks have lately taken in one wait, so that it can grow.
    earned: usize,
    ceiling: Option<Ceiling>,
    under_way: usize,
    queues: Queues,
    /// Whether the open block has been overdue, or is to bring transfers that missed the last one.
    is_late: bool,
    /// For how many more blocks with the least window a loss is laid to the links.
    suspect_for: u64,
}

impl Uplink {
    /// The bytes that may be under way.
    pub fn window(&self) -> usize {
        FIRST_BYTES.max(self.earned).min(self.ceiling.map_or(usize::MAX, |it| it.bytes))
    }

    /// The window, if the links have lately carried less than any lane may begin with.
    pub fn narrow_window(&self) -> Option<usize> {
        Some(self.window()).filter(|bytes| *bytes < FIRST_BYTES)
    }

    pub fn is_strained(&self) -> bool {
        self.queues == Queues::Clogged || self.narrow_window().is_some()
    }

    pub fn observe(&mut self, is_backed_up: bool, is_overdue: bool) {
        self.is_late |= is_overdue;
        if is_backed_up {
            self.queues =
                self.queues.max(if is_overdue { Queues::Clogged } else { Queues::BackedUp });
        }
    }

    /// The links have lately `carried` so much in one wait, and sound ones may have `least` under way.
    pub(super) fn note_block(&mut self, delivered: Delivered, carried: usize, least: usize) {
        let Delivered { arrived, under_way, slowest } = delivered;
        let (window, queues) = (self.window(), std::mem::take(&mut self.queues));
        // A narrow window fits into the kernel's buffers, where no queue shows. But losses that go on with
        // no queue and the least window have another cause.
        let is_suspect = queues > Queues::Clear || window < FIRST_BYTES;
        self.suspect_for = match queues {
            Queues::Clear => self.suspect_for.saturating_sub((window <= LEAST_BYTES).into()),
            _ => QUEUE_MEMORY_BLOCKS,
        };
        let have_lost = slowest == Fate::Lost && is_suspect && self.suspect_for > 0;
        let is_draining = self.ceiling.is_some_and(|it| it.draining_for > 0);
        self.ceiling = if queues == Queues::Clogged || (have_lost && !is_draining) {
            // What has expired was under way too. A far lane loses batches by its distance alone, and half
            // of the little that it has under way would then be less than its links are known to carry.
            let known = if queues == Queues::Clogged { 0 } else { 2 * carried };
            let used = self.under_way.max(arrived + under_way).max(known);
            let bytes = LEAST_BYTES.max(window.min(used) / 2);
            Some(Ceiling { bytes, draining_for: if under_way > 0 { BATCH_LIFE } else { 0 } })
        } else {
            let growth = match self.is_late || slowest == Fate::Late {
                _ if have_lost => 0,
                true => window / 8,
                false => arrived.max(window / 8),
            };
            self.ceiling.filter(|_| is_suspect).map(|Ceiling { draining_for, .. }| Ceiling {
                bytes: window + growth,
                draining_for: draining_for.saturating_sub(1),
            })
        };
        self.earned = least.max(2 * carried);
        (self.under_way, self.is_late) = (under_way, slowest != Fate::Timely);
    }

    pub fn under_way(&self) -> usize {
        self.under_way
    }

    /// The bytes that may be sent now.
    pub fn room(&self) -> usize {
        match self.queues {
            Queues::Clogged => 0,
            _ => self.window().saturating_sub(self.under_way),
        }
    }

    /// The same for a tick that covers this `part` of a block time. A narrow window is spread over a
    /// batch's life. In one batch it would miss its block as a whole, and leave the links idle after it.
    pub fn room_of_tick(&self, part: f64) -> usize {
        let most = self.narrow_window().map(|it| (it as f64 * part / BATCH_LIFE as f64) as usize);
        self.room().min(most.unwrap_or(usize::MAX))
    }

    pub fn note_sent(&mut self, bytes: usize) {
        self.under_way += bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ends a height at which so many bytes `arrived`, and gives the room of the next.
    fn commit(uplink: &mut Uplink, arrived: usize, slowest: Fate) -> usize {
        uplink.note_block(Delivered { arrived, under_way: 0, slowest }, arrived, 0);
        uplink.room()
    }

    #[test]
    fn an_overdue_block_has_backed_up_links_to_itself_and_the_window_recovers_afterwards() {
        let mut uplink = Uplink::default();
        uplink.observe(true, true);
        uplink.observe(false, true);
        assert_eq!(uplink.room(), 0);
        assert_eq!(commit(&mut uplink, FIRST_BYTES, Fate::Timely), FIRST_BYTES / 2);
        assert_eq!(commit(&mut uplink, FIRST_BYTES / 2, Fate::Timely), FIRST_BYTES);
        assert_eq!(commit(&mut uplink, 5 * FIRST_BYTES, Fate::Timely), 10 * FIRST_BYTES);
    }

    #[test]
    fn a_narrow_window_recovers_though_losses_go_on_with_no_queue() {
        let mut uplink = Uplink::default();
        uplink.observe(true, true);
        let rooms = Vec::from_iter((0..60).map(|_| commit(&mut uplink, 1000, Fate::Lost)));
        assert_eq!((rooms[0], rooms[59]), (LEAST_BYTES, FIRST_BYTES));
    }

    #[test]
    fn the_batches_of_one_window_halve_it_only_once() {
        let mut uplink = Uplink::default();
        let lost = Delivered { arrived: 0, under_way: FIRST_BYTES, slowest: Fate::Lost };
        let windows = [(); 4].map(|()| {
            uplink.observe(true, false);
            uplink.note_block(lost, 0, 0);
            FIRST_BYTES / uplink.window()
        });
        assert_eq!(windows, [2, 2, 2, 4]);
    }

    #[test]
    fn a_loss_halves_all_that_was_under_way_and_not_just_the_rest() {
        let mut uplink = Uplink::default();
        uplink.note_sent(FIRST_BYTES);
        uplink.observe(true, false);
        assert_eq!(commit(&mut uplink, 0, Fate::Lost), FIRST_BYTES / 2);
    }

    #[test]
    fn a_loss_with_little_under_way_leaves_room_for_what_the_links_have_carried() {
        let (mut uplink, carried) = (Uplink::default(), FIRST_BYTES / 4);
        uplink.observe(true, false);
        let lost = Delivered { arrived: 0, under_way: LEAST_BYTES, slowest: Fate::Lost };
        uplink.note_block(lost, carried, 0);
        assert_eq!(uplink.window(), carried);
    }

    #[test]
    fn neither_late_blocks_nor_slow_readers_narrow_it_alone() {
        let mut uplink = Uplink::default();
        uplink.observe(false, true);
        assert_eq!(commit(&mut uplink, 0, Fate::Lost), FIRST_BYTES);
        uplink.observe(true, false);
        assert_eq!(commit(&mut uplink, FIRST_BYTES, Fate::Timely), 2 * FIRST_BYTES);
    }
}
