//! What happens by height alone: the cut-off, the handover and the activation.

use std::collections::BTreeSet;
use std::sync::Arc;

use keyturn_chain::control::view::{Delay, Ending};
use keyturn_chain::control::{Change, Replacement};
use keyturn_chain::{Committee, Height, ValidatorId};
use keyturn_crypto::Rule;

use crate::Governance;
use crate::agenda::{Motion, Slot};
use crate::candidacy::Candidacy;

impl Governance {
    pub(crate) fn open_block(&mut self) {
        self.height = self.height.next();
        if let Some(Slot { motion, .. }) = self.agenda.locked()
            && motion.activation == self.height
        {
            self.activate(&motion.clone());
        }
    }

    /// Whether the activation of `motion` closes all open proposals.
    pub(crate) fn voids_the_rest(&self, motion: &Motion) -> bool {
        !(self.has(Rule::UrgentRenewals) && motion.renews_keys())
    }

    fn activate(&mut self, motion: &Motion) {
        let leaves_the_rest_open = !self.voids_the_rest(motion);
        let agenda = self.agenda.edit();
        agenda.close(Ending::Activated, self.height, |other| other.id == motion.id);
        if !leaves_the_rest_open {
            agenda.close(Ending::Voided, self.height, |_| true);
        } else if let Change::Keys(Replacement { validator, .. }) = motion.proposal.change {
            // A thief of the replaced keys may have sent this validator's approvals and cancellations.
            for open in &mut agenda.open {
                open.approvals.remove(&validator);
                open.cancellations.remove(&validator);
            }
            self.records.edit().entry(validator).and_modify(|record| record.shown.clear());
        }
    }

    pub(crate) fn close_block(&mut self) {
        self.fill_slot();
        if self.height == self.epochs.cut_off(self.epochs.of(self.height)) {
            self.cut_off();
        }
        if self.epochs.is_last(self.height) {
            self.settle_candidacy();
            self.hand_over();
        }
    }

    /// Fixes the next epoch's committee, or from protocol version 5 the candidate for it.
    fn cut_off(&mut self) {
        let activation = self.epochs.next_open_start(self.height);
        let next_chance = activation + self.epochs.0;
        let mut successor = self.decide(activation, next_chance).or_else(|| self.routine_plan());
        self.close_lapsed(next_chance);
        self.records.edit().values_mut().for_each(|record| record.shown.clear());
        if self.has(Rule::AcceptedHandovers) {
            // With no key shown, this plan rotates none. All who vote now can vote in it, so it
            // needs no acceptance.
            let planned = std::mem::replace(&mut successor, self.routine_plan());
            let differs = self.agenda.locked().is_some() || planned != successor;
            self.candidacy = planned.filter(|_| differs).map(Candidacy::new);
        }
        self.fix_successor(successor.map(Arc::new), &BTreeSet::new());
    }

    /// The committee that late registrations, rotations and the end of a late-key window give, if
    /// there are any. They need no proposal.
    fn routine_plan(&self) -> Option<Committee> {
        Some(self.plan(None)).filter(|next| {
            next.members != self.committee.members
                || next.trusts_old_keys() != self.committee.trusts_old_keys()
        })
    }

    /// Schedules the keys of `successor`. Its members with none lose what they have registered,
    /// unless they are among the `claimants`.
    pub(crate) fn fix_successor(
        &mut self,
        successor: Option<Arc<Committee>>,
        claimants: &BTreeSet<ValidatorId>,
    ) {
        let ends_late_keys = self.has(Rule::LateKeyWindow);
        for member in successor.iter().flat_map(|next| &next.members) {
            member.keys.iter().for_each(|key| self.used_keys.insert(key.fingerprint()));
            if let Some(record) = self.records.edit().get_mut(&member.id) {
                record.registered.retain(|&scheme, key| member.keys.get(scheme) != Some(key));
                if ends_late_keys
                    && member.keys.suite().is_none()
                    && !claimants.contains(&member.id)
                {
                    record.registered.clear();
                }
            }
        }
        self.successor = successor;
    }

    /// Closes the proposals that have not locked in, and whose deadlines are before `next_chance`.
    pub(crate) fn close_lapsed(&mut self, next_chance: Height) {
        let lapses = |motion: &Motion| motion.proposal.deadline < next_chance;
        let locked = self.agenda.locked().map(|slot| slot.motion.id);
        let agenda = self.agenda.edit();
        agenda.close(Ending::Lapsed, self.height, |m| Some(m.id) != locked && lapses(m));
    }

    /// Locks in or postpones the proposal that is due, and returns its committee if it locks in.
    fn decide(&mut self, activation: Height, next_chance: Height) -> Option<Committee> {
        let slot = self.due_at(activation)?;
        let next = self.plan(Some(slot));
        let counted: Vec<_> =
            next.keyed().filter(|member| self.is_ready(slot, member.id, &member.keys)).collect();
        let ready = counted.iter().map(|member| member.weight).sum();
        let needed = slot.needed(next.total_weight());
        let delay = match self.check_change(slot.change()) {
            Err(refusal) => Some(Delay::Refused(refusal)),
            Ok(()) => self
                .lost_approval(slot)
                .or((ready < needed).then_some(Delay::NotReady { ready, needed })),
        };

        let slot = self.agenda.edit().slot.as_mut()?;
        slot.counted = counted.iter().map(|member| member.id).collect();
        slot.reported.clear();
        match delay {
            Some(delay) => slot.postpone(next_chance, delay),
            None => slot.locked = true,
        }
        slot.locked.then_some(next)
    }

    /// Puts the next epoch's committee in force, and forgets the keys that must not outlive the old.
    pub(crate) fn hand_over(&mut self) {
        let Some(next) = self.successor.take() else { return };
        if let Some(slot) = self.agenda.locked() {
            self.policy = self.policy_after(slot.change());
            let settings = self.parameters_after(Some(slot.change()));
            (self.lasting, self.retired_accounts) = (settings.lasting, settings.retired_accounts);
            self.set_assets(&slot.motion.proposal.clone().change);
        }
        let dropped = |scheme| {
            !next.suite.contains(scheme)
                && (self.committee.suite.contains(scheme) || next.retired().contains(&scheme))
        };
        let slot = self.agenda.slot.as_ref();
        let replaced = match self.agenda.locked().map(Slot::change) {
            Some(Change::Keys(replacement)) => Some(replacement.validator),
            _ => None,
        };
        self.records.edit().retain(|&id, record| {
            // Whoever stole the replaced keys may have registered more.
            record.registered.retain(|&scheme, _| !dropped(scheme) && replaced != Some(id));
            next.member(id).is_some() || slot.is_some_and(|slot| slot.keys_for(id).is_some())
        });
        self.committee = next;
    }
}
