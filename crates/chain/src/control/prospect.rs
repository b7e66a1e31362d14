//! What the rules will do with each live proposal, as the page and `schedule show` both tell it.

use keyturn_crypto::Rule;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::AccountStatus::Frozen;
use super::view::{GovernanceView, ProposalView, Stage};
use crate::{Epochs, Height, ValidatorId};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Prospect {
    /// The height at which it lapses, unless it has got through by then. None if it is final,
    /// or anything but the pending proposal stands in its way.
    pub lapses_at: Option<Height>,
    /// The action of the approved proposal whose turn comes just before this one's.
    pub behind: Option<String>,
    /// Whether it cannot activate without further approvals, even if it is the pending proposal.
    #[serde(default)]
    pub lacks_approvals: bool,
    /// While it lacks approvals: the validators that can approve it, and have not said their word.
    pub awaited: Vec<ValidatorId>,
    pub classical: Option<ClassicalEffect>,
}

/// What a proposal does to the money of accounts with no post-quantum key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ClassicalEffect {
    Freezes,
    /// Their classical keys can pay again, also in the hands of a forger.
    Unfreezes,
}

impl GovernanceView {
    /// Works out the `prospect` of each live proposal from the other fields.
    pub fn foretell(&mut self) {
        let prospects = Vec::from_iter(self.all_live().map(|live| self.prospect_of(live)));
        self.all_live_mut().zip(prospects).for_each(|(live, prospect)| live.prospect = prospect);
    }

    /// Whether `live` cannot activate without further approvals. From protocol version 5,
    /// cancellations can bring that upon the pending proposal too.
    pub fn lacks_approvals(&self, live: &ProposalView) -> bool {
        let is_open = self.open.iter().any(|it| it.proposal == live.proposal);
        !live.has_quorum && (is_open || self.version.has(Rule::AcceptedHandovers))
    }

    fn prospect_of(&self, live: &ProposalView) -> Prospect {
        let ahead = self.coming().filter(|it| it.earliest.is_some() && it.earliest < live.earliest);
        let has_spoken = |id| live.approvals.contains(id) || live.cancellations.contains(id);
        let lacks_approvals = self.lacks_approvals(live);
        let awaited = self
            .validators
            .iter()
            .filter(|it| lacks_approvals && it.keyed && !has_spoken(&it.validator));
        let is_frozen = self.parameters.as_ref().is_some_and(|it| it.accounts.classical == Frozen);
        Prospect {
            lapses_at: self
                .lapse_of(live)
                .filter(|_| live.voided_by.is_some() || live.obstacle.is_none()),
            behind: ahead.max_by_key(|it| it.earliest).map(|it| it.action.clone()),
            lacks_approvals,
            awaited: awaited.map(|it| it.validator).collect(),
            classical: live.classical_accounts.and_then(|state| {
                match (is_frozen, state == Frozen) {
                    (false, true) => Some(ClassicalEffect::Freezes),
                    (true, false) => Some(ClassicalEffect::Unfreezes),
                    _ => None,
                }
            }),
        }
    }

    /// The deadline bounds the activation, so a proposal lapses where its last chance is decided.
    fn lapse_of(&self, live: &ProposalView) -> Option<Height> {
        let epochs = Some(Epochs(self.epoch_blocks)).filter(|epochs| epochs.0 > 0)?;
        let last_chance = epochs.start(epochs.of(live.deadline));
        let own = self.pending.as_ref().filter(|it| it.terms.proposal == live.proposal);
        match (own.map(|it| it.state), &self.candidate) {
            (Some(Stage::Locked), None) => None,
            (Some(Stage::Locked), Some(candidate)) if candidate.first_height >= last_chance => {
                Some(candidate.first_height.back(1))
            }
            _ => Some(epochs.cut_off_for(last_chance).max(self.next_cut_off)),
        }
    }
}
