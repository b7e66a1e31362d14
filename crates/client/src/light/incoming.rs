//! Following the payments that an account receives.

use keyturn_chain::{AccountId, Entry, Header, Height, Role, StatementPage};
use keyturn_crypto::Hash;
use serde::{Deserialize, Serialize};

use super::{Light, Statement};
use crate::{Error, Node, Result};

/// A place in an account's statement, between two blocks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub network: Hash,
    pub account: AccountId,
    /// The first height that has not been read.
    pub next: Height,
    /// The account's running hash before that, once a page has been read.
    pub entries_hash: Option<Hash>,
}

/// What an account received in some blocks.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Incoming {
    /// Each with its block's time, in milliseconds since 1970. There may be none.
    pub payments: Vec<(Entry, u64)>,
    /// Save this together with the payments, and go on from it: then none is missed or repeated.
    pub cursor: Cursor,
    /// For each payment, the cursor before its block, and its number among the account's entries there.
    pub places: Vec<(Cursor, u32)>,
}

impl Incoming {
    pub fn none_before(cursor: Cursor) -> Self {
        Self { payments: Vec::new(), cursor, places: Vec::new() }
    }
}

fn places(cursor: Cursor, page: &Statement) -> impl Iterator<Item = (Cursor, u32)> {
    let mut hash = page.opening_hash;
    page.entries.chunk_by(|one, next| one.height == next.height).flat_map(move |block| {
        let before = Cursor { next: block[0].height, entries_hash: Some(hash), ..cursor };
        hash = block.iter().fold(hash, |hash, entry| entry.hash_after(&hash));
        (1..).zip(block).map(move |(number, _)| (before, number))
    })
}

impl Light {
    /// The cursor before the block at `from`.
    pub fn cursor(&self, account: AccountId, from: Height) -> Cursor {
        Cursor { network: self.network(), account, next: from, entries_hash: None }
    }

    /// The cursor after the newest block. It needs no history, so it also works on pruning nodes.
    pub async fn cursor_now(&self, account: AccountId) -> Result<Cursor> {
        let (state, height) = self.account(account).await?;
        let entries_hash = Some(state.posting.entries_hash);
        Ok(Cursor { entries_hash, ..self.cursor(account, height.next()) })
    }

    /// The next page of payments after `cursor`, or `None` if it is past the verified height `tip`.
    pub async fn incoming(&self, cursor: Cursor, tip: Height) -> Result<Option<Incoming>> {
        self.entries_after(cursor, tip, &[Role::Receiver]).await
    }

    /// As [`Self::incoming`], for the entries with any of these `roles`.
    pub async fn entries_after(
        &self,
        cursor: Cursor,
        tip: Height,
        roles: &[Role],
    ) -> Result<Option<Incoming>> {
        if cursor.network != self.network() {
            return Err(Error::OtherCursor);
        }
        if cursor.next > tip {
            return Ok(None);
        }
        let page = self
            .statement_page_after(cursor.entries_hash, cursor.account, cursor.next, tip)
            .await?;
        self.received(cursor, page, roles, None).await.map(Some)
    }

    /// The same from a page that `node` has pushed.
    pub(super) async fn incoming_on(
        &self,
        node: &Node,
        cursor: Cursor,
        page: &StatementPage,
        roles: &[Role],
    ) -> Result<Incoming> {
        let range = [cursor.next, page.header.height];
        let proved =
            self.verify_page(node, page, cursor.entries_hash, cursor.account, range).await?;
        self.received(cursor, proved, roles, Some(&page.header)).await
    }

    /// `verified` is a header whose time need not be asked for.
    async fn received(
        &self,
        cursor: Cursor,
        page: Statement,
        roles: &[Role],
        verified: Option<&Header>,
    ) -> Result<Incoming> {
        if cursor.entries_hash.is_some_and(|hash| hash != page.opening_hash) {
            return Err(Error::OtherCursor);
        }
        let (next, entries_hash) = (page.through.next(), Some(page.closing_hash));
        let places = places(cursor, &page).zip(&page.entries);
        let places = places.filter(|it| roles.contains(&it.1.role)).map(|it| it.0).collect();
        let mut entries = page.entries;
        entries.retain(|entry| roles.contains(&entry.role));
        let times =
            match verified.filter(|it| entries.iter().all(|entry| entry.height == it.height)) {
                Some(header) => vec![header.time_ms; entries.len()],
                None => self.times(&entries).await?,
            };
        let payments = entries.into_iter().zip(times).collect();
        Ok(Incoming { payments, places, cursor: Cursor { next, entries_hash, ..cursor } })
    }
}
