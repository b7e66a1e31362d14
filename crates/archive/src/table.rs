//! Tables: the place of each frame of a whole epoch, so that one body takes one request.
//!
//! A table is only a hint. Whatever is read by it is checked against a header.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use keyturn_chain::Height;

use crate::bucket::{damaged, is_loss};
use crate::cache::Cache;
use crate::index::Excerpt;
use crate::{Archive, Kind, Place, Series};

const TAG: [u8; 4] = *b"tabl";
/// A table of 7,200 blocks takes 170 KB in memory.
const CACHED_BLOCKS: u64 = 1 << 19;
/// No body is longer. A table that claims more is not followed.
const MAX_BODY_BYTES: u32 = 256 << 20;
/// What one call fetches, unless its first body is longer.
const FETCH_BYTES: u64 = 16 << 20;

impl Series {
    pub(crate) fn table_name(&self) -> String {
        format!("{}/table", self.folder())
    }

    /// Records the places that a [fill](Self::fill) of the whole epoch found.
    pub fn put_table(&self, places: &[Place]) -> io::Result<()> {
        self.archive.bucket().ensure(&self.table_name(), self.archive.wrap(TAG, &places)?)
    }

    /// The same of an epoch that may have holes. Those keep their places in any table that there is,
    /// so that it still leads to all the rest after a repair has moved some.
    pub fn note_places(&self, places: &[Option<Place>]) -> io::Result<()> {
        if let Some(whole) = places.iter().copied().collect::<Option<Vec<_>>>() {
            return self.put_table(&whole);
        }
        match self.table() {
            Ok(old) if old.len() == places.len() => {
                let each = old.into_iter().zip(places).map(|(old, new)| new.unwrap_or(old));
                self.put_table(&Vec::from_iter(each))
            }
            Err(error) if !is_loss(&error) => Err(error),
            _ => Ok(()),
        }
    }

    fn table(&self) -> io::Result<Vec<Place>> {
        let name = self.table_name();
        self.archive.unwrap(TAG, &name, &self.archive.bucket().get(&name)?)
    }

    /// Whether it has a table, and all the parts that that names are there and long enough.
    pub fn looks_whole(&self) -> io::Result<bool> {
        let table = match self.table() {
            Err(error) if is_loss(&error) => return Ok(false),
            table => table?,
        };
        let (mut sizes, first) = (self.later_parts()?, self.first_key());
        sizes.extend(self.archive.bucket().size(&self.name(first))?.map(|size| (first, size)));
        let is_held =
            |place: &Place| sizes.get(&place.part).is_some_and(|&size| place.end() <= size);
        Ok(table.iter().all(|place| place.kind == self.kind && is_held(place)))
    }
}

impl Place {
    fn end(&self) -> u64 {
        self.offset.saturating_add(self.len.into())
    }
}

/// Reads single bodies.
#[derive(Debug)]
pub struct Tables {
    archive: Archive,
    cache: Cache<u64, Arc<[Place]>>,
}

impl Tables {
    pub fn new(archive: Archive) -> Self {
        let most = (CACHED_BLOCKS / archive.epochs().0).max(4);
        Self { archive, cache: Cache::new(most as usize) }
    }

    /// Forgets a table that led to a wrong body, since it may have been mended.
    pub fn forget(&self, epoch: u64) {
        self.cache.remove(epoch);
    }

    fn tables(
        &self,
        heights: impl Iterator<Item = Height>,
    ) -> BTreeMap<u64, io::Result<Arc<[Place]>>> {
        let epochs = heights.map(|height| self.archive.epochs().of(height));
        let cached = BTreeMap::from_iter(epochs.map(|epoch| (epoch, self.cache.get(epoch))));
        let name = |&epoch: &u64| self.archive.series(Kind::Bodies, epoch).table_name();
        let lacking = cached.iter().filter(|(_, table)| table.is_none()).map(|it| name(it.0));
        let mut fetched = self.archive.bucket().get_each(&Vec::from_iter(lacking)).into_iter();
        let mut fetch = |epoch| {
            let bytes = fetched.next().expect("it was asked for")?;
            let table =
                Arc::<[Place]>::from(self.archive.unwrap::<Vec<_>>(TAG, &name(&epoch), &bytes)?);
            self.cache.insert(epoch, table.clone());
            Ok(table)
        };
        cached
            .into_iter()
            .map(|(epoch, held)| (epoch, held.map_or_else(|| fetch(epoch), Ok)))
            .collect()
    }

    /// The unchecked bodies of the first of `blocks`, or the excerpt of each that names one: at least
    /// one, and as many as are soon read. Only the last result can be an error that concerns a table.
    pub fn bodies(&self, blocks: &[(Height, Option<Excerpt>)]) -> Vec<io::Result<Bytes>> {
        let (epochs, mut tables) =
            (self.archive.epochs(), self.tables(blocks.iter().map(|it| it.0)));
        let (mut wanted, mut bytes, mut failure) = (Vec::new(), 0, None);
        for &(height, excerpt) in blocks {
            let epoch = epochs.of(height);
            let Some(Ok(table)) = tables.get(&epoch) else {
                failure = tables.remove(&epoch).and_then(Result::err);
                break;
            };
            let place = table.get(height.since(epochs.first_header(epoch)) as usize);
            let Some(place) = place.filter(|place| (1..=MAX_BODY_BYTES).contains(&place.len))
            else {
                let name = self.archive.series(Kind::Bodies, epoch).table_name();
                failure = Some(damaged(&name, format_args!("it lacks block {height}")));
                break;
            };
            let body = place.offset..place.end();
            let range = excerpt.map_or(body.clone(), |excerpt| excerpt.within(body));
            bytes += range.end - range.start;
            if bytes > FETCH_BYTES && !wanted.is_empty() {
                break;
            }
            let name = self.archive.series(place.kind, epoch).name(place.part);
            wanted.push((name, range));
        }
        let mut bodies = self.archive.bucket().read_ranges(&wanted);
        bodies.extend(failure.map(Err));
        bodies
    }
}
