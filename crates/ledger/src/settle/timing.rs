//! A block's time, on which only deadlines depend.

use std::ops::RangeInclusive;

use keyturn_chain::Reason;

/// Compares deadlines with a block's time, and remembers for which other times the answers stand.
pub struct Timing {
    time_ms: u64,
    same_at: RangeInclusive<u64>,
}

impl Timing {
    pub fn at(time_ms: u64) -> Self {
        Self { time_ms, same_at: 0..=u64::MAX }
    }

    #[inline]
    pub fn meet(&mut self, deadline: Option<u64>) -> Result<(), Reason> {
        let Some(deadline) = deadline else { return Ok(()) };
        let (first, last) = (*self.same_at.start(), *self.same_at.end());
        let is_late = self.time_ms > deadline;
        self.same_at =
            if is_late { first.max(deadline + 1)..=last } else { first..=last.min(deadline) };
        if is_late { Err(Reason::Late) } else { Ok(()) }
    }

    /// The times at which the block has the same outcomes.
    pub fn into_span(self) -> RangeInclusive<u64> {
        self.same_at
    }
}
