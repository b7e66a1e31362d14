//! Governance as people and tools read it.

use std::collections::{BTreeMap, BTreeSet};

use keyturn_chain::control::view::{
    CandidateView, Delay, GovernanceView, KeyState, KeyView, NotReady, OperatorView,
    ParametersView, PastProposal, PendingView, ProposalView, Prospect, Stage, Summary,
    ValidatorView,
};
use keyturn_chain::control::{Change, Parameter};
use keyturn_chain::{AccountId, Committee, Height, Member, ValidatorId, Weight, encode};
use keyturn_crypto::{PublicKey, Rule, Scheme};

use crate::Governance;
use crate::agenda::{Closed, Motion, Slot};
use crate::candidacy::{Answer, Candidacy, Tally};
use crate::forecast::Forecasts;
use crate::readiness::TRANSIT_BLOCKS;

/// The approved proposal, with the committee that it would give and who is ready for it.
struct Outlook<'a> {
    slot: &'a Slot,
    next: Committee,
    ready: BTreeSet<ValidatorId>,
}

impl Governance {
    /// This hashes every validator's keys, so build it when someone asks, not for each block.
    pub fn view(&self) -> GovernanceView {
        let outlook = self.agenda.slot.as_ref().map(|slot| self.outlook(slot));
        let outlook = outlook.as_ref();
        let members = self.committee.members.iter();
        let added = outlook.into_iter().flat_map(|outlook| &outlook.next.members);
        let added = added.filter(|member| self.committee.member(member.id).is_none());
        let validators: Vec<_> =
            members.chain(added).map(|member| self.validator_view(member, outlook)).collect();
        let next_open = self.epochs.next_open_start(self.height.next());
        let forecasts = self.forecasts();
        let mut view = GovernanceView {
            network: self.network,
            height: self.height,
            epoch_blocks: self.epochs.0,
            version: self.committee.version,
            suite: self.committee.suite,
            retired: self.committee.retired().clone(),
            total_weight: self.committee.total_weight(),
            next_cut_off: self.epochs.cut_off_for(next_open),
            // A proposal, its approvals and the reports go through blocks one after another.
            earliest_activation: self.epochs.next_open_start(self.height + 3 * TRANSIT_BLOCKS),
            pending: outlook.map(|outlook| self.pending_view(outlook, &forecasts)),
            candidate: self.candidacy.as_ref().map(|candidacy| self.candidate_view(candidacy)),
            open: self
                .agenda
                .open
                .iter()
                .map(|motion| self.proposal_view(motion, &forecasts))
                .collect(),
            past: self.agenda.closed.iter().map(|closed| self.past_view(closed)).collect(),
            operators: operator_views(&validators),
            validators,
            access: self.committee.access().clone(),
            parameters: self.has(Rule::Parameters).then(|| ParametersView {
                blocks: self.block_settings(),
                accounts: self.account_rules().clone(),
                retired_accounts: self.retired_accounts.clone(),
                lasting: self.has(Rule::LastingReferences).then_some(self.lasting),
                quotas: self.quotas_view(),
                late_keys_until: self.late_keys_until(),
                grants: self.grants().size,
                grants_root: self.grants().root,
            }),
        };
        view.foretell();
        view
    }

    /// The end of the open late-key window, which a change of suite or a retirement brings forward.
    fn late_keys_until(&self) -> Option<Height> {
        let until = self.committee.late_keys_until(self.epochs)?;
        let ends_it = |slot: &&Slot| match slot.change() {
            Change::Retire(schemes) => self.ends_late_keys(schemes),
            change => change.suite().is_some_and(|it| it != self.committee.suite),
        };
        let change = self.agenda.slot.as_ref().filter(ends_it);
        Some(change.map_or(until, |slot| until.min(slot.motion.activation)))
    }

    fn candidate_view(&self, candidacy: &Candidacy) -> CandidateView {
        let (next, Tally { accepted, declined }) = (&candidacy.committee, self.tally(candidacy));
        let members = next.keyed().map(|member| member.id);
        let obstacle =
            self.shortfall(candidacy).filter(|it| !matches!(it, Delay::NotAccepted { .. }));
        CandidateView {
            committee: next.hash(),
            first_height: next.first_height,
            accepts_from: self.accepts_from(next.first_height),
            total_weight: next.total_weight(),
            accepted_weight: next.weight_of(accepted.iter().copied()),
            needed_weight: next.total_weight().least_quorum(),
            silent: members.filter(|id| !accepted.contains(id) && !declined.contains(id)).collect(),
            accepted: accepted.into_iter().collect(),
            declined: declined.into_iter().collect(),
            obstacle: obstacle.map(|delay| delay.to_string()),
        }
    }

