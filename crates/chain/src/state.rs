//! What the state root covers, and proofs of accounts against it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash, Owner, Suite};

use crate::{Header, Height, Posting, Rejection, Sent, Tree, read_marked, write_marked};

/// One leaf of the tree of accounts, unless its [`ShortAccount`] stands there.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Account {
    pub posting: Posting,
    /// `None` until its first entry under protocol version 4. [`Self::sent`] reads either.
    pub sent: Option<Sent>,
    pub keys: Owner,
}

impl Account {
    pub fn sent(&self) -> Sent {
        self.sent.unwrap_or(Sent::start(&self.posting))
    }
}

impl BorshSerialize for Account {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.posting.serialize(writer)?;
        write_marked(writer, Sent::MARK, self.sent)?;
        self.keys.serialize(writer)
    }
}

impl BorshDeserialize for Account {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let posting = Posting::deserialize_reader(reader)?;
        let (sent, keys) = read_marked(reader, Sent::MARK)?;
        Ok(Self { posting, sent, keys })
    }
}

/// The leaf that replaces an account with long keys from protocol version 3. A node can hash it
/// without reading those keys.
#[derive(Debug, Clone, Copy)]
pub struct ShortAccount<'a> {
    pub posting: &'a Posting,
    pub sent: Option<&'a Sent>,
    pub suite: Suite,
    pub fingerprint: &'a Hash,
}

impl BorshSerialize for ShortAccount<'_> {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        /// No keys start with this, so no leaf has both forms.
        const TAG: u8 = 0xff;
        self.posting.serialize(writer)?;
        write_marked(writer, Sent::MARK, self.sent)?;
        (TAG, self.suite, self.fingerprint).serialize(writer)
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
        let Self { account: account @ Account { posting, sent, keys }, position, path, state } =
            self;
        state.accounts.check(account, *position, path).or_else(|rejection| {
            let (suite, fingerprint) = (keys.suite().ok_or(rejection)?, &keys.fingerprint());
            let short = ShortAccount { posting, sent: sent.as_ref(), suite, fingerprint };
            state.accounts.check(&short, *position, path)
        })
    }
}
