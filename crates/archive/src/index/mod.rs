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

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{AccountId, Body, Order, Posting, Reference, TransferId};
use keyturn_crypto::{Domain, Hash};

pub use self::excerpt::Excerpt;
pub use self::search::{Direction, Finder, Search, Trusted};
pub use self::sort::EpochKeys;

/// The folder of tier 0.
pub(crate) const EPOCH_INDEXES: &str = "index/0";
const FAN: u64 = 16;
/// A span of this tier has 4,096 epochs. One more would take two days to merge.
const TOP_TIER: u8 = 3;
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

/// The epochs that one index covers. At tier 0 that is one.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Span {
    pub tier: u8,
    pub number: u64,
}

impl Span {
    pub fn epoch(number: u64) -> Self {
        Self { tier: 0, number }
    }

    pub fn epochs(self) -> Range<u64> {
        let len = FAN.pow(self.tier.into());
        self.number * len..(self.number + 1) * len
    }

    pub fn parent(self) -> Option<Self> {
        (self.tier < TOP_TIER).then(|| Self { tier: self.tier + 1, number: self.number / FAN })
    }

    /// # Panics
    /// At tier 0.
    pub fn children(self) -> impl DoubleEndedIterator<Item = Self> {
        let (tier, first) = (self.tier.checked_sub(1).expect("it is a tier"), self.number * FAN);
        (first..first + FAN).map(move |number| Self { tier, number })
    }

    fn part_name(self, part: u32) -> String {
        format!("index/{}/{:012}/{part:06}.pages", self.tier, self.number)
    }

    pub(crate) fn root_name(self) -> String {
        format!("index/{}/{:012}.root", self.tier, self.number)
    }
}

/// The top page of an index, or of a branch of it: its hash, and where it is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Root {
    hash: Hash,
    part: u32,
    offset: u32,
    len: u32,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
enum Page {
    /// Rising, with no repeats.
    Leaf(Vec<Entry>),
    /// Each child with its first entry.
    Branch(Vec<(Entry, Root)>),
}

impl Root {
    /// No page is longer. A root from the store that claims more is not followed.
    const MAX_PAGE_BYTES: u32 = 64 << 10;

    fn place(&self, span: Span) -> (String, Range<u64>) {
        let (start, len) = (u64::from(self.offset), self.len.clamp(1, Self::MAX_PAGE_BYTES));
        (span.part_name(self.part), start..start + u64::from(len))
    }

    fn open(&self, span: Span, bytes: &[u8]) -> std::io::Result<Page> {
        let page = (Hash::of(PAGE, bytes) == self.hash).then(|| borsh::from_slice(bytes).ok());
        let wrong =
            || crate::bucket::damaged(&span.part_name(self.part), "a page has another hash");
        page.flatten().ok_or_else(wrong)
    }
}
