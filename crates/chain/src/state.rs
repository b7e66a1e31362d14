//! What the state root covers, and proofs of accounts against it.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash, Keys, Suite};

use crate::{Header, Height, Posting, Rejection, Tree};

/// One leaf of the tree of accounts, unless its [`ShortAccount`] stands there.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Account {
    pub posting: Posting,
    pub keys: Keys,
}

/// The leaf that replaces an account with long keys from protocol version 3. A node can hash it
/// without reading those keys.
#[derive(Debug, Clone, Copy, BorshSerialize)]
pub struct ShortAccount<'a> {
    posting: &'a Posting,
    tag: u8,
    suite: Suite,
    fingerprint: &'a Hash,
}

impl<'a> ShortAccount<'a> {
    /// An [`Account`] has the number of its keys in this place, so no leaf has both forms.
    const TAG: u8 = 0xff;

    #[inline]
    pub fn new(posting: &'a Posting, suite: Suite, fingerprint: &'a Hash) -> Self {
        Self { posting, tag: Self::TAG, suite, fingerprint }
    }
}

/// The state after a block, with each part replaced by a hash. The header holds its hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateSummary {
    pub height: Height,
    /// Every account, in order of opening.
    pub accounts: Tree,
    /// How long the keys are in each stretch of accounts, which fixes the chunks of a snapshot, and
    /// which stretches have short leaves.
    pub key_widths: Hash,
    /// The references that are still held.
    pub references: Hash,
    /// Committees, proposals, registered keys and leaders.
    pub governance: Hash,
    /// The block time and recent proposers' clocks.
    pub clock: Hash,
}

impl StateSummary {
    pub fn root(&self) -> Hash {
        Hash::of(Domain::new("keyturn/1/state"), self)
    }
}

/// An account as it stands after the block whose header holds the root of `state`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountProof {
    pub account: Account,
    pub position: u32,
    pub path: Vec<Hash>,
    pub state: StateSummary,
}

impl AccountProof {
    /// Checks that `header` commits to the account. Evidence for that header completes the proof.
    pub fn check(&self, header: &Header) -> Result<(), Rejection> {
        if self.state.root() != header.state {
            return Err(Rejection::State);
        }
        let Self { account: account @ Account { posting, keys }, position, path, state } = self;
        state.accounts.check(account, *position, path).or_else(|rejection| {
            let (suite, fingerprint) = (keys.suite().ok_or(rejection)?, keys.fingerprint());
            state.accounts.check(&ShortAccount::new(posting, suite, &fingerprint), *position, path)
        })
    }
}
