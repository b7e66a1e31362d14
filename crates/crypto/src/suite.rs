//! Suites: the schemes that are all required of a signer.

use std::collections::BTreeSet;
use std::str::FromStr;
use std::time::Duration;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::registry::{Entry, REGISTRY};
use crate::{ProtocolVersion, Scheme};

/// One to three schemes, in rising order of id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Suite {
    schemes: [Scheme; Suite::MAX_SCHEMES],
    len: u8,
}

/// The schemes that a network has retired for good.
pub type Retired = BTreeSet<Scheme>;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SuiteError {
    #[error("unknown signature scheme {0:?}; this build knows {known}", known = known_names())]
    UnknownName(String),
    #[error("a suite has one to three schemes, each once and in order of id")]
    Shape,
}

fn known_names() -> String {
    Scheme::known().map(|entry| entry.name).collect::<Vec<_>>().join(", ")
}

const UNUSED: Scheme = Scheme(0);

impl Suite {
    pub const MAX_SCHEMES: usize = 3;
    pub const CLASSICAL: Self = Self::single(Scheme::ED25519);
    pub const HYBRID: Self = Self { schemes: [Scheme::ED25519, Scheme::ML_DSA_65, UNUSED], len: 2 };
    pub const LATTICE: Self = Self::single(Scheme::ML_DSA_65);
    pub const LATTICE_AND_HASH: Self =
        Self { schemes: [Scheme::ML_DSA_65, Scheme::SLH_DSA_128F, UNUSED], len: 2 };
    pub const HASH_BASED: Self = Self::single(Scheme::SLH_DSA_128F);

    /// The most that one validator's signatures take in any suite.
    pub const LONGEST_VOTE: usize = {
        // The longest so far, in falling order.
        let (mut longest, mut rest) = ([0; Self::MAX_SCHEMES], REGISTRY);
        while let [entry, others @ ..] = rest {
            let ([a, b, c], len) = (longest, if entry.can_vote { entry.signature_len } else { 0 });
            longest = match len {
                _ if len > a => [len, a, b],
                _ if len > b => [a, len, b],
                _ if len > c => [a, b, len],
                _ => longest,
            };
            rest = others;
        }
        longest[0] + longest[1] + longest[2]
    };

    pub const fn single(scheme: Scheme) -> Self {
        Self { schemes: [scheme, UNUSED, UNUSED], len: 1 }
    }

    /// The suite of `schemes`, which must come in rising order.
    pub fn new(schemes: impl IntoIterator<Item = Scheme>) -> Result<Self, SuiteError> {
        let mut suite = Self { schemes: [UNUSED; Self::MAX_SCHEMES], len: 0 };
        for scheme in schemes {
            if suite.schemes().last().is_some_and(|&last| last >= scheme) {
                return Err(SuiteError::Shape);
            }
            *suite.schemes.get_mut(usize::from(suite.len)).ok_or(SuiteError::Shape)? = scheme;
            suite.len += 1;
        }
        if suite.len == 0 { Err(SuiteError::Shape) } else { Ok(suite) }
    }

    pub fn schemes(&self) -> &[Scheme] {
        &self.schemes[..usize::from(self.len)]
    }

    pub fn contains(&self, scheme: Scheme) -> bool {
        self.schemes().contains(&scheme)
    }

    /// The highest post-quantum strength among its schemes.
    pub fn strength(&self) -> u8 {
        self.strength_without(&Retired::new())
    }

    /// The same on a network that has `retired` schemes, whose strength is 0.
    pub fn strength_without(&self, retired: &Retired) -> u8 {
        let left = self.schemes().iter().filter(|scheme| !retired.contains(scheme));
        left.filter_map(|scheme| scheme.entry()).map(|entry| entry.strength).max().unwrap_or(0)
    }

    pub fn usable_in(&self, version: ProtocolVersion) -> bool {
        self.schemes().iter().all(|&scheme| version.allows(scheme))
    }

    /// Whether each of its schemes signs quickly enough for a committee.
    pub fn can_vote(&self) -> bool {
        self.entries().all(|entry| entry.can_vote)
    }

    /// About how long one signer takes to sign.
    pub fn signing_time(&self) -> Duration {
        self.entries().map(|entry| entry.signing).sum()
    }

    /// Whether signing takes so long that nothing urgent should wait behind it.
    pub fn signs_slowly(&self) -> bool {
        self.signing_time() > Duration::from_millis(1)
    }

    fn entries(&self) -> impl Iterator<Item = &'static Entry> {
        self.schemes().iter().filter_map(|scheme| scheme.entry())
    }

    /// The length of one signer's signatures, if this binary knows every scheme.
    pub fn signatures_len(&self) -> Option<usize> {
        self.schemes().iter().map(|scheme| Some(scheme.algorithm()?.signature_len())).sum()
    }
}

impl BorshSerialize for Suite {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.schemes().serialize(writer)
    }
}

impl BorshDeserialize for Suite {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::new(Vec::deserialize_reader(reader)?)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

impl fmt::Display for Suite {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names: Vec<_> = self.schemes().iter().map(Scheme::to_string).collect();
        f.pad(&names.join("+"))
    }
}

impl FromStr for Suite {
    type Err = SuiteError;

    fn from_str(text: &str) -> Result<Self, SuiteError> {
        match text.trim().to_ascii_lowercase().as_str() {
            "classical" => Ok(Self::CLASSICAL),
            "hybrid" => Ok(Self::HYBRID),
            "lattice" => Ok(Self::LATTICE),
            names => {
                let mut schemes =
                    names.split('+').map(str::parse).collect::<Result<Vec<_>, _>>()?;
                schemes.sort();
                Self::new(schemes)
            }
        }
    }
}

crate::serde_as_text!(Suite);
