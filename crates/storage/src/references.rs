//! The log of lasting references, its tree and its index.
//!
//! A store holds some first entries of the log, with no gap, and never prunes them. It may hold fewer
//! than the state commits to, and then fetches the rest, or more, as during a start.

use std::fmt::Debug;
use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::merkle::{self, Frontier, Levels};
use keyturn_chain::{Height, LogEntry, LogKey, Rejection};
use keyturn_crypto::Hash;
use keyturn_ledger::{Answer, Query};

/// A store need not keep the nodes of smaller subtrees.
pub const LOG_PAGE_ENTRIES: u64 = 64;

/// An entry, and its index in the log.
pub type Logged = (u64, LogEntry);

/// What the index knows of some keys.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Uses {
    /// A key with no entry was not used up to this height. Nothing is known of later blocks.
    pub through: Height,
    pub entries: Vec<Option<Logged>>,
}

/// The log's first `size` entries are all that blocks up to `height` have added.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Confirmed {
    pub height: Height,
    pub size: u64,
}

/// Any thread may read it. Only the executor adds to it, and an error in that stops the node.
pub trait ReferenceLog: Debug + Send + Sync {
    /// How many entries it holds.
    fn size(&self) -> u64;

    /// Entries that it holds.
    fn entries(&self, indexes: Range<u64>) -> io::Result<Vec<LogEntry>>;

    /// The root of a whole subtree over entries that it holds.
    fn subtree(&self, indexes: Range<u64>) -> io::Result<Hash>;

    /// Adds those of the entries from index `first` on that follow its own. A crash may take them.
    fn append(&self, first: u64, entries: &[LogEntry]) -> io::Result<()>;

    /// Makes all entries so far durable. A snapshot is finished only after this, so a start can
    /// make the others again from the bodies that it redoes.
    fn sync(&self) -> io::Result<()>;

    /// The highest that [`Self::confirm`] has found since the start, after it has taken in `newer`.
    fn confirmed(&self, newer: Option<Confirmed>) -> Confirmed;

    /// How many first entries the index has searched, and the entry of each key that it has found.
    /// It fails while damage hides an answer.
    fn search(&self, keys: &[LogKey]) -> io::Result<(u64, Vec<Option<Logged>>)>;

    /// The lowest segment in which a read has failed.
    fn damaged_segment(&self) -> Option<u64>;

    /// Writes that segment again, from verified `entries`.
    fn mend(&self, segment: u64, entries: &[LogEntry]) -> io::Result<()>;

    /// The tree over its first `size` entries.
    fn frontier(&self, size: u64) -> io::Result<Frontier> {
        frontier_by(size, |indexes| self.subtree(indexes))
    }

    /// Checks it against the tree of the state at `height`, and says whether it holds all of that.
    fn confirm(&self, height: Height, tree: &Frontier) -> io::Result<bool> {
        let size = tree.size();
        if size > self.size() {
            return Ok(false);
        }
        match self.frontier(size) {
            Ok(own) if own == *tree => _ = self.confirmed(Some(Confirmed { height, size })),
            Ok(_) => {
                let cause = format!(
                    "it is not the log of block {height}. Move the folder data/references away, and \
                     the node fetches the log again"
                );
                return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
            }
            Err(_) if self.damaged_segment().is_some() => return Ok(false),
            Err(error) => return Err(error),
        }
        Ok(true)
    }

    /// Looks `keys` up. An index that lags answers for a lower height.
    fn find(&self, keys: &[LogKey]) -> io::Result<Uses> {
        let Confirmed { height, size } = self.confirmed(None);
        let (searched, entries) = self.search(keys)?;
        let through = match searched < size {
            true => self.entries(searched..searched + 1)?[0].height.back(1),
            false => height,
        };
        Ok(Uses { through, entries })
    }

    /// `None` while the index lags too far for `query`, or damage hides a part of the answer.
    fn answer(&self, query: Query) -> Option<Answer> {
        // So an index that is being built is not searched in vain.
        self.through().filter(|through| *through >= query.needs_through())?;
        let Uses { through, entries } = self.find(query.keys()).ok()?;
        query.answer(through, entries.iter().map(|it| it.map(|(_, it)| it.place())).collect()).ok()
    }

    /// The height up to which [`Self::find`] answers, unless damage hides that.
    fn through(&self) -> Option<Height> {
        self.find(&[]).ok().map(|uses| uses.through)
    }

