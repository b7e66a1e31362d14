//! Completes a series. Uploads, exports, reading back, scrubbing and mending are all this one walk.
//!
//! What is lacking goes into new parts. Each ends with the frame that takes it past 8 MiB, or with the
//! last of a run of lacking keys. So writers that find the same lacking write the same objects.

use std::io::{self, Write};
use std::sync::Arc;

use borsh::BorshSerialize;
use keyturn_chain::Checkpoint;
use keyturn_store::{Head, Preamble};
use rangemap::RangeSet;

use crate::part::{Frame, Place};
use crate::{Archive, Check, Kind, Supply, is_cold, is_loss, names};

/// A part goes up in one request, so a crash leaves it whole or absent, and an upload resumes with
/// the next.
const PART_BYTES: usize = 8 << 20;

/// What a series has of the keys that were walked.
#[derive(Debug, Default)]
pub struct Filled {
    /// The keys that were read and passed the check, each with its place.
    pub(crate) places: Vec<(u64, Place)>,
    /// The keys that neither the series nor the supply has.
    pub lacking: RangeSet<u64>,
    /// Whether the rest are in cold storage.
    pub is_cold: bool,
    /// Whether it had any of them before.
    pub(crate) was_begun: bool,
    /// Whether any had to go into a new part, even one that then turned out to be there.
    pub(crate) has_added: bool,
    /// The first damage that no other part made up for, whether or not it was then mended.
    pub damage: Option<io::Error>,
}

/// A value that is encoded already.
struct Encoded<'a>(&'a [u8]);

impl BorshSerialize for Encoded<'_> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.0)
    }
}

/// The part that is being put together.
struct Draft<'a> {
    archive: &'a Archive,
    kind: Kind,
    block: Checkpoint,
    bytes: Vec<u8>,
    /// Each with the offset of its payload.
    frames: Vec<(Head, u64)>,
}

impl Draft<'_> {
    fn add(&mut self, key: u64, payload: &[u8], filled: &mut Filled) -> io::Result<()> {
        if self.frames.last().is_some_and(|(last, _)| last.key + 1 != key) {
            self.write(filled)?;
        }
        let preamble = Preamble::new(self.kind.tag(), self.archive.network());
        if self.frames.is_empty() {
            self.bytes = preamble.to_bytes();
        }
        let offset = (self.bytes.len() + Head::BYTES) as u64;
        self.frames
            .push((preamble.framing().push(&mut self.bytes, key, &Encoded(payload))?, offset));
        if self.bytes.len() >= PART_BYTES { self.write(filled) } else { Ok(()) }
    }

    /// Writes it, and reads it back.
    fn write(&mut self, filled: &mut Filled) -> io::Result<()> {
        let Some((first, _)) = self.frames.first() else { return Ok(()) };
        let keys = first.key..first.key + self.frames.len() as u64;
        let name = Arc::<str>::from(names::part(self.kind, self.block, &keys, &self.bytes));
        self.archive.bucket().ensure(&name, std::mem::take(&mut self.bytes).into())?;
        let place = |(head, offset): (Head, _)| {
            (head.key, Place { name: name.clone(), offset, len: head.len })
        };
        filled.has_added = true;
        filled.places.extend(self.frames.drain(..).map(place));
        Ok(())
    }
}

impl Archive {
    /// Reads each of rising `keys` in the [series](Self::series) of `blocks`, and shows it to `check`.
    /// What is absent or fails is taken from `supply`, written under the first block, and read back.
    ///
    /// `check` may pass a key more than once. The walk fails if a part cannot be read for now and
    /// `supply` cannot make up for it, since that is no lack.
    pub fn fill(
        &self,
        (kind, blocks): (Kind, &[Checkpoint]),
        keys: impl IntoIterator<Item = u64>,
        mut supply: Supply<'_>,
        check: Check<'_>,
    ) -> io::Result<Filled> {
        let (block, mut filled) = (blocks[0], Filled::default());
        let mut series = self.series(kind, block.height, blocks)?;
        let mut draft = Draft { archive: self, kind, block, bytes: Vec::new(), frames: Vec::new() };
        for key in keys {
            let (payload, trouble) = match series.find(key, check) {
                Ok(Some(Frame { place, flaw: None, .. })) => {
                    filled.was_begun = true;
                    filled.places.push((key, place));
                    continue;
                }
                Err(error) if is_cold(&error) => {
                    filled.is_cold = true;
                    continue;
                }
                Ok(Some(Frame { payload, flaw, .. })) => (Some(payload), flaw),
                found => (supply(key, check)?, found.err()),
            };
            match (&payload, trouble) {
                (None, Some(error)) if !is_loss(&error) => {
                    return draft.write(&mut filled).and(Err(error));
                }
                (_, trouble) => filled.damage = filled.damage.or(trouble.filter(is_loss)),
            }
            match payload {
                Some(payload) => draft.add(key, &payload, &mut filled)?,
                None => filled.lacking.insert(key..key + 1),
            }
        }
        draft.write(&mut filled).map(|()| filled)
    }
}
