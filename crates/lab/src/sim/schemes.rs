//! The signature schemes of a simulated run.

use std::cell::Cell;
use std::io;
use std::sync::LazyLock;

use borsh::BorshSerialize;
use keyturn_crypto::registry::{self, Algorithm, Claim, Entry, Sign};
use keyturn_crypto::{Hash, PublicKey, Scheme, SecretKey, Seed, Suite};
use ml_dsa::{ExpandedSigningKey, MlDsa65, MlDsa87, MlDsaParams};

use super::costs;

pub const ML_DSA_87: Scheme = Scheme(3);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Schemes {
    /// A hash of the public key and the message. Only the forger uses that anyone can make it.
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
                Scheme::ML_DSA_65 => &Repeatable(Scheme::ML_DSA_65, repeatable::<MlDsa65>),
                ML_DSA_87 => &Repeatable(ML_DSA_87, repeatable::<MlDsa87>),
                _ => real(scheme),
            },
        }));
    }
}

/// As [`Schemes::FullSize`], but the post-quantum signatures of [`ERAS`] are short in memory, and only
/// [`full_length`] counts them whole. Each machine holds each vote, which took 16 GB with 500
/// validators.
pub fn abridge_on_this_thread() {
    registry::simulate_on_this_thread(Some(|scheme| &ABRIDGED[usize::from(scheme.0) - 1]));
}

