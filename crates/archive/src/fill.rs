//! Completes a series. Uploads, exports, reading back, scrubbing and mending are all this one walk.
//!
//! A repair only adds. Most are a new part. Where the damaged frame is a part's first, that name is
//! taken, so the part's other frames first go into new parts, and it is then replaced by one frame.
//! All writers agree on that frame, so none can undo another's repair.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::Range;

use borsh::BorshSerialize;
use bytes::Bytes;

use crate::bucket::{damaged, is_loss, is_unreadable};
use crate::cursor::{Check, Cursor};
use crate::part::{Frame, Part};
use crate::{Place, Series};

/// A part ends with the frame that takes it past this size. It goes up in one request, so a crash
/// leaves it whole or absent, and an upload resumes with the next.
pub(crate) const PART_BYTES: usize = 8 << 20;
/// A walk replaces at most this many parts, and leaves any others to the next.
const MAX_REPLACED: usize = 64;

/// What a series has of the keys that were walked.
#[derive(Debug, Default)]
pub struct Filled {
    /// For each key, the place from which it was read and passed the check.
    pub places: Vec<Option<Place>>,
    /// The first damage that was met, whether or not it was mended. An [unreadable](is_unreadable)
    /// object goes before any other.
    pub damage: Option<io::Error>,
}

/// A value that is encoded already.
#[derive(Debug)]
pub struct Encoded(pub Bytes);

impl BorshSerialize for Encoded {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.0)
    }
}

struct Walk<'a> {
    series: &'a Series,
    keys: Range<u64>,
    supply: &'a mut dyn FnMut(u64) -> io::Result<Option<Bytes>>,
    check: Check<'a>,
    cursor: Cursor,
    /// The parts that are to be replaced, each with the right payload of its first key.
    condemned: BTreeMap<u64, (Option<Part>, Bytes)>,
    /// The keys of the last part that it sent.
    written: Range<u64>,
    filled: Filled,
}

/// Turns a loss into `None`.
fn if_intact(frame: io::Result<Option<Frame>>) -> io::Result<Option<Frame>> {
    frame.or_else(|error| if is_loss(&error) { Ok(None) } else { Err(error) })
}

impl Walk<'_> {
    fn place_of(&mut self, key: u64) -> io::Result<Option<Place>> {
        let (frame, damage) = match self.cursor.find(key, self.check) {
            // Writing again what has just failed to read back would never end.
            Err(error) if self.written.contains(&key) || !is_loss(&error) => return Err(error),
            Err(error) => (None, Some(error)),
            Ok(None) => (None, None),
            Ok(Some(Frame { place, flaw: None, .. })) => return Ok(Some(place)),
            Ok(Some(Frame { place, payload, flaw, .. })) => (Some((place, payload)), flaw),
        };
        if self.filled.damage.is_none() || damage.as_ref().is_some_and(is_unreadable) {
            self.filled.damage = damage;
        }
        let payload = match frame {
            Some((place, _)) if !self.series.archive.bucket().repairs() => return Ok(Some(place)),
            Some((_, payload)) => Some(payload),
            None => self.obtain(key)?,
        };
        let Some(payload) = payload else { return Ok(None) };
        if self.cursor.leave_out(key) {
            if self.condemned.len() < MAX_REPLACED {
                self.condemned.insert(key, (Part::open(self.series, key)?, payload));
            }
            return Ok(None);
        }
        self.write_part(key, payload)?;
        self.read_back(key).map(Some)
    }

    /// From a part that is to be replaced, or else from the caller.
    fn obtain(&mut self, key: u64) -> io::Result<Option<Bytes>> {
        for part in self.condemned.values_mut().rev().filter_map(|(part, _)| part.as_mut()) {
            if let Some(frame) = if_intact(part.checked(key, self.check))? {
                return Ok(Some(frame.payload));
            }
        }
        (self.supply)(key)
    }

    fn write_part(&mut self, start: u64, first: Bytes) -> io::Result<()> {
        let preamble = self.series.preamble();
        let end = self.cursor.next_start_after(start).unwrap_or(u64::MAX).min(self.keys.end);
        let (mut bytes, mut key, mut next) = (preamble.to_bytes(), start, Some(first));
        while let Some(payload) = next.take() {
            preamble.framing().push(&mut bytes, key, &Encoded(payload))?;
            key += 1;
            if key < end && bytes.len() < PART_BYTES {
                next = self.obtain(key)?;
            }
        }
        self.written = start..key;
        self.series.put(start, bytes.into(), false)
    }

    fn read_back(&mut self, start: u64) -> io::Result<Place> {
        self.cursor.add_part(start);
        let found = self.cursor.find(start, self.check)?.filter(|it| it.place.part == start);
        let lost = || damaged(&self.series.name(start), "it does not read back");
        found.map(|frame| frame.place).ok_or_else(lost)
    }

    /// Replaces the part that starts at `start`, unless that may be all that holds some later frame.
    fn replace(&mut self, start: u64, payload: Bytes) -> io::Result<Option<Place>> {
        (self.check)(start, &payload)?;
        if let Some(mut old) = Part::open(self.series, start)? {
            // Another writer may have been quicker.
            if let Some(Frame { place, flaw: None, .. }) =
                if_intact(old.checked(start, self.check))?
            {
                return Ok(Some(place));
            }
            for key in start + 1..self.series.end_key() {
                let frame = match self.filled.places.get((key - self.keys.start) as usize) {
                    Some(Some(_)) => continue,
                    Some(None) => old.checked(key, self.check),
                    None => old.frame(key),
                };
                if frame.as_ref().is_err_and(is_unreadable) || if_intact(frame)?.is_some() {
                    return Ok(None);
                }
            }
        }
        self.series.put_one((start, start), &Encoded(payload), true)?;
        self.read_back(start).map(Some)
    }
}

