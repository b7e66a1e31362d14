//! Makes entries of the log again from the node's own bodies, for when no peer has them.

use std::ops::Range;

use keyturn_chain::{Height, LogEntry, decode};
use keyturn_ledger::{Manifest, State};
use keyturn_storage::{LOG_PAGE_ENTRIES, Proofs, ReferenceLog};

use crate::executor::{Chain, snapshots};

/// The work whose bodies are read between two looks at the executor's inputs.
const SLICE_WORK: u64 = 10_000;

pub(super) struct Rebuild {
    pub indexes: Range<u64>,
    entries: Vec<LogEntry>,
    /// The lowest [rank](LogEntry::rank) that the next entry may have.
    next: (Height, u32, bool),
}

pub(super) enum Step {
    Going(Rebuild),
    Done(Vec<LogEntry>),
    Failed,
}

impl Rebuild {
    /// Starts after the entry before `indexes`, if that can be read.
    pub fn new(log: &dyn ReferenceLog, state: &State, indexes: Range<u64>) -> Option<Self> {
        let next = match indexes.start {
            _ if indexes.is_empty() => return None,
            0 => (state.log()?.since, 0, false),
            start => rank_after(log.entries(start - 1..start).ok()?.last()?),
        };
        Some(Self { indexes, entries: Vec::new(), next })
    }

    pub fn step(mut self, chain: &Chain, state: &State) -> Step {
        let (count, mut work) = ((self.indexes.end - self.indexes.start) as usize, 0);
        let log = chain.storage.references();
        while self.entries.len() < count {
            if work >= SLICE_WORK {
                return Step::Going(self);
            }
            let index = self.indexes.start + self.entries.len() as u64;
            if let Some(held) = rest_of_page(&*log, index) {
                self.next = held.last().map_or(self.next, rank_after);
                self.entries.extend(held);
                continue;
            }
            let (height, ..) = self.next;
            let body = chain.storage.body(height).ok().flatten();
            let Some(body) = body.filter(|_| height <= state.height()) else {
                let Some(snapshot) = snapshot_with_log_of(chain, index, height) else {
                    return Step::Failed;
                };
                self.next = (snapshot.next(), 0, false);
                continue;
            };
            let logged = state.logged_by(height, &body).into_iter();
            self.entries.extend(logged.filter(|entry| entry.rank() >= self.next));
            (self.next, work) = ((height.next(), 0, false), work + snapshots::work(&body));
        }
        self.entries.truncate(count);
        Step::Done(self.entries)
    }
}

fn rank_after(entry: &LogEntry) -> (Height, u32, bool) {
    let (height, position, is_of_end) = entry.rank();
    (height, position + u32::from(is_of_end), !is_of_end)
}

/// The entries from `index` to the end of its page, if the log has them intact. Their bodies may be pruned.
fn rest_of_page(log: &dyn ReferenceLog, index: u64) -> Option<Vec<LogEntry>> {
    let end = (index + 1).next_multiple_of(LOG_PAGE_ENTRIES).min(log.size());
    (index < end).then(|| log.entries(index..end).ok())?
}

/// A snapshot from `height` on whose log has `size` entries. So no block up to it has the next one.
fn snapshot_with_log_of(chain: &Chain, size: u64, height: Height) -> Option<Height> {
    let size_at = |snapshot| {
        let manifest: Manifest = decode(&chain.storage.snapshot_part(snapshot, 0).ok()??).ok()?;
        Some(manifest.log()?.frontier.size())
    };
    chain.storage.snapshots().into_iter().rfind(|&it| it >= height && size_at(it) == Some(size))
}
