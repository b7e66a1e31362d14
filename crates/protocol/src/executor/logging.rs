//! Keeps the stored log of references up with the state.
//!
//! A state from a snapshot can be far ahead of the log. It goes on taking blocks, and their entries
//! wait here while the earlier ones are fetched.

use std::collections::VecDeque;
use std::sync::Arc;

use keyturn_chain::merkle::Frontier;
use keyturn_chain::{Height, LogEntry};
use keyturn_ledger::State;
use keyturn_storage::ReferenceLog;

use super::Stop;

/// Older ones are forgotten, and fetched like the rest.
const MAX_WAITING_ENTRIES: u64 = 1 << 20;

/// What the state of some height says of the log.
#[derive(Debug, Clone, Default)]
pub(crate) struct LogTip {
    pub height: Height,
    pub tree: Frontier,
}

impl LogTip {
    pub fn of(state: &State) -> Self {
        let tree = state.log().map(|log| log.frontier.clone()).unwrap_or_default();
        Self { height: state.height(), tree }
    }
}

pub(crate) struct Logging {
    pub log: Arc<dyn ReferenceLog>,
    /// That of the last state.
    pub tip: LogTip,
    /// The entries of the last blocks, each with the index of its first.
    waiting: VecDeque<(u64, Arc<Vec<LogEntry>>)>,
}

impl Logging {
    pub fn new(log: Arc<dyn ReferenceLog>) -> Self {
        Self { log, tip: LogTip::default(), waiting: VecDeque::new() }
    }

    /// Takes the entries of the block after the last state.
    pub fn add(&mut self, entries: &Arc<Vec<LogEntry>>) -> Result<(), Stop> {
        let first = self.tip.tree.size();
        while self.waiting.pop_front_if(|it| it.0.abs_diff(first) > MAX_WAITING_ENTRIES).is_some() {
        }
        // A state that was loaded again goes over the same blocks.
        while self.waiting.pop_back_if(|it| it.0 >= first).is_some() {}
        self.waiting.push_back((first, entries.clone()));
        self.append_waiting()
    }

    /// Takes a state that the chain has proved, before any other thread sees it.
    pub fn follow(&mut self, state: &State) -> Result<(), Stop> {
        self.tip = LogTip::of(state);
        self.catch_up()
    }

    /// Call it whenever the log has gained earlier entries.
    pub fn catch_up(&mut self) -> Result<(), Stop> {
        self.append_waiting()?;
        self.log.confirm(self.tip.height, &self.tip.tree).map(drop).map_err(Stop::References)
    }

    fn append_waiting(&mut self) -> Result<(), Stop> {
        while let Some((first, entries)) = self.waiting.pop_front_if(|it| it.0 <= self.log.size()) {
            self.log.append(first, &entries).map_err(Stop::References)?;
        }
        Ok(())
    }
}
