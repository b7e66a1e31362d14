//! A node's anchor. Every node writes it in the same block, so a home that cannot be written must
//! not stop the node then. The handover itself is in the data directory.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use keyturn_chain::TrustAnchor;
use keyturn_files::{AnchorError, AnchorFile};
use parking_lot::Mutex;

use super::ChainStore;

#[derive(Debug)]
pub(super) struct Anchor {
    pub file: AnchorFile,
    /// The newest that could not be written.
    owed: Mutex<Option<TrustAnchor>>,
    has_failed: AtomicBool,
}

impl Anchor {
    pub fn new(file: AnchorFile) -> Self {
        Self { file, owed: Mutex::default(), has_failed: AtomicBool::default() }
    }

    /// Fails only if the file remembers another history.
    pub fn advance(&self, anchor: &TrustAnchor) -> Result<(), AnchorError> {
        let mut owed = self.owed.lock();
        *owed = match self.file.advance(anchor, |_| true) {
            Ok(_) => None,
            Err(conflict @ AnchorError::Conflict { .. }) => return Err(conflict),
            Err(error) => {
                tracing::warn!(%error, "the anchor is written once the home allows it");
                Some(anchor.clone())
            }
        };
        Ok(())
    }
}

impl ChainStore {
    /// Writes the anchor if it is overdue, or else tries whether it could.
    pub fn check_home(&self) -> Result<(), AnchorError> {
        let Anchor { file, owed, has_failed } = &self.0.anchor;
        let mut owed = owed.lock();
        let checked = match &*owed {
            Some(anchor) => file.advance(anchor, |_| true).map(drop),
            None => file.probe(),
        };
        has_failed.store(checked.is_err(), Relaxed);
        checked.map(|()| *owed = None)
    }

    /// As [`Self::check_home`] last found it.
    pub fn is_home_unwritable(&self) -> bool {
        self.0.anchor.has_failed.load(Relaxed)
    }
}
