//! What becomes of a proposal if it gets its approvals, all nodes are ready, and nothing else is sent.
//!
//! A copy of the state takes the chain's own steps, and leaves out the blocks in which none is due.

use keyturn_chain::Height;
use keyturn_chain::control::view::{Delay, Ending, Summary};
use keyturn_chain::control::{ProposalId, Refusal};

use super::Governance;
use super::agenda::{Closed, Motion, Slot};

#[derive(Debug, thiserror::Error)]
pub(super) enum Obstacle {
    #[error("the approved proposal to {0} voids it when it activates; propose it again then")]
    Voided(Summary),
    #[error("its turn comes after its deadline, so it lapses at height {0}")]
    Lapses(Height),
    #[error(
        "a replacement of keys erases an approval that it needs, at height {0}; have that validator \
         approve again then"
    )]
    LosesQuorum(Height),
    #[error("at its cut-off, {0}; cancel it")]
    Refused(Refusal),
    #[error("it waits behind {0}, which cannot activate, since {1}; cancel that one")]
    Blocked(ProposalId, Refusal),
    #[error("its turn comes after the last height that there is")]
    TooFar,
}

impl Governance {
    /// The height at which the open or pending `motion` activates.
    pub(super) fn forecast(&self, motion: &Motion) -> Result<Height, Obstacle> {
        let (mut trial, lacks_approvals) = (self.clone(), !self.has_quorum(motion));
        let agenda = trial.agenda.edit();
        agenda.open.retain(|it| it.id == motion.id || self.has_quorum(it));
        agenda.closed.clear();
        // In each turn a proposal locks in or closes.
        loop {
            trial.open_block();
            if lacks_approvals && let Some(own) = trial.agenda.edit().motion_mut(motion.id) {
                own.approvals.extend(self.committee.members.iter().map(|it| it.id));
            }
            trial.fill_slot();
            if let Some(end) = end_of(motion, &trial.agenda.closed) {
                return end;
            }
            let slot = trial.agenda.slot.clone().ok_or(Obstacle::LosesQuorum(trial.height))?;
            let is_its_turn = slot.motion.id == motion.id;
            trial.hand_over();
            match (slot.locked, trial.refusal_of(&slot)) {
                (true, _) if is_its_turn => return Ok(slot.motion.activation),
                (true, _) => trial.height = slot.motion.activation.back(1),
                (false, Some(why)) if is_its_turn => return Err(Obstacle::Refused(why)),
                (false, Some(why)) => return Err(Obstacle::Blocked(slot.motion.id, why)),
                (false, None) => trial.skip_to_cut_off(&slot, motion)?,
            }
        }
    }

    /// Checking verifies signatures, so it is left out where no other proposal can have spoilt the change.
    fn refusal_of(&self, slot: &Slot) -> Option<Refusal> {
        let is_doubtful =
            slot.motion.renews_keys() || matches!(slot.delay, Some(Delay::Refused(_)));
        (is_doubtful && !slot.locked).then(|| self.check_change(slot.change()).err())?
    }

    /// Goes to the cut-off at which `slot` locks in, or else it or `motion` lapses.
    fn skip_to_cut_off(&mut self, slot: &Slot, motion: &Motion) -> Result<(), Obstacle> {
        let epochs = self.epochs;
        let deadline = slot.motion.proposal.deadline.min(motion.proposal.deadline);
        let last_chance =
            epochs.start(epochs.of(deadline)).max(epochs.next_open_start(self.height));
        let start = slot.motion.activation.min(last_chance);
        let next_chance = start.0.checked_add(epochs.0).ok_or(Obstacle::TooFar)?;
        self.height = epochs.cut_off_for(start);
        if start == slot.motion.activation {
            // Only a proposal that is still open afterwards is checked against the next committee.
            if slot.motion.id != motion.id && !self.voids_the_rest(&slot.motion) {
                self.successor = Some(self.plan(Some(slot)).into());
            }
            self.agenda.edit().slot.iter_mut().for_each(|slot| slot.locked = true);
        }
        self.close_lapsed(Height(next_chance));
        Ok(())
    }
}

fn end_of(motion: &Motion, closed: &[Closed]) -> Option<Result<Height, Obstacle>> {
    let own = closed.iter().find(|it| it.id == motion.id)?;
    Some(match own.voider(closed) {
        Some(voider) => Err(Obstacle::Voided(voider.summary.clone())),
        None if own.ending == Ending::Activated => Ok(own.height),
        None => Err(Obstacle::Lapses(own.height)),
    })
}
