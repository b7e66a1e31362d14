//! Private keys.

use std::fmt;
use std::sync::Arc;

use sha2::{Digest, Sha512};
use zeroize::Zeroizing;

use crate::custody::fail_attempt;
use crate::registry::{FileForm, Sign};
use crate::{
    Custodian, Hash, Keys, PublicKey, Scheme, Signable, Signatures, Suite, SuiteError, Unsigned,
    signed_bytes,
};

/// Enough to derive a key of any scheme.
pub type Seed = [u8; 32];

/// A private key. Clones share one copy, and `Debug` shows only the public half.
#[derive(Clone)]
pub struct SecretKey(Arc<(PublicKey, Private)>);

enum Private {
    InMemory(Zeroizing<Vec<u8>>, Box<dyn Sign>),
    InCustody(Arc<dyn Custodian>),
}

impl SecretKey {
    /// A scheme whose own seed is longer takes it from the SHA-512 of its id and `seed`.
    ///
    /// # Panics
    /// If this binary does not know `scheme`.
    pub fn from_seed(scheme: Scheme, seed: &Seed) -> Self {
        Self::filled(scheme, |own| match own.len() {
            32 => own.copy_from_slice(seed),
            len => {
                let stretched = Sha512::new_with_prefix([scheme.0]).chain_update(seed).finalize();
                own.copy_from_slice(&stretched[..len]);
            }
        })
    }

    /// The key whose [`Self::seed`] this is, if the scheme is known and takes one of that length.
    pub fn from_own_seed(scheme: Scheme, seed: &[u8]) -> Option<Self> {
        let fits = scheme.algorithm()?.seed_len() == seed.len();
        fits.then(|| Self::filled(scheme, |own| own.copy_from_slice(seed)))
    }

    fn filled(scheme: Scheme, fill: impl FnOnce(&mut [u8])) -> Self {
        let algorithm = scheme.algorithm().expect("a known scheme");
        let mut seed = Zeroizing::new(vec![0; algorithm.seed_len()]);
        fill(&mut seed);
        let (bytes, private) = algorithm.expand(&seed);
        Self(Arc::new((PublicKey { scheme, bytes }, Private::InMemory(seed, private))))
    }

    /// A key that `custodian` keeps. Sign with it only through [`try_signing`](crate::try_signing).
    pub fn in_custody(public: PublicKey, custodian: Arc<dyn Custodian>) -> Self {
        Self(Arc::new((public, Private::InCustody(custodian))))
    }

    /// A new key from the system's random source. Panics as [`Self::from_seed`] does.
    pub fn generate(scheme: Scheme) -> Self {
        let fill = |seed: &mut [u8]| aws_lc_rs::rand::fill(seed);
        Self::filled(scheme, |seed| fill(seed).expect("the system has a random source"))
    }

    pub fn public(&self) -> &PublicKey {
        &self.0.0
    }

    /// What the scheme's standard derives the key from.
    ///
    /// # Panics
    /// If a custodian keeps it.
    pub fn seed(&self) -> &[u8] {
        let Private::InMemory(seed, _) = &self.0.1 else { panic!("its custodian keeps the seed") };
        seed
    }

    /// The private key in its scheme's [`FileForm`]. Panics as [`Self::seed`] does.
    pub fn private_bytes(&self) -> Zeroizing<Vec<u8>> {
        let (PublicKey { scheme, bytes }, seed) = (self.public(), self.seed());
        Zeroizing::new(match scheme.entry().expect("only known schemes have seeds").file_form {
            FileForm::Tagged(tag) => [&[tag, seed.len() as u8], seed].concat(),
            FileForm::Whole { shared } => [seed, &bytes[shared..]].concat(),
        })
    }

    pub(crate) fn expands_to(&self, expanded: &[u8]) -> bool {
        matches!(&self.0.1, Private::InMemory(_, private) if private.expands_to(expanded))
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("SecretKey").field(self.public()).finish()
    }
}

/// One private key for each scheme of a suite.
#[derive(Debug, Clone)]
pub struct Signer {
    suite: Suite,
    secrets: Vec<SecretKey>,
}

