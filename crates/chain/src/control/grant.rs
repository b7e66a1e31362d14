//! New keys for many holders at once.
//!
//! A control message has room for only twelve lattice keys. So a proposal commits to a tree of
//! [`Grant`]s, and each holder brings its own keys with a [`GrantPath`].

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Hash, Keys};

use crate::merkle::{self, Levels};
use crate::{AccountId, Tree, ValidatorId};

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Holder {
    /// One that the end of a late-key window has left with no keys.
    Validator(ValidatorId),
    /// A frozen one.
    Account(AccountId),
}

/// The quorum's leave for `holder` to replace its keys with no signature by them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    pub holder: Holder,
    /// The fingerprint of the keys that it has.
    pub old: Hash,
    /// The fingerprint of those that it may claim.
    pub new: Hash,
}

impl Grant {
    /// The grant to a validator that has no keys.
    pub fn of_seat(validator: ValidatorId, new: Hash) -> Self {
        Self { holder: Holder::Validator(validator), old: Keys::default().fingerprint(), new }
    }
}

/// Where a grant is in its tree.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct GrantPath {
    pub position: u32,
    pub path: Vec<Hash>,
}

impl GrantPath {
    pub fn leads_from(&self, grant: &Grant, to: &Tree) -> bool {
        to.check(grant, self.position, &self.path).is_ok()
    }
}

/// A whole list of grants. It is sorted, so the same grants in any order give the same tree.
#[derive(Debug, Clone)]
pub struct Grants {
    sorted: Vec<Grant>,
    levels: Levels,
}

impl Grants {
    pub fn new(grants: impl IntoIterator<Item = Grant>) -> Self {
        let mut sorted = Vec::from_iter(grants);
        sorted.sort_unstable();
        sorted.dedup();
        Self { levels: Levels::new(merkle::leaves(&sorted)), sorted }
    }

    pub fn iter(&self) -> std::slice::Iter<'_, Grant> {
        self.sorted.iter()
    }

    pub fn tree(&self) -> Tree {
        Tree { size: self.sorted.len() as u32, root: self.levels.root() }
    }

    /// `None` if `grant` is not in the list.
    pub fn path_of(&self, grant: &Grant) -> Option<GrantPath> {
        let index = self.sorted.binary_search(grant).ok()?;
        Some(GrantPath { position: index as u32, path: self.levels.path(index) })
    }
}

impl fmt::Display for Holder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Validator(id) => write!(f, "validator {id}"),
            Self::Account(id) => write!(f, "account {id}"),
        }
    }
}
