//! The changes that operators agree on, and pursue one at a time.

use std::collections::{BTreeMap, VecDeque};

use keyturn_chain::control::view::{Delay, Ending, GovernanceView, KeyView, ParametersView};
use keyturn_chain::control::{
    AccountStatus, Applicant, Author, Change, Control, Grant, Grants, Holder, Membership,
    Parameter, Proposal, Refusal, Replacement, Request, Ruling, Share,
};
use keyturn_chain::{
    Committee, Epochs, Height, LastingLimits, Member, Roster, ValidatorId, Weight,
};
use keyturn_crypto::{Hash, Keyring, Owner, ProtocolVersion, Scheme, SecretKey, Signer, Suite};

use crate::sim::judge::is_under_a_third;
use crate::sim::world::trace;
use crate::sim::{Group, Simulation};

/// What the operators have agreed to bring about.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Goal {
    Suite(Suite),
    /// Adds a scheme with a late-key window of so many epochs, or before version 3 with none.
    SuiteWithWindow(Suite, u16),
    /// Some change of the block settings or of who may open accounts.
    Parameters,
    ClassicalAccounts(AccountStatus),
    /// Retires ML-DSA-65.
    RetireLattice,
    LatticeAccounts(AccountStatus),
    LastingLimits(LastingLimits),
    /// One of the clearing house's assets.
    Asset {
        is_new: bool,
    },
    /// New keys for every validator that has none, and for every classical account.
    Grants,
    Version(ProtocolVersion),
    /// From protocol version 5 on, lets the time fall back to the true one.
    SetTimeBack,
    /// Some change of members or weights that keeps the liars under a third.
    Members,
    /// New keys for this machine's validator.
    Keys(usize),
}

impl Goal {}

