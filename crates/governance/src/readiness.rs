//! Readiness: the chain's rule for it, and the node's side that reports it.

use keyturn_chain::control::{Author, Control, ProposalId, Readiness, Refusal, Ruling};
use keyturn_chain::{Height, ValidatorId};
use keyturn_crypto::{Hash, Keyring, Keys, ProtocolVersion, PublicKey, Rule, Signer, try_signing};

use crate::agenda::Slot;
use crate::{Governance, Judgement, require};

/// The blocks that a control message may take from its signing to its commit.
pub(crate) const TRANSIT_BLOCKS: u64 = 3;
/// While there is time, only about this many validators report in one block: all at once would
/// hold that block up with their signatures.
const REPORTS_A_BLOCK: usize = 24;
/// No report can be taken back, so nodes wait for this last part of the epoch in which the chain
/// admits one. It is still long enough for a node to restart, and never under the least.
const REPORTING_PART: u64 = 16;
const LEAST_REPORTING_BLOCKS: u64 = 40;

impl Governance {
    pub(crate) fn report_ready(&mut self, validator: ValidatorId, report: &Readiness) -> Judgement {
        // This admits a statement only in the epoch's worth of blocks that end at its cut-off.
        require(report.activation == self.epochs.next_open_start(self.height), Refusal::NotDue)?;
        let slot = report.proposal.and(self.due_at(report.activation));
        require(slot.map(|slot| slot.motion.id) == report.proposal, Refusal::NotDue)?;
        let (_, suite) = self.rules_after(slot.map(Slot::change));
        let named = |key: &PublicKey| report.keys.contains(&key.fingerprint());
        let keys = self.coming_keys(validator, slot, named);
        require(keys.suite() == Some(suite) && report.names(&keys), Refusal::WrongKeys)?;
        report.verify(&self.network, validator, &keys).map_err(|_| Refusal::BadProof)?;

        self.record_mut(validator).shown.extend(&report.keys);
        if report.proposal.is_some()
            && let Some(slot) = &mut self.agenda.edit().slot
        {
            slot.reported.insert(validator);
        }
        Ok(Ruling::Applied)
    }

    pub(crate) fn is_shown(&self, validator: ValidatorId, key: &PublicKey) -> bool {
        let shown = self.records.get(&validator).map(|record| &record.shown);
        shown.is_some_and(|shown| !shown.is_empty() && shown.contains(&key.fingerprint()))
    }

    /// Whether `validator` has reported ready for `slot`, and shown all of `keys`. From protocol
    /// version 5, a cancellation takes the report back.
    pub(crate) fn is_ready(&self, slot: &Slot, validator: ValidatorId, keys: &Keys) -> bool {
        slot.reported.contains(&validator)
            && keys.iter().all(|key| self.is_shown(validator, key))
            && !(self.has(Rule::AcceptedHandovers) && self.has_cancelled(slot, validator))
    }

    /// Whether the pending proposal gives `validator` a whole set of new keys.
    pub fn seats_anew(&self, validator: ValidatorId) -> bool {
        self.new_seats().any(|(id, _)| id == validator)
    }

    /// The validators to which the pending proposal gives a whole set of new keys, with those keys.
    pub fn new_seats(&self) -> impl Iterator<Item = (ValidatorId, &Keys)> {
        self.agenda.slot.iter().flat_map(Slot::new_seats)
    }

    /// Those of [`Self::new_seats`] that may read a closed network: none while the proposal lacks its
    /// quorum. No execution rests on this.
    pub fn approved_seats(&self) -> impl Iterator<Item = (ValidatorId, &Keys)> {
        let slot = self.agenda.slot.iter().filter(|it| it.locked || self.has_quorum(&it.motion));
        slot.flat_map(Slot::new_seats)
    }

    /// Whether `validator` should now send what must commit by the block at `last`. Validators take
    /// turns for as long as a message could be lost, and still be repeated.
    pub(crate) fn is_turn_of(&self, validator: ValidatorId, last: Height) -> bool {
        self.is_near(last)
            || (self.height + u64::from(validator.0)).0.is_multiple_of(self.report_spread())
    }

