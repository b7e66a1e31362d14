//! Ed25519 under ZIP-215, whose single and batched verdicts agree on every input.
//!
//! `ed25519-zebra` signs and gives every single verdict. On processors with AVX-512 IFMA,
//! Commonware's faster library takes the batches. It only ever accepts one whole, so no signature
//! is refused on its word.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing;
use commonware_parallel::Sequential;
use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{Signature, SigningKey, VerificationKeyBytes, batch};

use crate::registry::{Algorithm, Claim, Entry, Sign};
use crate::{ProtocolVersion, Scheme, Seed};

pub const ENTRY: Entry = Entry {
    scheme: Scheme(1),
    name: "ed25519",
    since: ProtocolVersion(1),
    strength: 0,
    oid: "1.3.101.112",
    seed_tag: 0x04,
    algorithm: &Ed25519,
};

/// Below this many signatures, a batch is no faster than checking each.
const MIN_BATCH: usize = 3;
/// Below this many, too many of the vectors' lanes would be idle.
const MIN_WIDE_BATCH: usize = 8;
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

    fn expand(&self, seed: &Seed) -> (Vec<u8>, Box<dyn Sign>) {
        let key = SigningKey::from_bytes(seed);
        (key.verification_key().as_ref().to_vec(), Box::new(key))
    }

    fn verify(&self, claim: Claim<'_>) -> bool {
        item(claim).is_some_and(|item| item.verify_single().is_ok())
    }

    fn verify_each(&self, claims: &[Claim<'_>]) -> Vec<bool> {
        let is_wide = claims.len() >= MIN_WIDE_BATCH && has_ifma();
        let all_valid = if is_wide { all_valid_wide } else { all_valid };
        if claims.len() >= MIN_BATCH && all_valid(claims) {
            return vec![true; claims.len()];
        }
        if claims.len() > 2 * SUSPECTS {
            return claims.chunks(SUSPECTS).flat_map(|group| self.verify_each(group)).collect();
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

/// Without these instructions, Commonware's verifier is a third slower than zebra's.
fn has_ifma() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512vl");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// A claim as Commonware takes it, which puts a length byte and a namespace before the
/// message. Every signed statement starts that way, with its domain.
struct Framed<'a> {
    key: signing::VerifyingKey,
    namespace: &'a [u8],
    message: &'a [u8],
    signature: signing::Signature,
}

impl<'a> Framed<'a> {
    fn new(claim: &Claim<'a>) -> Option<Self> {
        let (&length, rest) = claim.message.split_first().filter(|(length, _)| **length < 128)?;
        let (namespace, message) = rest.split_at_checked(length.into())?;
        let key = signing::VerifyingKey::decode(Copying(claim.key)).ok()?;
        let signature = signing::Signature::decode(Copying(claim.signature)).ok()?;
        Some(Self { key, namespace, message, signature })
    }

    fn entry(&self) -> BatchEntry<'_, signing::VerifyingKey> {
        let Self { key: public_key, namespace, message, signature } = self;
        BatchEntry { namespace, message, public_key, signature }
    }
}

fn all_valid_wide(claims: &[Claim<'_>]) -> bool {
    let framed: Option<Vec<_>> = claims.iter().map(Framed::new).collect();
    framed.is_some_and(|framed| {
        BatchVerifier::verify_batch(&mut rand::rng(), &framed, |_, one| one.entry(), &Sequential)
    })
}

impl Sign for SigningKey {
    fn sign(&self, message: &[u8]) -> Vec<u8> {
        SigningKey::sign(self, message).to_bytes().to_vec()
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT as BASE, EIGHT_TORSION};
    use curve25519_dalek::{EdwardsPoint, Scalar};
    use sha2::{Digest, Sha512};

    use super::*;

    const MESSAGE: &[u8] = b"\x04kindstatement";

    /// Encodings with the multiple of the base point in each: mixed and small orders, both signs of
    /// zero, each `y` from the modulus up, and some that are no point at all.
    fn points() -> Vec<(Scalar, [u8; 32])> {
        let spell = |point: EdwardsPoint| point.compress().to_bytes();
        let secret = Scalar::from(7_u8);
        let mixed = EIGHT_TORSION.map(|torsion| (secret, spell(BASE * secret + torsion)));
        let unreduced =
            (0xed..=0xff).map(|low| std::array::from_fn(|i| if i == 0 { low } else { 0xff }));
        let signs = EIGHT_TORSION.map(spell).into_iter().chain(unreduced).flat_map(|bytes| {
            let mut other: [u8; 32] = bytes;
            other[31] ^= 0x80;
            [(Scalar::ZERO, bytes), (Scalar::ZERO, other)]
        });
        mixed.into_iter().chain(signs).collect()
    }

    /// The right `S`, the same number plus the group's order, and a wrong one.
    fn responses(right: Scalar) -> [[u8; 32]; 3] {
        let (mut unreduced, mut carry) = (right.to_bytes(), 1_u16);
        for (byte, order) in unreduced.iter_mut().zip((-Scalar::ONE).to_bytes()) {
            carry += u16::from(*byte) + u16::from(order);
            (*byte, carry) = (carry as u8, carry >> 8);
        }
        [right.to_bytes(), unreduced, (right + Scalar::ONE).to_bytes()]
    }

    #[test]
    fn both_libraries_give_the_same_verdict_on_every_edge_case() {
        let (honest_key, private) = Ed25519.expand(&[1; 32]);
        let honest =
            Claim { key: &honest_key, message: MESSAGE, signature: &private.sign(MESSAGE) };
        let (points, mut accepted) = (points(), 0);
        for (secret, key) in &points {
            for (nonce, commitment) in &points {
                let hashed = Sha512::digest([commitment, key, MESSAGE].concat());
                let challenge = Scalar::from_bytes_mod_order_wide(&hashed.into());
                for response in responses(nonce + challenge * secret) {
                    let signature = [*commitment, response].concat();
                    let edge = Claim { key, message: MESSAGE, signature: &signature };
                    let verdict = Ed25519.verify(edge);
                    let batched = [all_valid, all_valid_wide].map(|check| check(&[honest, edge]));
                    assert_eq!(batched, [verdict; 2], "{key:x?} {signature:x?}");
                    accepted += usize::from(verdict);
                }
            }
        }
        // The right `S` passes with any two points of small or mixed order, and nothing else does.
        let usable = points.iter().filter(|(_, bytes)| {
            let point = CompressedEdwardsY(*bytes).decompress();
            point.is_some_and(|point| point.is_small_order())
        });
        assert_eq!(accepted, (usable.count() + EIGHT_TORSION.len()).pow(2));
    }
}
