//! Proposing, approving and cancelling.

use std::sync::Arc;

use keyturn_chain::control::view::{Delay, Ending};
use keyturn_chain::control::{Change, Proposal, ProposalId, Refusal, Request, Ruling, Share};
use keyturn_chain::{Height, ValidatorId, Weight};
use keyturn_crypto::Rule;

use crate::agenda::{Motion, Slot};
use crate::{Governance, Judgement, require};

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "the proposal replaces these keys, so they cannot take back its approval. Have the other \
     validators cancel it first"
)]
pub struct ReplacedKeys;

impl Governance {
    /// Whether `request` would take back the approval that `validator` has given to the replacement of its
    /// keys, and leave that open.
    ///
    /// Protocol version 5 lets a thief of those keys stop the replacement so. A node's API refuses it.
    pub fn withdraws_approval(
        &self,
        validator: ValidatorId,
        request: &Request,
    ) -> Option<ReplacedKeys> {
        let Request::Cancel(id) = request else { return None };
        let motion = self.agenda.live().find(|it| it.id == *id && it.replaces(validator))?;
        let mut trial = self.clone();
        trial.cancel(validator, *id).ok()?;
        let after = trial.agenda.live().find(|it| it.id == *id)?;
        (self.has(Rule::AcceptedHandovers) && after.approvals != motion.approvals)
            .then_some(ReplacedKeys)
    }

    pub(crate) fn propose(
        &mut self,
        proposer: ValidatorId,
        sequence: u64,
        proposal: &Proposal,
    ) -> Judgement {
        let Proposal { activation, min_ready, deadline, .. } = *proposal;
        // While another proposal is locked in, its activation would void this one.
        require(self.agenda.locked().is_none(), Refusal::LockedIn)?;
        self.check_change(&proposal.change)?;
        require(self.epochs.is_start(activation), Refusal::Unaligned)?;
        require(activation > self.height, Refusal::PastHeight)?;
        let first_chance = activation.max(self.epochs.next_open_start(self.height));
        require(deadline >= first_chance, Refusal::EarlyDeadline)?;
        require((Share::LEAST_READY..=Share::ALL).contains(&min_ready), Refusal::MinReady)?;
        let holder = self.agenda.slot.as_ref().map(|slot| slot.motion.proposer);
        require(holder != Some(proposer), Refusal::ProposerBusy)?;
        // A new proposal replaces its proposer's open one. That is refused if a quorum has approved
        // the open one, and it only waits for the slot.
        let is_waiting = |open: &Motion| open.proposer == proposer && self.has_quorum(open);
        let is_busy = self.has(Rule::UrgentRenewals) && self.agenda.open.iter().any(is_waiting);
        require(!is_busy, Refusal::ProposerBusy)?;

        let agenda = self.agenda.edit();
        agenda.close(Ending::Replaced, self.height, |motion| motion.proposer == proposer);
        agenda.open.push(Motion {
            id: proposal.id(proposer, sequence),
            proposer,
            proposal: Arc::new(proposal.clone()),
            activation,
            approvals: [proposer].into(),
            cancellations: [].into(),
        });
        Ok(Ruling::Applied)
    }

    pub(crate) fn approve(&mut self, validator: ValidatorId, id: ProposalId) -> Judgement {
        if let Some(ending) = self.agenda.ending(id) {
            return require(ending == Ending::Activated, Refusal::Closed)
                .map(|()| Ruling::Unchanged);
        }
        let motion = self.agenda.edit().motion_mut(id).ok_or(Refusal::UnknownProposal)?;
        motion.cancellations.remove(&validator);
        Ok(if motion.approvals.insert(validator) { Ruling::Applied } else { Ruling::Unchanged })
    }

    /// A cancellation also takes back the validator's approval, as an approval does the reverse. From
    /// protocol version 6, one by keys that the proposal replaces does not, since those may be a thief's.
    pub(crate) fn cancel(&mut self, validator: ValidatorId, id: ProposalId) -> Judgement {
        if let Some(ending) = self.agenda.ending(id) {
            return require(ending != Ending::Activated, Refusal::Closed)
                .map(|()| Ruling::Unchanged);
        }
        // A proposal that has locked in is final, unless it has only fixed a candidate.
        let is_locked = self.agenda.locked().is_some_and(|slot| slot.motion.id == id);
        require(!is_locked || self.candidacy.is_some(), Refusal::LockedIn)?;
        let is_firm = self.has(Rule::FirmApprovals);
        let agenda = self.agenda.edit();
        let motion = agenda.motion_mut(id).ok_or(Refusal::UnknownProposal)?;
        if !(is_firm && motion.replaces(validator)) {
            motion.approvals.remove(&validator);
        }
        if !motion.cancellations.insert(validator) {
            return Ok(Ruling::Unchanged);
        }
        if self.committee.is_quorum(self.committee.weight_of(motion.cancellations.iter().copied()))
        {
            agenda.close(Ending::Cancelled, self.height, |motion| motion.id == id);
            self.candidacy.take_if(|_| is_locked);
        }
        Ok(Ruling::Applied)
    }

    /// The change that `request` proposes, or approves while it is still open, and its activation height.
    pub(crate) fn put_forward<'a>(&'a self, request: &'a Request) -> Option<(&'a Change, Height)> {
        match request {
            Request::Propose(proposal) => Some((&proposal.change, proposal.activation)),
            Request::Approve(id) => {
                let open = self.agenda.open.iter().find(|open| open.id == *id)?;
                Some((&open.proposal.change, open.activation))
            }
            _ => None,
        }
    }

    pub(crate) fn approved_weight(&self, motion: &Motion) -> Weight {
        self.committee.weight_of(motion.approvals.iter().copied())
    }

    pub(crate) fn has_quorum(&self, motion: &Motion) -> bool {
        self.committee.is_quorum(self.approved_weight(motion))
    }

    /// From protocol version 5, a proposal takes effect only while a quorum still approves it.
    pub(crate) fn lost_approval(&self, slot: &Slot) -> Option<Delay> {
        let (approved, needed) =
            (self.approved_weight(&slot.motion), self.committee.total_weight().least_quorum());
        (self.has(Rule::AcceptedHandovers) && approved < needed)
            .then_some(Delay::NotApproved { approved, needed })
    }

    /// Gives a free slot to the oldest proposal that more than two thirds approve.
    pub(crate) fn fill_slot(&mut self) {
        let earliest = self.epochs.next_open_start(self.height);
        if self.agenda.slot.is_none()
            && let Some(index) = self.agenda.open.iter().position(|open| self.has_quorum(open))
        {
            self.agenda.edit().seat(index, earliest);
        }
        if let Some(index) = self.urgent_renewal() {
            self.agenda.edit().displace(index, earliest, self.epochs);
        }
    }

    /// The open proposal of new keys that goes before the slot's. A stolen key could otherwise be
    /// replaced only by cancelling a postponed migration.
    fn urgent_renewal(&self) -> Option<usize> {
        self.agenda.open.iter().position(|open| self.is_urgent(open) && self.has_quorum(open))
    }

    /// Whether `open` goes before the slot's proposal once a quorum approves it.
    pub(crate) fn is_urgent(&self, open: &Motion) -> bool {
        let slot = self.agenda.undecided().filter(|_| self.has(Rule::UrgentRenewals));
        // A proposal that adds validators keeps the slot: their ids come with it, and they have set
        // up their nodes under those ids.
        open.renews_keys()
            && slot.is_some_and(|slot| {
                !slot.motion.renews_keys() && slot.applicants().next().is_none()
            })
    }
}
