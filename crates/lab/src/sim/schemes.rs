//! The signature schemes of a simulated run.

use keyturn_crypto::registry::{self, Algorithm, Claim, Sign};
use keyturn_crypto::{Hash, Scheme, Seed};
use ml_dsa::{ExpandedSigningKey, MlDsa65, MlDsa87, MlDsaParams};

pub const ML_DSA_87: Scheme = Scheme(3);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Schemes {
    /// A hash of the public key and the message. Anyone could forge it, and no simulated liar does.
    StandIn,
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
            Self::StandIn => |scheme| &STAND_INS[usize::from(scheme.0) % STAND_INS.len()],
            Self::Real => |scheme| match scheme {
                Scheme::ED25519 => real(scheme),
                Scheme::ML_DSA_65 => &Repeatable(Scheme::ML_DSA_65, repeatable::<MlDsa65>),
                _ => &Repeatable(ML_DSA_87, repeatable::<MlDsa87>),
            },
        }));
    }
}

/// Their signatures differ in length, as the real ones do.
static STAND_INS: [StandIn; 4] = [StandIn(29), StandIn(8), StandIn(13), StandIn(19)];

struct StandIn(usize);

struct StandInKey {
    public: Hash,
    signature_len: usize,
}

fn digest(key: &[u8], message: &[u8]) -> Hash {
    Hash::prefixed(0xff, &(key, message))
}

impl Algorithm for StandIn {
    fn signature_len(&self) -> usize {
        self.0
    }

    fn accepts_key(&self, key: &[u8]) -> bool {
        key.len() == size_of::<Hash>()
    }

    fn expand(&self, seed: &Seed) -> (Vec<u8>, Box<dyn Sign>) {
        let public = Hash::raw(seed);
        (public.0.to_vec(), Box::new(StandInKey { public, signature_len: self.0 }))
    }

    fn verify(&self, claim: Claim<'_>) -> bool {
        digest(claim.key, claim.message).0[..self.0] == *claim.signature
    }
}

impl Sign for StandInKey {
    fn sign(&self, message: &[u8]) -> Vec<u8> {
        digest(&self.public.0, message).0[..self.signature_len].to_vec()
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
