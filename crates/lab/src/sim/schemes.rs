//! The signature schemes of a simulated run.

use keyturn_crypto::registry::{self, Algorithm, Claim, Sign};
use keyturn_crypto::{Hash, Scheme, Seed};
use ml_dsa::{ExpandedSigningKey, MlDsa65, MlDsa87, MlDsaParams};

use super::costs;

pub const ML_DSA_87: Scheme = Scheme(3);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Schemes {
    /// A hash of the public key and the message. Anyone could forge it, and no simulated liar does.
    StandIn,
    /// The same, with keys and signatures as long as the real ones.
    FullSize,
    /// The product's own verifiers, and messages go through their encoding.
    Real,
}

impl Schemes {
    /// No other thread has them, so this one also keeps all the work that it would give to rayon.
    pub fn use_on_this_thread(self) {
        if rayon::current_thread_index().is_none() {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build();
            // It serves this thread until that ends.
            std::mem::forget(pool.expect("this thread is in no pool"));
        }
        assert_eq!(rayon::current_num_threads(), 1, "a simulation shares no pool of threads");
        registry::simulate_on_this_thread(Some(match self {
            Self::StandIn => |scheme| &STAND_INS[usize::from(scheme.0) - 1],
            Self::FullSize => |scheme| &FULL_SIZE[usize::from(scheme.0) - 1],
            Self::Real => |scheme| match scheme {
                Scheme::ED25519 => real(scheme),
                Scheme::ML_DSA_65 => &Repeatable(Scheme::ML_DSA_65, repeatable::<MlDsa65>),
                _ => &Repeatable(ML_DSA_87, repeatable::<MlDsa87>),
            },
        }));
    }
}

/// Their signatures differ in length, as the real ones do.
static STAND_INS: [StandIn; 3] = [
    StandIn { scheme: Scheme::ED25519, key_len: 32, signature_len: 8 },
    StandIn { scheme: Scheme::ML_DSA_65, key_len: 32, signature_len: 13 },
    StandIn { scheme: ML_DSA_87, key_len: 32, signature_len: 19 },
];

static FULL_SIZE: [StandIn; 3] = [
    StandIn { scheme: Scheme::ED25519, key_len: 32, signature_len: 64 },
    StandIn { scheme: Scheme::ML_DSA_65, key_len: 1952, signature_len: 3309 },
    StandIn { scheme: ML_DSA_87, key_len: 2592, signature_len: 4627 },
];

/// The bytes of a stand-in's signature that depend on the key and the message.
const DIGEST_LEN: usize = 7;

/// It charges the meter what the real scheme would cost.
#[derive(Clone, Copy)]
struct StandIn {
    scheme: Scheme,
    key_len: usize,
    signature_len: usize,
}

struct StandInKey(StandIn, Hash);

fn digest(key: &[u8], message: &[u8]) -> Hash {
    Hash::prefixed(0xff, &(&key[..size_of::<Hash>()], message))
}

impl StandIn {
    fn is_valid(&self, Claim { key, message, signature }: Claim<'_>) -> bool {
        self.accepts_key(key)
            && signature[..DIGEST_LEN] == digest(key, message).0[..DIGEST_LEN]
            && signature[DIGEST_LEN..].ends_with(&[0])
    }
}

impl Algorithm for StandIn {
    fn signature_len(&self) -> usize {
        self.signature_len
    }

    fn accepts_key(&self, key: &[u8]) -> bool {
        key.len() == self.key_len
    }

    fn expand(&self, seed: &Seed) -> (Vec<u8>, Box<dyn Sign>) {
        let public = Hash::raw(seed);
        let key = public.0.into_iter().cycle().take(self.key_len).collect();
        (key, Box::new(StandInKey(*self, public)))
    }

    fn verify(&self, claim: Claim<'_>) -> bool {
        self.verify_each(&[claim]) == [true]
    }

    fn verify_each(&self, claims: &[Claim<'_>]) -> Vec<bool> {
        let verdicts: Vec<_> = claims.iter().map(|&claim| self.is_valid(claim)).collect();
        costs::charge(costs::verifying(self.scheme, &verdicts));
        verdicts
    }
}

impl Sign for StandInKey {
    fn sign(&self, message: &[u8]) -> Vec<u8> {
        let Self(StandIn { scheme, signature_len, .. }, public) = self;
        costs::charge(costs::signing(*scheme));
        let mut signature = vec![0; *signature_len];
        signature[..DIGEST_LEN].copy_from_slice(&digest(&public.0, message).0[..DIGEST_LEN]);
        signature
    }
}

/// Real ML-DSA, signed by FIPS 204's deterministic variant. The product's signer draws random
/// bytes, which would change block hashes from one replay of a seed to the next.
struct Repeatable(Scheme, fn(&Seed) -> Box<dyn Sign>);

struct RepeatableKey<P: MlDsaParams>(ExpandedSigningKey<P>);

fn real(scheme: Scheme) -> &'static dyn Algorithm {
    scheme.entry().expect("only known schemes are swapped").algorithm
}

fn repeatable<P: MlDsaParams + 'static>(seed: &Seed) -> Box<dyn Sign> {
    Box::new(RepeatableKey::<P>(ExpandedSigningKey::from_seed(&(*seed).into())))
}

impl Algorithm for Repeatable {
    fn signature_len(&self) -> usize {
        real(self.0).signature_len()
    }

    fn accepts_key(&self, key: &[u8]) -> bool {
        real(self.0).accepts_key(key)
    }

    fn expand(&self, seed: &Seed) -> (Vec<u8>, Box<dyn Sign>) {
        (real(self.0).expand(seed).0, self.1(seed))
    }

    fn verify(&self, claim: Claim<'_>) -> bool {
        real(self.0).verify(claim)
    }
}

impl<P: MlDsaParams> Sign for RepeatableKey<P> {
    fn sign(&self, message: &[u8]) -> Vec<u8> {
        let signature = self.0.sign_deterministic(message, &[]).expect("the context is empty");
        signature.encode().to_vec()
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use rayon::prelude::*;

    use super::*;

    #[test]
    fn parallel_work_stays_on_the_thread_that_has_the_schemes() {
        Schemes::StandIn.use_on_this_thread();
        let own = thread::current().id();
        assert!((0..100_000).into_par_iter().all(|_| thread::current().id() == own));
    }
}
