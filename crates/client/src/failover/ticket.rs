//! One signed transfer on its way to its receipts.

use std::time::Duration;

use super::{RequestId, Size};

/// Tries that follow a failure at once. A wave takes under a third of the nodes, so these nearly
/// always find a live one.
const QUICK_TRIES: u32 = 3;
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_millis(200);
/// For a rationed transfer. Any other waits for its turn by its age, and needs no pause.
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
    /// Those that failed with "busy" are counted apart, since they cannot have got it into a block.
    pub tries: u32,
    busy_tries: u32,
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
    pub is_rationed: bool,
}

impl<T> Ticket<T> {
    pub fn new(cargo: T, size: Size) -> Self {
        Self {
            cargo,
            size,
            owner: None,
            tries: 0,
            busy_tries: 0,
            refusals: 0,
            lone_refuser: None,
            asked: Vec::new(),
            carriers: Vec::new(),
            heard_busy: false,
            is_insured: false,
            is_rationed: false,
        }
    }

    pub fn only_busy(&self) -> bool {
        self.heard_busy && self.carriers.is_empty()
    }

    /// Counts a failed try, and returns the longest pause before the next.
    pub fn note_setback(&mut self, setback: Setback) -> Duration {
        self.heard_busy |= setback == Setback::Busy;
        let (tries, most) = match setback {
            Setback::Busy if !self.is_rationed => return Duration::ZERO,
            Setback::Busy => (&mut self.busy_tries, MAX_BUSY_BACKOFF),
            Setback::Silence | Setback::Failure => (&mut self.tries, MAX_BACKOFF),
        };
        *tries = tries.saturating_add(1);
        let doublings = tries.checked_sub(QUICK_TRIES + 1);
        doublings.map_or(Duration::ZERO, |count| (FIRST_BACKOFF * (1 << count.min(8))).min(most))
    }
}
