//! One signed transfer on its way to its receipts.

use std::time::Duration;

use super::{RequestId, Size};

/// Tries that follow a failure at once. A wave takes under a third of the nodes, so these nearly
/// always find a live one.
const QUICK_TRIES: u32 = 3;
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_millis(200);
/// Longer, so that a backlog does not keep an overloaded network down.
const MAX_BUSY_BACKOFF: Duration = Duration::from_secs(2);

/// Why a transfer is sent again.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Setback {
    /// The node did not take it.
    Busy,
    /// The node gave no answer.
    Silence,
    /// The node answered with an error of its own.
    Failure,
}

#[derive(Debug)]
pub(super) struct Ticket<T> {
    pub cargo: T,
    pub size: Size,
    /// The request that sees to it. Earlier ones may still bring its receipt.
    pub owner: Option<RequestId>,
    pub tries: u32,
    /// How often a node has said that the ledger drops it.
    pub refusals: u32,
    /// The first node that said so, until a second has.
    pub lone_refuser: Option<usize>,
    /// The nodes that have said so, or were asked before it is given up.
    pub asked: Vec<usize>,
    /// The requests that have carried it, from the moment each leaves. Only "busy" takes one out: after
    /// silence or any other error, its node may have passed the transfer on.
    pub carriers: Vec<RequestId>,
    pub heard_busy: bool,
    /// Whether it has gone to two nodes at once.
    pub is_insured: bool,
}

impl<T> Ticket<T> {
    pub fn new(cargo: T, size: Size) -> Self {
        Self {
            cargo,
            size,
            owner: None,
            tries: 0,
            refusals: 0,
            lone_refuser: None,
            asked: Vec::new(),
            carriers: Vec::new(),
            heard_busy: false,
            is_insured: false,
        }
    }

    pub fn only_busy(&self) -> bool {
        self.heard_busy && self.carriers.is_empty()
    }

    /// Counts a failed try, and returns the longest pause before the next.
    pub fn note_setback(&mut self, setback: Setback) -> Duration {
        self.heard_busy |= setback == Setback::Busy;
        self.tries = self.tries.saturating_add(1);
        let (quick, most) = match setback {
            Setback::Busy => (1, MAX_BUSY_BACKOFF),
            Setback::Silence | Setback::Failure => (QUICK_TRIES, MAX_BACKOFF),
        };
        let doublings = self.tries.checked_sub(quick + 1);
        doublings.map_or(Duration::ZERO, |count| (FIRST_BACKOFF * (1 << count.min(8))).min(most))
    }
}
