//! A series: the frames of one kind and one epoch, or of one snapshot, in any number of parts.
//!
//! Parts may overlap. Each key is read from the first part that has a good frame of it, so a new part
//! can fill a hole or stand in for a damaged frame, and no part hides another.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;
use std::{io, iter};

use borsh::BorshDeserialize;
use bytes::Bytes;
use keyturn_chain::{Checkpoint, Height, decode};
use keyturn_ledger::Manifest;

use crate::checks::check_chunk;
use crate::errors::{ROTTEN, cut_short, damaged, if_present, most_hopeful};
use crate::part::{Frame, Part};
use crate::{Archive, Check, Kind, Supply, if_intact, is_loss, names};

/// It reads rising keys.
#[derive(Debug)]
pub struct Series {
    /// In the order in which they are tried.
    parts: Vec<Listed>,
}

#[derive(Debug)]
struct Listed {
    archive: Archive,
    kind: Kind,
    name: Arc<str>,
    keys: Range<u64>,
    /// A name in the old layout has only the first key, so such a part may end before `keys` do.
    is_exact: bool,
    state: State,
}

#[derive(Debug)]
enum State {
    Unopened,
    Open(Box<Part>),
    /// It is absent, or has no later key.
    Spent,
    /// The store does not give it.
    Withheld(io::ErrorKind, String),
}

impl Listed {
    fn frame(&mut self, key: u64) -> io::Result<Option<Frame>> {
        let frame = self.read(key);
        if let Err(error) = &frame
            && (!is_loss(error) || error.kind() == ROTTEN)
        {
            self.state = State::Withheld(error.kind(), error.to_string());
        }
        frame
    }

    fn read(&mut self, key: u64) -> io::Result<Option<Frame>> {
        if let State::Unopened = self.state {
            let part = Part::open(&self.archive, self.kind, self.name.clone(), self.keys.clone());
            self.state = if_present(part)?.map_or(State::Spent, |part| State::Open(part.into()));
        }
        match &mut self.state {
            State::Open(part) => match part.frame(key)? {
                None if self.is_exact => Err(cut_short(&self.name)),
                frame => Ok(frame),
            },
            State::Withheld(kind, cause) => Err(io::Error::new(*kind, cause.clone())),
            State::Unopened | State::Spent => Ok(None),
        }
    }
}

impl Archive {
    /// The parts of one kind of the epoch of `height`, or of the snapshot at it: those in the folders
    /// of `blocks`, and then those that earlier releases wrote.
    pub fn series(&self, kind: Kind, height: Height, blocks: &[Checkpoint]) -> io::Result<Series> {
        let mut parts = Vec::new();
        let mut add = |(keys, name): (Range<u64>, String), is_exact| {
            let (archive, name) = (self.clone(), name.into());
            parts.push(Listed { archive, kind, name, keys, is_exact, state: State::Unopened });
        };
        for &block in blocks {
            let folder = names::folder(block);
            let named = |name| Some((names::keys_of(kind, name)?, format!("{folder}/{name}")));
            let listed = self.bucket().list(&folder)?;
            let mut found = Vec::from_iter(listed.iter().map(String::as_str).filter_map(named));
            found.extend((kind == Kind::Snapshots).then(|| (0..1, names::manifest(kind, block))));
            // A repair lies within the part that it mends, so this puts it first.
            found.sort_by_key(|(keys, name)| (Reverse(keys.start), keys.end, name.clone()));
            found.into_iter().for_each(|part| add(part, true));
        }
        self.old_parts(kind, height)?.into_iter().rev().for_each(|part| add(part, false));
        Ok(Series { parts })
    }
}

impl FromIterator<Series> for Series {
    /// Reads several copies as one.
    fn from_iter<I: IntoIterator<Item = Series>>(copies: I) -> Self {
        Self { parts: copies.into_iter().flat_map(|copy| copy.parts).collect() }
    }
}

impl Series {
    /// The best frame of `key` that passes `check`. It is `None` if no part has had one.
    pub(crate) fn find(&mut self, key: u64, check: Check<'_>) -> io::Result<Option<Frame>> {
        self.parts.retain(|part| key < part.keys.end && !matches!(part.state, State::Spent));
        let (mut flawed, mut failure) = (None, None);
        for part in self.parts.iter_mut().filter(|part| part.keys.contains(&key)) {
            let error = match part.frame(key) {
                Ok(None) => continue,
                Err(error) => error,
                Ok(Some(frame)) => match check(key, &frame.payload) {
                    Ok(()) if frame.flaw.is_none() => return Ok(Some(frame)),
                    Ok(()) => {
                        flawed.get_or_insert(frame);
                        continue;
                    }
                    Err(error) if is_loss(&error) => damaged(&part.name, error),
                    Err(error) => return Err(error),
                },
            };
            failure = Some(most_hopeful(failure, error));
        }
        flawed.map(Ok).or(failure.map(Err)).transpose()
    }

    /// The payload of `key` that passes `check`.
    pub fn get(&mut self, key: u64, check: Check<'_>) -> io::Result<Option<Bytes>> {
        Ok(self.find(key, check)?.map(|frame| frame.payload))
    }

    /// It gives nothing for a key whose frames are all lost.
    pub fn into_supply(mut self) -> Supply<'static> {
        Box::new(move |key, check| Ok(if_intact(self.get(key, check))?.flatten()))
    }

    /// The frame of `key`, where any changed byte beside the frame is an error too.
    fn get_flawless(&mut self, key: u64, check: Check<'_>) -> io::Result<Option<Frame>> {
        match self.find(key, check)? {
            Some(Frame { flaw: Some(flaw), .. }) => Err(flaw),
            frame => Ok(frame),
        }
    }

    /// Its values from that of `key` on. It ends at the first hole, or after the first error.
    pub fn items<T: BorshDeserialize>(self, key: u64) -> impl Iterator<Item = io::Result<T>> {
        self.checked_items(key, |_, _| Ok(()))
    }

    /// The parts of a snapshot. Each chunk matches the manifest, which is the caller's to verify.
    pub(crate) fn snapshot_parts(self) -> impl Iterator<Item = io::Result<Vec<u8>>> {
        let mut manifest = None;
        self.checked_items(0, move |key, bytes| match &manifest {
            Some(manifest) if key > 0 => check_chunk(manifest, key, bytes),
            _ => {
                let read = decode::<Vec<u8>>(bytes).and_then(|part| decode::<Manifest>(&part));
                read.map(|it| manifest = Some(it)).map_err(keyturn_storage::damaged)
            }
        })
    }

    fn checked_items<T: BorshDeserialize>(
        mut self,
        key: u64,
        mut check: impl FnMut(u64, &[u8]) -> io::Result<()>,
    ) -> impl Iterator<Item = io::Result<T>> {
        let mut next = Some(key);
        iter::from_fn(move || {
            let key = next.take()?;
            Some(self.get_flawless(key, &mut check).transpose()?.and_then(
                |Frame { place, payload, .. }| {
                    let value =
                        borsh::from_slice(&payload).map_err(|it| damaged(&place.name, it))?;
                    next = Some(key + 1);
                    Ok(value)
                },
            ))
        })
    }

    /// Checks the checksums of all that it has of `keys`, also past holes. Says whether it has them all.
    pub fn check(mut self, mut keys: Range<u64>) -> io::Result<bool> {
        if self.parts.is_empty() {
            return Ok(keys.is_empty());
        }
        keys.try_fold(true, |is_whole, key| {
            Ok(self.get_flawless(key, &mut |_, _| Ok(()))?.is_some() && is_whole)
        })
    }
}
