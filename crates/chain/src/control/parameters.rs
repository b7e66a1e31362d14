//! The parameters that proposals change from protocol version 3 on.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::RangeInclusive;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{ProtocolVersion, Rule, Scheme};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{AccountStatus, RetiredAccounts};
use crate::{AccountId, LastingLimits};

/// A new value for one parameter.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Parameter {
    ClassicalAccounts(AccountStatus),
    MaxAccounts(u32),
    Openers(Option<BTreeSet<AccountId>>),
    BlockMs(u32),
    MaxBlockBytes(u32),
    LastingPerSecond(u32),
    LastingPerAccount(u32),
    /// For a post-quantum scheme that is retired.
    RetiredAccounts(Scheme, AccountStatus),
}

/// The values of all parameters.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Settings {
    pub accounts: AccountRules,
    pub blocks: BlockSettings,
    pub lasting: LastingLimits,
    pub retired_accounts: RetiredAccounts,
}

/// The rules for accounts that proposals set. They apply from protocol version 3 on.
#[derive(
    Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct AccountRules {
    pub classical: AccountStatus,
    /// No account is opened while there are this many.
    pub max_accounts: u32,
    /// The only accounts that may open others. With no list, any may.
    #[schema(value_type = Option<Vec<String>>)]
    pub openers: Option<BTreeSet<AccountId>>,
}

impl AccountRules {
    pub const MAX_OPENERS: usize = 1024;
    /// The rules until a proposal changes them.
    pub const FIRST: Self =
        Self { classical: AccountStatus::Open, max_accounts: 1 << 24, openers: None };
}

/// How often blocks are due, and how large they may be.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct BlockSettings {
    pub block_ms: u32,
    /// The most bytes of batches that a proposal may name.
    pub max_block_bytes: u32,
}

impl BlockSettings {
    pub const BLOCK_MS: RangeInclusive<u32> = 20..=60_000;
    pub const MAX_BLOCK_BYTES: RangeInclusive<u32> = 1 << 20..=64 << 20;
    /// What a new network starts with. With 150 validators of which 30% are down, the lanes then carry
    /// 27,000 lattice transfers a second (journal/block-limits.md).
    pub const USUAL_BLOCK_BYTES: u32 = 64 << 20;

    pub fn block_time(self) -> Duration {
        Duration::from_millis(self.block_ms.into())
    }

    pub fn is_in_range(self) -> bool {
        Self::BLOCK_MS.contains(&self.block_ms)
            && Self::MAX_BLOCK_BYTES.contains(&self.max_block_bytes)
    }

    /// Whether each setting is at most double or half of `old`'s.
    pub fn is_a_step_from(self, old: Self) -> bool {
        let is_near = |a: u32, b: u32| a.max(b).div_ceil(2) <= a.min(b);
        is_near(self.block_ms, old.block_ms) && is_near(self.max_block_bytes, old.max_block_bytes)
    }
}

impl Parameter {
    /// The first protocol version that has it.
    pub fn since(&self) -> ProtocolVersion {
        match self {
            Self::LastingPerSecond(_) | Self::LastingPerAccount(_) => {
                Rule::LastingReferences.since()
            }
            Self::RetiredAccounts(..) => Rule::Retirement.since(),
            _ => Rule::Parameters.since(),
        }
    }

    /// The retired scheme that it is about, if any.
    pub fn scheme(&self) -> Option<Scheme> {
        if let Self::RetiredAccounts(scheme, _) = self { Some(*scheme) } else { None }
    }

    pub fn apply(&self, settings: &mut Settings) {
        let Settings { accounts, blocks, lasting, retired_accounts } = settings;
        match self {
            Self::ClassicalAccounts(state) => accounts.classical = *state,
            Self::MaxAccounts(count) => accounts.max_accounts = *count,
            Self::Openers(openers) => accounts.openers.clone_from(openers),
            Self::BlockMs(ms) => blocks.block_ms = *ms,
            Self::MaxBlockBytes(bytes) => blocks.max_block_bytes = *bytes,
            Self::LastingPerSecond(count) => lasting.per_second = *count,
            Self::LastingPerAccount(count) => lasting.per_account = *count,
            Self::RetiredAccounts(scheme, status) => retired_accounts.set(*scheme, *status),
        }
    }
}

impl fmt::Display for Parameter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::ClassicalAccounts(state) => write!(f, "make classical accounts {state}"),
            Self::RetiredAccounts(scheme, status) => write!(f, "make {scheme} accounts {status}"),
            Self::MaxAccounts(count) => write!(f, "limit the accounts to {count}"),
            Self::Openers(None) => f.write_str("let any account open others"),
            Self::Openers(Some(ids)) if ids.is_empty() => f.write_str("let no account open others"),
            Self::Openers(Some(ids)) => {
                let ids: Vec<_> = ids.iter().map(AccountId::to_string).collect();
                write!(f, "let only these accounts open others: {}", ids.join(", "))
            }
            Self::BlockMs(ms) => write!(f, "make a block due every {ms} ms"),
            Self::MaxBlockBytes(bytes) => write!(f, "limit a block to {bytes} bytes"),
            Self::LastingPerSecond(count) => {
                write!(f, "limit lasting references to {count} a second")
            }
            Self::LastingPerAccount(count) => {
                write!(f, "limit each account to {count} lasting references an epoch")
            }
        }
    }
}
