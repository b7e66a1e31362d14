//! How many transfers a node takes before it says "busy".
//!
//! Nodes share one bottleneck, the block, and all see the same blocks. So each runs a congestion
//! window on the transfers that it has outstanding, with late blocks in the place of lost packets.

use std::time::Duration;

use keyturn_chain::Body;

use super::block_share::BlockShare;
use super::shares::{Client, Places, Shares};
use crate::REOFFER_BLOCKS;

/// The window of an idle network: a burst of this size is taken whole.
const RESTING: usize = 8192;
const SMALLEST: usize = 32;
const LARGEST: usize = 65_536;
/// Transfers under lattice keys are twenty times as large as others, so bytes have their own bound.
const MAX_BYTES: usize = 16 << 20;

/// A smaller block is not late because of its size, so saying "busy" would not help.
const LARGE_BLOCK_TRANSFERS: usize = 2048;
const LARGE_BLOCK_SIGNATURE_BYTES: usize = 2 << 20;
/// The share of the block time after which a commit is late. A longer block spreads its votes and
/// round trips over more transfers, so a network carries most somewhat below its pace. And "busy"
/// only lengthens the waits of a load that can be carried (journal/admission.md).
const LATE: f64 = 1.5;
/// A transfer waits for its block while the one before is decided, so two blocks' worth is outstanding.
const BLOCKS_UNDER_WAY: usize = 2;
/// A node with this many outstanding, and twice a lane's share, may trail its peers for serving its
/// own clients. Any other trails for the size of the blocks, and that is not its window's doing.
const HEAVY: usize = 1024;
/// For how many blocks the window of such a node then grows by the least.
const SPARING_BLOCKS: u32 = 60;
/// The least and the most that the window grows by with one block.
const GROWTH: (f64, f64) = (1.03, 1.5);
/// The most while it is wary: if it is not full, and if it is.
const WARY_GROWTH: (f64, f64) = (1.06, 1.25);

/// For how many blocks a late one is remembered. A very late block takes all that was outstanding,
/// so the next few are small and quick however bad the overload.
const WARY_BLOCKS: u32 = 6;

/// Lanes carry only so much, so an overload can also queue in them while blocks are on time. It shows
/// when this node's transfers have waited this many blocks, which one lost offer does not explain.
const BACKLOG_BLOCKS: u64 = REOFFER_BLOCKS + 2;
/// The window then holds what this many blocks have answered.
const QUEUED_BLOCKS: usize = 3;

/// A large block is slow if it commits this many block times after the one before. Unlike a block's
/// delay, that gap is about the same at every node.
const SLOW_GAP: f64 = 1.25;
/// One slow block is what a dead leader leaves behind. This many in a row mean that the chain is full.
const SLOW_BLOCKS: u32 = 2;

/// What a block carried.
#[derive(Debug, Clone, Copy, Default)]
pub struct Load {
    pub transfers: usize,
    pub signature_bytes: usize,
    /// The validators that could have added to it.
    pub lanes: usize,
}

impl Load {
    pub fn of(body: &Body, lanes: usize) -> Self {
        Self { transfers: body.transfers.len(), signature_bytes: body.signature_bytes(), lanes }
    }

    fn is_large(self) -> bool {
        self.transfers >= LARGE_BLOCK_TRANSFERS
            || self.signature_bytes >= LARGE_BLOCK_SIGNATURE_BYTES
    }
}

#[derive(Debug)]
pub struct Window {
    pub block_time: Duration,
    pub block_share: BlockShare,
    size: usize,
    shares: Shares,
    /// The most that was outstanding since the last block.
    peak: usize,
    /// What each lane would have outstanding, if blocks like the last were spread evenly.
    lanes_share: usize,
    /// The places that were given back with each of the last blocks, the newest first.
    released: [usize; QUEUED_BLOCKS],
    /// The share of the block time that the last block took, if the load had to do with that.
    last_strain: f64,
    /// What it needed during the last block: its peak, or a lane's share if that is more. An idle
    /// node would otherwise have no room when its clients come.
    used: usize,
    committed_at: Duration,
    slow_blocks: u32,
    wary_blocks: u32,
    sparing_blocks: u32,
    trails: bool,
}