impl Series {
    /// Reads each of `keys`, which start with the series' first, and shows it to `check`. What is
    /// absent or fails is taken from `supply`, written, and read back.
    ///
    /// In a repair, `check` may pass a key more than once and out of order. An error from it that is
    /// no [loss](is_loss) ends the walk, as does any from `supply`.
    pub fn fill<T: BorshSerialize>(
        &self,
        keys: Range<u64>,
        mut supply: impl FnMut(u64) -> io::Result<Option<T>>,
        mut check: impl FnMut(u64, &[u8]) -> io::Result<()>,
    ) -> io::Result<Filled> {
        let mut walk = Walk {
            series: self,
            keys: keys.clone(),
            supply: &mut |key| supply(key)?.map(|it| Ok(borsh::to_vec(&it)?.into())).transpose(),
            check: &mut check,
            cursor: Cursor::new(self)?,
            condemned: BTreeMap::new(),
            written: 0..0,
            filled: Filled::default(),
        };
        for key in keys.clone() {
            let place = walk.place_of(key)?;
            walk.filled.places.push(place);
        }
        while let Some((start, (_, payload))) = walk.condemned.pop_last() {
            walk.filled.places[(start - keys.start) as usize] = walk.replace(start, payload)?;
        }
        Ok(walk.filled)
    }

    pub(crate) fn put(&self, key: u64, bytes: Bytes, replaces: bool) -> io::Result<()> {
        let (bucket, name) = (self.archive.bucket(), self.name(key));
        if replaces {
            bucket.replace(&name, bytes)
        } else if bytes.len() >= PART_BYTES && bucket.size(&name)?.is_some() {
            // Another writer was quicker, and the store would say so only after the upload.
            Ok(())
        } else {
            bucket.create(&name, bytes)
        }
    }

    /// Writes a part that starts at `start` and has one frame.
    pub(crate) fn put_one(
        &self,
        (start, key): (u64, u64),
        value: &impl BorshSerialize,
        replaces: bool,
    ) -> io::Result<()> {
        let mut bytes = self.preamble().to_bytes();
        self.preamble().framing().push(&mut bytes, key, value)?;
        self.put(start, bytes.into(), replaces)
    }
}
