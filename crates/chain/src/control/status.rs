//! Closing and freezing the accounts whose keys a forger may have.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash, ProtocolVersion, Scheme, Suite};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What the accounts that rest on a classical or retired scheme may do. Each is stricter than the
/// one before.
#[derive(
    Debug,
    Clone,
    Copy,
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
#[serde(rename_all = "snake_case")]
pub enum AccountStatus {
    Open,
    /// None is opened, and the rest pay and rekey as before.
    Closed,
    /// None is opened, and what their keys sign is dropped. They still receive.
    Frozen,
}

/// The status of each retired post-quantum scheme that is not open.
#[derive(
    Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct RetiredAccounts(BTreeMap<Scheme, AccountStatus>);

impl RetiredAccounts {
    pub fn set(&mut self, scheme: Scheme, status: AccountStatus) {
        match status {
            AccountStatus::Open => self.0.remove(&scheme),
            _ => self.0.insert(scheme, status),
        };
    }

    #[inline]
    pub fn are_all_open(&self) -> bool {
        self.0.is_empty()
    }
}

/// The status of every scheme.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub struct Statuses<'a> {
    /// A scheme outside it counts as classical, as it does for the builds that lack that scheme.
    pub version: ProtocolVersion,
    pub classical: AccountStatus,
    pub retired: &'a RetiredAccounts,
}

impl Statuses<'_> {
    /// Tells these statuses from any others. `None` if every scheme is open.
    pub fn fingerprint(&self) -> Option<Hash> {
        let is_open = self.classical == AccountStatus::Open && self.retired.are_all_open();
        (!is_open).then(|| Hash::of(Domain::new("keyturn/1/statuses"), self))
    }

    pub fn of_scheme(&self, scheme: Scheme) -> AccountStatus {
        match self.version.allows(scheme) && Suite::single(scheme).strength() > 0 {
            false => self.classical,
            true => self.retired.0.get(&scheme).copied().unwrap_or(AccountStatus::Open),
        }
    }

    /// The status of an account whose holders have these suites. A forger needs every key of a
    /// holder, so a holder has its most open scheme's status, and an account its strictest holder's.
    pub fn of(&self, holders: impl IntoIterator<Item = Suite>) -> AccountStatus {
        let of_holder = |suite: Suite| suite.schemes().iter().map(|&it| self.of_scheme(it)).min();
        holders.into_iter().filter_map(of_holder).max().unwrap_or(AccountStatus::Open)
    }
}

impl fmt::Display for AccountStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, f)
    }
}

impl FromStr for AccountStatus {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_named = |state: &Self| state.to_string().eq_ignore_ascii_case(text.trim());
        let states = [Self::Open, Self::Closed, Self::Frozen];
        states.into_iter().find(is_named).ok_or("expected open, closed or frozen")
    }
}
