//! What a signature covers.

use std::fmt;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::registry::REGISTRY;
use crate::{Domain, Hash, SharedBytes, Suite};

/// A kind of statement. No two kinds share a domain.
pub trait Signable: BorshSerialize {
    const DOMAIN: Domain;
}

/// One signer's signatures, end to end in the order of its suite.
///
/// They name no scheme: the verifier's suite decides how the bytes split, never the message.
#[derive(
    Clone, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Signatures(#[serde(with = "hex")] pub SharedBytes);

/// The bytes that every scheme of `suite` signs. They name the suite, so a half taken from a hybrid
/// signature is valid nowhere else.
pub fn signed_bytes<S: Signable>(network: &Hash, suite: Suite, statement: &S) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(192);
    S::DOMAIN
        .write(&mut bytes)
        .and_then(|()| (network, suite, statement).serialize(&mut bytes))
        .expect("a vector takes every write");
    bytes
}

impl Signatures {
    /// About the longest that post-quantum signatures of this length take to verify, whatever their
    /// schemes. It is 0 for those that are too short for any.
    #[inline]
    pub fn verifying_time(&self) -> Duration {
        let len = self.0.len();
        let possible = REGISTRY.iter().filter(|it| it.strength > 0 && it.signature_len <= len);
        let nanos = possible.map(|it| it.verifying.as_nanos() as usize * len / it.signature_len);
        Duration::from_nanos(nanos.max().unwrap_or(0) as u64)
    }

    /// Whether they have the length of a sole holder's of `suite` on a [digest](crate::Digest).
    #[inline]
    pub fn are_on_digest(&self, suite: Suite) -> bool {
        suite.signatures_len().is_some_and(|len| self.0.len() == len + 1)
    }
}

impl fmt::Debug for Signatures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Signatures({} bytes)", self.0.len())
    }
}