    fn outlook<'a>(&self, slot: &'a Slot) -> Outlook<'a> {
        if let Some(candidacy) = self.candidacy.as_ref().filter(|_| slot.locked) {
            let ready = self.tally(candidacy).ready_for(slot);
            return Outlook { slot, next: Committee::clone(&candidacy.committee), ready };
        }
        let next =
            if slot.locked { Committee::clone(self.upcoming()) } else { self.plan(Some(slot)) };
        // A postponement asks everyone to report again. Nobody is to be chased until that is due.
        // But a candidate's failure has proved the last count wrong.
        let renewing = !self.are_reports_due(slot) && !was_not_accepted(slot);
        let ready = next.keyed().filter(|member| {
            let stands = (slot.locked || renewing) && slot.counted.contains(&member.id);
            stands || self.is_ready(slot, member.id, &member.keys)
        });
        Outlook { slot, ready: ready.map(|member| member.id).collect(), next }
    }

    fn pending_view(
        &self,
        Outlook { slot, next, ready }: &Outlook<'_>,
        forecasts: &Forecasts,
    ) -> PendingView {
        let total_weight = next.total_weight();
        let ready_weight = next.weight_of(ready.iter().copied());
        let not_ready = next.members.iter().filter(|member| !ready.contains(&member.id));
        let not_ready = not_ready.map(|member| {
            let excuse = self.excuse(slot, next, member);
            NotReady {
                validator: member.id,
                operator: member.operator.clone(),
                weight: member.weight,
                done: excuse.is_some(),
                reason: excuse.unwrap_or_else(|| self.why_not_ready(slot, next, member)),
            }
        });
        PendingView {
            terms: self.proposal_view(&slot.motion, forecasts),
            state: match slot {
                Slot { locked: true, .. } => Stage::Locked,
                Slot { postponements: 0, .. } => Stage::Approved,
                _ => Stage::Postponed,
            },
            reports_from: self.reports_from(slot.motion.activation),
            cut_off: self.epochs.cut_off_for(slot.motion.activation),
            total_weight,
            registered_weight: next.keyed().map(|member| member.weight).sum(),
            ready_weight,
            needed_weight: slot.needed(total_weight),
            spare_weight: ready_weight.0 as i64 - total_weight.least_quorum().0 as i64,
            not_ready: not_ready.collect(),
            postponements: slot.postponements,
            postponed_because: slot.delay.map(|delay| delay.to_string()),
            was_not_accepted: was_not_accepted(slot),
        }
    }

    /// Whether every node has had the time to report ready for `slot`.
    fn are_reports_due(&self, slot: &Slot) -> bool {
        let asked_at = self.reports_from(slot.motion.activation).back(1);
        self.height.since(asked_at) >= self.report_spread() + TRANSIT_BLOCKS
    }

    /// Why `member` is not ready, if its operator has nothing to do about that.
    fn excuse(&self, slot: &Slot, next: &Committee, member: &Member) -> Option<String> {
        if !next.is_keyed(member) {
            let has_key =
                |scheme: &Scheme| self.keys_of(member.id).any(|key| key.scheme == *scheme);
            let has_registered = slot.locked
                && member.keys.suite().is_some()
                && next.suite.schemes().iter().all(has_key)
                && next.trusts_old_keys();
            return has_registered.then(|| {
                "it registered after the cut-off, and gets its vote an epoch later".to_owned()
            });
        }
        if self.has_cancelled(slot, member.id) {
            return Some("it has asked to cancel the proposal".to_owned());
        }
        let opens = self.reports_from(slot.motion.activation);
        let has_missed = matches!(slot.delay, Some(Delay::NotReady { .. }));
        (!slot.locked && !has_missed && !self.are_reports_due(slot))
            .then(|| format!("nodes report ready from height {opens} on"))
    }

    fn why_not_ready(&self, slot: &Slot, next: &Committee, member: &Member) -> String {
        let opens = self.reports_from(slot.motion.activation);
        let answer = self.candidacy.as_ref().and_then(|candidacy| candidacy.answer_of(member.id));
        match next.suite.schemes().iter().find(|&&scheme| member.keys.get(scheme).is_none()) {
            Some(_) if self.has(Rule::LateKeyWindow) && self.is_keyless(member.id) => {
                "it has no keys, and needs new ones by proposal".to_owned()
            }
            Some(scheme) => format!("no {scheme} key is registered"),
            None if slot.locked && answer == Some(Answer::Declined) => {
                "its node has declined, and logs why: it may lack a private key, links or the log of \
                 references, need a newer build, or be unable to write its home"
                    .to_owned()
            }
            None if slot.locked => "its node had not reported ready at the cut-off".to_owned(),
            None if self.height < opens && matches!(slot.delay, Some(Delay::NotReady { .. })) => {
                format!(
                    "its node had not reported ready at the last cut-off, and can again from \
                     height {opens} on"
                )
            }
            None if slot.keys_for(member.id).is_some() => {
                "its node has not reported ready: it may be down, lack a private key, or run in \
                 another home than the one that made its keys"
                    .to_owned()
            }
            None => "its node has not reported ready: it may be down, lack a private key or the log \
                     of references, need a newer build, or be unable to write its home"
                .to_owned(),
        }
    }

    fn proposal_view(&self, motion: &Motion, forecasts: &Forecasts) -> ProposalView {
        let (version, suite) = self.rules_after(Some(&motion.proposal.change));
        let pending = self.agenda.slot.as_ref().map(|slot| &slot.motion);
        let voider = pending.filter(|it| it.id != motion.id && self.voids_the_rest(it));
        let voider = voider.filter(|_| !self.is_urgent(motion));
        let lacks_key = |id: &ValidatorId| {
            let slot = self.agenda.slot.as_ref().filter(|it| forecasts[&it.motion.id].is_ok());
            let replacement = slot.and_then(|slot| slot.keys_for(*id));
            let lacks = |scheme: &Scheme| match replacement {
                Some(keys) => keys.get(*scheme).is_none(),
                None => self.keys_of(*id).all(|key| key.scheme != *scheme),
            };
            motion.proposal.change.suite().is_some() && suite.schemes().iter().any(lacks)
        };
        // After the last block before the activation, the committee is already the new one.
        let is_final = self.candidacy.is_none()
            && self.agenda.slot.as_ref().is_some_and(|it| it.locked && it.motion.id == motion.id);
        let is_in_force = is_final && self.committee.first_height >= motion.activation;
        let forecast = &forecasts[&motion.id];
        ProposalView {
            proposal: motion.id,
            proposer: motion.proposer,
            action: motion.proposal.change.summary().to_string(),
            present: match is_in_force {
                true => Vec::new(),
                false => self.present_values(&motion.proposal.change),
            },
            encoded: hex::encode(encode(&*motion.proposal)),
            suite,
            version,
            activation_height: motion.activation,
            min_ready: motion.proposal.min_ready,
            deadline: motion.proposal.deadline,
            approvals: motion.approvals.iter().copied().collect(),
            approved_weight: self.approved_weight(motion),
            grants_root: motion.proposal.change.grants_root(),
            has_quorum: is_final || self.has_quorum(motion),
            classical_accounts: motion.proposal.change.classical_accounts(),
            retired_accounts: motion.proposal.change.retired_accounts(),
            voided_by: voider.map(|voider| voider.proposal.change.summary().to_string()),
            voids_others: self.voids_the_rest(motion),
            earliest: forecast.as_ref().ok().copied(),
            obstacle: forecast.as_ref().err().map(|it| it.to_string()),
            dead_end: self.dead_end_of(&motion.proposal.change).map(|it| it.to_string()),
            unregistered: self
                .upcoming()
                .members
                .iter()
                .map(|it| it.id)
                .filter(lacks_key)
                .collect(),
            prospect: Prospect::default(),
            cancellations: motion.cancellations.iter().copied().collect(),
            cancelled_weight: self.committee.weight_of(motion.cancellations.iter().copied()),
        }
    }

    fn past_view(&self, closed: &Closed) -> PastProposal {
        let voider = closed.voider(&self.agenda.closed);
        PastProposal {
            proposal: closed.id,
            proposer: closed.proposer,
            action: closed.summary.to_string(),
            ending: closed.ending,
            height: closed.height,
            voided_by: voider.map(|voider| voider.summary.to_string()),
        }
    }

    fn validator_view(&self, member: &Member, outlook: Option<&Outlook<'_>>) -> ValidatorView {
        let id = member.id;
        let registered = outlook.is_some_and(|outlook| outlook.next.signer(id).is_ok());
        ValidatorView {
            validator: id,
            operator: member.operator.clone(),
            weight: self.committee.member(id).map_or(Weight(0), |member| member.weight),
            sequence: self.sequence(id),
            keyed: self.committee.signer(id).is_ok(),
            benched: self.bench.holds(&member.operator),
            keys: self.key_views(id),
            approved: outlook.is_some_and(|outlook| outlook.slot.motion.approvals.contains(&id)),
            registered,
            new_seat: registered && self.kept_keys(id).is_none(),
            ready: outlook.is_some_and(|outlook| outlook.ready.contains(&id)),
        }
    }

    /// The issuers and the openers, and those of all proposals in the [view](Self::view).
    pub fn named_accounts(&self) -> BTreeSet<AccountId> {
        let live = self.agenda.open.iter().chain(self.agenda.slot.iter().map(|it| &it.motion));
        let closed = self.agenda.closed.iter().map(|it| it.summary.clone());
        let issuers = self.assets.iter().flatten().map(|it| it.issuer);
        let openers = self.account_rules().openers.iter().flatten().copied();
        let mut named = BTreeSet::from_iter(issuers.chain(openers));
        for summary in live.map(|it| it.proposal.change.summary()).chain(closed) {
            match summary {
                Summary::NameAsset(terms) | Summary::NewAsset(terms) => {
                    named.extend([terms.issuer])
                }
                Summary::Parameters(all) => named.extend(all.into_iter().flat_map(|it| match it {
                    Parameter::Openers(Some(openers)) => openers,
                    _ => BTreeSet::new(),
                })),
                _ => {}
            }
        }
        named
    }

    /// Every key that the validator needs now or may need later.
    pub fn key_views(&self, id: ValidatorId) -> Vec<KeyView> {
        let mut keys: Vec<(&PublicKey, KeyState)> = Vec::new();
        let mut add = |key, state| {
            if keys.iter().all(|(listed, _)| *listed != key) {
                keys.push((key, state));
            }
        };
        let scheduled = [self.upcoming()].into_iter().chain(self.candidate());
        let scheduled = scheduled.map(|committee| (committee, KeyState::Scheduled));
        for (committee, state) in [(&self.committee, KeyState::Active)].into_iter().chain(scheduled)
        {
            let member = committee.member(id).into_iter();
            member.flat_map(|member| member.keys.iter()).for_each(|key| add(key, state));
        }
        self.keys_of(id).for_each(|key| add(key, KeyState::Registered));
        let open = self.agenda.open.iter().filter_map(|motion| match &motion.proposal.change {
            Change::Keys(new) if new.validator == id => Some(&new.keys),
            _ => None,
        });
        let proposed = self.agenda.slot.iter().filter_map(|slot| slot.keys_for(id)).chain(open);
        proposed.flat_map(|keys| keys.iter()).for_each(|key| add(key, KeyState::Proposed));
        let view = |(key, state): (&PublicKey, _)| KeyView {
            scheme: key.scheme,
            fingerprint: key.fingerprint(),
            state,
        };
        keys.into_iter().map(view).collect()
    }
}

fn operator_views(validators: &[ValidatorView]) -> Vec<OperatorView> {
    let mut operators: BTreeMap<&str, OperatorView> = BTreeMap::new();
    for validator in validators {
        let sums = operators.entry(&validator.operator).or_default();
        sums.operator.clone_from(&validator.operator);
        sums.weight += validator.weight;
        sums.validators += 1;
        sums.keyed += u32::from(validator.keyed);
        sums.approved += u32::from(validator.approved);
        sums.registered += u32::from(validator.registered);
        sums.ready += u32::from(validator.ready);
    }
    operators.into_values().collect()
}

fn was_not_accepted(slot: &Slot) -> bool {
    matches!(slot.delay, Some(Delay::Declined { .. } | Delay::NotAccepted { .. }))
}
