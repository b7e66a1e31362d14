//! Operators: they keep key files, register keys, and propose and approve changes.

use std::collections::VecDeque;
use std::time::Duration;

use keyturn_chain::control::view::{Ending, GovernanceView, KeyState, KeyView, ValidatorView};
use keyturn_chain::control::{
    Applicant, Author, Change, Control, Membership, Proposal, Replacement, Request, Ruling, Share,
};
use keyturn_chain::{Height, ValidatorId, Weight};
use keyturn_crypto::{Keyring, ProtocolVersion, PublicKey, Scheme, SecretKey, Signer, Suite};
use keyturn_ledger::Bundle;
use keyturn_protocol::{Input, keeper};

use super::judge::is_under_a_third;
use super::world::trace;
use super::{Group, Simulation};

/// How long an operator waits for a control message before it signs and sends it again.
const PATIENCE: Duration = Duration::from_millis(1500);

/// The person behind one machine.
#[derive(Default)]
pub struct Operator {
    /// Every key that it holds, whether or not the node has the file.
    vault: Keyring,
    /// Schemes whose key files the node lacks.
    withheld: Vec<Scheme>,
    /// Keys that are lost, though the end of a run may find them again.
    lost: Vec<SecretKey>,
    to_register: Vec<SecretKey>,
    /// It registers no key of a new scheme until that scheme is in force.
    pub lags: bool,
    /// The sequence number that it last signed for, and when.
    sent: Option<(u64, Duration)>,
}

/// What the operators have agreed to bring about.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Goal {
    Suite(Suite),
    Version(ProtocolVersion),
    /// Some change of members or weights that keeps the liars under a third.
    Members,
    /// New keys for this machine's validator.
    Keys(usize),
}

#[derive(Default)]
pub struct Agenda {
    pub goals: VecDeque<Goal>,
    motion: Option<Motion>,
    /// The `min_ready` of proposals, if not the default.
    pub min_ready: Option<Share>,
    /// Whether operators register the keys that a goal needs, and erase retired ones.
    pub tends_keys: bool,
    /// The chance that an operator lets a tick pass.
    pub sloth: u64,
    /// Whether operators resume nodes that are held back.
    pub resumes: bool,
    /// Whether they try to cancel the next approved change of suite. They then propose it anew.
    pub regrets: bool,
    view: Option<GovernanceView>,
}

/// The change that is being pursued.
struct Motion {
    change: Change,
    action: String,
    since: Height,
    activation: Option<Height>,
    /// The keys of the validator that it adds, until that has a machine.
    applicant: Option<Keyring>,
}

impl Operator {
    pub fn new(vault: Keyring) -> Self {
        Self { vault, ..Self::default() }
    }
}

impl Agenda {
    pub fn is_done(&self) -> bool {
        self.goals.is_empty() && self.motion.is_none()
    }
}

impl Simulation {
    /// Has these machines' operators make and register a key. If they have one, it is a rotation.
    pub fn register_keys(&mut self, group: impl Into<Group>, scheme: Scheme) {
        for machine in group.into() {
            trace!(self, Story, "m{machine} makes a key of {scheme}");
            let key = SecretKey::from_seed(scheme, &self.dice.bytes());
            self.edit_keys(machine, |operator| {
                operator.to_register.retain(|unsent| unsent.public().scheme != scheme);
                operator.vault.0.push(key.clone());
                operator.to_register.push(key);
            });
        }
    }

