//! Keeps what a node has outstanding within what blocks can hold.
//!
//! A full block drops transfers whoever sent them. So clients must be told "busy" here, where each
//! gets an equal part, before their transfers crowd each other out there.

use keyturn_chain::{Order, Transfer};
use keyturn_ledger::Overview;

use super::shares::Places;
use super::{Census, Committed};

/// After a full block the limit grows ever faster, until after so many it doubles with each.
const GROWTH_BLOCKS: usize = 32;

#[derive(Debug)]
pub struct BlockShare {
    pub most: Places,
    blocks_since_full: usize,
    /// The most that a recent block has answered. It fades with each block.
    answered: Places,
}

impl Default for BlockShare {
    fn default() -> Self {
        Self {
            most: Places::UNLIMITED,
            blocks_since_full: GROWTH_BLOCKS,
            answered: Places::default(),
        }
    }
}

impl BlockShare {
    /// Takes in a block that has `answered` some of what the node `held`, and says whether it was full.
    ///
    /// For the next block, a node may hold most of the room that others leave, and at least half of a
    /// block. It holds as much as a block answers on top, since one is decided while the next fills. A
    /// full block halves what it may hold beyond what got in, but leaves it a lane's part of half a block.
    pub fn adapt(
        &mut self,
        block: &Committed,
        census: Census,
        held: Places,
        answered: Places,
    ) -> bool {
        let Census { capacity, lanes, .. } = census;
        let (Overview { openings, lasting, .. }, block) = (&*block.overview, &block.body);
        // A long bulk is dropped whole, so room that is too small for one counts as used.
        let with_slack = |payments| payments + Order::MAX_MEMBERS - 1;
        // While the log is idle, a node takes a burst that needs several blocks' room in it.
        let (lasting, log_room) = match *lasting {
            0 => (0, capacity.outcomes),
            count => (count, capacity.lasting),
        };
        let measures = [
            (&mut self.most.transfers, with_slack(block.ordered().len()), capacity.outcomes),
            (&mut self.most.lasting, with_slack(lasting), log_room),
            (&mut self.most.openings, *openings, capacity.openings),
        ];
        self.answered = self.answered.zip(answered, |old, new| new.max(old - old.div_ceil(8)));
        let own = [
            (held.transfers, answered.transfers, self.answered.transfers),
            (held.lasting, answered.lasting, self.answered.lasting),
            (held.openings, answered.openings, self.answered.openings),
        ];
        let (mut is_full, growth) = (false, GROWTH_BLOCKS.min(self.blocks_since_full + 1));
        for ((most, used, limit), (held, answered, usual)) in measures.into_iter().zip(own) {
            let free = (limit - limit / 8).saturating_sub(used.saturating_sub(answered));
            let grown = most.saturating_add(most.div_ceil(GROWTH_BLOCKS).saturating_mul(growth));
            let cut = held.min(*most).midpoint(answered).max((limit / 2).div_ceil(lanes));
            *most = if used < limit { grown } else { cut }
                .min(free.max(limit / 2).saturating_add(usual));
            is_full |= used >= limit;
        }
        self.blocks_since_full = if is_full { 0 } else { growth };
        self.most.bytes = capacity.bytes / 2 + 2 * self.answered.bytes.min(capacity.bytes / 4 * 3);
        // A batch is left out whole. It has up to a lane's part of half a block and one more transfer,
        // though with very few lanes that much room does not make a block full.
        let batch = capacity.bytes / 2 / lanes.max(4) + Transfer::MAX_BYTES;
        is_full || Places::of_block(block).bytes + batch >= capacity.bytes
    }
}
