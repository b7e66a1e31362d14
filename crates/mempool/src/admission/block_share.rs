//! Keeps what a node has outstanding within what blocks can hold.
//!
//! A full block drops transfers whoever sent them. So clients must be told "busy" here, where each
//! gets an equal part, before their transfers crowd each other out there.

use keyturn_chain::{Body, Order, Transfer};

use super::shares::Places;
use super::{Census, is_opening};

#[derive(Debug)]
pub struct BlockShare {
    pub most: Places,
}

impl Default for BlockShare {
    fn default() -> Self {
        Self { most: Places { transfers: usize::MAX, bytes: usize::MAX, openings: usize::MAX } }
    }
}

impl BlockShare {
    /// Takes in a block, and says whether it was full. A node may hold half of a block. After a full
    /// one it may hold only a lane's part of that, which then grows by a quarter with each block.
    pub fn adapt(&mut self, block: &Body, Census { capacity, lanes, .. }: Census) -> bool {
        let openings = block.ordered().iter().filter(|(it, _)| is_opening(it)).count();
        let lasting = block.ordered().iter().filter(|(it, _)| it.order.details.created.is_none());
        let counts =
            [(lasting.count(), capacity.lasting), (block.ordered().len(), capacity.outcomes)];
        let fullness =
            |&(used, limit): &(usize, usize)| ((used as u128) << u64::BITS) / limit as u128;
        let (payments, room) = counts.into_iter().max_by_key(fullness).expect("there are two");
        let measures = [
            // A long bulk is dropped whole, so room that is too small for one counts as used.
            (&mut self.most.transfers, payments + Order::MAX_MEMBERS - 1, room),
            (&mut self.most.openings, openings, capacity.openings),
        ];
        let mut is_full = false;
        for (most, used, limit) in measures {
            let grown = most.saturating_add(most.div_ceil(4)).min(limit / 2);
            *most = if used < limit { grown } else { (limit / 2).div_ceil(lanes) };
            is_full |= used >= limit;
        }
        self.most.bytes = capacity.bytes / 2;
        // A batch is left out whole. It has up to a lane's part of half a block and one more transfer,
        // though with very few lanes that much room does not make a block full.
        let batch = capacity.bytes / 2 / lanes.max(4) + Transfer::MAX_BYTES;
        is_full || Places::of_block(block).bytes + batch >= capacity.bytes
    }
}
