//! One asset's register, and the rules by which orders change it.

use std::collections::BTreeMap;
use std::sync::Arc;

use hashbrown::HashMap;
use keyturn_chain::merkle::{self, Levels};
use keyturn_chain::{
    AccountId, Agent, Listing, Mailbox, Outline, Publication, Reason, Register, Row, Tree,
};
use keyturn_crypto::{Hash, MessageKey};

/// A row, with the hashes that follow from it.
#[derive(Debug)]
pub struct Hashed {
    pub row: Row,
    pub leaf: Hash,
    /// The fingerprint of a mailbox's key.
    key: Option<Hash>,
}

impl Hashed {
    fn new(row: Row) -> Arc<Self> {
        let key = row.mailbox().and_then(|it| it.key.as_ref()).map(MessageKey::fingerprint);
        Arc::new(Self { leaf: merkle::leaf(&row), key, row })
    }
}

#[derive(Debug, Clone, Default)]
pub struct Book {
    pub is_on: bool,
    listings: BTreeMap<(Agent, AccountId), Arc<Hashed>>,
    mailboxes: BTreeMap<AccountId, Arc<Hashed>>,
    /// The account of each agent's current listing.
    accounts: HashMap<Agent, AccountId>,
    /// How many current listings name each account, if any does.
    listed: HashMap<AccountId, u32>,
    /// How many mailboxes are of accounts that are not listed.
    unlisted: usize,
    /// Over its rows. A change leaves it out of date until [`Self::hashed`].
    root: Hash,
}

impl Book {
    pub fn of_rows(is_on: bool, rows: impl Iterator<Item = Row>) -> Self {
        let mut book = Self { is_on, ..Self::default() };
        rows.for_each(|row| book.put(row));
        book.hashed()
    }

    pub fn hashed(self) -> Self {
        Self { root: Levels::new(self.rows().map(|it| it.leaf).collect()).root(), ..self }
    }

    pub fn rows(&self) -> impl Iterator<Item = &Arc<Hashed>> {
        self.listings.values().chain(self.mailboxes.values())
    }

    pub fn outline(&self) -> Outline {
        let size = (self.listings.len() + self.mailboxes.len()) as u32;
        Outline { is_on: self.is_on, rows: Tree { size, root: self.root } }
    }

    pub fn is_blank(&self) -> bool {
        !self.is_on && self.rows().next().is_none()
    }

    pub fn to_register(&self) -> Register {
        Register { is_on: self.is_on, rows: self.rows().map(|it| it.row.clone()).collect() }
    }

    pub fn bytes(&self) -> u64 {
        /// With a BIC, and with a key of the first scheme.
        const LISTING_BYTES: usize = 46;
        const MAILBOX_BYTES: usize = 1287;
        (self.listings.len() * LISTING_BYTES + self.mailboxes.len() * MAILBOX_BYTES) as u64
    }

    #[inline]
    pub fn lists(&self, account: &AccountId) -> bool {
        self.listed.contains_key(account)
    }

    pub fn message_key(&self, account: &AccountId) -> Option<Hash> {
        self.mailboxes.get(account)?.key
    }

    fn mailbox(&self, account: &AccountId) -> Option<&Mailbox> {
        self.mailboxes.get(account)?.row.mailbox()
    }

    fn is_unlisted_with_mailbox(&self, account: &AccountId) -> bool {
        !self.lists(account) && self.mailboxes.contains_key(account)
    }

    /// The accounts of the agent's current and former listings.
    fn accounts_of(&self, agent: &Agent) -> impl Iterator<Item = AccountId> {
        let [first, last] = [0, u8::MAX].map(|byte| (agent.clone(), AccountId([byte; 32])));
        self.listings.range(first..=last).map(|((_, account), _)| *account)
    }

    /// An agent's listing is made current only once it has no other current one.
    fn put(&mut self, row: Row) {
        match &row {
            &Row::Mailbox(Mailbox { account, .. }) => {
                let is_new = self.mailboxes.insert(account, Hashed::new(row)).is_none();
                self.unlisted += usize::from(is_new && !self.lists(&account));
            }
            Row::Listing(Listing { agent, account, is_current }) => {
                if *is_current {
                    self.unlisted -= usize::from(self.is_unlisted_with_mailbox(account));
                    self.accounts.insert(agent.clone(), *account);
                    *self.listed.entry(*account).or_default() += 1;
                }
                self.listings.insert((agent.clone(), *account), Hashed::new(row));
            }
        }
    }

    pub fn add(&mut self, agent: &Agent, account: AccountId, may_move: bool) -> Result<(), Reason> {
        if self.accounts.get(agent) == Some(&account) {
            return Ok(());
        }
        if !may_move && self.accounts_of(agent).any(|other| other != account) {
            return Err(Reason::AgentMoved);
        }
        let is_new = !self.listings.contains_key(&(agent.clone(), account));
        if is_new && self.listings.len() >= Register::MAX_LISTINGS {
            return Err(Reason::RegisterFull);
        }
        self.remove(agent).ok();
        self.put(Row::Listing(Listing { agent: agent.clone(), account, is_current: true }));
        Ok(())
    }

    pub fn remove(&mut self, agent: &Agent) -> Result<(), Reason> {
        let account = self.accounts.remove(agent).ok_or(Reason::UnknownAgent)?;
        let left = self.listed.remove(&account).expect("a current listing is counted") - 1;
        self.listed.extend((left > 0).then_some((account, left)));
        self.unlisted += usize::from(self.is_unlisted_with_mailbox(&account));
        self.put(Row::Listing(Listing { agent: agent.clone(), account, is_current: false }));
        Ok(())
    }

    pub fn forget(&mut self, agent: &Agent) -> Result<(), Reason> {
        let current = self.accounts.get(agent).copied();
        let former = Vec::from_iter(self.accounts_of(agent).filter(|it| Some(*it) != current));
        for account in &former {
            self.listings.remove(&(agent.clone(), *account));
            if self.is_unlisted_with_mailbox(account) {
                self.mailboxes.remove(account);
                self.unlisted -= 1;
            }
        }
        if former.is_empty() { Err(Reason::UnknownAgent) } else { Ok(()) }
    }

    pub fn publish(&mut self, account: AccountId, new: &Publication) -> Result<(), Reason> {
        let has_room = self.mailboxes.len() < Register::MAX_MAILBOXES
            && (self.lists(&account) || self.unlisted < Register::UNLISTED_MAILBOXES);
        match self.mailbox(&account).map(|old| old.secret) {
            Some(old) if old != new.secret && Some(old) != new.replaces => Err(Reason::OtherSecret),
            None if !has_room => Err(Reason::RegisterFull),
            _ => {
                let key = Some(new.key.clone());
                self.put(Row::Mailbox(Mailbox { account, secret: new.secret, key }));
                Ok(())
            }
        }
    }

    /// Takes the key out of the account's mailbox, if it has one.
    pub fn shut(&mut self, account: AccountId) {
        if let Some(secret) = self.mailbox(&account).map(|old| old.secret) {
            self.put(Row::Mailbox(Mailbox { account, secret, key: None }));
        }
    }
}
