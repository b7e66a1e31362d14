//! Private keys.

use std::fmt;
use std::sync::Arc;

use zeroize::Zeroizing;

use crate::custody::fail_attempt;
use crate::registry::Sign;
use crate::{
    Custodian, Hash, Keys, PublicKey, Scheme, Signable, Signatures, Suite, SuiteError, Unsigned,
    signed_bytes,
};

/// Every scheme derives its key pair from 32 bytes.
pub type Seed = [u8; 32];

/// A private key. Clones share one copy, and `Debug` shows only the public half.
#[derive(Clone)]
pub struct SecretKey(Arc<(PublicKey, Private)>);

enum Private {
    InMemory(Zeroizing<Seed>, Box<dyn Sign>),
    InCustody(Arc<dyn Custodian>),
}

impl SecretKey {
    /// # Panics
    /// If this binary does not know `scheme`.
    pub fn from_seed(scheme: Scheme, seed: &Seed) -> Self {
        let (bytes, private) = scheme.algorithm().expect("a known scheme").expand(seed);
        let public = PublicKey { scheme, bytes };
        Self(Arc::new((public, Private::InMemory(Zeroizing::new(*seed), private))))
    }

    /// A key that `custodian` keeps. Sign with it only through [`try_signing`](crate::try_signing).
    pub fn in_custody(public: PublicKey, custodian: Arc<dyn Custodian>) -> Self {
        Self(Arc::new((public, Private::InCustody(custodian))))
    }

    /// A new key from the system's random source. Panics as [`Self::from_seed`] does.
    pub fn generate(scheme: Scheme) -> Self {
        let mut seed = Zeroizing::new(Seed::default());
        aws_lc_rs::rand::fill(seed.as_mut()).expect("the system has a random source");
        Self::from_seed(scheme, &seed)
    }

    pub fn public(&self) -> &PublicKey {
        &self.0.0
    }

    /// # Panics
    /// If a custodian keeps it.
    pub fn seed(&self) -> &Seed {
        let Private::InMemory(seed, _) = &self.0.1 else { panic!("its custodian keeps the seed") };
        seed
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
