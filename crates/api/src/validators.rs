//! Validators and their control messages.

use keyturn_chain::control::{Control, Ruling};
use keyturn_chain::{Height, Round, ValidatorId, Vote, Weight};
use keyturn_crypto::{Keys, Suite};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Encoded;

/// The committee of the open height, and who in it is voting.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Validators {
    /// The last committed height.
    #[schema(value_type = u64)]
    pub height: Height,
    pub committee: u32,
    #[schema(value_type = String)]
    pub suite: Suite,
    #[schema(value_type = u64)]
    pub total_weight: Weight,
    #[schema(value_type = u64)]
    pub voting_weight: Weight,
    pub validators: Vec<ValidatorSummary>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorSummary {
    #[schema(value_type = u32)]
    pub validator: ValidatorId,
    pub operator: String,
    #[schema(value_type = u64)]
    pub weight: Weight,
    /// Whether the committee holds its keys of the whole suite.
    pub keyed: bool,
    /// Whether this node has seen its votes lately.
    pub voting: bool,
}

/// What a validator needs to know to sign its next control message.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorRecord {
    #[serde(flatten)]
    pub summary: ValidatorSummary,
    /// The last committed height.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The suite of the open height.
    #[schema(value_type = String)]
    pub suite: Suite,
    pub next_sequence: u64,
    /// Its keys in the committee, each as `scheme` and the hex of its bytes.
    #[schema(value_type = Vec<Object>)]
    pub keys: Keys,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ControlSubmission {
    #[schema(value_type = String)]
    pub control: Encoded<Control>,
}

/// The ruling on a committed control message.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ControlRecord {
    #[schema(value_type = u64)]
    pub height: Height,
    #[schema(value_type = String)]
    pub ruling: Encoded<Ruling>,
}

/// The equivocations that this node has seen since it started.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Equivocations {
    pub count: u64,
    /// The first of each validator.
    pub equivocations: Vec<Equivocation>,
}

/// Two conflicting statements that one validator signed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Equivocation {
    #[schema(value_type = u32)]
    pub validator: ValidatorId,
    #[schema(value_type = u64)]
    pub height: Height,
    #[schema(value_type = u32)]
    pub round: Round,
    #[schema(value_type = Vec<String>)]
    pub votes: [Encoded<Vote>; 2],
}
