//! The part of the state that decides committees and leaders. It reads no clock, and does no I/O.

mod agenda;
mod assets;
mod cached;
mod candidacy;
mod changes;
mod dead_end;
mod encoding;
mod forecast;
mod late_keys;
mod leaders;
mod notices;
mod parameters;
mod present;
mod proposals;
mod quotas;
mod readiness;
mod registration;
mod retirement;
mod seats;
mod summons;
mod turnover;
mod used_keys;
mod view;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
pub use dead_end::DeadEnd;
use keyturn_chain::control::{
    BlockSettings, Change, Control, Dropped, Refusal, Request, RetiredAccounts, Ruling,
};
use keyturn_chain::{
    AssetTerms, Committee, Epochs, Genesis, Height, LastingLimits, Round, ValidatorId,
};
use keyturn_crypto::{Hash, Keys, ProtocolVersion, PublicKey, Rule, Scheme};
pub use late_keys::ErasedClaim;
pub use leaders::{Leaders, Succession};
pub use proposals::ReplacedKeys;
pub use quotas::{Overbooked, Quotas};
pub use readiness::Reporter;
pub use seats::Seats;
pub use summons::Summons;
pub use used_keys::{KeyChunk, UsedKeys};

use self::agenda::Agenda;
use self::cached::Cached;
use self::candidacy::Candidacy;
use self::leaders::Bench;
use self::parameters::Policy;

/// Governance after one block. Copies share all that they have not changed.
#[derive(Debug, Clone)]
pub struct Governance {
    network: Hash,
    epochs: Epochs,
    /// No snapshot holds it, so it is absent until [`Self::on`].
    origin: Option<Origin>,
    /// How many accounts the ledger has. It [says so](Self::keep_quotas) before each block is run, so
    /// neither the encoding nor the digest holds this.
    accounts: u32,
    height: Height,
    /// The committee of the next height.
    committee: Arc<Committee>,
    /// From a cut-off to its epoch's end: the next epoch's committee, if that differs, unless a
    /// candidate takes its place.
    successor: Option<Arc<Committee>>,
    candidacy: Option<Candidacy>,
    records: Cached<BTreeMap<ValidatorId, ValidatorRecord>>,
    agenda: Cached<Agenda>,
    /// The fingerprint of every key that was ever registered or scheduled.
    pub used_keys: UsedKeys,
    bench: Cached<Bench>,
    policy: Option<Cached<Policy>>,
    lasting: LastingLimits,
    retired_accounts: RetiredAccounts,
    seats: Cached<Seats>,
    assets: Cached<Vec<Option<AssetTerms>>>,
}

/// What the rules take from genesis.
#[derive(Debug, Clone, Copy)]
struct Origin {
    settings: BlockSettings,
    accounts: u32,
}

impl Origin {
    fn of(genesis: &Genesis) -> Self {
        let accounts = genesis.accounts.count.try_into().unwrap_or(u32::MAX);
        Self { settings: genesis.first_block_settings(), accounts }
    }
}

/// What the chain knows of a validator, beyond its place in the committee.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct ValidatorRecord {
    sequence: u64,
    /// Keys that no committee holds yet.
    registered: BTreeMap<Scheme, PublicKey>,
    /// The epoch of each scheme's last rotation.
    rotated: BTreeMap<Scheme, u64>,
    /// The fingerprints of the keys that its node has reported ready since the last cut-off.
    shown: BTreeSet<Hash>,
}

/// The ruling on a request, with refusals on the side that `?` passes up.
type Judgement = Result<Ruling, Refusal>;

impl Governance {
    /// The most that one member adds to the encoding: its open proposal, and its keys.
    pub const MAX_MEMBER_BYTES: usize = Control::MAX_BYTES + (24 << 10);

