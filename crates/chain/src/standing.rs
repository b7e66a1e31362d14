//! What an account holds to keep its orders from taking effect twice.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Amount, AssetId, Floor, Posting, Sent, Suspension};

/// Fixed when an account is opened, and part of its id.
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
pub enum AccountKind {
    /// The chain keeps each of its references for ever.
    #[default]
    Lasting,
    /// Its payments say when they were created, and the chain keeps only a [`Floor`] under those times.
    Dated,
}

/// Its form is that of the protocol version under which the account got its last entry, so a new
/// version rewrites no account.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// It has had no entry since version 3.
    Unrecorded,
    V4(Sent),
    V5(Profile),
}

/// An account under protocol version 5, beside its posting and keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Profile {
    pub memory: Memory,
    pub logged: EpochCount,
    pub asset: AssetId,
    pub suspension: Suspension,
    /// Whether its issuer has it count as frozen.
    pub is_locked: bool,
    /// The money in its open holds, which its balance leaves out.
    pub held: Amount,
}

/// A locked account has this added to the byte of its suspension.
const LOCKED: u8 = 4;

impl BorshSerialize for Profile {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let restraints = self.suspension as u8 + LOCKED * u8::from(self.is_locked);
        BorshSerialize::serialize(
            &(&self.memory, self.logged, self.asset, restraints, self.held),
            writer,
        )
    }
}

impl BorshDeserialize for Profile {
    #[inline]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (memory, logged, asset, restraints, held): (_, _, _, u8, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let suspension = Suspension::try_from_slice(&[restraints & !LOCKED])?;
        Ok(Self { memory, logged, asset, suspension, is_locked: restraints & LOCKED != 0, held })
    }
}

/// What an account's leaf remembers of its past orders.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Memory {
    Lasting {
        /// Its sent record as version 5 found it, unless that counts nothing. The log lacks the
        /// references which that record covers, so the signer must know them.
        earlier: Option<Sent>,
    },
    Dated(Floor),
}

/// How many entries an account added to the log in the last epoch in which it added any.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochCount {
    /// Its lowest 32 bits.
    pub epoch: u32,
    pub count: u32,
}

impl EpochCount {
    #[inline]
    pub fn of(self, epoch: u64) -> u32 {
        if self.epoch == epoch as u32 { self.count } else { 0 }
    }

    #[inline]
    pub fn add(&mut self, epoch: u64, entries: u32) {
        *self = Self { epoch: epoch as u32, count: self.of(epoch).saturating_add(entries) };
    }
}

impl Profile {
    /// That of an account which has just been opened.
    pub fn new(kind: AccountKind, asset: AssetId) -> Self {
        let memory = match kind {
            AccountKind::Lasting => Memory::Lasting { earlier: None },
            AccountKind::Dated => Memory::Dated(Floor::default()),
        };
        Self {
            memory,
            logged: EpochCount::default(),
            asset,
            suspension: Suspension::None,
            is_locked: false,
            held: Amount(0),
        }
    }
}

impl Standing {
    /// No keys start with either mark, and neither does anything else that follows a standing.
    const V4_MARK: u8 = 0xfe;
    const V5_MARK: u8 = 0xfc;

    #[inline]
    pub fn kind(&self) -> AccountKind {
        if self.floor().is_some() { AccountKind::Dated } else { AccountKind::Lasting }
    }

    #[inline]
    pub fn asset(&self) -> AssetId {
        if let Self::V5(profile) = self { profile.asset } else { AssetId::FIRST }
    }

    #[inline]
    pub fn suspension(&self) -> Suspension {
        if let Self::V5(profile) = self { profile.suspension } else { Suspension::None }
    }

    #[inline]
    pub fn is_locked(&self) -> bool {
        matches!(self, Self::V5(Profile { is_locked: true, .. }))
    }

    /// The money in the account's open holds.
    #[inline]
    pub fn held(&self) -> Amount {
        if let Self::V5(profile) = self { profile.held } else { Amount(0) }
    }

    /// `None` unless the account is dated.
    #[inline]
    pub fn floor(&self) -> Option<&Floor> {
        match self {
            Self::V5(Profile { memory: Memory::Dated(floor), .. }) => Some(floor),
            _ => None,
        }
    }

    /// How many entries the account has added to the log in `epoch`, which is not before its last.
    #[inline]
    pub fn logged_in(&self, epoch: u64) -> u32 {
        if let Self::V5(profile) = self { profile.logged.of(epoch) } else { 0 }
    }

    /// The sent record of the account with `posting`. Under version 5 it never changes.
    pub fn sent(&self, posting: &Posting) -> Sent {
        match *self {
            Self::Unrecorded => Sent::start(posting),
            Self::V4(sent)
            | Self::V5(Profile { memory: Memory::Lasting { earlier: Some(sent) }, .. }) => sent,
            Self::V5(_) => Sent::default(),
        }
    }

    /// What version 5 makes of the account with `posting`, whether or not it has had an entry since.
    #[inline]
    pub fn profile(&self, posting: &Posting) -> Profile {
        if let Self::V5(profile) = self {
            return *profile;
        }
        let earlier = Some(self.sent(posting)).filter(|sent| sent.count > 0);
        Profile {
            memory: Memory::Lasting { earlier },
            ..Profile::new(AccountKind::Lasting, AssetId::FIRST)
        }
    }

    /// Reads a standing and the field after it, since only that field's start shows that there is none.
    #[inline]
    pub fn read_before<Next: BorshDeserialize>(reader: &mut impl Read) -> io::Result<(Self, Next)> {
        let standing = match u8::deserialize_reader(reader)? {
            Self::V4_MARK => Self::V4(Sent::deserialize_reader(reader)?),
            Self::V5_MARK => Self::V5(Profile::deserialize_reader(reader)?),
            start => {
                return Ok((
                    Self::Unrecorded,
                    Next::deserialize_reader(&mut [start].chain(reader))?,
                ));
            }
        };
        Ok((standing, Next::deserialize_reader(reader)?))
    }
}

impl BorshSerialize for Standing {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Unrecorded => Ok(()),
            Self::V4(sent) => BorshSerialize::serialize(&(Self::V4_MARK, sent), writer),
            Self::V5(profile) => BorshSerialize::serialize(&(Self::V5_MARK, profile), writer),
        }
    }
}
