//! How the ends of a link prove which validators they are.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::pass::{Outlook, Overseer, Overseers};
use keyturn_chain::{Committee, Genesis, ValidatorId};
use keyturn_crypto::{
    Domain, Hash, Keyring, Keys, Retired, Signable, Signatures, Signer, try_signing,
};

use super::clearance::LinkKeys;
use super::directory::{Announcement, Whereabouts};
use super::fault::Fault;
use super::limits::{GRACE_TICKS, RECENT_COMMITTEES};

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub enum Side {
    Dialer,
    Acceptor,
}

/// One end of one TLS session. A proof for it is worth nothing on another session, nor sent back.
#[derive(Debug, Clone, Copy, BorshSerialize)]
pub struct End {
    pub exporter: [u8; 32],
    pub side: Side,
}

impl End {
    pub fn opposite(self) -> Self {
        let side = if self.side == Side::Dialer { Side::Acceptor } else { Side::Dialer };
        Self { side, ..self }
    }
}

#[derive(BorshSerialize)]
struct IdentityClaim(End, ValidatorId);

impl Signable for IdentityClaim {
    const DOMAIN: Domain = Domain::new("keyturn/1/link");
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Proof {
    pub validator: ValidatorId,
    /// The fingerprint of the keys that signed.
    pub keys: Hash,
    pub signatures: Signatures,
}

impl Proof {
    fn verify(&self, keys: &Keys, network: &Hash, end: End) -> Result<(), Fault> {
        keys.verify(network, &IdentityClaim(end, self.validator), &self.signatures)
            .map_err(|error| Fault::BadProof(self.validator, error))
    }
}

/// What this node proves itself with, and judges others by.
pub struct Credentials {
    pub(super) validator: Option<ValidatorId>,
    pub(super) keyring: Keyring,
    pub(super) network: Hash,
    /// The recent ones, newest first. They may be ahead of the ledger, so that a node which is
    /// still loading or fetching its state already knows its peers and is known by them.
    pub(super) committees: VecDeque<Committee>,
    /// The keys that the pending proposal would seat. A newcomer's earn it a validator's links, so that
    /// the next committee can try all of its links before it accepts. A replacement's earn only a
    /// guest's place of its own, and the members' addresses, since the old keys may still vote.
    pub(super) new_seats: BTreeMap<ValidatorId, Keys>,
    outlook: Option<Outlook>,
    /// This node's own, and a number that rises when they change.
    pub(super) link_keys: (u64, Vec<LinkKeys>),
    /// Rises whenever the committees, the new seats or the outlook change.
    edition: u64,
}

/// This validator's keys of the newest committee for which it has all their private halves.
#[derive(Clone)]
pub struct Prover {
    pub validator: ValidatorId,
    network: Hash,
    signer: Signer,
    pub keys: Hash,
}

impl Credentials {
    pub fn new(genesis: &Genesis, validator: Option<ValidatorId>, keyring: Keyring) -> Self {
        let committees = [genesis.committee()].into();
        Self {
            validator,
            keyring,
            network: genesis.hash(),
            committees,
            new_seats: BTreeMap::new(),
            outlook: None,
            link_keys: Default::default(),
            edition: 0,
        }
    }

    /// Adds the next committee of the schedule.
    pub fn push(&mut self, committee: Committee) {
        self.committees.push_front(committee);
        self.committees.truncate(RECENT_COMMITTEES);
        self.edition += 1;
    }

    pub(super) fn set_new_seats(&mut self, new_seats: BTreeMap<ValidatorId, Keys>) {
        self.new_seats = new_seats;
        self.edition += 1;
    }

    pub(super) fn set_outlook(&mut self, outlook: Outlook) {
        self.edition += u64::from(self.outlook.as_ref() != Some(&outlook));
        self.outlook = Some(outlook);
    }

    pub(super) fn edition(&self) -> u64 {
        self.edition
    }

    pub(super) fn overseers(&self) -> Overseers<'_> {
        Overseers { committee: self.newest(), outlook: self.outlook.as_ref() }
    }

    /// The newest committee's members, and the newcomers of the pending proposal.
    pub(super) fn validators(&self) -> impl Iterator<Item = ValidatorId> {
        let newcomers = self.new_seats.keys().filter(|id| self.newcomer_keys(**id).is_some());
        self.newest().members.iter().map(|member| member.id).chain(newcomers.copied())
    }

