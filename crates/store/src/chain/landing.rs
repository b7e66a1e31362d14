//! The body that counts as held while its staged write is still under way.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use keyturn_chain::{Body, Height};
use parking_lot::Mutex;

use crate::staging::Staging;

#[derive(Debug, Default)]
pub(super) struct Landing {
    /// Its height, or that of genesis. So a reader of another body waits for no lock.
    height: AtomicU64,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
enum State {
    #[default]
    Landed,
    Writing(Staging<Body>),
    /// A reader may meet the failure first, and the next sync must still fail.
    Failed(io::ErrorKind, String),
}

impl Landing {
    /// Any earlier one must have [finished](Self::finish).
    pub fn begin(&self, staging: Staging<Body>) {
        let mut state = self.state.lock();
        self.height.store(staging.key, SeqCst);
        *state = State::Writing(staging);
    }

    pub fn is_of(&self, height: Height) -> bool {
        height > Height::GENESIS && self.height.load(SeqCst) == height.0
    }

    /// Returns once `land` has put the body in its file, for this caller or another.
    pub fn finish(&self, land: impl FnOnce(Staging<Body>) -> io::Result<()>) -> io::Result<()> {
        let mut state = self.state.lock();
        *state = match std::mem::take(&mut *state) {
            State::Writing(staging) => match land(staging) {
                Ok(()) => State::Landed,
                Err(error) => State::Failed(error.kind(), error.to_string()),
            },
            ended => ended,
        };
        if let State::Failed(kind, cause) = &*state {
            return Err(io::Error::new(*kind, cause.clone()));
        }
        self.height.store(Height::GENESIS.0, SeqCst);
        Ok(())
    }
}
