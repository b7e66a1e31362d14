//! Headers that streams have brought with no certificate. They show that the chain is moving, and
//! prove nothing (journal/certificates-on-demand.md).

use std::collections::VecDeque;
use std::time::Duration;

use keyturn_chain::{Checkpoint, Height};

/// The most blocks in a row that go unverified, and the part of a window that those may be. So an
/// order that is signed at the newest verified height still has most of its life.
const MAX_UNVERIFIED: u64 = 16;
const WINDOW_PARTS: u64 = 16;

/// Times count from any fixed moment.
#[derive(Debug)]
pub(super) struct Heard {
    most_unverified: u64,
    /// The newest verified height, and when that was verified.
    verified: Option<(Height, Duration)>,
    pub blocks: VecDeque<Checkpoint>,
}

impl Heard {
    pub fn new(window: u64) -> Self {
        let most_unverified = MAX_UNVERIFIED.min(window / WINDOW_PARTS);
        Self { most_unverified, verified: None, blocks: VecDeque::new() }
    }

    pub fn note_verified(&mut self, now: Duration, height: Height) {
        if height > self.verified.map_or(Height::GENESIS, |it| it.0) {
            self.verified = Some((height, now));
        }
    }

    /// Takes `block` on a node's word, or else says that it must be verified. So a liar cannot make
    /// the chain seem faster than its pace, nor hide a halt for long.
    pub fn takes(&mut self, now: Duration, block: Checkpoint, block_time: Duration) -> bool {
        let is_likely = self.verified.is_some_and(|(height, at)| {
            let since = now.saturating_sub(at).div_duration_f64(block_time) as u64 + 1;
            block.height <= height + since.min(self.most_unverified)
        });
        if !self.blocks.contains(&block) {
            self.blocks.push_front(block);
            self.blocks.truncate(2 * MAX_UNVERIFIED as usize);
        }
        is_likely
    }
}

#[cfg(test)]
mod tests {
    use keyturn_crypto::Hash;

    use super::*;

    #[test]
    fn a_header_is_verified_if_it_is_the_first_comes_too_soon_or_follows_many_that_were_not() {
        let (mut heard, seconds) = (Heard::new(1200), Duration::from_secs);
        let takes = |heard: &mut Heard, now, height| {
            let block = Checkpoint { height: Height(height), hash: Hash::default() };
            heard.takes(seconds(now), block, seconds(1))
        };
        assert!(!takes(&mut heard, 0, 1));
        heard.note_verified(seconds(10), Height(100));
        let cases = [(10, 101), (10, 102), (13, 104), (99, 116), (99, 117)];
        let taken = cases.map(|(now, height)| takes(&mut heard, now, height));
        assert_eq!(taken, [true, false, true, true, false]);
    }
}