    pub fn new(genesis: &Genesis) -> Self {
        let committee = Arc::new(genesis.committee());
        let keys = committee.members.iter().flat_map(|member| member.keys.iter());
        Self {
            network: genesis.hash(),
            epochs: genesis.epochs(),
            origin: Some(Origin::of(genesis)),
            accounts: Origin::of(genesis).accounts,
            height: Height::GENESIS,
            successor: None,
            candidacy: None,
            records: Cached::default(),
            agenda: Cached::new(Agenda::new(ValidatorId(committee.members.len() as u32))),
            used_keys: keys.map(PublicKey::fingerprint).collect(),
            bench: Cached::default(),
            policy: None,
            lasting: LastingLimits::FIRST,
            retired_accounts: RetiredAccounts::default(),
            seats: Cached::default(),
            assets: Cached::new(vec![None]),
            committee,
        }
    }

    /// Completes a decoded state with what it takes from `genesis`, and the ledger's number of `accounts`.
    pub fn on(self, genesis: &Genesis, accounts: u32) -> Self {
        Self { origin: Some(Origin::of(genesis)), accounts, ..self }
    }

    /// This state as if `height` had been reached under `committee`, for a generated history.
    pub fn transplanted(self, height: Height, committee: Arc<Committee>) -> Self {
        Self { height, committee, ..self }
    }

    fn origin(&self) -> Origin {
        self.origin.expect("a restored state is given genesis")
    }

    /// Whether `rule` holds for the next block.
    pub fn has(&self, rule: Rule) -> bool {
        self.committee.version.has(rule)
    }

    /// The last block that was run.
    pub fn height(&self) -> Height {
        self.height
    }

    /// The committee of the next height.
    pub fn committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    /// The newest committee that is fixed: the next epoch's after a cut-off, else the present one.
    /// A [candidate](Self::candidate) is not fixed.
    pub fn upcoming(&self) -> &Arc<Committee> {
        self.successor.as_ref().unwrap_or(&self.committee)
    }

    /// The leaders of the next height.
    pub fn leaders(&self) -> Leaders {
        Leaders::new(&self.committee, &self.bench, self.height.next())
    }

    /// Who may follow them.
    pub fn succession(&self) -> Succession {
        Succession { bench: Bench::clone(&self.bench), open: self.height.next() }
    }

    /// The sequence number of `validator`'s next control message.
    pub fn sequence(&self, validator: ValidatorId) -> u64 {
        self.records.get(&validator).map_or(0, |record| record.sequence)
    }

    /// The highest protocol version that a serious proposal asks for, and its activation height. A
    /// binary that lacks it must warn. A proposal is serious once it is pending, or more than a
    /// third approve it, so that one validator's slip alarms nobody.
    pub fn proposed_version(&self) -> Option<(ProtocolVersion, Height)> {
        let total = self.committee.total_weight().0;
        let backed =
            self.agenda.open.iter().filter(|open| 3 * self.approved_weight(open).0 > total);
        let serious = self.agenda.slot.iter().map(|slot| &slot.motion).chain(backed);
        let versions = serious.filter_map(|motion| match motion.proposal.change {
            Change::Version(version) => Some((version, motion.activation)),
            _ => None,
        });
        versions.max()
    }

