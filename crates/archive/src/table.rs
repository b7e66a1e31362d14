//! Tables: the place of each body of an epoch, so that one body takes one request.
//!
//! A table is only a hint. Whatever is read by it is checked against a header. After a repair an epoch
//! gets another table with a higher number, and the highest counts.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use keyturn_chain::{Checkpoint, Height};

use crate::bucket::MAX_OBJECT_BYTES;
use crate::cache::Cache;
use crate::errors::damaged;
use crate::index::Excerpt;
use crate::part::Place;
use crate::{Archive, Kind, Lineage, is_cold, names, old_layout};

/// A table of 7,200 blocks takes 300 KB in memory.
const CACHED_BLOCKS: u64 = 1 << 19;
/// What one call fetches, unless its first body is longer.
const FETCH_BYTES: u64 = 16 << 20;

/// By height.
type Table = BTreeMap<u64, Place>;
/// The name of each part, with the height, offset and length of its bodies.
type Stored = BTreeMap<String, Vec<(u64, u64, u32)>>;

/// The number and the name of the newest table among the objects of the folder of `block`.
fn newest(block: Checkpoint, listed: Vec<String>) -> Option<(u64, String)> {
    let numbered = |name: String| Some((names::keys_of(Kind::Table, &name)?.start, name));
    let (number, name) = listed.into_iter().filter_map(numbered).max()?;
    Some((number, format!("{}/{name}", names::folder(block))))
}

impl Archive {
    /// The table of each epoch that ends with one of `blocks`, with its number.
    fn tables(&self, blocks: &[Checkpoint]) -> io::Result<Vec<(Option<u64>, io::Result<Table>)>> {
        let folders = Vec::from_iter(blocks.iter().copied().map(names::folder));
        let listed = blocks.iter().zip(self.bucket().list_each(&folders));
        let found: Vec<_> =
            listed.map(|(&block, it)| it.map(|it| newest(block, it))).try_collect()?;
        let epochs = blocks.iter().map(|block| self.epochs().of(block.height));
        let reads = Vec::from_iter(found.iter().zip(epochs.clone()).map(|(found, epoch)| {
            (found.clone().map_or_else(|| old_layout::table(Kind::Bodies, epoch), |it| it.1), None)
        }));
        let open = |found: &Option<(u64, String)>, epoch, bytes: Bytes| match found {
            Some((_, name)) => self.open_table(name, &bytes),
            None => {
                let places = self.old_table(Kind::Bodies, epoch, &bytes)?;
                Ok((self.epochs().first_header(epoch).0..).zip(places).collect())
            }
        };
        let each = found.iter().zip(epochs).zip(self.bucket().get_each(&reads));
        Ok(Vec::from_iter(each.map(|((found, epoch), bytes)| {
            (found.as_ref().map(|it| it.0), bytes.and_then(|bytes| open(found, epoch, bytes)))
        })))
    }

    fn open_table(&self, name: &str, bytes: &[u8]) -> io::Result<Table> {
        let parts = self.unwrap::<Stored>(Kind::Table.tag(), name, bytes)?.into_iter();
        Ok(Table::from_iter(parts.flat_map(|(name, bodies)| {
            let name = Arc::<str>::from(name);
            let place =
                move |(height, offset, len)| (height, Place { name: name.clone(), offset, len });
            bodies.into_iter().map(place)
        })))
    }

    /// Records where bodies of the epoch that ends with `block` were found. The others keep their
    /// places in any table that there is.
    pub(crate) fn put_table(&self, block: Checkpoint, places: Vec<(u64, Place)>) -> io::Result<()> {
        let (number, table) = self.tables(&[block])?.remove(0);
        let mut table = match table {
            Err(error) if is_cold(&error) => return Err(error),
            table => table.unwrap_or_default(),
        };
        if places.iter().all(|(height, place)| table.get(height) == Some(place)) {
            return Ok(());
        }
        table.extend(places);
        let mut stored = Stored::new();
        for (height, Place { name, offset, len }) in table {
            stored.entry(name.to_string()).or_default().push((height, offset, len));
        }
        let number = number.map_or(0, |number| number + 1);
        let bytes = self.wrap(Kind::Table.tag(), number, &stored)?;
        self.bucket().ensure(&names::part(Kind::Table, block, &(number..number + 1), &bytes), bytes)
    }
}

/// Reads single bodies.
#[derive(Debug)]
pub struct Tables {
    archive: Archive,
    lineage: Arc<dyn Lineage>,
    cache: Cache<u64, Arc<Table>>,
}

impl Tables {
    pub fn new(archive: Archive, lineage: Arc<dyn Lineage>) -> Self {
        let most = (CACHED_BLOCKS / archive.epochs().0).max(4);
        Self { archive, lineage, cache: Cache::new(most as usize) }
    }

    /// Forgets a table that led to a wrong body, since it may have been mended.
    pub fn forget(&self, epoch: u64) {
        self.cache.remove(epoch);
    }

    fn tables(
        &self,
        heights: impl Iterator<Item = Height>,
    ) -> io::Result<BTreeMap<u64, io::Result<Arc<Table>>>> {
        let (mut tables, mut lacking) = (BTreeMap::new(), Vec::new());
        for epoch in heights.map(|height| self.archive.epochs().of(height)).unique() {
            match self.cache.get(epoch).ok_or_else(|| self.lineage.end_of(epoch)) {
                Ok(table) => drop(tables.insert(epoch, Ok(table))),
                Err(Err(unknown)) => drop(tables.insert(epoch, Err(unknown))),
                Err(Ok(block)) => lacking.push(block),
            }
        }
        for (block, (_, table)) in lacking.iter().zip(self.archive.tables(&lacking)?) {
            let epoch = self.archive.epochs().of(block.height);
            let table = table.map(Arc::new).inspect(|it| self.cache.insert(epoch, it.clone()));
            tables.insert(epoch, table);
        }
        Ok(tables)
    }

    /// The unchecked bodies of the first of `blocks`, or the excerpt of each that names one: at least
    /// one, and as many as are soon read. Only the last result can be an error that concerns a table.
    pub fn bodies(&self, blocks: &[(Height, Option<Excerpt>)]) -> Vec<io::Result<Bytes>> {
        let mut tables = match self.tables(blocks.iter().map(|it| it.0)) {
            Ok(tables) => tables,
            Err(error) => return vec![Err(error)],
        };
        let (mut wanted, mut bytes, mut failure) = (Vec::new(), 0, None);
        for &(height, excerpt) in blocks {
            let epoch = self.archive.epochs().of(height);
            let Some(Ok(table)) = tables.get(&epoch) else {
                failure = tables.remove(&epoch).and_then(Result::err);
                break;
            };
            let is_sane = |place: &&Place| (1..=MAX_OBJECT_BYTES).contains(&place.len.into());
            let Some(place) = table.get(&height.0).filter(is_sane) else {
                let name = format!("the table of epoch {epoch}");
                failure = Some(damaged(&name, format_args!("it lacks block {height}")));
                break;
            };
            let body = place.offset..place.offset.saturating_add(place.len.into());
            let range = excerpt.map_or(body.clone(), |excerpt| excerpt.within(body));
            bytes += range.end - range.start;
            if bytes > FETCH_BYTES && !wanted.is_empty() {
                break;
            }
            wanted.push((place.name.to_string(), Some(range)));
        }
        let mut bodies = self.archive.bucket().get_each(&wanted);
        bodies.extend(failure.map(Err));
        bodies
    }
}
