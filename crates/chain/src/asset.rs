//! Assets, their issuers, and the suspensions that those impose.

use std::str::FromStr;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash, Owner};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AccountId, AccountKind, Amount, Header, Rejection, Role, StateSummary};

/// An asset's place in the state's list.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct AssetId(pub u16);

impl AssetId {
    /// That of the accounts of genesis.
    pub const FIRST: Self = Self(0);

    #[inline]
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// A name such as `EUR`. It is padded with zeros.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct AssetCode([u8; Self::MAX_BYTES]);

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "an asset's code has 1 to 12 capital letters and digits, and starts with a letter, such as EUR"
)]
pub struct BadAssetCode;

impl AssetCode {
    const MAX_BYTES: usize = 12;

    fn new(text: &[u8]) -> Result<Self, BadAssetCode> {
        let is_good = text.first().is_some_and(u8::is_ascii_uppercase)
            && text.iter().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit());
        let mut bytes = [0; Self::MAX_BYTES];
        bytes.get_mut(..text.len()).filter(|_| is_good).ok_or(BadAssetCode)?.copy_from_slice(text);
        Ok(Self(bytes))
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("it is ASCII").trim_end_matches('\0')
    }
}

impl FromStr for AssetCode {
    type Err = BadAssetCode;

    fn from_str(text: &str) -> Result<Self, BadAssetCode> {
        Self::new(text.as_bytes())
    }
}

impl TryFrom<String> for AssetCode {
    type Error = BadAssetCode;

    fn try_from(text: String) -> Result<Self, BadAssetCode> {
        text.parse()
    }
}

impl From<AssetCode> for String {
    fn from(code: AssetCode) -> Self {
        code.to_string()
    }
}

impl fmt::Display for AssetCode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl fmt::Debug for AssetCode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl BorshSerialize for AssetCode {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.as_str().len() as u8])?;
        writer.write_all(self.as_str().as_bytes())
    }
}

impl BorshDeserialize for AssetCode {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut text = vec![0; u8::deserialize_reader(reader)?.into()];
        reader.read_exact(&mut text)?;
        Self::new(&text).map_err(io::Error::other)
    }
}

/// What a proposal says of an asset. Only the issuer can change later.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AssetTerms {
    pub code: AssetCode,
    /// How people write amounts. The chain counts in the smallest unit.
    pub decimals: u8,
    /// It issues, redeems and suspends, if its own account is of this asset.
    pub issuer: AccountId,
}

impl AssetTerms {
    pub const MAX_DECIMALS: u8 = 18;
    pub const MAX_ASSETS: usize = 1024;
}

impl fmt::Display for AssetTerms {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { code, decimals, issuer } = self;
        write!(f, "{code}, with {decimals} decimals and the issuer {issuer}")
    }
}

/// A proposal's new asset, with the keys and the kind of its first account, which is its issuer.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewAsset {
    pub code: AssetCode,
    pub decimals: u8,
    pub keys: Owner,
    pub kind: AccountKind,
}

impl NewAsset {
    pub fn terms(&self) -> AssetTerms {
        let issuer = AccountId::in_asset(Some(self.code), self.kind, &self.keys);
        AssetTerms { code: self.code, decimals: self.decimals, issuer }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Asset {
    /// Only the first asset can have none.
    pub terms: Option<AssetTerms>,
    /// What the balances and holds of its accounts add up to.
    pub supply: Amount,
}

impl Asset {
    /// What a state holds of its list of assets.
    pub fn digest(all: &[Self]) -> Hash {
        Hash::of(Domain::new("keyturn/1/assets"), all)
    }
}

/// All assets, as they stand after the block whose header holds the root of `state`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AssetsProof {
    pub assets: Vec<Asset>,
    pub state: StateSummary,
}

impl AssetsProof {
    /// Checks that `header` commits to the list. Evidence for that header completes the proof.
    pub fn check(&self, header: &Header) -> Result<(), Rejection> {
        let is_right = self.state.root() == header.state
            && self.state.books.is_some_and(|books| books.assets == Asset::digest(&self.assets));
        if is_right { Ok(()) } else { Err(Rejection::State) }
    }
}

/// What an issuer keeps an account from.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Suspension {
    #[default]
    None,
    Debits,
    Credits,
    Both,
}

impl Suspension {
    /// That of the entry of an account which gets this suspension.
    pub fn role(self) -> Role {
        if self == Self::None { Role::Reinstated } else { Role::Suspended }
    }

    #[inline]
    pub fn stops_debits(self) -> bool {
        matches!(self, Self::Debits | Self::Both)
    }

    #[inline]
    pub fn stops_credits(self) -> bool {
        matches!(self, Self::Credits | Self::Both)
    }
}

/// What it stops.
impl fmt::Display for Suspension {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::None => "nothing",
            Self::Debits => "debits",
            Self::Credits => "credits",
            Self::Both => "debits and credits",
        })
    }
}
