//! Searching what an account sent before protocol version 5, when the chain forgot its references
//! (journal/paying-without-state.md).

mod earlier;
mod heights;
pub(crate) mod kept;
mod lists;
mod offline;
mod old_record;
mod reading;
mod run;
mod used;

use std::cmp::Reverse;
use std::collections::HashSet;
use std::io;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{AccountId, Height, Reference, TransferId};
use keyturn_crypto::Hash;
use tokio::time::sleep;

pub use self::earlier::EarlierOrders;
pub(crate) use self::earlier::Sieve;
pub use self::offline::{History, ProvedState};
pub use self::used::UsedNames;
pub(crate) use self::used::{Bookmark, Currency, Hits, OpenNames, Side, UsedSpellings};
use crate::log::Sender;
use crate::record::{Record, Sent};
use crate::{Error, Light, Notice, Result};

/// Where to look for earlier attempts at a payment.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Search {
    /// Where a look-up starts, or the search for transfers that are signed already, if no node has
    /// the earlier blocks. Whatever signs searches from genesis.
    pub since: Height,
    /// The sender's wallet, for its [`EarlierOrders`] and its record of them.
    /// Without it, this machine keeps that list.
    pub wallet: Option<PathBuf>,
    /// What a long order follows. A search from `since` then needs no block from before that.
    pub after: Option<Point>,
}

impl Search {
    /// A search for a sender whose wallet is elsewhere.
    pub fn since(since: Height) -> Self {
        Self { since, wallet: None, after: None }
    }
}

/// How much of an account's past a search covers.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Extent<'a> {
    /// All of it, with the help of this wallet.
    Whole(Option<&'a Path>),
    /// As [`Search::since`] and [`Search::after`].
    Since(Height, Option<Point>),
}

/// References in order, each with the place of the payment that it may stand for.
pub(crate) struct Wanted {
    sorted: Vec<(Reference, u32)>,
    /// Every order that had expired by this height is wanted too.
    expired_by: Option<Height>,
}

/// The hash that an account's sent record may have had after the block at `height`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Point {
    pub height: Height,
    pub hash: Hash,
}

/// An account's hashes after the block at `height`. The default is the time before its opening.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Mark {
    pub height: Height,
    pub entries_hash: Hash,
    pub sent_hash: Option<Hash>,
}

impl Mark {
    /// The hash of its entries leads on only if the account's sent record started there.
    fn points(self) -> Vec<Point> {
        let hashes = self.sent_hash.into_iter().chain([self.entries_hash]);
        hashes.map(|hash| Point { height: self.height, hash }).collect()
    }
}

impl Wanted {
    const ALL: Self = Self { sorted: Vec::new(), expired_by: Some(Height(u64::MAX)) };

    pub fn new(references: impl Iterator<Item = (Reference, u32)>) -> Self {
        let mut sorted: Vec<_> = references.collect();
        sorted.sort_unstable();
        Self { sorted, expired_by: None }
    }

    pub fn references(&self) -> impl Iterator<Item = Reference> {
        self.sorted.iter().map(|&(reference, _)| reference)
    }

    pub fn places(&self, reference: Reference) -> impl Iterator<Item = usize> {
        let from = &self.sorted[self.sorted.partition_point(|&(other, _)| other < reference)..];
        from.iter().take_while(move |(other, _)| *other == reference).map(|&(_, at)| at as usize)
    }

    fn has(&self, sent: &Sent) -> bool {
        self.takes(sent.reference, sent.record.id)
    }

    fn takes(&self, reference: Reference, id: TransferId) -> bool {
        self.places(reference).next().is_some() || Some(id.last_valid()) <= self.expired_by
    }
}

impl Light {
    /// A recent verified height, up to which a search goes. A `since` that lies beyond it is the
    /// caller's mistake.
    pub(crate) async fn end_of_search(&self, since: Height) -> Result<Height> {
        let is_current = |height: Height| since <= height.next();
        let recent = self.newest().filter(|it| self.is_recent(it) && it.height >= self.floor());
        if let Some(header) = recent.filter(|header| is_current(header.height)) {
            return Ok(header.height);
        }
        let mut tip = self.tip().await?.height;
        if !is_current(tip) {
            // The height may have come from a node that is a moment ahead of these.
            sleep(2 * self.block_time()).await;
            tip = self.tip().await?.height;
        }
        if is_current(tip) { Ok(tip) } else { Err(Error::SinceAboveTip { since, tip }) }
    }

    /// All that `sender` sent under the `wanted` references, at least up to the height `to`, in order.
    /// It leaves out what came under protocol version 5. Any `state` of the sender saves a request.
    pub(crate) async fn search(
        &self,
        sender: AccountId,
        state: Option<&Sender>,
        wanted: &Wanted,
        extent: Extent<'_>,
        to: Height,
    ) -> Result<Vec<Sent>> {
        let mut found = self.unlogged(sender, state, wanted, extent, to).await?;
        found.sort_unstable_by_key(|sent| (sent.record.id, Reverse(sent.record.height)));
        found.dedup_by_key(|sent| sent.record.id);
        self.prove_heights(sender, &mut found).await;
        found.sort_by_key(|sent| sent.record.height);
        Ok(found)
    }

    /// The references of `sender`'s orders that the Python client of release 0.1 can have made.
    pub(crate) async fn early_references_in(
        &self,
        sender: &Sender,
        extent: Extent<'_>,
    ) -> Result<HashSet<Reference>> {
        if !self.may_have_columns() {
            return Ok(HashSet::new());
        }
        let wanted = Wanted { sorted: Vec::new(), expired_by: Some(self.end_of_early_orders()) };
        let early =
            self.unlogged(sender.id(), Some(sender), &wanted, extent, sender.height).await?;
        Ok(early.iter().map(|sent| sent.reference).collect())
    }

    async fn unlogged(
        &self,
        sender: AccountId,
        state: Option<&Sender>,
        wanted: &Wanted,
        extent: Extent<'_>,
        to: Height,
    ) -> Result<Vec<Sent>> {
        let fresh = if state.is_none() { self.sender(sender).await? } else { None };
        let Some(state) = state.or(fresh.as_ref()) else {
            return self.scan(sender, wanted, extent, to).await;
        };
        match extent {
            Extent::Whole(wallet) => self.earlier_orders(state, wanted, wallet).await,
            Extent::Since(since, _) if since >= state.log_since => Ok(Vec::new()),
            Extent::Since(..) => self.scan_before_log(state, wanted, extent).await,
        }
    }

    /// The orders lead to the frozen record, or come from a statement that reaches the log's start.
    async fn scan_before_log(
        &self,
        sender: &Sender,
        wanted: &Wanted,
        extent: Extent<'_>,
    ) -> Result<Vec<Sent>> {
        if sender.account.sent().count == 0 {
            return Ok(Vec::new());
        }
        let end = sender.log_since.back(1);
        let mut found = self.scan(sender.id(), wanted, extent, end).await?;
        found.retain(|sent| sent.record.height <= end);
        Ok(found)
    }

    fn warn_of_record(&self, dir: &Path, error: &io::Error) {
        let cost = "so nodes are asked for the account's orders";
        self.notify(Notice::Warning(format!("cannot use {}: {error}, {cost}", dir.display())));
    }
}
