//! The signatures and look-ups that the executor hands to the verifier, a stage of its own.

use std::sync::Arc;

use keyturn_crypto::Hash;
use keyturn_ledger::{Answer, Query, Verdicts, Verifying};
use keyturn_storage::ReferenceLog;

/// A few milliseconds of verifying for each core. The executor gives out at most one for each core,
/// and needs their results in that order. No execution or commit waits behind a slice.
#[derive(Debug)]
pub struct Slice {
    pub(super) parts: Vec<Verifying>,
    pub(super) cores: usize,
    /// Each with the hash of its batch.
    pub(super) queries: Vec<(Hash, Query)>,
    pub(super) log: Arc<dyn ReferenceLog>,
}

#[derive(Debug)]
pub struct VerifiedSlice {
    pub(super) parts: Vec<Verdicts>,
    /// `None` where the index could not tell.
    pub(super) answers: Vec<(Hash, Option<Answer>)>,
}

impl Slice {
    pub fn run(self) -> VerifiedSlice {
        let answer = |(batch, query)| (batch, self.log.answer(query));
        VerifiedSlice {
            answers: self.queries.into_iter().map(answer).collect(),
            parts: self.parts.into_iter().map(|part| part.run(self.cores)).collect(),
        }
    }
}
