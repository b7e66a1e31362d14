//! Which bodies a store holds.

use std::io::{self, Read, Write};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use rangemap::RangeSet;

/// An encoding has only the newest this many runs of each set.
const MAX_RUNS: usize = 256;

/// Heights of bodies.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Stock {
    pub bodies: RangeSet<u64>,
    /// Those of `bodies` that have their signatures.
    pub signed: RangeSet<u64>,
}

impl Stock {
    /// What the two hold between them.
    pub fn and(&self, other: &Self) -> Self {
        Self { bodies: &self.bodies | &other.bodies, signed: &self.signed | &other.signed }
    }

    /// What both hold.
    pub fn shared_with(&self, other: &Self) -> Self {
        Self { bodies: &self.bodies & &other.bodies, signed: &self.signed & &other.signed }
    }

    /// As many of the lowest `heights` as an encoding holds.
    pub fn of_lowest(heights: RangeSet<u64>) -> Self {
        Self { bodies: heights.into_iter().take(MAX_RUNS).collect(), signed: RangeSet::new() }
    }
}

/// The numbers of `set` that are in none of `others`.
pub fn without<'a>(
    mut set: RangeSet<u64>,
    others: impl IntoIterator<Item = &'a Range<u64>>,
) -> RangeSet<u64> {
    others.into_iter().filter(|it| !it.is_empty()).for_each(|it| set.remove(it.clone()));
    set
}

/// The numbers of `set` that are in `range`.
pub fn within(set: &RangeSet<u64>, range: Range<u64>) -> RangeSet<u64> {
    let clip = |run: &Range<u64>| run.start.max(range.start)..run.end.min(range.end);
    set.overlapping(&range).map(clip).filter(|run| !run.is_empty()).collect()
}

impl BorshSerialize for Stock {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let newest = |set: &RangeSet<u64>| Vec::from_iter(set.iter().rev().take(MAX_RUNS).cloned());
        (newest(&self.bodies), newest(&self.signed)).serialize(writer)
    }
}

impl BorshDeserialize for Stock {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut set = || {
            let runs = Vec::<Range<u64>>::deserialize_reader(reader)?;
            let is_falling = runs.is_sorted_by(|later, earlier| earlier.end < later.start);
            match runs.len() <= MAX_RUNS && is_falling && !runs.iter().any(Range::is_empty) {
                true => Ok(RangeSet::from_iter(runs)),
                false => Err(io::Error::new(io::ErrorKind::InvalidData, "bad runs of heights")),
            }
        };
        Ok(Self { bodies: set()?, signed: set()? })
    }
}
