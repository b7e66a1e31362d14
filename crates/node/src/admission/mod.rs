//! admission takes clients' transfers, offers them to the replica until they have an outcome, and
//! answers with receipts.

mod lookup;
mod shares;
#[cfg(test)]
mod tests;
mod waiting;
mod window;

use std::sync::Arc;
use std::time::{Duration, Instant};

use keyturn_api::limits::COMMIT_TIMEOUT;
use keyturn_api::{ApiError, ErrorCode, Progress};
use keyturn_chain::Transfer;
use keyturn_ledger::{Admissibility, Bundle, Refusal};
use keyturn_protocol::executor::Committed;
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::lookup::Lookups;
pub use self::shares::Client;
use self::waiting::{Request, Ticket, Waiting, busy};
use self::window::{Load, Window};
use crate::Handle;
use crate::reader::Reader;

/// The most signatures in one check, which is how long the first of them waits to be offered.
const CHECKED_AT_ONCE: usize = 512;

pub struct Admission {
    handle: Handle,
    reader: Reader,
    waiting: Mutex<Waiting>,
    has_unchecked: Notify,
}

impl Admission {
    pub fn new(handle: Handle, reader: Reader) -> Self {
        let window = Window::new(Duration::from_millis(handle.genesis.block_ms.into()));
        let waiting = Mutex::new(Waiting::new(window));
        Self { handle, reader, waiting, has_unchecked: Notify::new() }
    }

    /// The transfers that are outstanding, and how many may be.
    pub fn occupancy(&self) -> (usize, usize) {
        let window = &self.waiting.lock().window;
        (window.outstanding(), window.size())
    }

    pub fn require_room(&self, client: Client) -> Result<(), ApiError> {
        if self.waiting.lock().window.has_room(client) { Ok(()) } else { Err(busy()) }
    }

    /// Takes as many of `transfers` as fit. `reply` gets one result for each, and is then dropped.
    pub fn submit(
        &self,
        client: Client,
        transfers: Vec<(u32, Transfer)>,
        reply: impl Fn(Progress) + Send + Sync + 'static,
    ) {
        let request =
            Request { client, deadline: Instant::now() + COMMIT_TIMEOUT, reply: Box::new(reply) };
        self.waiting.lock().register(request, transfers);
        self.has_unchecked.notify_one();
    }

    /// Takes in the next block, with the time from when it was due to its commit, if that is known.
    pub fn commit(&self, block: &Committed, delay: Option<Duration>) {
        let lanes = self.reader.ledger(|ledger| ledger.state.committee().members.len());
        let mut waiting = self.waiting.lock();
        let transfers = waiting.commit(block);
        if let Ok(lanes) = lanes {
            let signatures = block.body.transfers.iter().map(|(sent, _)| sent.signatures.0.len());
            let load =
                Load { transfers: signatures.len(), signature_bytes: signatures.sum(), lanes };
            waiting.window.adapt(load, delay);
        }
        self.offer(transfers, true);
        self.has_unchecked.notify_one();
    }

    pub fn trail(&self, trails: bool) {
        self.waiting.lock().window.trail(trails);
    }

    pub fn time_out(&self) {
        let now = Instant::now();
        self.waiting.lock().give_up(|request| request.deadline <= now, "no commit came in time");
    }

    /// Sends every waiting client on its way, since another node will answer sooner.
    pub fn close(&self, cause: &str) {
        self.waiting.lock().give_up(|_| true, cause);
    }

    /// Judges new transfers for ever. It uses one thread at most, and all that arrives during one
    /// check shares the next, so checks get cheaper as the load grows.
    pub async fn admit(self: Arc<Self>) {
        loop {
            let (tickets, transfers) = self.waiting.lock().take_unchecked(CHECKED_AT_ONCE);
            if tickets.is_empty() {
                self.has_unchecked.notified().await;
                continue;
            }
            let reader = self.reader.clone();
            let check = tokio::task::spawn_blocking(move || {
                let admitting = reader.ledger(|ledger| ledger.state.admit_many(&transfers))?;
                Ok::<_, ApiError>((admitting.verify(&transfers), transfers))
            });
            match check.await.expect("checking a transfer does not panic") {
                Ok((verdicts, transfers)) => self.act(tickets, transfers, verdicts),
                Err(error) => self.refuse(&tickets, &error),
            }
        }
    }

    fn act(
        self: &Arc<Self>,
        tickets: Vec<Ticket>,
        transfers: Vec<Transfer>,
        verdicts: Vec<Admissibility>,
    ) {
        let (mut fit, mut refused, mut lookups) = (Vec::new(), Vec::new(), Lookups::default());
        let mut waiting = self.waiting.lock();
        for ((ticket, transfer), verdict) in tickets.into_iter().zip(transfers).zip(verdicts) {
            match verdict {
                Admissibility::Fit => fit.extend(waiting.admit(ticket).then_some(transfer)),
                Admissibility::Repeat(place) => {
                    lookups.repeat(ticket, place.height, place.position)
                }
                Admissibility::Refused(refusal) => match explain(&refusal) {
                    error if error.code == ErrorCode::Expired => {
                        lookups.expired(ticket, transfer.order.id(), error);
                    }
                    error => refused.push((ticket, error)),
                },
            }
        }
        self.offer(fit, false);
        waiting.refuse(refused);
        if !lookups.is_empty() {
            tokio::spawn(lookups.run(self.clone()));
        }
    }

    fn refuse(&self, tickets: &[Ticket], error: &ApiError) {
        self.waiting.lock().refuse(tickets.iter().map(|&ticket| (ticket, error.clone())));
    }

    fn offer(&self, transfers: Vec<Transfer>, again: bool) {
        if !transfers.is_empty() {
            self.handle.offer(Bundle { controls: Vec::new(), transfers }, again);
        }
    }
}

fn explain(refusal: &Refusal) -> ApiError {
    let code = match refusal {
        Refusal::TooLarge => ErrorCode::TooLarge,
        Refusal::UnknownSender => ErrorCode::UnknownSender,
        Refusal::Expired { .. } => ErrorCode::Expired,
        Refusal::TooFarAhead { .. } => ErrorCode::BeyondWindow,
        Refusal::Signature(_) => ErrorCode::Forged,
    };
    code.because(refusal)
}
