//! The assets' registers of banks and message keys (journal/version-7.md).

mod book;
mod chunks;

use std::collections::BTreeMap;
use std::sync::Arc;

pub(crate) use book::Book;
pub(crate) use chunks::RegisterChunks;
use keyturn_chain::{
    AccountId, AssetId, Height, Outline, RegisterProof, RegistersSummary, StateSummary,
};
use keyturn_crypto::{Hash, Rule};

use crate::State;

/// Copies share all that they have not changed.
#[derive(Debug, Clone, Default)]
pub(crate) struct Registers {
    /// `None` until a block of protocol version 7 has been executed.
    summary: Option<RegistersSummary>,
    /// None of them is both off and empty.
    books: Arc<BTreeMap<AssetId, Arc<Book>>>,
}

impl Registers {
    fn new(since: Height, books: BTreeMap<AssetId, Arc<Book>>) -> Self {
        let unsummed = Self { summary: None, books: books.into() };
        Self { summary: Some(RegistersSummary::new(since, &unsummed.outlines())), ..unsummed }
    }

    pub fn summary(&self) -> Option<RegistersSummary> {
        self.summary
    }

    fn outlines(&self) -> BTreeMap<AssetId, Outline> {
        self.books.iter().map(|(asset, book)| (*asset, book.outline())).collect()
    }

    #[inline]
    pub fn book(&self, asset: AssetId) -> Option<&Book> {
        self.books.get(&asset).map(Arc::as_ref)
    }

    /// Whether the register of `asset` is on, and lists `account`.
    #[inline]
    pub fn has_member(&self, asset: AssetId, account: &AccountId) -> bool {
        self.book(asset).is_some_and(|book| book.is_on && book.lists(account))
    }

    /// The fingerprint of the message key that `account` has in the register of `asset`.
    pub fn message_key(&self, asset: AssetId, account: &AccountId) -> Option<Hash> {
        self.book(asset)?.message_key(account)
    }

    /// About how long its chunks are.
    pub fn bytes(&self) -> u64 {
        self.books.values().map(|book| book.bytes()).sum()
    }
}

impl State {
    /// The registers once the open height has `written` some.
    pub(crate) fn registers_after(&self, written: BTreeMap<AssetId, Book>) -> Registers {
        let old = &self.registers;
        if !self.governance.has(Rule::Registers) || (written.is_empty() && old.summary.is_some()) {
            return old.clone();
        }
        let mut books = BTreeMap::clone(&old.books);
        books.extend(written.into_iter().map(|(asset, book)| (asset, book.hashed().into())));
        books.retain(|_, book| !book.is_blank());
        Registers::new(old.summary.map_or(self.height().next(), |it| it.since), books)
    }

    /// `None` until a block of protocol version 7 has been applied, or if there is no such asset.
    pub fn register(&self, asset: AssetId) -> Option<SharedRegister> {
        self.registers.summary.filter(|_| asset.index() < self.supplies.len())?;
        Some(SharedRegister { asset, registers: self.registers.clone(), state: self.summary })
    }
}

/// A register as one state has it. It copies no row, so it is quick to take under a lock.
#[derive(Debug)]
pub struct SharedRegister {
    asset: AssetId,
    registers: Registers,
    state: StateSummary,
}

impl SharedRegister {
    pub fn rows(&self) -> usize {
        self.registers.book(self.asset).map_or(0, |book| book.outline().rows.size as usize)
    }

    pub fn into_proof(self) -> RegisterProof {
        let Self { asset, registers, state } = self;
        let register = registers.book(asset).map(Book::to_register).unwrap_or_default();
        RegisterProof { asset, register, outlines: registers.outlines(), state }
    }
}
