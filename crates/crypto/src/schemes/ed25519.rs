//! Ed25519 under ZIP-215, whose single and batched verdicts agree on every input.
//!
//! Another library signs, in under half the time. RFC 8032 fixes the bytes of keys and signatures.

use std::time::Duration;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{Signature, VerificationKeyBytes, batch};

use crate::registry::{Algorithm, Claim, Entry, FileForm, Sign, TokenForm};
use crate::{Accelerator, BatchCheck, ProtocolVersion, Scheme};

pub const ENTRY: Entry = Entry {
    scheme: Scheme(1),
    name: "ed25519",
    since: ProtocolVersion(1),
    strength: 0,
    can_vote: true,
    key_len: 32,
    signature_len: 64,
    signing: Duration::from_micros(20),
    verifying: Duration::from_micros(38),
    oid: "1.3.101.112",
    file_form: FileForm::Tagged(0x04),
    token_form: TokenForm::Ed25519,
    algorithm: &Ed25519,
};

/// Below this many signatures, a batch is no faster than checking each.
const MIN_BATCH: usize = 3;
/// A failed batch is checked again in groups of this many, and only a failed group one by one.
/// Halving it again and again would let a few scattered forgeries cost many times the batch.
const SUSPECTS: usize = 64;

struct Ed25519;

impl Algorithm for Ed25519 {
    fn signature_len(&self) -> usize {
        Signature::BYTE_SIZE
    }

    fn accepts_key(&self, key: &[u8]) -> bool {
        // Anyone can sign for a key of small order.
        let point = CompressedEdwardsY::from_slice(key).ok().and_then(|key| key.decompress());
        point.is_some_and(|point| !point.is_small_order() && point.compress().as_bytes() == key)
    }

    fn expand(&self, seed: &[u8]) -> (Vec<u8>, Box<dyn Sign>) {
        let key = Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed");
        (key.public_key().as_ref().to_vec(), Box::new(key))
    }

    fn verify(&self, claim: Claim<'_>) -> bool {
        item(claim).is_some_and(|item| item.verify_single().is_ok())
    }

    fn verify_each(&self, claims: &[Claim<'_>]) -> Vec<bool> {
        self.verify_in_batches(claims, |_| None)
    }

    fn verify_accelerated(&self, claims: &[Claim<'_>], accelerator: &Accelerator) -> Vec<bool> {
        self.verify_in_batches(claims, accelerator.all_valid)
    }
}

impl Ed25519 {
    fn verify_in_batches(&self, claims: &[Claim<'_>], accelerator: BatchCheck) -> Vec<bool> {
        if claims.len() >= MIN_BATCH && accelerator(claims).unwrap_or_else(|| all_valid(claims)) {
            return vec![true; claims.len()];
        }
        if claims.len() > 2 * SUSPECTS {
            let recheck = |group| self.verify_in_batches(group, accelerator);
            return claims.chunks(SUSPECTS).flat_map(recheck).collect();
        }
        claims.iter().map(|&claim| self.verify(claim)).collect()
    }
}

fn item(claim: Claim<'_>) -> Option<batch::Item> {
    let key = VerificationKeyBytes::try_from(claim.key).ok()?;
    Some((key, Signature::from_slice(claim.signature).ok()?, claim.message).into())
}

fn all_valid(claims: &[Claim<'_>]) -> bool {
    let mut verifier = batch::Verifier::new();
    claims.iter().all(|&claim| item(claim).map(|item| verifier.queue(item)).is_some())
        && verifier.verify(rand::rng()).is_ok()
}

impl Sign for Ed25519KeyPair {
    fn sign(&self, message: &[u8]) -> Vec<u8> {
        Ed25519KeyPair::sign(self, message).as_ref().to_vec()
    }
}
