//! Threads for slow reads, on which a light read passes the heavy ones that wait.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::{Semaphore, oneshot};

use crate::priority::Priority;

/// About how many entries or references a read takes from the disk.
#[derive(Debug, Clone, Copy)]
pub struct Effort(pub usize);

impl Effort {
    pub const LEAST: Self = Self(1);
    /// A full page of a statement, or whole bodies.
    pub const MOST: Self = Self(1000);

    /// For how long later reads of no effort may pass it. After that none does, so it cannot starve.
    fn deference(self) -> Duration {
        Duration::from_millis(2) * self.0.min(Self::MOST.0) as u32
    }
}

/// When a job is due, and a number that tells it from others.
type Key = (Instant, u64);

pub struct ReadQueue {
    jobs: Mutex<BTreeMap<Key, Box<dyn FnOnce() + Send>>>,
    has_jobs: Condvar,
    /// The places among the jobs for pages that seem short, and for the others.
    pages: [Semaphore; 2],
}

/// Takes a job back once nobody waits for it, so that clients who hang up leave no queue behind.
struct Queued<'a>(&'a ReadQueue, Key);

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        let _job = self.0.jobs.lock().remove(&self.1);
    }
}

impl ReadQueue {
    fn new(threads: usize) -> Self {
        // The one more has a page ready when a thread comes free.
        let pages = [(); 2].map(|()| Semaphore::new(threads + 1));
        Self { jobs: Mutex::default(), has_jobs: Condvar::new(), pages }
    }

    /// Its threads run for as long as the process does.
    pub fn start(name: &str, threads: usize, priority: Priority) -> io::Result<Arc<Self>> {
        let queue = Arc::new(Self::new(threads));
        for own in std::iter::repeat_n(queue.clone(), threads) {
            std::thread::Builder::new().name(name.to_owned()).spawn(move || own.work(priority))?;
        }
        Ok(queue)
    }

    fn work(&self, priority: Priority) {
        priority.apply_to_this_thread();
        let mut jobs = self.jobs.lock();
        loop {
            match jobs.pop_first() {
                Some((_, job)) => MutexGuard::unlocked(&mut jobs, job),
                None => self.has_jobs.wait(&mut jobs),
            }
        }
    }

    /// As [`Self::run`], for a page of a statement. One block can make a page far longer than its
    /// `effort`, so only a few are among the jobs at a time, and no other read waits for more.
    pub async fn run_page<T: Send + 'static>(
        &self,
        effort: Effort,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let _place = self.pages[usize::from(effort.0 > Effort::MOST.0 / 10)].acquire().await;
        self.run(effort, work).await
    }

    pub async fn run<T: Send + 'static>(
        &self,
        effort: Effort,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (done, result) = oneshot::channel();
        let queued = Queued(self, (Instant::now() + effort.deference(), rand::random()));
        self.jobs.lock().insert(queued.1, Box::new(move || drop(done.send(work()))));
        self.has_jobs.notify_one();
        result.await.expect("a panic stops the process")
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use futures_util::future::join_all;

    use super::*;

    #[test]
    fn few_pages_stand_before_another_read_however_many_wait() {
        let queue = ReadQueue::new(2);
        let mut pages = join_all((0..25).map(|_| queue.run_page(Effort::LEAST, || ())));
        (&mut pages).now_or_never();
        assert_eq!(queue.jobs.lock().len(), 3);
    }

    #[test]
    fn a_light_read_passes_heavy_ones_and_an_abandoned_one_never_runs() {
        let (queue, ran) = (ReadQueue::new(1), Arc::new(Mutex::new(Vec::new())));
        let read = |(number, effort)| {
            let ran = ran.clone();
            queue.run(effort, move || ran.lock().push(number))
        };
        read((9, Effort::LEAST)).now_or_never();
        let mut reads = join_all((0..).zip([Effort::MOST, Effort::LEAST]).map(read));
        (&mut reads).now_or_never();
        let jobs = std::mem::take(&mut *queue.jobs.lock());
        jobs.into_values().for_each(|job| job());
        assert_eq!(*ran.lock(), [1, 0]);
    }
}
