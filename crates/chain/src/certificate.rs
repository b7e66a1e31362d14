//! Certificates: one statement, signed by more than two thirds.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::Signatures;

use crate::{Statement, ValidatorId, Vote};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub statement: Statement,
    /// One entry a signer, in rising order of id.
    pub signers: Vec<(ValidatorId, Signatures)>,
}

impl Certificate {
    /// The vote of `signer`, if it is among the entries.
    pub fn vote_of(&self, signer: ValidatorId) -> Option<Vote> {
        let (_, signatures) = self.signers.iter().find(|(id, _)| *id == signer)?;
        Some(Vote { signer, statement: self.statement, signatures: signatures.clone() })
    }
}
