//! The changes that operators agree on, and pursue one at a time.

use std::collections::VecDeque;

use keyturn_chain::control::view::{Ending, GovernanceView, KeyView};
use keyturn_chain::control::{
    Applicant, Change, Membership, Proposal, Replacement, Request, Share,
};
use keyturn_chain::{Committee, Epochs, Height, Member, Roster, ValidatorId, Weight};
use keyturn_crypto::{Keyring, ProtocolVersion, SecretKey, Signer, Suite};

use crate::sim::Simulation;
use crate::sim::judge::is_under_a_third;
use crate::sim::world::trace;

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
    pub(super) motion: Option<Motion>,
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
    pub(super) view: Option<GovernanceView>,
}

/// The change that is being pursued.
pub(super) struct Motion {
    pub change: Change,
    action: String,
    since: Height,
    activation: Option<Height>,
    /// The keys of the validator that it adds, until that has a machine.
    applicant: Option<Keyring>,
}

impl Agenda {
    pub fn is_done(&self) -> bool {
        self.goals.is_empty() && self.motion.is_none()
    }

    /// What `validator` can do for the motion.
    pub(super) fn request(
        &self,
        validator: ValidatorId,
        view: &GovernanceView,
        epochs: Epochs,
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

impl Simulation {
    /// Has the operators propose and approve `change`, for `activation` or else the earliest height.
    pub fn propose(&mut self, change: Change, activation: Option<Height>) {
        let (action, since) = (change.summary().to_string(), self.judge.height());
        trace!(self, Story, "operators agree to {action}");
        self.agenda.motion = Some(Motion { change, action, since, activation, applicant: None });
    }

    pub(super) fn tend_motion(&mut self, view: &GovernanceView) {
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
        let key = |&scheme| SecretKey::from_seed(scheme, &self.rng.bytes());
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
        let member = self.rng.choose(&committee.members)?;
        let moved = Weight(self.rng.number(1..=committee.total_weight().0.div_ceil(3)));
        let mut next = Roster::clone(&committee);
        next.members.retain(|other| other.id != member.id);
        let (mut change, mut with) = (Membership::default(), |id, weight| {
            next.members.push(Member { id, weight, ..member.clone() });
        });
        let moved = match self.rng.index(3) {
            0 => {
                let name = "newcomer".to_owned();
                change.add.push(Applicant::sign(self.judge.network(), name, moved, applicant));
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
        let next = Committee::new(next);
        let liars = self.weight_of(self.liars(), &next);
        (is_under_a_third(moved.0, &committee) && is_under_a_third(liars, &next)).then_some(change)
    }
}
