//! Puts batches on disk, and knows which are there (journal/batch-files.md).
//!
//! A block's proposal or prepare vote is asked for only once its [`Ticket`] is served.

mod in_files;
mod in_record;

use std::sync::Arc;

use keyturn_chain::Height;
use keyturn_ledger::Batch;

use self::in_files::InFiles;
pub use self::in_files::{BatchWrite, Written};
use self::in_record::InRecord;
use super::tuning::RECORDED_AHEAD_BYTES;
use super::{Context, Tuning};
use crate::Block;

/// The number of the write that some batches wait for. It counts only at the height at which it was given.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

#[derive(Debug)]
pub enum Recording {
    InFiles(InFiles),
    /// With [`Tuning::batch_file`] off.
    InRecord(InRecord),
}

impl Recording {
    pub fn new(tuning: Tuning) -> Self {
        match tuning.has_batch_files() {
            true => Self::InFiles(InFiles::default()),
            false => Self::InRecord(InRecord::default()),
        }
    }

    /// Whether a vote that is asked for now finds those batches on disk.
    pub fn has_served(&self, ticket: Ticket) -> bool {
        match self {
            Self::InFiles(files) => files.has_served(ticket),
            // The vote queues behind them.
            Self::InRecord(_) => true,
        }
    }

    pub fn on_arrival(&mut self, batch: &Batch) {
        if let Self::InFiles(files) = self {
            files.on_arrival(batch);
        }
    }

    pub fn on_written(&mut self, written: Written) {
        if let Self::InFiles(files) = self {
            files.on_written(written);
        }
    }
}

impl Context {
    /// Has the batches of a draft or a block of the open height written, unless they have been.
    pub(super) fn record_batches(&mut self, batches: &[Arc<Batch>]) -> Ticket {
        match &mut self.recording {
            Recording::InFiles(files) => files.require(batches),
            Recording::InRecord(record) => {
                record.require(batches, self.core.height(), &mut self.fx)
            }
        }
    }

    /// Starts the next write, if one is due. `has_draft` says whether some block's batches have all been here.
    pub(super) fn write_batches(&mut self, has_draft: bool) {
        let (open, store, room) = (self.core.height(), &self.batch_store, self.limits.block);
        let least = self.tuning.recorded_ahead.unwrap_or(RECORDED_AHEAD_BYTES);
        let ahead = self.core.is_voting().then_some(least..=room);
        match (&mut self.recording, ahead) {
            (Recording::InFiles(files), ahead) => files.write(store, ahead, &mut self.fx),
            (Recording::InRecord(record), Some(ahead)) if !has_draft => {
                record.write_ahead(store, ahead, open, &mut self.fx);
            }
            (Recording::InRecord(_), _) => {}
        }
    }

    /// The store of batches has moved on to `open`. `committed` is the block below it, if this node has it.
    pub(super) fn advance_recording(&mut self, open: Height, committed: Option<&Block>) {
        match &mut self.recording {
            Recording::InFiles(files) => files.advance(open, committed, &self.batch_store),
            Recording::InRecord(record) => *record = InRecord::default(),
        }
    }
}
