//! Verifies ML-DSA by "external mu" (FIPS 204, algorithm 8), with the hash of each recent key kept.
//!
//! Hashing the public key is a tenth of a verification, and a few senders make most payments. The
//! library is the one that verifies everything else, but only its C interface takes mu (journal/external-mu.md).

use std::ffi::c_int;
use std::ptr;
use std::sync::LazyLock;

use aws_lc_sys as c;
use keyturn_crypto::registry::Claim;
use parking_lot::Mutex;
use shake::{ExtendableOutput, Shake256, Update};
use siphasher::sip128::SipHasher13;

/// They take 11 MB, from the first lattice payment on.
const KEPT_KEYS: usize = 1 << 17;
/// What FIPS 204 puts before a message that is not prehashed and has the empty context.
const PURE_WITH_NO_CONTEXT: [u8; 2] = [0, 0];

type Digest = [u8; 64];
type Tag = [u8; 16];

/// The verdict of pure ML-DSA with the empty context. The key's length tells the parameter set, and
/// `None` means that it tells none.
pub fn verify(claim: Claim<'_>) -> Option<bool> {
    static HASHES: LazyLock<KeyHashes> = LazyLock::new(|| KeyHashes::new(KEPT_KEYS));
    verify_with(&HASHES, claim)
}

fn verify_with(hashes: &KeyHashes, Claim { key, message, signature }: Claim<'_>) -> Option<bool> {
    let parameters = match key.len() {
        1952 => c::NID_MLDSA65,
        2592 => c::NID_MLDSA87,
        _ => return None,
    };
    let mu = shake(&[&hashes.of(key), &PURE_WITH_NO_CONTEXT, message]);
    verify_mu(parameters, key, &mu, signature)
}

fn shake(parts: &[&[u8]]) -> Digest {
    let (mut hasher, mut digest) = (Shake256::default(), [0; 64]);
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize_xof_into(&mut digest);
    digest
}

/// `None` means that the library could not take the key.
#[expect(unsafe_code, reason = "aws-lc-rs has no call that takes mu")]
fn verify_mu(parameters: c_int, key: &[u8], mu: &Digest, signature: &[u8]) -> Option<bool> {
    // SAFETY: Each pointer to bytes goes with the length of its slice, and the library only reads those
    // during the call. It gets the key and the context only if they are not null, but for the two
    // calls that free them, which take null. Each is freed once, after its last use.
    unsafe {
        let parsed = c::EVP_PKEY_pqdsa_new_raw_public_key(parameters, key.as_ptr(), key.len());
        let context = match parsed.is_null() {
            true => ptr::null_mut(),
            false => c::EVP_PKEY_CTX_new(parsed, ptr::null_mut()),
        };
        let verdict = (!context.is_null() && c::EVP_PKEY_verify_init(context) == 1).then(|| {
            c::EVP_PKEY_verify(context, signature.as_ptr(), signature.len(), mu.as_ptr(), mu.len())
                == 1
        });
        c::EVP_PKEY_CTX_free(context);
        c::EVP_PKEY_free(parsed);
        verdict
    }
}

type Slot = Mutex<Option<(Tag, Digest)>>;

/// Each key has one slot, and the last key that used a slot keeps it.
struct KeyHashes {
    /// Its secret keeps anyone from making two keys with one tag, or from aiming at a slot.
    tagger: SipHasher13,
    slots: Vec<Slot>,
}

impl KeyHashes {
    fn new(slots: usize) -> Self {
        let tagger = SipHasher13::new_with_key(&rand::random());
        Self { tagger, slots: (0..slots).map(|_| Mutex::default()).collect() }
    }

    fn of(&self, key: &[u8]) -> Digest {
        let tag = self.tagger.hash(key);
        let (slot, tag) = (&self.slots[tag.h1 as usize % self.slots.len()], tag.as_bytes());
        let kept = slot.lock().filter(|(kept, _)| *kept == tag);
        let (_, hash) = kept.unwrap_or_else(|| {
            let fresh = (tag, shake(&[key]));
            *slot.lock().insert(fresh)
        });
        hash
    }
}

#[cfg(test)]
mod tests {
    use keyturn_crypto::Scheme;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Two slots serve five keys, so most of them meet another key's hash in their slot.
    #[test]
    fn both_calls_give_the_same_verdict_whatever_is_spoilt() {
        let (mut rng, hashes, mut verdicts) = (StdRng::seed_from_u64(1), KeyHashes::new(2), [0; 2]);
        for scheme in Scheme::known().filter(|entry| entry.name.starts_with("ml-dsa")) {
            let stable = scheme.algorithm;
            let pairs = Vec::from_iter((0..5).map(|seed| stable.expand(&[seed; 32])));
            for _ in 0..400 {
                let (key, private) = &pairs[rng.random_range(0..pairs.len())];
                let message = Vec::from_iter((0..rng.random_range(1..400)).map(|_| rng.random()));
                let mut parts = [key.clone(), private.sign(&message), message];
                match rng.random_range(0..8) {
                    part @ 0..3 => {
                        let at = rng.random_range(0..parts[part].len());
                        parts[part][at] ^= 1 << rng.random_range(0..8);
                    }
                    3 => parts[1].truncate(rng.random_range(0..2) * 3000),
                    4 => parts[1].push(0),
                    _ => {}
                }
                let [key, signature, message] = &parts;
                let claim = Claim { key, message, signature };
                assert_eq!(verify_with(&hashes, claim), Some(stable.verify(claim)));
                verdicts[usize::from(stable.verify(claim))] += 1;
            }
        }
        assert!(verdicts.iter().all(|count| *count > 250), "{verdicts:?}");
    }

    #[test]
    fn a_key_of_another_length_gets_no_verdict() {
        for length in [0, 32, 1312, 1951, 1974] {
            let claim = Claim { key: &vec![7; length], message: b"", signature: &[0; 3309] };
            assert_eq!(verify(claim), None);
        }
    }
}
