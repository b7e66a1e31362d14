//! Which changes are allowed, and the committee that each one gives.

use std::collections::BTreeSet;

use keyturn_chain::control::{Change, Membership, Refusal, Replacement};
use keyturn_chain::{Committee, Member, Rejection, Roster, ValidatorId, Weight, check_ratchet};
use keyturn_crypto::{Keys, ProtocolVersion, PublicKey, Rule, Suite};

use crate::agenda::Slot;
use crate::{Governance, require};

impl Governance {
    /// Checks `change` against the committee that it would replace.
    pub(crate) fn check_change(&self, change: &Change) -> Result<(), Refusal> {
        let old = self.upcoming();
        match change {
            Change::Suite(suite) => check_suite(old, *suite),
            Change::SuiteWithWindow(suite, _) => {
                check_suite(old, *suite)?;
                require(self.adds_a_scheme(*suite), Refusal::NeedlessWindow)
            }
            Change::Version(version) => {
                require(*version != old.version, Refusal::NoChange)?;
                require(*version > old.version, Refusal::VersionFalls)
            }
            Change::Members(membership) => {
                check_weights(old, membership, self.committee.version)?;
                self.check_applicants(membership)
            }
            Change::Keys(replacement) => self.check_replacement(replacement),
            Change::Grants(tree) => require(*tree != self.grants(), Refusal::NoChange),
            Change::Retire(schemes) => self.check_retirement(schemes),
            Change::SetTimeBack(_) => Ok(()),
            Change::Access(change) => {
                let after = old.access().after(change).ok_or(Refusal::BadReader)?;
                require(after != *old.access(), Refusal::NoChange)
            }
            Change::NameAsset(terms) => self.check_naming(terms),
            Change::NewAsset(new) => self.check_new_asset(new),
            Change::Parameters(parameters) => self.check_parameters(change, parameters),
        }
    }

    fn check_applicants(&self, membership: &Membership) -> Result<(), Refusal> {
        let is_few = membership.add.len() <= Membership::MAX_APPLICANTS;
        require(is_few || !self.has(Rule::BoundedBlocks), Refusal::TooManyMembers)?;
        let mut seen = BTreeSet::new();
        for applicant in &membership.add {
            require(Member::is_name(&applicant.operator), Refusal::BadTerms)?;
            require(applicant.keys.suite() == Some(self.upcoming().suite), Refusal::WrongKeys)?;
            for key in applicant.keys.iter() {
                self.check_new_key(key)?;
                require(seen.insert(key), Refusal::DuplicateKey)?;
            }
            applicant.verify(&self.network).map_err(|_| Refusal::BadProof)?;
        }
        Ok(())
    }

    fn check_replacement(&self, replacement: &Replacement) -> Result<(), Refusal> {
        let Replacement { validator, keys, .. } = replacement;
        let member = self.upcoming().member(*validator).ok_or(Refusal::BadMember)?;
        require(keys.suite() == Some(self.upcoming().suite), Refusal::WrongKeys)?;
        require(*keys != member.keys, Refusal::NoChange)?;
        let mut new = keys.iter().filter(|&key| self.keys_of(*validator).all(|own| own != key));
        new.try_for_each(|key| self.check_new_key(key))?;
        replacement.verify(&self.network).map_err(|_| Refusal::BadProof)
    }

    /// The protocol version and the suite after `change`.
    pub(crate) fn rules_after(&self, change: Option<&Change>) -> (ProtocolVersion, Suite) {
        let old = self.upcoming();
        match change {
            Some(Change::Version(version)) => (*version, old.suite),
            _ => (old.version, change.and_then(Change::suite).unwrap_or(old.suite)),
        }
    }

    /// The committee that a cut-off now would fix, with or without an approved proposal.
    pub(crate) fn plan(&self, slot: Option<&Slot>) -> Committee {
        let old = self.upcoming();
        let (version, suite) = self.rules_after(slot.map(Slot::change));
        let member = |id, operator: &String, weight| Member {
            id,
            operator: operator.clone(),
            weight,
            keys: self.coming_keys(id, slot, |key| self.is_shown(id, key)),
        };
        let staying = old.members.iter().filter_map(|old| {
            let weight = match slot.map(Slot::change) {
                Some(Change::Members(membership)) => weight_after(membership, old.id, old.weight)?,
                _ => old.weight,
            };
            Some(member(old.id, &old.operator, weight))
        });
        let added = slot.into_iter().flat_map(Slot::applicants);
        let added = added.map(|(id, new)| member(id, &new.operator, new.weight));
        let mut members: Vec<_> = staying.chain(added).collect();
        let first_height = self.epochs.next_open_start(self.height);
        let terms = self.planned_terms(slot.map(Slot::change), first_height);
        for unkeyed in members.iter_mut().filter(|member| member.keys.suite() != Some(suite)) {
            if self.has(Rule::LateKeyWindow) && !self.may_register_late(unkeyed, suite, terms) {
                unkeyed.keys = Keys::default();
            }
        }
        let roster = Roster { number: old.number + 1, first_height, version, suite, members };
        let mut lineage = old.lineage().cloned().unwrap_or_default();
        lineage.retired = self.retired_after(slot.map(Slot::change));
        if let Some(Change::SetTimeBack(time_ms)) = slot.map(Slot::change) {
            lineage.time_set_backs.insert(first_height, *time_ms);
        }
        let changed = match slot.map(Slot::change) {
            Some(Change::Access(change)) => old.access().after(change),
            _ => None,
        };
        Committee::after(self.committee.version, roster, terms, lineage)
            .with_access(changed.unwrap_or_else(|| old.access().clone()))
    }