impl Window {
    pub fn new(block_time: Duration) -> Self {
        let (size, shares) = (RESTING, Shares::default());
        let (peak, lanes_share, last_strain, wary_blocks, sparing_blocks, trails) =
            Default::default();
        Self {
            block_time,
            block_share: BlockShare::default(),
            size,
            shares,
            peak,
            lanes_share,
            released: [0; QUEUED_BLOCKS],
            last_strain,
            used: 0,
            committed_at: Duration::ZERO,
            slow_blocks: 0,
            wary_blocks,
            sparing_blocks,
            trails,
        }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn outstanding(&self) -> usize {
        self.shares.total.transfers
    }

    pub fn has_room(&self, client: Client) -> bool {
        let Places { transfers, bytes, openings } = self.block_share.most;
        let (transfers, bytes) = (transfers.min(self.size), bytes.min(MAX_BYTES));
        !self.trails && self.shares.has_room(client, Places { transfers, bytes, openings })
    }

    pub fn take(&mut self, client: Client, places: Places) {
        self.shares.take(client, places);
        self.peak = self.peak.max(self.outstanding());
    }

    pub fn release(&mut self, client: Client, places: Places) {
        self.shares.release(client, places);
        self.released[0] += places.transfers;
    }

    /// A node that trails its peers takes nothing, since any of them would answer sooner.
    pub fn trail(&mut self, trails: bool) {
        if trails && !self.trails && self.peak >= HEAVY.max(2 * self.lanes_share) {
            self.size = self.size.min(self.peak / 2);
            self.sparing_blocks = SPARING_BLOCKS;
        }
        self.trails = trails;
    }

    /// Adapts to a block that committed `delay` after it was due, or that came by sync.
    pub fn adapt(&mut self, block: Load, delay: Option<Duration>) {
        let share = delay.unwrap_or_default().div_duration_f64(self.block_time);
        let is_large = block.is_large();
        self.lanes_share = BLOCKS_UNDER_WAY * block.transfers / block.lanes.max(1);
        self.used = self.peak.max(self.lanes_share);
        let is_full = self.peak >= self.size;
        let is_wary = self.wary_blocks > 0;
        // Full windows make large and small blocks take turns, so two are judged together.
        let strain = if is_large || is_full { share } else { 0.0 };
        let strain = strain.max(std::mem::replace(&mut self.last_strain, strain));
        if is_large && share > LATE {
            // One late block is what a dead leader leaves behind. Overload makes more.
            if is_wary {
                // What came in before the last cut is still in the peak, so that a backlog which
                // takes several blocks does not cut the window several times over.
                let cut = (self.used as f64 * (LATE / share).clamp(0.25, 0.9)) as usize;
                self.size = cut.clamp(SMALLEST, self.size);
            }
            self.wary_blocks = WARY_BLOCKS;
        } else {
            // A step shows only in the block after the next, so each goes half of the way.
            let most = match (is_wary, is_full) {
                _ if is_large && self.sparing_blocks > 0 && self.size >= HEAVY / 2 => GROWTH.0,
                (true, false) => WARY_GROWTH.0,
                (true, true) => WARY_GROWTH.1,
                (false, _) => GROWTH.1,
            };
            let grown = (self.size as f64 * (LATE / strain).sqrt().clamp(GROWTH.0, most)).ceil();
            // A window that is not used says nothing about what the network could take.
            let ceiling = (2 * self.peak).max(self.size).clamp(RESTING, LARGEST);
            self.size = (grown as usize).min(ceiling);
            self.wary_blocks = self.wary_blocks.saturating_sub(1);
        }
        self.sparing_blocks = self.sparing_blocks.saturating_sub(1);
        self.peak = self.outstanding();
    }

    /// Follows each [`Self::adapt`]. While the chain is full, the window is at most twice what is used.
    /// Clients go wherever there is room, so an unused window would fill with all that other nodes
    /// turn away, and that would only wait in the lanes.
    pub fn limit_unused(&mut self, block: Load, now: Duration) {
        let gap = now.saturating_sub(std::mem::replace(&mut self.committed_at, now));
        let is_slow = block.is_large() && gap > self.block_time.mul_f64(SLOW_GAP);
        self.slow_blocks = if is_slow { self.slow_blocks.saturating_add(1) } else { 0 };
        if self.slow_blocks >= SLOW_BLOCKS {
            self.size = self.size.min(2 * self.used).max(SMALLEST);
        }
    }

    /// Follows each [`Self::adapt`], and says whether there is a backlog. The oldest of this node's
    /// transfers in the block has `waited` so many blocks.
    pub fn limit_backlog(&mut self, block: Load, waited: u64) -> bool {
        let is_backlog =
            block.is_large() && waited >= BACKLOG_BLOCKS && self.outstanding() > self.released[0];
        if is_backlog {
            let answered: usize = self.released.iter().sum();
            self.size = answered.max(self.lanes_share).min(self.size).max(SMALLEST);
        }
        self.released.rotate_right(1);
        self.released[0] = 0;
        is_backlog
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_TIME: Duration = Duration::from_millis(500);
    const NODES: usize = 150;
    /// The transfers of a block that commits just before it would be late.
    const CAPACITY: usize = 30_000;

    fn client() -> Client {
        Client::at([192, 0, 2, 1].into())
    }

    /// Runs a block for which the clients of each of many like nodes would have `offered`
    /// outstanding. Returns its transfers.
    fn block(window: &mut Window, offered: usize) -> usize {
        let mut taken = 0;
        while taken < offered && window.has_room(client()) {
            window.take(client(), Places::one(100));
            taken += 1;
        }
        (0..taken).for_each(|_| window.release(client(), Places::one(100)));
        let transfers = taken * NODES / BLOCKS_UNDER_WAY;
        let delay = BLOCK_TIME.mul_f64(0.3 + (LATE - 0.3) * transfers as f64 / CAPACITY as f64);
        window.adapt(Load { transfers, signature_bytes: 0, lanes: NODES }, Some(delay));
        transfers
    }

    #[test]
    fn under_overload_blocks_settle_near_what_the_network_can_commit() {
        let mut window = Window::new(BLOCK_TIME);
        let blocks: Vec<_> = (0..100).map(|_| block(&mut window, 8 * CAPACITY / NODES)).collect();
        let settled = &blocks[10..];
        assert!(settled.iter().all(|&transfers| transfers <= CAPACITY * 6 / 5), "{blocks:?}");
        assert!(settled.iter().sum::<usize>() / settled.len() > CAPACITY * 8 / 10, "{blocks:?}");
    }

    #[test]
    fn the_window_reopens_within_ten_seconds_of_an_overload() {
        let mut window = Window::new(BLOCK_TIME);
        (0..50).for_each(|_| _ = block(&mut window, CAPACITY));
        assert!(window.size() < RESTING / 10);
        (0..20).for_each(|_| _ = block(&mut window, 10));
        assert_eq!(window.size(), RESTING);
    }

    #[test]
    fn neither_small_late_blocks_nor_one_large_one_shrink_it() {
        let mut window = Window::new(BLOCK_TIME);
        for transfers in [1500, 1500, 1500, 9000, 1500] {
            let load = Load { transfers, signature_bytes: 64 * transfers, lanes: NODES };
            window.adapt(load, Some(3 * BLOCK_TIME));
            assert_eq!(window.size(), RESTING);
        }
    }

    #[test]
    fn quick_empty_blocks_between_very_late_ones_do_not_hide_an_overload() {
        let mut window = Window::new(BLOCK_TIME);
        for _ in 0..5 {
            block(&mut window, RESTING);
            (0..3).for_each(|_| _ = block(&mut window, 0));
        }
        assert!(window.size() * NODES / BLOCKS_UNDER_WAY < 2 * CAPACITY, "{window:?}");
    }

    #[test]
    fn an_idle_node_keeps_about_a_lanes_share_through_an_overload() {
        let mut window = Window::new(BLOCK_TIME);
        let load = Load { transfers: CAPACITY, signature_bytes: 0, lanes: NODES };
        (0..20).for_each(|_| window.adapt(load, Some(3 * BLOCK_TIME)));
        assert_eq!(window.size(), CAPACITY / NODES);
    }

    #[test]
    fn large_blocks_a_little_behind_the_pace_do_not_shrink_it() {
        let mut window = Window::new(BLOCK_TIME);
        let load = Load { transfers: CAPACITY, signature_bytes: 0, lanes: NODES };
        (0..20).for_each(|_| window.adapt(load, Some(BLOCK_TIME * 7 / 5)));
        assert_eq!(window.size(), RESTING);
    }

    #[test]
    fn only_slow_large_blocks_in_a_row_limit_it_to_twice_what_it_uses() {
        let lanes_share = BLOCKS_UNDER_WAY * CAPACITY / NODES;
        for (outstanding, limit) in [(0, 2 * lanes_share), (1000, 2000), (RESTING / 2, RESTING)] {
            let (mut window, mut now) = (Window::new(BLOCK_TIME), Duration::ZERO);
            (0..outstanding).for_each(|_| window.take(client(), Places::one(100)));
            let size_after = |(transfers, block_times): (usize, u32)| {
                let load = Load { transfers, signature_bytes: 0, lanes: NODES };
                now += BLOCK_TIME * block_times;
                window.adapt(load, Some(BLOCK_TIME / 2));
                window.limit_unused(load, now);
                window.size()
            };
            let (small, timely, slow) = ((1500, 2), (CAPACITY, 1), (CAPACITY, 2));
            let sizes = [small, small, slow, timely, slow, slow].map(size_after);
            assert_eq!(sizes, [RESTING, RESTING, RESTING, RESTING, RESTING, limit]);
        }
    }

    #[test]
    fn a_node_that_trails_takes_nothing_and_then_less_only_if_it_had_many_clients() {
        let rests = RESTING..=RESTING;
        for (outstanding, lanes, sizes) in
            [(400, NODES, &rests), (4000, 16, &rests), (8000, NODES, &(4000..=6000))]
        {
            let mut window = Window::new(BLOCK_TIME);
            let load = Load { transfers: CAPACITY, signature_bytes: 0, lanes };
            window.adapt(load, Some(BLOCK_TIME / 2));
            (0..outstanding).for_each(|_| window.take(client(), Places::one(100)));
            window.trail(true);
            (0..outstanding).for_each(|_| window.release(client(), Places::one(100)));
            assert!(!window.has_room(client()));
            window.trail(false);
            (0..10).for_each(|_| window.adapt(load, Some(BLOCK_TIME / 2)));
            assert!(window.has_room(client()) && sizes.contains(&window.size()), "{window:?}");
        }
    }

    #[test]
    fn large_transfers_fill_it_by_their_bytes() {
        let mut window = Window::new(BLOCK_TIME);
        (0..512).for_each(|_| window.take(client(), Places::one(32 << 10)));
        assert!(!window.has_room(client()));
    }
}
