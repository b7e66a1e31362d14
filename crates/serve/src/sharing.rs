//! How requests share a server's threads and its link (journal/serving.md).

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{Method, Uri};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until};

/// An answer up to this long never queues behind longer ones.
const SHORT_BYTES: usize = 16 << 10;
/// How far ahead of its rate a queue may send. Timers are too coarse for less.
const BURST: Duration = Duration::from_millis(20);

/// What a request is for. It waits only for others of its class.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Class {
    Payment,
    /// A header or a certificate, without which a receipt proves nothing.
    Proof,
    Read,
    /// A read of a connection that has made many since it last paid. The server finds those itself.
    ManyReads,
}

impl Class {
    const ALL: [Self; 4] = [Self::Payment, Self::Proof, Self::Read, Self::ManyReads];

    /// How many may start before all other waiting tasks have run. An evicted connection keeps its
    /// answers until its task has run.
    pub(crate) fn starts_a_round(self) -> usize {
        match self {
            Self::Payment => 128,
            Self::Proof | Self::Read | Self::ManyReads => 16,
        }
    }
}

/// Lets only so many requests of each class start at once.
pub(crate) struct Starts([Arc<Semaphore>; 4]);

impl Starts {
    pub fn new(most: impl Fn(Class) -> usize) -> Self {
        Self(Class::ALL.map(|class| Semaphore::new(most(class)).into()))
    }

    pub async fn take(&self, class: Class) -> OwnedSemaphorePermit {
        self.0[class as usize].clone().acquire_owned().await.expect("it is never closed")
    }
}

/// The rules of one server. By default every request counts as a payment.
pub struct Sharing {
    pub classify: fn(&Method, &Uri) -> Class,
    /// The rate of all answers together, but for those to payments.
    pub mbit_s: NonZeroU32,
}

impl Default for Sharing {
    fn default() -> Self {
        Self { classify: |_, _| Class::Payment, mbit_s: NonZeroU32::MAX }
    }
}

/// Where an answer's bytes wait for the link.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Queue {
    Certificates,
    Short,
    Long,
}

impl Queue {
    /// `None` for an answer that never waits.
    pub fn of(class: Class, bytes: usize) -> Option<Self> {
        match class {
            Class::Payment => None,
            _ if bytes <= SHORT_BYTES => Some(Self::Short),
            Class::Proof => Some(Self::Certificates),
            Class::Read | Class::ManyReads => Some(Self::Long),
        }
    }
}

/// Divides a rate equally among the queues that have bytes waiting.
pub(crate) struct Pace {
    mbit_s: NonZeroU32,
    /// When each queue will have earned all that it has sent.
    earned_at: Mutex<[Instant; 3]>,
    /// Only the first of a queue takes its bytes from the rate, so clients who hang up leave no debt.
    firsts: [tokio::sync::Mutex<()>; 3],
}

impl Pace {
    pub fn new(mbit_s: NonZeroU32) -> Self {
        Self { mbit_s, earned_at: Mutex::new([Instant::now(); 3]), firsts: Default::default() }
    }

    /// Takes `bytes` from the rate if they may go at once, and says whether it did.
    pub fn try_send(&self, queue: Queue, bytes: usize) -> bool {
        self.firsts[queue as usize].try_lock().is_ok_and(|_| self.spend(queue, bytes).is_ok())
    }

    /// Waits until `bytes` may go.
    pub async fn send(&self, queue: Queue, bytes: usize) {
        let _first = self.firsts[queue as usize].lock().await;
        while let Err(due) = self.spend(queue, bytes) {
            sleep_until(due).await;
        }
    }

    fn spend(&self, queue: Queue, bytes: usize) -> Result<(), Instant> {
        let (mut earned_at, now) = (self.earned_at.lock(), Instant::now());
        let own = earned_at[queue as usize];
        if own > now + BURST {
            return Err(own - BURST);
        }
        let busy = earned_at.iter().filter(|at| **at > now).count() + usize::from(own <= now);
        let nanos = (busy * bytes) as u64 * 8000 / u64::from(self.mbit_s.get());
        earned_at[queue as usize] = own.max(now) + Duration::from_nanos(nanos);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;

    /// The megabytes that each crowd of senders gets through a link of 10 MB/s in ten seconds.
    async fn carried(crowds: &[(Queue, usize, usize)]) -> Vec<usize> {
        let pace = Pace::new(NonZeroU32::new(80).unwrap());
        let crowd = async |&(queue, senders, bytes): &(Queue, usize, usize)| {
            let sent = Cell::new(0);
            let sender = async |_| {
                loop {
                    pace.send(queue, bytes).await;
                    sent.set(sent.get() + bytes);
                }
            };
            let all = join_all((0..senders).map(sender));
            tokio::time::timeout(Duration::from_secs(10), all).await.unwrap_err();
            (sent.get() + 500_000) / 1_000_000
        };
        join_all(crowds.iter().map(crowd)).await
    }

    #[tokio::test(start_paused = true)]
    async fn busy_queues_get_equal_parts_of_the_rate_however_many_wait_in_each() {
        assert_eq!(carried(&[(Queue::Long, 100, 64_000)]).await, [100]);
        assert_eq!(carried(&[(Queue::Long, 100, 64_000), (Queue::Short, 1, 900)]).await, [50, 50]);
    }
}
