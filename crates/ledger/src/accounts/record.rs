//! The compact form of one account.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Account, AccountId, Amount, Posting, Profile, Sent, ShortAccount, Standing};
use keyturn_crypto::Hash;

use super::{AccountKeys, Entry, KeysView};

/// It encodes as an [`Account`] does.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Record {
    pub posting: Posting,
    pub standing: Standing,
    pub keys: AccountKeys,
}

/// An account as the table lends it, whatever the layout of its page.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct View<'a> {
    pub posting: Posting,
    pub standing: Standing,
    pub keys: KeysView<'a>,
}

/// A record as the tree of accounts has it.
#[derive(Debug, Clone, Copy)]
pub struct Leaf<'a> {
    pub entry: Entry<'a>,
    /// Whether its stretch is converted, so that long keys stand there as their fingerprint.
    pub is_converted: bool,
}

impl Record {
    pub fn new(id: AccountId, keys: AccountKeys, balance: Amount) -> Self {
        Self { posting: Posting::opening(id, balance), standing: Standing::Unrecorded, keys }
    }

    /// As [`Account::sent`].
    pub fn sent(&self) -> Sent {
        self.view().sent()
    }

    /// Its sent record, which is fixed at its start if it has none yet. Under protocol version 4,
    /// call this before the account gets any entry.
    #[inline]
    pub fn start_sent(&mut self) -> &mut Sent {
        if !matches!(self.standing, Standing::V4(_)) {
            self.standing = Standing::V4(self.sent());
        }
        let Standing::V4(sent) = &mut self.standing else { unreachable!("it was just set") };
        sent
    }

    /// Its profile, which freezes its sent record. Under protocol version 5, call this before the account
    /// gets any entry.
    #[inline]
    pub fn start_profile(&mut self) -> &mut Profile {
        if !matches!(self.standing, Standing::V5(_)) {
            self.standing = Standing::V5(self.standing.profile(&self.posting));
        }
        let Standing::V5(profile) = &mut self.standing else { unreachable!("it was just set") };
        profile
    }

    #[inline]
    pub fn view(&self) -> View<'_> {
        View { posting: self.posting, standing: self.standing, keys: self.keys.view() }
    }
}

impl View<'_> {
    /// As [`Account::sent`].
    pub fn sent(&self) -> Sent {
        self.standing.sent(&self.posting)
    }

    #[inline(always)]
    pub fn to_record(self) -> Record {
        Record { posting: self.posting, standing: self.standing, keys: self.keys.to_keys() }
    }

    pub fn expand(&self) -> Account {
        Account { posting: self.posting, standing: self.standing, keys: self.keys.expand() }
    }
}

impl BorshSerialize for Record {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.view().serialize(writer)
    }
}

impl BorshSerialize for View<'_> {
    #[inline(always)]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.posting.serialize(writer)?;
        self.standing.serialize(writer)?;
        self.keys.serialize(writer)
    }
}

impl BorshDeserialize for Record {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let posting = Posting::deserialize_reader(reader)?;
        let (standing, keys) = Standing::read_before(reader)?;
        Ok(Self { posting, standing, keys })
    }
}

impl BorshSerialize for Leaf<'_> {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let record = self.entry.view();
        match record.keys {
            KeysView::Long(&suite, _, &fingerprint) if self.is_converted => {
                let View { posting, standing, .. } = &record;
                ShortAccount { posting, standing, suite, fingerprint: &Hash(fingerprint) }
                    .serialize(writer)
            }
            _ => record.serialize(writer),
        }
    }
}
