//! How much a node may have between its clients and a block (journal/credit.md).
//!
//! In an overload, a node's *credit* is what blocks take from it in the time that a payment may wait. By
//! Little's law its payments then wait about that long. Where they wait less the credit grows, so what quiet
//! nodes leave goes to busy ones. It is never less than its weight's share of what blocks take from all.
//! At other times a node takes more on trust, so that a slow block or a rise of the load meets no refusal.
//!
//! Admission refuses what is beyond the credit. The lane sends all that admission takes, as fast as its
//! links have shown that they can take it.

mod load;
mod rates;
#[cfg(test)]
mod tests;
mod uplink;

use std::collections::VecDeque;
use std::time::Duration;

pub use self::load::Load;
use self::rates::Rates;
use self::uplink::Uplink;
pub use self::uplink::{Delivered, Fate};

/// How long the payments of an overloaded node wait, unless that is under three block times.
const WAIT: Duration = Duration::from_millis(1500);
/// What all nodes together may hold however little blocks take, as in a halt. While blocks leave some of
/// it unused, each node may hold that on top, so that a payroll starts fast.
const LEAST: Load = Load { bytes: 16 << 20, work: Duration::from_millis(200) };

/// A limit counts as used up from this part on.
const USED_UP: f64 = 7.0 / 8.0;

/// What admission goes by.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Grant {
    /// The most that it may hold.
    pub credit: Load,
    /// Whether old transfers still wait here while blocks take what this node sends. Their turn will come.
    pub is_working_off: bool,
}

impl Default for Grant {
    fn default() -> Self {
        Self { credit: LEAST, is_working_off: false }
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
    /// What it holds of this node's clients, in any lane, and of all nodes' clients.
    pub own: Load,
    pub all: Load,
    /// What this node held when the block came, how long the oldest of that had waited, and the oldest
    /// that had not left its lane.
    pub held: Load,
    pub longest_wait: Duration,
    pub unsent_wait: Duration,
    /// The batches of all lanes that waited then, unless sync has brought the block.
    pub waiting: Option<Load>,
    /// Whether it has left out many that were sent in good time.
    pub has_leftovers: bool,
    pub delivered: Delivered,
}

/// A node's place in the open height's committee.
#[derive(Debug, Clone, Copy)]
pub struct Place {
    pub block_time: Duration,
    pub lanes: usize,
    /// Its part of the weight.
    pub share: f64,
    /// How many times it writes each byte that it sends.
    pub copies: usize,
    /// The bytes that it may have under way on links that have shown no fault.
    pub least_window: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Pressure {
    Calm,
    /// More has come than blocks take. That ends once the credit has not been used up for the blocks of
    /// one wait, since short waits alone only show that the limit works.
    Over {
        quiet_blocks: usize,
    },
}

#[derive(Debug)]
pub struct Credit {
    /// The blocks of one wait. The oldest only marks the start.
    blocks: VecDeque<Taken>,
    /// How long the last light blocks took.
    unloaded: [Duration; 3],
    rates: Rates,
    pressure: Pressure,
    /// For how many blocks it has not been calm. The blocks before that may have been nearly empty.
    overloaded_blocks: usize,
    /// The credit in an overload or a halt, and at other times.
    earned: Load,
    trusted: Load,
    is_working_off: bool,
    /// The time whose payments the credit is for, and the most that late blocks may make of that.
    span: Duration,
    longest: Duration,
    /// What the chain takes in a block time.
    usual_block: Load,
    pub uplink: Uplink,
}

impl Default for Credit {
    fn default() -> Self {
        Self {
            blocks: VecDeque::new(),
            unloaded: Default::default(),
            rates: Rates::default(),
            pressure: Pressure::Calm,
            overloaded_blocks: 0,
            earned: LEAST,
            trusted: LEAST,
            is_working_off: false,
            span: WAIT,
            longest: WAIT,
            usual_block: Load::default(),
            uplink: Uplink::default(),
        }
    }
}

impl Credit {
    /// In a halt every node's clients would fill what is spare, and the backlog would take long to settle.
    pub fn grant(&self, now: Duration) -> Grant {
        let is_halted = self.blocks.back().is_some_and(|it| now >= it.at + self.longest);
        let is_trusted = self.pressure == Pressure::Calm && !is_halted;
        let credit = if is_trusted { self.trusted } else { self.earned };
        Grant { credit, is_working_off: self.is_working_off }
    }

    /// In an overload, each block frees credit at all nodes at once, and their clients fill it at once.
    /// Sent as it comes, that would clog the links for the next block, and leave them idle for the one
    /// after. So a node spends its credit evenly, in a little less than the two blocks that a payment needs.
    pub fn pace(&self) -> Option<Pace> {
        let time = (2 * self.rates.cycle).min(self.longest).mul_f64(USED_UP);
        (self.pressure != Pressure::Calm).then_some(Pace { load: self.earned, time })
    }

