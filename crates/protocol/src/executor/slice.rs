//! The signatures that the executor hands to the verifier, a stage of its own.

use keyturn_ledger::{Verdicts, Verifying};

/// A few milliseconds of verifying for each core. The executor gives out at most one for each core,
/// and needs their results in that order. No execution or commit waits behind a slice.
#[derive(Debug)]
pub struct Slice {
    pub(super) parts: Vec<Verifying>,
    pub(super) cores: usize,
}

#[derive(Debug)]
pub struct VerifiedSlice(pub(super) Vec<Verdicts>);

impl Slice {
    pub fn run(self) -> VerifiedSlice {
        VerifiedSlice(self.parts.into_iter().map(|part| part.run(self.cores)).collect())
    }
}
