//! Public keys.

use std::sync::Arc;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Checks, Domain, Hash, ProtocolVersion, Rule, Scheme, Signable, SignatureError, Signatures,
    Suite, SuiteError,
};

#[derive(
    Clone,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct PublicKey {
    pub scheme: Scheme,
    #[serde(rename = "key", with = "hex")]
    pub bytes: Vec<u8>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    #[error("{0} is not a scheme of protocol version {1}")]
    OutsideVersion(Scheme, ProtocolVersion),
    #[error("the {0} key is malformed, or one for which anyone can sign")]
    Weak(Scheme),
}

impl PublicKey {
    /// Whether the key may be registered while `version` is in force.
    pub fn check(&self, version: ProtocolVersion) -> Result<(), KeyError> {
        self.check_registered(version)?;
        let is_blank = self.scheme.algorithm().is_some_and(|of| of.is_blank_key(&self.bytes));
        if is_blank && version.has(Rule::NoBlankKeys) {
            Err(KeyError::Weak(self.scheme))
        } else {
            Ok(())
        }
    }

    /// Whether the key may be in use under `version`, having been registered under that or an
    /// earlier one. A rule that came later must not apply, or one such key would halt the chain.
    pub fn check_registered(&self, version: ProtocolVersion) -> Result<(), KeyError> {
        let algorithm = self.scheme.algorithm().filter(|_| version.allows(self.scheme));
        let algorithm = algorithm.ok_or(KeyError::OutsideVersion(self.scheme, version))?;
        algorithm.accepts_key(&self.bytes).then_some(()).ok_or(KeyError::Weak(self.scheme))
    }

    pub fn fingerprint(&self) -> Hash {
        Hash::of(Domain::new("keyturn/1/key"), self)
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{:.16}", self.scheme, self.fingerprint())
    }
}

/// One holder's keys: at most one a scheme and three in all, in order of scheme. It may be empty.
/// Clones share their memory.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, BorshSerialize, Serialize, Deserialize)]
#[serde(try_from = "Vec<PublicKey>")]
pub struct Keys(Arc<[PublicKey]>);

impl Keys {
    pub(crate) const DOMAIN: Domain = Domain::new("keyturn/1/keys");

    /// Takes keys in any order.
    pub fn new(keys: impl IntoIterator<Item = PublicKey>) -> Result<Self, SuiteError> {
        let mut keys: Vec<_> = keys.into_iter().collect();
        keys.sort();
        keys.try_into()
    }

    /// The schemes of these keys, or `None` if there are no keys.
    pub fn suite(&self) -> Option<Suite> {
        Suite::new(self.0.iter().map(|key| key.scheme)).ok()
    }

    pub fn get(&self, scheme: Scheme) -> Option<&PublicKey> {
        self.0.iter().find(|key| key.scheme == scheme)
    }

    pub fn iter(&self) -> std::slice::Iter<'_, PublicKey> {
        self.0.iter()
    }

    /// The keys in the form that [`Checks::push`] takes.
    pub fn parts(&self) -> impl Iterator<Item = (Scheme, &[u8])> + Clone {
        self.0.iter().map(|key| (key.scheme, key.bytes.as_slice()))
    }

    pub fn check(&self, version: ProtocolVersion) -> Result<(), KeyError> {
        self.iter().try_for_each(|key| key.check(version))
    }

    pub fn fingerprint(&self) -> Hash {
        Hash::of(Self::DOMAIN, self)
    }

    /// Checks that every one of these keys, and no other, signed `statement` for `network`.
    pub fn verify(
        &self,
        network: &Hash,
        statement: &impl Signable,
        signatures: &Signatures,
    ) -> Result<(), SignatureError> {
        let mut checks = Checks::default();
        checks.push(self.parts(), network, statement, signatures);
        checks.run().into_iter().collect()
    }
}

impl From<PublicKey> for Keys {
    fn from(key: PublicKey) -> Self {
        Self([key].into())
    }
}

impl TryFrom<Vec<PublicKey>> for Keys {
    type Error = SuiteError;

    fn try_from(keys: Vec<PublicKey>) -> Result<Self, SuiteError> {
        let keys = Self(keys.into());
        if keys.0.is_empty() || keys.suite().is_some() { Ok(keys) } else { Err(SuiteError::Shape) }
    }
}

impl BorshDeserialize for Keys {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::try_from(Vec::deserialize_reader(reader)?)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}
