//! The shell around [`keyturn_mempool::admission`]: its clock, its checks and its look-ups.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keyturn_api::ErrorCode;
use keyturn_chain::Transfer;
pub use keyturn_mempool::admission::Client;
use keyturn_mempool::admission::{Admission, Lookups, Member, Reply, RequestId, Ticket};
use keyturn_protocol::executor::Committed;
use keyturn_protocol::wiring::admission::{self as wiring, CHECKED_AT_ONCE, Dispatch};
use keyturn_storage::ChainReader;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime;
use tokio::sync::mpsc::UnboundedSender;

use crate::Handle;
use crate::reader::{Allowance, Reader};
use crate::runtime::Command;

struct Request {
    reply: Box<dyn Fn(Reply) + Send>,
    allowance: Allowance,
}

pub struct AdmissionShell {
    handle: Handle,
    reader: Reader,
    /// That of the API's thread, on which look-ups run.
    runtime: runtime::Handle,
    /// For the attempts whose refusals wait for the barrier. The window bounds their number.
    doubted: UnboundedSender<Vec<Ticket>>,
    inner: Mutex<Inner>,
    has_work: Condvar,
}

struct Inner {
    admission: Admission,
    requests: HashMap<RequestId, Request>,
    /// When the checking thread looks next by itself.
    wakes_at: Duration,
}

impl AdmissionShell {
    pub fn new(
        handle: Handle,
        reader: Reader,
        runtime: runtime::Handle,
        doubted: UnboundedSender<Vec<Ticket>>,
    ) -> Self {
        let admission = Admission::new(&handle.genesis);
        let inner = Inner { admission, requests: HashMap::new(), wakes_at: Duration::ZERO };
        Self {
            handle,
            reader,
            runtime,
            doubted,
            inner: Mutex::new(inner),
            has_work: Condvar::new(),
        }
    }

    pub fn look<T>(&self, look: impl FnOnce(&Admission) -> T) -> T {
        look(&self.inner.lock().admission)
    }

    /// Calls the machine with the time, and does what it then asks for.
    pub fn drive<T>(self: &Arc<Self>, call: impl FnOnce(&mut Admission, Duration) -> T) -> T {
        let mut inner = self.inner.lock();
        let result = call(&mut inner.admission, self.handle.origin.elapsed());
        self.act(&mut inner);
        result
    }

    /// Takes as many of `transfers` as fit. `reply` gets one result for each, and is then dropped.
    pub fn submit(
        self: &Arc<Self>,
        client: Client,
        transfers: Vec<(u32, Transfer)>,
        reply: impl Fn(Reply) + Send + 'static,
    ) {
        let mut inner = self.inner.lock();
        let request = inner.admission.submit(self.handle.origin.elapsed(), client, transfers);
        inner
            .requests
            .insert(request, Request { reply: Box::new(reply), allowance: Allowance::default() });
        self.act(&mut inner);
    }

    /// Takes in the next block.
    pub fn commit(self: &Arc<Self>, block: &Committed) {
        let census = wiring::census(&self.handle.ledger);
        self.drive(|admission, now| admission.commit(now, block, census));
    }

    /// Judges new transfers for ever, on the calling thread.
    pub fn run_checks(self: &Arc<Self>) -> ! {
        let (mut inner, cores) = (self.inner.lock(), self.handle.config.workers.get());
        loop {
            let (due, now) = (self.check_due(&inner.admission), self.handle.origin.elapsed());
            if due > now {
                inner.wakes_at = due;
                self.has_work.wait_for(&mut inner, due - now);
                inner.wakes_at = Duration::ZERO;
            } else if let Some(check) = inner.admission.take_check(CHECKED_AT_ONCE * cores) {
                let verdicts = MutexGuard::unlocked(&mut inner, || {
                    wiring::judge(
                        (&self.handle.ledger, &*self.handle.store.references()),
                        &check,
                        cores,
                    )
                });
                inner.admission.checked(self.handle.origin.elapsed(), check, verdicts);
                self.act(&mut inner);
            }
        }
    }

    fn check_due(&self, admission: &Admission) -> Duration {
        let collects_at = Duration::from_micros(self.handle.collects_at.load(Relaxed));
        admission.check_due(collects_at).unwrap_or(Duration::MAX)
    }

    fn act(self: &Arc<Self>, Inner { admission, requests, wakes_at }: &mut Inner) {
        if self.check_due(admission) < *wakes_at {
            self.has_work.notify_one();
        }
        let lookups = wiring::route(admission, |dispatch| match dispatch {
            Dispatch::Reply(request, reply) => (requests[&request].reply)(reply),
            Dispatch::Finished(request) => drop(requests.remove(&request)),
            Dispatch::Replica(input) => self.handle.inbox.push(Command::Input(input)),
            Dispatch::Confirm(tickets) => drop(self.doubted.send(tickets)),
        });
        if !lookups.is_empty() {
            self.runtime.spawn(self.clone().look_up(lookups));
        }
    }

    /// That of the request which waits for this payment, if any still does.
    fn allowance(&self, member: Member) -> Option<Allowance> {
        let inner = self.inner.lock();
        Some(inner.requests[&inner.admission.request_of(member)?].allowance.clone())
    }

    /// Reads only for requests that still wait, so the window bounds this work.
    async fn look_up(self: Arc<Self>, lookups: Lookups) {
        let mut places = Vec::new();
        for (member, order) in lookups.payments() {
            places.push(match self.allowance(member) {
                Some(allowance) => self.reader.find_payment(order, allowance).await,
                None => Err(ErrorCode::Undecided.because("the request has ended")),
            });
        }
        for repeats in self.drive(|admission, _| lookups.found(admission, places)) {
            if !self.look(|admission| repeats.is_wanted(admission)) {
                continue;
            }
            let block = self.reader.block(repeats.height).await;
            for unproved in self.drive(|admission, _| repeats.answer(admission, block)) {
                let proofs =
                    self.reader.prove_uses(unproved.sender, unproved.references.clone()).await;
                if let Ok(Some(proofs)) = &proofs {
                    self.reader.await_stored(proofs.header.height).await;
                }
                self.drive(|admission, _| unproved.answer(admission, proofs));
            }
        }
    }
}