    /// Takes in the batches of all lanes that are `waiting`, and whether many of them `are_late`.
    ///
    /// Behind a slow block they pile up too, but only at the usual rate, and the next block takes them
    /// all. So it is an overload only if they have come faster than blocks have lately taken them.
    pub fn note_waiting(&mut self, now: Duration, waiting: Load, are_late: bool) {
        let mut newest = self.blocks.iter().rev();
        let (Some(last), Some(before)) = (newest.next(), newest.next()) else { return };
        // A load that has just begun shows only in the last block.
        let took = last.at.saturating_sub(before.at).max(self.span / 3);
        let usual = self.rates.all.max(last.all.a_second_of(took));
        let time = now.saturating_sub(before.at).div_f64(USED_UP).max(self.span);
        let expected = usual.times(time.as_secs_f64()).max(LEAST);
        if (are_late || last.has_leftovers) && !waiting.is_within(expected) {
            self.pressure = Pressure::Over { quiet_blocks: 0 };
        }
    }

    pub fn usual_block(&self) -> Load {
        self.usual_block
    }

    /// How long a block takes whatever it holds. Heavy ones can only lower that, or each slow block would
    /// allow a slower one.
    fn unloaded_block(&self) -> Duration {
        self.unloaded.into_iter().min().unwrap_or_default()
    }

    fn note_pace(&mut self, took: Duration, load: Load) {
        if load.is_within(LEAST.times(0.5)) || took < self.unloaded_block() {
            self.unloaded.rotate_left(1);
            self.unloaded[2] = took;
        }
    }

    pub fn note_block(&mut self, block: Taken, place: Place) {
        let Place { block_time, lanes, share, copies, least_window } = place;
        let wait = WAIT.max(3 * block_time);
        let count = wait.div_duration_f64(block_time) as usize;
        let cycle = self.blocks.back().map(|last| block.at.saturating_sub(last.at));
        cycle.into_iter().for_each(|took| self.note_pace(took, block.all));
        self.blocks.push_back(block);
        self.blocks.drain(..self.blocks.len().saturating_sub(count + 1));
        // Blocks that come sooner than a block time apart make up for a late one, and show no higher rate.
        let least = block_time * (self.blocks.len() as u32 - 1).max(1);
        let took = least.max(block.at.saturating_sub(self.blocks[0].at));
        // Far or failed validators make blocks late at any load, and a credit for less than the wait with
        // no queue would shrink to nothing.
        self.longest = (wait * 4 / 3).max(3 * self.unloaded_block());
        self.span = took.clamp(wait, self.longest);
        let recent = || self.blocks.iter().skip(1);
        let [own, all] =
            [|it: &Taken| it.own, |it: &Taken| it.all].map(|of| recent().map(of).sum::<Load>());
        self.overloaded_blocks =
            if self.pressure == Pressure::Calm { 0 } else { self.overloaded_blocks + 1 };
        let is_jammed = recent().any(|it| it.has_leftovers);
        match cycle.filter(|_| is_jammed && self.overloaded_blocks > count) {
            Some(cycle) => {
                self.rates.blend([block.own, block.all], cycle.min(self.longest), block_time)
            }
            None => self.rates.set([own, all], took, recent().count()),
        }
        self.usual_block = all.times(block_time.div_duration_f64(took));
        let written = recent().map(|it| it.delivered.arrived).sum::<usize>();
        let [carried, by_weight] = [written, all.times(share).bytes * copies]
            .map(|bytes| (bytes as f64 * wait.div_duration_f64(took)) as usize);
        self.uplink.note_block(block.delivered, carried, least_window.max(2 * by_weight));
        let own_bytes = own.times(self.span.div_duration_f64(took)).bytes;

        let [own, all] =
            [self.rates.own, self.rates.all].map(|it| it.times(self.span.as_secs_f64()));
        self.judge_pressure(&block, all, share > 0.0, count);
        let earned = own.max(all.times(share)).max(LEAST.times(1.0 / lanes as f64));
        // The clients of a busy node that fails may all come here, and add nothing to the blocks.
        let trusted = earned.times(1.5) + LEAST.saturating_sub(all).max(all.times(1.0 / 6.0));
        // While batches queue, the chain loses nothing if there are fewer.
        let earned = if block.has_leftovers { earned.times(0.75) } else { earned };
        let most =
            self.uplink.narrow_window().map_or(usize::MAX, |it| 2 * own_bytes.max(it / copies));
        [self.earned, self.trusted] =
            [earned, trusted].map(|it| Load { bytes: it.bytes.min(most), ..it });
        self.is_working_off = block.longest_wait > wait && own_bytes > 0 && written > 0;
    }

    /// Blocks take `all` of all nodes in the time of the credit, and one wait has `count` of them.
    fn judge_pressure(&mut self, block: &Taken, all: Load, has_lane: bool, count: usize) {
        let is_late = match block.waiting {
            // One slow block or lost pass is no overload.
            Some(_) => {
                block.longest_wait > 2 * self.longest || block.unsent_wait > self.longest / 2
            }
            // A validator that is behind cannot tell whether the others have room.
            None => has_lane || block.longest_wait > self.longest,
        };
        let is_used_up = !block.held.is_within(self.earned.times(USED_UP))
            || block.waiting.is_some_and(|it| !it.is_within(all.times(USED_UP).max(LEAST)));
        self.pressure = match self.pressure {
            Pressure::Calm if !is_late => Pressure::Calm,
            Pressure::Over { quiet_blocks } if !is_late && !is_used_up => {
                match quiet_blocks < count {
                    true => Pressure::Over { quiet_blocks: quiet_blocks + 1 },
                    false => Pressure::Calm,
                }
            }
            _ => Pressure::Over { quiet_blocks: 0 },
        };
    }
}
