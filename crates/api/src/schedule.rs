//! The schedule: what has activated, and what is waiting.

use keyturn_chain::{Era, Height, ValidatorId, Weight};
use keyturn_crypto::{Hash, Suite};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ScheduleReport {
    /// The last committed height.
    #[schema(value_type = u64)]
    pub height: Height,
    /// Each as `from_height` and `suite`.
    #[schema(value_type = Vec<Object>)]
    pub eras: Vec<Era>,
    /// The approved proposal, if there is one.
    pub pending: Option<Pending>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Pending {
    #[schema(value_type = String)]
    pub proposal: Hash,
    #[schema(value_type = String)]
    pub suite: Suite,
    /// It moves when the proposal is postponed.
    #[schema(value_type = u64)]
    pub activation_height: Height,
    pub state: PendingState,
    #[schema(value_type = u64)]
    pub ready_weight: Weight,
    #[schema(value_type = u64)]
    pub total_weight: Weight,
    pub not_ready: Vec<NotReady>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PendingState {
    Approved,
    Postponed,
    Locked,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NotReady {
    #[schema(value_type = u32)]
    pub validator: ValidatorId,
    pub operator: String,
    #[schema(value_type = u64)]
    pub weight: Weight,
    pub reason: String,
}
