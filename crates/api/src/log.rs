//! Proofs from the log of lasting references, which a node gives also once it has pruned the block.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{
    AccountId, AccountProof, Header, Height, LogEntry, LogProof, Reason, Reference, TransferId,
};
use keyturn_crypto::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Encoded, OutcomeKind};

/// The one use of a lasting reference, with its proof.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LogRecord {
    /// Of the transfer that used it.
    #[schema(value_type = String)]
    pub id: TransferId,
    #[schema(value_type = String)]
    pub sender: AccountId,
    #[schema(value_type = String)]
    pub reference: Reference,
    pub outcome: OutcomeKind,
    pub reason: Option<Reason>,
    /// Of the block that gave the outcome.
    pub height: Height,
    #[schema(value_type = String)]
    pub proof: Encoded<LogProof>,
    /// The header that the proof leads to, which is a recent one. Its evidence completes the proof.
    #[schema(value_type = String)]
    pub header: Encoded<Header>,
}

impl LogRecord {
    pub fn new(proof: LogProof, header: Header) -> Self {
        let LogEntry { key, height, transfer: id, outcome, .. } = proof.entry;
        let (sender, (outcome, reason)) = (proof.sender_id(), OutcomeKind::split(outcome));
        let (proof, header) = (Encoded(proof), Encoded(header));
        Self { id, sender, reference: key.reference, outcome, reason, height, proof, header }
    }
}

/// The references of one sender to look up.
#[derive(
    Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize, ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct LogQuery {
    /// At most 1,024.
    #[schema(value_type = Vec<String>)]
    pub references: Vec<Reference>,
}

/// Those references of a [`LogQuery`] that the log has. Nothing proves that it lacks the others.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LogRecords {
    /// In the order of the request.
    pub entries: Vec<LoggedReference>,
    /// The sender's `AccountProof`, which all entries share. It is null if there are none.
    #[schema(value_type = Option<String>)]
    pub sender: Option<Encoded<AccountProof>>,
    /// The header that `sender` leads to. Its evidence completes the proofs.
    #[schema(value_type = Option<String>)]
    pub header: Option<Encoded<Header>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LoggedReference {
    #[schema(value_type = String)]
    pub reference: Reference,
    /// Of the transfer that used it.
    #[schema(value_type = String)]
    pub id: TransferId,
    pub outcome: OutcomeKind,
    pub reason: Option<Reason>,
    pub height: Height,
    /// With the answer's `sender` after it, this is a `LogProof`.
    #[schema(value_type = String)]
    pub inclusion: Encoded<LogInclusion>,
}

impl From<LogProofs> for LogRecords {
    fn from(LogProofs { header, sender, inclusions }: LogProofs) -> Self {
        let record = |(_, inclusion): (u32, LogInclusion)| {
            let LogEntry { key, height, transfer: id, outcome, .. } = inclusion.entry;
            let ((outcome, reason), inclusion) = (OutcomeKind::split(outcome), Encoded(inclusion));
            LoggedReference { reference: key.reference, id, outcome, reason, height, inclusion }
        };
        let entries = inclusions.into_iter().map(record).collect();
        Self { entries, sender: Some(Encoded(sender)), header: Some(Encoded(header)) }
    }
}

/// The entries of some references of one sender, less what their proofs share.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogProofs {
    /// The header that the proofs lead to.
    pub header: Header,
    pub sender: AccountProof,
    /// Each with the index of its payment or reference in the request.
    pub inclusions: Vec<(u32, LogInclusion)>,
}

/// An entry's place in the log.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogInclusion {
    pub entry: LogEntry,
    pub index: u64,
    pub path: Vec<Hash>,
}

impl LogInclusion {
    /// The whole proof, unverified.
    pub fn proof(self, sender: &AccountProof) -> LogProof {
        let Self { entry, index, path } = self;
        LogProof { entry, index, path, sender: sender.clone() }
    }
}
