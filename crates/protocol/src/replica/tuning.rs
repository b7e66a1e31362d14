//! Every tuning constant of the replica, with its reason. They choose when something is done, and
//! never what is signed.

use std::time::Duration;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

// Stalls and attendance

/// The chain has stalled once no block commits for this long. It outlasts a round that times out
/// and the round after it, so one dead leader is no stall.
pub fn stall_after(block: Duration) -> Duration {
    ms(2000) + 2 * block
}
/// Attendance takes a pass over the committee, so it is not worked out on each wake-up.
pub const ROLL_CALL_EVERY: Duration = ms(500);
/// A peer that has been quiet for a block and this long is asked for a sign of life. That leaves a
/// second for its answer before it counts as silent.
pub const PING_AFTER: Duration = ms(500);
/// A validator that voted this many heights ago still counts as voting, since one that is a little
/// slow sees some blocks commit before it has voted.
pub const VOTED_LATELY_BLOCKS: u64 = 2;