    /// `validator`'s keys in the next committee, with or without an approved proposal. A rotated key
    /// replaces a working one only if it is `usable`.
    pub(crate) fn coming_keys(
        &self,
        validator: ValidatorId,
        slot: Option<&Slot>,
        usable: impl Fn(&PublicKey) -> bool,
    ) -> Keys {
        if let Some(keys) = slot.and_then(|slot| slot.keys_for(validator)) {
            return keys.clone();
        }
        let (_, suite) = self.rules_after(slot.map(Slot::change));
        let keys = suite.schemes().iter().filter_map(|&scheme| {
            let keys = self.keys_of(validator).filter(|key| key.scheme == scheme);
            keys.reduce(|working, rotated| if usable(rotated) { rotated } else { working })
        });
        Keys::new(keys.cloned()).expect("at most one key for each scheme of a suite")
    }
}

fn check_suite(old: &Committee, suite: Suite) -> Result<(), Refusal> {
    // The version is checked first, since the ratchet needs each scheme's strength, and a build
    // knows that only for the schemes of its versions.
    require(suite.usable_in(old.version), Refusal::OutsideVersion)?;
    require(suite.can_vote(), Refusal::SlowScheme)?;
    require(suite != old.suite, Refusal::NoChange)?;
    check_ratchet(old.suite, suite, old.retired()).map_err(|rejection| match rejection {
        Rejection::RatchetStrength(..) => Refusal::RatchetStrength,
        Rejection::RetiredScheme(_) => Refusal::RetiredScheme,
        _ => Refusal::RatchetStep,
    })
}

/// `None` if the member `id` is removed.
pub(crate) fn weight_after(
    membership: &Membership,
    id: ValidatorId,
    before: Weight,
) -> Option<Weight> {
    let reweighed = membership.reweigh.iter().find(|(named, _)| *named == id);
    (!membership.remove.contains(&id)).then_some(reweighed.map_or(before, |(_, weight)| *weight))
}

fn check_weights(
    old: &Committee,
    membership: &Membership,
    version: ProtocolVersion,
) -> Result<(), Refusal> {
    let Membership { add, remove, reweigh } = membership;
    let mut named = BTreeSet::new();
    for id in remove.iter().chain(reweigh.iter().map(|(id, _)| id)) {
        require(old.member(*id).is_some() && named.insert(id), Refusal::BadMember)?;
    }
    let added = add.iter().map(|applicant| applicant.weight);
    let mut weights = added.clone().chain(reweigh.iter().map(|(_, weight)| *weight));
    require(weights.all(Weight::is_allowed), Refusal::BadTerms)?;
    let members = old.members.len() + add.len() - remove.len();
    require(members <= Committee::MAX_MEMBERS, Refusal::TooManyMembers)?;

    let moved = old.members.iter().map(|member| {
        Weight(
            weight_after(membership, member.id, member.weight)
                .unwrap_or_default()
                .0
                .abs_diff(member.weight.0),
        )
    });
    let moved: Weight = moved.chain(added.clone()).sum();
    require(moved > Weight(0), Refusal::NoChange)?;
    let (before, has_no_dead_ends) = (old.total_weight(), version.has(Rule::NoDeadEnds));
    let is_least_move = has_no_dead_ends && moved == Weight(1);
    require(is_least_move || moved.is_under_a_third_of(before), Refusal::TooMuchWeight)?;

    let staying = old.members.iter().filter_map(|it| weight_after(membership, it.id, it.weight));
    let after: Weight = staying.chain(added).sum();
    let is_dead_end = after < before.min(Membership::LEAST_TOTAL);
    require(!(has_no_dead_ends && is_dead_end), Refusal::TooLittleWeight)
}
