//! The one table of signature schemes.

use std::cell::Cell;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Accelerator, SuiteError, schemes};

pub(crate) const REGISTRY: &[Entry] = &[
    schemes::ed25519::ENTRY,
    schemes::ml_dsa_65::ENTRY,
    schemes::ml_dsa_87::ENTRY,
    schemes::slh_dsa::FAST,
    schemes::slh_dsa::SMALL,
];

/// A scheme's permanent id. Any id decodes, so that every binary refuses an unknown one alike.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Scheme(pub u8);

/// Fixes the [rules](crate::Rule) and the list of usable schemes.
#[derive(
    Debug,
    Clone,
    Copy,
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
pub struct ProtocolVersion(pub u16);

/// One row of the registry.
pub struct Entry {
    pub scheme: Scheme,
    pub name: &'static str,
    /// The first protocol version in which the scheme is usable.
    pub since: ProtocolVersion,
    /// The NIST post-quantum category, or 0 for a classical scheme.
    pub strength: u8,
    /// Whether it signs quickly enough for a committee's suite. Accounts may use every scheme.
    pub can_vote: bool,
    pub key_len: usize,
    pub signature_len: usize,
    /// The time to sign, on one ordinary core. Both times are for pacing and for the simulator, and
    /// no verdict rests on them.
    pub signing: Duration,
    /// The time to verify one signature alone.
    pub verifying: Duration,
    /// The algorithm's identifier in PKCS#8 files.
    pub oid: &'static str,
    pub file_form: FileForm,
    pub token_form: TokenForm,
    pub algorithm: &'static dyn Algorithm,
}

/// How a PKCS#8 file holds a private key.
#[derive(Clone, Copy)]
pub enum FileForm {
    /// The seed under this ASN.1 tag.
    Tagged(u8),
    /// The scheme's whole private key, which starts with the seed and ends with the public key.
    /// The two have this many bytes in common.
    Whole { shared: usize },
}

/// A key's type in PKCS#11, with the number of its parameter set.
#[derive(Clone, Copy)]
pub enum TokenForm {
    Ed25519,
    MlDsa(u8),
    SlhDsa(u8),
}

/// One signature to check.
#[derive(Clone, Copy)]
pub struct Claim<'a> {
    pub key: &'a [u8],
    pub message: &'a [u8],
    pub signature: &'a [u8],
}

/// A scheme's implementation.
pub trait Algorithm: Sync {
    fn signature_len(&self) -> usize;

    fn seed_len(&self) -> usize {
        32
    }

    /// Whether `key` is well formed, and binds a signature to its holder.
    fn accepts_key(&self, key: &[u8]) -> bool;

    /// Whether `key` is what an unfilled buffer holds, and anyone can sign for it. Protocol version
    /// 3 refuses those that [`Self::accepts_key`] lets through.
    fn is_blank_key(&self, _key: &[u8]) -> bool {
        false
    }

    /// Expands a seed of [`Self::seed_len`] bytes into the public key and its private half.
    fn expand(&self, seed: &[u8]) -> (Vec<u8>, Box<dyn Sign>);

    fn verify(&self, claim: Claim<'_>) -> bool;

    /// One verdict a claim, each the same as [`Self::verify`] gives.
    fn verify_each(&self, claims: &[Claim<'_>]) -> Vec<bool> {
        claims.iter().map(|&claim| self.verify(claim)).collect()
    }

    /// As [`Self::verify_each`], with the help of an accelerator if that is for this scheme.
    fn verify_accelerated(&self, claims: &[Claim<'_>], _accelerator: &Accelerator) -> Vec<bool> {
        self.verify_each(claims)
    }
}

/// A private key in the form that its library signs with.
pub trait Sign: Send + Sync {
    fn sign(&self, message: &[u8]) -> Vec<u8>;

    /// Whether `expanded` is this key in its scheme's long form, which a key file may also hold.
    fn expands_to(&self, _expanded: &[u8]) -> bool {
        false
    }
}

impl ProtocolVersion {
    pub const FIRST: Self = Self(1);
    pub const V3: Self = Self(3);
    pub const V4: Self = Self(4);
    pub const V5: Self = Self(5);
    pub const V6: Self = Self(6);
    pub const V7: Self = Self(7);
    /// The oldest version under which this release signs. Those before it have known forks and
    /// double payments, and their blocks only replay.
    pub const OLDEST_LIVE: Self = Self::V6;

    /// The newest version that this binary can run.
    pub fn newest() -> Self {
        Self::V7
    }

    /// The version that a new network gets.
    pub fn usual() -> Self {
        Self::V7
    }

    pub fn is_live(self) -> bool {
        self >= Self::OLDEST_LIVE
    }

    pub fn allows(self, scheme: Scheme) -> bool {
        scheme.entry().is_some_and(|entry| entry.since <= self)
    }
}

impl Scheme {
    pub const ED25519: Self = schemes::ed25519::ENTRY.scheme;
    pub const ML_DSA_65: Self = schemes::ml_dsa_65::ENTRY.scheme;
    pub const SLH_DSA_128F: Self = schemes::slh_dsa::FAST.scheme;
    pub const SLH_DSA_128S: Self = schemes::slh_dsa::SMALL.scheme;

    pub fn known() -> impl Iterator<Item = &'static Entry> {
        REGISTRY.iter()
    }

    pub fn entry(self) -> Option<&'static Entry> {
        REGISTRY.iter().find(|entry| entry.scheme == self)
    }

    pub fn algorithm(self) -> Option<&'static dyn Algorithm> {
        let entry = self.entry()?;
        Some(STAND_INS.get().map_or(entry.algorithm, |stand_in| stand_in(self)))
    }
}

/// Picks the implementation that stands in for a scheme.
pub type StandIns = fn(Scheme) -> &'static dyn Algorithm;

thread_local! {
    static STAND_INS: Cell<Option<StandIns>> = const { Cell::new(None) };
}

/// Swaps every scheme's implementation on the calling thread alone, or restores the real ones.
///
/// This is for the simulator, which brings its own cheap implementations. They have no scheme id,
/// so no chain can schedule them, and the `keyturn` binary does not contain them.
#[doc(hidden)]
pub fn simulate_on_this_thread(stand_ins: Option<StandIns>) {
    STAND_INS.set(stand_ins);
}

impl fmt::Display for Scheme {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.entry() {
            Some(entry) => f.write_str(entry.name),
            None => write!(f, "scheme-{}", self.0),
        }
    }
}

impl FromStr for Scheme {
    type Err = SuiteError;

    fn from_str(name: &str) -> Result<Self, SuiteError> {
        let entry = Self::known().find(|entry| entry.name.eq_ignore_ascii_case(name.trim()));
        entry.map(|entry| entry.scheme).ok_or_else(|| SuiteError::UnknownName(name.to_owned()))
    }
}

crate::serde_as_text!(Scheme);

impl fmt::Display for ProtocolVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