    /// The keys by which one of [`Self::validators`] is known now.
    pub(super) fn current_keys(&self, validator: ValidatorId) -> Option<&Keys> {
        let member = self.newest().member(validator);
        member.map(|member| &member.keys).or_else(|| self.newcomer_keys(validator))
    }

    /// The ledger names the new seats, and may be so far behind that one has since come and gone.
    fn newcomer_keys(&self, validator: ValidatorId) -> Option<&Keys> {
        let is_new = || self.committees.iter().all(|it| it.member(validator).is_none());
        self.new_seats
            .get(&validator)
            .filter(|keys| keys.suite() == Some(self.newest().suite) && is_new())
    }

    pub fn newest(&self) -> &Committee {
        &self.committees[0]
    }

    pub(super) fn prover(&self) -> Option<Prover> {
        self.prover_among(self.recent_keys(self.validator?))
    }

    /// With the keys that the pending proposal gives to this validator, if this node has them.
    pub(super) fn new_seat_prover(&self) -> Option<Prover> {
        self.prover_among(self.new_seats.get(&self.validator?).into_iter())
    }

    /// The same, or else with all its keys: a node with an empty disk knows of its seat only once it has a link.
    pub(super) fn unseated_prover(&self) -> Option<Prover> {
        let held = Keys::new(self.keyring.0.iter().map(|key| key.public().clone()));
        self.new_seat_prover().or_else(|| self.prover_among(held.iter()))
    }

    /// Whether `end` has the keys of a new seat. Other keys are no fault: either node may be behind.
    pub(super) fn proves_new_seat(&self, proof: &Proof, end: End) -> Result<bool, Fault> {
        let keys = self.new_seats.get(&proof.validator);
        let Some(keys) = keys.filter(|it| it.fingerprint() == proof.keys) else { return Ok(false) };
        proof.verify(keys, &self.network, end).map(|()| true)
    }

    fn prover_among<'a>(&self, mut keys: impl Iterator<Item = &'a Keys>) -> Option<Prover> {
        let validator = self.validator?;
        let signer = keys.find_map(|keys| self.keyring.signer(keys).ok())?;
        let (network, keys) = (self.network, signer.keys().fingerprint());
        Some(Prover { validator, network, signer, keys })
    }

    /// Newest first. Once a late-key window has closed, older keys count only if they include every
    /// scheme of the suite at that time: a forger may have the others. No later window undoes that.
    fn recent_keys(&self, validator: ValidatorId) -> impl Iterator<Item = &Keys> {
        let closed = self.committees.iter().find(|committee| !committee.trusts_old_keys());
        let seated = self.committees.iter().filter_map(move |committee| {
            let keys = &committee.member(validator)?.keys;
            let required = closed.filter(|closed| closed.number >= committee.number);
            let mut schemes = required.into_iter().flat_map(|closed| closed.suite.schemes());
            schemes.all(|&scheme| keys.get(scheme).is_some()).then_some(keys)
        });
        seated.chain(self.newcomer_keys(validator))
    }
}

impl Prover {
    pub fn is_slow(&self) -> bool {
        self.signer.has_custodian() || self.signer.suite().signs_slowly()
    }

    /// `None` if a remote signer did not sign, as for [`Self::announce`].
    pub fn prove(&self, end: End) -> Option<Proof> {
        let signatures = self.sign(&IdentityClaim(end, self.validator))?;
        Some(Proof { validator: self.validator, keys: self.keys, signatures })
    }

    pub fn announce(&self, whereabouts: Whereabouts) -> Option<Announcement> {
        let signatures = self.sign(&whereabouts)?;
        Some(Announcement { whereabouts, keys: self.keys, signatures })
    }

    fn sign(&self, statement: &impl Signable) -> Option<Signatures> {
        try_signing(|| self.signer.sign(&self.network, statement)).ok()
    }
}

/// What the far end of a link has proved.
#[derive(Default)]
pub struct Identity {
    proved: Option<(ValidatorId, Keys)>,
    /// The keys of a pending proposal that it proved at its hello.
    coming: Option<(ValidatorId, Keys)>,
    /// A proof by keys that this node's schedule does not hold yet.
    kept: Option<Proof>,
    /// The edition of the credentials when the kept proof was last tried.
    tried_with: Option<u64>,
    /// The last edition that was seen to hold the proved keys.
    current_in: Option<u64>,
    /// While this is above zero, the peer counts as the validator that it proved to be.
    grace_ticks: u32,
}

