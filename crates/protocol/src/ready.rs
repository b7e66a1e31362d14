//! What the replica asks of its shell.

use crate::{BatchWrite, Check, Event, Gated, Outgoing, Task};

/// The replica's requests since the last time that they were taken.
#[derive(Debug, Default)]
pub struct Ready {
    /// For the log's thread, in order.
    pub gated: Option<Gated>,
    /// For the thread that writes batches. The next comes only once the replica has the outcome.
    pub batches: Option<BatchWrite>,
    /// Messages that carry no new signature of this node, to send at once.
    pub outbox: Vec<Outgoing>,
    /// For [`Check::run_all`], in any order and on any thread.
    pub checks: Vec<Check>,
    /// For the executor, in order.
    pub tasks: Vec<Task>,
    /// For logs and metrics.
    pub events: Vec<Event>,
}
