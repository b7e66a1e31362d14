//! What the replica asks of its shell, and the one path from a signature to the network.

use std::io;

use keyturn_chain::Height;
use keyturn_storage::{Log, Record};

use crate::{Check, Event, Input, Outgoing, Task};

/// The replica's requests since the last time that they were taken.
#[derive(Debug, Default)]
pub struct Ready {
    /// For the log's thread, in order.
    pub gated: Option<Gated>,
    /// Messages that carry no new signature of this node, to send at once.
    pub outbox: Vec<Outgoing>,
    /// For [`Check::run_all`], in any order and on any thread.
    pub checks: Vec<Check>,
    /// For the executor, in order.
    pub tasks: Vec<Task>,
    /// For logs and metrics.
    pub events: Vec<Event>,
}

/// Records, and the messages that may leave only once those are on disk.
#[derive(Debug, Default)]
pub struct Gated {
    pub(crate) lost: Option<bool>,
    pub(crate) forgets_earlier_ids: bool,
    pub(crate) records: Vec<Record>,
    pub(crate) discard_below: Option<Height>,
    pub(crate) outbox: Vec<Outgoing>,
    pub(crate) own: Vec<Input>,
}

/// What a synced write lets go: messages to send, and then inputs for the replica.
#[derive(Debug)]
pub struct Released {
    pub outbox: Vec<Outgoing>,
    pub inputs: Vec<Input>,
}

impl Gated {
    /// Adds a later request, so that one sync serves both.
    pub fn merge(&mut self, later: Self) {
        self.lost = later.lost.or(self.lost);
        self.forgets_earlier_ids |= later.forgets_earlier_ids;
        self.records.extend(later.records);
        self.discard_below = self.discard_below.max(later.discard_below);
        self.outbox.extend(later.outbox);
        self.own.extend(later.own);
    }

    pub fn persist(self, log: &mut impl Log) -> io::Result<Released> {
        if self.forgets_earlier_ids {
            log.forget_earlier_ids()?;
        }
        if let Some(lost) = self.lost {
            log.set_lost(lost)?;
        }
        if !self.records.is_empty() {
            log.append_and_sync(&self.records)?;
        }
        if let Some(height) = self.discard_below {
            log.discard_below(height)?;
        }
        Ok(Released { outbox: self.outbox, inputs: self.own })
    }
}
