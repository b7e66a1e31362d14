//! A submitted transfer, and the answers that its payments wait for.

use std::sync::Arc;

use keyturn_api::ErrorCode;
use keyturn_chain::{LogProof, Receipt, Transfer};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Driver;
use crate::Error;
use crate::failover::{Failover, TicketId};

/// The last word on a submitted payment.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Answer {
    /// The verified receipt of this payment, settled or rejected. After a resend it is the first.
    Committed(Box<Receipt>),
    /// The verified receipt of another payment that holds the reference. This one can still take
    /// effect if it is valid for longer than that hold, a window from the receipt's height. A lasting
    /// reference that was used under protocol version 5 is held for good.
    Conflict(Box<Receipt>),
    /// The verified entry of its reference in the log, from a node that lacks the receipt's block.
    /// [`LogProof::fate_of`] tells this payment's outcome from a conflict.
    Logged(Box<LogProof>),
    /// Nodes say that the ledger drops it, or they disagree about the chain. That proves nothing:
    /// only a statement shows that a transfer never happened.
    Refused(Error),
}

#[derive(Debug)]
pub(super) struct Submitted {
    pub transfer: Transfer,
    /// When it was submitted. Its first receipts take that, so that it is timed once.
    pub at: Mutex<Option<Instant>>,
    waiting: Mutex<Waiting>,
}

#[derive(Debug)]
struct Waiting {
    /// One for each payment, until it is answered or given up.
    senders: Vec<Option<oneshot::Sender<Answer>>>,
    open: usize,
    last_error: Option<Box<Error>>,
    /// The payments that the last error was for. It was for all if there are none.
    failed: Vec<usize>,
    is_withdrawn: bool,
}

impl Submitted {
    pub fn new(transfer: Transfer) -> (Arc<Self>, Vec<oneshot::Receiver<Answer>>) {
        let open = transfer.order.member_count();
        let channels = std::iter::repeat_with(oneshot::channel).take(open);
        let (senders, receivers) = channels.map(|(to, from)| (Some(to), from)).unzip();
        let waiting = Mutex::new(Waiting {
            senders,
            open,
            last_error: None,
            failed: Vec::new(),
            is_withdrawn: false,
        });
        (Arc::new(Self { transfer, at: Some(Instant::now()).into(), waiting }), receivers)
    }

    /// Ends the wait of the payment `member`, and says whether no other still waits.
    pub fn finish(&self, member: usize, answer: Option<Answer>) -> bool {
        let mut waiting = self.waiting.lock();
        if let Some(sender) = waiting.senders[member].take() {
            waiting.open -= 1;
            // The caller may be about to stop waiting.
            let _ = answer.map(|answer| sender.send(answer));
        }
        waiting.open == 0
    }

    fn is_withdrawn(&self) -> bool {
        self.waiting.lock().is_withdrawn
    }

    /// Notes an error for the payments `members`, or for all if there are none.
    pub fn note_error(&self, error: &Error, members: Vec<usize>) {
        let mut waiting = self.waiting.lock();
        (waiting.last_error, waiting.failed) = (Some(error.clone().into()), members);
    }

    /// Answers each payment that still waits. Those that the last error was not for are only `stale`.
    pub fn refuse(&self) {
        let mut error =
            *self.waiting.lock().last_error.clone().expect("a refusal follows an error");
        let failed = std::mem::take(&mut self.waiting.lock().failed);
        for &member in &failed {
            self.finish(member, Some(Answer::Refused(error.clone())));
        }
        if let (Error::Api { error, .. }, false) = (&mut error, failed.is_empty()) {
            *error =
                ErrorCode::Stale.because(format!("another payment of its bulk failed: {error}"));
        }
        self.refuse_with(&error);
    }

    fn refuse_with(&self, error: &Error) {
        for member in 0..self.transfer.order.member_count() {
            self.finish(member, Some(Answer::Refused(error.clone())));
        }
    }
}

/// A submitted payment. Dropping this stops the retries, though the payment may still commit.
#[derive(Debug)]
pub struct Pending {
    pub(super) driver: Arc<Driver>,
    pub(super) ticket: TicketId,
    pub(super) submitted: Arc<Submitted>,
    pub(super) member: usize,
    /// `None` once it has answered.
    pub(super) answer: Option<oneshot::Receiver<Answer>>,
}

impl Pending {
    /// Waits for as long as it takes; cancelling loses nothing. It never returns if the
    /// [`Client`](crate::Client) is dropped first.
    ///
    /// # Panics
    /// If it has already returned.
    pub async fn answer(&mut self) -> Answer {
        let answer = self.answer.as_mut().expect("a payment is answered once").await;
        self.answer = None;
        answer.expect("only this can give up the wait")
    }

    /// Whether every send so far was answered with "busy", so that no honest node has taken it. The
    /// client may send it again at any moment: give it up with [`Self::withdraw_if_busy`].
    pub fn only_busy(&self) -> bool {
        self.driver.failover.lock().only_busy(self.ticket)
    }

    /// Stops sending the transfer if it is [`Self::only_busy`], and says whether it is withdrawn. Each
    /// of its payments is then refused with [`Error::Withdrawn`].
    pub fn withdraw_if_busy(&self) -> bool {
        self.withdraw(Failover::withdraw_if_busy)
    }

    /// As [`Self::withdraw_if_busy`], and also if it has not been sent at all, as during a halt.
    pub fn withdraw_if_untaken(&self) -> bool {
        self.withdraw(Failover::withdraw_if_untaken)
    }

    fn withdraw(&self, close: fn(&mut Failover<Arc<Submitted>>, TicketId) -> bool) -> bool {
        let mut failover = self.driver.failover.lock();
        if !close(&mut failover, self.ticket) {
            return self.submitted.is_withdrawn();
        }
        self.submitted.waiting.lock().is_withdrawn = true;
        // All sending waits for this lock, and to wake the payments takes far longer than the rest.
        drop(failover);
        self.submitted.refuse_with(&Error::Withdrawn);
        true
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        let is_open = self.answer.is_some() && !self.submitted.is_withdrawn();
        if is_open && self.submitted.finish(self.member, None) {
            self.driver.failover.lock().close(self.ticket);
        }
    }
}
