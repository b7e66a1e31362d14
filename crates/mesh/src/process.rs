//! How one run of a node is told from another.
//!
//! Links to one process share a route, and an address whose process is linked is not dialled. So
//! whoever could pass for a process could take its messages or keep it from being dialled. The TLS
//! key is Ed25519, which may break, so a process also proves a lattice key that it made at its start.
//! Once that scheme is retired, a process's name also has the validator that it proved to be, or else its address.

use std::net::IpAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{
    Domain, Hash, Keys, Retired, Scheme, SecretKey, Signable, Signatures, Signer, Suite,
};

use super::fault::Fault;
use super::identity::{End, Identity};

/// Names one run of one process.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instance {
    /// The hash of its TLS key.
    pub tls: Hash,
    /// Its [name](name_of), once its hello has proved that.
    pub lattice: Option<Hash>,
}

#[derive(BorshSerialize)]
struct ProcessClaim(End);

impl Signable for ProcessClaim {
    const DOMAIN: Domain = Domain::new("keyturn/1/process");
}

/// This process's lattice key.
#[derive(Clone)]
pub struct ProcessKey(Signer);

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct ProcessProof {
    keys: Keys,
    signatures: Signatures,
}

impl ProcessKey {
    pub fn generate() -> Self {
        Self(Signer::new([SecretKey::generate(Scheme::ML_DSA_65)]).expect("one key is a suite"))
    }

    pub fn prove(&self, network: &Hash, end: End) -> ProcessProof {
        ProcessProof { keys: self.0.keys(), signatures: self.0.sign(network, &ProcessClaim(end)) }
    }
}

impl ProcessProof {
    /// The fingerprint of the lattice key that `end` holds.
    pub fn verify(&self, network: &Hash, end: End) -> Result<Hash, Fault> {
        let is_proved = self.keys.suite() == Some(Suite::LATTICE)
            && self.keys.verify(network, &ProcessClaim(end), &self.signatures).is_ok();
        let fault = Fault::Misbehaved("the proof of its process key fails");
        is_proved.then(|| self.keys.fingerprint()).ok_or(fault)
    }
}

/// Whether anyone may be able to prove any process's keys.
pub fn are_keys_void(retired: &Retired) -> bool {
    Suite::LATTICE.strength_without(retired) == 0
}

/// The name of the process at `host` that has proved the lattice key with this `fingerprint`.
pub fn name_of(fingerprint: Hash, identity: &Identity, host: IpAddr, retired: &Retired) -> Hash {
    if !are_keys_void(retired) {
        return fingerprint;
    }
    let voucher =
        identity.validator_without(retired).ok_or_else(|| host.to_canonical().to_string());
    Hash::of(Domain::new("keyturn/1/process-name"), &(fingerprint, voucher))
}
