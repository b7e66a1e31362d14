//! One transfer on its way to a receipt.

use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Receipt, Transfer};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::oneshot;

use crate::Error;

/// Tries that follow a failure at once. A wave takes under a third of the nodes, so these nearly
/// always find a live one.
const QUICK_TRIES: u32 = 3;
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
/// While some node is up and takes transfers.
const MAX_BACKOFF: Duration = Duration::from_millis(200);
const MAX_OUTAGE_BACKOFF: Duration = Duration::from_secs(1);
/// Longer, so that a backlog does not keep an overloaded network down.
const MAX_BUSY_BACKOFF: Duration = Duration::from_secs(2);

/// The last word on a submitted transfer.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Answer {
    /// The verified receipt of this payment, settled or rejected. After a resend it is the first.
    Committed(Box<Receipt>),
    /// The verified receipt of another payment that holds the reference. This one can still take
    /// effect if it is valid for longer than that hold, a window from the receipt's height.
    Conflict(Box<Receipt>),
    /// Nodes say that the ledger drops it, or they disagree about the chain. That proves nothing:
    /// only a statement shows that a transfer never happened.
    Refused(Error),
}

/// Why a transfer is sent again.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Setback {
    /// The node did not take it.
    Busy,
    /// The node gave no answer.
    Silence,
    /// The node answered with an error of its own.
    Failure,
    /// No node is up.
    Outage,
}

#[derive(Debug)]
pub(super) struct Ticket {
    pub transfer: Transfer,
    pub bytes: usize,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    answer: Option<oneshot::Sender<Answer>>,
    tries: u32,
    refusals: u32,
    heard_busy: bool,
    heard_other: bool,
    /// Nodes that have taken it and have not answered.
    holders: u32,
}

/// A submitted transfer. Dropping this stops the retries, though the transfer may still commit.
#[derive(Debug)]
pub struct Pending {
    ticket: Arc<Ticket>,
    answer: oneshot::Receiver<Answer>,
}

impl Pending {
    /// Waits for as long as it takes; cancelling loses nothing. It never returns if the
    /// [`Client`](crate::Client) is dropped first.
    ///
    /// # Panics
    /// If it has already returned.
    pub async fn answer(&mut self) -> Answer {
        (&mut self.answer).await.expect("the ticket holds the sender until it answers")
    }

    /// Whether "busy" has been the only answer so far, so that no node is known to hold it.
    pub fn only_busy(&self) -> bool {
        let state = self.ticket.state.lock();
        state.heard_busy && !state.heard_other && state.holders == 0
    }
}

impl Ticket {
    pub fn new(transfer: Transfer) -> (Arc<Self>, Pending) {
        let (sender, answer) = oneshot::channel();
        let bytes = borsh::object_length(&transfer).expect("a transfer has an encoding");
        let state = Mutex::new(State { answer: Some(sender), ..State::default() });
        let ticket = Arc::new(Self { transfer, bytes, state });
        (ticket.clone(), Pending { ticket, answer })
    }

    /// Whether someone still waits for it.
    pub fn is_open(&self) -> bool {
        self.state.lock().answer.as_ref().is_some_and(|answer| !answer.is_closed())
    }

    pub fn close(&self, answer: Answer) {
        if let Some(sender) = self.state.lock().answer.take() {
            // The caller may have stopped waiting.
            let _ = sender.send(answer);
        }
    }

    pub fn tries(&self) -> u32 {
        self.state.lock().tries
    }

    pub fn note_taken(&self) {
        self.state.lock().holders += 1;
    }

    pub fn note_returned(&self) {
        let mut state = self.state.lock();
        state.holders = state.holders.saturating_sub(1);
    }

    /// Counts a node's claim that the ledger drops the transfer, and returns the count.
    pub fn note_refusal(&self) -> u32 {
        let mut state = self.state.lock();
        state.refusals += 1;
        state.refusals
    }

    /// Counts a failed try, and returns the pause before the next.
    pub fn note_setback(&self, setback: Setback) -> Duration {
        let mut state = self.state.lock();
        state.heard_busy |= setback == Setback::Busy;
        state.heard_other |= setback == Setback::Failure;
        state.tries = state.tries.saturating_add(1);
        let (quick, most) = match setback {
            Setback::Busy => (1, MAX_BUSY_BACKOFF),
            Setback::Outage => (0, MAX_OUTAGE_BACKOFF),
            Setback::Silence | Setback::Failure => (QUICK_TRIES, MAX_BACKOFF),
        };
        let Some(doublings) = state.tries.checked_sub(quick + 1) else { return Duration::ZERO };
        let pause = (FIRST_BACKOFF * (1 << doublings.min(8))).min(most);
        pause.mul_f64(rand::rng().random_range(0.5..1.0))
    }
}
