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
    /// With the suite of the weakest holder, and their fingerprint.
    Long(Suite, Arc<LongKeys>, [u8; 32]),
}

/// An account's keys as the table lends them.
#[derive(Debug, Clone, Copy)]
pub enum KeysView<'a> {
    Ed25519(&'a [u8; 32]),
    Long(&'a Suite, &'a Arc<LongKeys>, &'a [u8; 32]),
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
        let long = || {
            let Hash(fingerprint) = keys.fingerprint();
            Self::Long(suite, Arc::new(LongKeys::new(keys, &fingerprint)), fingerprint)
        };
        Some(inline.map_or_else(long, Self::Ed25519))
    }

    #[inline]
    pub fn view(&self) -> KeysView<'_> {
        match self {
            Self::Ed25519(key) => KeysView::Ed25519(key),
            Self::Long(suite, long, fingerprint) => KeysView::Long(suite, long, fingerprint),
        }
    }

    #[inline]
    pub fn suite(&self) -> Suite {
        self.view().suite()
    }

    pub fn fingerprint(&self) -> Hash {
        self.view().fingerprint()
    }

    /// As [`KeysView::identity`].
    #[inline]
    pub fn identity(&self) -> (bool, &[u8; 32]) {
        self.view().identity()
    }

    /// The keys in the form that it takes to check `signatures`. This may read the disk.
    #[inline]
    pub fn load_for(&self, signatures: &Signatures) -> Loaded<'_> {
        match self {
            Self::Ed25519(_) if signatures.are_on_digest(Suite::CLASSICAL) => {
                Loaded::Whole(Cow::Owned(self.view().expand()))
            }
            _ => self.view().load(),
        }
    }
}

impl<'a> KeysView<'a> {
    #[inline]
    pub fn to_keys(self) -> AccountKeys {
        match self {
            Self::Ed25519(key) => AccountKeys::Ed25519(*key),
            Self::Long(suite, long, print) => AccountKeys::Long(*suite, long.clone(), *print),
        }
    }

    #[inline]
    pub fn long(self) -> Option<&'a Arc<LongKeys>> {
        if let Self::Long(_, long, _) = self { Some(long) } else { None }
    }

    #[inline]
    pub fn suite(self) -> Suite {
        if let Self::Long(suite, ..) = self { *suite } else { Suite::CLASSICAL }
    }

    /// The suites that its holders have.
    pub fn suites(self) -> impl Iterator<Item = Suite> {
        let others = self.mix().iter().flat_map(|suites| suites.iter().copied());
        others.chain([self.suite()])
    }

    #[inline]
    pub(super) fn mix(self) -> &'a Mix {
        self.long().map_or(&None, |long| &long.mix)
    }

    pub fn fingerprint(self) -> Hash {
        match self {
            Self::Ed25519(_) => self.expand().fingerprint(),
            Self::Long(.., fingerprint) => Hash(*fingerprint),
        }
    }

    /// Tells these keys from all others, with no hashing.
    #[inline]
    pub fn identity(self) -> (bool, &'a [u8; 32]) {
        match self {
            Self::Ed25519(key) => (false, key),
            Self::Long(.., fingerprint) => (true, fingerprint),
        }
    }

    /// The bytes of all its keys together.
    #[inline]
    pub fn width(self) -> u32 {
        match self {
            Self::Ed25519(key) => key.len() as u32,
            Self::Long(_, long, _) => long.width,
        }
    }

    /// This may read the disk.
    #[inline]
    fn load(self) -> Loaded<'a> {
        match self {
            Self::Ed25519(key) => Loaded::Ed25519(key),
            Self::Long(_, long, fingerprint) => Loaded::Whole(long.load(fingerprint)),
        }
    }

    pub fn expand(self) -> Owner {
        match self.load() {
            Loaded::Ed25519(key) => PublicKey { scheme: Scheme::ED25519, bytes: key.into() }.into(),
            Loaded::Whole(keys) => keys.into_owned(),
        }
    }

    /// Long keys in their lasting place, if they are just entering the table.
    #[inline]
    pub(super) fn filed_in(self, store: Option<&KeyStore>) -> Option<AccountKeys> {
        let filed = self.long()?.filed_in(store?)?;
        Some(AccountKeys::Long(self.suite(), Arc::new(filed), *self.identity().1))
    }
}

impl PartialEq for AccountKeys {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.identity() == other.identity()
    }
}

impl Eq for AccountKeys {}

impl PartialEq for KeysView<'_> {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.identity() == other.identity()
    }
}

impl Eq for KeysView<'_> {}

/// How the encoding of a lone Ed25519 key starts: the count of keys, the scheme and the length. No
/// encoding of any keys is shorter.
pub(super) const LONE_ED25519: [u8; 9] = [1, 0, 0, 0, Scheme::ED25519.0, 32, 0, 0, 0];

impl BorshSerialize for AccountKeys {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.view().serialize(writer)
    }
}

impl BorshSerialize for KeysView<'_> {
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
