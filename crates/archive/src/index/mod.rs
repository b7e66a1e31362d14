//! The index: which blocks of an archive may hold a transfer, a reference or an account's posting.
//!
//! No header commits to an index, so a store could hide a transfer by leaving it out. Each index
//! is therefore a function of its blocks, and a tree in which a page holds the hashes of its
//! children. A node that has worked out the [`Root`] itself can prove that a key is absent.
//!
//! Each epoch has an index from keys to blocks. Above them are tiers: every 16 spans have one
//! from references, accounts and long orders to epochs, so a search of five years reads a few dozen indexes.

mod build;
mod excerpt;
mod search;
mod sort;

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{AccountId, Body, Checkpoint, Order, Posting, Reference, TransferId};
use keyturn_crypto::{Domain, Hash};
pub use keyturn_history::{Root, Span};

pub use self::excerpt::Excerpt;
pub use self::search::{Direction, Finder, Search, Trusted};
pub use self::sort::EpochKeys;
use crate::errors::damaged;
use crate::{Lineage, names, old_layout};

const PAGE: Domain = Domain::new("keyturn/1/archive-page");
const REFERENCE: Domain = Domain::new("keyturn/1/archive-reference");
const PAGES_TAG: [u8; 4] = *b"page";
const ROOT_TAG: [u8; 4] = *b"iroo";

/// 63 bits of a hash. Keys can collide, so the body has the last word.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Key(u64);

impl Key {
    /// Marks the keys of transfers whose ids name a short stretch of heights, which the tiers leave
    /// out. A long order can be in any of 86 epochs, by default.
    const TRANSFER: u64 = 1 << 63;

    fn of(hash: &[u8; 32]) -> Self {
        Self(u64::from_le_bytes(*hash.last_chunk().expect("a hash is longer")) & !Self::TRANSFER)
    }

    pub fn transfer(id: &TransferId) -> Self {
        Self(Self::of(&id.0).0 | if id.is_long() { 0 } else { Self::TRANSFER })
    }

    pub fn reference(sender: &AccountId, reference: &Reference) -> Self {
        Self::of(&Hash::of(REFERENCE, &(sender, reference)).0)
    }

    pub fn account(account: &AccountId) -> Self {
        Self::of(&account.0)
    }

    fn is_in_tiers(self) -> bool {
        self.0 < Self::TRANSFER
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Entry {
    key: Key,
    /// Of the block in its epoch, or in a tier of the epoch in its span.
    offset: u32,
    /// Only an account has one, and only at tier 0.
    excerpt: Option<Excerpt>,
}

impl Entry {
    fn all_of(body: &Body, offset: u32) -> impl Iterator<Item = Self> {
        let orders = || body.transfers.iter().map(|(transfer, _)| &transfer.order);
        let references = Hash::of_each(REFERENCE, orders().map(|it| (&it.sender, &it.reference)));
        let transfers = Order::ids(orders()).map(|id| Key::transfer(&id));
        let keys = transfers.chain(references.into_iter().map(|hash| Key::of(&hash.0)));
        let excerpts = Excerpt::all_of(body);
        let accounts = body.postings.iter().map(move |Posting { account, .. }| Self {
            key: Key::account(account),
            offset,
            excerpt: excerpts.get(account).copied(),
        });
        keys.map(move |key| Self { key, offset, excerpt: None }).chain(accounts)
    }

    fn rank(&self) -> (Key, u32) {
        (self.key, self.offset)
    }
}

/// Names the index of a span. It lies in the folder of the span's last block, which fixes its bytes.
#[derive(Debug, Clone, Copy)]
pub(crate) struct IndexId {
    span: Span,
    end: Checkpoint,
}

impl IndexId {
    /// No page is longer. A root from the store that claims more is not followed.
    const MAX_PAGE_BYTES: u32 = 64 << 10;

    pub fn of(span: Span, lineage: &dyn Lineage) -> io::Result<Self> {
        Ok(Self { span, end: lineage.end_of(span.epochs().end - 1)? })
    }

    /// The name of one of its parts, and the name that the same bytes have in the old layout.
    fn part_names(self, part: u32) -> [String; 2] {
        let name = format!("{}/index-{}-{part:06}.pages", names::folder(self.end), self.span.tier);
        [name, old_layout::index_part(self.span, part)]
    }

    pub fn root_names(self) -> [String; 2] {
        let name = format!("{}/index-{}.root", names::folder(self.end), self.span.tier);
        [name, old_layout::index_root(self.span)]
    }

    fn place(self, page: Root) -> ([String; 2], Range<u64>) {
        let (start, len) = (u64::from(page.offset), page.len.clamp(1, Self::MAX_PAGE_BYTES));
        (self.part_names(page.part), start..start + u64::from(len))
    }

    fn open(self, page: Root, bytes: &[u8]) -> io::Result<Page> {
        let found = (Hash::of(PAGE, bytes) == page.hash).then(|| borsh::from_slice(bytes).ok());
        let wrong = || damaged(&self.part_names(page.part)[0], "a page has another hash");
        found.flatten().ok_or_else(wrong)
    }
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
enum Page {
    /// Rising, with no repeats.
    Leaf(Vec<Entry>),
    /// Each child with its first entry.
    Branch(Vec<(Entry, Root)>),
}
