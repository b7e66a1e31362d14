//! The schedule: what has activated, and what is waiting.

use keyturn_chain::Era;
use keyturn_chain::control::view::GovernanceView;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ScheduleReport {
    /// The eras that have begun, from height 0.
    pub eras: Vec<Era>,
    #[serde(flatten)]
    pub governance: GovernanceView,
}
