//! A series: the frames of one kind and one epoch, or of one snapshot, in one or more parts.
//!
//! The first part is `KIND/NUMBER.KIND`, and one that starts at a later key is `KIND/NUMBER/KEY.KIND`.
//! At each key, a part that starts there takes over. So a new part can extend a series, fill a hole
//! or stand in for a damaged frame, and no object has to change.

use std::collections::BTreeMap;
use std::io;
use std::marker::PhantomData;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Bytes, BytesMut};
use keyturn_store::{Head, Preamble};

use crate::Archive;
use crate::bucket::{READ_BYTES, absent, cut_short, damaged, if_present};

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    Headers,
    Handovers,
    Certificates,
    Bodies,
    /// Bodies without their signatures, where no writer had those. They stand apart, so that they
    /// keep out no whole copy.
    Unsigned,
    /// Numbered by height, with the manifest at key 0 and then the chunks.
    Snapshots,
}

impl Kind {
    pub(crate) const ALL: [Self; 6] = [
        Self::Headers,
        Self::Handovers,
        Self::Certificates,
        Self::Bodies,
        Self::Unsigned,
        Self::Snapshots,
    ];

    pub(crate) fn name(self) -> &'static str {
        self.name_and_tag().0
    }

    fn name_and_tag(self) -> (&'static str, [u8; 4]) {
        match self {
            Self::Headers => ("headers", *b"head"),
            Self::Handovers => ("handovers", *b"hand"),
            Self::Certificates => ("certificates", *b"cert"),
            Self::Bodies => ("bodies", *b"body"),
            Self::Unsigned => ("unsigned", *b"body"),
            Self::Snapshots => ("snapshots", *b"snap"),
        }
    }

    /// The number in the name of an object of this kind.
    pub(crate) fn number_in(self, name: &str) -> Option<u64> {
        name.strip_suffix(self.name())?.strip_suffix('.')?.parse().ok()
    }
}

/// Where a frame's payload is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Place {
    pub kind: Kind,
    /// The first key of its part.
    pub(crate) part: u64,
    pub(crate) offset: u64,
    pub(crate) len: u32,
}

#[derive(Debug, Clone)]
pub struct Series {
    pub(crate) archive: Archive,
    pub(crate) kind: Kind,
    pub(crate) number: u64,
}

impl Series {
    pub(crate) fn first_key(&self) -> u64 {
        match self.kind {
            Kind::Snapshots => 0,
            _ => self.archive.epochs().first_header(self.number).0,
        }
    }

    pub(crate) fn folder(&self) -> String {
        format!("{}/{:012}", self.kind.name(), self.number)
    }

    /// The name of the part that starts at `key`.
    pub(crate) fn name(&self, key: u64) -> String {
        let (folder, kind) = (self.folder(), self.kind.name());
        match key == self.first_key() {
            true => format!("{folder}.{kind}"),
            false => format!("{folder}/{key:012}.{kind}"),
        }
    }

    pub(crate) fn preamble(&self) -> Preamble {
        Preamble::new(self.kind.name_and_tag().1, self.archive.network())
    }

    /// The first key and the size of each part but the first.
    pub(crate) fn later_parts(&self) -> io::Result<BTreeMap<u64, u64>> {
        let objects = self.archive.bucket().list(&self.folder())?.into_iter();
        Ok(objects.filter_map(|(name, size)| Some((self.kind.number_in(&name)?, size))).collect())
    }

    pub(crate) fn cursor(&self) -> io::Result<Cursor> {
        let mut starts = self.later_parts()?;
        starts.insert(self.first_key(), 0);
        Ok(Cursor { series: self.clone(), starts, part: None, next: self.first_key() })
    }

    /// Its values in order. It fails if there is no first part.
    pub fn items<T>(&self) -> io::Result<Items<T>> {
        self.items_from(self.first_key())
    }

    /// Its values from that of `key` on. It reads no part before the one that has that.
    pub fn items_from<T>(&self, key: u64) -> io::Result<Items<T>> {
        let mut cursor = self.cursor()?;
        let start = cursor.starts.range(..=key).next_back().map_or(key, |(&start, _)| start);
        cursor.restart_at(start);
        cursor.enter_part()?;
        if cursor.part.is_none() {
            return Err(absent(&self.name(start)));
        }
        while cursor.next < key && cursor.read()?.is_some() {}
        Ok(Items { cursor: Some(cursor), item: PhantomData })
    }

