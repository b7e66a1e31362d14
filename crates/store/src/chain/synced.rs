//! Tells damage from a crash, by a mark of how far the chain was synced.
//!
//! The mark is written after each sync, and is synced itself only when it is made. So it may lag, but a crash can
//! take nothing that it names.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Epochs, Height};
use keyturn_crypto::Hash;

use super::headers::Headers;
use super::{ChainStore, Parts};
use crate::frame::Preamble;
use crate::small_files::Mark;

/// The furthest that each part of the chain has been durable.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Synced {
    pub headers: Height,
    /// Of those that a start executes. Bodies behind a hole do not show that the hole was ever filled.
    bodies_end: Height,
    pub committee: u32,
}

#[derive(Debug)]
pub(super) struct SyncMark {
    file: Mark<Synced>,
    at_start: Option<Synced>,
}

impl SyncMark {
    pub fn open(data: &Path, network: Hash) -> io::Result<Self> {
        let (file, at_start) =
            Mark::open(&data.join("synced.mark"), Preamble::new(*b"sync", network))?;
        Ok(Self { file, at_start })
    }

    pub fn at_start(&self) -> Synced {
        self.at_start.unwrap_or_default()
    }

    /// Release 0.2 kept no mark. The certificates of a later epoch then show how far it had got.
    /// They do not once this build has written, so the first mark is durable before that.
    pub fn infer_if_absent(&mut self, headers: &Headers, epochs: Epochs) -> io::Result<()> {
        if self.at_start.is_none() {
            let newest = headers.certified_epochs()?.pop().unwrap_or(0);
            let headers = epochs.start(newest).back(1);
            self.file
                .write_durably(self.at_start.insert(Synced { headers, ..Synced::default() }))?;
        }
        Ok(())
    }
}

impl Parts {
    /// All writes so far must be durable.
    pub(super) fn mark_synced(&self) -> io::Result<()> {
        let earlier = self.mark.at_start();
        let saved = [&self.snapshots, &self.increments].map(|it| it.heights().pop());
        let first = saved[0].max(saved[1]).unwrap_or_default().next();
        self.mark.file.write(&Synced {
            headers: self.headers.tip().max(earlier.headers),
            bodies_end: self
                .bodies
                .end_of_run(first)
                .min(self.bodies.highest_run().end)
                .max(earlier.bodies_end),
            committee: self.handovers.newest(),
        })
    }
}

impl ChainStore {
    /// The file that has lost headers which were durable, until they are back.
    pub fn file_that_lost_headers(&self) -> Option<PathBuf> {
        let (headers, synced) = (&self.0.headers, self.0.mark.at_start().headers);
        (headers.tip() < synced).then(|| headers.file_that_lacks(synced))
    }

    /// The epochs above the last that is held whose seals were durable.
    pub fn lost_epochs(&self) -> Range<u64> {
        self.0.headers.sealed.end()..self.0.epochs.of(self.0.mark.at_start().headers.next())
    }

    /// The file whose damage keeps a state of this height, or no state, from where it once was.
    pub fn file_that_holds_back(&self, state: Option<Height>) -> Option<PathBuf> {
        let Parts { headers, bodies, snapshots, key_files, mark, .. } = &*self.0;
        let set_aside =
            |from| Some(key_files.failed().unwrap_or(snapshots.cause_of_loss_from(from)?));
        // A node prunes only below a snapshot, so one that has neither has lost its snapshots.
        let has_lost_snapshots =
            self.applied_retention().is_some_and(|it| it.body_blocks.is_some())
                && snapshots.oldest_kept() == Height::GENESIS
                && !bodies.path(Height::GENESIS).exists();
        let lacking = |at| if has_lost_snapshots { snapshots.folder() } else { bodies.path(at) };
        self.file_that_lost_headers().or_else(|| match state.map(Height::next) {
            None if !snapshots.heights().is_empty() => None,
            None => set_aside(Height::GENESIS),
            Some(next) if next > headers.tip() || bodies.holds(next) => None,
            Some(next) => set_aside(next)
                .or_else(|| (next < mark.at_start().bodies_end).then(|| lacking(next))),
        })
    }
}