    /// Has the operators propose and approve `change`, for `activation` or else the earliest height.
    pub fn propose(&mut self, change: Change, activation: Option<Height>) {
        let (action, since) = (change.summary().to_string(), self.judge.height());
        trace!(self, Story, "operators agree to {action}");
        self.agenda.motion = Some(Motion { change, action, since, activation, applicant: None });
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

    /// The operator of `machine` loses all its keys.
    pub(super) fn lose_keys(&mut self, machine: usize) {
        trace!(self, Story, "m{machine} loses its keys");
        self.edit_keys(machine, |operator| {
            operator.lost.append(&mut operator.vault.0);
            operator.to_register.clear();
        });
    }

    pub(super) fn find_lost_keys(&mut self, machine: usize) {
        self.edit_keys(machine, |operator| operator.vault.0.append(&mut operator.lost));
    }

    fn edit_keys(&mut self, machine: usize, edit: impl FnOnce(&mut Operator)) {
        let validator = self.machines[machine].validator;
        let owner = self.machine_of(validator).expect("this machine runs it");
        let operator = &mut self.machines[owner].operator;
        edit(operator);
        let mut keyring = operator.vault.clone();
        keyring.0.retain(|key| !operator.withheld.contains(&key.public().scheme));
        for twin in self.machines_that(|other| other.validator == validator) {
            self.machines[twin].keyring = keyring.clone();
            self.tell_replica(twin, Input::Keys(keyring.clone()));
            self.tell_keeper(twin, keeper::Input::Keys(keyring.clone()));
        }
    }

    /// The first machine that runs `validator`.
    pub(super) fn machine_of(&self, validator: ValidatorId) -> Option<usize> {
        self.machines.iter().position(|machine| machine.validator == validator)
    }

    pub(super) fn tend_operators(&mut self) {
        let kept = self.agenda.view.take().filter(|view| view.height == self.judge.height());
        let is_new = kept.is_none();
        let view = kept.unwrap_or_else(|| self.judge.state.governance().view());
        if is_new {
            self.tend_motion(&view);
        }
        for validator in &view.validators {
            let Some(machine) = self.machine_of(validator.validator) else { continue };
            if is_new && self.agenda.tends_keys {
                self.tend_keys(machine, validator, &view);
            }
            let sent = self.machines[machine].operator.sent;
            let waits =
                sent.is_some_and(|(it, at)| it == validator.sequence && self.now < at + PATIENCE);
            if !waits && !self.dice.percent(self.agenda.sloth) {
                self.act_for(machine, validator, &view);
            }
        }
        self.agenda.view = Some(view);
    }

    fn tend_motion(&mut self, view: &GovernanceView) {
        if let Some(motion) = &mut self.agenda.motion {
            let added = view.validators.iter().find(|added| added.weight == Weight(0));
            let newcomer =
                added.and_then(|added| Some((added.validator, motion.applicant.take()?)));
            let past = view.past.iter().filter(|past| past.height > motion.since);
            let ended =
                |ending| past.clone().any(|it| it.ending == ending && it.action == motion.action);
            self.agenda.regrets &= !ended(Ending::Cancelled);
            if ended(Ending::Activated) {
                self.agenda.motion = None;
                self.agenda.goals.pop_front();
            }
            if let Some((validator, keyring)) = newcomer {
                let machine = self.add_machine(validator, keyring);
                self.start(machine);
            }
        }
        // A validator with no key of the suite comes first, since other changes may need it ready.
        let is_usable = |key: &KeyView| view.suite.schemes().contains(&key.scheme);
        let stranded = view.validators.iter().find(|it| !it.keys.iter().any(is_usable));
        let stranded = stranded.and_then(|stranded| self.machine_of(stranded.validator));
        if self.agenda.motion.is_none()
            && self.agenda.tends_keys
            && let Some(machine) = stranded
        {
            self.agenda.goals.push_front(Goal::Keys(machine));
        }
        if self.agenda.motion.is_none()
            && let Some(&goal) = self.agenda.goals.front()
        {
            self.pursue(goal, view);
        }
    }

    fn pursue(&mut self, goal: Goal, view: &GovernanceView) {
        let key = |&scheme| SecretKey::from_seed(scheme, &self.dice.bytes());
        let keys: Vec<_> = view.suite.schemes().iter().map(key).collect();
        let signer = Signer::new(keys.clone()).expect("they are one for each scheme");
        match goal {
            Goal::Suite(suite) => self.propose(Change::Suite(suite), None),
            Goal::Version(version) => self.propose(Change::Version(version), None),
            Goal::Keys(machine) if view.validator(self.machines[machine].validator).is_some() => {
                let replacement =
                    Replacement::sign(&view.network, self.machines[machine].validator, &signer);
                self.edit_keys(machine, |operator| operator.vault.0.extend(keys));
                self.propose(Change::Keys(replacement), None);
            }
            Goal::Members if let Some(members) = self.draw_membership(&signer) => {
                self.propose(Change::Members(members), None);
                self.agenda.motion.as_mut().expect("it was proposed").applicant =
                    Some(Keyring(keys));
            }
            Goal::Keys(_) | Goal::Members => drop(self.agenda.goals.pop_front()),
        }
    }

    /// A change that moves under a third of the weight, and leaves the liars under a third.
    fn draw_membership(&mut self, applicant: &Signer) -> Option<Membership> {
        let committee = self.judge.committee().clone();
        let member = self.dice.choose(&committee.members)?;
        let moved = Weight(self.dice.number(1..=committee.total_weight().0.div_ceil(3)));
        let mut next = keyturn_chain::Roster::clone(&committee);
        next.members.retain(|other| other.id != member.id);
        let (mut change, mut with) = (Membership::default(), |id, weight| {
            next.members.push(keyturn_chain::Member { id, weight, ..member.clone() });
        });
        let moved = match self.dice.index(3) {
            0 => {
                let name = "newcomer".to_owned();
                change.add.push(Applicant::sign(&self.judge.hashes()[0], name, moved, applicant));
                with(member.id, member.weight);
                with(ValidatorId(u32::MAX), moved);
                moved
            }
            1 => {
                change.reweigh.push((member.id, member.weight + moved));
                with(member.id, member.weight + moved);
                moved
            }
            _ => {
                change.remove.push(member.id);
                member.weight
            }
        };
        let next = keyturn_chain::Committee::new(next);
        let liars = self.weight_of(self.machines_that(|machine| !machine.is_honest()), &next);
        (is_under_a_third(moved.0, &committee) && is_under_a_third(liars, &next)).then_some(change)
    }

    /// Makes the keys that the suite in force or the coming one needs, and erases retired ones.
    fn tend_keys(&mut self, machine: usize, own: &ValidatorView, view: &GovernanceView) {
        let operator = &self.machines[machine].operator;
        let coming = match self.agenda.goals.front() {
            Some(Goal::Suite(suite)) if !operator.lags => *suite,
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
        if is_settled && self.dice.percent(50) {
            let earlier =
                self.judge.committee_at(self.judge.committee().first_height.back(1)).clone();
            let retired = earlier.member(own.validator).into_iter().flat_map(|it| it.keys.iter());
            let retired: Vec<_> = retired.filter(|key| !lists(own, key)).collect();
            self.edit_keys(machine, |it| it.vault.0.retain(|key| !retired.contains(&key.public())));
        }
    }

    /// Signs and sends the operator's next control message, if it has one.
    fn act_for(&mut self, machine: usize, own: &ValidatorView, view: &GovernanceView) {
        let operator = &mut self.machines[machine].operator;
        operator.to_register.retain(|key| !lists(own, key.public()));
        if operator.to_register.is_empty() && self.agenda.motion.is_none() {
            return;
        }
        let active = own.keys.iter().filter(|key| key.state == KeyState::Active);
        let secrets = active.filter_map(|key| key.secret(&operator.vault)).cloned();
        let Ok(signer) = Signer::new(secrets) else { return };
        let (network, suite) = (view.network, view.suite);
        let author =
            Author { network, validator: own.validator, sequence: own.sequence, suite, signer };
        let governance = self.judge.state.governance();
        let applies = |control: &Control| governance.dry_run(control) == Ok(Ruling::Applied);
        let mut registrations = operator.to_register.iter().map(|key| author.register(key));
        let control = registrations.find(applies).or_else(|| {
            let request = self.agenda.request(own.validator, view, self.genesis.epochs())?;
            let is_mine = !matches!(request, Request::Propose(_)) || self.dice.percent(15);
            is_mine.then(|| author.sign(request)).filter(applies)
        });
        let Some(control) = control else { return };
        self.machines[machine].operator.sent = Some((own.sequence, self.now));
        let elsewhere = self.dice.choose(self.machines_that(|machine| machine.running().is_some()));
        let node = elsewhere.filter(|_| self.dice.percent(30)).unwrap_or(machine);
        self.offer_control(node, control);
    }

    fn offer_control(&mut self, machine: usize, control: Control) {
        let bundle = Bundle { controls: vec![control], transfers: Vec::new() };
        self.tell_replica(machine, Input::Offer { bundle, again: false });
    }
}

/// Whether the chain says that the validator needs `key`, now or later.
fn lists(own: &ValidatorView, key: &PublicKey) -> bool {
    own.keys.iter().any(|listed| listed.fingerprint == key.fingerprint())
}

impl Agenda {
    /// What `validator` can do for the motion.
    fn request(
        &self,
        validator: ValidatorId,
        view: &GovernanceView,
        epochs: keyturn_chain::Epochs,
    ) -> Option<Request> {
        let motion = self.motion.as_ref()?;
        if let Some(pending) = &view.pending {
            let cancels = self.regrets && matches!(motion.change, Change::Suite(_));
            return cancels.then_some(Request::Cancel(pending.terms.proposal));
        }
        if let Some(open) = view.open.iter().find(|open| open.action == motion.action) {
            return (!open.approvals.contains(&validator))
                .then_some(Request::Approve(open.proposal));
        }
        let activation = motion.activation.unwrap_or(epochs.start(epochs.of(view.height + 4) + 1));
        let mut proposal = Proposal::new(motion.change.clone(), activation, epochs);
        proposal.min_ready = self.min_ready.unwrap_or(proposal.min_ready);
        Some(Request::Propose(proposal))
    }
}
