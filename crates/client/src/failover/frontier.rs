//! What "late" means. A request is late once one that was sent well after it has its receipts. So no
//! node is late in a halt, nor when all are equally slow. TCP's RACK finds losses in the same way.

use std::collections::VecDeque;
use std::time::Duration;

use keyturn_chain::Height;

/// Longer than any margin that is asked for.
const MEMORY: Duration = Duration::from_secs(10);
/// A transfer that just misses a block is in the one after it.
pub(super) const USUAL_BLOCKS: u64 = 2;

#[derive(Debug, Default)]
pub(super) struct Frontier {
    /// At each first time, something that was sent at the second had its receipt. Both rise.
    answered: VecDeque<(Duration, Duration)>,
    /// The newest heights, and when each was first seen.
    commits: VecDeque<(Height, Duration)>,
    newest_receipt: Height,
}

impl Frontier {
    pub fn height(&self) -> Height {
        self.commits.back().map_or(Height::GENESIS, |&(height, _)| height)
    }

    pub fn newest_receipt(&self) -> Height {
        self.newest_receipt
    }

    /// How long ago the newest height was first seen. It is zero before the first.
    pub fn since_commit(&self, now: Duration) -> Duration {
        self.commits.back().map_or(Duration::ZERO, |&(_, seen)| now - seen)
    }

    pub fn note_receipts(&mut self, now: Duration, sent: Duration, height: Height) {
        self.newest_receipt = self.newest_receipt.max(height);
        self.advance(now, sent);
    }

    /// A client that gets no receipts has nothing to compare with, so blocks stand in for them.
    pub fn note_commit(&mut self, now: Duration, height: Height) {
        self.commits.push_back((height, now));
        let earlier = height.back(USUAL_BLOCKS);
        while let Some((_, seen)) = self.commits.pop_front_if(|(old, _)| *old <= earlier) {
            if self.newest_receipt <= earlier {
                self.advance(now, seen);
            }
        }
    }

    /// Whether something sent `margin` after `sent` has had its receipt for `margin`.
    pub fn has_passed(&self, sent: Duration, margin: Duration, now: Duration) -> bool {
        let known = self.answered.partition_point(|&(at, _)| at + margin <= now);
        known > 0 && self.answered[known - 1].1 > sent + margin
    }

    fn advance(&mut self, now: Duration, sent: Duration) {
        if self.answered.back().is_none_or(|&(_, latest)| latest < sent) {
            self.answered.push_back((now, sent));
        }
        while self.answered.get(1).is_some_and(|&(at, _)| at + MEMORY < now) {
            self.answered.pop_front();
        }
    }
}