/// The length of `value`'s encoding, with abridged signatures counted whole.
pub fn full_length(value: &impl BorshSerialize) -> usize {
    struct Count(usize);
    impl io::Write for Count {
        fn write(&mut self, run: &[u8]) -> io::Result<usize> {
            let is_abridged = run.len() >= ABRIDGED_LEN && run.ends_with(&[0; CHECKED_ZEROS]);
            let whole = || ERA_LENGTHS.iter().find(|[short, _]| *short == run.len());
            self.0 += is_abridged.then(whole).flatten().map_or(run.len(), |[_, full]| *full);
            Ok(run.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }
    let mut count = Count(0);
    value.serialize(&mut count).expect("counting cannot fail");
    count.0
}

/// Their signatures differ in length, as the real ones do: 9, 13, 19 and so on.
static STAND_INS: LazyLock<Vec<StandIn>> = LazyLock::new(|| {
    stand_ins(|entry| (32, 7 + usize::from(entry.scheme.0 * (entry.scheme.0 + 1))))
});

static FULL_SIZE: LazyLock<Vec<StandIn>> =
    LazyLock::new(|| stand_ins(|entry| (entry.key_len, entry.signature_len)));

/// No other run of bytes in a message ends in zeros and is as long as these are in one of [`ERAS`].
static ABRIDGED: LazyLock<Vec<StandIn>> = LazyLock::new(|| {
    stand_ins(|entry| match entry.scheme {
        Scheme::ML_DSA_65 => (entry.key_len, ABRIDGED_LEN),
        Scheme::SLH_DSA_128F => (entry.key_len, ABRIDGED_LEN + 2),
        _ => (entry.key_len, entry.signature_len),
    })
});
const ABRIDGED_LEN: usize = 45;

/// The suites that follow the classical one on the usual way.
pub const ERAS: [Suite; 4] =
    [Suite::HYBRID, Suite::LATTICE, Suite::LATTICE_AND_HASH, Suite::HASH_BASED];

/// The length of each era's signatures, abridged and in full.
static ERA_LENGTHS: LazyLock<[[usize; 2]; 4]> = LazyLock::new(|| {
    ERAS.map(|suite| {
        [&*ABRIDGED, &*FULL_SIZE].map(|all| {
            all.iter().filter(|it| suite.contains(it.scheme)).map(|it| it.signature_len).sum()
        })
    })
});

/// One for each scheme, with these lengths of its key and its signature.
fn stand_ins(lengths: impl Fn(&Entry) -> (usize, usize)) -> Vec<StandIn> {
    let stand_in = |entry: &Entry| {
        let (key_len, signature_len) = lengths(entry);
        StandIn { scheme: entry.scheme, key_len, signature_len }
    };
    Scheme::known().map(stand_in).collect()
}

/// A stand-in's signature is a digest of this length, its nonce, and zeros.
const DIGEST_LEN: usize = 7;
/// Of the zeros, only this many are checked, and the last.
const CHECKED_ZEROS: usize = 16;

thread_local! {
    static NONCE: Cell<u8> = const { Cell::new(0) };
}

/// Has the stand-ins make other valid signatures than they do for their keys' holders.
pub fn with_nonce<T>(nonce: u8, sign: impl FnOnce() -> T) -> T {
    NONCE.set(nonce);
    let signed = sign();
    NONCE.set(0);
    signed
}

/// The secret behind a stand-in's public key, which is only its seed.
pub fn break_key(key: &PublicKey) -> SecretKey {
    SecretKey::from_seed(key.scheme, key.bytes.first_chunk().expect("it starts with its seed"))
}

/// It charges the meter what the real scheme would cost.
#[derive(Clone, Copy)]
struct StandIn {
    scheme: Scheme,
    key_len: usize,
    signature_len: usize,
}

struct StandInKey(StandIn, Seed);

fn digest(key: &[u8], nonce: u8, message: &[u8]) -> Hash {
    Hash::prefixed(0xff, &(&key[..size_of::<Seed>()], nonce, message))
}

impl StandIn {
    fn is_valid(&self, Claim { key, message, signature }: Claim<'_>) -> bool {
        let (nonce, zeros) = (signature[DIGEST_LEN], &signature[DIGEST_LEN + 1..]);
        self.accepts_key(key)
            && signature[..DIGEST_LEN] == digest(key, nonce, message).0[..DIGEST_LEN]
            && zeros.iter().take(CHECKED_ZEROS).chain(zeros.last()).all(|&byte| byte == 0)
    }
}

impl Algorithm for StandIn {
    fn signature_len(&self) -> usize {
        self.signature_len
    }

    fn accepts_key(&self, key: &[u8]) -> bool {
        key.len() == self.key_len
    }

    fn expand(&self, seed: &[u8]) -> (Vec<u8>, Box<dyn Sign>) {
        let key = seed.iter().copied().cycle().take(self.key_len).collect();
        (key, Box::new(StandInKey(*self, seed.try_into().expect("it has the usual length"))))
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
        let Self(StandIn { scheme, signature_len, .. }, seed) = self;
        costs::charge(costs::signing(*scheme));
        let mut signature = vec![0; *signature_len];
        signature[..DIGEST_LEN]
            .copy_from_slice(&digest(seed, NONCE.get(), message).0[..DIGEST_LEN]);
        signature[DIGEST_LEN] = NONCE.get();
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

    fn expand(&self, seed: &[u8]) -> (Vec<u8>, Box<dyn Sign>) {
        (real(self.0).expand(seed).0, self.1(seed.try_into().expect("it has the usual length")))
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

    use keyturn_chain::{Ballot, Height, Round, Statement, ValidatorId, Vote};
    use keyturn_crypto::Signer;
    use rayon::prelude::*;

    use super::*;

    #[test]
    fn an_abridged_vote_counts_as_long_as_a_full_one() {
        Schemes::FullSize.use_on_this_thread();
        let vote = |suite: Suite| {
            let keys = suite.schemes().iter().map(|scheme| SecretKey::from_seed(*scheme, &[1; 32]));
            let statement = Statement { height: Height(1), round: Round(0), ballot: Ballot::Skip };
            let (none, signer) = (Hash::default(), Signer::new(keys).unwrap());
            Vote::sign(&none, none, statement, ValidatorId(0), &signer)
        };
        let suites = [Suite::CLASSICAL, Suite::HYBRID, Suite::LATTICE];
        let full = suites.map(|suite| borsh::object_length(&vote(suite)).unwrap());
        abridge_on_this_thread();
        assert_eq!(suites.map(|suite| full_length(&vote(suite))), full);
        assert!(vote(Suite::HYBRID).signatures.0.len() < 200);
    }

    #[test]
    fn parallel_work_stays_on_the_thread_that_has_the_schemes() {
        Schemes::StandIn.use_on_this_thread();
        let own = thread::current().id();
        assert!((0..100_000).into_par_iter().all(|_| thread::current().id() == own));
    }
}
