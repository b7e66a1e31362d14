//! How much a node reads from one peer unasked.
//!
//! Reading a byte costs the same whether it proves valid, forged or expired, and only forgeries can be
//! held against their sender. So every peer is held to what an honest lane needs (journal/garbage.md).

use std::time::Duration;

/// The rate at which a guest is read, whatever it sends.
pub const GUEST_BYTES_A_SECOND: usize = 4 << 20;
/// What a message costs of a link's rate besides its bytes: about the work of handling it.
pub const MESSAGE_COST_BYTES: usize = 16 << 10;

/// In bytes a second. It covers a peer's votes and certificates, and a lane's batches after an idle block.
pub const LEAST_RATION: usize = 4 << 20;
/// A relay brings one column, and a lane of a small committee a few times the mean.
const BLOCKS_A_BLOCK_TIME: f64 = 2.0;
/// With each block, an earlier one counts for this part less.
const FADING: usize = 8;

/// It follows the largest recent block, and not the last. Under load a late block is often followed by an
/// almost empty one, and then by a burst, behind which drafts and votes wait (journal/overload.md).
#[derive(Debug, Default)]
pub struct Ration {
    block_bytes: usize,
}

impl Ration {
    /// Takes in a block with so many `bytes` of batches.
    pub fn note_block(&mut self, bytes: usize) {
        self.block_bytes = bytes.max(self.block_bytes - self.block_bytes.div_ceil(FADING));
    }

    pub fn bytes_a_second(&self, block_time: Duration) -> usize {
        let for_load = BLOCKS_A_BLOCK_TIME * self.block_bytes as f64 / block_time.as_secs_f64();
        LEAST_RATION + for_load as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_block_under_load_leaves_room_for_a_full_one_and_an_idle_chain_does_not() {
        let (mut ration, block_time, full) = (Ration::default(), Duration::from_secs(1), 30 << 20);
        [full, 0, 0].into_iter().for_each(|bytes| ration.note_block(bytes));
        assert!(ration.bytes_a_second(block_time) > full);
        (0..200).for_each(|_| ration.note_block(0));
        assert_eq!(ration.bytes_a_second(block_time), LEAST_RATION);
    }
}
