//! Makes entries of the log again from the node's own bodies, for when no peer has them.

use std::ops::Range;

use keyturn_chain::{Height, LogEntry};
use keyturn_ledger::State;
use keyturn_storage::{Proofs, ReferenceLog};

use crate::executor::{Chain, snapshots};

/// The work whose bodies are read between two looks at the executor's inputs.
const SLICE_WORK: u64 = 10_000;

pub(super) struct Rebuild {
    pub indexes: Range<u64>,
    entries: Vec<LogEntry>,
    /// The first height and position that may have the next entry.
    next: (Height, u32),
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
            0 => (state.log()?.since, 0),
            start => {
                log.entries(start - 1..start).ok()?.pop().map(|it| (it.height, it.position + 1))?
            }
        };
        Some(Self { indexes, entries: Vec::new(), next })
    }

    pub fn step(mut self, chain: &Chain, state: &State) -> Step {
        let (count, mut work) = ((self.indexes.end - self.indexes.start) as usize, 0);
        while self.entries.len() < count {
            if work >= SLICE_WORK {
                return Step::Going(self);
            }
            let (height, position) = self.next;
            let body = chain.storage.body(height).ok().flatten();
            let Some(body) = body.filter(|_| height <= state.height()) else { return Step::Failed };
            let logged = state.logged_by(height, &body).into_iter();
            self.entries.extend(logged.filter(|entry| entry.position >= position));
            (self.next, work) = ((height.next(), 0), work + snapshots::work(&body));
        }
        self.entries.truncate(count);
        Step::Done(self.entries)
    }
}
