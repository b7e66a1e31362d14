//! The part of the past that a node has skipped, and has yet to check.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::merkle::Frontier;
use keyturn_chain::{Checkpoint, Committee, Handover, HeaderRun};
use keyturn_crypto::Hash;

/// Epochs whose headers a store lacks. It is filled from the top, so that hashes tie each epoch to
/// the tip. Until it closes, the store also hides all that it holds below it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Gap {
    pub epochs: Range<u64>,
    /// The hash of the gap's last block.
    pub last_hash: Hash,
    /// The committee of the epoch after the gap. Only the handovers after its own are held.
    pub committee: Arc<Committee>,
    /// The tree of epochs where the node skipped to. Without it no header can be added, since each
    /// commits to that tree, until the gap is closed.
    pub sealed: Option<Frontier>,
    /// The store's tip before each skip. The past must include these blocks.
    pub earlier_tips: Vec<Checkpoint>,
}

/// Checked epochs of one committee, of which the first is a gap's last.
#[derive(Debug, Clone)]
pub struct PastEpochs {
    pub committee: Arc<Committee>,
    /// The handover from `committee`, if that is not the gap's.
    pub handover: Option<Handover>,
    /// Falling, with each one's root. There is at least one.
    pub runs: Vec<(Arc<HeaderRun>, Hash)>,
}

impl Gap {
    /// Whether `past` continues the held epochs. It does not if the node has skipped again.
    pub fn ends_with(&self, past: &PastEpochs) -> bool {
        past.runs[0].0.epoch + 1 == self.epochs.end
    }

    /// What is left of it without `past`, if anything.
    pub fn without(&self, past: &PastEpochs) -> Option<Self> {
        let (lowest, _) = past.runs.last().expect("there is an epoch");
        let (epochs, committee) = (self.epochs.start..lowest.epoch, Arc::clone(&past.committee));
        let rest = Self { epochs, last_hash: lowest.parent, committee, ..self.clone() };
        (!rest.epochs.is_empty()).then_some(rest)
    }
}

/// Fills a store's gap, on any thread.
pub trait GapWriter: Send {
    /// Adds the epochs if the gap [ends with](Gap::ends_with) them. A crash may undo that.
    fn fill(&mut self, past: &PastEpochs) -> io::Result<()>;
}
