//! Reads what releases up to 0.3 wrote. Nothing is ever written under these names.
//!
//! A series' first part is `KIND/NUMBER.KIND`, and one that starts at a later key is
//! `KIND/NUMBER/KEY.KIND`. The number is an epoch, or a snapshot's height. No name says whose history
//! an object is, so a reader checks that.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use keyturn_chain::{Handover, HeaderRun, Height};
use keyturn_crypto::Hash;
use keyturn_history::Span;

use crate::errors::{absent, cut_short, damaged, most_hopeful};
use crate::names::parse_number;
use crate::part::{Frame, Part, Place};
use crate::{Archive, Kind, if_intact, is_loss};

/// The random id that the first node gave the archive.
pub(crate) const ID: &str = ".id";
/// Only nodes wrote indexes.
pub(crate) const INDEX: &str = "index";
pub(crate) const KINDS: [Kind; 6] = [
    Kind::Headers,
    Kind::Handovers,
    Kind::Certificates,
    Kind::Bodies,
    Kind::Unsigned,
    Kind::Snapshots,
];

/// Whether `name` is one that the layout has at the archive's top.
pub(crate) fn has_name(name: &str) -> bool {
    KINDS.map(Kind::name).contains(&name) || [ID, INDEX, "damaged"].contains(&name)
}

fn folder(kind: Kind, number: u64) -> String {
    format!("{}/{number:012}", kind.name())
}

fn first_part(kind: Kind, number: u64) -> String {
    format!("{}.{}", folder(kind, number), kind.name())
}

fn later_part(kind: Kind, number: u64, key: u64) -> String {
    format!("{}/{key:012}.{}", folder(kind, number), kind.name())
}

pub(crate) fn table(kind: Kind, epoch: u64) -> String {
    format!("{}/table", folder(kind, epoch))
}

pub(crate) fn index_part(span: Span, part: u32) -> String {
    format!("{INDEX}/{}/{:012}/{part:06}.pages", span.tier, span.number)
}

pub(crate) fn index_root(span: Span) -> String {
    format!("{INDEX}/{}/{:012}.root", span.tier, span.number)
}

/// An epoch's headers up to any hole or damage, and what ended them there.
pub(crate) struct OldRun {
    run: Option<HeaderRun>,
    end: Option<io::Error>,
}

impl OldRun {
    pub fn whole(self) -> io::Result<HeaderRun> {
        self.end.map_or_else(|| Ok(self.run.expect("a first part has a frame or an error")), Err)
    }

    pub fn intact(self) -> io::Result<HeaderRun> {
        let end = self.end.filter(|error| self.run.is_none() || !is_loss(error));
        Self { end, ..self }.whole()
    }
}

impl Archive {
    /// The names at the archive's top, from which it learns whether there is anything in this layout.
    pub(crate) fn top_names(&self) -> io::Result<Vec<String>> {
        let names = self.bucket().list("")?;
        self.may_have_old_layout.store(names.iter().any(|name| has_name(name)), Relaxed);
        Ok(names)
    }

    /// Whether an object that now has this name is to be looked for under its old one.
    pub(crate) fn may_be_in_old_layout(&self, name: &str) -> bool {
        // An object that the store fails to look at is there.
        self.may_have_old_layout.load(Relaxed) && !self.bucket().has(name).unwrap_or(true)
    }

    /// The numbers of the series that have, or have had, any part.
    pub(crate) fn old_numbers(&self, kind: Kind) -> io::Result<BTreeSet<u64>> {
        if !self.may_have_old_layout.load(Relaxed) {
            return Ok(BTreeSet::new());
        }
        // A snapshot's first part was written last.
        let has_folders = kind != Kind::Snapshots;
        let number = |name: &str| parse_number(kind.stem(name).or(has_folders.then_some(name))?);
        Ok(self.bucket().list(kind.name())?.iter().filter_map(|name| number(name)).collect())
    }

    /// The names that the parts of the series at `height` may have, rising, with their keys at most.
    pub(crate) fn old_parts(
        &self,
        kind: Kind,
        height: Height,
    ) -> io::Result<Vec<(Range<u64>, String)>> {
        if !self.may_have_old_layout.load(Relaxed) || !KINDS.contains(&kind) {
            return Ok(Vec::new());
        }
        let epoch = self.epochs().of(height);
        let (first, last) = (self.epochs().first_header(epoch).0, self.epochs().last(epoch).0);
        let (number, keys) = match kind {
            Kind::Snapshots => (height.0, 0..u64::MAX),
            Kind::Handovers => (epoch, first..first + 1),
            // The last block's is with the headers.
            Kind::Certificates => (epoch, first..last),
            _ => (epoch, first..last.saturating_add(1)),
        };
        let later = self.bucket().list(&folder(kind, number))?;
        let later = later.iter().filter_map(|name| parse_number(kind.stem(name)?));
        let later = BTreeSet::from_iter(later.filter(|key| keys.contains(key))).into_iter();
        let later = later.map(|key| (key..keys.end, later_part(kind, number, key)));
        Ok([(keys.clone(), first_part(kind, number))].into_iter().chain(later).collect())
    }