impl Identity {
    pub fn validator(&self) -> Option<ValidatorId> {
        self.recent_validator().filter(|_| self.grace_ticks > 0)
    }

    /// The validator whose keys of any recent committee it proved.
    pub fn recent_validator(&self) -> Option<ValidatorId> {
        self.proved.as_ref().map(|(validator, _)| *validator)
    }

    /// The same with those keys, which earn nothing in a closed network unless they are current.
    pub fn as_overseer(&self) -> Option<Overseer> {
        self.proved.as_ref().map(|(id, keys)| Overseer::Validator(*id, keys.fingerprint()))
    }

    /// The same, if those keys have a post-quantum scheme that is not `retired`.
    pub fn validator_without(&self, retired: &Retired) -> Option<ValidatorId> {
        let (validator, keys) = self.proved.as_ref()?;
        (keys.suite()?.strength_without(retired) > 0).then_some(*validator)
    }

    /// The validator whose keys it proved, while the pending proposal would seat them.
    pub fn new_seat(&self, credentials: &Credentials) -> Option<ValidatorId> {
        let (validator, keys) = self.coming.as_ref()?;
        (credentials.new_seats.get(validator) == Some(keys)).then_some(*validator)
    }

    pub fn try_as_new_seat(
        &mut self,
        proof: &Proof,
        credentials: &Credentials,
        end: End,
    ) -> Result<(), Fault> {
        if credentials.proves_new_seat(proof, end)? {
            self.coming = Some((proof.validator, credentials.new_seats[&proof.validator].clone()));
        }
        Ok(())
    }

    #[cfg(test)]
    pub fn proved_keys(&self) -> Option<&Keys> {
        self.proved.as_ref().map(|(_, keys)| keys)
    }

    pub fn keep(&mut self, proof: Proof) {
        (self.kept, self.tried_with) = (Some(proof), None);
    }

    pub fn has_untried_proof(&self, credentials: &Credentials) -> bool {
        self.kept.is_some() && self.tried_with < Some(credentials.edition)
    }

    /// Verifies the kept proof, which `end` signed, if the schedule has its keys by now.
    pub fn try_proof(&mut self, credentials: &Credentials, end: End) -> Result<(), Fault> {
        self.tried_with = Some(credentials.edition);
        let Some(proof @ Proof { validator, keys, .. }) = &self.kept else { return Ok(()) };
        let mut recent = credentials.recent_keys(*validator);
        let Some(keys) = recent.find(|recent| recent.fingerprint() == *keys) else { return Ok(()) };
        proof.verify(keys, &credentials.network, end)?;
        if self.recent_validator() != Some(*validator) {
            self.grace_ticks = 0;
        }
        self.proved = Some((*validator, keys.clone()));
        (self.kept, self.current_in) = (None, None);
        self.renew(credentials);
        Ok(())
    }

    /// Takes over the standing of another link that proved the same keys, so that a link which comes
    /// up across a change of keys does not make its process a guest as well. Other keys of the same
    /// validator earn nothing, since they may be retired ones that a forger holds.
    pub fn inherit(&mut self, other: &Self) {
        if self.proved == other.proved {
            self.grace_ticks = self.grace_ticks.max(other.grace_ticks);
        }
    }

    pub fn tick(&mut self, credentials: &Credentials) {
        self.grace_ticks = self.grace_ticks.saturating_sub(1);
        self.renew(credentials);
        let is_void = |(validator, keys): &mut (_, Keys)| {
            credentials.recent_keys(*validator).all(|recent| recent != keys)
        };
        self.proved.take_if(|proved| self.grace_ticks == 0 && is_void(proved));
    }

    pub fn end_grace(&mut self, credentials: &Credentials) {
        self.grace_ticks = 0;
        self.renew(credentials);
    }

    fn renew(&mut self, credentials: &Credentials) {
        let Some((validator, keys)) = &self.proved else { return };
        let holds_them = || credentials.current_keys(*validator) == Some(keys);
        if self.current_in == Some(credentials.edition) || holds_them() {
            self.current_in = Some(credentials.edition);
            self.grace_ticks = GRACE_TICKS;
        }
    }
}
