//! The limits on reads from the archive. They have their own threads and queue, so that a client
//! which reads history delays no payment, and a store that hangs delays no read from the disk.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keyturn_api::{ApiError, ErrorCode};
use keyturn_archive::{Traffic, is_cold, is_loss};
use tokio::runtime::{self, Runtime};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::Reader;
use super::past::Past;
use crate::priority::Priority;

/// Each holds at most 16 MB of fetched bodies, or one that is longer.
const THREADS: usize = 8;
/// How many of those threads one connection may use at once.
pub const CLIENT_READS: usize = 4;
/// With this many running or waiting, the next is told that the node is busy.
const QUEUE: usize = 256;
/// How long a read that has met damage waits to learn whether that can be mended.
const MENDING_WAIT: Duration = Duration::from_secs(5);
const MENDING_POLL: Duration = Duration::from_millis(50);
/// A read is given up once the store has given nothing for this long. Its requests and their repeats
/// could take minutes, and clients wait for 40 s.
const SILENCE: Duration = Duration::from_secs(30);
const SILENCE_POLL: Duration = Duration::from_millis(250);

pub struct OldReads {
    /// Only its blocking pool is used, and only `drop` takes it.
    threads: Option<Runtime>,
    free_threads: Arc<Semaphore>,
    queue: Semaphore,
}

impl OldReads {
    pub fn new() -> io::Result<Self> {
        let threads = runtime::Builder::new_current_thread()
            .max_blocking_threads(THREADS)
            .thread_name("api-archive")
            .on_thread_start(|| Priority::Low.apply_to_this_thread())
            .build()?;
        let (free_threads, queue) = (Semaphore::new(THREADS).into(), Semaphore::new(QUEUE));
        Ok(Self { threads: Some(threads), free_threads, queue })
    }
}

impl Drop for OldReads {
    fn drop(&mut self) {
        self.threads.take().expect("it is dropped once").shutdown_background();
    }
}

/// Returns once nothing was read from the store for [`SILENCE`].
async fn silence(traffic: &Traffic) {
    let (mut read, mut since) = (traffic.read_bytes.load(Relaxed), Instant::now());
    while since.elapsed() < SILENCE {
        tokio::time::sleep(SILENCE_POLL).await;
        if std::mem::replace(&mut read, traffic.read_bytes.load(Relaxed)) != read {
            since = Instant::now();
        }
    }
}

impl Reader {
    /// `held`, unless that says that the disk lacks the data and the node has an archive.
    pub async fn or_from_archive<T: Send + 'static>(
        &self,
        held: Result<T, ApiError>,
        read: impl FnOnce(Past<'_>) -> io::Result<T> + Send + 'static,
    ) -> Result<T, ApiError> {
        let (old, node) = (&self.shared.old, &self.shared.handle);
        let (lacks, state) = match (held, node.archive.clone()) {
            (Err(error), Some(state)) if error.code == ErrorCode::Pruned => (error, state),
            (held, _) => return held,
        };
        let busy = |why: &str| ErrorCode::Busy.because(format!("{why}; try again, or ask another"));
        let _place = old.queue.try_acquire().map_err(|_| busy("too many reads of old history"))?;
        let archive = Arc::clone(&state);
        let reading = async {
            let _turn = self.turn.archive.acquire().await;
            // The permit goes with the work, so that clients who hang up leave no queue behind.
            let (permit, store) =
                (old.free_threads.clone().acquire_owned().await, node.store.clone());
            let result =
                old.threads.as_ref().expect("it is not dropped").spawn_blocking(move || {
                    let _permit = permit;
                    let read = Past::new(&store, &archive).and_then(read);
                    read.map_err(|error| (error, archive.reconciler().damaged()))
                });
            result.await
        };
        let result = tokio::select! {
            result = reading => result,
            () = silence(&state.traffic) => Ok(Err((io::ErrorKind::TimedOut.into(), Vec::new()))),
        };
        let (error, suspects) = match result {
            Ok(Ok(found)) => return Ok(found),
            Ok(Err(failed)) => failed,
            Err(error) => (io::Error::other(error), Vec::new()),
        };
        tracing::debug!(%error, "a read from the archive failed");
        if is_cold(&error) {
            let why = "its archive has that in cold storage, which its operator must restore first";
            return Err(lacks.code.because(format!("{}: {why}", lacks.message)));
        } else if !is_loss(&error) {
            return Err(busy("this node cannot reach its archive"));
        }
        // Until a job has tried to mend the damage, the node cannot say that it lacks that.
        let deadline = Instant::now() + MENDING_WAIT;
        let is_yet_to_try = || state.reconciler().damaged().iter().any(|it| suspects.contains(it));
        while is_yet_to_try() && Instant::now() < deadline {
            tokio::time::sleep(MENDING_POLL).await;
        }
        Err(match suspects.iter().all(|&span| state.reconciler().is_beyond_mending(span)) {
            true => lacks.code.because(format!("{}: its archive cannot say", lacks.message)),
            false => busy("this node is mending its archive"),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_stores_silence_counts_from_its_last_byte() {
        for last_byte in [0, 1, 29].map(Duration::from_secs) {
            let (traffic, began) = (Traffic::default(), Instant::now());
            tokio::join!(biased; silence(&traffic), async {
                tokio::time::sleep(last_byte).await;
                traffic.read_bytes.fetch_add(1, Relaxed);
            });
            let silent = began.elapsed() - last_byte;
            assert!((SILENCE..=SILENCE + SILENCE_POLL).contains(&silent), "{silent:?}");
        }
    }
}