impl Signer {
    /// Takes keys in any order.
    pub fn new(secrets: impl IntoIterator<Item = SecretKey>) -> Result<Self, SuiteError> {
        let mut secrets: Vec<_> = secrets.into_iter().collect();
        secrets.sort_by_key(|secret| secret.public().scheme);
        let suite = Suite::new(secrets.iter().map(|secret| secret.public().scheme))?;
        Ok(Self { suite, secrets })
    }

    pub fn suite(&self) -> Suite {
        self.suite
    }

    pub fn secrets(&self) -> &[SecretKey] {
        &self.secrets
    }

    /// Whether signing waits for a [`Custodian`].
    pub fn has_custodian(&self) -> bool {
        self.secrets.iter().any(|secret| matches!(secret.0.1, Private::InCustody(_)))
    }

    pub fn keys(&self) -> Keys {
        let keys = self.secrets.iter().map(|secret| secret.public().clone());
        Keys::new(keys).expect("a signer's keys form a suite")
    }

    pub fn sign(&self, network: &Hash, statement: &impl Signable) -> Signatures {
        self.sign_showing(network, statement, None)
    }

    /// Also shows a custodian `grounds`, which are not signed. See [`Custodian::sign_shown`].
    pub fn sign_showing(
        &self,
        network: &Hash,
        statement: &impl Signable,
        grounds: Option<&[u8]>,
    ) -> Signatures {
        self.sign_bytes(&signed_bytes(network, self.suite, statement), grounds)
            .inspect_err(|cause| fail_attempt(cause.clone()))
            .unwrap_or_default()
    }

    /// Signs what [`signed_bytes`] gave in another process. The caller must have checked what it is.
    pub fn sign_encoded(&self, message: &[u8]) -> Result<Signatures, Unsigned> {
        self.sign_bytes(message, None)
    }

    fn sign_bytes(&self, message: &[u8], grounds: Option<&[u8]>) -> Result<Signatures, Unsigned> {
        // A custodian gets all its keys in one call, which is one round trip.
        let are_together = |a: &SecretKey, b: &SecretKey| match (&a.0.1, &b.0.1) {
            (Private::InCustody(a), Private::InCustody(b)) => Arc::ptr_eq(a, b),
            _ => false,
        };
        let mut signatures = Vec::new();
        for keys in self.secrets.chunk_by(are_together) {
            signatures.extend(match &keys[0].0.1 {
                Private::InMemory(_, private) => private.sign(message),
                Private::InCustody(custodian) => {
                    let keys = Vec::from_iter(keys.iter().map(SecretKey::public));
                    match grounds {
                        Some(grounds) => custodian.sign_shown(&keys, message, grounds)?,
                        None => custodian.sign(&keys, message)?,
                    }
                }
            });
        }
        Ok(Signatures(signatures.into()))
    }
}

impl From<SecretKey> for Signer {
    fn from(secret: SecretKey) -> Self {
        Self { suite: Suite::single(secret.public().scheme), secrets: vec![secret] }
    }
}

/// All the private keys that a node holds, of any scheme and age.
#[derive(Debug, Clone, Default)]
pub struct Keyring(pub Vec<SecretKey>);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum MissingKey {
    #[error("no key is registered")]
    NoneRegistered,
    #[error("the private half of the key {0:?} is missing")]
    Private(PublicKey),
}

impl Keyring {
    pub fn find(&self, key: &PublicKey) -> Option<&SecretKey> {
        self.0.iter().find(|secret| secret.public() == key)
    }

    /// The signer whose public keys are exactly `keys`.
    pub fn signer(&self, keys: &Keys) -> Result<Signer, MissingKey> {
        let find = |key| self.find(key).cloned().ok_or_else(|| MissingKey::Private(key.clone()));
        let secrets = keys.iter().map(find).collect::<Result<Vec<_>, _>>()?;
        Signer::new(secrets).map_err(|_| MissingKey::NoneRegistered)
    }
}
