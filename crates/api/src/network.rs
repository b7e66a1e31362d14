//! The state of the whole network, as one node sees it.

use keyturn_chain::{Height, ValidatorId, Weight};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Absence;

/// Whether blocks commit, and whose votes are missing. Nothing in it can be verified.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NetworkStatus {
    /// This node's last committed height.
    pub height: Height,
    /// Whether no block has committed for 2 s and two block times, for no cause of this node's own.
    pub halted: bool,
    /// The time since the last commit. On a node that has seen none, it counts from the block's time.
    pub quiet_ms: u64,
    /// Whether it hears so few that the others may be committing without it.
    pub cut_off: bool,
    /// A follower links to a few validators, so only a validator can tell about all.
    pub follower: bool,
    pub total_weight: Weight,
    /// The least voting weight with which blocks commit.
    pub needed_weight: Weight,
    pub voting_weight: Weight,
    /// The heaviest first.
    pub missing: Vec<Missing>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Missing {
    pub validator: ValidatorId,
    pub operator: String,
    pub weight: Weight,
    pub reason: Absence,
}
