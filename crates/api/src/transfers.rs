//! Submitting transfers, and their receipts.

use keyturn_chain::{
    AccountId, Action, Amendment, Amount, Height, Outcome, Purpose, Reason, Receipt, Reference,
    Suspension, Transfer, TransferId, Verdict,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{AnnexRecord, ApiError, DetailsRecord, Encoded, HoldName, LogRecord};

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

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SubmissionQuery {
    /// In binary: give one proof for the receipts of a frame, in place of a path for each.
    pub joint_proofs: Option<bool>,
}

/// What became of one submitted transfer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum TransferResult {
    Failed {
        error: ApiError,
        /// With the code `conflict`: the payment that holds the reference.
        #[serde(skip_serializing_if = "Option::is_none")]
        first: Option<Proved>,
    },
    Committed(Proved),
}

/// The transfer that has used a reference. Both forms have its `id`, `outcome` and `height`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum Proved {
    ByReceipt(Box<TransferRecord>),
    /// From protocol version 5, if the node lacks the block.
    ByLog(Box<LogRecord>),
}

/// The answer to a [`Submission`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum SubmissionAnswer {
    Many {
        /// One for each payment, in the order of the request. A bulk has one for each member.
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
    /// Answer also if the node cannot confirm that it has the newest block, as in a halt.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stale: Option<bool>,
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
    /// Who is paid, told, opened, listed, suspended or locked. Null if there is no such account, as is `amount` if there is none.
    #[schema(value_type = Option<String>)]
    pub receiver: Option<AccountId>,
    #[schema(value_type = Option<String>)]
    pub amount: Option<Amount>,
    pub outcome: OutcomeKind,
    /// Why it was rejected, such as `insufficient_funds`.
    pub reason: Option<Reason>,
    /// The hold that it ends, whose receiver, amount and details it then has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hold: Option<HoldName>,
    #[serde(flatten)]
    pub details: DetailsRecord,
    #[serde(flatten)]
    pub annex: AnnexRecord,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ActionKind {
    Pay,
    Open,
    Rekey,
    Claim,
    Cancel,
    Issue,
    Redeem,
    Suspend,
    Reinstate,
    Hold,
    Accept,
    Decline,
    Expire,
    /// A message with no money.
    Tell,
    /// A change of the register.
    Amend,
    /// A new message key.
    Publish,
    Lock,
    Unlock,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OutcomeKind {
    Settled,
    Rejected,
    /// The money is reserved, and nobody is paid yet.
    Held,
    /// These two have given held money back.
    Declined,
    Expired,
    /// A message with no money is in its receiver's statement.
    Delivered,
}

impl OutcomeKind {
    /// An outcome as JSON shows it: its kind, and the reason of a rejection.
    pub fn split(outcome: Outcome) -> (Self, Option<Reason>) {
        match outcome {
            Outcome::Settled => (Self::Settled, None),
            Outcome::Rejected(reason) => (Self::Rejected, Some(reason)),
            Outcome::Held => (Self::Held, None),
            Outcome::Declined => (Self::Declined, None),
            Outcome::Expired => (Self::Expired, None),
            Outcome::Delivered => (Self::Delivered, None),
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
            Action::Open { keys, amount, kind, asset } => {
                (ActionKind::Open, Some(AccountId::in_asset(*asset, *kind, keys)), Some(*amount))
            }
            Action::Rekey { .. } => (ActionKind::Rekey, None, None),
            Action::Claim { .. } => (ActionKind::Claim, None, None),
            Action::Atomic { .. } | Action::Dispatch(_) => {
                return Self::new(&Transfer::bare(order.member(0)), outcome);
            }
            Action::Cancel => (ActionKind::Cancel, None, None),
            Action::Issue { amount } => (ActionKind::Issue, None, Some(*amount)),
            Action::Redeem { amount } => (ActionKind::Redeem, None, Some(*amount)),
            Action::Suspend { account, suspension: Suspension::None } => {
                (ActionKind::Reinstate, Some(*account), None)
            }
            Action::Suspend { account, .. } => (ActionKind::Suspend, Some(*account), None),
            Action::Hold { receiver, amount, .. } => {
                (ActionKind::Hold, Some(*receiver), Some(*amount))
            }
            Action::Accept(it) => (ActionKind::Accept, Some(it.receiver), Some(it.amount)),
            Action::Decline(it) => (ActionKind::Decline, Some(it.receiver), Some(it.amount)),
            Action::Expire(it) => (ActionKind::Expire, Some(it.receiver), Some(it.amount)),
            Action::Message(it) => {
                let kind = match it.purpose {
                    Purpose::Pay(_) => ActionKind::Pay,
                    Purpose::Hold(_) => ActionKind::Hold,
                    Purpose::Tell => ActionKind::Tell,
                };
                (kind, Some(it.receiver), it.purpose.amount())
            }
            Action::End(it) => {
                let kind = if it.verdict == Verdict::Accept {
                    ActionKind::Accept
                } else {
                    ActionKind::Decline
                };
                (kind, Some(it.pledge.receiver), Some(it.pledge.amount))
            }
            Action::Amend(it) => match **it {
                Amendment::Add { account, .. } => (ActionKind::Amend, Some(account), None),
                _ => (ActionKind::Amend, None, None),
            },
            Action::Publish(_) => (ActionKind::Publish, None, None),
            Action::Lock { account, is_locked } => (
                if *is_locked { ActionKind::Lock } else { ActionKind::Unlock },
                Some(*account),
                None,
            ),
        };
        let (outcome, reason) = OutcomeKind::split(outcome);
        let (id, sender, reference) = (order.id(), order.sender, order.reference);
        let (details, annex) = (order.payers_details().into(), order.action.annex().into());
        let hold =
            order.pledge(0).map(|it| HoldName { sender: it.sender, reference: it.reference });
        Self {
            id,
            sender,
            reference,
            action,
            receiver,
            amount,
            outcome,
            reason,
            hold,
            details,
            annex,
        }
    }
}

impl From<Receipt> for TransferRecord {
    fn from(receipt: Receipt) -> Self {
        let summary = TransferSummary::new(&receipt.transfer, receipt.outcome);
        Self { summary, height: receipt.header.height, receipt: Encoded(receipt) }
    }
}
