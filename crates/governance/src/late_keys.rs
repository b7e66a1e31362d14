//! Members that missed a change of suite: the window in which their old keys still speak for them,
//! and the grants by which they return after it.

use keyturn_chain::control::{Change, Grant, GrantPath, Refusal, Request, Ruling, Terms};
use keyturn_chain::{Committee, Height, Member, ValidatorId};
use keyturn_crypto::{Keys, Rule, Suite};

use crate::{Governance, Judgement, require};

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "it would erase the keys that validator {validator} has just claimed. Try again after height \
     {cut_off}, or propose it with --at {safe_from}"
)]
pub struct ErasedClaim {
    validator: ValidatorId,
    cut_off: Height,
    safe_from: Height,
}

impl Governance {
    /// Whether `request` proposes or approves a step that would lock in at the next cut-off, and so
    /// take away claimed keys which that cut-off is to schedule.
    ///
    /// The chain allows that, and its verdicts are for ever. So it is a node's API that refuses it.
    pub fn erases_claim(&self, request: &Request) -> Option<ErasedClaim> {
        let (change, activation) = self.put_forward(request)?;
        let start = self.epochs.next_open_start(self.height.next());
        let is_due = self.has(Rule::Grants) && activation <= start;
        change.suite().filter(|suite| is_due && self.adds_a_scheme(*suite))?;
        let mut members = self.upcoming().members.iter().map(|member| member.id);
        let validator =
            members.find(|id| self.is_keyless(*id) && self.keys_of(*id).next().is_some())?;
        let (cut_off, safe_from) = (self.epochs.cut_off_for(start), start + self.epochs.0);
        Some(ErasedClaim { validator, cut_off, safe_from })
    }

    /// Whether the list of grants in force for the next block holds `grant` at `path`.
    pub fn has_granted(&self, grant: &Grant, path: &GrantPath) -> bool {
        path.leads_from(grant, &self.grants())
    }

    /// The terms of the committee that would start at `first_height`, with or without `change`.
    pub(crate) fn planned_terms(&self, change: Option<&Change>, first_height: Height) -> Terms {
        let after = |epochs: u16| Some(first_height + self.epochs.start(epochs.into()).0);
        let until = match change {
            Some(Change::SuiteWithWindow(_, epochs)) => after(*epochs),
            Some(Change::Suite(suite)) if self.adds_a_scheme(*suite) => {
                after(Committee::LATE_KEY_EPOCHS)
            }
            Some(Change::Suite(_)) => None,
            Some(Change::Retire(schemes)) if self.ends_late_keys(schemes) => None,
            _ => self.upcoming().late_keys_until(self.epochs),
        };
        Terms {
            blocks: self.parameters_after(change).blocks,
            late_keys_until: until.filter(|&until| first_height < until),
        }
    }

    pub(crate) fn adds_a_scheme(&self, suite: Suite) -> bool {
        suite.schemes().len() > self.upcoming().suite.schemes().len()
    }

    /// Whether `member`, which lacks a key of `suite`, keeps the rest in a committee with `terms`.
    /// A change of suite ends the window of the one before, so that no proposal can prolong it.
    pub(crate) fn may_register_late(&self, member: &Member, suite: Suite, terms: Terms) -> bool {
        let old = self.upcoming();
        terms.late_keys_until.is_some() && (suite == old.suite || old.signer(member.id).is_ok())
    }

    /// Whether `validator` is a member that has no keys in the upcoming committee.
    pub(crate) fn is_keyless(&self, validator: ValidatorId) -> bool {
        self.upcoming().member(validator).is_some_and(|member| member.keys.suite().is_none())
    }

    pub(crate) fn may_claim(&self, validator: ValidatorId, keys: &Keys, path: &GrantPath) -> bool {
        self.is_keyless(validator)
            && self.has_granted(&Grant::of_seat(validator, keys.fingerprint()), path)
    }

    /// Registers granted keys, which the next cut-off then schedules.
    pub(crate) fn claim(&mut self, validator: ValidatorId, keys: &Keys) -> Judgement {
        require(keys.suite() == Some(self.upcoming().suite), Refusal::WrongKeys)?;
        if self.keys_of(validator).eq(keys.iter()) {
            return Ok(Ruling::Unchanged);
        }
        keys.iter().try_for_each(|key| self.check_new_key(key))?;
        keys.iter().for_each(|key| self.used_keys.insert(key.fingerprint()));
        self.record_mut(validator).registered =
            keys.iter().map(|key| (key.scheme, key.clone())).collect();
        Ok(Ruling::Applied)
    }
}
