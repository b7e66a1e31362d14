//! What the state root covers, and proofs of accounts against it.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash, Owner, Suite};

use crate::{
    Header, Height, LogSummary, Posting, Profile, RegistersSummary, Rejection, Sent, Standing,
    Tree, read_marked, write_marked,
};

/// One leaf of the tree of accounts, unless its [`ShortAccount`] stands there.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Account {
    pub posting: Posting,
    pub standing: Standing,
    pub keys: Owner,
}

impl Account {
    pub fn sent(&self) -> Sent {
        self.standing.sent(&self.posting)
    }

    /// It is final only in a state of protocol version 5, which is one with a log.
    pub fn profile(&self) -> Profile {
        self.standing.profile(&self.posting)
    }
}

impl BorshSerialize for Account {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.posting.serialize(writer)?;
        self.standing.serialize(writer)?;
        self.keys.serialize(writer)
    }
}

impl BorshDeserialize for Account {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let posting = Posting::deserialize_reader(reader)?;
        let (standing, keys) = Standing::read_before(reader)?;
        Ok(Self { posting, standing, keys })
    }
}

/// The leaf that replaces an account with long keys from protocol version 3. A node can hash it
/// without reading those keys.
#[derive(Debug, Clone, Copy)]
pub struct ShortAccount<'a> {
    pub posting: &'a Posting,
    pub standing: &'a Standing,
    pub suite: Suite,
    pub fingerprint: &'a Hash,
}

impl BorshSerialize for ShortAccount<'_> {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        /// No keys start with this, so no leaf has both forms.
        const TAG: u8 = 0xff;
        self.posting.serialize(writer)?;
        self.standing.serialize(writer)?;
        (TAG, self.suite, self.fingerprint).serialize(writer)
    }
}

/// The state after a block, with each part replaced by a hash. The header holds its hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StateSummary {
    /// `None` until a block of protocol version 5 has been executed.
    pub log: Option<LogSummary>,
    /// A state has them exactly if it has a log.
    pub books: Option<BooksSummary>,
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

/// What a state of protocol version 5 keeps outside its accounts.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BooksSummary {
    /// The [digest](crate::Asset::digest) of all assets with their supplies.
    pub assets: Hash,
    /// The slots of the open holds.
    pub holds: Tree,
    /// `None` until a block of protocol version 7 has been executed.
    pub registers: Option<RegistersSummary>,
}

impl BorshSerialize for StateSummary {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { log, books, height, accounts, key_widths, references, governance, clock } = self;
        let marked = log.zip(*books).map(|(log, books)| (log, books.assets, books.holds));
        write_marked(writer, Self::LOG_MARK, marked)?;
        write_marked(writer, RegistersSummary::MARK, self.registers())?;
        (height, accounts, key_widths, references, governance, clock).serialize(writer)
    }
}

impl BorshDeserialize for StateSummary {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (marked, registers, height) = Self::read_marks(reader)?;
        let (accounts, key_widths, references, governance, clock) =
            BorshDeserialize::deserialize_reader(reader)?;
        let split = |(log, assets, holds)| (log, BooksSummary { assets, holds, registers });
        let (log, books) = Option::unzip(marked.map(split));
        Ok(Self { log, books, height, accounts, key_widths, references, governance, clock })
    }
}

impl StateSummary {
    /// Comes before the log. A state with none has its height there, which is never this.
    pub const LOG_MARK: [u8; 8] = [0xff; 8];

    /// Reads what protocol versions 5 and 7 put before the height of a state or a manifest, and that height.
    pub fn read_marks<V5: BorshDeserialize, V7: BorshDeserialize>(
        reader: &mut impl Read,
    ) -> io::Result<(Option<V5>, Option<V7>, Height)> {
        let (first, next): (_, [u8; 8]) = read_marked(reader, Self::LOG_MARK)?;
        if first.is_none() {
            return Ok((None, None, Height::try_from_slice(&next)?));
        }
        let (second, height) = read_marked(&mut next.chain(reader), RegistersSummary::MARK)?;
        Ok((first, second, height))
    }

    pub fn registers(&self) -> Option<RegistersSummary> {
        self.books?.registers
    }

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
        let Self { account: account @ Account { posting, standing, keys }, position, path, state } =
            self;
        state.accounts.check(account, *position, path).or_else(|rejection| {
            let (suite, fingerprint) = (keys.suite().ok_or(rejection)?, &keys.fingerprint());
            let short = ShortAccount { posting, standing, suite, fingerprint };
            state.accounts.check(&short, *position, path)
        })
    }
}