#[derive(Default)]
pub struct Agenda {
    pub goals: VecDeque<Goal>,
    pub(super) motion: Option<Motion>,
    /// A motion that is postponed until a validator has new keys.
    set_aside: Option<Motion>,
    /// The `min_ready` of proposals, if not the default.
    pub min_ready: Option<Share>,
    /// Whether operators register the keys that a goal needs, and erase retired ones.
    pub tends_keys: bool,
    /// Whether the goals lead on to hash-based signatures.
    pub leaves_lattices: bool,
    /// The chance that an operator lets a tick pass.
    pub sloth: u64,
    /// Whether operators resume nodes that are held back.
    pub resumes: bool,
    /// Whether they try to cancel the next approved change of suite. They then propose it anew.
    pub regrets: bool,
    /// The validator that cancels the pending proposal for a while, and then approves it again.
    pub(super) doubter: Option<ValidatorId>,
    /// The last list of grants that they proposed, and the keys that any list has named.
    pub grants: Option<Grants>,
    pub granted_keys: BTreeMap<Hash, Owner>,
    /// How often a liar has taken the classical half of new keys.
    pub vetoes: u64,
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
        self.goals.is_empty() && self.motion.is_none() && self.set_aside.is_none()
    }

    /// What `validator` can do for the motion.
    pub(super) fn request(
        &self,
        validator: ValidatorId,
        view: &GovernanceView,
        epochs: Epochs,
    ) -> Option<Request> {
        let motion = self.motion.as_ref()?;
        let has_slot = |action| self.set_aside.as_ref().is_none_or(|aside| aside.action != action);
        if let Some(pending) = view.pending.as_ref().filter(|it| has_slot(it.terms.action.as_str()))
        {
            let cancels = self.regrets && matches!(motion.change, Change::Suite(_));
            let is_overbooked =
                pending.postponed_because == Some(Delay::Refused(Refusal::Overbooked).to_string());
            if cancels || is_overbooked || self.doubter == Some(validator) {
                return Some(Request::Cancel(pending.terms.proposal));
            }
            let had_doubts = pending.terms.cancellations.contains(&validator);
            return had_doubts.then_some(Request::Approve(pending.terms.proposal));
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
        self.try_to_veto(&change);
        self.agenda.motion = Some(Motion { change, action, since, activation, applicant: None });
    }

    /// Has the operators propose `keys` for the validator of `machine`, and gives that change.
    pub fn replace_keys(&mut self, machine: usize, keys: &Signer) -> Change {
        let validator = self.machines[machine].validator;
        let change = Change::Keys(Replacement::sign(self.judge.network(), validator, keys));
        self.edit_keys(machine, |operator| operator.vault.0.extend_from_slice(keys.secrets()));
        self.propose(change.clone(), None);
        change
    }

    /// Has the operators propose the network's first newcomers, and gives their machines, not started.
    pub fn add_validators(&mut self, weights: &[u64], activation: Height) -> Group {
        let (mut members, mut machines) = (Membership::default(), Vec::new());
        for (id, weight) in (self.genesis.validators.len() as u32..).zip(weights) {
            let (signer, name) =
                (self.new_signer(self.judge.committee().suite), format!("newcomer {id}"));
            members.add.push(Applicant::sign(self.judge.network(), name, Weight(*weight), &signer));
            machines.push(self.join(ValidatorId(id), Keyring(signer.secrets().to_vec())));
        }
        self.propose(Change::Members(members), Some(activation));
        machines.into_iter().collect()
    }

    /// Sets up a machine as `keyturn join` does, whose record begins with the keys that it makes.
    fn join(&mut self, validator: ValidatorId, keyring: Keyring) -> usize {
        let machine = self.add_machine(validator, keyring);
        self.machines[machine].disk.log = crate::sim::MemoryLog::unused();
        machine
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
                let machine = self.join(validator, keyring);
                self.start(machine);
            }
        }
        // The chain refuses such a limit, so they draw another.
        let governance = self.judge.state.governance();
        self.agenda.motion.take_if(|motion| {
            let proposal = Proposal::new(motion.change.clone(), Height(0), self.genesis.epochs());
            view.pending.is_none() && governance.overbooks(&Request::Propose(proposal)).is_some()
        });
        // A validator with no key of the suite comes first, since other changes may need it ready.
        let is_usable = |key: &KeyView| view.suite.schemes().contains(&key.scheme);
        let may_claim = |id| self.claim_of(id, view).is_some();
        let stranded = (view.validators.iter())
            .find(|it| !it.keys.iter().any(is_usable) && !may_claim(it.validator));
        let stranded = stranded.and_then(|stranded| self.machine_of(stranded.validator));
        // From version 3 on, new keys may go ahead of a change that keeps being postponed.
        let is_stuck = view.parameters.is_some()
            && view.pending.as_ref().is_some_and(|pending| pending.postponements >= 2);
        if is_stuck
            && stranded.is_some()
            && self.agenda.tends_keys
            && self.agenda.set_aside.is_none()
        {
            self.agenda.set_aside = (self.agenda.motion)
                .take_if(|it| matches!(&it.change, Change::Members(new) if new.add.is_empty()));
        }
        if self.agenda.motion.is_none()
            && self.agenda.tends_keys
            && let Some(machine) = stranded
        {
            let own = view.validator(self.machines[machine].validator);
            let is_keyless = own.is_some_and(|own| own.keys.is_empty());
            let by_grant = is_keyless && view.parameters.is_some() && self.rng.percent(60);
            self.agenda.goals.push_front(if by_grant { Goal::Grants } else { Goal::Keys(machine) });
        }
        if self.agenda.motion.is_none() && stranded.is_none() {
            self.agenda.motion = self.agenda.set_aside.take();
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
        let parameters = view.parameters.as_ref();
        match goal {
            Goal::SuiteWithWindow(suite, epochs) if parameters.is_some() => {
                self.propose(Change::SuiteWithWindow(suite, epochs), None);
            }
            Goal::SuiteWithWindow(suite, _) => self.propose(Change::Suite(suite), None),
            Goal::Parameters if let Some(now) = parameters => {
                let changes = self.draw_parameters(now);
                self.propose(Change::Parameters(changes), None);
            }
            Goal::ClassicalAccounts(rule)
                if parameters.is_some_and(|it| it.accounts.classical != rule) =>
            {
                self.propose(Change::Parameters(vec![Parameter::ClassicalAccounts(rule)]), None);
            }
            Goal::LastingLimits(limits @ LastingLimits { per_second, per_account })
                if self.judge.state.governance().lasting_limits() != limits =>
            {
                let both = [
                    Parameter::LastingPerSecond(per_second),
                    Parameter::LastingPerAccount(per_account),
                ];
                self.propose(Change::Parameters(both.into()), None);
            }
            Goal::Asset { is_new }
                if let Some(house) = &self.clients.house
                    && self
                        .judge
                        .state
                        .governance()
                        .asset_terms(keyturn_chain::AssetId(is_new.into()))
                        .is_none() =>
            {
                self.propose(house.proposal(is_new), None);
            }
            Goal::Grants
                if parameters.is_some()
                    && let Some(grants) = self.draw_grants(view) =>
            {
                self.propose(Change::Grants(grants.tree()), None);
                self.agenda.grants = Some(grants);
            }
            Goal::RetireLattice => self.propose(Change::Retire([Scheme::ML_DSA_65].into()), None),
            Goal::LatticeAccounts(status) => {
                let parameter = Parameter::RetiredAccounts(Scheme::ML_DSA_65, status);
                self.propose(Change::Parameters(vec![parameter]), None);
            }
            Goal::Suite(suite) => self.propose(Change::Suite(suite), None),
            Goal::SetTimeBack => self.set_time_back(),
            Goal::Version(version) => self.propose(Change::Version(version), None),
            Goal::Keys(machine) if view.validator(self.machines[machine].validator).is_some() => {
                self.replace_keys(machine, &signer);
            }
            Goal::Members if let Some(members) = self.draw_membership(&signer) => {
                self.propose(Change::Members(members), None);
                self.agenda.motion.as_mut().expect("it was proposed").applicant =
                    Some(Keyring(keys));
            }
            _ => drop(self.agenda.goals.pop_front()),
        }
    }

    fn draw_parameters(&mut self, now: &ParametersView) -> Vec<Parameter> {
        let block_ms = if now.blocks.block_ms == 500 { self.rng.one_of([250, 1000]) } else { 500 };
        let bytes = if now.blocks.max_block_bytes == 1 << 20 { 2 << 20 } else { 1 << 20 };
        let openers = self.clients.accounts().filter(|_| self.rng.percent(50)).collect();
        let most = self.clients.accounts().count() as u32 + self.rng.one_of([0, 1, 2, 8]);
        let mut more = vec![
            Parameter::MaxBlockBytes(bytes),
            Parameter::Openers(Some(openers)),
            Parameter::MaxAccounts(most),
        ];
        more.retain(|_| self.rng.percent(50));
        [vec![Parameter::BlockMs(block_ms)], more].concat()
    }

    fn draw_grants(&mut self, view: &GovernanceView) -> Option<Grants> {
        let mut grants = self.ask_for_grants();
        for keyless in view.validators.iter().filter(|it| it.keys.is_empty()) {
            let (machine, signer) =
                (self.machine_of(keyless.validator)?, self.new_signer(view.suite));
            self.edit_keys(machine, |operator| {
                operator.vault.0.extend_from_slice(signer.secrets())
            });
            self.agenda.granted_keys.insert(signer.keys().fingerprint(), signer.keys().into());
            grants.push(Grant::of_seat(keyless.validator, signer.keys().fingerprint()));
        }
        (!grants.is_empty()).then(|| Grants::new(grants))
    }

    /// The claim by which `validator` can take up keys that are granted to it.
    pub(super) fn claim_of(
        &self,
        validator: ValidatorId,
        view: &GovernanceView,
    ) -> Option<Control> {
        let grants = self.agenda.grants.as_ref()?;
        let grant = grants.iter().find(|grant| grant.holder == Holder::Validator(validator))?;
        let (keys, own) =
            (self.agenda.granted_keys[&grant.new].sole()?, view.validator(validator)?);
        let signer = self.machines[self.machine_of(validator)?].operator.vault.signer(keys).ok()?;
        let (network, sequence, suite) = (view.network, own.sequence, view.suite);
        let claim = Request::Claim(keys.clone(), grants.path_of(grant)?);
        let claim = Author { network, validator, sequence, suite, signer }.sign(claim);
        (self.judge.state.governance().dry_run(&claim) == Ok(Ruling::Applied)).then_some(claim)
    }

    /// A change that moves under a third of the weight, leaves the liars under a third, and leaves
    /// a total that the protocol version allows.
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
        let is_enough = next.total_weight() >= Membership::LEAST_TOTAL;
        let is_allowed = is_under_a_third(moved.0, &committee) && is_enough;
        (is_allowed && is_under_a_third(liars, &next)).then_some(change)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sim::{Seed, Setup};

    #[test]
    fn new_keys_go_ahead_of_a_removal_that_needs_the_keyless_validator() {
        let setup = Setup { weights: vec![2; 4], ..Setup::new(4) };
        let mut network = Simulation::with(Seed(1), setup);
        network.agenda.min_ready = Some(Share(7_000));
        network.register_keys(1..4, Scheme::ML_DSA_65);
        network.agenda.goals.extend([Goal::Suite(Suite::HYBRID), Goal::Suite(Suite::LATTICE)]);
        network.run_until(Height(80));
        assert_eq!(network.suite_at(Height(80)), Suite::LATTICE);

        let removal = Membership { remove: vec![ValidatorId(3)], ..Membership::default() };
        network.agenda.goals.push_back(Goal::Members);
        network.propose(Change::Members(removal), None);
        network.agenda.tends_keys = true;
        network.run_until(Height(200));
        assert!(network.agenda.is_done());
        assert_eq!(network.judge.committee().members.len(), 3);
    }
}
