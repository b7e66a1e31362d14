//! The shell around [`keyturn_protocol::admission`]: its clock, its checks and its look-ups.

mod lookup;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keyturn_chain::Transfer;
use keyturn_ledger::Bundle;
pub use keyturn_protocol::admission::Client;
use keyturn_protocol::admission::{Admission, Census, Output, Reply, RequestId};
use keyturn_protocol::executor::Committed;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime;

use self::lookup::Lookups;
use crate::Handle;
use crate::reader::Reader;

/// The most signatures in one check, which is how long the first of them waits to be offered.
const CHECKED_AT_ONCE: usize = 512;

type Replier = Box<dyn Fn(Reply) + Send>;

pub struct AdmissionShell {
    handle: Handle,
    reader: Reader,
    /// That of the API's thread, on which look-ups run.
    runtime: runtime::Handle,
    inner: Mutex<Inner>,
    has_work: Condvar,
}

struct Inner {
    admission: Admission,
    replies: HashMap<RequestId, Replier>,
    /// When the checking thread looks next by itself.
    wakes_at: Duration,
}

impl AdmissionShell {
    pub fn new(handle: Handle, reader: Reader, runtime: runtime::Handle) -> Self {
        let admission = Admission::new(&handle.genesis);
        let inner = Inner { admission, replies: HashMap::new(), wakes_at: Duration::ZERO };
        Self { handle, reader, runtime, inner: Mutex::new(inner), has_work: Condvar::new() }
    }

    pub fn look<T>(&self, look: impl FnOnce(&Admission) -> T) -> T {
        look(&self.inner.lock().admission)
    }

    /// Calls the machine with the time, and does what it then asks for.
    pub fn drive(self: &Arc<Self>, call: impl FnOnce(&mut Admission, Duration)) {
        let mut inner = self.inner.lock();
        call(&mut inner.admission, self.handle.origin.elapsed());
        self.act(&mut inner);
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
        inner.replies.insert(request, Box::new(reply));
        self.act(&mut inner);
    }

    /// Takes in the next block.
    pub fn commit(self: &Arc<Self>, block: &Committed) {
        let census = self.reader.ledger(|ledger| Census::of(&ledger.state)).ok();
        self.drive(|admission, now| admission.commit(now, block, census));
    }

    /// Judges new transfers for ever, on the calling thread.
    pub fn run_checks(self: &Arc<Self>) -> ! {
        let mut inner = self.inner.lock();
        loop {
            let (due, now) = (self.check_due(&inner.admission), self.handle.origin.elapsed());
            if due > now {
                inner.wakes_at = due;
                self.has_work.wait_for(&mut inner, due - now);
                inner.wakes_at = Duration::ZERO;
            } else if let Some(check) = inner.admission.take_check(CHECKED_AT_ONCE) {
                let verdicts = MutexGuard::unlocked(&mut inner, || {
                    let admitting =
                        self.reader.ledger(|it| it.state.admit_many(&check.transfers))?;
                    Ok(admitting.verify_members(&check.transfers))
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

    fn act(self: &Arc<Self>, Inner { admission, replies, wakes_at }: &mut Inner) {
        if self.check_due(admission) < *wakes_at {
            self.has_work.notify_one();
        }
        let mut lookups = Lookups::default();
        for output in admission.take_outputs() {
            match output {
                Output::Reply(request, reply) => replies[&request](reply),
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
            self.runtime.spawn(lookups.run(self.clone()));
        }
    }
}
