//! What transfers take of the links and of the verifiers.

use std::time::Duration;

use keyturn_chain::Transfer;
use keyturn_ledger::{Batch, cost};

use crate::size;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Load {
    pub bytes: usize,
    /// Their estimated [cost](cost::of_transfer).
    pub work: Duration,
}

impl Load {
    pub fn of(transfer: &Transfer) -> Self {
        Self { bytes: size(transfer), work: cost::of_transfer(transfer) }
    }

    pub fn of_batch(batch: &Batch) -> Self {
        Self { bytes: batch.bytes() as usize, work: batch.cost() }
    }

    pub fn times(self, factor: f64) -> Self {
        Self {
            bytes: (self.bytes as f64 * factor).round() as usize,
            work: self.work.mul_f64(factor),
        }
    }

    /// What comes in a second, if this comes in `time`.
    pub fn a_second_of(self, time: Duration) -> Self {
        self.times(time.as_secs_f64().recip())
    }

    /// The larger of the two in each measure.
    pub fn max(self, other: Self) -> Self {
        Self { bytes: self.bytes.max(other.bytes), work: self.work.max(other.work) }
    }

    pub fn saturating_sub(self, other: Self) -> Self {
        let bytes = self.bytes.saturating_sub(other.bytes);
        Self { bytes, work: self.work.saturating_sub(other.work) }
    }

    /// The part of `whole` that this is, in the measure in which that is most.
    pub fn part_of(self, whole: Self) -> f64 {
        let work = self.work.div_duration_f64(whole.work.max(Duration::from_nanos(1)));
        work.max(self.bytes as f64 / whole.bytes.max(1) as f64)
    }

    pub fn is_within(self, limit: Self) -> bool {
        self.bytes <= limit.bytes && self.work <= limit.work
    }
}

impl std::ops::Add for Load {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { bytes: self.bytes + other.bytes, work: self.work + other.work }
    }
}

impl std::iter::Sum for Load {
    fn sum<I: Iterator<Item = Self>>(loads: I) -> Self {
        loads.fold(Self::default(), |sum, load| sum + load)
    }
}
