//! A series: the frames of one kind and one epoch, or of one snapshot, in one or more parts.
//!
//! The first part is `KIND/NUMBER.KIND`, and one that starts at a later key is `KIND/NUMBER/KEY.KIND`.
//! At each key, a part that starts there takes over, and where that ends an earlier one goes on. So
//! a new part can extend a series, fill a hole or stand in for a damaged frame, and hides nothing.

use std::collections::BTreeMap;
use std::io;
use std::marker::PhantomData;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use keyturn_store::Preamble;

use crate::Archive;
use crate::bucket::{absent, damaged};
use crate::cursor::Cursor;
use crate::part::Frame;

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

    /// The key after the last that it can have.
    pub(crate) fn end_key(&self) -> u64 {
        let last = || self.archive.epochs().last(self.number).0;
        match self.kind {
            Kind::Snapshots => u64::MAX,
            Kind::Handovers => self.first_key() + 1,
            // The last block's is with the headers.
            Kind::Certificates => last(),
            Kind::Headers | Kind::Bodies | Kind::Unsigned => last().saturating_add(1),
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

    /// Its values in order. It fails if there is no first part.
    pub fn items<T>(&self) -> io::Result<Items<T>> {
        self.items_from(self.first_key())
    }

    /// Its values from that of `key` on. It reads no earlier part unless one lacks a key.
    pub fn items_from<T>(&self, key: u64) -> io::Result<Items<T>> {
        self.items_by(Cursor::new(self)?, key)
    }

    /// As [`Self::items`], but no part takes over before the first has ended.
    pub(crate) fn items_through_first_part<T>(&self) -> io::Result<Items<T>> {
        self.items_by(Cursor::over(self, []), self.first_key())
    }

    fn items_by<T>(&self, mut cursor: Cursor, key: u64) -> io::Result<Items<T>> {
        match cursor.enter(key)? {
            true => Ok(Items { cursor: Some(cursor), next: key, item: PhantomData }),
            false => Err(absent(&self.name(self.first_key()))),
        }
    }

    /// Checks the checksums of all that it has, also past holes. Says whether it has every key.
    pub fn check(&self) -> io::Result<bool> {
        let (mut cursor, mut key, mut is_whole) = (Cursor::new(self)?, self.first_key(), true);
        while key < self.end_key() {
            match cursor.find(key, &mut |_, _| Ok(()))? {
                Some(Frame { flaw: Some(flaw), .. }) => return Err(flaw),
                Some(frame) => key = frame.next,
                None => (key, is_whole) = (cursor.next_start_after(key).unwrap_or(u64::MAX), false),
            }
        }
        Ok(is_whole)
    }
}

/// The values of a series. It ends after the first error.
#[derive(Debug)]
pub struct Items<T> {
    cursor: Option<Cursor>,
    next: u64,
    item: PhantomData<fn() -> T>,
}

impl<T> Items<T> {
    pub(crate) fn next_payload(&mut self) -> io::Result<Option<Bytes>> {
        let Some(mut cursor) = self.cursor.take() else { return Ok(None) };
        let Some(frame) = cursor.find(self.next, &mut |_, _| Ok(()))? else {
            return cursor.require_no_headers_from(self.next).map(|()| None);
        };
        frame.flaw.map_or(Ok(()), Err)?;
        (self.cursor, self.next) = (Some(cursor), frame.next);
        Ok(Some(frame.payload))
    }
}

impl<T: BorshDeserialize> Iterator for Items<T> {
    type Item = io::Result<T>;

    fn next(&mut self) -> Option<io::Result<T>> {
        Some(self.next_payload().transpose()?.and_then(|payload| {
            borsh::from_slice(&payload).map_err(|error| {
                damaged(&self.cursor.take().expect("it has just read").name(), error)
            })
        }))
    }
}