    /// Runs the next block, whose header records `round`, and returns the control messages that it
    /// includes. Running only those gives the same result, which is how a body is replayed.
    pub fn run<'a>(
        &mut self,
        round: Round,
        controls: impl IntoIterator<Item = &'a Control>,
    ) -> Vec<(Control, Ruling)> {
        self.open_block();
        let mut included = Vec::new();
        let mut counts = BTreeMap::new();
        let mut bytes = 0;
        for control in controls {
            let is_full = self.has(Rule::BoundedBlocks)
                && (included.len() >= Control::FULL_BLOCK || bytes >= Control::FULL_BLOCK_BYTES);
            // Notices count apart, so that a validator's old keys cannot crowd out its new ones.
            let topic = control.notice().map(|notice| notice.topic());
            let room = if is_full || topic.is_some() { 1 } else { Control::MAX_A_BLOCK };
            if counts.get(&(control.validator, topic)).is_none_or(|&count| count < room)
                && let Ok(ruling) = self.judge(control)
            {
                bytes += borsh::object_length(control).expect("a judged message has a length");
                *counts.entry((control.validator, topic)).or_insert(0) += 1;
                included.push((control.clone(), ruling));
            }
        }
        if self.bench.is_changed_by(self.height, round) {
            self.bench.edit().record(&self.committee, self.height, round);
        }
        self.close_block();
        included
    }

    /// What would become of `control` as the first message of the next block.
    pub fn dry_run(&self, control: &Control) -> Result<Ruling, Dropped> {
        let mut trial = self.clone();
        trial.open_block();
        trial.judge(control)
    }

    fn judge(&mut self, control: &Control) -> Result<Ruling, Dropped> {
        if borsh::object_length(control).is_ok_and(|bytes| bytes > Control::MAX_BYTES) {
            return Err(Dropped::Oversized);
        }
        if control.request.since() > self.committee.version {
            return Err(Dropped::NeedsVersion(control.request.since()));
        }
        if control.suite != self.committee.suite {
            return Err(Dropped::StaleSuite);
        }
        if let Some(notice) = control.notice() {
            return self.take_notice(control, notice).map(|()| Ruling::Applied);
        }
        self.authorize(control)?;
        let Control { validator, sequence, .. } = *control;
        self.record_mut(validator).sequence += 1;
        let judgement = match &control.request {
            Request::Register(registration) => self.register(validator, sequence, registration),
            Request::Propose(proposal) => self.propose(validator, sequence, proposal),
            Request::Approve(id) => self.approve(validator, *id),
            Request::Cancel(id) => self.cancel(validator, *id),
            Request::Ready(readiness) => self.report_ready(validator, readiness),
            Request::Claim(keys, _) => self.claim(validator, keys),
            Request::Notice(_) => unreachable!("a notice has been taken above"),
        };
        Ok(judgement.unwrap_or_else(Ruling::Refused))
    }

    fn authorize(&self, control: &Control) -> Result<(), Dropped> {
        let expected = self.sequence(control.validator);
        if control.sequence != expected {
            return Err(Dropped::OutOfSequence(expected));
        }
        self.check_signed(control, self.authority(control)?)
    }

    fn check_signed(&self, control: &Control, keys: &Keys) -> Result<(), Dropped> {
        control
            .verify(self.committee.version, &self.network, keys)
            .map_err(|_| Dropped::BadSignature)
    }

    /// The keys that must have signed `control`.
    fn authority<'a>(&'a self, control: &'a Control) -> Result<&'a Keys, Dropped> {
        if let Request::Claim(keys, path) = &control.request {
            let is_granted = self.may_claim(control.validator, keys, path);
            return is_granted.then_some(keys).ok_or(Dropped::NotGranted);
        }
        // A validator that gets new keys by an approved proposal reports ready with those keys,
        // since it has no others.
        if let Request::Ready(readiness) = &control.request
            && let Some(slot) = self.agenda.undecided()
            && let Some(keys) = slot.keys_for(control.validator)
            && readiness.proposal == Some(slot.motion.id)
            && readiness.names(keys)
        {
            return Ok(keys);
        }
        let member = self.committee.member(control.validator).ok_or(Dropped::UnknownValidator)?;
        let registers_late = matches!(&control.request, Request::Register(late)
            if self.committee.suite.contains(late.key.scheme)
                && member.keys.suite().is_some()
                && self.keys_of(member.id).all(|key| key.scheme != late.key.scheme));
        if self.committee.is_keyed(member) || registers_late {
            Ok(&member.keys)
        } else {
            Err(Dropped::Unkeyed)
        }
    }

    fn record_mut(&mut self, validator: ValidatorId) -> &mut ValidatorRecord {
        self.records.edit().entry(validator).or_default()
    }
}

fn require(holds: bool, refusal: Refusal) -> Result<(), Refusal> {
    if holds { Ok(()) } else { Err(refusal) }
}
