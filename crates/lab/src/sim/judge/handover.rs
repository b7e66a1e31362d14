//! The check of P4: a committee changes only as the committed control messages allow, and on time.

use std::collections::{BTreeMap, BTreeSet};

use keyturn_chain::control::view::Stage;
use keyturn_chain::control::{
    AccountRules, Change, Parameter, Proposal, ProposalId, Readiness, Request, Ruling, Settings,
};
use keyturn_chain::{Body, Committee, Genesis, Header, Height, LastingLimits, Member, ValidatorId};
use keyturn_crypto::{Hash, ProtocolVersion, PublicKey, Scheme, Suite};
use keyturn_governance::Governance;

use super::acceptance::{Backing, Candidacy, needs_no_acceptance};
use super::money::Books;
use super::schemes::follows_ratchet;
use super::weights::total_weight;
use super::{Verdict, is_quorum, require, weight_where};

/// What the control messages in blocks have asked for.
pub struct Mandates {
    network: Hash,
    epoch_blocks: u64,
    proposals: BTreeMap<ProposalId, (Proposal, BTreeSet<ValidatorId>)>,
    cancellations: BTreeSet<(ProposalId, ValidatorId)>,
    /// The last key that each validator has registered for each scheme.
    registered: BTreeMap<(ValidatorId, Scheme), PublicKey>,
    reports: Vec<(Height, ValidatorId, Readiness)>,
    /// The rules that the chain has announced as locked in, and their first height.
    locked: Option<(Height, ProtocolVersion, Suite)>,
    /// From version 5: the candidate that the chain has announced.
    candidacy: Option<Candidacy>,
    /// The proposal behind it, if any, and who was ready for that at the cut-off.
    nominated: Option<(ProposalId, BTreeSet<ValidatorId>)>,
    /// While there is a candidate: the approved proposal after the last block, even if it was postponed.
    pending: Option<ProposalId>,
    /// What only an activated list of parameters may change.
    parameters: Settings,
    /// From this height on, a member that is not keyed has no keys at all.
    window_ends: Option<Height>,
    /// The first height of the last committee that took over by its acceptance.
    pub accepted_from: Option<Height>,
}