    /// An epoch has a frame for each time that it was written and had grown. Each has the headers that
    /// were new, and the last frame's certificate counts.
    pub(crate) fn old_run(&self, epoch: u64) -> OldRun {
        let (first, end) = (self.epochs().first_header(epoch), self.epochs().start(epoch + 1).0);
        let parts = match self.old_parts(Kind::Headers, first) {
            Ok(parts) => parts,
            Err(error) => return OldRun { run: None, end: Some(error) },
        };
        let (mut run, mut next) = (None::<HeaderRun>, first.0);
        let mut failure = Some(absent(&first_part(Kind::Headers, epoch)));
        for (keys, name) in parts {
            if keys.start > next {
                failure = failure.or(Some(absent(&later_part(Kind::Headers, epoch, next))));
                break;
            }
            let mut key = keys.start;
            let mut read = || {
                let mut part = Part::open(self, Kind::Headers, name.as_str().into(), keys.clone())?;
                while key < end
                    && let Some(Frame { payload, flaw, .. }) = part.frame(key)?
                {
                    flaw.map_or(Ok(()), Err)?;
                    let found: HeaderRun =
                        borsh::from_slice(&payload).map_err(|error| damaged(&name, error))?;
                    if found.epoch != epoch || found.headers.is_empty() {
                        return Err(damaged(&name, format!("it holds epoch {}", found.epoch)));
                    }
                    let known = (next - key) as usize;
                    key += found.headers.len() as u64;
                    if key > next {
                        let mut headers = run.take().map_or(Vec::new(), |run| run.headers);
                        headers.extend_from_slice(&found.headers[known..]);
                        (run, next, failure) = (Some(HeaderRun { headers, ..found }), key, None);
                    }
                }
                if key == keys.start { Err(cut_short(&name)) } else { Ok(()) }
            };
            // Damage counts unless another part has those headers.
            if let Err(error) = read()
                && (key == next || !is_loss(&error))
                && next < end
            {
                failure = Some(most_hopeful(failure, error));
            }
        }
        OldRun { run, end: failure }
    }

    /// The handover to the committee that starts with `epoch`.
    pub(crate) fn old_handover(&self, epoch: u64) -> io::Result<Handover> {
        let first = self.epochs().first_header(epoch);
        let found = self.series(Kind::Handovers, first, &[])?.items(first.0).next();
        found.unwrap_or_else(|| Err(absent(&first_part(Kind::Handovers, epoch))))
    }

    /// The place of each frame of a whole epoch.
    pub(crate) fn old_table(&self, kind: Kind, epoch: u64, bytes: &[u8]) -> io::Result<Vec<Place>> {
        let places: Vec<(u8, u64, u64, u32)> = self.unwrap(*b"tabl", &table(kind, epoch), bytes)?;
        let (first, mut names) = (self.epochs().first_header(epoch).0, BTreeMap::new());
        let place = |(number, start, offset, len)| {
            let kind = KINDS.get(usize::from(number)).copied().unwrap_or(kind);
            let name = names.entry((number, start)).or_insert_with(|| match start == first {
                true => Arc::<str>::from(first_part(kind, epoch)),
                false => later_part(kind, epoch, start).into(),
            });
            Place { name: name.clone(), offset, len }
        };
        Ok(places.into_iter().map(place).collect())
    }

    pub(crate) fn old_id(&self) -> io::Result<Option<Hash>> {
        if_intact(self.bucket().get(ID).and_then(|bytes| self.unwrap(*b"arid", ID, &bytes)))
    }

    /// Whether any of the objects is here that complete `epoch`.
    pub(crate) fn has_old_trace_of(&self, epoch: u64) -> io::Result<bool> {
        let has = |name: String| self.bucket().has(&name);
        Ok(has(first_part(Kind::Headers, epoch))?
            || has(table(Kind::Bodies, epoch))?
            || has(index_root(Span::epoch(epoch)))?)
    }

    /// The name of one object of each kind that it has.
    pub(crate) fn old_samples(&self) -> io::Result<Vec<String>> {
        let sample = |kind| Ok(self.old_numbers(kind)?.first().map(|&it| first_part(kind, it)));
        KINDS.into_iter().filter_map(|kind| sample(kind).transpose()).collect()
    }
}
