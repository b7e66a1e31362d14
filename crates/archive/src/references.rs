//! The log of lasting references, which snapshots name and do not repeat.
//!
//! Each segment is one object, named by the size and root that the log has at its end. It holds the
//! tree before it, and so names the segment before it. So a snapshot's manifest leads to all of its
//! log and proves it, and a full segment is stored once for all snapshots.

use std::io;

use keyturn_chain::LogEntry;
use keyturn_chain::merkle::{self, Frontier};
use keyturn_storage::{LogSegment, ReferenceLog};

use crate::errors::{damaged, first_good};
use crate::names::REFERENCES;
use crate::{Archive, Catalog, is_cold};

const TAG: [u8; 4] = *b"refs";

fn name(end: &Frontier) -> String {
    format!("{REFERENCES}/{:012}-{}.{REFERENCES}", end.size(), end.root())
}

impl Archive {
    /// Adds what the archive lacks of the first `size` entries of `log`. Segments go up in order, so
    /// it looks no further back than the first that is there.
    pub fn put_log(&self, log: &dyn ReferenceLog, size: u64) -> io::Result<()> {
        let count = LogSegment::count(size);
        let mut first = count.saturating_sub(1);
        while first > 0 && !self.bucket().has(&name(&log.frontier(first * LogSegment::ENTRIES)?))? {
            first -= 1;
        }
        (first..count).try_for_each(|number| self.put_segment(log, number, size))
    }

    /// Reads one segment of a log of `size` entries back, and writes it if it is lost.
    pub(crate) fn put_segment(
        &self,
        log: &dyn ReferenceLog,
        number: u64,
        size: u64,
    ) -> io::Result<()> {
        let indexes = LogSegment::indexes(number, size);
        let (before, end) = (log.frontier(indexes.start)?, log.frontier(indexes.end)?);
        let bytes = self.wrap(TAG, number, &(before.peaks(), log.entries(indexes)?))?;
        self.bucket()
            .ensure(&name(&end), bytes)
            .or_else(|it| if is_cold(&it) { Ok(()) } else { Err(it) })
    }

    /// The last segment of the log `end`, which is not empty, and the tree before it.
    fn segment(&self, end: &Frontier) -> io::Result<(Frontier, Vec<LogEntry>)> {
        let name = name(end);
        let (peaks, entries): (_, Vec<LogEntry>) =
            self.unwrap(TAG, &name, &self.bucket().get(&name)?)?;
        let first = (LogSegment::count(end.size()) - 1) * LogSegment::ENTRIES;
        let leads_to_end = |before: &Frontier| {
            let mut tree = before.clone();
            tree.push_all(&merkle::leaves(&entries));
            tree == *end
        };
        let before = Frontier::from_peaks(first, peaks).filter(leads_to_end);
        Ok((before.ok_or_else(|| damaged(&name, "it holds other references"))?, entries))
    }
}

impl Catalog {
    /// The verified entries of the log `tree`, segment by segment, from the one with the number `from`.
    /// It has read each of them once before it gives any.
    pub fn log(
        &self,
        tree: &Frontier,
        from: u64,
    ) -> io::Result<impl Iterator<Item = io::Result<Vec<LogEntry>>> + use<'_>> {
        let segment =
            |end: &Frontier| first_good(self.copies().iter().map(|copy| copy.segment(end)));
        let (mut ends, mut end) = (Vec::new(), tree.clone());
        while LogSegment::count(end.size()) > from {
            let before = segment(&end)?.0;
            ends.push(std::mem::replace(&mut end, before));
        }
        Ok(ends.into_iter().rev().map(move |end| Ok(segment(&end)?.1)))
    }
}
