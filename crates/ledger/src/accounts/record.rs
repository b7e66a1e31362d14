//! The compact form of one account.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{
    Account, AccountId, Amount, Posting, Sent, ShortAccount, read_marked, write_marked,
};

use super::AccountKeys;

/// It encodes as an [`Account`] does.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Record {
    pub posting: Posting,
    pub sent: Option<Sent>,
    pub keys: AccountKeys,
}

/// A record as the tree of accounts has it.
#[derive(Debug, Clone, Copy)]
pub struct Leaf<'a> {
    pub record: &'a Record,
    /// Whether its stretch is converted, so that long keys stand there as their fingerprint.
    pub is_converted: bool,
}

impl Record {
    pub fn new(id: AccountId, keys: AccountKeys, balance: Amount) -> Self {
        Self { posting: Posting::opening(id, balance), sent: None, keys }
    }

    /// As [`Account::sent`].
    pub fn sent(&self) -> Sent {
        self.sent.unwrap_or(Sent::start(&self.posting))
    }

    /// Its sent record, which is fixed at its start if it has none yet. Under protocol version 4,
    /// call this before the account gets any entry.
    #[inline]
    pub fn start_sent(&mut self) -> &mut Sent {
        self.sent.get_or_insert_with(|| Sent::start(&self.posting))
    }

    /// Fills the unused end of a page.
    pub fn vacant() -> Self {
        Self::new(AccountId::default(), AccountKeys::Ed25519([0; 32]), Amount(0))
    }

    /// Brings it into the cache. A loop that does only this lets the processor overlap its misses.
    #[inline]
    pub fn warm(&self) {
        self.warm_hashes();
        std::hint::black_box(self.keys.identity().0);
    }

    /// The same of the parts that an entry changes.
    #[inline]
    pub fn warm_hashes(&self) {
        std::hint::black_box(
            self.sent.as_ref().map(|sent| (sent.count, sent.height, sent.hash.0[0])),
        );
        let Posting { account, entries, entries_hash, .. } = &self.posting;
        std::hint::black_box([account.0[0], entries_hash.0[31], *entries as u8]);
    }

    pub fn expand(&self) -> Account {
        Account { posting: self.posting, sent: self.sent, keys: self.keys.expand() }
    }
}

impl BorshSerialize for Record {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.posting.serialize(writer)?;
        write_marked(writer, Sent::MARK, self.sent.as_ref())?;
        self.keys.serialize(writer)
    }
}

impl BorshDeserialize for Record {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let posting = Posting::deserialize_reader(reader)?;
        let (sent, keys) = read_marked(reader, Sent::MARK)?;
        Ok(Self { posting, sent, keys })
    }
}

impl BorshSerialize for Leaf<'_> {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match &self.record.keys {
            AccountKeys::Long(suite, long) if self.is_converted => {
                let (posting, sent) = (&self.record.posting, self.record.sent.as_ref());
                ShortAccount { posting, sent, suite: *suite, fingerprint: &long.fingerprint }
                    .serialize(writer)
            }
            _ => self.record.serialize(writer),
        }
    }
}
