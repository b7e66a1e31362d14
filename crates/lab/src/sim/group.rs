//! Sets of machines.

use std::fmt;
use std::ops::{BitAnd, BitOr, Not, Range, Sub};

/// A set of machines, by index. A founder's machine has its validator's id as its index.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Group(u64);

impl Group {
    pub const ALL: Self = Self(u64::MAX);

    pub fn contains(self, machine: usize) -> bool {
        self.meets(machine.into())
    }

    pub fn meets(self, other: Self) -> bool {
        !(self & other).is_empty()
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }
}

impl Iterator for Group {
    type Item = usize;

    fn next(&mut self) -> Option<usize> {
        let lowest = (!self.is_empty()).then_some(self.0.trailing_zeros() as usize)?;
        self.0 &= self.0 - 1;
        Some(lowest)
    }
}

impl FromIterator<usize> for Group {
    fn from_iter<I: IntoIterator<Item = usize>>(machines: I) -> Self {
        machines.into_iter().fold(Self::default(), |group, machine| group | machine.into())
    }
}

impl From<usize> for Group {
    fn from(machine: usize) -> Self {
        Self(1 << machine)
    }
}

impl From<Range<usize>> for Group {
    fn from(machines: Range<usize>) -> Self {
        machines.collect()
    }
}

impl<const N: usize> From<[usize; N]> for Group {
    fn from(machines: [usize; N]) -> Self {
        machines.into_iter().collect()
    }
}

impl BitAnd for Group {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for Group {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Sub for Group {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl Not for Group {
    type Output = Self;

    fn not(self) -> Self {
        Self(!self.0)
    }
}

impl fmt::Debug for Group {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (*self, self.contains(63)) {
            (Self::ALL, _) => f.write_str("all"),
            (group, true) => write!(f, "all but {:?}", !group),
            (group, false) => f.debug_set().entries(group).finish(),
        }
    }
}