    /// Whether a message that is lost now could not be repeated by the block at `last`.
    pub(crate) fn is_near(&self, last: Height) -> bool {
        last.since(self.height) <= 2 * TRANSIT_BLOCKS
    }

    /// The number of blocks over which the validators spread their reports.
    pub(crate) fn report_spread(&self) -> u64 {
        self.committee.members.len().div_ceil(REPORTS_A_BLOCK) as u64
    }

    /// The first block for which nodes report ready for `activation`.
    pub(crate) fn reports_from(&self, activation: Height) -> Height {
        let epoch = self.epochs.0;
        let blocks = (epoch / REPORTING_PART).max(LEAST_REPORTING_BLOCKS).min(epoch);
        self.epochs.cut_off_for(activation).next().back(blocks)
    }

    pub(crate) fn due_at(&self, activation: Height) -> Option<&Slot> {
        self.agenda.undecided().filter(|slot| slot.motion.activation == activation)
    }

    /// The activation for which nodes report in the next block.
    fn reporting_for(&self) -> Option<Height> {
        let activation = self.epochs.next_open_start(self.height.next());
        (self.height.next() >= self.reports_from(activation)).then_some(activation)
    }

    /// What `validator` should report next, with the keys that it would use, which `keyring` holds.
    fn owed_report(
        &self,
        validator: ValidatorId,
        keyring: &Keyring,
        newest: ProtocolVersion,
        activation: Height,
    ) -> Option<(Option<ProposalId>, Signer)> {
        let held = |key: &PublicKey| keyring.find(key).is_some();
        let report = |slot: Option<&Slot>| {
            let (version, suite) = self.rules_after(slot.map(Slot::change));
            let keys = self.coming_keys(validator, slot, held);
            let owed = match slot {
                Some(slot) => {
                    !self.is_ready(slot, validator, &keys) && !self.has_cancelled(slot, validator)
                }
                None => {
                    let working = &self.upcoming().member(validator)?.keys;
                    let rotated =
                        |key: &&PublicKey| working.get(key.scheme).is_some_and(|k| k != *key);
                    keys.iter().filter(rotated).any(|key| !self.is_shown(validator, key))
                }
            };
            let able = version <= newest && keys.suite() == Some(suite);
            let signer = (owed && able).then(|| keyring.signer(&keys).ok())??;
            Some((slot.map(|slot| slot.motion.id), signer))
        };
        self.due_at(activation).and_then(|slot| report(Some(slot))).or_else(|| report(None))
    }
}

/// Signs a running node's readiness statements.
#[derive(Debug, Clone, Default)]
pub struct Reporter {
    /// The last statement: its sequence number, activation height and keys, and when it was signed.
    last: Option<((u64, Height, Hash), Height)>,
}

impl Reporter {
    /// The statement that `validator` should send now, if any, given the newest protocol version
    /// that its binary runs. Call it after each commit at the chain's tip. It repeats a statement
    /// only once that has had time to commit.
    pub fn report(
        &mut self,
        governance: &Governance,
        validator: ValidatorId,
        keyring: &Keyring,
        newest: ProtocolVersion,
    ) -> Option<Control> {
        let Governance { network, height, committee, .. } = governance;
        let activation = governance.reporting_for()?;
        if !governance.is_turn_of(validator, governance.epochs.cut_off_for(activation)) {
            return None;
        }
        let (proposal, coming) = governance.owed_report(validator, keyring, newest, activation)?;
        let sequence = governance.sequence(validator);
        let subject = (sequence, activation, coming.keys().fingerprint());
        if self.last.is_some_and(|(last, at)| last == subject && height.since(at) < TRANSIT_BLOCKS)
        {
            return None;
        }
        let slot = proposal.and(governance.agenda.undecided());
        let signer = if slot.is_some_and(|slot| slot.keys_for(validator).is_some()) {
            coming.clone()
        } else {
            keyring.signer(&committee.signer(validator).ok()?.keys).ok()?
        };
        self.last = Some((subject, *height));
        let author =
            Author { network: *network, validator, sequence, suite: committee.suite, signer };
        let report = || author.readiness(proposal, activation, &coming);
        try_signing(|| author.sign_in(committee.version, report())).ok()
    }
}
