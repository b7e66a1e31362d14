//! Pure SLH-DSA (FIPS 205) with the empty context, which protocol version 5 adds. It rests on
//! SHA-256 alone. Keys sign by the standard's deterministic variant.

use std::marker::PhantomData;
use std::time::Duration;

use slh_dsa::{ParameterSet, Sha2_128f, Sha2_128s, Signature, SigningKey, VerifyingKey};

use crate::registry::{Algorithm, Claim, Entry, FileForm, Sign, TokenForm};
use crate::{ProtocolVersion, Scheme};

/// The standard's `n`. A seed is `SK.seed`, `SK.prf` and `PK.seed`, and a public key is `PK.seed`
/// and `PK.root`, each of this length.
const N: usize = 16;
const FAST_BYTES: usize = 17_088;
const SMALL_BYTES: usize = 7_856;

/// For votes.
pub const FAST: Entry = Entry {
    scheme: Scheme(4),
    name: "slh-dsa-sha2-128f",
    since: ProtocolVersion::V5,
    strength: 1,
    can_vote: true,
    key_len: 2 * N,
    signature_len: FAST_BYTES,
    signing: Duration::from_millis(10),
    verifying: Duration::from_micros(600),
    oid: "2.16.840.1.101.3.4.3.21",
    file_form: FileForm::Whole { shared: N },
    token_form: TokenForm::SlhDsa(3),
    algorithm: &SlhDsa::<Sha2_128f>(FAST_BYTES, PhantomData),
};

/// For accounts.
pub const SMALL: Entry = Entry {
    scheme: Scheme(5),
    name: "slh-dsa-sha2-128s",
    can_vote: false,
    signature_len: SMALL_BYTES,
    signing: Duration::from_millis(224),
    verifying: Duration::from_micros(210),
    oid: "2.16.840.1.101.3.4.3.20",
    token_form: TokenForm::SlhDsa(1),
    algorithm: &SlhDsa::<Sha2_128s>(SMALL_BYTES, PhantomData),
    ..FAST
};

struct SlhDsa<P>(usize, PhantomData<fn() -> P>);

impl<P: ParameterSet + 'static> Algorithm for SlhDsa<P> {
    fn signature_len(&self) -> usize {
        self.0
    }

    fn seed_len(&self) -> usize {
        3 * N
    }

    /// No key is weak: signing for a root that nobody computed takes a preimage.
    fn accepts_key(&self, key: &[u8]) -> bool {
        key.len() == 2 * N
    }

    fn expand(&self, seed: &[u8]) -> (Vec<u8>, Box<dyn Sign>) {
        let key = SigningKey::<P>::slh_keygen_internal(&seed[..N], &seed[N..2 * N], &seed[2 * N..]);
        let public: &VerifyingKey<P> = key.as_ref();
        (public.to_vec(), Box::new(key))
    }

    fn verify(&self, Claim { key, message, signature }: Claim<'_>) -> bool {
        match (VerifyingKey::<P>::try_from(key), Signature::try_from(signature)) {
            (Ok(key), Ok(signature)) => {
                key.try_verify_with_context(message, &[], &signature).is_ok()
            }
            _ => false,
        }
    }
}

impl<P: ParameterSet> Sign for SigningKey<P> {
    fn sign(&self, message: &[u8]) -> Vec<u8> {
        self.try_sign_with_context(message, &[], None).expect("the context is empty").to_vec()
    }
}
