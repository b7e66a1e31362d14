//! Who can sign for an account: one holder, or any M of several.

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Checks, Hash, KeyError, Keys, ProtocolVersion, PublicKey, Retired, Signable, SignatureError,
    Signatures, Suite,
};

/// The keys of an account. A sole holder's encode as they do alone, in JSON too.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Owner {
    Sole(Keys),
    Joint(Joint),
}

/// Any `threshold` of two to eight holders, who share no key. Clones share their memory.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, Serialize, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct Joint {
    threshold: u8,
    /// In order of their first keys.
    holders: Arc<[Keys]>,
}

#[derive(BorshDeserialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Unchecked {
    threshold: u8,
    holders: Vec<Keys>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum JointError {
    #[error("a joint account has 2 to {most} holders, and this has {0}", most = Joint::MAX_HOLDERS)]
    Holders(usize),
    #[error("the threshold is {threshold}, and must be from 1 to the {holders} holders")]
    Threshold { threshold: u8, holders: usize },
    #[error("a holder has no keys")]
    NoKeys,
    #[error("two holders have the same key, so one signer would count twice")]
    SharedKey,
    #[error("the holders are not in order of their first keys")]
    Order,
}

impl Joint {
    pub const MAX_HOLDERS: usize = 8;
    /// Starts its encoding as an [`Owner`]. [`Keys`] have their number there.
    const TAG: u8 = 0xfd;

    /// Takes holders in any order.
    pub fn new(threshold: u8, holders: impl IntoIterator<Item = Keys>) -> Result<Self, JointError> {
        let mut holders: Vec<_> = holders.into_iter().collect();
        holders.sort_by(|a, b| a.iter().next().cmp(&b.iter().next()));
        Unchecked { threshold, holders }.try_into()
    }
}

impl TryFrom<Unchecked> for Joint {
    type Error = JointError;

    fn try_from(Unchecked { threshold, holders }: Unchecked) -> Result<Self, JointError> {
        let require = |holds: bool, error| holds.then_some(()).ok_or(error);
        let (count, mut seen) = (holders.len(), BTreeSet::new());
        require((2..=Self::MAX_HOLDERS).contains(&count), JointError::Holders(count))?;
        let is_reachable = (1..=count).contains(&threshold.into());
        require(is_reachable, JointError::Threshold { threshold, holders: count })?;
        require(holders.iter().all(|holder| holder.suite().is_some()), JointError::NoKeys)?;
        let is_each_new = holders.iter().flat_map(Keys::iter).all(|key| seen.insert(key));
        require(is_each_new, JointError::SharedKey)?;
        require(holders.iter().map(|holder| holder.iter().next()).is_sorted(), JointError::Order)?;
        Ok(Self { threshold, holders: holders.into() })
    }
}

impl Owner {
    /// Each one's place here is its number.
    #[inline]
    pub fn holders(&self) -> &[Keys] {
        match self {
            Self::Sole(keys) => std::slice::from_ref(keys),
            Self::Joint(joint) => &joint.holders,
        }
    }

    /// How many holders must sign.
    pub fn threshold(&self) -> usize {
        match self {
            Self::Sole(_) => 1,
            Self::Joint(joint) => joint.threshold.into(),
        }
    }

    /// The keys of its only holder.
    #[inline]
    pub fn sole(&self) -> Option<&Keys> {
        match self {
            Self::Sole(keys) => Some(keys),
            Self::Joint(_) => None,
        }
    }

    /// The keys of all its holders.
    pub fn iter(&self) -> impl Iterator<Item = &PublicKey> {
        self.holders().iter().flat_map(Keys::iter)
    }

    /// The suite of its weakest holder, or `None` if there are no keys. A forger of that suite has
    /// one holder's say, so an account counts as no stronger. Once a scheme is retired, another
    /// holder may be weaker.
    pub fn suite(&self) -> Option<Suite> {
        self.suites().min_by_key(Suite::strength)
    }

    /// The suite of each holder.
    pub fn suites(&self) -> impl Iterator<Item = Suite> {
        self.holders().iter().filter_map(Keys::suite)
    }

    /// The post-quantum strength of its weakest holder, on a network that has `retired` schemes.
    pub fn strength_without(&self, retired: &Retired) -> u8 {
        self.suites().map(|suite| suite.strength_without(retired)).min().unwrap_or(0)
    }

    pub fn check(&self, version: ProtocolVersion) -> Result<(), KeyError> {
        self.iter().try_for_each(|key| key.check(version))
    }

    pub fn fingerprint(&self) -> Hash {
        Hash::of(Keys::DOMAIN, self)
    }

    /// The most bytes that its holders' signatures can take, if this binary knows every scheme.
    pub fn longest_signatures(&self) -> Option<usize> {
        let part = |holder: &Keys| Some(1 + holder.suite()?.signatures_len()?);
        let mut parts: Vec<_> = self.holders().iter().map(part).collect::<Option<_>>()?;
        parts.sort_unstable();
        Some(parts.iter().rev().take(self.threshold()).sum())
    }

    /// As [`Checks::push_owner`], for one statement.
    pub fn verify(
        &self,
        network: &Hash,
        statement: &impl Signable,
        signatures: &Signatures,
    ) -> Result<(), SignatureError> {
        let mut checks = Checks::default();
        checks.push_owner(self, network, statement, signatures);
        checks.run().into_iter().collect()
    }
}

impl From<Keys> for Owner {
    fn from(keys: Keys) -> Self {
        Self::Sole(keys)
    }
}

impl From<PublicKey> for Owner {
    fn from(key: PublicKey) -> Self {
        Self::Sole(key.into())
    }
}

impl From<Joint> for Owner {
    fn from(joint: Joint) -> Self {
        Self::Joint(joint)
    }
}

impl PartialEq<Keys> for Owner {
    fn eq(&self, keys: &Keys) -> bool {
        self.sole() == Some(keys)
    }
}

impl BorshSerialize for Owner {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Sole(keys) => BorshSerialize::serialize(keys, writer),
            Self::Joint(joint) => BorshSerialize::serialize(&(Joint::TAG, joint), writer),
        }
    }
}

impl BorshDeserialize for Owner {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            Joint::TAG => Joint::try_from(Unchecked::deserialize_reader(reader)?)
                .map(Self::Joint)
                .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error)),
            first => Keys::deserialize_reader(&mut [first].chain(reader)).map(Self::Sole),
        }
    }
}
