//! Work that the executor hands to a background thread.

use std::{fmt, io};

/// It may run on any thread. One that is dropped costs only time.
pub struct Job {
    purpose: &'static str,
    work: Box<dyn FnOnce() -> io::Result<()> + Send>,
}

impl Job {
    pub(crate) fn new(
        purpose: &'static str,
        work: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> Self {
        Self { purpose, work: Box::new(work) }
    }

    pub fn run(self) -> io::Result<()> {
        (self.work)()
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Job").field(&self.purpose).finish()
    }
}
