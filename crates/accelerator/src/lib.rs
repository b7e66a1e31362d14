//! Commonware's batch verifier of Ed25519, which with AVX-512 is about three times as fast as the
//! stable library, and two libraries that hash many messages about twice as fast.
//!
//! The verifier's makers call it alpha. So only a node links it, and verifies only transfers with it: no vote,
//! certificate, light client or audit rests on its verdict (journal/batch-verifier.md).
//! The same holds for the quicker way to verify ML-DSA, which has the project's only unsafe code.

mod ml_dsa;
mod sha256;

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing;
use commonware_parallel::Sequential;
use keyturn_crypto::Accelerator;
use keyturn_crypto::registry::Claim;
pub use ml_dsa::verify as verify_ml_dsa;

/// Below this many signatures, too many of the vectors' lanes would be idle.
const MIN_BATCH: usize = 8;

/// Makes it this process's [`Accelerator`].
pub fn install() {
    let all_valid =
        |claims: &[Claim<'_>]| (claims.len() >= MIN_BATCH && has_ifma()).then(|| all_valid(claims));
    Accelerator { all_valid, verify_ml_dsa, hash_each: sha256::hash_each }.install();
}

/// Without these instructions, its verifier is a third slower than the stable one.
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

fn all_valid(claims: &[Claim<'_>]) -> bool {
    let mut framed = Vec::with_capacity(claims.len());
    framed.extend(claims.iter().map_while(Framed::new));
    framed.len() == claims.len()
        && BatchVerifier::verify_batch(&mut rand::rng(), &framed, |_, it| it.entry(), &Sequential)
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT as BASE, EIGHT_TORSION};
    use curve25519_dalek::edwards::CompressedEdwardsY;
    use curve25519_dalek::{EdwardsPoint, Scalar};
    use keyturn_crypto::Scheme;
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

    /// The verifier splits a batch over vectors' lanes, and picks its method by the batch's size.
    #[test]
    fn one_signature_decides_a_batch_of_any_size_wherever_it_stands() {
        let (stable, points) = (Scheme::ED25519.algorithm().unwrap(), points());
        let sign = |index: usize| {
            // Keys repeat, as senders do, and lengths cross the hash's block boundaries.
            let (key, private) = stable.expand(&[index as u8; 32]);
            let message = [MESSAGE, &vec![index as u8; index * 7 % 300]].concat();
            [key, private.sign(&message), message]
        };
        let honest = Vec::from_iter((0..4099).map(sign));
        let mut verdicts = [0; 2];
        for size in (MIN_BATCH..70).chain([127, 128, 129, 511, 700, 1024, 4099]) {
            for (turn, place) in [0, size / 2, size - 1].into_iter().enumerate() {
                let (secret, key) = points[(size + turn) % points.len()];
                let (nonce, commitment) = points[size * turn % EIGHT_TORSION.len()];
                let hashed = Sha512::digest([&commitment, &key, MESSAGE].concat());
                let challenge = Scalar::from_bytes_mod_order_wide(&hashed.into());
                let edges = responses(nonce + challenge * secret)
                    .map(|s| [key.to_vec(), [commitment, s].concat(), MESSAGE.to_vec()]);
                for odd_one in &edges {
                    let mut batch = Vec::from_iter(honest[..size].iter().map(claim));
                    batch[place] = claim(odd_one);
                    let verdict = stable.verify(batch[place]);
                    assert_eq!(all_valid(&batch), verdict, "{place} of {size}: {odd_one:x?}");
                    verdicts[usize::from(verdict)] += 1;
                }
            }
        }
        assert!(verdicts.iter().all(|count| *count > 100), "{verdicts:?}");
    }

    fn claim([key, signature, message]: &[Vec<u8>; 3]) -> Claim<'_> {
        Claim { key, message, signature }
    }

    #[test]
    fn both_libraries_give_the_same_verdict_on_every_edge_case() {
        let stable = Scheme::ED25519.algorithm().unwrap();
        let (honest_key, private) = stable.expand(&[1; 32]);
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
                    let verdict = stable.verify(edge);
                    let batch = [honest, edge, honest];
                    let batched = [stable.verify_each(&batch)[1], all_valid(&batch)];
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
