//! The work that the executor hands to the verifier, a stage of its own.

use std::sync::Arc;

use keyturn_crypto::Hash;
use keyturn_ledger::{Answer, Query, Verdicts, Verifying};
use keyturn_storage::ReferenceLog;

use super::fetch::{BodySlice, HashedSlice};
use super::forwarded::{PassedSlice, VerifiedPasses};

/// Slices may run side by side and end in any order. No execution or commit waits behind one.
#[derive(Debug)]
pub enum Slice {
    Transfers(TransferSlice),
    Passes(Box<PassedSlice>),
    Body(BodySlice),
}

#[derive(Debug)]
pub enum VerifiedSlice {
    Transfers(VerifiedTransfers),
    Passes(VerifiedPasses),
    Body(Box<HashedSlice>),
}

impl Slice {
    /// Of the slices that wait for a core, the one with the lowest rank should go first. Look-ups are
    /// the last step of their batches, so they do not wait for the signatures of others.
    pub fn rank(&self) -> impl Ord + use<> {
        match self {
            Self::Transfers(it) => (it.need, it.queries.is_empty(), it.number),
            Self::Passes(_) => (Need::Passed, true, 0),
            Self::Body(it) => (Need::History, true, it.number),
        }
    }

    pub fn run(self) -> VerifiedSlice {
        match self {
            Self::Transfers(slice) => VerifiedSlice::Transfers(slice.run()),
            Self::Passes(slice) => VerifiedSlice::Passes(slice.run()),
            Self::Body(slice) => VerifiedSlice::Body(slice.run().into()),
        }
    }
}

/// Signatures and look-ups: a few milliseconds of work for one core.
#[derive(Debug)]
pub struct TransferSlice {
    pub(super) number: u64,
    pub(super) need: Need,
    pub(super) parts: Vec<Verifying>,
    /// Each with the hash of its batch.
    pub(super) queries: Vec<(Hash, Query)>,
    pub(super) log: Arc<dyn ReferenceLog>,
}

/// How soon a slice is needed. The soonest sorts first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    /// A draft or a vote waits for it.
    Now,
    /// A tick of this node's lane may be near.
    Passed,
    /// A block will probably name its batches.
    Ahead,
    /// It is a committed block's.
    History,
}

#[derive(Debug)]
pub struct VerifiedTransfers {
    pub(super) number: u64,
    pub(super) parts: Vec<Verdicts>,
    /// `None` where the index could not tell.
    pub(super) answers: Vec<(Hash, Option<Answer>)>,
}

impl TransferSlice {
    fn run(self) -> VerifiedTransfers {
        let answer = |(batch, query)| (batch, self.log.answer(query));
        VerifiedTransfers {
            number: self.number,
            answers: self.queries.into_iter().map(answer).collect(),
            parts: self.parts.into_iter().map(Verifying::run_here).collect(),
        }
    }
}