    /// Whether it has all references that the state at `height` has let go of. Until then, a node can
    /// judge no lasting payment.
    fn serves(&self, height: Height, window_blocks: u64) -> bool {
        self.through() >= Some(height.back(window_blocks))
    }

    /// The path of an entry in `tree`, all of whose entries it holds.
    fn path(&self, index: u64, tree: &Frontier) -> io::Result<Vec<Hash>> {
        let (at, peak) = peak_over(index, tree.size()).expect("the entry is in the tree");
        let width = LOG_PAGE_ENTRIES.min(peak.end - peak.start);
        let page = index / width * width..(index / width + 1) * width;
        let leaves = merkle::leaves(self.entries(page.clone())?);
        let mut path = Levels::new(leaves).path((index % width) as usize);
        for sibling in siblings(page, peak) {
            path.push(self.subtree(sibling)?);
        }
        let later = tree.peaks()[at + 1..].iter().rev().copied();
        path.extend(later.reduce(|right, left| merkle::node(&left, &right)));
        path.extend(tree.peaks()[..at].iter().rev());
        Ok(path)
    }

    /// A segment of the log as it stood with `size` entries, if it holds so many.
    fn segment(&self, number: u64, size: u64) -> io::Result<Option<LogSegment>> {
        if size > self.size() || number >= LogSegment::count(size) {
            return Ok(None);
        }
        let indexes = LogSegment::indexes(number, size);
        let (_, peak) = peak_over(indexes.start, size).expect("the segment is in the tree");
        let path = siblings(indexes.clone(), peak).map(|sibling| self.subtree(sibling));
        let path = path.collect::<io::Result<_>>()?;
        Ok(Some(LogSegment { entries: self.entries(indexes)?, path }))
    }
}

/// The tree over `size` entries, given the root of any whole `subtree`.
pub fn frontier_by(
    size: u64,
    subtree: impl FnMut(Range<u64>) -> io::Result<Hash>,
) -> io::Result<Frontier> {
    let peaks = Frontier::peak_ranges(size).map(subtree).collect::<io::Result<_>>()?;
    Ok(Frontier::from_peaks(size, peaks).expect("there is a peak for each range"))
}

/// The peak over an entry: its place from the left, and its entries.
fn peak_over(index: u64, size: u64) -> Option<(usize, Range<u64>)> {
    Frontier::peak_ranges(size).enumerate().find(|(_, peak)| peak.contains(&index))
}

/// The subtrees beside the way from `subtree` up to `peak`.
fn siblings(subtree: Range<u64>, peak: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let widths = std::iter::successors(Some(subtree.end - subtree.start), |it| it.checked_mul(2));
    widths.take_while(move |width| *width < peak.end - peak.start).map(move |width| {
        let start = ((subtree.start / width) ^ 1) * width;
        start..start + width
    })
}

/// A piece of the log that can be checked by itself.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogSegment {
    pub entries: Vec<LogEntry>,
    /// From their root up to a peak of the tree. A last segment that is not full has none.
    pub path: Vec<Hash>,
}

impl LogSegment {
    /// Of each segment but the last. They take about 1 MB.
    pub const ENTRIES: u64 = 1 << 14;

    /// How many segments a log of `size` entries has.
    pub fn count(size: u64) -> u64 {
        size.div_ceil(Self::ENTRIES)
    }

    /// The entries of one of them.
    pub fn indexes(number: u64, size: u64) -> Range<u64> {
        let start = size.min(number.saturating_mul(Self::ENTRIES));
        start..size.min(start.saturating_add(Self::ENTRIES))
    }

    /// Checks that it is the segment of `tree` with this number.
    pub fn check(&self, number: u64, tree: &Frontier) -> Result<(), Rejection> {
        let indexes = Self::indexes(number, tree.size());
        let (at, peak) = peak_over(indexes.start, tree.size()).ok_or(Rejection::Path)?;
        if self.entries.len() as u64 != indexes.end - indexes.start {
            return Err(Rejection::Path);
        }
        let leaves = merkle::leaves(&self.entries);
        if (self.entries.len() as u64) < Self::ENTRIES {
            let is_right = Frontier::from_iter(leaves).peaks() == &tree.peaks()[at..];
            return if is_right && self.path.is_empty() { Ok(()) } else { Err(Rejection::Path) };
        }
        let [place, width] = [indexes.start, peak.end].map(|it| (it - peak.start) / Self::ENTRIES);
        merkle::verify(Levels::new(leaves).root(), place, width, &self.path, &tree.peaks()[at])
    }
}
