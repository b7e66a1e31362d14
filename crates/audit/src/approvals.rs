//! Who approved each change, as the executed blocks show it.

use std::collections::BTreeSet;

use keyturn_chain::control::view::GovernanceView;
use keyturn_chain::control::{ProposalId, Request, Ruling};
use keyturn_chain::{Body, Header, Height, ValidatorId, Weight};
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
    /// All who approved it, even if they took that back.
    pub approvers: Vec<Approver>,
    pub approved_weight: Weight,
    pub total_weight: Weight,
    /// Those who asked to cancel it, and were too few.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cancellers: Vec<Canceller>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Canceller {
    pub validator: ValidatorId,
    pub operator: String,
    pub weight: Weight,
    /// Only the audit of the blocks before this range can tell whether it had approved.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_have_approved: bool,
}

/// An approval that was given. A cancellation takes it out of the state, though the proposal may
/// have got its turn by it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Backing {
    pub proposal: ProposalId,
    pub validator: ValidatorId,
}

impl Backing {
    pub(crate) fn given_in(body: &Body) -> impl Iterator<Item = Self> {
        body.controls.iter().filter_map(|(control, ruling)| match control.request {
            Request::Approve(proposal) if *ruling == Ruling::Applied => {
                Some(Self { proposal, validator: control.validator })
            }
            _ => None,
        })
    }

    pub(crate) fn standing_in(view: &GovernanceView) -> impl Iterator<Item = Self> {
        view.pending.iter().flat_map(|pending| {
            let proposal = pending.terms.proposal;
            pending.terms.approvals.iter().map(move |&validator| Self { proposal, validator })
        })
    }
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
        let canceller = |&validator: &ValidatorId| {
            let member = before.validator(validator)?;
            let (operator, weight) = (member.operator.clone(), member.weight);
            Some(Canceller { validator, operator, weight, may_have_approved: false })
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
            cancellers: terms.cancellations.iter().filter_map(canceller).collect(),
        })
    }

    /// Counts those of its cancellers among its approvers who had approved it. `backings` has every
    /// approval from the block `from` on.
    pub(crate) fn with_backings(mut self, backings: &BTreeSet<Backing>, from: Height) -> Self {
        for Canceller { validator, operator, weight, may_have_approved } in &mut self.cancellers {
            let validator = *validator;
            let has_approved = validator == self.proposer
                || backings.contains(&Backing { proposal: self.proposal, validator });
            *may_have_approved = !has_approved && from > Height(1);
            if has_approved
                && let Err(at) = self.approvers.binary_search_by_key(&validator, |it| it.validator)
            {
                self.approvers.insert(at, Approver { validator, operator: operator.clone() });
                self.approved_weight.0 += weight.0;
            }
        }
        self
    }
}
