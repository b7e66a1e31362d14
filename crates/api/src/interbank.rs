//! What two banks can both be shown of the transfers between them. None holds an account's record.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{
    EnvelopeProof, Fact, Header, Height, Inclusion, LogFact, Receipt, Rejection, StateSummary,
};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use crate::LogInclusion;

/// The log's entries for some facts, less what their proofs share.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FactProofs {
    /// The header that the proofs lead to.
    pub header: Header,
    pub state: StateSummary,
    /// Each with the index of its fact in the request.
    pub inclusions: Vec<(u32, LogInclusion)>,
}

impl FactProofs {
    /// Each whole proof, checked against the header and with its fact's index in `asked`. Evidence
    /// for that header completes them.
    pub fn check(self, asked: &[Fact]) -> Result<Vec<(usize, LogFact)>, Rejection> {
        let Self { header, state, inclusions } = self;
        let whole = |(at, LogInclusion { entry, index, path }): (u32, _)| {
            let fact = asked.get(at as usize).and_then(|fact| fact.as_in(&entry));
            let unasked = || Rejection::Malformed("nobody asked for this entry".to_owned());
            let inclusion = Inclusion { entry, index, path, state };
            let proof =
                LogFact { header: header.clone(), inclusion, fact: fact.ok_or_else(unasked)? };
            proof.check().map(|()| (at as usize, proof))
        };
        inclusions.into_iter().map(whole).collect()
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EnvelopeQuery {
    /// The block that has the messages, as the account's statement gives it.
    pub height: Height,
    /// Also give the receipts of the messages that it has received.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub receipts: bool,
}

/// The envelopes of one block that one account has received.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Envelopes {
    pub header: Header,
    pub proofs: Vec<EnvelopeProof>,
    /// Empty unless they were asked for.
    pub receipts: Vec<Receipt>,
}

impl Envelopes {
    /// Checks that its header commits to each. Evidence for that header completes the proofs, and
    /// only the account's statement shows that none is missing.
    pub fn check(&self) -> Result<(), Rejection> {
        self.proofs.iter().try_for_each(|proof| proof.check(&self.header))?;
        self.receipts.iter().try_for_each(|receipt| match receipt.header == self.header {
            true => receipt.check_inclusion(),
            false => Err(Rejection::Contents),
        })
    }
}
