//! How much a node reads from one peer unasked.
//!
//! Reading a byte costs the same whether it proves valid, forged or expired, and only forgeries can be
//! held against their sender. So every peer is held to what an honest lane needs (journal/garbage.md).

use std::time::Duration;

/// The rate at which a guest is read, whatever it sends.
pub const GUEST_BYTES_A_SECOND: usize = 4 << 20;
/// What a message costs of a link's rate besides its bytes: about the work of handling it.
pub const MESSAGE_COST_BYTES: usize = 16 << 10;

/// It covers a peer's votes and certificates, and a lane's batches after an idle block.
const LEAST_BYTES_A_SECOND: usize = 4 << 20;
/// A relay brings one column, and a lane of a small committee a few times the mean.
const BLOCKS_A_BLOCK_TIME: f64 = 2.0;

/// The bytes a second, after a block of `last_block_bytes` of batches.
pub fn ration(last_block_bytes: usize, block_time: Duration) -> usize {
    let for_load = BLOCKS_A_BLOCK_TIME * last_block_bytes as f64 / block_time.as_secs_f64();
    LEAST_BYTES_A_SECOND + for_load as usize
}
