//! The keys that operators make, hold, lose and erase, and the files that their nodes get.

use std::time::Duration;

use keyturn_chain::control::Change;
use keyturn_chain::control::view::{GovernanceView, KeyState, ValidatorView};
use keyturn_crypto::{Keyring, PublicKey, Scheme, SecretKey};

use super::Goal;
use crate::sim::world::trace;
use crate::sim::{Group, Simulation};

/// The person behind one machine.
#[derive(Default)]
pub struct Operator {
    /// Every key that it holds, whether or not the node has the file.
    pub(super) vault: Keyring,
    /// Schemes whose key files the node lacks.
    withheld: Vec<Scheme>,
    /// Keys that are lost, though the end of a run may find them again.
    lost: Vec<SecretKey>,
    pub(super) to_register: Vec<SecretKey>,
    /// It registers no key of a new scheme until that scheme is in force.
    pub lags: bool,
    /// The sequence number that it last signed for, and when.
    pub(super) sent: Option<(u64, Duration)>,
}

impl Operator {
    pub fn new(vault: Keyring) -> Self {
        Self { vault, ..Self::default() }
    }
}

impl Simulation {
    /// Has these machines' operators make and register a key. If they have one, it is a rotation.
    pub fn register_keys(&mut self, group: impl Into<Group>, scheme: Scheme) {
        for machine in group.into() {
            trace!(self, Story, "m{machine} makes a key of {scheme}");
            let key = SecretKey::from_seed(scheme, &self.rng.bytes());
            self.register_key(machine, key);
        }
    }

    pub(in crate::sim) fn register_key(&mut self, machine: usize, key: SecretKey) {
        self.edit_keys(machine, |operator| {
            operator.to_register.retain(|unsent| unsent.public().scheme != key.public().scheme);
            operator.vault.0.push(key.clone());
            operator.to_register.push(key);
        });
    }

    /// Takes the key files of `scheme` away from these nodes.
    pub fn withhold_keys(&mut self, group: impl Into<Group>, scheme: Scheme) {
        for machine in group.into() {
            trace!(self, Story, "m{machine} lacks its files of {scheme}");
            self.edit_keys(machine, |operator| operator.withheld.push(scheme));
        }
    }

    /// Gives these nodes all key files that their operators hold.
    pub fn return_keys(&mut self, group: impl Into<Group>) {
        group.into().for_each(|machine| self.edit_keys(machine, |it| it.withheld.clear()));
    }

    /// The operator of `machine` loses the key that it has made last.
    pub fn lose_newest_key(&mut self, machine: usize) {
        trace!(self, Story, "m{machine} loses its newest key");
        self.edit_keys(machine, |operator| operator.lost.extend(operator.vault.0.pop()));
    }

    /// The operator of `machine` loses all its keys.
    pub(in crate::sim) fn lose_keys(&mut self, machine: usize) {
        trace!(self, Story, "m{machine} loses its keys");
        self.edit_keys(machine, |operator| {
            operator.lost.append(&mut operator.vault.0);
            operator.to_register.clear();
        });
    }

    pub(in crate::sim) fn find_lost_keys(&mut self, machine: usize) {
        self.edit_keys(machine, |operator| operator.vault.0.append(&mut operator.lost));
    }

    pub(super) fn edit_keys(&mut self, machine: usize, edit: impl FnOnce(&mut Operator)) {
        let validator = self.machines[machine].validator;
        let owner = self.machine_of(validator).expect("this machine runs it");
        let operator = &mut self.machines[owner].operator;
        edit(operator);
        let mut keyring = operator.vault.clone();
        keyring.0.retain(|key| !operator.withheld.contains(&key.public().scheme));
        for twin in self.machines_that(|other| other.validator == validator) {
            self.machines[twin].keyring = keyring.clone();
            // A signer's nodes learn of it when they renew their lease.
            if self.machines[twin].signer.is_none() {
                self.give_keys(twin, keyring.clone());
            }
        }
    }

    /// Makes the keys that the suite in force or the coming one needs, and erases retired ones.
    pub(super) fn tend_keys(&mut self, machine: usize, own: &ValidatorView, view: &GovernanceView) {
        let operator = &self.machines[machine].operator;
        let coming = match self.agenda.goals.front() {
            Some(Goal::Suite(suite) | Goal::SuiteWithWindow(suite, _)) if !operator.lags => *suite,
            _ => view.suite,
        };
        let has = |scheme| {
            own.keys.iter().any(|key| key.scheme == scheme)
                || operator.to_register.iter().any(|key| key.public().scheme == scheme)
        };
        let lacking = coming.schemes().iter().find(|&&scheme| !has(scheme));
        if let Some(&scheme) =
            lacking.filter(|_| own.keys.iter().any(|key| key.state == KeyState::Active))
        {
            self.register_keys(machine, scheme);
        }
        let is_settled =
            self.agenda.motion.as_ref().is_none_or(|it| !matches!(it.change, Change::Keys(_)))
                && self.judge.committee().first_height + 3 == view.height;
        if is_settled && self.rng.percent(50) {
            let earlier =
                self.judge.committee_at(self.judge.committee().first_height.back(1)).clone();
            let retired = earlier.member(own.validator).into_iter().flat_map(|it| it.keys.iter());
            let retired: Vec<_> = retired.filter(|key| !lists(own, key)).collect();
            self.edit_keys(machine, |it| it.vault.0.retain(|key| !retired.contains(&key.public())));
        }
    }
}

/// Whether the chain says that the validator needs `key`, now or later.
pub(super) fn lists(own: &ValidatorView, key: &PublicKey) -> bool {
    own.keys.iter().any(|listed| listed.fingerprint == key.fingerprint())
}
