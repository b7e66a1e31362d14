//! The schedule: what has activated, and what is waiting.

use keyturn_chain::Era;
use keyturn_chain::ValidatorId;
use keyturn_chain::control::view::GovernanceView;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Stands for an id in the texts of a schedule that [hides accounts](ScheduleReport::hides_accounts).
pub const HIDDEN_ACCOUNT: &str = "(hidden)";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ScheduleReport {
    /// The eras that have begun, from height 0.
    pub eras: Vec<Era>,
    /// Those whose declines have postponed the pending proposal. The chain keeps no list of them, so it
    /// is empty if this node was not running then.
    #[serde(default)]
    #[schema(value_type = Vec<u32>)]
    pub declined: Vec<ValidatorId>,
    /// Whether it leaves out the accounts that rules and proposals name, and those proposals' `encoded`. A
    /// closed network shows them only to validators and readers.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub hides_accounts: bool,
    #[serde(flatten)]
    pub governance: GovernanceView,
}
