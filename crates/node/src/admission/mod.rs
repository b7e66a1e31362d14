//! The shell around [`keyturn_protocol::admission`]: its clock, its checks and its look-ups.

mod lookup;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keyturn_api::{ApiError, Progress};
use keyturn_chain::Transfer;
use keyturn_ledger::Bundle;
pub use keyturn_protocol::admission::Client;
use keyturn_protocol::admission::{Admission, Census, Output, RequestId};
use keyturn_protocol::executor::Committed;
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::lookup::Lookups;
use crate::Handle;
use crate::reader::Reader;

/// The most signatures in one check, which is how long the first of them waits to be offered.
const CHECKED_AT_ONCE: usize = 512;

type Reply = Box<dyn Fn(Progress) + Send>;

pub struct AdmissionShell {
    handle: Handle,
    reader: Reader,
    origin: Instant,
    inner: Mutex<Inner>,
    has_unchecked: Notify,
}

struct Inner {
    admission: Admission,
    replies: HashMap<RequestId, Reply>,
}

impl AdmissionShell {
    pub fn new(handle: Handle, reader: Reader) -> Self {
        let inner = Inner { admission: Admission::new(&handle.genesis), replies: HashMap::new() };
        let (origin, has_unchecked) = (Instant::now(), Notify::new());
        Self { handle, reader, origin, inner: Mutex::new(inner), has_unchecked }
    }

    pub fn look<T>(&self, look: impl FnOnce(&Admission) -> T) -> T {
        look(&self.inner.lock().admission)
    }

    /// Calls the machine with the time, and does what it then asks for.
    pub fn drive(self: &Arc<Self>, call: impl FnOnce(&mut Admission, Duration)) {
        let mut inner = self.inner.lock();
        call(&mut inner.admission, self.origin.elapsed());
        self.act(&mut inner);
    }

    /// Takes as many of `transfers` as fit. `reply` gets one result for each, and is then dropped.
    pub fn submit(
        self: &Arc<Self>,
        client: Client,
        transfers: Vec<(u32, Transfer)>,
        reply: impl Fn(Progress) + Send + 'static,
    ) {
        let mut inner = self.inner.lock();
        let request = inner.admission.submit(self.origin.elapsed(), client, transfers);
        inner.replies.insert(request, Box::new(reply));
        self.act(&mut inner);
        self.has_unchecked.notify_one();
    }

    /// Takes in the next block, with the time from when it was due to its commit, if that is known.
    pub fn commit(self: &Arc<Self>, block: &Committed, delay: Option<Duration>) {
        let census = self.reader.ledger(|ledger| Census::of(&ledger.state)).ok();
        self.drive(|admission, now| admission.commit(now, block, delay, census));
        self.has_unchecked.notify_one();
    }

    /// Judges new transfers for ever. It uses one thread at most, and all that arrives during one
    /// check shares the next, so checks get cheaper as the load grows.
    pub async fn admit(self: Arc<Self>) {
        loop {
            let Some(check) = self.inner.lock().admission.take_check(CHECKED_AT_ONCE) else {
                self.has_unchecked.notified().await;
                continue;
            };
            let reader = self.reader.clone();
            let run = tokio::task::spawn_blocking(move || {
                let admitting = reader.ledger(|ledger| ledger.state.admit_many(&check.transfers));
                let verdicts: Result<_, ApiError> =
                    admitting.map(|it| it.verify_members(&check.transfers));
                (check, verdicts)
            });
            let (check, verdicts) = run.await.expect("checking a transfer does not panic");
            self.drive(|admission, now| admission.checked(now, check, verdicts));
        }
    }

    fn act(self: &Arc<Self>, Inner { admission, replies }: &mut Inner) {
        let mut lookups = Lookups::default();
        for output in admission.take_outputs() {
            match output {
                Output::Reply(request, progress) => replies[&request](progress),
                Output::Finished(request) => drop(replies.remove(&request)),
                Output::Offer { transfers, again } => {
                    self.handle.offer(Bundle { controls: Vec::new(), transfers }, again);
                }
                Output::Repeat(member, place) => {
                    lookups.repeat(member, place.height, place.position)
                }
                Output::Expired(member, id, error) => lookups.expired(member, id, error),
            }
        }
        if !lookups.is_empty() {
            tokio::spawn(lookups.run(self.clone()));
        }
    }
}
