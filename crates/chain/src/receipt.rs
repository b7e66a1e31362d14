//! Receipts.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::Hash;

use crate::{Contents, Header, Outcome, Rejection, Transfer};

/// A transfer and its outcome, tied to a header. Evidence for that header, which all receipts of
/// the block share, completes the proof.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub transfer: Transfer,
    pub outcome: Outcome,
    pub position: u32,
    pub path: Vec<Hash>,
    pub contents: Contents,
    pub header: Header,
}

impl Receipt {
    /// Checks that the receipt's own header commits to the transfer and its outcome.
    pub fn check_inclusion(&self) -> Result<(), Rejection> {
        self.contents.check(&self.header)?;
        self.contents.transfers.check(&(&self.transfer, self.outcome), self.position, &self.path)
    }
}
