//! Who approved each change, as the executed blocks show it.

use keyturn_chain::control::ProposalId;
use keyturn_chain::control::view::GovernanceView;
use keyturn_chain::{Header, Height, ValidatorId, Weight};
use serde::{Deserialize, Serialize};

/// A proposal that activated.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApprovedChange {
    pub proposal: ProposalId,
    /// The change, in words.
    pub action: String,
    /// The first block under it, and that block's time in milliseconds since 1970.
    pub height: Height,
    pub time: u64,
    pub proposer: ValidatorId,
    pub approvers: Vec<Approver>,
    pub approved_weight: Weight,
    pub total_weight: Weight,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approver {
    pub validator: ValidatorId,
    pub operator: String,
}

impl ApprovedChange {
    /// The change that is due with the block after `last`, by the governance `before` that block.
    /// The committee that approved it is still in force there. It lacks its time.
    pub(crate) fn due_after(last: &Header, before: &GovernanceView) -> Option<Self> {
        let terms = &before.pending.as_ref()?.terms;
        let approver = |&validator: &ValidatorId| {
            Some(Approver { validator, operator: before.validator(validator)?.operator.clone() })
        };
        (terms.activation_height == last.height.next()).then(|| Self {
            proposal: terms.proposal,
            action: terms.action.clone(),
            height: terms.activation_height,
            time: 0,
            proposer: terms.proposer,
            approvers: terms.approvals.iter().filter_map(approver).collect(),
            approved_weight: terms.approved_weight,
            total_weight: before.total_weight,
        })
    }
}
