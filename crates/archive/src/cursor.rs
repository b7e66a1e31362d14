//! Finds each key of a series among its parts.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

use crate::bucket::{absent, cut_short, damaged, is_loss};
use crate::part::{Frame, Part};
use crate::{Kind, Series};

/// Tells whether a payload is the right one for its key.
pub(crate) type Check<'a> = &'a mut dyn FnMut(u64, &[u8]) -> io::Result<()>;

/// Reads rising keys.
#[derive(Debug)]
pub(crate) struct Cursor {
    series: Series,
    /// The keys at which a part starts, as far as is known.
    starts: BTreeSet<u64>,
    open: BTreeMap<u64, Part>,
    /// The part that is being read.
    current: Option<u64>,
}

impl Part {
    /// The [frame](Self::frame) of `key`, if it also passes `check`.
    pub fn checked(&mut self, key: u64, check: Check<'_>) -> io::Result<Option<Frame>> {
        let Some(frame) = self.frame(key)? else { return Ok(None) };
        match check(key, &frame.payload) {
            Err(error) if is_loss(&error) => Err(damaged(&self.name(), error)),
            checked => checked.map(|()| Some(frame)),
        }
    }
}

impl Cursor {
    pub fn new(series: &Series) -> io::Result<Self> {
        Ok(Self::over(series, series.later_parts()?.into_keys()))
    }

    /// One that knows of the first part, and of those that start at the keys `later`.
    pub fn over(series: &Series, later: impl IntoIterator<Item = u64>) -> Self {
        let starts = later.into_iter().chain([series.first_key()]).collect();
        Self { series: series.clone(), starts, open: BTreeMap::new(), current: None }
    }

    /// The name of the object that is being read.
    pub fn name(&self) -> String {
        self.series.name(self.current.unwrap_or(self.series.first_key()))
    }

    fn part(&mut self, start: u64) -> io::Result<Option<&mut Part>> {
        if !self.starts.contains(&start) {
            return Ok(None);
        }
        Ok(match self.open.entry(start) {
            Entry::Occupied(open) => Some(open.into_mut()),
            Entry::Vacant(closed) => match Part::open(&self.series, start)? {
                Some(part) => Some(closed.insert(part)),
                None => {
                    self.starts.remove(&start);
                    None
                }
            },
        })
    }

    /// Goes to the last part that starts at or before `key`, and says whether there is one.
    pub fn enter(&mut self, key: u64) -> io::Result<bool> {
        while let Some(&start) = self.starts.range(..=key).next_back() {
            if self.part(start)?.is_some() {
                self.current = Some(start);
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn next_start_after(&self, key: u64) -> Option<u64> {
        self.starts.range(key + 1..).next().copied()
    }

    /// An epoch's headers may end early, but not before a later part. The readers of the other kinds
    /// know which keys to expect.
    pub fn require_no_headers_from(&self, key: u64) -> io::Result<()> {
        let later = self.starts.range(key..).next().filter(|&&it| it < self.series.end_key());
        match later.filter(|_| self.series.kind == Kind::Headers) {
            Some(&start) if start == key => Err(cut_short(&self.series.name(key))),
            Some(_) => Err(absent(&self.series.name(key))),
            None => Ok(()),
        }
    }

    /// Takes note of a part that was just written.
    pub fn add_part(&mut self, start: u64) {
        self.starts.insert(start);
    }

    /// Reads no more from the part that starts at `start`, and says whether there is one.
    pub fn leave_out(&mut self, start: u64) -> bool {
        self.open.remove(&start);
        self.starts.remove(&start)
    }

    /// The frame of `key` from the part that starts there, or else from the one that is being read.
    /// Where that has none that passes `check`, any earlier part may stand in. An error that is a
    /// loss tells of the first of those.
    pub fn find(&mut self, key: u64, check: Check<'_>) -> io::Result<Option<Frame>> {
        if self.part(key)?.is_some() {
            self.current = Some(key);
        }
        let first = match self.current {
            Some(start) => self.part(start)?.map_or(Ok(None), |part| part.checked(key, check)),
            None => Ok(None),
        };
        // A directory's listing leaves out a file that it cannot look at, and an epoch's headers may
        // rightly end early. So only a read can tell that no part goes on.
        let may_go_on = self.series.kind == Kind::Headers
            && (self.series.first_key() + 1..self.series.end_key()).contains(&key);
        if may_go_on
            && matches!(first, Ok(None))
            && self.starts.insert(key)
            && self.part(key)?.is_some()
        {
            return self.find(key, check);
        }
        // The parts of the other kinds are not cut alike by all writers, or are written whole.
        let has_stand_ins =
            matches!(self.series.kind, Kind::Bodies | Kind::Unsigned | Kind::Certificates);
        let is_lacking = first.as_ref().map_or_else(is_loss, Option::is_none);
        if !is_lacking || !has_stand_ins || key >= self.series.end_key() {
            return first;
        }
        let others = self.starts.range(..key).rev().filter(|&&it| Some(it) != self.current);
        for start in Vec::from_iter(others.copied()) {
            match self.part(start)?.map_or(Ok(None), |part| part.checked(key, check)) {
                Ok(Some(frame)) => {
                    self.current = Some(start);
                    return Ok(Some(frame));
                }
                Err(error) if !is_loss(&error) => return Err(error),
                _ => {}
            }
        }
        first
    }
}
