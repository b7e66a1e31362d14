//! What the protocol version and the proposals in force ask of a block's transfers.

use keyturn_chain::control::{AccountRules, ClassicalAccounts};
use keyturn_chain::{AccountId, Transfer};
use keyturn_crypto::{Owner, ProtocolVersion, Rule, Suite};
use keyturn_governance::Governance;

use crate::State;
use crate::accounts::AccountKeys;

/// The most accounts that a block opens. It is below the accounts that a block converts to short
/// leaves, so the conversion catches up with them.
const MAX_OPENINGS: usize = 1024;
/// A block has one outcome at most for each this many of its `max_block_bytes`. A member of a bulk
/// takes 56 bytes in a batch but several times that in a body, and holds a reference for a window.
const BLOCK_BYTES_AN_OUTCOME: u32 = 256;

/// The most that the block of the open height holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Capacity {
    pub bytes: usize,
    pub outcomes: usize,
    pub openings: usize,
}

impl Capacity {
    pub const UNLIMITED: Self =
        Self { bytes: usize::MAX, outcomes: usize::MAX, openings: usize::MAX };
}

impl State {
    pub fn capacity(&self) -> Capacity {
        let rules = Rules::of(self.governance());
        let bytes = self.governance().block_settings().max_block_bytes as usize;
        Capacity { bytes, outcomes: rules.max_outcomes, openings: rules.max_openings }
    }
}

/// The rules of the open height.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Rules<'a> {
    pub version: ProtocolVersion,
    pub max_outcomes: usize,
    pub max_openings: usize,
    accounts: &'a AccountRules,
}

/// Before protocol version 3, nothing limits accounts.
const UNLIMITED: AccountRules = AccountRules { max_accounts: u32::MAX, ..AccountRules::FIRST };

impl<'a> Rules<'a> {
    pub fn of(governance: &'a Governance) -> Self {
        let version = governance.committee().version;
        let accounts =
            if version.has(Rule::Parameters) { governance.account_rules() } else { &UNLIMITED };
        let (max_outcomes, max_openings) = if version.has(Rule::BoundedBlocks) {
            let block_bytes = governance.block_settings().max_block_bytes;
            ((block_bytes / BLOCK_BYTES_AN_OUTCOME) as usize, MAX_OPENINGS)
        } else {
            (usize::MAX, usize::MAX)
        };
        Self { version, max_outcomes, max_openings, accounts }
    }

    #[inline]
    pub fn has(&self, rule: Rule) -> bool {
        self.version.has(rule)
    }

    /// `keys` as an account keeps them, unless they are bad.
    pub fn accept(&self, keys: &Owner) -> Option<AccountKeys> {
        let is_good = keys.check(self.version).is_ok() && Transfer::has_room_for(keys);
        is_good.then(|| AccountKeys::new(keys))?
    }

    /// Whether an account with keys of `suite` is frozen.
    #[inline]
    pub fn freezes(&self, suite: Suite) -> bool {
        self.accounts.classical == ClassicalAccounts::Frozen && is_classical(suite)
    }

    pub fn lets_open(&self, opener: &AccountId) -> bool {
        self.accounts.openers.as_ref().is_none_or(|openers| openers.contains(opener))
    }

    pub fn is_open_to(&self, suite: Suite) -> bool {
        self.accounts.classical == ClassicalAccounts::Open || !is_classical(suite)
    }

    pub fn has_room_after(&self, accounts: u32) -> bool {
        accounts < self.accounts.max_accounts
    }

    pub fn allows_rekey(&self, old: Suite, new: Suite) -> bool {
        !self.has(Rule::AccountRatchet) || new.strength() >= old.strength()
    }
}

pub(crate) fn is_classical(suite: Suite) -> bool {
    suite.strength() == 0
}
