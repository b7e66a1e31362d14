//! Validators and their control messages.

use keyturn_chain::control::{Control, Ruling};
use keyturn_chain::{Height, Round, ValidatorId, Vote, Weight};
use keyturn_crypto::Suite;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Encoded;

/// The committee of the open height, and who in it is voting.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Validators {
    /// The last committed height.
    pub height: Height,
    pub committee: u32,
    #[schema(value_type = String)]
    pub suite: Suite,
    pub total_weight: Weight,
    pub voting_weight: Weight,
    pub validators: Vec<ValidatorSummary>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorSummary {
    pub validator: ValidatorId,
    pub operator: String,
    pub weight: Weight,
    /// Whether the committee holds its keys of the whole suite.
    pub keyed: bool,
    /// Whether this node has seen its votes lately.
    pub voting: bool,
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
    pub height: Height,
    pub ruling: Ruling,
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
    pub validator: ValidatorId,
    pub height: Height,
    pub round: Round,
    #[schema(value_type = Vec<String>)]
    pub votes: [Encoded<Vote>; 2],
}
