//! How many heights a node's own windows last (journal/quicker-blocks.md).

use std::time::Duration;

/// The block time for which the windows are chosen.
const USUAL_BLOCK: Duration = Duration::from_millis(500);

/// A window covers delays, which do not shrink with the block time. So with quicker blocks it has more
/// heights. It has at most twice as many, since a liar can waste it, and P7 counts blocks.
#[derive(Debug, Clone, Copy)]
pub struct Tempo {
    block_time: Duration,
}

impl Default for Tempo {
    fn default() -> Self {
        Self::of(USUAL_BLOCK)
    }
}

impl Tempo {
    pub fn of(block_time: Duration) -> Self {
        Self { block_time }
    }

    /// The heights of a window that has `usual` ones with blocks of 500 ms or more.
    pub fn heights(self, usual: u64) -> u64 {
        let factor = USUAL_BLOCK.div_duration_f64(self.block_time).clamp(1.0, 2.0);
        (usual as f64 * factor).round() as u64
    }

    /// How long those heights take.
    pub fn time(self, usual: u64) -> Duration {
        self.block_time * self.heights(usual) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_lasts_for_its_heights_and_down_to_blocks_of_250_ms_for_their_usual_time() {
        let heights =
            [2000, 500, 400, 250, 100].map(|ms| Tempo::of(Duration::from_millis(ms)).heights(4));
        assert_eq!(heights, [4, 4, 5, 8, 8]);
    }
}
