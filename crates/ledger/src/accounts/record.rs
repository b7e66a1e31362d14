//! The compact form of one account.

use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Account, AccountId, Amount, Posting};
use keyturn_crypto::{Keys, PublicKey, Scheme, Suite};

/// An account's keys. They are never empty, and encode as [`Keys`] do.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum AccountKeys {
    /// Most accounts have this one key, which is worth keeping inline.
    Ed25519([u8; 32]),
    Other(Suite, Arc<Keys>),
}

impl AccountKeys {
    /// `None` if there are no keys.
    pub fn new(keys: &Keys) -> Option<Self> {
        let suite = keys.suite()?;
        let first = keys.iter().next().filter(|_| suite == Suite::CLASSICAL);
        let inline = first.and_then(|key| key.bytes.as_slice().try_into().ok());
        Some(inline.map_or_else(|| Self::Other(suite, Arc::new(keys.clone())), Self::Ed25519))
    }

    #[inline]
    pub fn suite(&self) -> Suite {
        match self {
            Self::Ed25519(_) => Suite::CLASSICAL,
            Self::Other(suite, _) => *suite,
        }
    }

    /// As [`Keys::parts`].
    pub fn parts(&self) -> impl Iterator<Item = (Scheme, &[u8])> + Clone {
        let (inline, other) = match self {
            Self::Ed25519(key) => (Some((Scheme::ED25519, key.as_slice())), None),
            Self::Other(_, keys) => (None, Some(keys.parts())),
        };
        inline.into_iter().chain(other.into_iter().flatten())
    }

    /// The bytes of all its keys together.
    pub fn width(&self) -> u32 {
        self.parts().map(|(_, key)| key.len() as u32).sum()
    }

    fn expand(&self) -> Keys {
        let keys = self.parts().map(|(scheme, key)| PublicKey { scheme, bytes: key.to_vec() });
        Keys::new(keys).expect("they came from a suite's keys")
    }
}

/// How the encoding of a lone Ed25519 key starts: the count of keys, the scheme and the length. No
/// encoding of any keys is shorter.
const LONE_ED25519: [u8; 9] = [1, 0, 0, 0, Scheme::ED25519.0, 32, 0, 0, 0];

impl BorshSerialize for AccountKeys {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Ed25519(key) => (LONE_ED25519, key).serialize(writer),
            Self::Other(_, keys) => keys.serialize(writer),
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
        let keys = Keys::deserialize_reader(&mut start.chain(reader))?;
        let empty = || io::Error::new(io::ErrorKind::InvalidData, "an account has no keys");
        Self::new(&keys).ok_or_else(empty)
    }
}

/// It encodes as an [`Account`] does.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub posting: Posting,
    pub keys: AccountKeys,
}

impl Record {
    pub fn new(id: AccountId, keys: AccountKeys, balance: Amount) -> Self {
        Self { posting: Posting::opening(id, balance), keys }
    }

    /// Fills the unused end of a page.
    pub fn vacant() -> Self {
        Self::new(AccountId::default(), AccountKeys::Ed25519([0; 32]), Amount(0))
    }

    pub fn expand(&self) -> Account {
        Account { posting: self.posting, keys: self.keys.expand() }
    }
}
