//! A change of members after which no other could ever be made.
//!
//! Protocol versions 1 to 3 allow it, and their verdicts are for ever. So execution never comes here:
//! it is the command line and a node's API that refuse to propose or approve it. From version 4 the
//! chain refuses it by itself.

use keyturn_chain::control::{Change, Request};
use keyturn_chain::{ValidatorId, Weight};
use keyturn_crypto::{ProtocolVersion, Rule};

use crate::Governance;
use crate::changes::weight_after;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "it would leave a total weight of {0}, and the members could then never change again, since a \
     change must move less than a third of the weight. First add a validator, or raise a weight \
     with --reweigh"
)]
pub struct DeadEnd(Weight);

impl DeadEnd {
    /// The dead end that `change` leads to, if any, in a committee of this `version` and these `members`.
    pub fn of(
        change: &Change,
        version: ProtocolVersion,
        members: impl Iterator<Item = (ValidatorId, Weight)> + Clone,
    ) -> Option<Self> {
        let Change::Members(membership) = change else { return None };
        let before: Weight = members.clone().map(|(_, weight)| weight).sum();
        let staying = members.filter_map(|(id, weight)| weight_after(membership, id, weight));
        let weights = staying.chain(membership.add.iter().map(|new| new.weight));
        let after = Weight(weights.fold(0, |sum, weight| weight.0.saturating_add(sum)));
        // The chain itself refuses a change that removes a third of the weight or more.
        let is_allowed = Weight(before.0.saturating_sub(after.0)).is_under_a_third_of(before);
        let can_change = |total| Weight(1).is_under_a_third_of(total);
        (is_allowed && after < before && !can_change(after) && !version.has(Rule::NoDeadEnds))
            .then_some(Self(after))
    }
}

impl Governance {
    /// Whether `request` proposes or approves a dead end.
    pub fn dead_end(&self, request: &Request) -> Option<DeadEnd> {
        self.dead_end_of(self.put_forward(request)?.0)
    }

    pub(crate) fn dead_end_of(&self, change: &Change) -> Option<DeadEnd> {
        let members = self.upcoming().members.iter().map(|it| (it.id, it.weight));
        DeadEnd::of(change, self.committee.version, members)
    }
}
