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
    /// The last block that held a transfer which this node had offered.
    delivered: Moment,
    pause_blocks: u64,
}

impl Delivery {
    pub fn is_failing(&self) -> bool {
        self.pause_blocks > 0
    }

    /// `oldest` is the first offer of what has waited longest. Under overload that is old too, but
    /// then other transfers of this node get through.
    pub fn note_block(
        &mut self,
        time: Duration,
        height: Height,
        has_delivered: bool,
        oldest: Option<Moment>,
    ) {
        self.pause_blocks = self.pause_blocks.saturating_sub(1);
        if has_delivered {
            self.delivered = Moment { time, height };
        }
        let is_long_ago =
            |then: Moment| height >= then.height + PATIENCE_BLOCKS && time >= then.time + PATIENCE;
        if oldest.is_some_and(is_long_ago) && is_long_ago(self.delivered) {
            self.pause_blocks = PAUSE_BLOCKS;
        }
    }
}
