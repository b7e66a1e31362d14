//! Notices that blocks go by without this node's transfers, as when its peers do not hear it.

use std::time::Duration;

use keyturn_chain::Height;

use crate::REOFFER_BLOCKS;

pub const UNHEARD: &str = "blocks commit without the transfers that this node offers";

/// An offer needs two blocks, so by then a second one has failed too.
const PATIENCE_BLOCKS: u64 = REOFFER_BLOCKS + 2;
/// Quick blocks, such as those that follow a late one, are no fair chance.
const PATIENCE: Duration = Duration::from_secs(2);
/// Only a transfer can show that the fault has passed, so the node takes some again after this.
const PAUSE_BLOCKS: u64 = 10;

/// A moment, by the clock and by the chain.
#[derive(Debug, Clone, Copy, Default)]
pub struct Moment {
    pub time: Duration,
    pub height: Height,
}

#[derive(Debug, Default)]
pub struct Delivery {
    /// That of the last block.
    now: Moment,
    /// The last block that held a transfer which this node had offered.
    delivered: Moment,
    /// The last block with which each offer's wait began anew. A full one may have dropped any, and
    /// after a halt the peers have a backlog to verify.
    excused: Moment,
    /// For each of the last two blocks: the earliest height at which such a transfer was offered.
    fronts: [Option<Height>; 2],
    pause_blocks: u64,
}

impl Delivery {
    pub fn is_failing(&self) -> bool {
        self.pause_blocks > 0
    }

    /// Whether a block that comes `now` ends a halt.
    pub fn has_halted(&self, now: Duration, block_time: Duration) -> bool {
        now > self.now.time + PATIENCE + 2 * block_time
    }

    /// `front` is the earliest first offer of this node's transfers in the block, if it has any.
    pub fn note_block(&mut self, now: Moment, front: Option<Height>, is_excused: bool) {
        self.pause_blocks = self.pause_blocks.saturating_sub(1);
        (self.now, self.fronts) = (now, [self.fronts[1], front]);
        if front.is_some() {
            self.delivered = now;
        }
        if is_excused {
            self.excused = now;
        }
    }

    /// Whether to hand back a transfer that was first offered `then`. In a backlog it waits long
    /// too, but those that came before it or with it get through. Later ones show nothing, since
    /// their clients may have sent them to other nodes as well.
    pub fn is_stuck(&self, then: Moment) -> bool {
        let is_moving = self.fronts.iter().flatten().any(|front| *front <= then.height);
        self.is_long_ago(then) && self.is_long_ago(self.excused) && !is_moving
    }

    /// Some transfers are stuck. If no other has got through either, the node stops taking any.
    pub fn note_stuck(&mut self) {
        if self.is_long_ago(self.delivered) {
            self.pause_blocks = PAUSE_BLOCKS;
        }
    }

    fn is_long_ago(&self, then: Moment) -> bool {
        self.now.height >= then.height + PATIENCE_BLOCKS && self.now.time >= then.time + PATIENCE
    }
}
