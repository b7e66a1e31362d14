//! Submitting transfers, and their receipts.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{
    AccountId, Action, Amount, Contents, Header, Height, Outcome, Reason, Receipt, Reference,
    Transfer, TransferId,
};
use keyturn_crypto::Hash;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{ApiError, Encoded};

/// Signed transfers, each as the hex of its encoding. Give exactly one of the two fields.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Submission {
    /// One transfer. The answer is its result, under the status of its error if it has one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transfer: Option<String>,
    /// Many transfers. The answer is a list of results.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transfers: Option<Vec<String>>,
}

/// What became of one submitted transfer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum TransferResult {
    Failed {
        error: ApiError,
        /// With the code `conflict`: the payment that holds the reference.
        #[serde(skip_serializing_if = "Option::is_none")]
        first: Option<Box<TransferRecord>>,
    },
    Committed(Box<TransferRecord>),
}

/// The answer to a [`Submission`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum SubmissionAnswer {
    Many {
        /// In the order of the request.
        results: Vec<TransferResult>,
    },
    One(TransferResult),
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReferenceQuery {
    /// The first height to search. The default is 0.
    pub from: Option<Height>,
}

/// A committed transfer with its receipt.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransferRecord {
    #[serde(flatten)]
    pub summary: TransferSummary,
    pub height: Height,
    /// The block's evidence completes this proof.
    #[schema(value_type = String)]
    pub receipt: Encoded<Receipt>,
}

/// A transfer and its outcome, in readable form.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransferSummary {
    #[schema(value_type = String)]
    pub id: TransferId,
    #[schema(value_type = String)]
    pub sender: AccountId,
    #[schema(value_type = String)]
    pub reference: Reference,
    pub action: ActionKind,
    /// Null for a change of keys, as is `amount`.
    #[schema(value_type = Option<String>)]
    pub receiver: Option<AccountId>,
    #[schema(value_type = Option<String>)]
    pub amount: Option<Amount>,
    pub outcome: OutcomeKind,
    /// Why it was rejected, such as `insufficient_funds`.
    pub reason: Option<Reason>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ActionKind {
    Pay,
    Open,
    Rekey,
    Claim,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OutcomeKind {
    Settled,
    Rejected,
}

impl OutcomeKind {
    /// An outcome as JSON shows it: its kind, and the reason of a rejection.
    pub fn split(outcome: Outcome) -> (Self, Option<Reason>) {
        match outcome {
            Outcome::Settled => (Self::Settled, None),
            Outcome::Rejected(reason) => (Self::Rejected, Some(reason)),
        }
    }
}

impl TransferSummary {
    pub fn new(transfer: &Transfer, outcome: Outcome) -> Self {
        let order = &transfer.order;
        let (action, receiver, amount) = match &order.action {
            Action::Pay { receiver, amount } | Action::Bulk { receiver, amount, .. } => {
                (ActionKind::Pay, Some(*receiver), Some(*amount))
            }
            Action::Open { keys, amount } => {
                (ActionKind::Open, Some(AccountId::of(keys)), Some(*amount))
            }
            Action::Rekey { .. } => (ActionKind::Rekey, None, None),
            Action::Claim { .. } => (ActionKind::Claim, None, None),
        };
        let (outcome, reason) = OutcomeKind::split(outcome);
        let (id, sender, reference) = (order.id(), order.sender, order.reference);
        Self { id, sender, reference, action, receiver, amount, outcome, reason }
    }
}

impl From<Receipt> for TransferRecord {
    fn from(receipt: Receipt) -> Self {
        let summary = TransferSummary::new(&receipt.transfer, receipt.outcome);
        Self { summary, height: receipt.header.height, receipt: Encoded(receipt) }
    }
}

/// One frame of the binary answer to a submission.
///
/// The status line comes as soon as the node has taken the request. Frames follow as results come
/// in, until each transfer has had exactly one. An index is a transfer's place in the request.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Progress {
    Committed(Box<Receipts>),
    Failed(Vec<(u32, ApiError)>),
}

/// Receipts of one block, less what they share and what the client has already.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipts {
    pub header: Header,
    pub contents: Contents,
    pub inclusions: Vec<(u32, Inclusion)>,
}

/// The place in a block of the transfer that holds a submitted transfer's reference.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inclusion {
    /// That transfer, unless it is the submitted one, as that block lists it. If the two are not the same
    /// payment, this is a conflict.
    pub other: Option<Transfer>,
    pub outcome: Outcome,
    pub position: u32,
    pub path: Vec<Hash>,
}

impl Inclusion {
    /// The whole receipt, unverified. For a bulk, `submitted` is the member as a bare transfer.
    pub fn receipt(self, submitted: &Transfer, header: &Header, contents: &Contents) -> Receipt {
        let Self { other, outcome, position, path } = self;
        let transfer = other.unwrap_or_else(|| contents.listed(submitted));
        Receipt { transfer, outcome, position, path, contents: *contents, header: header.clone() }
    }
}