impl Mandates {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            network: genesis.hash(),
            epoch_blocks: genesis.epoch_blocks,
            parameters: Settings {
                accounts: AccountRules::FIRST,
                blocks: genesis.first_block_settings(),
                lasting: LastingLimits::FIRST,
                retired_accounts: Default::default(),
            },
            window_ends: None,
            accepted_from: None,
            proposals: BTreeMap::new(),
            cancellations: BTreeSet::new(),
            registered: BTreeMap::new(),
            reports: Vec::new(),
            locked: None,
            candidacy: None,
            nominated: None,
            pending: None,
        }
    }

    /// `old` signs this block and `new` the next one.
    pub fn enter(
        &mut self,
        header: &Header,
        body: &Body,
        old: &Committee,
        new: &Committee,
        (governance, books): (&Governance, &Books),
    ) -> Verdict {
        let (height, next) = (header.height, header.height.next());
        let is_named = header.committee == old.hash() && header.next_committee == new.hash();
        require!(is_named, Activation, "block {height} names another committee")?;
        self.note_controls(height, body, old)?;
        if height.0 % self.epoch_blocks == self.epoch_blocks / 2 {
            let pending = governance.view().pending.filter(|it| it.state == Stage::Locked);
            let terms = pending.map(|pending| pending.terms);
            self.nominate(old, governance, terms.as_ref().map(|terms| terms.proposal))?;
            self.locked = terms.map(|terms| (terms.activation_height, terms.version, terms.suite));
        }
        if next.0.is_multiple_of(self.epoch_blocks) {
            self.check_acceptance(next, old, new, books)?;
        }
        let pending = self.candidacy.as_ref().and_then(|_| governance.view().pending);
        self.pending = pending.map(|it| it.terms.proposal);
        let locked = self.locked.take_if(|(activation, ..)| *activation <= next);
        let due = locked.unwrap_or((next, old.version, old.suite));
        require!(
            due == (next, new.version, new.suite),
            Activation,
            "height {next} has version {} and {}, and the chain had announced {due:?}",
            new.version,
            new.suite
        )?;
        self.check_parameters(next, old, new, governance)?;
        self.check_window(next, old, new)?;
        if old == new { Ok(()) } else { self.check_change(next, old, new) }
    }

    /// Notes the candidate of a cut-off, with the proposal that has `locked` in.
    fn nominate(
        &mut self,
        old: &Committee,
        governance: &Governance,
        locked: Option<ProposalId>,
    ) -> Verdict {
        let Some(candidate) = governance.candidate() else { return Ok(()) };
        let first = candidate.first_height;
        let ready = |id| {
            let is_ready = |member: &&Member| {
                let own = || self.reports_for(first).filter(|(by, _)| *by == member.id);
                let is_shown = |key: Hash| own().any(|(_, report)| report.keys.contains(&key));
                own().any(|(_, report)| report.proposal == Some(id))
                    && member.keys.iter().all(|key| is_shown(key.fingerprint()))
                    && !self.cancels(id, member.id)
            };
            candidate.keyed().filter(is_ready).map(|member| member.id).collect()
        };
        self.nominated = locked.map(|id| (id, ready(id)));
        self.candidacy = Some(Candidacy::new(Committee::clone(candidate)));
        let approved = |id| weight_where(old, |member| self.approves(id, member.id));
        let is_approved = locked.is_none_or(|id| is_quorum(approved(id), old));
        require!(is_approved, Activation, "what locks in for {first} has lost its approvals")
    }

    fn check_acceptance(
        &mut self,
        first: Height,
        old: &Committee,
        new: &Committee,
        books: &Books,
    ) -> Verdict {
        let members = || old.members.iter().map(|member| member.id);
        let proposal = self.nominated.as_ref().map(|(id, _)| *id);
        let backing = self.nominated.take().map(|(id, ready)| Backing {
            approvals: members().filter(|by| self.approves(id, *by)).collect(),
            cancellations: members().filter(|by| self.cancels(id, *by)).collect(),
            min_ready: self.proposals.get(&id).map_or(0, |(proposal, _)| proposal.min_ready.0),
            ready,
        });
        let overbooks =
            proposal.is_some_and(|id| books.is_overbooked_by(&self.settings_after(id).accounts));
        match self.candidacy.take().filter(|it| !overbooks && it.succeeds(old, backing.as_ref())) {
            Some(accepted) => {
                self.accepted_from = Some(first);
                let is_replaced = |member| proposal.is_some_and(|id| self.replaces(id, member));
                require!(
                    *new == accepted.in_force(old, &self.registered, is_replaced),
                    Activation,
                    "the committee that has accepted does not take over at {first}"
                )
            }
            None => {
                self.locked = None;
                let is_plain = needs_no_acceptance(old, new)
                    && (old == new
                        || old.members != new.members
                        || !new.trusts_old_keys() && old.trusts_old_keys());
                require!(
                    is_plain,
                    Activation,
                    "a committee that has not accepted takes over at {first}"
                )
            }
        }
    }

    fn settings_after(&self, id: ProposalId) -> Settings {
        let mut settings = self.parameters.clone();
        if let Some((Proposal { change: Change::Parameters(all), .. }, _)) = self.proposals.get(&id)
        {
            all.iter().for_each(|parameter| parameter.apply(&mut settings));
        }
        settings
    }

    /// Keys that the proposal replaces take back no approval.
    fn approves(&self, id: ProposalId, by: ValidatorId) -> bool {
        self.proposals.get(&id).is_some_and(|(_, approvals)| approvals.contains(&by))
            && (!self.cancellations.contains(&(id, by)) || self.replaces(id, by))
    }

    /// Whether `by` has cancelled the proposal `id`, with keys that the proposal does not replace.
    fn cancels(&self, id: ProposalId, by: ValidatorId) -> bool {
        self.cancellations.contains(&(id, by)) && !self.replaces(id, by)
    }

    fn replaces(&self, id: ProposalId, validator: ValidatorId) -> bool {
        let change = self.proposals.get(&id).map(|(proposal, _)| &proposal.change);
        matches!(change, Some(Change::Keys(new)) if new.validator == validator)
    }

    fn check_parameters(
        &mut self,
        first: Height,
        old: &Committee,
        new: &Committee,
        governance: &Governance,
    ) -> Verdict {
        let now = Settings {
            accounts: governance.account_rules().clone(),
            blocks: governance.block_settings(),
            lasting: governance.lasting_limits(),
            retired_accounts: governance.statuses().retired.clone(),
        };
        let mut due = std::mem::replace(&mut self.parameters, now.clone());
        let (before, blocks) = (due.blocks, now.blocks);
        if due == now {
            return Ok(());
        }
        if let Some(Change::Parameters(parameters)) = self.mandate(first, old, new) {
            parameters.iter().for_each(|parameter| parameter.apply(&mut due));
            let live = parameters
                .iter()
                .filter_map(Parameter::scheme)
                .find(|it| !old.retired().contains(it));
            require!(
                live.is_none(),
                Activation,
                "height {first} restricts {live:?}, which is not retired"
            )?;
        }
        require!(due == now, Activation, "height {first} has other parameters")?;
        let is_step = |a: u32, b: u32| a.max(b) <= 2 * a.min(b);
        let is_gradual = is_step(before.block_ms, blocks.block_ms)
            && is_step(before.max_block_bytes, blocks.max_block_bytes);
        self.proposals.clear();
        require!(is_gradual, Activation, "height {first} steps from {before:?} to {blocks:?}")
    }

    /// Keys of an earlier suite leave the committee when their window ends.
    fn check_window(&mut self, first: Height, old: &Committee, new: &Committee) -> Verdict {
        let default = u64::from(Committee::LATE_KEY_EPOCHS);
        let epochs = match self.mandate(first, old, new) {
            _ if (new.retired() - old.retired()).iter().any(|it| new.suite.contains(*it)) => {
                Some(0)
            }
            _ if old.suite == new.suite => None,
            Some(Change::SuiteWithWindow(_, epochs)) => Some(u64::from(*epochs)),
            _ if old.suite.schemes().len() < new.suite.schemes().len() => Some(default),
            _ => Some(0),
        };
        self.window_ends = epochs.map(|it| first + it * self.epoch_blocks).or(self.window_ends);
        let is_stale = |it: &&Member| it.keys.suite().is_some_and(|suite| suite != new.suite);
        let stale = new.members.iter().find(is_stale).map(|member| member.id);
        let is_late = stale.is_some() && self.window_ends.is_some_and(|end| first >= end);
        require!(!is_late, Migration, "{stale:?} keeps old keys at {first}, after the window")
    }

    fn note_controls(&mut self, height: Height, body: &Body, committee: &Committee) -> Verdict {
        for (control, ruling) in &body.controls {
            let (id, suite) = (control.validator, control.suite);
            require!(suite == committee.suite, Replay, "block {height} takes {suite} from {id}")?;
            match (&control.request, control.proposal(), ruling) {
                (_, _, Ruling::Refused(_)) => {}
                (Request::Propose(proposal), Some(name), _) => {
                    self.proposals.insert(name, (proposal.clone(), [id].into()));
                }
                (Request::Approve(name), ..) => {
                    self.proposals.entry(*name).and_modify(|(_, approvals)| approvals.extend([id]));
                    self.cancellations.remove(&(*name, id));
                }
                (Request::Cancel(name), ..) => {
                    self.cancellations.insert((*name, id));
                    let cancels =
                        |member: &Member| self.cancellations.contains(&(*name, member.id));
                    if is_quorum(weight_where(committee, cancels), committee) {
                        self.proposals.remove(name);
                    }
                }
                (Request::Register(new), _, Ruling::Applied) => {
                    self.registered.insert((id, new.key.scheme), new.key.clone());
                }
                (Request::Ready(report), ..) => self.reports.push((height, id, report.clone())),
                (Request::Notice(notice), ..) if Candidacy::read(*notice).is_some() => {
                    let is_replaced = self.pending.is_some_and(|name| self.replaces(name, id));
                    let kept = committee.signer(id).ok().filter(|_| !is_replaced);
                    let Some(candidacy) = &mut self.candidacy else {
                        return require!(false, Replay, "block {height} answers no candidate");
                    };
                    candidacy.note(
                        (&self.network, height),
                        (control, *notice),
                        kept.map(|it| &it.keys),
                    )?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn check_change(&mut self, first: Height, old: &Committee, new: &Committee) -> Verdict {
        let is_aligned = first.0.is_multiple_of(self.epoch_blocks) && new.first_height == first;
        require!(is_aligned, Activation, "the committee changes at height {first}")?;
        let keyed = weight_where(new, |member| member.keys.suite() == Some(new.suite));
        require!(is_quorum(keyed, new), Activation, "only weight {keyed} has keys at {first}")?;
        require!(
            follows_ratchet(old, new),
            Activation,
            "the suite steps from {} to {}, with {:?} retired",
            old.suite,
            new.suite,
            new.retired()
        )?;
        for (before, member) in old.members.iter().filter_map(|it| Some((it, new.member(it.id)?))) {
            let mut rotated = member
                .keys
                .iter()
                .filter(|&key| before.keys.get(key.scheme).is_some_and(|working| working != key));
            let is_shown = rotated.all(|key| {
                self.reports_for(first).any(|(_, report)| report.keys.contains(&key.fingerprint()))
            });
            let is_safe = is_shown || self.mandate(first, old, new).is_some_and(|change| {
                matches!(change, Change::Keys(replacement) if replacement.validator == member.id)
            });
            require!(
                is_safe,
                Activation,
                "validator {} gets a key that it never showed",
                member.id
            )?;
        }
        let terms = |committee: &Committee| {
            let weights = committee.members.iter().map(|member| (member.id, member.weight));
            (
                committee.version,
                committee.suite,
                committee.retired().clone(),
                weights.collect::<Vec<_>>(),
            )
        };
        if terms(old) != terms(new) {
            let has_mandate = self.mandate(first, old, new).is_some();
            require!(
                has_mandate,
                Activation,
                "height {first} activates without approval and readiness"
            )?;
            self.proposals.clear();
        }
        Ok(())
    }

    /// The reports for `activation` in the epoch's worth of blocks that end at its cut-off.
    fn reports_for(&self, activation: Height) -> impl Iterator<Item = (ValidatorId, &Readiness)> {
        let cut_off = (activation.0 + self.epoch_blocks / 2).saturating_sub(self.epoch_blocks);
        self.reports.iter().filter_map(move |(height, validator, report)| {
            let is_timely = height.0 <= cut_off && cut_off < height.0 + self.epoch_blocks;
            (is_timely && report.activation == activation).then_some((*validator, report))
        })
    }

    /// The change that enough of `old` approved, and enough of `new` is ready for.
    fn mandate(&self, first: Height, old: &Committee, new: &Committee) -> Option<&Change> {
        self.proposals.iter().find_map(|(id, (proposal, approvals))| {
            let approved = weight_where(old, |member| approvals.contains(&member.id));
            let ready = weight_where(new, |member| {
                let mut reports = self.reports_for(first);
                reports.any(|(by, report)| by == member.id && report.proposal == Some(*id))
            });
            let asks_for_it = match proposal.change {
                Change::Suite(suite) | Change::SuiteWithWindow(suite, _) => {
                    (old.version, suite) == (new.version, new.suite)
                }
                Change::Version(version) => (version, old.suite) == (new.version, new.suite),
                _ => (old.version, old.suite) == (new.version, new.suite),
            };
            let retired = match &proposal.change {
                Change::Retire(schemes) => old.retired() | schemes,
                _ => old.retired().clone(),
            };
            let holds = asks_for_it
                && retired == *new.retired()
                && (proposal.activation..=proposal.deadline).contains(&first)
                && is_quorum(approved, old)
                && is_quorum(ready, new)
                && ready * 10_000 >= total_weight(new) * u64::from(proposal.min_ready.0);
            holds.then_some(&proposal.change)
        })
    }
}
