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
    /// Whether it lacks a validator's keys, as a follower or a standby does. Such a node is sent no
    /// votes, and can tell only about the validators that it links to.
    pub follower: bool,
    /// Whether it is such a node, and has no link to a validator that votes. It turns clients away.
    pub stranded: bool,
    /// Always false. Under protocol versions before 5, release 0.4.1 says by it that payments wait for the
    /// blocks' time to catch up with the clocks.
    pub time_is_behind: bool,
    pub total_weight: Weight,
    /// The least voting weight with which blocks commit.
    pub needed_weight: Weight,
    /// The weight that is neither missing nor unknown.
    pub voting_weight: Weight,
    /// How much more of it can go missing, with blocks still committing.
    #[serde(default)]
    pub spare_weight: Weight,
    /// The heaviest first.
    pub missing: Vec<Missing>,
    /// Up to ten of the others whose votes have lately come last, the latest first.
    #[serde(default)]
    pub slowest: Vec<Slow>,
    /// The validators of which this node cannot tell whether they vote.
    pub unknown: Vec<ValidatorId>,
    pub unknown_weight: Weight,
}

impl NetworkStatus {
    /// Works that field out, which nodes before release 0.5 do not give.
    pub fn with_spare_weight(self) -> Self {
        let spare = self.voting_weight.0.saturating_sub(self.needed_weight.0);
        Self { spare_weight: Weight(spare), ..self }
    }
}

/// A validator whose votes trail those of the median one, over about the last 64 blocks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Slow {
    pub validator: ValidatorId,
    pub operator: String,
    pub weight: Weight,
    /// By how much, on average and at most.
    pub late_ms: u64,
    pub worst_ms: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Missing {
    pub validator: ValidatorId,
    pub operator: String,
    pub weight: Weight,
    pub reason: Absence,
}
