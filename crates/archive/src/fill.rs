//! Completes a series. Uploads, exports, reading back, scrubbing and mending are all this one walk.

use std::io;
use std::ops::Range;

use borsh::BorshSerialize;
use bytes::Bytes;

use crate::bucket::{damaged, is_loss};
use crate::series::Cursor;
use crate::{Place, Series};

/// A part ends with the frame that takes it past this size. It goes up in one request, so a crash
/// leaves it whole or absent, and an upload resumes with the next.
pub(crate) const PART_BYTES: usize = 8 << 20;

/// What a series has of the keys that were walked.
#[derive(Debug, Default)]
pub struct Filled {
    /// For each key, the place from which it was read and passed the check.
    pub places: Vec<Option<Place>>,
    /// The first damage that was met, whether or not it was mended.
    pub damage: Option<io::Error>,
}

impl Series {
    /// Reads each of `keys`, which start with the series' first, and shows it to `check`. What is
    /// absent or fails is taken from `supply`, written, and read back.
    ///
    /// `check` passes each key at most once, in rising order. An error from it that is no
    /// [loss](is_loss) ends the walk, as does any from `supply`.
    pub fn fill<T: BorshSerialize>(
        &self,
        keys: Range<u64>,
        mut supply: impl FnMut(u64) -> io::Result<Option<T>>,
        mut check: impl FnMut(u64, &[u8]) -> io::Result<()>,
    ) -> io::Result<Filled> {
        let (mut cursor, mut filled) = (self.cursor()?, Filled::default());
        let mut written = 0..0;
        for key in keys.clone() {
            let mut read = |cursor: &mut Cursor| {
                let Some((place, payload)) = cursor.read()? else { return Ok(None) };
                let named = |error: io::Error| match is_loss(&error) {
                    true => damaged(&cursor.name(), error),
                    false => error,
                };
                check(key, &payload).map(|()| Some(place)).map_err(named)
            };
            let mut place = match read(&mut cursor) {
                // Writing again what has just failed to read back would never end.
                Err(error) if written.contains(&key) || !is_loss(&error) => return Err(error),
                Err(error) => {
                    filled.damage.get_or_insert(error);
                    None
                }
                Ok(place) => place,
            };
            if place.is_none() {
                let is_wrong = cursor.starts.contains_key(&key);
                let later = cursor.starts.range(key + 1..).next().map(|(&start, _)| start);
                let end = later.unwrap_or(keys.end).min(keys.end);
                if let Some(own) = self.write_part(key..end, is_wrong, &mut supply)? {
                    cursor.starts.insert(key, 0);
                    cursor.restart_at(key);
                    let empty = || damaged(&self.name(key), "it does not read back");
                    (place, written) = (Some(read(&mut cursor)?.ok_or_else(empty)?), own);
                } else {
                    cursor.restart_at(key + 1);
                }
            }
            filled.places.push(place);
        }
        Ok(filled)
    }

    /// Sees to it that a part starts at the first of `keys`, unless `supply` lacks that. It returns
    /// the keys that it sent.
    fn write_part<T: BorshSerialize>(
        &self,
        keys: Range<u64>,
        replaces: bool,
        supply: &mut impl FnMut(u64) -> io::Result<Option<T>>,
    ) -> io::Result<Option<Range<u64>>> {
        let (mut bytes, mut end) = (self.preamble().to_bytes(), keys.start);
        while end < keys.end
            && bytes.len() < PART_BYTES
            && let Some(value) = supply(end)?
        {
            self.preamble().framing().push(&mut bytes, end, &value)?;
            end += 1;
        }
        if end == keys.start {
            return Ok(None);
        }
        self.put(keys.start, bytes.into(), replaces).map(|()| Some(keys.start..end))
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
