//! Pages of an account's statement, which prove that no entry is left out.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::Hash;

use crate::merkle::{self, Levels};
use crate::{
    AccountId, AccountProof, Amount, Body, Contents, Entry, Header, Height, Posting, Rejection,
};

/// Ties an account's count and running hash of entries to a header.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Anchor {
    /// In a block that gave the account an entry.
    Posting { posting: Posting, position: u32, path: Vec<Hash>, contents: Contents },
    /// In the state, which a node holds only for its tip.
    State(AccountProof),
}

impl Anchor {
    /// The anchor of `account` in `body`, if that block gave it an entry.
    pub fn in_body(account: &AccountId, body: &Body) -> Option<Self> {
        let (position, &posting) = body.posting(account)?;
        let tree = Levels::new(merkle::leaves(&body.postings));
        let path = tree.path(position as usize);
        Some(Self::Posting { posting, position, path, contents: body.contents() })
    }

    /// The account as it shows it, unchecked.
    pub fn posting(&self) -> &Posting {
        match self {
            Self::Posting { posting, .. } => posting,
            Self::State(proof) => &proof.account.posting,
        }
    }

    /// Checks that `header` commits to the account as the result shows it.
    pub fn check(&self, header: &Header) -> Result<&Posting, Rejection> {
        match self {
            Self::Posting { posting, position, path, contents } => {
                contents.check(header)?;
                contents.postings.check(posting, *position, path).map(|()| posting)
            }
            Self::State(proof) => proof.check(header).map(|()| &proof.account.posting),
        }
    }
}

/// An account's entries from some height through the height of `header`. Evidence for that header
/// completes the proof, and the next page starts one height later.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatementPage {
    /// The running hash before the first of `entries`.
    pub hash_before: Hash,
    /// They start with the account's first entry, with one from before the range, or right after
    /// a running hash that the reader gave.
    pub entries: Vec<Entry>,
    pub anchor: Anchor,
    pub header: Header,
}

/// All the entries of a range of heights.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ProvedEntries<'a> {
    /// The last height that is covered. If it is below the range's end, another page follows.
    pub through: Height,
    pub opening_balance: Amount,
    pub entries: &'a [Entry],
    pub closing_balance: Amount,
}

impl StatementPage {
    /// Checks that the page holds every entry of `account` from the height `from` on, and cuts it
    /// off after the height `to`.
    pub fn check(
        &self,
        account: &AccountId,
        from: Height,
        to: Height,
    ) -> Result<ProvedEntries<'_>, Rejection> {
        self.check_after(None, account, from, to)
    }

    /// As [`Self::check`]. A caller that knows the account's running hash before `from` gives it as
    /// `known`, and the page may then start there, without an entry from before the range.
    pub fn check_after(
        &self,
        known: Option<Hash>,
        account: &AccountId,
        from: Height,
        to: Height,
    ) -> Result<ProvedEntries<'_>, Rejection> {
        let require = |holds: bool, rule| holds.then_some(()).ok_or(Rejection::StatementPage(rule));
        let posting = self.anchor.check(&self.header)?;
        let through = to.min(self.header.height);
        require(posting.account == *account, "it is of another account")?;
        require(from <= through, "it ends before the range starts")?;
        let hash = self.entries.iter().fold(self.hash_before, |hash, next| next.hash_after(&hash));
        require(hash == posting.entries_hash, "its entries do not lead to the running hash")?;
        let start = self.entries.partition_point(|entry| entry.height < from);
        let is_whole = self.entries.len() as u64 == posting.entries;
        let reaches_back = start > 0 || is_whole || known == Some(self.hash_before);
        require(reaches_back, "it does not reach back to the start of the range")?;
        let end = self.entries.partition_point(|entry| entry.height <= through);
        let before = |index: usize| self.entries.get(index).map(Entry::balance_before);
        Ok(ProvedEntries {
            through,
            opening_balance: before(start).unwrap_or(posting.balance),
            entries: &self.entries[start..end],
            closing_balance: before(end).unwrap_or(posting.balance),
        })
    }
}
