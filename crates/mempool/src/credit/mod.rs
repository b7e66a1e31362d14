//! How much a node may have between its clients and a block (journal/credit.md).
//!
//! A node's *credit* is what blocks take from it in the time that a payment may wait. By Little's law its
//! payments then wait about that long at the most. Where they wait less the credit grows, so what quiet
//! nodes leave goes to busy ones. It is never less than its weight's share of what blocks take from all.
//!
//! Admission refuses what is beyond the credit. The lane sends all that admission takes, as fast as its
//! links have shown that they can take it.

mod load;
mod uplink;

use std::collections::VecDeque;
use std::time::Duration;

pub use self::load::Load;
use self::uplink::Uplink;
pub use self::uplink::{Delivered, Fate};

/// How long the payments of an overloaded node wait, unless that is under three block times.
const WAIT: Duration = Duration::from_millis(1500);
/// What all nodes together may hold however little blocks take, as in a halt. While blocks leave some of
/// it unused, each node may hold that on top, so that a payroll starts fast.
const LEAST: Load = Load { bytes: 16 << 20, work: Duration::from_millis(200) };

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

/// What a new block shows.
#[derive(Debug, Clone, Copy)]
pub struct Taken {
    pub at: Duration,
    /// What it holds of this node's clients, in any lane, and of all nodes' clients.
    pub own: Load,
    pub all: Load,
    /// What this node held when the block came, and how long the oldest of that had waited.
    pub held: Load,
    pub longest_wait: Duration,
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
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Pressure {
    /// It takes more than it has earned, so that a rise of the load meets no refusal.
    Calm,
    /// Transfers have waited too long. That ends once the credit has not been used up for the blocks of
    /// one wait, since short waits alone only show that the limit works.
    Over { quiet_blocks: usize },
}

#[derive(Debug)]
pub struct Credit {
    /// The blocks of one wait. The oldest only marks the start.
    blocks: VecDeque<Taken>,
    /// How long the last light blocks took.
    unloaded: [Duration; 3],
    pressure: Pressure,
    grant: Grant,
    /// The credit that is left if no block has come by that time.
    in_a_halt: (Duration, Load),
    /// What the chain takes in a block time.
    usual_block: Load,
    pub uplink: Uplink,
}

impl Default for Credit {
    fn default() -> Self {
        Self {
            blocks: VecDeque::new(),
            unloaded: Default::default(),
            pressure: Pressure::Calm,
            grant: Grant::default(),
            in_a_halt: (Duration::MAX, LEAST),
            usual_block: Load::default(),
            uplink: Uplink::default(),
        }
    }
}

impl Credit {
    /// In a halt every node's clients would fill what is spare, and the backlog would take long to settle.
    pub fn grant(&self, now: Duration) -> Grant {
        let (since, credit) = self.in_a_halt;
        if now < since { self.grant } else { Grant { credit, ..self.grant } }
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
        let Place { block_time, lanes, share, copies } = place;
        let wait = WAIT.max(3 * block_time);
        let count = wait.div_duration_f64(block_time) as usize;
        if let Some(last) = self.blocks.back() {
            self.note_pace(block.at.saturating_sub(last.at), block.all);
        }
        self.blocks.push_back(block);
        self.blocks.drain(..self.blocks.len().saturating_sub(count + 1));
        // Blocks that come sooner than a block time apart make up for a late one, and show no higher rate.
        let least = block_time * (self.blocks.len() as u32 - 1).max(1);
        let took = least.max(block.at.saturating_sub(self.blocks[0].at));
        let recent = || self.blocks.iter().skip(1);
        // Far or failed validators make blocks late at any load, and a credit for less than the wait with
        // no queue would shrink to nothing.
        let longest = (wait * 4 / 3).max(3 * self.unloaded_block());
        let part = took.clamp(wait, longest).div_duration_f64(took);
        let own = recent().map(|it| it.own).sum::<Load>().times(part);
        let all = recent().map(|it| it.all).sum::<Load>();
        self.usual_block = all.times(block_time.div_duration_f64(took));
        let all = all.times(part);
        let fair = all.times(share);
        let written = recent().map(|it| it.delivered.arrived).sum::<usize>() as f64;
        let earned = written.max((fair.bytes * copies) as f64 / part) * wait.div_duration_f64(took);
        self.uplink.note_block(block.delivered, earned as usize);

        let is_late = block.longest_wait > longest;
        let is_used_up = !block.held.is_within(self.grant.credit.times(7.0 / 8.0));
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
        let earned = own.max(fair).max(LEAST.times(1.0 / lanes as f64));
        // The clients of a busy node that fails may all come here, and add nothing to the blocks.
        let spare = LEAST.saturating_sub(all).max(all.times(1.0 / 6.0));
        let credit = match self.pressure {
            Pressure::Calm => earned.times(1.5) + spare,
            Pressure::Over { .. } => earned,
        };
        let most =
            self.uplink.narrow_window().map_or(usize::MAX, |it| 2 * own.bytes.max(it / copies));
        let [earned, credit] = [earned, credit].map(|it| Load { bytes: it.bytes.min(most), ..it });
        self.in_a_halt = (block.at + longest, earned);
        let is_working_off = block.longest_wait > wait && own.bytes > 0 && written > 0.0;
        self.grant = Grant { credit, is_working_off };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK: Duration = Duration::from_millis(500);
    const PLACE: Place = Place { block_time: BLOCK, lanes: 100, share: 0.01, copies: 20 };

    /// So many lattice payments.
    fn load(count: usize) -> Load {
        Load { bytes: 3400 * count, work: Duration::from_micros(72) * count as u32 }
    }

    #[derive(Default)]
    struct Node {
        credit: Credit,
        now: Duration,
    }

    impl Node {
        fn room(&self) -> usize {
            let (credit, each) = (self.credit.grant(self.now).credit, load(1000));
            (credit.bytes / 3400).min((1000.0 * credit.work.div_duration_f64(each.work)) as usize)
        }

        /// A block that `took` so long takes `own` of the `held` payments, and `others` of other nodes.
        fn commit(&mut self, took: Duration, (held, own): (usize, usize), others: usize) {
            self.now += took;
            let longest_wait = took.mul_f64(held as f64 / own.max(1) as f64);
            let (all, own, held) = (load(own + others), load(own), load(held));
            let delivered = Delivered { arrived: own.bytes, ..Delivered::default() };
            let taken = Taken { at: self.now, own, all, held, longest_wait, delivered };
            self.credit.note_block(taken, PLACE);
        }

        /// Clients would fill any credit. Returns what it holds in the end.
        fn overload(&mut self, took: Duration, most: usize, others: usize) -> usize {
            for _ in 0..30 {
                self.commit(took, (self.room(), most.min(self.room() / 2)), others);
            }
            self.room()
        }
    }

    #[test]
    fn an_overloaded_node_holds_what_blocks_take_from_it_in_one_wait() {
        assert_eq!(Node::default().overload(BLOCK, 300, 5000), 900);
        assert!((799..=800).contains(&Node::default().overload(3 * BLOCK / 2, 300, 5000)));
    }

    #[test]
    fn a_node_keeps_its_weights_share_however_little_it_has_used() {
        let mut node = Node::default();
        (0..10).for_each(|_| node.commit(BLOCK, (50, 1), 9999));
        assert_eq!(node.room(), 3 * 100);
    }

    #[test]
    fn what_other_nodes_leave_goes_to_a_busy_one_within_seconds() {
        let mut node = Node::default();
        node.overload(BLOCK, 100, 5000);
        let blocks = (1..30).find(|_| {
            node.commit(BLOCK, (node.room(), node.room().min(5000)), 0);
            node.room() >= 10_000
        });
        assert!(blocks.is_some_and(|count| count <= 10), "{blocks:?}");
    }

    #[test]
    fn blocks_that_are_slow_at_any_load_leave_a_node_its_credit() {
        let mut node = Node::default();
        (0..4).for_each(|_| node.commit(3 * BLOCK, (0, 0), 0));
        (0..30).for_each(|_| node.commit(3 * BLOCK, (1000, 500), 0));
        assert!(node.room() > 1000, "{}", node.room());
    }

    #[test]
    fn in_a_halt_a_node_takes_only_what_it_has_earned() {
        let mut node = Node::default();
        (0..4).for_each(|_| node.commit(BLOCK, (200, 100), 5900));
        node.now += 4 * BLOCK;
        assert_eq!(node.room(), 300);
    }

    #[test]
    fn an_overload_leaves_no_trace() {
        let [mut calm, mut tried] = [(); 2].map(|()| Node::default());
        tried.overload(3 * BLOCK, 300, 20_000);
        for node in [&mut calm, &mut tried] {
            (0..8).for_each(|_| node.commit(BLOCK, (200, 100), 3000));
        }
        assert_eq!(calm.credit.grant(calm.now), tried.credit.grant(tried.now));
    }

    #[test]
    fn an_idle_node_of_a_busy_network_takes_a_fifth_of_its_traffic_at_once() {
        let mut node = Node::default();
        (0..4).for_each(|_| node.commit(BLOCK, (0, 0), 6000));
        assert!(node.room() > 12_000 / 5, "{}", node.room());
    }
}
