//! An account's keys, in the form that the table of accounts keeps.

use std::borrow::Cow;
use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Hash, Owner, PublicKey, Scheme, Signatures, Suite};

use super::long_keys::Mix;
use super::{KeyStore, LongKeys};

/// They are never empty, and encode as an [`Owner`] does.
#[derive(Debug, Clone)]
pub enum AccountKeys {
    /// No longer than a fingerprint, so the key itself is kept inline.
    Ed25519([u8; 32]),
    /// With the suite of the weakest holder.
    Long(Suite, Arc<LongKeys>),
}

/// An account's keys in memory.
pub enum Loaded<'a> {
    Ed25519(&'a [u8; 32]),
    Whole(Cow<'a, Owner>),
}

impl AccountKeys {
    /// `None` if there are no keys.
    pub fn new(keys: &Owner) -> Option<Self> {
        let suite = keys.suite()?;
        let first =
            keys.sole().filter(|_| suite == Suite::CLASSICAL).and_then(|it| it.iter().next());
        let inline = first.and_then(|key| key.bytes.as_slice().try_into().ok());
        let long = || Self::Long(suite, Arc::new(LongKeys::new(keys)));
        Some(inline.map_or_else(long, Self::Ed25519))
    }

    #[inline]
    pub fn suite(&self) -> Suite {
        match self {
            Self::Ed25519(_) => Suite::CLASSICAL,
            Self::Long(suite, _) => *suite,
        }
    }

    /// The suites that its holders have.
    pub fn suites(&self) -> impl Iterator<Item = Suite> {
        let others = self.mix().iter().flat_map(|suites| suites.iter().copied());
        others.chain([self.suite()])
    }

    #[inline]
    pub(super) fn mix(&self) -> &Mix {
        match self {
            Self::Ed25519(_) => &None,
            Self::Long(_, long) => &long.mix,
        }
    }

    pub fn fingerprint(&self) -> Hash {
        match self {
            Self::Ed25519(_) => self.expand().fingerprint(),
            Self::Long(_, long) => long.fingerprint,
        }
    }

    /// Tells these keys from all others, with no hashing.
    #[inline]
    pub fn identity(&self) -> (bool, &[u8; 32]) {
        match self {
            Self::Ed25519(key) => (false, key),
            Self::Long(_, long) => (true, &long.fingerprint.0),
        }
    }

    /// The bytes of all its keys together.
    #[inline]
    pub fn width(&self) -> u32 {
        match self {
            Self::Ed25519(key) => key.len() as u32,
            Self::Long(_, long) => long.width,
        }
    }

    /// This may read the disk.
    #[inline]
    fn load(&self) -> Loaded<'_> {
        match self {
            Self::Ed25519(key) => Loaded::Ed25519(key),
            Self::Long(_, long) => Loaded::Whole(long.load()),
        }
    }

    /// The keys in the form that it takes to check `signatures`. This may read the disk.
    #[inline]
    pub fn load_for(&self, signatures: &Signatures) -> Loaded<'_> {
        match self {
            Self::Ed25519(_) if signatures.are_on_digest(Suite::CLASSICAL) => {
                Loaded::Whole(Cow::Owned(self.expand()))
            }
            _ => self.load(),
        }
    }

    pub fn expand(&self) -> Owner {
        match self.load() {
            Loaded::Ed25519(key) => PublicKey { scheme: Scheme::ED25519, bytes: key.into() }.into(),
            Loaded::Whole(keys) => keys.into_owned(),
        }
    }

    /// Long keys in their lasting place, if they are just entering the table.
    #[inline]
    pub(super) fn filed_in(&self, store: Option<&KeyStore>) -> Option<Self> {
        let Self::Long(suite, long) = self else { return None };
        Some(Self::Long(*suite, Arc::new(long.filed_in(store?)?)))
    }
}

impl PartialEq for AccountKeys {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.identity() == other.identity()
    }
}

impl Eq for AccountKeys {}

/// How the encoding of a lone Ed25519 key starts: the count of keys, the scheme and the length. No
/// encoding of any keys is shorter.
const LONE_ED25519: [u8; 9] = [1, 0, 0, 0, Scheme::ED25519.0, 32, 0, 0, 0];

impl BorshSerialize for AccountKeys {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.load() {
            Loaded::Ed25519(key) => (LONE_ED25519, key).serialize(writer),
            Loaded::Whole(keys) => keys.serialize(writer),
        }
    }
}

impl BorshDeserialize for AccountKeys {
    #[inline]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let start = <[u8; LONE_ED25519.len()]>::deserialize_reader(reader)?;
        if start == LONE_ED25519 {
            return BorshDeserialize::deserialize_reader(reader).map(Self::Ed25519);
        }
        let keys = Owner::deserialize_reader(&mut start.chain(reader))?;
        let empty = || io::Error::new(io::ErrorKind::InvalidData, "an account has no keys");
        Self::new(&keys).ok_or_else(empty)
    }
}
