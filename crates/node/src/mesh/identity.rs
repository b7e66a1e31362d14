//! How the ends of a link prove which validators they are.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Schedule, ValidatorId};
use keyturn_crypto::{Domain, Hash, Keyring, Keys, Signable, Signatures, Signer};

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
struct Claim(End, ValidatorId);

impl Signable for Claim {
    const DOMAIN: Domain = Domain::new("keyturn/1/link");
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Proof {
    pub validator: ValidatorId,
    /// The fingerprint of the keys that signed.
    pub keys: Hash,
    pub signatures: Signatures,
}

/// What this node proves itself with, and judges others by.
pub struct Credentials {
    pub validator: Option<ValidatorId>,
    pub schedule: Arc<Schedule>,
    pub keyring: Keyring,
}

/// This validator's keys of the newest committee for which it has all their private halves.
pub struct Prover {
    validator: ValidatorId,
    network: Hash,
    signer: Signer,
    pub keys: Hash,
}

impl Credentials {
    pub fn prover(&self) -> Option<Prover> {
        let validator = self.validator?;
        let signer = self.recent_keys(validator).find_map(|keys| self.keyring.signer(keys).ok())?;
        let (network, keys) = (*self.schedule.network(), signer.keys().fingerprint());
        Some(Prover { validator, network, signer, keys })
    }

    /// Newest first.
    fn recent_keys(&self, validator: ValidatorId) -> impl Iterator<Item = &Keys> {
        let committees = self.schedule.committees().iter().rev().take(RECENT_COMMITTEES);
        committees.filter_map(move |committee| Some(&committee.member(validator)?.keys))
    }
}

impl Prover {
    pub fn prove(&self, end: End) -> Proof {
        let signatures = self.signer.sign(&self.network, &Claim(end, self.validator));
        Proof { validator: self.validator, keys: self.keys, signatures }
    }
}

/// What the far end of a link has proved.
#[derive(Default)]
pub struct Identity {
    proved: Option<(ValidatorId, Keys)>,
    /// A proof by keys that this node's schedule does not hold yet.
    kept: Option<Proof>,
    /// The number of committees that the schedule had when the kept proof was last tried.
    tried_with: usize,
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

    pub fn keep(&mut self, proof: Proof) {
        (self.kept, self.tried_with) = (Some(proof), 0);
    }

    pub fn has_untried_proof(&self, credentials: &Credentials) -> bool {
        self.kept.is_some() && self.tried_with < credentials.schedule.committees().len()
    }

    /// Verifies the kept proof, which `end` signed, if the schedule has its keys by now.
    pub fn try_proof(&mut self, credentials: &Credentials, end: End) -> Result<(), Fault> {
        self.tried_with = credentials.schedule.committees().len();
        let Some(Proof { validator, keys, signatures }) = &self.kept else { return Ok(()) };
        let mut recent = credentials.recent_keys(*validator);
        let Some(keys) = recent.find(|recent| recent.fingerprint() == *keys) else { return Ok(()) };
        keys.verify(credentials.schedule.network(), &Claim(end, *validator), signatures)
            .map_err(|error| Fault::BadProof(*validator, error))?;
        if self.recent_validator() != Some(*validator) {
            self.grace_ticks = 0;
        }
        self.proved = Some((*validator, keys.clone()));
        self.kept = None;
        self.renew(credentials);
        Ok(())
    }

    pub fn tick(&mut self, credentials: &Credentials) {
        self.grace_ticks = self.grace_ticks.saturating_sub(1);
        self.renew(credentials);
    }

    fn renew(&mut self, credentials: &Credentials) {
        let Some((validator, keys)) = &self.proved else { return };
        let member = credentials.schedule.newest().member(*validator);
        if member.is_some_and(|member| member.keys == *keys) {
            self.grace_ticks = GRACE_TICKS;
        }
    }
}
