//! When, between two cuts, the lanes send their batches, and how large those are.
//!
//! Whatever goes at the cut must be verified before the block can be proposed, so most should go
//! earlier. But each batch is a message to every peer, and messages are dear. So the lanes send in a
//! few *flushes* that come ever closer together, and small lanes pool their transfers. Every node
//! works the plan out from the last block, so all flush together (journal/streaming.md).

use std::time::Duration;

use super::Limits;

/// How many times its estimated cost a flush is given to travel and be verified, since it shares
/// the core with its own messages and with clients.
const HEADROOM: f64 = 3.0;
/// The first flush is at least this long before the cut, so that one which fails can be repeated.
const LEAST_FIRST_LEAD: Duration = Duration::from_millis(60);
/// Release 0.1 holds eight batches of a lane, and may be a block behind.
const MAX_EARLY_FLUSHES: usize = 3;
/// To send one message and receive one.
const MESSAGE_COST: Duration = Duration::from_micros(100);
/// Pooling stops at this many carriers, so that the loss of one matters little.
pub const LEAST_CARRIERS: usize = 16;

// What one batch costs its lane to send to all of its peers. A megabyte takes 8 ms at 1 Gbit/s.
/// A lane never passes on less.
const FAIR_EGRESS_BYTES: usize = 400_000;
/// Lanes pool up to this, and to this much more for each millisecond that is left before the cut.
const POOLED_EGRESS_BYTES: usize = 2_000_000;
const EGRESS_BYTES_A_MS: usize = 30_000;
/// A lane sends up to this whatever the last block held.
const BEARABLE_EGRESS_BYTES: usize = 5_000_000;

/// What the chain has lately carried in one block time.
#[derive(Debug, Clone, Copy, Default)]
pub struct Load {
    pub bytes: usize,
    pub cost: Duration,
}

impl Load {
    /// A block that took longer than `block` says less about the next.
    pub fn per_block_time(self, took: Duration, block: Duration) -> Self {
        let part = block.div_duration_f64(took.max(block));
        Self { bytes: (self.bytes as f64 * part) as usize, cost: self.cost.mul_f64(part) }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Flush {
    pub before_cut: Duration,
    /// One lane in this many carries the transfers of the others.
    pub pool: usize,
    /// A carrier passes on what its own clients send beyond this.
    pub fair_bytes: usize,
    /// The most in all of a lane's batches for one block. It lets the load treble from block to block and no more, so a backlog
    /// drains in blocks that arrive on time.
    pub most_bytes: usize,
}

/// The flushes of one block time, earliest first. The last is the cut.
pub fn plan(load: Load, lanes: usize, block: Duration, limits: Limits) -> Vec<Flush> {
    let peers = lanes.max(2) - 1;
    let flush = |before_cut: Duration, since: Duration| {
        let part = (since - before_cut).div_duration_f64(block);
        let lane_bytes = (load.bytes as f64 * part) as usize / (peers + 1);
        let egress = POOLED_EGRESS_BYTES + EGRESS_BYTES_A_MS * before_cut.as_millis() as usize;
        let pooled = (egress / peers).min(limits.share / 2);
        let pool = (pooled / lane_bytes.max(1)).min(lanes / LEAST_CARRIERS);
        let usual = lane_bytes * pool.max(1);
        let at_least = |bytes: usize, egress: usize| bytes.max(egress / peers).min(limits.share);
        Flush {
            before_cut,
            pool: pool.max(1),
            fair_bytes: at_least(usual * 3 / 2, FAIR_EGRESS_BYTES),
            most_bytes: (3 * (load.bytes / (peers + 1)).max(usual))
                .max(BEARABLE_EGRESS_BYTES / peers),
        }
    };
    // Each flush leaves just the time that it needs before the cut.
    let busy = HEADROOM * load.cost.div_duration_f64(block);
    let (mut flushes, mut since) = (Vec::new(), block);
    while flushes.len() < MAX_EARLY_FLUSHES {
        let least =
            if flushes.is_empty() { LEAST_FIRST_LEAD.min(block / 4) } else { Duration::ZERO };
        let early = flush(since.mul_f64(busy / (1.0 + busy)).max(least), since);
        let saved = load.cost.mul_f64((since - early.before_cut).div_duration_f64(block));
        // A carrier writes to every lane, and should be done before the next flush.
        let messages = (lanes / early.pool).max(LEAST_CARRIERS).max(lanes / 4);
        if saved <= MESSAGE_COST * messages as u32 {
            break;
        }
        since = early.before_cut;
        flushes.push(early);
    }
    flushes.push(flush(Duration::ZERO, since));
    let most_bytes = flushes.iter().map(|flush| flush.most_bytes).max().expect("there is a cut");
    flushes.iter_mut().for_each(|flush| flush.most_bytes = most_bytes);
    flushes
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK: Duration = Duration::from_millis(500);
    const LIMITS: Limits = Limits { block: 32 << 20, share: 111_000, transfer: 32_768 };

    fn of(transfers: usize, bytes: usize, micros: u64, lanes: usize) -> Vec<(u128, usize)> {
        let cost = Duration::from_micros(micros * transfers as u64);
        let flushes = plan(Load { bytes: transfers * bytes, cost }, lanes, BLOCK, LIMITS);
        flushes.iter().map(|flush| (flush.before_cut.as_millis(), flush.pool)).collect()
    }

    #[test]
    fn dearer_blocks_get_more_flushes_and_smaller_pools() {
        assert_eq!(of(0, 140, 7, 150), [(0, 9)]);
        assert_eq!(of(1500, 140, 7, 150), [(60, 9), (0, 9)]);
        assert_eq!(of(1500, 140, 7, 500), [(0, 9)]);
        assert_eq!(of(1500, 3400, 72, 150), [(196, 2), (77, 3), (30, 6), (0, 6)]);
    }

    #[test]
    fn a_small_committee_does_not_pool() {
        assert_eq!(of(10, 140, 7, 31), [(0, 1)]);
    }

    #[test]
    fn a_block_that_ended_a_halt_does_not_make_the_next_one_large() {
        let backlog = Load { bytes: 16 << 20, cost: Duration::from_secs(1) };
        let load = backlog.per_block_time(Duration::from_secs(40), BLOCK);
        let flushes = plan(load, 150, BLOCK, LIMITS);
        assert!(flushes.iter().all(|flush| flush.most_bytes * 149 <= BEARABLE_EGRESS_BYTES));
    }
}
