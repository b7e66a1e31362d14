//! Who approved each change, as the executed blocks show it.

use std::collections::BTreeSet;

use keyturn_chain::control::view::{GovernanceView, ProposalView};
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
        let applied = body.controls.iter().filter(|(_, ruling)| *ruling == Ruling::Applied);
        applied.filter_map(|(control, _)| {
            let proposal = match &control.request {
                Request::Approve(proposal) => *proposal,
                Request::Propose(terms) => terms.id(control.validator, control.sequence),
                _ => return None,
            };
            Some(Self { proposal, validator: control.validator })
        })
    }

    pub(crate) fn standing_in(view: &GovernanceView) -> impl Iterator<Item = Self> {
        view.pending.iter().flat_map(|pending| {
            let proposal = pending.terms.proposal;
            pending.terms.approvals.iter().map(move |&validator| Self { proposal, validator })
        })
    }

    /// Those that the block with `body` has erased, as a replacement of a validator's keys does.
    pub(crate) fn erased(
        before: &GovernanceView,
        body: &Body,
        after: &GovernanceView,
    ) -> BTreeSet<Self> {
        let mut earlier = Self::stances(before);
        earlier.extend(Self::given_in(body));
        earlier.retain(|it| undecided(after).any(|terms| terms.proposal == it.proposal));
        &earlier - &Self::stances(after)
    }

    /// One for each validator that approves a proposal or has asked to cancel it.
    fn stances(view: &GovernanceView) -> BTreeSet<Self> {
        let each = undecided(view).flat_map(|terms| {
            let validators = terms.approvals.iter().chain(&terms.cancellations);
            validators.map(|&validator| Self { proposal: terms.proposal, validator })
        });
        each.collect()
    }
}

fn undecided(view: &GovernanceView) -> impl Iterator<Item = &ProposalView> {
    view.pending.iter().map(|pending| &pending.terms).chain(&view.open)
}

/// Who approves a proposal and who has asked to cancel it, after the block with `body`.
fn sides_after(
    proposal: ProposalId,
    before: [&[ValidatorId]; 2],
    body: &Body,
) -> [BTreeSet<ValidatorId>; 2] {
    let [mut approvals, mut cancellations] = before.map(|side| BTreeSet::from_iter(side.to_vec()));
    for (control, _) in body.controls.iter().filter(|(_, ruling)| *ruling == Ruling::Applied) {
        let (joined, left) = match control.request {
            Request::Approve(id) if id == proposal => (&mut approvals, &mut cancellations),
            Request::Cancel(id) if id == proposal => (&mut cancellations, &mut approvals),
            _ => continue,
        };
        left.remove(&control.validator);
        joined.insert(control.validator);
    }
    [approvals, cancellations]
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approver {
    pub validator: ValidatorId,
    pub operator: String,
}

impl ApprovedChange {
    /// The change that is due with the block after `last`, by the governance `before` that block.
    /// The committee that approved it is still in force there. It lacks its time.
    pub(crate) fn due_after(
        (last, body): (&Header, &Body),
        before: &GovernanceView,
    ) -> Option<Self> {
        let terms = &before.pending.as_ref()?.terms;
        let [approvals, cancellations] =
            sides_after(terms.proposal, [&terms.approvals, &terms.cancellations], body);
        let weights = approvals.iter().filter_map(|&it| Some(before.validator(it)?.weight.0));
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
            approvers: approvals.iter().filter_map(approver).collect(),
            approved_weight: Weight(weights.sum()),
            total_weight: before.total_weight,
            cancellers: cancellations.iter().filter_map(canceller).collect(),
        })
    }

    /// Counts those of its cancellers among its approvers who had approved it. `backings` has every
    /// approval from the block `from` on.
    pub(crate) fn with_backings(mut self, backings: &BTreeSet<Backing>, from: Height) -> Self {
        for Canceller { validator, operator, weight, may_have_approved } in &mut self.cancellers {
            let validator = *validator;
            let has_approved = backings.contains(&Backing { proposal: self.proposal, validator });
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

#[cfg(test)]
mod tests {
    use keyturn_chain::control::Author;
    use keyturn_crypto::{Hash, Scheme, SecretKey, Suite};

    use super::*;

    #[test]
    fn what_the_last_block_before_a_change_approves_and_cancels_counts() {
        let proposal = ProposalId([7; 32]);
        let applied = |validator, request| {
            let signer = SecretKey::from_seed(Scheme::ED25519, &[1; 32]).into();
            let (network, suite) = (Hash::default(), Suite::CLASSICAL);
            (
                Author { network, validator, sequence: 0, suite, signer }.sign(request),
                Ruling::Applied,
            )
        };
        let [first, second, third] = [0, 1, 2].map(ValidatorId);
        let controls = vec![
            applied(second, Request::Cancel(proposal)),
            applied(third, Request::Approve(proposal)),
        ];
        let body = Body { controls, ..Body::default() };
        let sides = sides_after(proposal, [&[first, second], &[third]], &body);
        assert_eq!(sides, [[first, third].into(), [second].into()]);
    }
}
