//! Waits out a disk that fails its reads for a few seconds, as shared storage does in a failover.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::io::Errno;

const PATIENCE: Duration = Duration::from_secs(6);
const PAUSE: Duration = Duration::from_millis(250);

/// The files whose last failure outlasted the patience. Bad sectors come in runs, so those get none.
static GIVEN_UP: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

/// Repeats a read of the file at `path` while it fails in a way that may pass.
pub(crate) fn patiently(path: &Path, mut read: impl FnMut() -> io::Result<()>) -> io::Result<()> {
    let (mut result, mut failed_at) = (read(), None);
    while result.as_ref().is_err_and(may_pass) && !GIVEN_UP.lock().contains(path) {
        if failed_at.get_or_insert_with(Instant::now).elapsed() >= PATIENCE {
            GIVEN_UP.lock().insert(path.to_owned());
        }
        std::thread::sleep(PAUSE);
        result = read();
    }
    result
}

/// The error has lost its number on the way, and kept only its kind.
fn may_pass(error: &io::Error) -> bool {
    [Errno::IO, Errno::STALE, Errno::TIMEDOUT, Errno::NOMEM]
        .map(Errno::kind)
        .contains(&error.kind())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a read succeeds that first fails so often, and how many tries it has had.
    fn tried(path: &str, failure: Errno, failures: u32) -> (bool, u32) {
        let mut tries = 0;
        let read = || {
            tries += 1;
            if tries > failures { Ok(()) } else { Err(failure.kind().into()) }
        };
        (patiently(path.as_ref(), read).is_ok(), tries)
    }

    #[test]
    fn a_failure_that_may_pass_is_waited_for_once_in_each_file() {
        assert_eq!(tried("a", Errno::IO, 3), (true, 4));
        assert_eq!(tried("a", Errno::ISDIR, 3), (false, 1));
        assert!(!tried("a", Errno::IO, u32::MAX).0);
        assert_eq!([tried("a", Errno::IO, 3), tried("b", Errno::IO, 3)], [(false, 1), (true, 4)]);
    }
}
