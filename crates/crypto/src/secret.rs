//! Private keys.

use std::fmt;
use std::sync::Arc;

use zeroize::Zeroizing;

use crate::registry::Sign;
use crate::{Hash, Keys, PublicKey, Scheme, Signable, Signatures, Suite, SuiteError, signed_bytes};

/// Every scheme derives its key pair from 32 bytes.
pub type Seed = [u8; 32];

/// A private key. Clones share one copy, and `Debug` shows only the public half.
#[derive(Clone)]
pub struct SecretKey(Arc<Expanded>);

struct Expanded {
    seed: Zeroizing<Seed>,
    public: PublicKey,
    private: Box<dyn Sign>,
}

impl SecretKey {
    /// # Panics
    /// If this binary does not know `scheme`.
    pub fn from_seed(scheme: Scheme, seed: &Seed) -> Self {
        let (bytes, private) = scheme.algorithm().expect("a known scheme").expand(seed);
        let public = PublicKey { scheme, bytes };
        Self(Arc::new(Expanded { seed: Zeroizing::new(*seed), public, private }))
    }

    /// A new key from the system's random source. Panics as [`Self::from_seed`] does.
    pub fn generate(scheme: Scheme) -> Self {
        let mut seed = Zeroizing::new(Seed::default());
        aws_lc_rs::rand::fill(seed.as_mut()).expect("the system has a random source");
        Self::from_seed(scheme, &seed)
    }

    pub fn public(&self) -> &PublicKey {
        &self.0.public
    }

    pub fn seed(&self) -> &Seed {
        &self.0.seed
    }

    pub(crate) fn expands_to(&self, expanded: &[u8]) -> bool {
        self.0.private.expands_to(expanded)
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

    pub fn keys(&self) -> Keys {
        let keys = self.secrets.iter().map(|secret| secret.public().clone());
        Keys::new(keys).expect("a signer's keys form a suite")
    }

    pub fn sign(&self, network: &Hash, statement: &impl Signable) -> Signatures {
        let message = signed_bytes(network, self.suite, statement);
        let each: Vec<_> = self.secrets.iter().map(|key| key.0.private.sign(&message)).collect();
        Signatures(each.concat())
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
