//! What becomes of a proposal if it gets its approvals, all nodes are ready, and nothing else is sent.
//!
//! A copy of the state takes the chain's own steps, and leaves out the blocks in which none is due.

use std::collections::{BTreeMap, BTreeSet};

use keyturn_chain::Height;
use keyturn_chain::control::view::{Delay, Summary};
use keyturn_chain::control::{ProposalId, Refusal};

use crate::Governance;
use crate::agenda::{Motion, Slot};

#[derive(Debug, Clone, thiserror::Error)]
pub(crate) enum Obstacle {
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

/// The height at which each open or pending proposal activates.
pub(crate) type Forecasts = BTreeMap<ProposalId, Result<Height, Obstacle>>;

impl Governance {
    /// The approved proposals share one trial. Each of the others has its own, since it gets its
    /// approvals there, and the rest do not.
    pub(crate) fn forecasts(&self) -> Forecasts {
        let mut start = self.clone();
        if let Some(candidacy) = start.candidacy.take() {
            start.adopt(&candidacy);
        }
        let agenda = start.agenda.edit();
        agenda.closed.clear();
        agenda.open.retain(|it| self.has_quorum(it));
        let mut trial = Trial {
            state: start.clone(),
            watched: start.agenda.live().map(|it| it.id).collect(),
            checked: BTreeSet::new(),
            ends: Forecasts::new(),
        };
        trial.run(None);
        let mut place = 0;
        for motion in &self.agenda.open {
            if self.has_quorum(motion) {
                place += 1;
            } else {
                (trial.state, trial.watched) = (start.clone(), [motion.id].into());
                trial.state.agenda.edit().open.insert(place, motion.clone());
                trial.run(Some(motion.id));
            }
        }
        trial.ends
    }
}

struct Trial {
    state: Governance,
    /// The proposals whose ends it has yet to find.
    watched: BTreeSet<ProposalId>,
    /// Those that were allowed at their turn. New keys take their turns in one order in every run.
    checked: BTreeSet<ProposalId>,
    ends: Forecasts,
}

impl Trial {
    fn run(&mut self, to_approve: Option<ProposalId>) {
        while !self.watched.is_empty() {
            if let Err(obstacle) = self.turn(to_approve) {
                let rest = std::mem::take(&mut self.watched);
                self.ends.extend(rest.into_iter().map(|id| (id, Err(obstacle.clone()))));
            }
        }
    }

    /// Has a proposal lock in or close. An error holds for all that are still watched.
    fn turn(&mut self, to_approve: Option<ProposalId>) -> Result<(), Obstacle> {
        self.open_block();
        let state = &mut self.state;
        if let Some(own) = to_approve.and_then(|id| state.agenda.edit().motion_mut(id)) {
            own.approvals = state.committee.members.iter().map(|it| it.id).collect();
        }
        state.fill_slot();
        let slot = state.agenda.slot.clone().ok_or(Obstacle::LosesQuorum(state.height))?;
        state.hand_over();
        if slot.locked {
            state.height = slot.motion.activation.back(1);
            return Ok(());
        }
        if let Some(why) = self.refusal_of(&slot) {
            self.end(slot.motion.id, Err(Obstacle::Refused(why)));
            return Err(Obstacle::Blocked(slot.motion.id, why));
        }
        self.skip_to_cut_off(&slot)
    }

    fn open_block(&mut self) {
        let locked = self.state.agenda.locked().map(|slot| slot.motion.clone());
        self.state.open_block();
        if let Some(motion) = locked {
            self.end(motion.id, Ok(motion.activation));
            self.end_the_closed(Obstacle::Voided(motion.proposal.change.summary()));
        }
    }

    fn end(&mut self, id: ProposalId, end: Result<Height, Obstacle>) {
        self.ends.extend(self.watched.take(&id).map(|id| (id, end)));
    }

    fn end_the_closed(&mut self, obstacle: Obstacle) {
        let live = self.state.agenda.live().map(|it| it.id).filter(|id| self.watched.contains(id));
        for id in &self.watched - &live.collect() {
            self.end(id, Err(obstacle.clone()));
        }
    }

    /// Checking verifies signatures, so it is left out where no other proposal can have spoilt the change.
    fn refusal_of(&mut self, slot: &Slot) -> Option<Refusal> {
        let is_doubtful =
            slot.motion.renews_keys() || matches!(slot.delay, Some(Delay::Refused(_)));
        if !is_doubtful || self.checked.contains(&slot.motion.id) {
            return None;
        }
        let refusal = self.state.check_change(slot.change()).err();
        self.checked.extend(refusal.is_none().then_some(slot.motion.id));
        refusal
    }

    /// Goes to the cut-off at which `slot` locks in, or else it or a watched proposal lapses.
    fn skip_to_cut_off(&mut self, slot: &Slot) -> Result<(), Obstacle> {
        let (epochs, state) = (self.state.epochs, &mut self.state);
        let watched = state.agenda.open.iter().filter(|it| self.watched.contains(&it.id));
        let deadline =
            watched.map(|it| it.proposal.deadline).fold(slot.motion.proposal.deadline, Height::min);
        let last_chance =
            epochs.start(epochs.of(deadline)).max(epochs.next_open_start(state.height));
        let start = slot.motion.activation.min(last_chance);
        let next_chance = start.0.checked_add(epochs.0).ok_or(Obstacle::TooFar)?;
        state.height = epochs.cut_off_for(start);
        if start == slot.motion.activation {
            // Planning is costly, and new keys bear only on another replacement for the same seat.
            let seat = |motion: &Motion| motion.replacement().map(|it| it.validator);
            let is_repeated = seat(&slot.motion)
                .is_some_and(|id| state.agenda.open.iter().any(|it| seat(it) == Some(id)));
            state.successor = Some(match is_repeated {
                true => state.plan(Some(slot)).into(),
                false => state.committee.clone(),
            });
            for key in slot.motion.replacement().iter().flat_map(|new| new.keys.iter()) {
                state.used_keys.insert(key.fingerprint());
            }
            state.agenda.edit().slot.iter_mut().for_each(|slot| slot.locked = true);
        }
        state.close_lapsed(Height(next_chance));
        self.end_the_closed(Obstacle::Lapses(self.state.height));
        Ok(())
    }
}
