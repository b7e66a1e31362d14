//! Which failed requests are made again, and for how long.

use std::error::Error;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{io, iter};

use object_store::client::{HttpError, HttpErrorKind};
use parking_lot::Mutex;
use rustix::io::Errno;

/// How the library starts to tell of a refusal. The status and the whole answer follow.
pub(crate) const REFUSAL: &str = "Server returned non-2xx status code: ";
/// Its words for a listing that was granted and did not arrive whole.
const BROKEN_LISTING: [&str; 2] = ["Error getting list response body", "Got invalid list response"];
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// A transfer that breaks is begun again at least so often, since the library may not have done that.
const LEAST_RESTARTS: u32 = 3;

/// What a failed request says of the store.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Failure {
    /// No connection came about.
    Unreachable,
    /// The answer ended early. A store that meets rot after it has sent the head can only tell of it so.
    Broken,
    /// It asks for a slower pace, or is too slow itself.
    Busy,
    /// An error inside the store. If it stays for one object, it may be rot.
    Faulty,
    /// The same request would get the same answer.
    Refused,
}

impl Failure {
    pub fn of(error: &(dyn Error + 'static)) -> Self {
        let causes = || iter::successors(Some(error), |&it| it.source());
        let root = causes().last().expect("there is the error itself").to_string();
        if let Some(status) = root.strip_prefix(REFUSAL).and_then(|it| it.get(..3)) {
            return match status {
                "408" | "429" | "502" | "503" | "504" => Self::Busy,
                "500" => Self::Faulty,
                _ => Self::Refused,
            };
        }
        if let Some(http) = causes().find_map(|it| it.downcast_ref::<HttpError>()) {
            return match http.kind() {
                HttpErrorKind::Connect => Self::Unreachable,
                HttpErrorKind::Timeout => Self::Busy,
                HttpErrorKind::InvalidRequest => Self::Refused,
                _ => Self::Broken,
            };
        }
        match causes().find_map(|it| Errno::from_io_error(it.downcast_ref::<io::Error>()?)) {
            Some(Errno::IO) => Self::Faulty,
            Some(Errno::STALE | Errno::TIMEDOUT | Errno::AGAIN | Errno::NOTCONN) => Self::Busy,
            _ if BROKEN_LISTING.iter().any(|it| error.to_string().contains(it)) => Self::Broken,
            _ => Self::Refused,
        }
    }

    /// Whether it says nothing of the object.
    pub fn is_passing(self) -> bool {
        matches!(self, Self::Unreachable | Self::Busy)
    }
}

#[derive(Debug)]
pub(crate) struct Repeats {
    /// How long after its first failure a request is still made again.
    limit: Duration,
    /// A store that was never reached is more likely misnamed than away.
    was_reached: AtomicBool,
    /// Hundreds of requests may be waiting, so for a while after this each gets one try.
    given_up_at: Mutex<Option<Instant>>,
}

impl Repeats {
    pub fn within(limit: Duration) -> Self {
        Self { limit, was_reached: false.into(), given_up_at: Mutex::default() }
    }

    pub async fn of<T, E: Error + 'static, F: Future<Output = Result<T, E>>>(
        &self,
        request: impl Fn() -> F,
    ) -> Result<T, E> {
        let (mut failed_at, mut pause, mut restarts) = (None, FIRST_PAUSE, 0);
        loop {
            let result = request().await;
            let failure = result.as_ref().err().map(|error| Failure::of(error));
            self.was_reached.fetch_or(failure != Some(Failure::Unreachable), Relaxed);
            match failure {
                None | Some(Failure::Refused) => return result,
                Some(Failure::Unreachable) if !self.was_reached.load(Relaxed) => return result,
                Some(Failure::Broken) if restarts < LEAST_RESTARTS => restarts += 1,
                _ if self.gives_up(*failed_at.get_or_insert_with(Instant::now)) => return result,
                _ => {}
            }
            tokio::time::sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    fn gives_up(&self, failed_at: Instant) -> bool {
        let given_up_at = &mut *self.given_up_at.lock();
        if failed_at.elapsed() >= self.limit {
            *given_up_at = Some(Instant::now());
            return true;
        }
        given_up_at.is_some_and(|at| at.elapsed() < self.limit)
    }
}