    /// Checks the checksums of all that it has, if anything.
    pub fn check(&self) -> io::Result<()> {
        let mut cursor = self.cursor()?;
        while cursor.read()?.is_some() {}
        Ok(())
    }
}

/// Reads the frames of a series in order.
#[derive(Debug)]
pub(crate) struct Cursor {
    series: Series,
    /// The keys at which a part starts, as far as is known.
    pub starts: BTreeMap<u64, u64>,
    part: Option<Part>,
    pub next: u64,
}

#[derive(Debug)]
struct Part {
    start: u64,
    size: u64,
    offset: u64,
    /// The bytes from `offset` on that have been fetched.
    ahead: Bytes,
}

impl Cursor {
    /// The name of the object that is being read.
    pub fn name(&self) -> String {
        self.series.name(self.part.as_ref().map_or(self.next, |part| part.start))
    }

    /// Leaves its part, and goes on with one that starts at `key`, if any.
    pub fn restart_at(&mut self, key: u64) {
        (self.part, self.next) = (None, key);
    }

    fn enter_part(&mut self) -> io::Result<()> {
        let start = self.next;
        if !self.starts.contains_key(&start)
            || self.part.as_ref().is_some_and(|it| it.start == start)
        {
            return Ok(());
        }
        let name = self.series.name(start);
        let Some((size, ahead)) = if_present(self.series.archive.bucket().open_object(&name))?
        else {
            self.starts.remove(&start);
            return Ok(());
        };
        self.part = Some(Part { start, size, offset: 0, ahead });
        let preamble = self.take(Preamble::BYTES)?;
        match self.series.preamble().starts(Path::new(&name), &preamble)? {
            true => Ok(()),
            false => Err(damaged(&name, "the checksum fails from byte 0 on")),
        }
    }

    /// The next bytes of the part. So no length can claim more than the object has.
    fn take(&mut self, len: usize) -> io::Result<Bytes> {
        let part = self.part.as_mut().expect("a part is open");
        if len as u64 > part.size - part.offset {
            return Err(cut_short(&self.series.name(part.start)));
        }
        if part.ahead.len() < len {
            let mut ahead = BytesMut::from(&part.ahead[..]);
            while ahead.len() < len {
                let from = part.offset + ahead.len() as u64;
                let wanted = (self.series.name(part.start), from..part.size.min(from + READ_BYTES));
                ahead.extend_from_slice(
                    &self.series.archive.bucket().read_ranges(&[wanted]).remove(0)?,
                );
            }
            part.ahead = ahead.freeze();
        }
        part.offset += len as u64;
        Ok(part.ahead.split_to(len))
    }

    /// The frame of the next key, or `None` if no part has it.
    pub fn read(&mut self) -> io::Result<Option<(Place, Bytes)>> {
        self.enter_part()?;
        let Some(&Part { start, offset, .. }) = self.part.as_ref().filter(|it| it.offset < it.size)
        else {
            return Ok(None);
        };
        let (name, kind) = (self.name(), self.series.kind);
        let broken = || damaged(&name, format_args!("the checksum fails from byte {offset} on"));
        let head = self.take(Head::BYTES)?;
        let head = self.series.preamble().framing().head(&head).ok_or_else(broken)?;
        let payload = self.take(head.len as usize)?;
        if !head.matches(&payload) {
            return Err(broken());
        }
        // A frame of headers has the key of its last.
        if head.key != self.next && (kind != Kind::Headers || head.key < self.next) {
            return Err(damaged(&name, format_args!("it holds {}, not {}", head.key, self.next)));
        }
        self.next = head.key.saturating_add(1);
        let place = Place { kind, part: start, offset: offset + Head::BYTES as u64, len: head.len };
        Ok(Some((place, payload)))
    }
}

/// The values of a series. It ends after the first error.
#[derive(Debug)]
pub struct Items<T> {
    cursor: Option<Cursor>,
    item: PhantomData<fn() -> T>,
}

impl<T: BorshDeserialize> Iterator for Items<T> {
    type Item = io::Result<T>;

    fn next(&mut self) -> Option<io::Result<T>> {
        let mut cursor = self.cursor.take()?;
        let item = cursor.read().transpose()?.and_then(|(_, payload)| {
            borsh::from_slice(&payload).map_err(|error| damaged(&cursor.name(), error))
        });
        self.cursor = item.is_ok().then_some(cursor);
        Some(item)
    }
}
